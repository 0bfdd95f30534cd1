//! The tracker's default pin.

use quorate_membership::{LocalStatus, MembershipTracker};
use quorate_rules::Incarnations;
use quorate_types::IncompleteSlots;
use quorate_wire::{Heartbeat, Phase, PinGaps};

use crate::trackers::create_tracker;

fn receive_packet(tracker: &mut MembershipTracker, now_us: u64, peer_slot: Option<u64>) {
    assert!(tracker.handle_packet(now_us, 1, &Incarnations::default()));
    if let Some(newest_slot) = peer_slot {
        let mut heartbeat = Heartbeat { phase: Phase::Active, newest_slot, ..Heartbeat::default() };
        heartbeat.clock.sent_us = now_us;
        tracker.handle_heartbeat(now_us, 1, &heartbeat);
    }
}

#[test]
fn slot_that_a_peer_reported_before_a_partition_does_not_lower_the_pin() {
    let mut tracker = create_tracker(3);
    // The time, the own slot, the slot of the packet's heartbeat if it has one, and the expected pin.
    let steps = [(1_000, 101, Some(100), 100), (5_000_000, 113, None, 113), (5_005_000, 113, Some(112), 112)];
    for (now_us, own_slot, peer_slot, expected_slot) in steps {
        receive_packet(&mut tracker, now_us, peer_slot);
        tracker.advance_state(now_us, &LocalStatus { newest_slot: Some(own_slot), ..LocalStatus::default() });
        assert_eq!(tracker.choose_pin().0, expected_slot, "now_us={now_us}");
    }
}

/// Returns the pin of an executor that has slot 100, like its only peer. Each has a pair of masks: unpolled and unstreamed.
fn choose_pin(own_masks: (u8, u8), peer_masks: (u8, u8)) -> (u64, PinGaps) {
    let [own_slots, peer_slots] =
        [own_masks, peer_masks].map(|(unpolled, unstreamed)| IncompleteSlots { unpolled, unstreamed });
    let mut tracker = create_tracker(3);
    assert!(tracker.handle_packet(1_000, 1, &Incarnations::default()));
    let mut heartbeat =
        Heartbeat { phase: Phase::Active, newest_slot: 100, incomplete_slots: peer_slots, ..Heartbeat::default() };
    heartbeat.clock.sent_us = 1_000;
    tracker.handle_heartbeat(1_000, 1, &heartbeat);
    let local = LocalStatus { newest_slot: Some(100), incomplete_slots: own_slots, ..LocalStatus::default() };
    tracker.advance_state(1_000, &local);
    tracker.choose_pin()
}

#[test]
fn pin_is_the_newest_recent_slot_whose_accounts_a_quorum_has() {
    for (own_mask, peer_mask, expected_slot) in [(0b10, 0b100, 100), (0b1, 0, 99), (0b1, 0b10, 98), (0b101, 0b10, 100)]
    {
        let slots = [choose_pin((own_mask, 0), (peer_mask, 0)).0, choose_pin((0, own_mask), (0, peer_mask)).0];
        assert_eq!(slots, [expected_slot; 2], "own_mask={own_mask:b}, peer_mask={peer_mask:b}");
    }
}

#[test]
fn pin_names_the_accounts_that_no_quorum_has() {
    let none = PinGaps::default();
    let without_stream = PinGaps { lacks_streamed_accounts: true, ..none };
    assert_eq!(choose_pin((0, 0b1), (0, 0)), (99, none));
    assert_eq!(choose_pin((0b1, 0), (0, 0)), (99, PinGaps { has_missed_next_block: true, ..none }));
    assert_eq!(choose_pin((0, 0), (0, 0xff)), (100, without_stream));
    assert_eq!(choose_pin((0b1, 0), (0, 0xff)), (99, PinGaps { has_missed_next_block: true, ..without_stream }));
    // While executors replay blocks, each polls only every third.
    assert_eq!(choose_pin((0b110, 0), (0b101, 0)), (100, PinGaps { lacks_polled_accounts: true, ..without_stream }));
}

#[test]
fn feed_of_a_recovering_peer_completes_a_quorum_for_the_pin_but_does_not_count_as_the_ledger() {
    let mut tracker = create_tracker(5);
    let peers = [(1, Phase::Active, 100), (2, Phase::Active, 50), (3, Phase::Active, 50), (4, Phase::Recovering, 900)];
    for (peer, phase, newest_slot) in peers {
        assert!(tracker.handle_packet(1_000, peer, &Incarnations::default()));
        let mut heartbeat = Heartbeat { phase, newest_slot, ..Heartbeat::default() };
        heartbeat.clock.sent_us = 1_000;
        tracker.handle_heartbeat(1_000, peer, &heartbeat);
    }
    tracker.advance_state(1_000, &LocalStatus { newest_slot: Some(100), ..LocalStatus::default() });
    assert_eq!((tracker.choose_pin().0, tracker.find_peer_slot()), (100, 50));
}
