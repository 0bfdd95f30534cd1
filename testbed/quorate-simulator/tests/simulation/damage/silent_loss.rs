//! A refill from a supplier whose store has lost an outcome without a sign, as a repair of release 0.5.0 could.

use quorate_simulator::{FaultKind, SECOND, Settings, World, create_topology};

use crate::fixture::*;

#[test]
fn refilled_disk_gets_the_outcomes_that_its_supplier_lacks() {
    for min_gap_count in [None, Some(0)] {
        // A is the nearest peer of B, and so its supplier.
        let settings = Settings::new(1, create_topology(&[2, 1, 1, 1], |_, _| 60));
        let mut world = start_world(Settings { min_history_count: Some(2), min_gap_count, ..settings });
        (0..4).for_each(|intent_number| land_intent(&mut world, A, intent_number));
        let refusal = refuse_intent(&mut world, A, 4);
        world.run_for(10 * SECOND);
        [get_key(), refusal.key].into_iter().for_each(|key| world.lose_outcome(A, key));
        restart_executor(&mut world, B, FaultKind::Wipe);
        let has_count = |count| move |world: &World| world.list_outcomes(B).len() == count;
        assert!(world.wait_until(TIMEOUT_US, has_count(3)), "A is not the supplier");
        assert!(world.wait_until(TIMEOUT_US, has_count(5)), "min_gap_count={min_gap_count:?}");
    }
}
