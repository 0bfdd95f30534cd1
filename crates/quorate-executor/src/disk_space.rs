//! Predicts when the data directory's file system is full. Equal disks fill together, so the warning must come early.

use std::collections::VecDeque;
use std::path::Path;
use std::time::Duration;

use quorate_storage::{DISK_BYTES_PER_OUTCOME, OutcomeStore};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// One hour. A younger process counts as idle before its start, so that a short burst is not extrapolated.
const SAMPLE_COUNT: usize = 720;
const MIN_REMAINING_HOURS: u64 = 6;
const MIN_FREE_PERCENT: u64 = 5;

#[derive(Clone, Copy, Debug, Default)]
pub struct DiskSpace {
    /// What the executor may still write.
    pub free_bytes: u64,
    /// The used and the free bytes, without those that the file system reserves.
    pub total_bytes: u64,
    pub is_low: bool,
}

/// The free bytes and the outcome count of each sample, oldest first.
#[derive(Default)]
struct SpaceHistory(VecDeque<(u64, u64)>);

impl SpaceHistory {
    /// What a recovery copies is not the cluster's growth, so no later sample is compared with this one.
    fn add_recovery_sample(&mut self, free_bytes: u64, total_bytes: u64) -> DiskSpace {
        self.0.clear();
        Self::default().add_sample(free_bytes, total_bytes, 0)
    }

    fn add_sample(&mut self, free_bytes: u64, total_bytes: u64, outcome_count: u64) -> DiskSpace {
        self.0.drain(..self.0.len().saturating_sub(SAMPLE_COUNT));
        self.0.push_back((free_bytes, outcome_count));
        let (first_free_bytes, first_count) = self.0[0];
        // The retention frees space that the outcomes took, and other programs' files come and go.
        let outcome_bytes = (outcome_count - first_count) * DISK_BYTES_PER_OUTCOME;
        let bytes_per_hour = outcome_bytes.min(first_free_bytes.saturating_sub(free_bytes));
        let min_free_bytes = (MIN_REMAINING_HOURS * bytes_per_hour).max(total_bytes / 100 * MIN_FREE_PERCENT);
        DiskSpace { free_bytes, total_bytes, is_low: free_bytes < min_free_bytes }
    }
}

/// Passes each sample of the file system of `path` to `publish`. A failed sample keeps the previous one.
pub fn watch_disk_space(
    path: &Path,
    store: &OutcomeStore,
    is_ready: impl Fn() -> bool,
    publish: impl Fn(DiskSpace),
) -> ! {
    let mut history = SpaceHistory::default();
    loop {
        let was_ready = is_ready();
        match rustix::fs::statvfs(path) {
            Ok(status) => {
                let free_bytes = status.f_bavail * status.f_frsize;
                let total_bytes = status.f_blocks.saturating_sub(status.f_bfree) * status.f_frsize + free_bytes;
                publish(match was_ready {
                    true => history.add_sample(free_bytes, total_bytes, store.get_count()),
                    false => history.add_recovery_sample(free_bytes, total_bytes),
                });
            }
            Err(error) => tracing::warn!(%error, path = %path.display(), "cannot read the free disk space"),
        }
        std::thread::sleep(SAMPLE_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;
    const PEAK_COUNT_PER_SAMPLE: u64 = 40_000 * SAMPLE_INTERVAL.as_secs();

    /// Fills an empty disk, and returns the minutes that remain at the first warning.
    fn find_warning_minutes(total_bytes: u64, count_per_sample: u64) -> u64 {
        let (mut history, bytes_per_sample) = (SpaceHistory::default(), count_per_sample * DISK_BYTES_PER_OUTCOME);
        let mut spaces = (0..).map(|index| {
            history.add_sample(total_bytes - index * bytes_per_sample, total_bytes, index * count_per_sample)
        });
        spaces.find(|space| space.is_low).unwrap().free_bytes / bytes_per_sample * SAMPLE_INTERVAL.as_secs() / 60
    }

    #[test]
    fn warning_comes_hours_before_the_disk_is_full() {
        assert_eq!(find_warning_minutes(1_000 * GB, PEAK_COUNT_PER_SAMPLE), 359);
        // This disk lasts only 205 minutes.
        assert_eq!(find_warning_minutes(100 * GB, PEAK_COUNT_PER_SAMPLE), 175);
        assert!(SpaceHistory::default().add_sample(2 * GB, 100 * GB, 0).is_low);
    }

    #[test]
    fn history_that_a_recovery_copies_raises_no_warning() {
        let mut history = SpaceHistory::default();
        assert!(!history.add_recovery_sample(100 * GB, 100 * GB).is_low);
        assert!(!history.add_sample(50 * GB, 100 * GB, 50 * GB / DISK_BYTES_PER_OUTCOME).is_low);
        assert!(history.add_recovery_sample(2 * GB, 100 * GB).is_low);
    }

    #[test]
    fn space_that_the_retention_frees_raises_no_warning() {
        let mut history = SpaceHistory::default();
        assert!((0..2_000).all(|index| !history.add_sample(10 * GB, 100 * GB, index * PEAK_COUNT_PER_SAMPLE).is_low));
    }
}
