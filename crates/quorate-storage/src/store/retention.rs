//! Drops slot-bound outcomes that are past their retention, one segment at a time and oldest first.

use quorate_types::{IntentKey, Slot};

use super::segment::{Layout, Record, salvage_segment};
use super::segment_salvage::FindHashes;
use crate::error::Result;

/// A segment is rewritten only if that frees at least one record in this many.
const MIN_DROPPED_RATIO: u64 = 16;
/// A segment with many landings of unknown kind is read again after this many slots.
const AUDIT_WAIT_SLOTS: Slot = 16;

pub(super) enum RetentionResult {
    /// The segment needs no further visit once it holds `records`, which is `None` if it stays as it is.
    Finished { records: Option<Vec<Record>> },
    /// Some of the segment's slot-bound outcomes are retained until the floor reaches this slot.
    Postponed { required_floor: Slot },
}

/// Returns the records of a full segment without its slot-bound outcomes, if all of those precede `floor`. It keeps the
/// outcomes for whose keys `is_quarantined` holds, because the end of that quarantine may rely on them.
pub(super) fn apply_retention(
    layout: &Layout,
    segment_number: u64,
    floor: Slot,
    find_hashes: FindHashes,
    is_quarantined: impl Fn(IntentKey) -> bool,
) -> Result<RetentionResult> {
    let mut records = salvage_segment(layout, segment_number, find_hashes)?;
    let (mut slot_bound_count, mut unpinned_count, mut required_floor) = (0, 0, 0);
    for record in &mut records {
        let Record::Intact(outcome) = record else { continue };
        if outcome.is_provisional && outcome.action_hash.is_none() && !outcome.is_slot_bound {
            // The audit may show that this id is slot-bound.
            unpinned_count += 1;
        } else if let Some(slot) = outcome.find_dropping_watermark().filter(|_| !is_quarantined(outcome.key)) {
            slot_bound_count += 1;
            required_floor = required_floor.max(slot);
            *record = Record::Dropped;
        }
    }
    let is_worth_rewriting = |dropped_count: u64| dropped_count * MIN_DROPPED_RATIO >= layout.segment_capacity;
    if is_worth_rewriting(unpinned_count) {
        required_floor = required_floor.max(floor + AUDIT_WAIT_SLOTS);
    }
    if floor < required_floor && is_worth_rewriting(slot_bound_count + unpinned_count) {
        return Ok(RetentionResult::Postponed { required_floor });
    }
    Ok(RetentionResult::Finished { records: is_worth_rewriting(slot_bound_count).then_some(records) })
}
