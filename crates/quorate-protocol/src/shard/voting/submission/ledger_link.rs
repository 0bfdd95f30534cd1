//! What a shard knows of its link to the ledger, and what follows for the timing and the number of its copies.
//! `journal/separate-machines.md` has the measurements.

use crate::shard::retry_budget::{RetryBudget, Urgency};

/// The time between one submitter's expected receipt and the next one's send follows the ledger's recent delay within
/// this range. Otherwise a slow ledger would get every copy, and get slower.
const MIN_STAGGER_US: u64 = 5_000;
const MAX_STAGGER_US: u64 = 20_000;
const MAX_TOLERANCE_US: u64 = 50_000;
const RECEIPT_SAMPLE_COUNT: u64 = 64;
/// The least time between a copy's predicted arrival and its deadline. It covers the error of cluster time and a
/// preemption inside the system call.
pub const FIRST_MARGIN_US: u64 = 3_000;
const REPEAT_MARGIN_US: u64 = 8_000;
/// The link is congested while its peak queue delay exceeds this...
const CONGESTION_DELAY_US: u64 = 20_000;
/// ...or after this many receipts in a row with a longer delay. The queue is then inside the ledger, where pings do not
/// wait. Loss delays only some receipts.
const SLOW_RECEIPT_COUNT: u64 = 32;
/// Slow receipts count for this long after the last one.
const SLOW_RECEIPT_EXPIRY_US: u64 = 100_000;
/// What a repeated copy on a congested link takes from the retry budget. A copy is as large as this many exchanges.
const REPEAT_TOKEN_COUNT: usize = 8;

/// The measured delay of the link to the ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LedgerDelay {
    /// The round trip with empty queues.
    pub round_trip_us: u64,
    /// The time by which the present round trip exceeds `round_trip_us`.
    pub queue_us: u64,
    /// The recent maximum of `queue_us`.
    pub peak_queue_us: u64,
    /// Pongs are overdue and none arrives. A copy would only wait in a queue, for an unknown time.
    pub is_stalled: bool,
    /// Only a block shows a landing, so no copy can wait for the fate of another.
    pub lacks_receipts: bool,
}

/// The number of copies of an intent that are predicted to precede one. Backups and resends, called repeats, have a
/// rank above zero, and are needed only if all earlier copies were lost.
pub type CopyRank = u64;

#[derive(Default)]
pub struct LedgerLink {
    pub delay: LedgerDelay,
    /// The moving average of the time from a first send to its receipt, less the round trip.
    receipt_delay_us: u64,
    /// The number of slow receipts since the last timely one.
    slow_receipt_count: u64,
    newest_receipt_us: u64,
}

impl LedgerLink {
    pub fn add_receipt_sample(&mut self, now_us: u64, delay_us: u64) {
        self.slow_receipt_count = if delay_us > CONGESTION_DELAY_US { self.slow_receipt_count + 1 } else { 0 };
        self.newest_receipt_us = now_us;
        let sum_us = self.receipt_delay_us * (RECEIPT_SAMPLE_COUNT - 1) + delay_us.min(MAX_STAGGER_US);
        self.receipt_delay_us = sum_us / RECEIPT_SAMPLE_COUNT;
    }

    pub fn get_stagger_us(&self) -> u64 {
        (2 * self.receipt_delay_us).min(MAX_STAGGER_US).max(MIN_STAGGER_US + self.get_tolerance_us())
    }

    /// Returns how much longer a submitter waits for a slow peer before it sends a copy that may be a duplicate. A
    /// duplicate is free on an idle link, and delays every other copy on a link with a queue.
    pub fn get_tolerance_us(&self) -> u64 {
        self.delay.peak_queue_us.min(MAX_TOLERANCE_US)
    }

    /// Returns the time beyond the one-way delay that a copy needs before its deadline. A queue may still be growing,
    /// so it counts more than once. The less likely a copy is to be needed, the less risk of a new queue it takes.
    pub fn compute_margin_us(&self, rank: CopyRank) -> u64 {
        let LedgerDelay { queue_us, peak_queue_us, .. } = self.delay;
        match rank {
            0 => FIRST_MARGIN_US + (queue_us + queue_us / 2).max(peak_queue_us / 4),
            _ => REPEAT_MARGIN_US + (2 * queue_us).max(rank * peak_queue_us),
        }
    }

    fn is_congested(&self, now_us: u64) -> bool {
        self.delay.peak_queue_us > CONGESTION_DELAY_US
            || self.slow_receipt_count >= SLOW_RECEIPT_COUNT && now_us < self.newest_receipt_us + SLOW_RECEIPT_EXPIRY_US
    }

    /// Returns whether the link has room for a copy, and counts it if so. A link that only loses copies has no limit.
    pub(super) fn try_admit_copy(&self, now_us: u64, rank: CopyRank, retries: &mut RetryBudget) -> bool {
        // Even a budget of repeats keeps a nearly full link's queue full, and then first copies are dropped.
        let has_spare_capacity = self.delay.queue_us <= CONGESTION_DELAY_US;
        !self.delay.is_stalled
            && (rank == 0 || has_spare_capacity)
            && (rank == 0
                || !self.is_congested(now_us)
                || retries.try_take_tokens(now_us, REPEAT_TOKEN_COUNT, Urgency::Low))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_link(queue_us: u64, peak_queue_us: u64) -> LedgerLink {
        LedgerLink {
            delay: LedgerDelay { round_trip_us: 2_000, queue_us, peak_queue_us, ..LedgerDelay::default() },
            ..LedgerLink::default()
        }
    }

    fn count_admitted_copies(link: &LedgerLink, rank: CopyRank) -> usize {
        let mut retries = RetryBudget::default();
        (0..1_000).filter(|_| link.try_admit_copy(0, rank, &mut retries)).count()
    }

    #[test]
    fn only_repeats_on_a_congested_link_are_limited() {
        assert_eq!(count_admitted_copies(&create_link(0, 5_000), 1), 1_000);
        assert_eq!(count_admitted_copies(&create_link(0, 30_000), 1), 312);
        assert_eq!(count_admitted_copies(&create_link(0, 30_000), 0), 1_000);
        assert_eq!(count_admitted_copies(&create_link(30_000, 30_000), 1), 0);
        assert_eq!(count_admitted_copies(&create_link(30_000, 30_000), 0), 1_000);
    }

    #[test]
    fn link_is_congested_only_while_every_recent_receipt_is_slow() {
        let mut link = create_link(0, 0);
        (0..SLOW_RECEIPT_COUNT).for_each(|_| link.add_receipt_sample(0, 50_000));
        assert!(link.is_congested(0) && !link.is_congested(SLOW_RECEIPT_EXPIRY_US));
        link.add_receipt_sample(0, 1_000);
        link.add_receipt_sample(0, 50_000);
        assert!(!link.is_congested(0));
    }

    #[test]
    fn submitters_wait_longer_for_each_other_only_on_a_link_with_a_queue() {
        let get_waits_us = |link: LedgerLink| (link.get_tolerance_us(), link.get_stagger_us());
        assert_eq!(get_waits_us(create_link(0, 0)), (0, 5_000));
        assert_eq!(get_waits_us(create_link(0, 30_000)), (30_000, 35_000));
        assert_eq!(get_waits_us(create_link(200_000, 200_000)), (50_000, 55_000));
    }

    #[test]
    fn stalled_link_admits_no_copy() {
        let mut link = create_link(0, 0);
        link.delay.is_stalled = true;
        assert_eq!((count_admitted_copies(&link, 0), count_admitted_copies(&link, 1)), (0, 0));
    }

    #[test]
    fn margin_exceeds_the_present_queue_and_only_a_repeat_allows_for_all_of_a_past_one() {
        let congested = create_link(60_000, 60_000);
        assert!(congested.compute_margin_us(0) > 60_000);
        assert!(congested.compute_margin_us(1) > congested.compute_margin_us(0));
        let drained = create_link(0, 60_000);
        assert!(drained.compute_margin_us(1) > 60_000);
        assert!(drained.compute_margin_us(3) > 180_000);
        assert!(drained.compute_margin_us(0) < 30_000);
    }
}
