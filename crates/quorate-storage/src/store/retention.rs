//! Drops slot-bound outcomes that are past their retention, one segment at a time and oldest first.

use quorate_types::Slot;

use super::output::Pace;
use super::segment::{Layout, Record, salvage_segment, write_segment};
use super::segment_salvage::FindHashes;
use crate::error::Result;

/// A segment is rewritten only if that frees at least one record in this many.
const MIN_DROPPED_RATIO: u64 = 16;

pub(super) enum RetentionResult {
    /// The segment needs no further visit. The count is `None` if the segment is unchanged.
    Finished { dropped_count: Option<u32> },
    /// Some of the segment's slot-bound outcomes are retained until the floor reaches this slot.
    Postponed { required_floor: Slot },
}

/// Replaces a full segment with one that lacks its slot-bound outcomes, if all of those are pinned below `floor`.
pub(super) fn apply_retention(
    layout: &Layout,
    segment_number: u64,
    floor: Slot,
    pace: Pace,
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
        return Ok(RetentionResult::Finished { dropped_count: None });
    }
    if floor < required_floor {
        return Ok(RetentionResult::Postponed { required_floor });
    }
    Ok(RetentionResult::Finished { dropped_count: Some(write_segment(layout, segment_number, &records, pace)?) })
}
