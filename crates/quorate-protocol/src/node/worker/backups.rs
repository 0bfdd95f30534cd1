//! Copies of requests whose client has called another executor. Each waits here for that executor's forward.

use std::collections::VecDeque;

use crate::IntentKey;
use crate::node::Backup;

/// A forward takes at most this much longer than the client's own path, unless its sender has stalled.
const HOLD_US: u64 = 4_000;
/// A backlog delays the forwards too, and a second ingress would add to it. It extends the hold up to this much.
const MAX_EXTENSION_US: u64 = 20_000;

pub struct HeldBackups<W> {
    /// With their times of arrival.
    queue: VecDeque<(u64, Backup<W>)>,
    hold_us: u64,
}

impl<W> HeldBackups<W> {
    pub fn new() -> Self {
        Self { queue: VecDeque::new(), hold_us: HOLD_US }
    }

    pub fn push(&mut self, now_us: u64, backup: Backup<W>) {
        self.queue.push_back((now_us, backup));
    }

    pub fn set_backlog(&mut self, backlog_us: u64) {
        self.hold_us = HOLD_US + backlog_us.min(MAX_EXTENSION_US);
    }

    pub fn find_timeout_us(&self) -> Option<u64> {
        self.queue.front().map(|(arrived_us, _)| arrived_us + self.hold_us)
    }

    /// Drops the oldest backups while they are expired or known, and returns the next one if its hold has ended.
    pub fn pop_due(&mut self, now_us: u64, time_ms: u64, is_known: impl Fn(IntentKey) -> bool) -> Option<Backup<W>> {
        while self.queue.pop_front_if(|(_, backup)| backup.deadline_ms <= time_ms || is_known(backup.key)).is_some() {}
        self.queue.pop_front_if(|(arrived_us, _)| *arrived_us + self.hold_us <= now_us).map(|(_, backup)| backup)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KNOWN_KEY: IntentKey = IntentKey([0; 16]);

    #[test]
    fn only_an_unknown_unexpired_backup_is_due_and_a_backlog_extends_its_hold_up_to_a_limit() {
        for (backlog_us, due_us) in [(0, 5_000), (3_000, 8_000), (500_000, 25_000)] {
            let mut backups = HeldBackups::new();
            backups.set_backlog(backlog_us);
            for (waiter, key_byte, deadline_ms) in [("known", 0, 300), ("expired", 1, 100), ("needed", 2, 300)] {
                backups.push(1_000, Backup { key: IntentKey([key_byte; 16]), token: None, deadline_ms, waiter });
            }
            assert_eq!(backups.find_timeout_us(), Some(due_us));
            let mut pop_due = |now_us| backups.pop_due(now_us, 100, |key| key == KNOWN_KEY).map(|backup| backup.waiter);
            assert_eq!([due_us - 1, due_us, due_us].map(&mut pop_due), [None, Some("needed"), None]);
        }
    }
}
