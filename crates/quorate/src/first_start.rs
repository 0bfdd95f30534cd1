//! The first start of a cluster whose machines cannot receive the data directories that `quorate init` formats.
//!
//! An executor cannot tell a new cluster from one that has lost every disk. So the operator's word that the cluster is
//! new has a deadline, which makes it harmless in a manifest that is never edited again.

use std::path::Path;

use anyhow::{Context, ensure};
use jiff::{SignedDuration, Timestamp};
use quorate_storage::{DataDirectory, StorageError};
use quorate_types::ExecutorIndex;

const MAX_LEAD: SignedDuration = SignedDuration::from_hours(1);

/// Formats an empty data directory for a new cluster if `now` is before `deadline`. It never changes a used directory.
pub fn format_empty_directory(
    path: &Path,
    (group_key, executor_index): ([u8; 16], ExecutorIndex),
    deadline: Timestamp,
    now: Timestamp,
) -> anyhow::Result<()> {
    ensure!(
        deadline.duration_since(now) <= MAX_LEAD,
        "--first-start-before={deadline} is over {MAX_LEAD:#} after this machine's time, {now:.0}"
    );
    if now < deadline {
        match DataDirectory::format(path, group_key, executor_index) {
            Ok(()) => tracing::info!(path = %path.display(), "formatted the data directory for a new cluster"),
            Err(StorageError::NotEmpty { .. }) => {}
            Err(error) => return Err(error).context("cannot format the data directory"),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use quorate_storage::DirectoryState;

    use super::*;

    const NOW: Timestamp = Timestamp::constant(1_800_000_000, 0);

    fn start_with_lead(path: &Path, lead_s: i64) -> anyhow::Result<DirectoryState> {
        format_empty_directory(path, ([1; 16], 0), NOW + SignedDuration::from_secs(lead_s), NOW)?;
        Ok(DataDirectory::open(path, [1; 16], 0)?.get_state())
    }

    #[test]
    fn only_an_empty_directory_is_formatted_and_only_before_the_deadline() {
        let [early, late] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        assert_eq!(start_with_lead(early.path(), 3_600).unwrap(), DirectoryState::Formatted);
        assert_eq!(start_with_lead(early.path(), 1).unwrap(), DirectoryState::Formatted);
        assert_eq!(start_with_lead(late.path(), 0).unwrap(), DirectoryState::Empty);
        assert_eq!(start_with_lead(late.path(), 1).unwrap(), DirectoryState::Empty);
    }

    #[test]
    fn deadline_over_an_hour_ahead_is_an_error_and_leaves_the_directory_empty() {
        let directory = tempfile::tempdir().unwrap();
        let message = start_with_lead(directory.path(), 3_601).unwrap_err().to_string();
        let expected =
            "--first-start-before=2027-01-15T09:00:01Z is over 1h after this machine's time, 2027-01-15T08:00:00Z";
        assert_eq!(message, expected);
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    }
}
