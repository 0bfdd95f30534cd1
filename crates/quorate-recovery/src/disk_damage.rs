//! Decides how far a starting executor trusts a disk that has lost data. Every intact record is kept.

use quorate_wire::{LogRecord, PersistentState};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskDamage {
    #[error("the log has lost records; this executor is not synced until it has copied its peers' state")]
    LogGap,
    #[error("the disk has lost data that it cannot name; it counts as empty")]
    UnknownLoss,
}

/// Replaces the progress in `records` if the disk has lost data. The driver then appends and syncs all of them, before
/// it changes the outcome store.
///
/// The log has lost records from `gap_index` on. `outcome_count` is the store's length, or `None` if the store has lost
/// outcomes that it cannot quarantine.
pub fn assess_disk_damage(
    records: &mut Vec<LogRecord>,
    gap_index: Option<usize>,
    outcome_count: Option<u64>,
) -> Option<DiskDamage> {
    let newest = find_newest_state(records);
    let is_store_whole = outcome_count.is_some_and(|count| newest.is_none_or(|newest| newest.outcome_count <= count));
    if is_store_whole && gap_index.is_none() {
        return None;
    }
    // A reset after the gap means that the disk has since lost what the earlier progress claims.
    let before_gap = gap_index
        .map(|index| records.split_at(index))
        .and_then(|(before, after)| find_newest_state(before).filter(|_| !after.iter().any(is_state_reset)));
    // The lost records may be outcomes, on which the later positions rely, or votes, as on a stale disk. A checkpoint
    // relies on the store alone.
    let checkpoint = newest.filter(|newest| newest.is_complete).and_then(|newest| newest.checkpoint);
    let positions = before_gap
        .map(|progress| (progress.followed_slot, progress.copy_positions))
        .or(checkpoint.map(|checkpoint| (checkpoint.followed_slot, checkpoint.copy_positions)));
    let (damage, progress) = match (newest, positions) {
        (Some(newest), Some((followed_slot, copy_positions))) if is_store_whole => (
            DiskDamage::LogGap,
            PersistentState { followed_slot, copy_positions, copied_number: None, ..newest.clone() },
        ),
        _ => (DiskDamage::UnknownLoss, PersistentState::default()),
    };
    records.retain(|record| !matches!(record, LogRecord::PersistentState(_)));
    records.push(LogRecord::PersistentState(Box::new(progress)));
    Some(damage)
}

fn find_newest_state(records: &[LogRecord]) -> Option<&PersistentState> {
    records
        .iter()
        .rev()
        .find_map(|record| if let LogRecord::PersistentState(progress) = record { Some(&**progress) } else { None })
}

/// The gap may hide the reset itself, but the progress stays incomplete until the next recovery ends.
fn is_state_reset(record: &LogRecord) -> bool {
    matches!(record, LogRecord::PersistentState(progress) if !progress.is_complete)
}

#[cfg(test)]
mod tests {
    use quorate_wire::Checkpoint;

    use super::*;

    #[test]
    fn gap_before_every_progress_record_falls_back_to_the_checkpoint() {
        let checkpoint = Some(Checkpoint { followed_slot: 290, scanned_slot: 290, ..Checkpoint::default() });
        let progress =
            PersistentState { followed_slot: 300, outcome_count: 5, checkpoint, ..PersistentState::from_init() };
        let log = vec![LogRecord::PersistentState(Box::new(progress.clone()))];
        assert_eq!(assess_disk_damage(&mut log.clone(), Some(0), Some(4)), Some(DiskDamage::UnknownLoss));
        let mut log = log;
        assert_eq!(assess_disk_damage(&mut log, Some(0), Some(5)), Some(DiskDamage::LogGap));
        let expected = PersistentState { followed_slot: 290, copied_number: None, ..progress };
        assert_eq!(find_newest_state(&log), Some(&expected));
    }

    #[test]
    fn gap_in_the_log_does_not_restore_the_progress_from_before_a_loss() {
        let progress = PersistentState { followed_slot: 300, outcome_count: 5, ..PersistentState::from_init() };
        let mut log = vec![LogRecord::PersistentState(Box::new(progress))];
        let mut appended = log.clone();
        assert_eq!(assess_disk_damage(&mut appended, None, Some(0)), Some(DiskDamage::UnknownLoss));
        log.extend(appended);
        assert_eq!(assess_disk_damage(&mut log, Some(1), Some(0)), Some(DiskDamage::UnknownLoss));
        assert_eq!(find_newest_state(&log), Some(&PersistentState::default()));
    }

    #[test]
    fn gap_that_hides_a_reset_does_not_restore_the_progress_from_before_it() {
        let before = PersistentState { followed_slot: 300, outcome_count: 5, ..PersistentState::from_init() };
        let after = PersistentState { retention_watermark: 1, ..PersistentState::default() };
        let mut log = Vec::from([before, after].map(|progress| LogRecord::PersistentState(Box::new(progress))));
        assert_eq!(assess_disk_damage(&mut log, Some(1), Some(0)), Some(DiskDamage::UnknownLoss));
        assert_eq!(find_newest_state(&log), Some(&PersistentState::default()));
    }
}
