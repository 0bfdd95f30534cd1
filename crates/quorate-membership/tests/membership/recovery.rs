//! The number of replies with which a recovery ends.

use quorate_membership::{Effect, LocalStatus, MembershipTracker, RecoveryWait};
use quorate_rules::FeePayerReport;
use quorate_types::{ExecutorIndex, ExecutorSet};
use quorate_wire::{CatchUpReply, CatchUpScope, Heartbeat, Phase};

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
        self.list_copies_of_one_second(peer_phase, LocalStatus::default());
    }

    /// Returns the scopes of the copies that start. Every peer has one refusal.
    fn list_copies_of_one_second(&mut self, peer_phase: Phase, local: LocalStatus) -> Vec<CatchUpScope> {
        let (local, mut scopes) = (LocalStatus { newest_slot: Some(100), followed_slot: 200, ..local }, Vec::new());
        for _ in 0..100 {
            self.now_us += 10_000;
            let incarnations = self.tracker.get_persistent_state().incarnations;
            for peer in 1..5 {
                assert!(self.tracker.handle_packet(self.now_us, peer, &incarnations));
                let mut heartbeat =
                    Heartbeat { phase: peer_phase, ledger_id: self.peer_ledger_id, ..Heartbeat::default() };
                (heartbeat.clock.sent_us, heartbeat.outcome_count, heartbeat.refusal_end) = (self.now_us, 1, 1);
                self.tracker.handle_heartbeat(self.now_us, peer, &heartbeat);
                self.tracker.handle_fee_payer_report(peer, &FeePayerReport::default());
            }
            self.tracker.advance_state(self.now_us, &local);
            while let Some(effect) = self.tracker.poll_effect() {
                match effect {
                    Effect::AppendPersistentState { sequence, .. } => self.tracker.handle_synced(sequence),
                    Effect::FetchState { request, .. } => scopes.push(request.scope),
                    _ => {}
                }
            }
        }
        scopes
    }

    fn receive_reply(&mut self, peer: ExecutorIndex, phase: Phase) {
        let reply = CatchUpReply { phase, ..self.tracker.create_catch_up_reply() };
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

#[test]
fn lasting_backlog_does_not_stop_the_comparison_of_refusals() {
    for (disk_backlog_us, max_delay_s) in [(70_000, 1), (0, 11)] {
        let mut fixture = Fixture::from_replies(4);
        fixture.run_for_one_second(Phase::Recovering);
        let local = LocalStatus { is_activated: true, backlog_us: 70_000, disk_backlog_us, ..LocalStatus::default() };
        let mut scopes = (0..max_delay_s).flat_map(|_| fixture.list_copies_of_one_second(Phase::Active, local));
        assert_eq!(scopes.next(), Some(CatchUpScope::Refusals), "disk_backlog_us={disk_backlog_us}");
    }
}

#[test]
fn bulk_that_is_slow_from_every_source_is_replaced_only_a_few_times() {
    let (mut fixture, mut bulk_count) = (Fixture::new(create_tracker(5)), 0);
    for stored_count in 0..20 {
        let scopes =
            fixture.list_copies_of_one_second(Phase::Active, LocalStatus { stored_count, ..LocalStatus::default() });
        bulk_count += scopes.iter().filter(|&&scope| scope == CatchUpScope::Outcomes).count();
        // The lists of keys fail without a bulk.
        if !fixture.tracker.is_copying_bulk() {
            (1..5).for_each(|peer| fixture.tracker.handle_catch_up_result(fixture.now_us, peer, None));
        }
    }
    assert!(bulk_count <= 3, "bulk_count={bulk_count}");
}

#[test]
fn bulk_is_replaced_unless_every_list_of_keys_is_slow_too() {
    for (waits_us, expected) in [([450_000; 3], true), ([450_000, 450_000, 10_000], false)] {
        let mut fixture = Fixture::new(create_tracker(5));
        (2..5).zip(waits_us).for_each(|(peer, wait_us)| fixture.tracker.handle_key_page(0, peer, wait_us));
        (0..2).for_each(|_| fixture.run_for_one_second(Phase::Active));
        assert_eq!(fixture.tracker.is_copying_bulk(), expected, "waits_us={waits_us:?}");
    }
}
