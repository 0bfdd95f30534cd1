//! Concurrent intents whose keys have one prefix, which is all that a compact message names.

use quorate_simulator::{MS, SECOND, Settings, Trigger};

use crate::fixture::*;

/// Returns how long after its call each of two intents reaches the ledger.
fn measure_pair(has_shared_prefix: bool, ingresses: [usize; 2], offset_us: u64) -> [u64; 2] {
    let mut world = start_world(Settings { jitter_us: 0, sync_us: 500..=500, ..Settings::from_built_in(1, "global") });
    let keys = [0, 1].map(|index| {
        let prefix_bit_count = has_shared_prefix.then_some(0);
        let trigger = Trigger { intent_number: index as u64, prefix_bit_count, ..create_trigger(ingresses[index]) };
        let key = world.fire_trigger(&trigger).key;
        world.run_for(offset_us);
        key
    });
    world.run_for(2 * SECOND);
    finish_run(&mut world);
    keys.map(|key| {
        let history = world.get_history();
        history.iter_landings(key).next().expect("the intent lands").arrived_us
            - history.intents[&key].calls[0].started_us
    })
}

#[test]
fn intents_with_one_prefix_land_as_fast_as_others() {
    let mut slow_cases = Vec::new();
    for ingresses in [[A, A], [C, C], [E, E], [A, C], [C, E], [E, A]] {
        for offset_us in [0, MS, 20 * MS, 60 * MS, 120 * MS] {
            let [expected, actual] = [false, true].map(|is_shared| measure_pair(is_shared, ingresses, offset_us));
            let is_slow = (0..2).any(|index| actual[index] > expected[index] + 5 * MS);
            slow_cases.extend(is_slow.then_some((ingresses, offset_us, expected, actual)));
        }
    }
    assert_eq!(slow_cases, []);
}
