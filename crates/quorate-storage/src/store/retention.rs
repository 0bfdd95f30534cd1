//! Drops slot-bound outcomes that are past their retention, one segment at a time and oldest first.

use quorate_types::{Outcome, Slot};

use super::output::{FileOutput, Pace};
use super::segment::{Layout, SegmentReader, encode_record, encode_segment_header};
use crate::control::write_checksum;
use crate::error::Result;
use crate::file::StorageFile;

/// A segment is rewritten only if that frees at least one record in this many.
const MIN_DROPPED_RATIO: u64 = 16;

pub(super) enum RetentionResult {
    /// The segment needs no further visit.
    Finished { dropped_count: u32 },
    /// Some of the segment's slot-bound outcomes are retained until the floor reaches this slot.
    Postponed { required_floor: Slot },
}

/// Returns the slot on which the retention of `outcome` depends, or `None` if it is kept forever.
fn get_retention_slot(outcome: &Outcome) -> Option<Slot> {
    outcome.pinned_slot.filter(|_| outcome.is_slot_bound)
}

/// Replaces a full segment with one that lacks its slot-bound outcomes, if all of those are pinned below `floor`.
pub(super) fn apply_retention(
    layout: &Layout,
    segment_number: u64,
    floor: Slot,
    pace: Pace,
) -> Result<RetentionResult> {
    let reader = SegmentReader::open(layout, segment_number)?;
    let unchanged = RetentionResult::Finished { dropped_count: reader.dropped_count };
    if reader.dropped_count > 0 {
        return Ok(unchanged);
    }
    let capacity = layout.segment_capacity as usize;
    let (mut bitmap, mut records, mut dropped_count, mut required_floor) =
        (vec![0; capacity / 8 + 4], Vec::new(), 0, 0);
    reader.read_records(0..capacity, |sequence, outcome| match get_retention_slot(&outcome) {
        Some(slot) => (dropped_count, required_floor) = (dropped_count + 1, required_floor.max(slot + 1)),
        None => {
            let (_, index) = layout.split_sequence(sequence);
            bitmap[index / 8] |= 1 << (index % 8);
            records.push(encode_record(&outcome.to_bytes(), sequence));
        }
    })?;
    if u64::from(dropped_count) * MIN_DROPPED_RATIO < layout.segment_capacity {
        return Ok(unchanged);
    }
    if floor < required_floor {
        return Ok(RetentionResult::Postponed { required_floor });
    }
    let path = layout.get_segment_path(segment_number);
    let file = StorageFile::create_temporary(&path)?;
    let mut output = FileOutput::new(&file, 0, pace);
    output.write(&encode_segment_header(dropped_count, segment_number))?;
    if !records.is_empty() {
        write_checksum(&mut bitmap, segment_number);
        output.write(&bitmap)?;
        records.iter().try_for_each(|record| output.write(record))?;
    }
    output.finish()?;
    file.publish(&path)?;
    Ok(RetentionResult::Finished { dropped_count })
}
