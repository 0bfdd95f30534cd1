use quorate_spending::SpendingMeter;
use quorate_types::{ActionHash, BuildError, OutcomeDetails, OutcomeStatus, RefusalReason};
use quorate_wire::ClusterSettings;

use quorate_wire::Lookup;

use super::*;

struct EmptyStore(SpendingMeter);

impl SharedQueries for EmptyStore {
    fn find_outcome(&self, _: IntentKey) -> Lookup {
        Lookup::Absent
    }

    fn compute_action_hash(&self, _: &[u8]) -> Option<ActionHash> {
        None
    }

    fn get_hidden_slot(&self) -> Slot {
        0
    }

    fn get_spending(&self) -> &SpendingMeter {
        &self.0
    }
}

#[test]
fn waiters_of_finished_intents_do_not_accumulate_while_no_slot_or_block_arrives() {
    let cluster = Cluster::new(ClusterSettings {
        own_index: 0,
        regions: vec![0; 3],
        peer_delays_us: vec![vec![100; 3]; 3],
        ledger_delays_us: vec![100; 3],
        slot_us: 400_000,
        lifetime_slots: 8,
        fence_slots: 8,
        vote_timeout_us: 15_000,
        suspicion_timeout_us: 50_000,
    });
    let mut shard = Shard::<(), EmptyStore>::new(Arc::new(cluster), Arc::new(EmptyStore(SpendingMeter::new(0, 3))));
    shard.activate();
    let count_waiters = |shard: &Shard<_, _>| {
        (shard.shared.slot_waiters.len(), shard.shared.block_waiters.values().map(Vec::len).sum::<usize>())
    };
    for number in 0..100 {
        let (key, deadline_ms) = (IntentKey([number; 16]), shard.now_us / 1000 + 300);
        let (flags, token, body) = Default::default();
        let request = Request { key, pinned_slot: 1, deadline_ms, flags, token, body, metadata: Default::default() };
        shard.handle_message(1, Message::Request { request, is_ingress: false });
        shard.advance_state();
        let mut builds = Vec::new();
        shard.take_builds(1, |id, _| builds.push((id, Err(BuildError::SlotUnavailable))));
        shard.handle_builds(builds);
        shard.set_time(shard.now_us + 400_000);
        shard.advance_state();
        // The last intent stays unfinished.
        if number < 99 {
            let outcome = Box::new(Outcome {
                key,
                status: OutcomeStatus::Refused { reason: RefusalReason::PinUnavailable },
                slot: 0,
                is_migrated: false,
                pinned_slot: None,
                action_hash: None,
                voters: ExecutorSet::EMPTY,
                is_slot_bound: false,
                details: OutcomeDetails::default(),
                is_provisional: false,
            });
            shard.handle_message(1, Message::Outcome { outcome, is_synced: true, is_ingress: false });
            shard.handle_synced(shard.effects.log_sequence);
            shard.advance_state();
        }
    }
    assert_eq!(count_waiters(&shard), (100, 100));
    shard.start_log_epoch();
    assert_eq!(count_waiters(&shard), (1, 1));
}
