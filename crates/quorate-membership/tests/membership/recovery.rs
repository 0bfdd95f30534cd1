//! The number of replies with which a recovery ends.

use quorate_membership::{Effect, LocalStatus, MembershipTracker, RecoveryWait};
use quorate_rules::FeePayerReport;
use quorate_types::{BlockTime, ExecutorIndex, ExecutorSet};
use quorate_wire::{CatchUpReply, Heartbeat, Phase};

use crate::trackers::create_tracker;

/// A recovering executor of five.
struct Fixture {
    tracker: MembershipTracker,
    now_us: u64,
    peer_ledger_id: u32,
}

impl Fixture {
    fn new(tracker: MembershipTracker) -> Self {
        Self { tracker, now_us: 0, peer_ledger_id: 0 }
    }

    /// Returns an executor that has the replies of `count` recovering peers.
    fn from_replies(count: usize) -> Self {
        let mut fixture = Self::new(create_tracker(5));
        fixture.run_for_one_second(Phase::Recovering);
        (1..=count).for_each(|peer| fixture.receive_reply(peer, Phase::Recovering));
        fixture
    }

    fn run_for_one_second(&mut self, peer_phase: Phase) {
        let local = LocalStatus { newest_slot: Some(100), followed_slot: 200, ..LocalStatus::default() };
        for _ in 0..100 {
            self.now_us += 10_000;
            let incarnations = self.tracker.get_persistent_state().incarnations;
            for peer in 1..5 {
                assert!(self.tracker.handle_packet(self.now_us, peer, &incarnations));
                let mut heartbeat =
                    Heartbeat { phase: peer_phase, ledger_id: self.peer_ledger_id, ..Heartbeat::default() };
                heartbeat.clock.sent_us = self.now_us;
                self.tracker.handle_heartbeat(self.now_us, peer, &heartbeat);
                self.tracker.handle_fee_payer_report(peer, &FeePayerReport::default());
            }
            self.tracker.advance_state(self.now_us, &local);
            while let Some(effect) = self.tracker.poll_effect() {
                if let Effect::AppendPersistentState { sequence, .. } = effect {
                    self.tracker.handle_synced(sequence);
                }
            }
        }
    }

    fn receive_reply(&mut self, peer: ExecutorIndex, phase: Phase) {
        let reply =
            CatchUpReply { phase, ..self.tracker.create_catch_up_reply(BlockTime::default(), BlockTime::default()) };
        self.tracker.handle_catch_up_result(self.now_us, peer, Some(reply));
    }
}

#[test]
fn start_without_a_record_needs_every_reply() {
    for (reply_count, expected) in [(3, Phase::Recovering), (4, Phase::Active)] {
        let mut fixture = Fixture::from_replies(reply_count);
        (0..10).for_each(|_| fixture.run_for_one_second(Phase::Recovering));
        assert_eq!(fixture.tracker.get_phase(), expected, "reply_count={reply_count}");
    }
}

#[test]
fn executor_on_another_ledger_takes_no_incarnation() {
    let mut fixture = Fixture { peer_ledger_id: 7, ..Fixture::new(create_tracker(5)) };
    fixture.run_for_one_second(Phase::Active);
    assert_eq!(fixture.tracker.get_persistent_state().incarnations, Default::default());
    assert_eq!(fixture.tracker.get_recovery_wait(), Some(RecoveryWait::SameLedger { foreign: ExecutorSet(0b11110) }));
}
