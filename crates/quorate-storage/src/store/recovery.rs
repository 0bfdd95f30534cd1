//! Restores the store's files to a consistent state after a crash. The work does not grow with the number of
//! outcomes, apart from one `stat` per segment, unless an index run must be rebuilt.

use std::cmp::Reverse;
use std::ops::Range;

use quorate_types::Outcome;

use super::appender::Checkpoint;
use super::output::Pace;
use super::run::Run;
use super::run_builder::{COLLECTED_OFFSET_BITS, EntryCollector};
use super::segment::{Layout, RECORD_BYTES, SEGMENT_HEADER_BYTES, SegmentReader, write_segment};
use crate::error::{DecodeError, Result, StorageError};
use crate::file::{self, StorageFile};

const DAMAGE_MARKER_EXTENSION: &str = "damaged";

/// If `error` reports a corrupt segment, leaves a marker that makes the next start verify that segment. A start does
/// not read old segments otherwise, so the damage would survive it.
pub(super) fn mark_damaged_segment(error: &StorageError) {
    if let StorageError::Corrupt { path, .. } = error
        && path.extension().is_some_and(|extension| extension == "segment")
        && let Err(cause) = std::fs::write(path.with_extension(DAMAGE_MARKER_EXTENSION), [])
    {
        tracing::warn!(%error, %cause, "cannot mark a damaged segment");
    }
}

fn verify_marked_segments(layout: &Layout, full_segment_count: u64) -> Result<()> {
    for name in file::list_file_names(&layout.directory)? {
        let Some(stem) = name.strip_suffix(DAMAGE_MARKER_EXTENSION) else { continue };
        if let Some(number) = Layout::parse_segment_name(&format!("{stem}segment")).filter(|&n| n < full_segment_count)
        {
            SegmentReader::open(layout, number)?.read_records(0..layout.segment_capacity as usize, |_, _| {})?;
        }
        file::remove_file(&layout.directory.join(name))?;
    }
    Ok(())
}

pub(super) struct RecoveredSegments {
    /// One element per full segment.
    pub dropped_counts: Vec<u32>,
    /// The outcomes after the full segments.
    pub tail: Vec<Outcome>,
}

/// Keeps the longest valid prefix of the sequence, makes it durable, and removes everything after it.
pub(super) fn recover_segments(layout: &Layout, checkpoint: &mut Checkpoint) -> Result<RecoveredSegments> {
    let synced_segment_count = checkpoint.synced_count / layout.segment_capacity;
    verify_marked_segments(layout, synced_segment_count)?;
    let mut dropped_counts =
        (0..synced_segment_count).map(|number| check_full_segment(layout, number)).collect::<Result<Vec<_>>>()?;
    let tail = loop {
        let outcomes = recover_tail(layout, dropped_counts.len() as u64, checkpoint.synced_count)?;
        if (outcomes.len() as u64) < layout.segment_capacity {
            break outcomes;
        }
        dropped_counts.push(0);
    };
    checkpoint.synced_count = dropped_counts.len() as u64 * layout.segment_capacity + tail.len() as u64;
    let segment_count = checkpoint.synced_count.div_ceil(layout.segment_capacity);
    for name in file::list_file_names(&layout.directory)? {
        if file::is_temporary(&name)
            || Layout::parse_segment_name(&name).is_some_and(|number| number >= segment_count)
            || Layout::parse_run_name(&name).is_some_and(|segments| segments.end > synced_segment_count)
        {
            file::remove_file(&layout.directory.join(name))?;
        }
    }
    file::sync_directory(&layout.directory)?;
    checkpoint.write()?;
    Ok(RecoveredSegments { dropped_counts, tail })
}

/// Checks the length of a full segment, and returns its number of dropped records.
fn check_full_segment(layout: &Layout, segment_number: u64) -> Result<u32> {
    let dense_length = Layout::get_record_offset(layout.segment_capacity as usize);
    if layout.get_segment_path(segment_number).metadata().is_ok_and(|metadata| metadata.len() == dense_length) {
        return Ok(0);
    }
    let reader = SegmentReader::open(layout, segment_number)?;
    reader.check_full_length(layout).map(|()| reader.dropped_count)
}

/// Returns the valid records at the start of a segment that may be partly written, and truncates it after them.
fn recover_tail(layout: &Layout, segment_number: u64, synced_count: u64) -> Result<Vec<Outcome>> {
    let path = layout.get_segment_path(segment_number);
    let required_count = synced_count.saturating_sub(segment_number * layout.segment_capacity) as usize;
    let (mut outcomes, mut record_bytes) = (Vec::new(), RECORD_BYTES);
    let result = SegmentReader::open(layout, segment_number).and_then(|reader| {
        DecodeError::check_equal("dropped count", 0, reader.dropped_count.into())
            .map_err(|cause| cause.into_corrupt(&path, 0))?;
        record_bytes = reader.record_bytes;
        let stored_count = reader.file.get_length()?.saturating_sub(SEGMENT_HEADER_BYTES as u64) / record_bytes as u64;
        reader.read_records(0..stored_count.min(layout.segment_capacity) as usize, |_, outcome| outcomes.push(outcome))
    });
    let valid_length = (SEGMENT_HEADER_BYTES + outcomes.len() * record_bytes) as u64;
    match result {
        Err(error) if !error.is_corrupt() || outcomes.len() < required_count => return Err(error),
        Ok(()) if outcomes.len() < required_count => {
            return Err(DecodeError::Truncated.into_corrupt(&path, valid_length));
        }
        _ => {}
    }
    if record_bytes != RECORD_BYTES {
        // New outcomes are appended in the present format.
        write_segment(layout, segment_number, outcomes.iter().copied())?;
    } else if !outcomes.is_empty() {
        let file = StorageFile::open_writable(&path, 0)?;
        file.truncate(valid_length)?;
        file.sync()?;
    }
    Ok(outcomes)
}

/// Returns runs that cover `segment_count` segments. It prefers the widest runs on disk, removes those that an
/// interrupted merge left, and rebuilds missing and corrupt ones from the segments.
pub(super) fn recover_runs(layout: &Layout, segment_count: u64) -> Result<Vec<Run>> {
    let names = file::list_file_names(&layout.directory)?;
    let mut ranges: Vec<_> = names.iter().filter_map(|name| Layout::parse_run_name(name)).collect();
    ranges.sort_by_key(|range| (range.start, Reverse(range.end)));
    let (mut runs, mut gaps, mut covered_count) = (Vec::new(), Vec::new(), 0);
    for range in ranges {
        if range.start >= covered_count {
            match Run::open(layout, &range) {
                Ok(run) => {
                    runs.push(run);
                    gaps.push(covered_count..range.start);
                    covered_count = range.end;
                    continue;
                }
                Err(error) if error.is_corrupt() => tracing::warn!(%error, "rebuilding a corrupt index run"),
                Err(error) => return Err(error),
            }
        }
        file::remove_file(&layout.get_run_path(&range))?;
    }
    let segments_per_run = (1 << COLLECTED_OFFSET_BITS) / layout.segment_capacity;
    for gap in gaps.into_iter().chain(std::iter::once(covered_count..segment_count)) {
        for start in gap.clone().step_by(segments_per_run as usize) {
            runs.push(rebuild_run(layout, start..gap.end.min(start + segments_per_run))?);
        }
    }
    runs.sort_by_key(|run| run.header.segments.start);
    Ok(runs)
}

fn rebuild_run(layout: &Layout, segments: Range<u64>) -> Result<Run> {
    let first_sequence = segments.start * layout.segment_capacity;
    let mut collector = EntryCollector::default();
    for segment_number in segments.clone() {
        let add_outcome = |sequence, outcome| collector.add_outcome(sequence - first_sequence, &outcome);
        SegmentReader::open(layout, segment_number)?.read_records(0..layout.segment_capacity as usize, add_outcome)?;
    }
    collector.write_run(layout, segments, Pace::Unlimited)
}
