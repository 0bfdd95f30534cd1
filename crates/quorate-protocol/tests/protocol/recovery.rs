//! The number of replies with which a recovery ends.

use quorate_protocol::{
    CatchUpReply, Coordinator, Effect, ExecutorIndex, FeePayerReport, Heartbeat, LocalStatus, LogPosition, Phase,
};

use crate::coordinators::create_coordinator;

/// A recovering executor of five that has followed the ledger beyond the wait of a cold start.
struct Fixture {
    coordinator: Coordinator,
    now_us: u64,
}

impl Fixture {
    /// Returns an executor that found too few active peers, and has the replies of two.
    fn from_cold_start() -> Self {
        let mut fixture = Self { coordinator: create_coordinator(5), now_us: 0 };
        fixture.run_for_one_second(Phase::Recovering);
        fixture.receive_reply(1, Phase::Recovering);
        fixture.receive_reply(2, Phase::Recovering);
        fixture
    }

    fn run_for_one_second(&mut self, peer_phase: Phase) {
        let local = LocalStatus { newest_slot: Some(100), followed_slot: 200, ..LocalStatus::default() };
        for _ in 0..100 {
            self.now_us += 10_000;
            let incarnations = self.coordinator.get_progress().incarnations;
            for peer in 1..5 {
                assert!(self.coordinator.handle_packet(self.now_us, peer, &incarnations));
                let mut heartbeat = Heartbeat { phase: peer_phase, ..Heartbeat::default() };
                heartbeat.clock.sent_us = self.now_us;
                self.coordinator.handle_heartbeat(self.now_us, peer, &heartbeat);
                self.coordinator.handle_fee_payer_report(peer, &FeePayerReport::default());
            }
            self.coordinator.take_steps(self.now_us, &local);
            while let Some(effect) = self.coordinator.poll_effect() {
                if let Effect::AppendProgress { sequence, .. } = effect {
                    self.coordinator.handle_synced(sequence);
                }
            }
        }
    }

    fn receive_reply(&mut self, peer: ExecutorIndex, phase: Phase) {
        let reply = CatchUpReply {
            incarnations: self.coordinator.get_progress().incarnations,
            phase,
            seen_position: LogPosition::default(),
            followed_slot: 0,
            lacks_next_block: false,
            retention_floor: 0,
            refusal_positions: Default::default(),
        };
        self.coordinator.handle_catch_up_result(self.now_us, peer, Some(reply));
    }
}

#[test]
fn cold_start_ends_with_two_replies_while_no_quorum_is_active() {
    let mut fixture = Fixture::from_cold_start();
    fixture.run_for_one_second(Phase::Recovering);
    assert_eq!(fixture.coordinator.get_phase(), Phase::Active);
}

#[test]
fn cold_start_needs_a_third_reply_but_no_new_copies_once_a_quorum_is_active() {
    let mut fixture = Fixture::from_cold_start();
    fixture.run_for_one_second(Phase::Active);
    assert_eq!(fixture.coordinator.get_phase(), Phase::Recovering);
    fixture.receive_reply(3, Phase::Recovering);
    fixture.run_for_one_second(Phase::Active);
    assert_eq!(fixture.coordinator.get_phase(), Phase::Active);
}

#[test]
fn reply_of_a_rebuilding_peer_does_not_count() {
    let mut fixture = Fixture::from_cold_start();
    fixture.receive_reply(2, Phase::Rebuilding);
    fixture.run_for_one_second(Phase::Recovering);
    assert_eq!(fixture.coordinator.get_phase(), Phase::Recovering);
}
