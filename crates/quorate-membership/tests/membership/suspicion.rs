//! What the tracker concludes from its peers' heartbeats. All clocks are equal, and a link takes 40 ms.

use quorate_membership::{LocalStatus, MembershipTracker};
use quorate_rules::Incarnations;
use quorate_types::{ExecutorIndex, ExecutorSet};
use quorate_wire::{Heartbeat, Phase, View};

use crate::trackers::create_tracker;

const DELAY_MS: u64 = 40;
const FAULT_MS: u64 = 1_000;

/// Returns a heartbeat that arrives at `now_ms`.
fn create_heartbeat(now_ms: u64) -> Heartbeat {
    let mut heartbeat = Heartbeat { phase: Phase::Active, ..Heartbeat::default() };
    heartbeat.clock.sent_us = (now_ms - DELAY_MS) * 1000;
    heartbeat
}

/// Runs executor 0 of three until `end_ms`. From `FAULT_MS` on, `find_heartbeat` gives what arrives from each peer.
fn run_tracker(end_ms: u64, find_heartbeat: impl Fn(ExecutorIndex, u64) -> Option<Heartbeat>) -> MembershipTracker {
    let mut tracker = create_tracker(3);
    for now_ms in (500..=end_ms).step_by(10) {
        for peer in [1, 2] {
            let healthy = create_heartbeat(now_ms);
            if let Some(heartbeat) = if now_ms < FAULT_MS { Some(healthy) } else { find_heartbeat(peer, now_ms) } {
                assert!(tracker.handle_packet(now_ms * 1000, peer, &Incarnations::default()));
                tracker.handle_heartbeat(now_ms * 1000, peer, &heartbeat);
            }
        }
        tracker.advance_state(now_ms * 1000, &LocalStatus::default());
    }
    tracker
}

/// Peer 2 is silent from `FAULT_MS` on.
fn run_with_silent_peer(end_ms: u64, suspected_by_observer: ExecutorSet) -> MembershipTracker {
    run_tracker(end_ms, |peer, now_ms| {
        (peer == 1).then(|| Heartbeat { suspected: suspected_by_observer, ..create_heartbeat(now_ms) })
    })
}

#[test]
fn silence_is_confirmed_until_an_observer_should_have_reported_it_and_then_only_by_that_report() {
    let (none, silent) = (ExecutorSet::EMPTY, ExecutorSet::from_index(2));
    for (elapsed_ms, reported, expected) in [(60, none, silent), (300, none, none), (300, silent, silent)] {
        let View { suspected, confirmed_suspects, .. } =
            run_with_silent_peer(FAULT_MS + elapsed_ms, reported).get_view();
        assert_eq!((suspected, confirmed_suspects), (silent, expected), "elapsed_ms={elapsed_ms}");
    }
}

#[test]
fn silence_of_all_peers_is_not_confirmed() {
    let view = run_tracker(FAULT_MS + 60, |_, _| None).get_view();
    assert_eq!((view.suspected.len(), view.confirmed_suspects), (2, ExecutorSet::EMPTY));
}

#[test]
fn silent_peer_stays_inactive_until_its_next_heartbeat() {
    let (now_ms, local) = (FAULT_MS + 200, LocalStatus::default());
    let mut tracker = run_with_silent_peer(now_ms, ExecutorSet::EMPTY);
    assert!(tracker.handle_packet(now_ms * 1000, 2, &Incarnations::default()));
    tracker.advance_state(now_ms * 1000, &local);
    assert_eq!(tracker.get_view().inactive, ExecutorSet::from_index(2));
    tracker.handle_heartbeat(now_ms * 1000, 2, &create_heartbeat(now_ms));
    tracker.advance_state(now_ms * 1000, &local);
    assert_eq!(tracker.get_view().inactive, ExecutorSet::EMPTY);
}

#[test]
fn backlog_is_a_fault_of_one_executor_but_a_load_of_two() {
    let slow = ExecutorSet::from_index(2);
    for (backlogs_ms, expected) in [([0, 0, 100], slow), ([0, 20, 100], ExecutorSet::EMPTY), ([0, 20, 200], slow)] {
        let find_heartbeat =
            |peer: usize, now_ms| Some(Heartbeat { backlog_us: backlogs_ms[peer] * 1000, ..create_heartbeat(now_ms) });
        let view = run_tracker(FAULT_MS + 100, find_heartbeat).get_view();
        assert_eq!((view.delayed, view.suspected), (slow, expected), "backlogs_ms={backlogs_ms:?}");
    }
}
