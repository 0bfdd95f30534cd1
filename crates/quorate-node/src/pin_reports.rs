//! Keeps every default pin at or after each landing that any executor has answered.
//!
//! A landing is answered only after a quorum has stored it, and then after a further *answer delay*. Each heartbeat reports
//! the highest slot in its sender's store, and that delay. A report is *valid* for the delay from the time of the heartbeat
//! that it echoes, because a landing that its sender stores later cannot be answered before then. Any quorum of valid reports
//! therefore includes one that covers every answered landing. The delay exceeds the age of the nearest quorum's reports, so a
//! request does not wait for them. `journal/default-pin-on-solana.md` has the alternatives.

use std::collections::VecDeque;

use quorate_membership::{HEARTBEAT_INTERVAL_US, MembershipTracker};
use quorate_types::{Answer, MAX_EXECUTOR_COUNT, Slot};
use quorate_wire::{Cluster, PinReport, Reply};
use smallvec::SmallVec;

/// Besides a round trip, a report ages by up to one heartbeat interval at each end. The rest covers jitter.
const REPORT_AGE_MARGIN_US: u64 = 2 * HEARTBEAT_INTERVAL_US + 5_000;

/// Returns the part of an answer delay that remains if chrony slews the two clocks in opposite directions.
fn compute_validity_us(answer_delay_ms: u32) -> u64 {
    u64::from(answer_delay_ms) * 1000 * 5 / 6
}

/// Returns the delay with which every executor's nearest quorum has valid reports at all times.
fn compute_answer_delay_ms(cluster: &Cluster) -> u32 {
    let compute_round_trip_us = |ingress| {
        let mut delays_us = Vec::from_iter(cluster.members.iter().map(|peer| cluster.get_delay_us(ingress, peer)));
        delays_us.sort_unstable();
        2 * delays_us[cluster.get_quorum_size() - 1]
    };
    let max_age_us = cluster.members.iter().map(compute_round_trip_us).max().unwrap_or(0) + REPORT_AGE_MARGIN_US;
    (max_age_us * 6).div_ceil(5 * 1000) as u32
}

/// The slot and the monotonic end of the validity of each executor's newest report.
#[derive(Clone, Debug, Default)]
pub(super) struct ReportedSlots(SmallVec<[(Slot, u64); MAX_EXECUTOR_COUNT]>);

impl ReportedSlots {
    /// Returns a slot at or after every landing that was answered before `time_us`, unless too few reports are valid for that.
    /// It takes the quorum with the lowest slots, so a minority with wrong heights delays no request.
    pub fn find_min_pin_slot(&self, time_us: u64, quorum_size: usize) -> Option<Slot> {
        let valid_slots = self.0.iter().filter(|&&(_, end_us)| time_us < end_us).map(|&(slot, _)| slot);
        let mut slots = SmallVec::<[Slot; MAX_EXECUTOR_COUNT]>::from_iter(valid_slots);
        slots.sort_unstable();
        slots.get(quorum_size - 1).copied()
    }
}

/// The router's side of the rule.
pub(super) struct PinReports<W> {
    own_delay_ms: u32,
    /// The longest delay that any executor has reported. They differ while a change of the topology spreads.
    max_delay_ms: u32,
    /// The delay of a landing in this slot has passed, so every later default pin follows the landings through it.
    answered_slot: Slot,
    /// The due time and the landing's slot of each delayed reply, in the order of the due times.
    delayed_replies: VecDeque<(u64, Slot, W, Reply)>,
}

impl<W> PinReports<W> {
    pub fn new(cluster: &Cluster) -> Self {
        let own_delay_ms = compute_answer_delay_ms(cluster);
        Self { own_delay_ms, max_delay_ms: own_delay_ms, answered_slot: 0, delayed_replies: VecDeque::new() }
    }

    /// Updates this executor's report, and returns all. `last_slot` was read from the store after `now_us`, and is `None`
    /// until the start has copied the outcomes.
    pub fn exchange_reports(
        &mut self,
        now_us: u64,
        last_slot: Option<Slot>,
        tracker: &mut MembershipTracker,
    ) -> ReportedSlots {
        // A side that is cut off from the ledger may have missed an epoch, in which other processes land intents.
        let may_report = now_us + u64::from(self.own_delay_ms) * 1000 < tracker.get_view().fence_end_us;
        let own_report = last_slot
            .filter(|_| may_report)
            .map(|last_slot| PinReport { last_slot, answer_delay_ms: self.own_delay_ms });
        tracker.set_pin_report(own_report);
        let reports = tracker.iter_pin_reports().chain(own_report.map(|report| (report, now_us)));
        let convert_report = |(report, from_us): (PinReport, u64)| {
            self.max_delay_ms = self.max_delay_ms.max(report.answer_delay_ms);
            (report.last_slot, from_us + compute_validity_us(report.answer_delay_ms))
        };
        ReportedSlots(reports.map(convert_report).collect())
    }

    /// Returns the arguments if `reply` needs no delay. `now_us` is after the quorum has stored the landing.
    pub fn delay_reply(&mut self, now_us: u64, waiter: W, reply: Reply) -> Option<(W, Reply)> {
        match &reply {
            Reply::Answer(Answer::Final { outcome, .. })
                if outcome.get_signature().is_some() && outcome.slot > self.answered_slot =>
            {
                let due_us = now_us + u64::from(self.max_delay_ms) * 1000;
                self.delayed_replies.push_back((due_us, outcome.slot, waiter, reply));
                None
            }
            _ => Some((waiter, reply)),
        }
    }

    pub fn pop_due_reply(&mut self, now_us: u64) -> Option<(W, Reply)> {
        let (_, slot, waiter, reply) = self.delayed_replies.pop_front_if(|entry| entry.0 <= now_us)?;
        self.answered_slot = self.answered_slot.max(slot);
        Some((waiter, reply))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn min_pin_slot_is_the_highest_in_the_lowest_quorum_of_valid_reports() {
        let slots = ReportedSlots(SmallVec::from_slice(&[(7, 40), (900, 40), (9, 30), (8, 20), (6, 10)]));
        let min_slots = [9, 10, 20, 30].map(|time_us| slots.find_min_pin_slot(time_us, 3));
        assert_eq!(min_slots, [Some(8), Some(9), Some(900), None]);
    }
}
