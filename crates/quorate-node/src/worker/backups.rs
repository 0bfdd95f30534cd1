//! Copies of requests whose client has called another executor. Each waits here for that executor's forward.
//!
//! A forward that is merely late must not promote a backup: a second ingress forwards the request again, and its votes
//! may exclude the first. So a client's backups have a long hold until one is promoted, and then a short one until a
//! forward arrives in time. The hold is also short if the window has little time to spare, and is skipped if the path only
//! just fits.
//! `journal/backups.md` has the measurements.

use std::collections::{BTreeSet, VecDeque};

use quorate_types::IntentKey;
use quorate_wire::Backup;

use crate::admission::QuorumPath;

/// What a forward usually takes longer than the client's own path, at most.
const SHORT_HOLD_US: u64 = 4_000;
/// The same with jitter on both paths.
const LONG_HOLD_US: u64 = 16_000;
/// A backlog delays the forwards too. It extends both holds up to this much.
const MAX_EXTENSION_US: u64 = 20_000;
/// All clients return to the long hold at this interval, because their forwards may always miss the short one.
const RESET_INTERVAL_US: u64 = 2_000_000;

pub struct HeldBackups<W> {
    /// With their times of arrival.
    recent: VecDeque<(u64, Backup<W>)>,
    /// Those that have outlasted the short hold.
    overdue: VecDeque<(u64, Backup<W>)>,
    short_hold_client_ids: BTreeSet<u32>,
    next_reset_us: u64,
    extension_us: u64,
    /// The time that a request of this executor needs, which is unbounded without a quorum.
    path_us: u64,
}

impl<W> HeldBackups<W> {
    pub fn new() -> Self {
        let (recent, overdue, short_hold_client_ids) = Default::default();
        Self { recent, overdue, short_hold_client_ids, next_reset_us: 0, extension_us: 0, path_us: 0 }
    }

    pub fn push(&mut self, now_us: u64, time_ms: u64, backup: Backup<W>) {
        if now_us >= self.next_reset_us {
            self.next_reset_us = now_us + RESET_INTERVAL_US;
            self.short_hold_client_ids.clear();
        }
        if compute_slack_us(&backup, time_ms, self.path_us).is_some_and(|slack_us| slack_us < LONG_HOLD_US) {
            self.recent.push_front((now_us.saturating_sub(SHORT_HOLD_US), backup));
        } else {
            self.recent.push_back((now_us, backup));
        }
    }

    pub fn set_backlog(&mut self, backlog_us: u64) {
        self.extension_us = backlog_us.min(MAX_EXTENSION_US);
    }

    /// A delay shows in one direction first, so the round trip counts although a request needs only one way.
    pub fn set_path(&mut self, path: Option<QuorumPath>) {
        self.path_us = path.map_or(u64::MAX, |path| path.ledger_us.max(path.round_trip_us));
    }

    pub fn find_timeout_us(&self) -> Option<u64> {
        let queues = [(&self.recent, SHORT_HOLD_US), (&self.overdue, LONG_HOLD_US)].into_iter();
        queues.filter_map(|(queue, hold_us)| Some(queue.front()?.0 + hold_us + self.extension_us)).min()
    }

    /// Drops the oldest backups while they are expired or known, and returns the next one whose hold has ended.
    pub fn pop_due(&mut self, now_us: u64, time_ms: u64, is_known: impl Fn(IntentKey) -> bool) -> Option<Backup<W>> {
        let Self { recent, overdue, short_hold_client_ids: client_ids, extension_us, path_us, .. } = self;
        let pop_held_for = |queue: &mut VecDeque<(u64, Backup<W>)>, hold_us: u64, client_ids: &mut BTreeSet<u32>| {
            while let Some((_, backup)) =
                queue.pop_front_if(|(_, backup)| backup.deadline_ms <= time_ms || is_known(backup.key))
            {
                client_ids.remove(&backup.client_id);
            }
            queue.pop_front_if(|(arrived_us, _)| *arrived_us + hold_us + *extension_us <= now_us)
        };
        if let Some((_, backup)) = pop_held_for(overdue, LONG_HOLD_US, client_ids) {
            client_ids.insert(backup.client_id);
            // The client's other overdue backups are due now.
            overdue.drain(..).rev().for_each(|entry| recent.push_front(entry));
            return Some(backup);
        }
        loop {
            let (arrived_us, backup) = pop_held_for(recent, SHORT_HOLD_US, client_ids)?;
            let slack_us = compute_slack_us(&backup, time_ms, *path_us).unwrap_or(0);
            if client_ids.contains(&backup.client_id) || slack_us < 2 * LONG_HOLD_US {
                return Some(backup);
            }
            overdue.push_back((arrived_us, backup));
        }
    }
}

/// Returns the time that the window of `backup` has to spare at `time_ms`, if a path of `path_us` fits it.
fn compute_slack_us<W>(backup: &Backup<W>, time_ms: u64, path_us: u64) -> Option<u64> {
    backup.deadline_ms.saturating_sub(time_ms).saturating_mul(1000).checked_sub(path_us)
}

#[cfg(test)]
mod tests {
    use super::*;

    const KNOWN_KEY: IntentKey = IntentKey([0; 16]);

    /// A backup named "known" has been forwarded, and one named "expired" is past its deadline.
    fn push_backup(backups: &mut HeldBackups<&'static str>, now_us: u64, client_id: u32, name: &'static str) {
        let key = if name == "known" { KNOWN_KEY } else { IntentKey([1; 16]) };
        let deadline_ms = if name == "expired" { 100 } else { 300 };
        backups.push(
            now_us,
            100,
            Backup { key, token: None, priority: Default::default(), client_id, deadline_ms, waiter: name },
        );
    }

    /// Follows the timeouts, and returns each promoted backup's name and time.
    fn list_promotions(backups: &mut HeldBackups<&'static str>) -> Vec<(&'static str, u64)> {
        let mut promotions = Vec::new();
        while let Some(now_us) = backups.find_timeout_us() {
            while let Some(backup) = backups.pop_due(now_us, 100, |key| key == KNOWN_KEY) {
                promotions.push((backup.waiter, now_us));
            }
        }
        promotions
    }

    #[test]
    fn only_an_unknown_unexpired_backup_is_due_and_a_backlog_extends_its_hold_up_to_a_limit() {
        for (backlog_us, due_us) in [(0, 17_000), (3_000, 20_000), (500_000, 37_000)] {
            let mut backups = HeldBackups::new();
            backups.set_backlog(backlog_us);
            ["known", "expired", "needed"].into_iter().for_each(|name| push_backup(&mut backups, 1_000, 1, name));
            assert_eq!(list_promotions(&mut backups), [("needed", due_us)]);
        }
    }

    #[test]
    fn hold_is_short_without_a_quorum_or_without_time_to_spare() {
        let create_path = |round_trip_us| Some(QuorumPath { round_trip_us, ..QuorumPath::default() });
        for (path, due_us) in [(create_path(160_000), 16_000), (create_path(180_000), 4_000), (None, 4_000)] {
            let mut backups = HeldBackups::new();
            backups.set_path(path);
            push_backup(&mut backups, 0, 1, "needed");
            assert_eq!(list_promotions(&mut backups), [("needed", due_us)]);
        }
    }

    #[test]
    fn backup_whose_path_only_just_fits_is_due_at_once() {
        let mut backups = HeldBackups::new();
        push_backup(&mut backups, 9_000, 1, "earlier");
        backups.set_path(Some(QuorumPath { ledger_us: 190_000, ..QuorumPath::default() }));
        push_backup(&mut backups, 10_000, 2, "urgent");
        assert_eq!(list_promotions(&mut backups), [("urgent", 10_000), ("earlier", 13_000)]);
    }

    #[test]
    fn promotion_shortens_the_hold_of_its_client_only() {
        let mut backups = HeldBackups::new();
        for (now_us, client_id, name) in
            [(0, 1, "first"), (1_000, 2, "other"), (2_000, 1, "second"), (15_000, 1, "third")]
        {
            push_backup(&mut backups, now_us, client_id, name);
        }
        let expected = [("first", 16_000), ("second", 16_000), ("other", 17_000), ("third", 19_000)];
        assert_eq!(list_promotions(&mut backups), expected);
    }

    #[test]
    fn forward_or_the_reset_interval_restores_the_long_hold() {
        for (now_us, names) in [(20_000, ["known", "second"].as_slice()), (RESET_INTERVAL_US, &["second"])] {
            let mut backups = HeldBackups::new();
            push_backup(&mut backups, 0, 1, "first");
            assert_eq!(list_promotions(&mut backups), [("first", LONG_HOLD_US)]);
            names.iter().for_each(|name| push_backup(&mut backups, now_us, 1, name));
            assert_eq!(list_promotions(&mut backups), [("second", now_us + LONG_HOLD_US)]);
        }
    }
}
