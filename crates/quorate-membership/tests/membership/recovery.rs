//! The number of replies with which a recovery ends.

use quorate_membership::{Effect, LocalStatus, MembershipTracker, RecoveryWait};
use quorate_rules::{FeePayerReport, Incarnation};
use quorate_types::{ExecutorIndex, ExecutorSet};
use quorate_wire::{
    CatchUpReply, CatchUpScope, Heartbeat, HeartbeatExtension, LogPosition, PersistentState, Phase, StorePosition,
};

use crate::trackers::{create_cluster, create_tracker};

/// A recovering executor of five that has followed the ledger beyond the wait of a cold start.
struct Fixture {
    tracker: MembershipTracker,
    now_us: u64,
    peer_ledger_id: u32,
    /// These peers run on an empty disk.
    empty_peers: ExecutorSet,
}

impl Fixture {
    fn new(tracker: MembershipTracker) -> Self {
        Self { tracker, now_us: 0, peer_ledger_id: 0, empty_peers: ExecutorSet::EMPTY }
    }

    /// Returns an executor that found too few active peers, and has the replies of two.
    fn from_cold_start() -> Self {
        let mut fixture = Self::new(create_tracker(5));
        fixture.run_for_one_second(Phase::Recovering);
        fixture.receive_reply(1, Phase::Recovering);
        fixture.receive_reply(2, Phase::Recovering);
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
                heartbeat.extension = Some(HeartbeatExtension {
                    is_disk_incomplete: self.empty_peers.contains(peer),
                    ..HeartbeatExtension::default()
                });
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
        let reply = CatchUpReply {
            incarnations: self.tracker.get_persistent_state().incarnations,
            phase,
            seen_position: LogPosition::default(),
            followed_slot: 0,
            retention_watermark: 0,
            refusal_positions: Default::default(),
            revoked_stop_ids: Default::default(),
        };
        self.tracker.handle_catch_up_result(self.now_us, peer, Some(reply));
    }
}

#[test]
fn cold_start_ends_with_two_replies_while_no_quorum_is_active() {
    let mut fixture = Fixture::from_cold_start();
    fixture.run_for_one_second(Phase::Recovering);
    assert_eq!(fixture.tracker.get_phase(), Phase::Active);
}

#[test]
fn cold_start_needs_a_third_reply_but_no_new_copies_once_a_quorum_is_active() {
    let mut fixture = Fixture::from_cold_start();
    fixture.run_for_one_second(Phase::Active);
    assert_eq!(fixture.tracker.get_phase(), Phase::Recovering);
    fixture.receive_reply(3, Phase::Recovering);
    fixture.run_for_one_second(Phase::Active);
    assert_eq!(fixture.tracker.get_phase(), Phase::Active);
}

#[test]
fn reply_of_a_rebuilding_peer_does_not_count() {
    let mut fixture = Fixture::from_cold_start();
    fixture.receive_reply(2, Phase::Rebuilding);
    fixture.run_for_one_second(Phase::Recovering);
    assert_eq!(fixture.tracker.get_phase(), Phase::Recovering);
}

#[test]
fn executor_on_another_ledger_takes_no_incarnation() {
    let mut fixture = Fixture { peer_ledger_id: 7, ..Fixture::new(create_tracker(5)) };
    fixture.run_for_one_second(Phase::Active);
    assert_eq!(fixture.tracker.get_persistent_state().incarnations, Default::default());
    assert_eq!(fixture.tracker.get_recovery_wait(), Some(RecoveryWait::SameLedger { foreign: ExecutorSet(0b11110) }));
}

/// The ledger is at slot 100. The disk has a start in `slot`, of a node that was ahead or of another ledger.
#[test]
fn stored_slot_delays_a_cold_start_unless_it_is_of_another_ledger() {
    for (slot, expected) in [(50, Phase::Active), (5_000, Phase::Recovering), (400_000_000, Phase::Active)] {
        let (incarnation, mut progress) = (Incarnation { slot, counter: 1, nonce: 0 }, PersistentState::from_init());
        progress.incarnations.0[0] = incarnation;
        progress.starts.push(StorePosition { incarnation, outcome_count: 0 });
        let tracker = MembershipTracker::new(create_cluster(5).into(), progress, 0, 1);
        let mut fixture = Fixture::new(tracker);
        fixture.run_for_one_second(Phase::Recovering);
        (1..3).for_each(|peer| fixture.receive_reply(peer, Phase::Recovering));
        fixture.run_for_one_second(Phase::Recovering);
        assert_eq!(fixture.tracker.get_phase(), expected, "slot={slot}");
    }
}

#[test]
fn landing_whose_pin_may_be_below_the_retention_watermark_is_no_sign_of_a_stale_disk() {
    for (slot, expected) in [(57, false), (58, true)] {
        let mut fixture = Fixture::from_cold_start();
        fixture.tracker.raise_retention_watermark(50);
        fixture.tracker.handle_unknown_landing(slot);
        assert_eq!(fixture.tracker.get_persistent_state().has_unknown_landing, expected, "slot={slot}");
    }
}

/// Earlier versions declared an intact disk incomplete once a peer knew a later start.
#[test]
fn disk_that_was_declared_old_starts_with_the_reply_of_every_peer() {
    let log_position = LogPosition { sequence: 9, ..LogPosition::default() };
    let tracker = MembershipTracker::new(
        create_cluster(5).into(),
        PersistentState { log_position, ..PersistentState::default() },
        0,
        1,
    );
    let mut fixture = Fixture::new(tracker);
    for peer in 1..5 {
        fixture.run_for_one_second(Phase::Recovering);
        assert_eq!(fixture.tracker.get_phase(), Phase::Recovering, "peer={peer}");
        fixture.receive_reply(peer, Phase::Recovering);
    }
    fixture.run_for_one_second(Phase::Recovering);
    assert_eq!(fixture.tracker.get_phase(), Phase::Active);
}

#[test]
fn lasting_backlog_does_not_stop_the_comparison_of_refusals() {
    for (disk_backlog_us, max_delay_s) in [(70_000, 1), (0, 11)] {
        let mut fixture = Fixture::from_cold_start();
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
fn peers_with_empty_disks_do_not_count_toward_the_choice_of_an_incarnation() {
    let mut tracker = create_tracker(5);
    for peer in 1..4 {
        tracker.handle_packet(0, peer, &Default::default());
        let extension = Some(HeartbeatExtension { is_disk_incomplete: peer > 1, ..HeartbeatExtension::default() });
        tracker.handle_heartbeat(0, peer, &Heartbeat { extension, ..Heartbeat::default() });
    }
    tracker.advance_state(0, &LocalStatus { newest_slot: Some(100), ..LocalStatus::default() });
    assert_eq!(tracker.get_recovery_wait(), Some(RecoveryWait::Heartbeats { missing: ExecutorSet(0b11100) }));
}

#[test]
fn forgotten_start_that_is_heard_of_after_the_choice_of_an_incarnation_needs_every_reply() {
    let mut fixture = Fixture::from_cold_start();
    let mut incarnations = fixture.tracker.get_persistent_state().incarnations;
    incarnations.0[0] = Incarnation { slot: 50, counter: 1, nonce: 9 };
    fixture.tracker.handle_packet(fixture.now_us, 3, &incarnations);
    fixture.run_for_one_second(Phase::Recovering);
    assert_eq!(fixture.tracker.get_recovery_wait(), Some(RecoveryWait::EveryPeer { missing: ExecutorSet(0b11000) }));
}

/// Peers 1 and 2 did not know a landing either. If one of them has since proven stale, this disk may be intact.
#[test]
fn unknown_landing_beside_two_empty_disks_ends_a_cold_start_only_if_one_of_them_was_a_source() {
    for (sources, expected) in [([1, 2], Phase::Recovering), ([2, 3], Phase::Active)] {
        let mut fixture = Fixture::from_cold_start();
        fixture.tracker.handle_unknown_landing(90);
        let progress = fixture.tracker.get_persistent_state().clone();
        let tracker = MembershipTracker::new(create_cluster(5).into(), progress, 0, 2);
        let empty_peers = ExecutorSet(0b11110) - sources.into_iter().collect();
        let mut fixture = Fixture { empty_peers, ..Fixture::new(tracker) };
        fixture.run_for_one_second(Phase::Recovering);
        sources.into_iter().for_each(|peer| fixture.receive_reply(peer, Phase::Recovering));
        fixture.run_for_one_second(Phase::Recovering);
        assert_eq!(fixture.tracker.get_phase(), expected, "sources={sources:?}");
    }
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

#[test]
fn stops_of_an_earlier_version_share_one_id() {
    let ids = [1, 2].map(|nonce| {
        let mut fixture =
            Fixture::new(MembershipTracker::new(create_cluster(5).into(), PersistentState::from_init(), 0, nonce));
        fixture
            .list_copies_of_one_second(Phase::Recovering, LocalStatus { is_stopped: true, ..LocalStatus::default() });
        fixture.tracker.get_persistent_state().stop_ids[0]
    });
    assert!(ids[0].is_some() && ids[0] == ids[1], "ids={ids:?}");
}

#[test]
fn unverified_store_asks_for_keys_until_a_copy_fails() {
    let mut fixture = Fixture::new(create_tracker(5));
    fixture.tracker.mark_store_unverified();
    assert_eq!(fixture.list_copies_of_one_second(Phase::Recovering, LocalStatus::default()), [CatchUpScope::Keys; 4]);
    fixture.tracker.handle_catch_up_result(fixture.now_us, 1, None);
    assert_eq!(fixture.list_copies_of_one_second(Phase::Recovering, LocalStatus::default()), [CatchUpScope::Outcomes]);
}

#[test]
fn unverified_store_with_unlogged_hashes_logs_no_followed_slot() {
    let progress = PersistentState { followed_slot: 90, ..PersistentState::from_init() };
    let mut tracker = MembershipTracker::new(create_cluster(5).into(), progress, 0, 1);
    tracker.mark_store_unverified();
    tracker.inherit_damage(&mut Default::default(), &Vec::from_iter(0..300));
    tracker.set_checkpoint(tracker.create_checkpoint(95));
    tracker.append_persistent_state();
    let Some(Effect::AppendPersistentState { progress, .. }) = std::iter::from_fn(|| tracker.poll_effect()).last()
    else {
        panic!("expected a progress record");
    };
    let checkpoint = progress.checkpoint.unwrap();
    assert_eq!((progress.followed_slot, checkpoint.followed_slot, checkpoint.scanned_slot), (0, 0, 90));
}

#[test]
fn rescan_that_never_ends_delays_an_unverified_store_for_thirty_seconds() {
    let mut fixture = Fixture::new(create_tracker(5));
    fixture.tracker.mark_store_unverified();
    fixture.empty_peers = ExecutorSet(0b11000);
    fixture.run_for_one_second(Phase::Recovering);
    (1..3).for_each(|peer| fixture.receive_reply(peer, Phase::Recovering));
    // The other two peers are heard, but are no sources.
    (0..30).for_each(|_| fixture.run_for_one_second(Phase::Rebuilding));
    let missing = ExecutorSet(0b11000);
    assert_eq!(fixture.tracker.get_recovery_wait(), Some(RecoveryWait::OldBlocks { missing }));
    fixture.run_for_one_second(Phase::Rebuilding);
    assert_eq!(fixture.tracker.get_phase(), Phase::Active);
}
