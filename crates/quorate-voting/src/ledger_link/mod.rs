//! What a shard knows of its link to the ledger: how early a transmission must leave, and whether one is lost or only
//! queued.

mod queue_model;

use std::collections::VecDeque;

use quorate_types::IntentKey;
use quorate_wire::{CONGESTION_DELAY_US, LedgerDelay};

use self::queue_model::QueueModel;

/// The least time between a transmission's predicted arrival and its deadline. It covers the error of cluster time and a
/// preemption inside the system call.
pub const FIRST_MARGIN_US: u64 = 3_000;
const REPEAT_MARGIN_US: u64 = 8_000;
/// A transmission cannot be recalled from the link's queue, and on a full link that queue can grow this many times over
/// before a pong shows it. Copies therefore wait in the executor. `journal/ledger-link.md` compares other values.
const BACKLOG_MARGIN_FACTOR: u64 = 3;
/// The same for the wait that the transmissions in flight predict.
const IN_FLIGHT_MARGIN_FACTOR: u64 = 2;
/// At most one transmission per interval is timed.
const SAMPLE_INTERVAL_US: u64 = 1_000;
const MAX_SAMPLE_COUNT: usize = 256;
/// One repeat per interval needs no evidence of a loss. Its receipt gives that evidence for the others.
const PROBE_INTERVAL_US: u64 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransmissionKind {
    /// The sender knows of no other transmission.
    First,
    Repeat,
}

#[derive(Default)]
pub struct LedgerLink {
    pub delay: LedgerDelay,
    /// The timed transmissions that were sent after the newest answered one, with their send times and numbers.
    samples: VecDeque<(IntentKey, u64, u64)>,
    queue_model: QueueModel,
    next_sample_us: u64,
    /// The time from the newest answered sample to its receipt. It includes the queues inside the ledger.
    receipt_time_us: u64,
    next_probe_us: u64,
}

impl LedgerLink {
    pub fn record_send(&mut self, now_us: u64, key: IntentKey) {
        let transmission_number = self.queue_model.record_send();
        if now_us < self.next_sample_us {
            return;
        }
        self.next_sample_us = now_us + SAMPLE_INTERVAL_US;
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back((key, now_us, transmission_number));
    }

    /// The ledger answers in order, so the samples before that of `key` are lost.
    pub fn record_receipt(&mut self, now_us: u64, key: IntentKey) {
        if let Some(index) = self.samples.iter().position(|sample| sample.0 == key) {
            self.receipt_time_us = now_us - self.samples[index].1;
            self.queue_model.record_receipt(now_us, self.samples[index].2);
            self.samples.drain(..=index);
        }
    }

    /// Returns the time beyond the one-way delay that a transmission needs before its deadline. A repeat is rarely
    /// needed, so it takes less risk of a growing queue.
    pub(super) fn compute_margin_us(&self, kind: TransmissionKind) -> u64 {
        let LedgerDelay { queue_us, peak_queue_us, .. } = self.delay;
        match kind {
            TransmissionKind::First => FIRST_MARGIN_US + queue_us.max(peak_queue_us / 4),
            TransmissionKind::Repeat => REPEAT_MARGIN_US + (2 * queue_us).max(peak_queue_us),
        }
    }

    /// Returns the further margin that a congested link requires. A transmission that `was_held` allows for the recent
    /// peak: otherwise all such transmissions would leave at once when the queue has drained, and be late in the queue
    /// that they form.
    pub(super) fn compute_backlog_margin_us(&self, was_held: bool) -> u64 {
        let peak_us = if was_held && self.delay.is_congested { self.delay.peak_queue_us } else { 0 };
        BACKLOG_MARGIN_FACTOR * self.delay.get_backlog_us().max(peak_us)
    }

    /// Returns the further margin that the transmissions in flight require on a congested link.
    pub(super) fn compute_in_flight_margin_us(&self, now_us: u64) -> u64 {
        let drain_time_us = self.queue_model.predict_drain_time_us(now_us).filter(|_| self.delay.is_congested);
        IN_FLIGHT_MARGIN_FACTOR * drain_time_us.unwrap_or(0).saturating_sub(self.delay.round_trip_us)
    }

    /// Returns whether to repeat a transmission whose outcome, without a queue, was due at `overdue_us`.
    ///
    /// A timeout alone takes a slow ledger for a lossy one, and every repeat makes it slower. The transmission counts
    /// as lost only once it has waited longer than this shard's recent transmissions, of which an unanswered one counts
    /// with its age.
    pub(super) fn try_admit_repeat(&mut self, now_us: u64, overdue_us: u64, round_trip_us: u64) -> bool {
        let unanswered_us = self.samples.front().map_or(0, |sample| now_us - sample.1);
        let queue_us = self.receipt_time_us.max(unanswered_us).saturating_sub(round_trip_us);
        let link_queue_us = if self.delay.is_congested { self.delay.peak_queue_us } else { self.delay.queue_us };
        if now_us >= overdue_us + queue_us + queue_us / 2 && link_queue_us <= CONGESTION_DELAY_US {
            return true;
        }
        let is_probe = now_us >= self.next_probe_us;
        if is_probe {
            (self.next_probe_us, self.next_sample_us) = (now_us + PROBE_INTERVAL_US, now_us);
        }
        is_probe
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP_US: u64 = 2_000;

    fn create_link(queue_us: u64, peak_queue_us: u64) -> LedgerLink {
        let delay = LedgerDelay { round_trip_us: ROUND_TRIP_US, queue_us, peak_queue_us, ..LedgerDelay::default() };
        LedgerLink { delay, ..LedgerLink::default() }
    }

    fn count_admitted_repeats(link: &mut LedgerLink, now_us: u64, overdue_us: u64) -> usize {
        (0..1_000).filter(|_| link.try_admit_repeat(now_us, overdue_us, ROUND_TRIP_US)).count()
    }

    #[test]
    fn only_probes_leave_until_a_later_transmission_is_answered() {
        let (mut link, keys) = (create_link(0, 0), [IntentKey([1; 16]), IntentKey([2; 16])]);
        link.record_send(0, keys[0]);
        assert_eq!(count_admitted_repeats(&mut link, 7_000, 7_000), 1);
        assert_eq!(count_admitted_repeats(&mut link, 16_000, 7_000), 0);
        assert_eq!(count_admitted_repeats(&mut link, 100_000, 7_000), 1);
        link.record_send(100_000, keys[1]);
        link.record_receipt(102_000, keys[1]);
        assert_eq!(count_admitted_repeats(&mut link, 102_000, 7_000), 1_000);
    }

    #[test]
    fn slow_receipts_postpone_repeats() {
        let (mut link, key) = (create_link(0, 0), IntentKey([1; 16]));
        link.record_send(0, key);
        link.record_receipt(62_000, key);
        assert_eq!(count_admitted_repeats(&mut link, 189_000, 100_000), 1);
        assert_eq!(count_admitted_repeats(&mut link, 190_000, 100_000), 1_000);
    }

    #[test]
    fn congested_link_takes_only_probes() {
        assert_eq!(count_admitted_repeats(&mut create_link(5_000, 30_000), 7_000, 7_000), 1_000);
        assert_eq!(count_admitted_repeats(&mut create_link(30_000, 30_000), 7_000, 7_000), 1);
    }

    #[test]
    fn backlog_holds_a_first_transmission_and_repeats_that_a_longer_route_does_not() {
        let mut link = create_link(50_000, 50_000);
        let list_margins_us =
            |link: &LedgerLink| [false, true].map(|was_held| link.compute_backlog_margin_us(was_held));
        assert_eq!(list_margins_us(&link), [0, 0]);
        link.delay.is_congested = true;
        assert_eq!(list_margins_us(&link), [150_000, 150_000]);
        link.delay.queue_us = 0;
        assert_eq!(list_margins_us(&link), [0, 150_000]);
        assert_eq!(count_admitted_repeats(&mut link, 7_000, 7_000), 1);
    }

    #[test]
    fn margin_exceeds_the_present_queue_and_only_a_repeat_allows_for_all_of_a_past_one() {
        let congested = create_link(60_000, 60_000);
        assert!(congested.compute_margin_us(TransmissionKind::First) > 60_000);
        assert!(
            congested.compute_margin_us(TransmissionKind::Repeat)
                > congested.compute_margin_us(TransmissionKind::First)
        );
        let drained = create_link(0, 60_000);
        assert!(drained.compute_margin_us(TransmissionKind::Repeat) > 60_000);
        assert!(drained.compute_margin_us(TransmissionKind::First) < 30_000);
    }
}
