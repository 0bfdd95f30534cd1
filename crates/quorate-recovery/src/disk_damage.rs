//! Decides how far a starting executor trusts a disk that has lost data. Every intact record is kept.

use quorate_wire::{LogRecord, PersistentState};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskDamage {
    #[error("the log has lost records; this executor is not synced until it has copied its peers' state")]
    LogGap,
    #[error("the disk has lost data that it cannot name; it counts as empty")]
    UnknownLoss,
}

/// Replaces the persistent state in `records` if the disk has lost data. The driver then appends and syncs all of them, before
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
    // The lost records may be votes or closes, as on a stale disk. The coverage relies on the store alone.
    let (damage, persistent_state) = match newest {
        Some(newest) if is_store_whole && newest.is_complete => {
            (DiskDamage::LogGap, PersistentState { transferred_epoch: None, ..newest.clone() })
        }
        _ => (DiskDamage::UnknownLoss, PersistentState::default()),
    };
    records.retain(|record| !matches!(record, LogRecord::PersistentState(_)));
    records.push(LogRecord::PersistentState(Box::new(persistent_state)));
    Some(damage)
}

fn find_newest_state(records: &[LogRecord]) -> Option<&PersistentState> {
    records.iter().rev().find_map(|record| {
        if let LogRecord::PersistentState(persistent_state) = record { Some(&**persistent_state) } else { None }
    })
}

#[cfg(test)]
mod tests {
    use quorate_types::BlockTime;
    use quorate_wire::Coverage;

    use super::*;

    fn create_state() -> PersistentState {
        let coverage = Coverage::from_block(BlockTime { slot: 300, time_ms: 1 });
        PersistentState { coverage, outcome_count: 5, ..PersistentState::from_init() }
    }

    #[test]
    fn gap_keeps_the_coverage_of_a_whole_store() {
        let mut log = vec![LogRecord::PersistentState(Box::new(create_state()))];
        assert_eq!(assess_disk_damage(&mut log.clone(), Some(0), Some(4)), Some(DiskDamage::UnknownLoss));
        assert_eq!(assess_disk_damage(&mut log, Some(0), Some(5)), Some(DiskDamage::LogGap));
        assert_eq!(find_newest_state(&log), Some(&PersistentState { transferred_epoch: None, ..create_state() }));
    }

    #[test]
    fn gap_in_the_log_does_not_restore_the_state_from_before_a_loss() {
        let mut log = vec![LogRecord::PersistentState(Box::new(create_state()))];
        let mut appended = log.clone();
        assert_eq!(assess_disk_damage(&mut appended, None, Some(0)), Some(DiskDamage::UnknownLoss));
        log.extend(appended);
        assert_eq!(assess_disk_damage(&mut log, Some(1), Some(0)), Some(DiskDamage::UnknownLoss));
        assert_eq!(find_newest_state(&log), Some(&PersistentState::default()));
    }

    #[test]
    fn gap_that_hides_a_reset_does_not_restore_the_state_from_before_it() {
        let after = PersistentState { retention_watermark: 1, ..PersistentState::default() };
        let mut log = Vec::from([create_state(), after].map(|state| LogRecord::PersistentState(Box::new(state))));
        assert_eq!(assess_disk_damage(&mut log, Some(1), Some(0)), Some(DiskDamage::UnknownLoss));
        assert_eq!(find_newest_state(&log), Some(&PersistentState::default()));
    }
}
