//! Which certificate holder sends the first copy.

mod shared_prefixes;

use quorate_simulator::{FaultKind, MS, SECOND, Settings, Trigger};

use crate::fixture::{A, B, E, finish_run, start_world, to_set};

#[test]
fn last_voter_of_a_region_sends_its_first_copy_whatever_the_tie_order() {
    for slow_index in [A, B] {
        let mut world = start_world(Settings::from_built_in(1, "global"));
        world.apply_fault(FaultKind::SlowDisk { delay_us: 2 * MS }.with_targets([slow_index]));
        let mut copy_count = 0;
        for intent_number in 0..32 {
            // The nearest quorum of E needs the votes of both A and B.
            let trigger = Trigger { executors: Some(to_set(&[E])), ..Trigger::new(intent_number, 2) };
            world.fire_trigger(&trigger);
            world.run_for(SECOND);
            let sends = &world.get_history().intents[&trigger.get_key()].sends;
            // Another region sends too if its own certificate precedes the notice.
            let senders: Vec<_> =
                sends.iter().map(|send| send.executor).filter(|index| [A, B].contains(index)).collect();
            assert_eq!(senders[0], slow_index, "intent_number={intent_number}");
            copy_count += senders.len();
        }
        // The neighbor sends too if the notice is not in the packet of the vote, which happens to a fifth of them.
        assert!(copy_count <= 32 + 10, "copy_count={copy_count}");
        finish_run(&mut world);
    }
}
