//! Restores the store's files to a consistent state after a crash. The work does not grow with the number of
//! outcomes, apart from a few reads per segment, unless an index run must be rebuilt.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use quorate_types::Outcome;

use super::appender::Checkpoint;
use super::key_hashes::KeyHashFile;
use super::output::Pace;
use super::run::Run;
use super::run_builder::{COLLECTED_OFFSET_BITS, EntryCollector};
use super::samples::verify_run_history;
use super::segment::{
    Layout, RECORD_BYTES, Record, SegmentReader, list_damaged_sequences, salvage_segment, salvage_stored_records,
    verify_full_segment, write_segment,
};
use crate::error::{DecodeError, Result, StorageError};
use crate::file::{self, StorageFile};

pub(super) struct RecoveredSegments {
    /// One element per full segment.
    pub dropped_counts: Vec<u32>,
    /// The full segments that are known to be damaged.
    pub suspect_segments: BTreeSet<u64>,
    /// The outcomes after the full segments.
    pub tail: Vec<Outcome>,
}

/// Keeps every synced record and the valid ones that follow, makes them durable, and removes everything after them.
pub(super) fn recover_segments(layout: &Layout, checkpoint: &mut Checkpoint) -> Result<RecoveredSegments> {
    let synced_segment_count = checkpoint.synced_count / layout.segment_capacity;
    let (mut dropped_counts, mut suspect_segments) = (Vec::new(), BTreeSet::new());
    let tail = loop {
        let number = dropped_counts.len() as u64;
        if number >= synced_segment_count {
            match recover_tail(layout, number, checkpoint.synced_count)? {
                Some(outcomes) => break outcomes,
                None => suspect_segments.insert(number),
            };
        }
        match count_dropped_records(layout, number) {
            Err(error) if error.is_corrupt() => {
                suspect_segments.insert(number);
                dropped_counts.push(0);
            }
            result => dropped_counts.push(result?),
        }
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
    Ok(RecoveredSegments { dropped_counts, suspect_segments, tail })
}

/// Returns the number of dropped records of a full segment. It opens no segment that has the length of a dense one.
fn count_dropped_records(layout: &Layout, segment_number: u64) -> Result<u32> {
    let dense_length = Layout::get_record_offset(layout.segment_capacity as usize);
    if layout.get_segment_path(segment_number).metadata().is_ok_and(|metadata| metadata.len() == dense_length) {
        return Ok(0);
    }
    verify_full_segment(layout, segment_number)
}

/// Returns the outcomes of a segment that may be partly written, and truncates it after them. Returns `None` if the
/// segment is full. One with a damaged record is made full by dropping its unused indexes, so that only the index of the
/// full segments ever refers to damage.
fn recover_tail(layout: &Layout, segment_number: u64, synced_count: u64) -> Result<Option<Vec<Outcome>>> {
    let find_hashes = |sequences: &_| Ok(KeyHashFile::open(layout)?.find_hashes(sequences));
    let mut records = salvage_stored_records(layout, segment_number, &find_hashes)?;
    let synced_length = synced_count.saturating_sub(segment_number * layout.segment_capacity) as usize;
    let valid_count =
        records.iter().skip(synced_length).take_while(|record| !matches!(record, Record::Damaged)).count();
    records.resize(synced_length + valid_count, Record::Damaged);
    if records.iter().any(|record| !matches!(record, Record::Intact(_))) {
        records.resize(layout.segment_capacity as usize, Record::Dropped);
        return write_segment(layout, segment_number, &records, Pace::Unlimited).map(|_| None);
    }
    if SegmentReader::open(layout, segment_number).is_ok_and(|reader| reader.record_bytes == RECORD_BYTES) {
        let file = StorageFile::open_writable(&layout.get_segment_path(segment_number), 0)?;
        file.truncate(Layout::get_record_offset(records.len()))?;
        file.sync()?;
    } else if !records.is_empty() {
        // New outcomes are appended behind a valid header of the present format.
        write_segment(layout, segment_number, &records, Pace::Unlimited)?;
    }
    let is_full = records.len() as u64 == layout.segment_capacity;
    let to_outcome = |record| if let Record::Intact(outcome) = record { Some(outcome) } else { None };
    Ok((!is_full).then(|| records.into_iter().filter_map(to_outcome).collect()))
}

/// Returns runs that cover `segment_count` segments. It prefers the widest runs on disk, removes those that an
/// interrupted merge left, and rebuilds missing and corrupt ones from the segments.
pub(super) fn recover_runs(layout: &Layout, segment_count: u64, drops_unknown_records: bool) -> Result<Vec<Run>> {
    let names = file::list_file_names(&layout.directory)?;
    let mut ranges: Vec<_> = names.iter().filter_map(|name| Layout::parse_run_name(name)).collect();
    ranges.sort_by_key(|range| (range.start, Reverse(range.end)));
    let (mut runs, mut gaps, mut covered_count) = (Vec::new(), Vec::new(), 0);
    for range in ranges {
        if range.start >= covered_count {
            match Run::open(layout, &range).and_then(|run| verify_run_history(layout, &run).map(|()| run)) {
                // The segments may be mixed too, so the caller must record a loss before the evidence is removed.
                Err(error @ StorageError::Corrupt { cause: DecodeError::MixedHistories { .. }, .. })
                    if !drops_unknown_records =>
                {
                    return Err(error);
                }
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
    let rebuild = IndexRebuild { layout, corrupt_run: None, drops_unknown_records, pace: Pace::Unlimited };
    for gap in gaps.into_iter().chain(std::iter::once(covered_count..segment_count)) {
        runs.extend(rebuild.write_runs(gap)?);
    }
    runs.sort_by_key(|run| run.header.segments.start);
    Ok(runs)
}

/// Builds index runs from the segments.
pub(super) struct IndexRebuild<'a> {
    pub layout: &'a Layout,
    /// The run that is replaced. Its intact pages have the key hashes of damaged records.
    pub corrupt_run: Option<&'a Run>,
    /// Whether a damaged record whose key hash is lost too is dropped. Otherwise it is an error.
    pub drops_unknown_records: bool,
    pub pace: Pace<'a>,
}

impl IndexRebuild<'_> {
    /// Returns adjacent runs that cover `segments`.
    pub fn write_runs(&self, segments: Range<u64>) -> Result<Vec<Run>> {
        let segments_per_run = (1 << COLLECTED_OFFSET_BITS) / self.layout.segment_capacity;
        let starts = segments.clone().step_by(segments_per_run as usize);
        starts.map(|start| self.write_run(start..segments.end.min(start + segments_per_run))).collect()
    }

    fn write_run(&self, segments: Range<u64>) -> Result<Run> {
        let mut collector = EntryCollector::default();
        for (segment_index, segment_number) in (0..).zip(segments.clone()) {
            let mut records = salvage_segment(self.layout, segment_number, &|sequences| self.find_hashes(sequences))?;
            let hashes = self.find_hashes(&list_damaged_sequences(self.layout, segment_number, &records))?;
            let mut unknown_count = 0;
            for (index, record) in (0..).zip(&mut records) {
                let offset = segment_index * self.layout.segment_capacity + index;
                match record {
                    Record::Intact(outcome) => collector.add_outcome(offset, outcome),
                    Record::Dropped => {}
                    Record::Damaged => match hashes.get(&(segment_number * self.layout.segment_capacity + index)) {
                        Some(&hash) => collector.add_hash(offset, hash),
                        None => (*record, unknown_count) = (Record::Dropped, unknown_count + 1),
                    },
                }
            }
            if unknown_count > 0 && !self.drops_unknown_records {
                let path = self.layout.get_segment_path(segment_number);
                return Err(DecodeError::UnknownKeys { record_count: unknown_count }.into_corrupt(&path, 0));
            } else if unknown_count > 0 {
                write_segment(self.layout, segment_number, &records, self.pace)?;
            }
        }
        collector.write_run(self.layout, segments, self.pace)
    }

    /// Returns the key hashes of `sequences`, as far as they are known.
    fn find_hashes(&self, sequences: &BTreeSet<u64>) -> Result<HashMap<u64, u64>> {
        if sequences.is_empty() {
            return Ok(HashMap::new());
        }
        let mut hashes = self.corrupt_run.map_or(Ok(HashMap::new()), |run| run.find_hashes(sequences))?;
        hashes.extend(KeyHashFile::open(self.layout)?.find_hashes(sequences));
        Ok(hashes)
    }
}
