//! Restores the store's files to a consistent state after a crash. The work does not grow with the number of
//! outcomes, apart from a look at each segment's metadata, unless files were changed or an index run must be rebuilt.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use quorate_types::Outcome;

use super::StoreOptions;
use super::appender::Checkpoint;
use super::bounds::Bounds;
use super::digest::Digest;
use super::index_rebuild::IndexRebuild;
use super::key_hashes::KeyHashFile;
use super::manifest::{Manifest, NO_STAMP, SegmentEntry};
use super::output::Pace;
use super::run::Run;
use super::segment::{Layout, Record, SegmentReader, salvage_stored_records, verify_full_segment, write_segment};
use super::verification::Verifier;
use crate::error::Result;
use crate::file;

pub(super) struct RecoveredSegments {
    /// One element per full segment.
    pub dropped_counts: Vec<u32>,
    /// The full segments that are known to be damaged.
    pub suspect_segments: BTreeSet<u64>,
    /// The outcomes after the full segments.
    pub tail: Vec<Outcome>,
}

/// Keeps every synced record and the valid ones that follow, makes them durable, and removes everything after them.
pub(super) fn recover_segments(
    layout: &Layout,
    manifest: &Manifest,
    checkpoint: &mut Checkpoint,
) -> Result<RecoveredSegments> {
    let synced_segment_count = checkpoint.synced_count / layout.segment_capacity;
    let (mut dropped_counts, mut suspect_segments) = (Vec::new(), BTreeSet::new());
    let tail = loop {
        let number = dropped_counts.len() as u64;
        if number >= synced_segment_count {
            match recover_tail(layout, manifest, number, checkpoint)? {
                Some(outcomes) => break outcomes,
                None => suspect_segments.insert(number),
            };
        }
        match count_dropped_records(layout, manifest, number) {
            Err(error) if error.is_corrupt() => {
                suspect_segments.insert(number);
                dropped_counts.push(0);
            }
            result => dropped_counts.push(result?),
        }
    };
    checkpoint.synced_count = dropped_counts.len() as u64 * layout.segment_capacity + tail.len() as u64;
    let tail_sequences = checkpoint.synced_count - tail.len() as u64..;
    checkpoint.tail_digest =
        tail_sequences.zip(&tail).map(|(sequence, outcome)| Digest::from_key(sequence, outcome.key)).sum();
    manifest.truncate(dropped_counts.len() as u64)?;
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
    Ok(RecoveredSegments { dropped_counts, suspect_segments, tail })
}

/// Returns the number of dropped records of a full segment. It opens none that the manifest knows to be dense.
fn count_dropped_records(layout: &Layout, manifest: &Manifest, segment_number: u64) -> Result<u32> {
    let is_dense = manifest.find_entry(segment_number).is_some_and(|entry| entry.retained_digest == entry.digest);
    if is_dense && manifest.is_segment_unchanged(layout, segment_number) {
        return Ok(0);
    }
    verify_full_segment(layout, segment_number)
}

/// Returns the outcomes of a segment that may be partly written, and removes any later record. Returns `None` if the
/// segment is full. One with a damaged record is made full by dropping its unused indexes, so that only the index of the
/// full segments ever refers to damage.
fn recover_tail(
    layout: &Layout,
    manifest: &Manifest,
    segment_number: u64,
    checkpoint: &Checkpoint,
) -> Result<Option<Vec<Outcome>>> {
    let find_hashes = |sequences: &_| Ok(KeyHashFile::open(layout)?.find_hashes(sequences));
    let mut records = salvage_stored_records(layout, segment_number, &find_hashes)?;
    let synced_length = checkpoint.synced_count.saturating_sub(segment_number * layout.segment_capacity) as usize;
    let valid_count =
        records.iter().skip(synced_length).take_while(|record| !matches!(record, Record::Damaged)).count();
    let has_invalid_suffix = records.len() > synced_length + valid_count;
    records.resize(synced_length + valid_count, Record::Damaged);
    if records.iter().any(|record| !matches!(record, Record::Intact(_))) {
        if synced_length > 0 && checkpoint.tail_digest != Digest::default() {
            // This digest can identify a damaged record whose key hash is lost too.
            let unsynced = (checkpoint.synced_count..).zip(&records[synced_length..]);
            let digest = unsynced.fold(checkpoint.tail_digest, |digest, (sequence, record)| match record {
                Record::Intact(outcome) => digest + Digest::from_key(sequence, outcome.key),
                _ => digest,
            });
            let entry = SegmentEntry::new(digest, Bounds::default(), NO_STAMP);
            manifest.update_entry(segment_number, |recorded| recorded.is_none().then_some(entry))?;
            manifest.sync()?;
        }
        records.resize(layout.segment_capacity as usize, Record::Dropped);
        return write_segment(layout, segment_number, &records, Pace::Unlimited).map(|_| None);
    }
    if SegmentReader::open(layout, segment_number).is_ok() && !has_invalid_suffix {
        file::sync_file(&layout.get_segment_path(segment_number))?;
    } else if !records.is_empty() {
        write_segment(layout, segment_number, &records, Pace::Unlimited)?;
    }
    let is_full = records.len() as u64 == layout.segment_capacity;
    let to_outcome = |record| if let Record::Intact(outcome) = record { Some(outcome) } else { None };
    Ok((!is_full).then(|| records.into_iter().filter_map(to_outcome).collect()))
}

/// Returns runs that cover `segment_count` segments. It prefers the widest runs on disk, removes those that an
/// interrupted merge left, and rebuilds missing and corrupt ones from the segments.
pub(super) fn recover_runs(verifier: &Verifier, segment_count: u64, options: StoreOptions) -> Result<Vec<Run>> {
    let (layout, manifest, drops_unknown_records) = (verifier.layout, verifier.manifest, options.drops_unknown_records);
    let names = file::list_file_names(&layout.directory)?;
    let mut ranges: Vec<_> = names.iter().filter_map(|name| Layout::parse_run_name(name)).collect();
    ranges.sort_by_key(|range| (range.start, Reverse(range.end)));
    let (mut runs, mut gaps, mut covered_count) = (Vec::new(), Vec::new(), 0);
    for range in ranges {
        if range.start >= covered_count && !range.is_empty() {
            match Run::open(layout, &range).map(|run| (verifier.verify_run(&run), run)) {
                // The segments may be mixed too, so the caller must decide before the evidence is removed.
                Ok((Err(error), _)) if error.is_mixed_histories() => {
                    if !options.rebuilds_foreign_runs && !drops_unknown_records {
                        return Err(error);
                    }
                    tracing::warn!(%error, "rebuilding an index run of another history");
                }
                Ok((result, run)) => {
                    gaps.push((covered_count..range.start, None));
                    covered_count = range.end;
                    match result {
                        Err(error) if error.is_corrupt() => gaps.push((range, Some(run))),
                        result => runs.push(result.map(|()| run)?),
                    }
                    continue;
                }
                Err(error) if error.is_corrupt() => tracing::warn!(%error, "rebuilding a corrupt index run"),
                Err(error) => return Err(error),
            }
        }
        file::remove_file(&layout.get_run_path(&range))?;
    }
    for (segments, corrupt_run) in gaps.into_iter().chain([(covered_count..segment_count, None)]) {
        let (corrupt_run, verifier, pace) = (corrupt_run.as_ref(), Some(verifier), Pace::Unlimited);
        let rebuild = IndexRebuild { layout, manifest, verifier, corrupt_run, drops_unknown_records, pace };
        let parts = rebuild.write_runs(segments)?;
        // A single part has replaced the file.
        corrupt_run.filter(|_| parts.len() > 1).map_or(Ok(()), Run::remove_file)?;
        runs.extend(parts);
    }
    runs.sort_by_key(|run| run.header.segments.start);
    Ok(runs)
}
