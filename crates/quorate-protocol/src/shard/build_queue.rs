//! The intents that wait for a build, in the order of the last time at which the build is useful.
//!
//! An executor outside the quorum nearest to an intent's ingress queues the build as a backup. It does that build at
//! once while it is idle, and under a backlog only if the intent has not landed by the time that the nearest quorum
//! should have needed. A backlog thus costs three builds per intent, and an undetected fault is still covered.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::table::IntentIndex;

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

    pub fn get_length(&self) -> usize {
        self.needed.len() + self.backups.len()
    }

    /// Returns how long the next needed build has waited.
    pub fn get_delay_us(&self, now_us: u64) -> u64 {
        self.needed.peek().map_or(0, |build| now_us.saturating_sub(build.0.queued_us))
    }
}
