//! The intents that wait for a build, in the order of the last time at which the build is useful.
//!
//! An executor outside the quorum nearest to an intent's ingress queues the build as a backup, behind the needed ones.
//! Under a backlog it *defers* its backups: it builds one only if the report of the landing is overdue. If the backlog
//! lasts or recurs, it also *batches*: it waits to fill the signer's lanes and its packets.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::MAX_BUILD_BATCH_COUNT;
use crate::intent_index::IntentIndex;

/// A backlog is a queue of this age and this length. A shorter one is old only because its thread has stalled.
const MIN_BACKLOG_DELAY_US: u64 = 5_000;
const MIN_BACKLOG_LENGTH: usize = 32;
/// Deferring removes the backlog that began it, so it lasts until the burst of the next price update would have come.
const DEFERRAL_HOLD_US: u64 = 500_000;
/// Batching adds milliseconds, so it needs a backlog this long after the first. A stall of the thread causes only one.
const MIN_BATCHING_BACKLOG_US: u64 = 100_000;
/// During batching, a build waits for a full batch for a hundredth of its slack, and never as long as in a backlog.
const MAX_BATCH_DELAY_US: u64 = MIN_BACKLOG_DELAY_US / 2;
const SLACK_PER_BATCH_DELAY: u64 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum BuildRole {
    Backup,
    Needed,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct QueuedBuild {
    due_us: u64,
    queued_us: u64,
    index: IntentIndex,
}

#[derive(Default)]
pub(super) struct BuildQueue {
    needed: BinaryHeap<Reverse<QueuedBuild>>,
    backups: BinaryHeap<Reverse<QueuedBuild>>,
    deferring_since_us: u64,
    deferring_until_us: u64,
}

impl BuildQueue {
    pub fn push(&mut self, index: IntentIndex, role: BuildRole, queued_us: u64, due_us: u64) {
        let heap = if role == BuildRole::Needed { &mut self.needed } else { &mut self.backups };
        heap.push(Reverse(QueuedBuild { due_us, queued_us, index }));
    }

    pub fn pop(&mut self) -> Option<IntentIndex> {
        // `Reverse` makes the earlier entry the greater one, and an empty heap's `None` is the least.
        let heap = if self.needed.peek() >= self.backups.peek() { &mut self.needed } else { &mut self.backups };
        heap.pop().map(|build| build.0.index)
    }

    /// Returns the time from which the queued builds justify a batch of their own.
    pub fn find_batch_time_us(&self) -> Option<u64> {
        if self.get_length() >= MAX_BUILD_BATCH_COUNT {
            return Some(0);
        }
        let compute_start_us = |&Reverse(QueuedBuild { due_us, queued_us, .. })| {
            let delay_us = (due_us.saturating_sub(queued_us) / SLACK_PER_BATCH_DELAY).min(MAX_BATCH_DELAY_US);
            if queued_us < self.get_batching_end_us() { queued_us + delay_us } else { 0 }
        };
        self.needed.iter().chain(&self.backups).map(compute_start_us).min()
    }

    /// Starts to defer if this queue has a backlog, and continues while the fastest quorum has one.
    pub fn update_deferral(&mut self, now_us: u64, quorum_excess_us: u64) {
        let is_old = |build: &Reverse<QueuedBuild>| now_us >= build.0.queued_us + MIN_BACKLOG_DELAY_US;
        let has_backlog = self.get_length() >= MIN_BACKLOG_LENGTH
            && (self.needed.peek().is_some_and(is_old) || self.backups.peek().is_some_and(is_old));
        if has_backlog || self.is_deferring(now_us) && quorum_excess_us >= MIN_BACKLOG_DELAY_US {
            self.extend_deferral(now_us + DEFERRAL_HOLD_US);
        }
    }

    /// Defers until `until_us` at least. Returns the end of the deferral.
    pub fn extend_deferral(&mut self, until_us: u64) -> u64 {
        let backlog_us = until_us.saturating_sub(DEFERRAL_HOLD_US);
        if backlog_us > self.deferring_until_us {
            self.deferring_since_us = backlog_us;
        }
        self.deferring_until_us = self.deferring_until_us.max(until_us);
        self.deferring_until_us
    }

    /// Returns zero unless the newest deferral includes batching.
    pub fn get_batching_end_us(&self) -> u64 {
        let min_until_us = self.deferring_since_us + MIN_BATCHING_BACKLOG_US + DEFERRAL_HOLD_US;
        if self.deferring_until_us >= min_until_us { self.deferring_until_us } else { 0 }
    }

    pub fn is_deferring(&self, now_us: u64) -> bool {
        now_us < self.deferring_until_us
    }

    pub fn get_length(&self) -> usize {
        self.needed.len() + self.backups.len()
    }

    /// Returns the delay of a queue that is long enough to be a backlog, and otherwise zero.
    pub fn get_backlog_us(&self, now_us: u64) -> u64 {
        if self.get_length() >= MIN_BACKLOG_LENGTH { self.get_delay_us(now_us) } else { 0 }
    }

    /// Returns how long the next needed build has waited, unless it waits only for a full batch.
    pub fn get_delay_us(&self, now_us: u64) -> u64 {
        let is_due = || self.find_batch_time_us().is_some_and(|time_us| time_us <= now_us);
        self.needed.peek().filter(|_| is_due()).map_or(0, |build| now_us.saturating_sub(build.0.queued_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_US: u64 = 10_000_000;

    /// Returns a queue that had a backlog `ages_us` ago, with `build_count` new builds of `slack_us` each.
    fn create_queue(ages_us: &[u64], build_count: usize, slack_us: u64) -> BuildQueue {
        let mut queue = BuildQueue::default();
        ages_us.iter().for_each(|age_us| _ = queue.extend_deferral(NOW_US - age_us + DEFERRAL_HOLD_US));
        (0..build_count)
            .for_each(|index| queue.push(IntentIndex::from_usize(index), BuildRole::Needed, NOW_US, NOW_US + slack_us));
        queue
    }

    #[test]
    fn build_waits_for_a_batch_only_after_a_recurring_backlog() {
        for ages_us in [&[][..], &[0], &[20_000, 0], &[600_000, 0], &[900_000, 500_000]] {
            assert_eq!(create_queue(ages_us, 1, 200_000).find_batch_time_us(), Some(0), "ages_us={ages_us:?}");
        }
        assert_eq!(create_queue(&[400_000, 0], 1, 200_000).find_batch_time_us(), Some(NOW_US + 2_000));
    }

    #[test]
    fn wait_for_a_batch_is_bounded_and_is_no_backlog() {
        let find_time_us =
            |build_count, slack_us| create_queue(&[400_000, 0], build_count, slack_us).find_batch_time_us();
        assert_eq!(find_time_us(0, 200_000), None);
        assert_eq!(find_time_us(MAX_BUILD_BATCH_COUNT, 200_000), Some(0));
        assert_eq!(find_time_us(1, 0), Some(NOW_US));
        assert_eq!(find_time_us(1, 500_000), Some(NOW_US + MAX_BATCH_DELAY_US));
        assert_eq!(create_queue(&[400_000, 0], 1, 200_000).get_delay_us(NOW_US + 1_999), 0);
    }
}
