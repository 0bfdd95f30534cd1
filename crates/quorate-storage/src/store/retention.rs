//! Drops slot-bound outcomes that are past their retention, one segment at a time and oldest first.

use quorate_types::Slot;

use super::segment::{Layout, Record, salvage_segment};
use super::segment_salvage::FindHashes;
use crate::error::Result;

/// A segment is rewritten only if that frees at least one record in this many.
const MIN_DROPPED_RATIO: u64 = 16;

pub(super) enum RetentionResult {
    /// The segment needs no further visit once it holds `records`, which is `None` if it stays as it is.
    Finished { records: Option<Vec<Record>> },
    /// Some of the segment's slot-bound outcomes are retained until the floor reaches this slot.
    Postponed { required_floor: Slot },
}

/// Returns the records of a full segment without its slot-bound outcomes, if all of those are pinned below `floor`.
pub(super) fn apply_retention(
    layout: &Layout,
    segment_number: u64,
    floor: Slot,
    find_hashes: FindHashes,
) -> Result<RetentionResult> {
    let mut records = salvage_segment(layout, segment_number, find_hashes)?;
    let (mut slot_bound_count, mut required_floor) = (0, 0);
    for record in &mut records {
        if let Record::Intact(outcome) = record
            && let Some(slot) = outcome.pinned_slot.filter(|_| outcome.is_slot_bound)
        {
            slot_bound_count += 1;
            required_floor = required_floor.max(slot + 1);
            *record = Record::Dropped;
        }
    }
    if slot_bound_count * MIN_DROPPED_RATIO < layout.segment_capacity {
        return Ok(RetentionResult::Finished { records: None });
    }
    if floor < required_floor {
        return Ok(RetentionResult::Postponed { required_floor });
    }
    Ok(RetentionResult::Finished { records: Some(records) })
}
