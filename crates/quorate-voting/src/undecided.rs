//! What a shard knows of all its closed intents that have no outcome yet.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use quorate_types::{BlockTime, ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT};

/// A wait for a member is reported from this length on, and then at this interval.
const WAIT_REPORT_INTERVAL_US: u64 = 250_000;

/// Counts equal values, and gives the least.
#[derive(Default)]
struct Multiset<T>(BTreeMap<T, usize>);

impl<T: Copy + Ord> Multiset<T> {
    fn insert(&mut self, value: T, count: usize) {
        *self.0.entry(value).or_default() += count;
    }

    fn remove(&mut self, value: T) {
        let Entry::Occupied(mut entry) = self.0.entry(value) else { panic!("a removed value was never inserted") };
        *entry.get_mut() -= 1;
        if *entry.get() == 0 {
            entry.remove();
        }
    }

    fn find_min(&self) -> Option<T> {
        self.0.keys().next().copied()
    }
}

/// The closes of this executor, by the earliest block that their refusals can name.
#[derive(Default)]
pub(super) struct UndecidedCloses {
    count: usize,
    blocks: Multiset<BlockTime>,
}

impl UndecidedCloses {
    pub fn add_closes(&mut self, block: BlockTime, count: usize) {
        self.count += count;
        self.blocks.insert(block, count);
    }

    pub fn remove_close(&mut self, block: BlockTime) {
        self.count -= 1;
        self.blocks.remove(block);
    }

    pub fn get_count(&self) -> usize {
        self.count
    }

    pub fn find_earliest_block(&self) -> Option<BlockTime> {
        self.blocks.find_min()
    }
}

/// The members that one proven refusal lacks, and the monotonic time of its question.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct MemberWait {
    pub members: ExecutorSet,
    pub start_us: u64,
}

/// The waits of all proven refusals. A member that they lack for too long is removed by a new epoch.
#[derive(Default)]
pub(super) struct MemberWaits {
    start_times_us: [Multiset<u64>; MAX_EXECUTOR_COUNT],
    /// The members with any wait.
    awaited: ExecutorSet,
    reported_us: u64,
}

impl MemberWaits {
    pub fn replace_wait(&mut self, wait: &mut MemberWait, next: MemberWait) {
        let kept = if wait.start_us == next.start_us { wait.members & next.members } else { ExecutorSet::EMPTY };
        (wait.members - kept).iter().for_each(|member| self.start_times_us[member].remove(wait.start_us));
        (next.members - kept).iter().for_each(|member| self.start_times_us[member].insert(next.start_us, 1));
        self.awaited = (self.awaited | next.members).filter(|member| self.start_times_us[member].find_min().is_some());
        *wait = next;
    }

    fn iter_start_times_us(&self) -> impl Iterator<Item = (ExecutorIndex, u64)> {
        self.awaited.iter().filter_map(|member| Some((member, self.start_times_us[member].find_min()?)))
    }

    /// Returns the monotonic time at which [`Self::poll_report`] has something to report.
    pub fn find_report_time_us(&self) -> Option<u64> {
        let start_us = self.iter_start_times_us().map(|(_, start_us)| start_us).min()?;
        Some(start_us.max(self.reported_us) + WAIT_REPORT_INTERVAL_US)
    }

    /// Passes each overdue member and its longest wait to `on_wait`, if a report is due.
    pub fn poll_report(&mut self, now_us: u64, mut on_wait: impl FnMut(ExecutorIndex, u64)) {
        if self.find_report_time_us().is_some_and(|time_us| time_us <= now_us) {
            self.reported_us = now_us;
            let waits_us = self.iter_start_times_us().map(|(member, start_us)| (member, now_us - start_us));
            waits_us.filter(|wait| wait.1 >= WAIT_REPORT_INTERVAL_US).for_each(|(member, us)| on_wait(member, us));
        }
    }
}
