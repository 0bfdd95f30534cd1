//! The intents that wait for a build, by priority and then in the order of the last time at which the build is useful.
//!
//! An executor outside the quorum nearest to an intent's ingress queues the build as a backup, behind the needed ones.
//! Under a backlog it *defers* its backups: it builds one only if the report of the landing is overdue. If the backlog
//! lasts or recurs, it also *batches*: it waits to fill its clients' batches and its packets.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use quorate_types::Priority;

use crate::intent_index::IntentIndex;

/// A backlog is a queue of this age and this length. A shorter one is old only because its thread has stalled.
pub(super) const MIN_BACKLOG_DELAY_US: u64 = 5_000;
const MIN_BACKLOG_LENGTH: usize = 32;
/// Deferring removes the backlog that began it, so it lasts until the burst of the next price update would have come.
const DEFERRAL_HOLD_US: u64 = 500_000;
/// Batching adds milliseconds, so it needs a backlog this long after the first. A stall of the thread causes only one.
const MIN_BATCHING_BACKLOG_US: u64 = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum BuildRole {
    Backup,
    Needed,
    /// The ingress's build under a cap. Every vote waits for its claim.
    Claiming,
    /// A needed build for tokens that have few intents, behind another token's backlog.
    Light,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct QueuedBuild {
    pub due_us: u64,
    pub queued_us: u64,
    pub index: IntentIndex,
    /// The members that the intent had when it entered the queue.
    pub member_count: usize,
    pub deadline_us: u64,
}

type Heap = BinaryHeap<Reverse<QueuedBuild>>;

#[derive(Default)]
pub(super) struct BuildQueue {
    /// By role and priority.
    heaps: [[Heap; Priority::COUNT]; 4],
    /// The sum of the member counts of each priority.
    pub lengths: [usize; Priority::COUNT],
    deferring_since_us: u64,
    deferring_until_us: u64,
}

impl BuildQueue {
    pub fn push(&mut self, role: BuildRole, priority: Priority, build: QueuedBuild) {
        self.lengths[priority.to_index()] += build.member_count;
        self.heaps[role as usize][priority.to_index()].push(Reverse(build));
    }

    /// Returns the most urgent build of the highest priority. An expired one takes no time, and so precedes all others.
    pub fn pop(&mut self, now_us: u64) -> Option<QueuedBuild> {
        let heaps = self.heaps.iter_mut().flat_map(|heaps| heaps.iter_mut().zip(Priority::ALL));
        // `Reverse` makes the earlier entry the greater one.
        let get_order = |(heap, priority): &(&mut Heap, Priority)| {
            heap.peek().map(|&build| (build.0.deadline_us <= now_us, *priority, build))
        };
        let (heap, priority) = heaps.max_by_key(get_order)?;
        let Reverse(build) = heap.pop()?;
        self.lengths[priority.to_index()] -= build.member_count;
        Some(build)
    }

    /// Returns when the oldest of the next builds of each priority in `roles` entered the queue.
    fn find_queued_us(&self, roles: &[BuildRole]) -> Option<u64> {
        let heaps = roles.iter().flat_map(|&role| &self.heaps[role as usize]);
        heaps.filter_map(Heap::peek).map(|build| build.0.queued_us).min()
    }

    /// Starts to defer if this queue has a backlog, and continues while the fastest quorum has one.
    pub fn update_deferral(&mut self, now_us: u64, quorum_excess_us: u64) {
        let is_old = |queued_us| now_us >= queued_us + MIN_BACKLOG_DELAY_US;
        let has_backlog = self.get_length() >= MIN_BACKLOG_LENGTH
            && self
                .find_queued_us(&[BuildRole::Light, BuildRole::Claiming, BuildRole::Needed, BuildRole::Backup])
                .is_some_and(is_old);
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
        self.lengths.iter().sum()
    }

    /// Returns the delay of a queue that is long enough to be a backlog, and otherwise zero.
    pub fn get_backlog_us(&self, now_us: u64) -> u64 {
        if self.get_length() >= MIN_BACKLOG_LENGTH { self.get_delay_us(now_us) } else { 0 }
    }

    /// Returns how long the next needed build has waited.
    pub fn get_delay_us(&self, now_us: u64) -> u64 {
        self.find_queued_us(&[BuildRole::Light, BuildRole::Claiming, BuildRole::Needed])
            .map_or(0, |queued_us| now_us.saturating_sub(queued_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_US: u64 = 10_000_000;

    fn create_build(index: usize, slack_us: u64) -> QueuedBuild {
        let (index, due_us) = (IntentIndex::from_usize(index), NOW_US + slack_us);
        QueuedBuild { due_us, queued_us: NOW_US, index, member_count: 1, deadline_us: due_us + 1_000 }
    }

    #[test]
    fn priority_precedes_the_due_time_but_an_expired_build_leaves_first() {
        let mut queue = BuildQueue::default();
        let builds = [(Priority::Low, 0), (Priority::High, 9_000), (Priority::Normal, 5_000), (Priority::Low, 4_000)];
        for (index, (priority, slack_us)) in builds.into_iter().enumerate().rev() {
            queue.push(BuildRole::Needed, priority, create_build(index, slack_us));
        }
        let indexes = std::iter::from_fn(|| queue.pop(NOW_US + 1_000)).map(|build| build.index.to_usize());
        assert_eq!(Vec::from_iter(indexes), [0, 1, 2, 3]);
    }

    #[test]
    fn batching_follows_only_a_recurring_backlog() {
        let is_batching = |ages_us: &[u64]| {
            let mut queue = BuildQueue::default();
            ages_us.iter().for_each(|age_us| _ = queue.extend_deferral(NOW_US - age_us + DEFERRAL_HOLD_US));
            NOW_US < queue.get_batching_end_us()
        };
        for ages_us in [&[][..], &[0], &[20_000, 0], &[600_000, 0], &[900_000, 500_000]] {
            assert!(!is_batching(ages_us), "ages_us={ages_us:?}");
        }
        assert!(is_batching(&[400_000, 0]));
    }
}
