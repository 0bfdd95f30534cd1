//! Verifies the segments and index runs that the store has not written itself, record by record.
//!
//! A refill or a rollback gives the same sequence numbers to other outcomes, and every checksum still holds. A restore
//! that is partial, or that goes into a directory with other files, can then combine two histories. This module shows
//! that each run lists exactly the records of its segments, and the [fingerprint](super::fingerprint) that the segments
//! are those of the log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use super::bounds::Bounds;
use super::digest::Digest;
use super::filter::FilterEncoder;
use super::manifest::{Manifest, SegmentEntry, create_stamp, read_stamp};
use super::output::Pace;
use super::parity::{Parity, iter_positions};
use super::run::{Run, RunCursor};
use super::segment::{Layout, Record, RetainedSet, salvage_segment, write_segment};
use crate::error::{DecodeError, Result};
use crate::file::sync_file;

const MAX_THREAD_COUNT: usize = 4;

/// What the records of one full segment amount to.
pub(super) struct SegmentSummary {
    /// It was read before the records.
    pub stamp: u64,
    pub intact_digest: Digest,
    /// Only the index knows the keys of the damaged records, so the caller computes this.
    pub damaged_digest: Digest,
    pub bounds: Bounds,
    intact_parity: Parity,
    intact: RetainedSet,
    damaged: RetainedSet,
    has_dropped_records: bool,
}

impl SegmentSummary {
    pub fn new(layout: &Layout, number: u64, records: &[Record], stamp: u64) -> Self {
        let (mut intact_digest, mut bounds) = (Digest::default(), Bounds::default());
        let mut intact_parity = Parity::default();
        let first_sequence = number * layout.segment_capacity;
        for ((sequence, record), position) in
            (first_sequence..).zip(records).zip(iter_positions(first_sequence, records))
        {
            match record {
                Record::Intact(outcome) => {
                    let digest = Digest::from_key(sequence, outcome.key);
                    intact_digest += digest;
                    intact_parity.add_record(position, digest);
                    bounds.add_outcome(outcome);
                }
                Record::Damaged => bounds = Bounds::UNKNOWN,
                Record::Dropped => {}
            }
        }
        Self {
            stamp,
            intact_digest,
            damaged_digest: Digest::default(),
            bounds,
            intact_parity,
            intact: RetainedSet::from_records(records, |record| matches!(record, Record::Intact(_))),
            damaged: RetainedSet::from_records(records, |record| matches!(record, Record::Damaged)),
            has_dropped_records: records.iter().any(|record| matches!(record, Record::Dropped)),
        }
    }

    /// A segment with damaged records keeps its earlier parity, which covers them.
    pub fn write_parity(&self, layout: &Layout, number: u64) -> Result<()> {
        if matches!(self.damaged, RetainedSet::None) { self.intact_parity.write(layout, number) } else { Ok(()) }
    }

    pub fn get_retained_digest(&self) -> Digest {
        self.intact_digest + self.damaged_digest
    }
}

/// The checks of one start.
pub(super) struct Verifier<'a> {
    pub layout: &'a Layout,
    pub manifest: &'a Manifest,
    /// The first segment whose digest is lost, because it lacks both records and its entry in the manifest.
    first_unknown_segment: AtomicU64,
    /// The number and the new dropped count of each segment that this start has rewritten.
    pub rewritten_segments: Mutex<Vec<(u64, u32)>>,
}

impl<'a> Verifier<'a> {
    pub fn new(layout: &'a Layout, manifest: &'a Manifest) -> Self {
        Self { layout, manifest, first_unknown_segment: u64::MAX.into(), rewritten_segments: Mutex::default() }
    }

    /// Returns how many segments, from the first on, still have their original digests if they are of one history.
    pub fn count_known_segments(&self) -> u64 {
        self.first_unknown_segment.load(Ordering::Relaxed)
    }

    /// Reports [`DecodeError::MixedHistories`] if `run` differs from an intact record of its segments, and another
    /// corruption if it is damaged. It reads nothing if no file has changed.
    pub fn verify_run(&self, run: &Run) -> Result<()> {
        let Self { layout, manifest, .. } = *self;
        let (segments, path) = (&run.header.segments, layout.get_run_path(&run.header.segments));
        let (run_stamp, is_run_unchanged) = (read_stamp(&path), manifest.is_run_unchanged(layout, segments));
        let is_changed = |&number: &u64| !is_run_unchanged || !manifest.is_segment_unchanged(layout, number);
        let numbers = Vec::from_iter(segments.clone().filter(is_changed));
        if numbers.is_empty() {
            return Ok(());
        }
        tracing::info!(path = %path.display(), segment_count = numbers.len(), "verifying copied or changed outcomes");
        let mut summaries = self.read_summaries(run, &numbers)?;
        let has_recorded_keys = |(&number, summary): (&u64, &SegmentSummary)| {
            matches!(summary.damaged, RetainedSet::None)
                && manifest.find_entry(number).is_some_and(|entry| entry.retained_digest == summary.intact_digest)
        };
        if !is_run_unchanged || !summaries.iter().all(has_recorded_keys) {
            compare_entries(layout, run, &mut summaries)?;
        }
        for (number, mut summary) in summaries {
            let matches_digest = |entry: SegmentEntry| entry.matches_digest(summary.get_retained_digest());
            if is_run_unchanged && !manifest.find_entry(number).is_some_and(matches_digest) {
                summary = self.mark_missing_records(run, number)?;
            }
            self.record_segment(number, &summary, is_run_unchanged)?;
        }
        sync_file(&path)?;
        manifest.record_run(segments, run_stamp)
    }

    /// Rewrites a segment so that every record that it lacks, and that `run` lists, is damaged. The file has lost its
    /// bitmap or has another history's, so it does not show which of them the retention had dropped.
    fn mark_missing_records(&self, run: &Run, number: u64) -> Result<SegmentSummary> {
        let sequences = number * self.layout.segment_capacity..(number + 1) * self.layout.segment_capacity;
        let hashes = run.find_hashes(&BTreeSet::from_iter(sequences.clone()))?;
        let mut records = salvage_segment(self.layout, number, &|_| Ok(hashes.clone()))?;
        let mut damaged_digest = Digest::default();
        for (sequence, record) in sequences.zip(&mut records).filter(|(_, record)| !matches!(record, Record::Intact(_)))
        {
            let digest = hashes.get(&sequence).map(|&hash| Digest::from_hash(sequence, hash));
            *record = if digest.is_some() { Record::Damaged } else { Record::Dropped };
            damaged_digest += digest.unwrap_or_default();
        }
        let dropped_count = write_segment(self.layout, number, &records, Pace::Unlimited)?;
        self.rewritten_segments.lock().push((number, dropped_count));
        let stamp = create_stamp(&self.layout.get_segment_path(number));
        Ok(SegmentSummary { damaged_digest, ..SegmentSummary::new(self.layout, number, &records, stamp) })
    }

    /// Enters a segment into the manifest. It keeps its digest if `is_known`, or if it is a version of the recorded one.
    pub fn record_segment(&self, number: u64, summary: &SegmentSummary, is_known: bool) -> Result<()> {
        let (retained_digest, segment_stamp) = (summary.get_retained_digest(), summary.stamp);
        // A copy may be in the page cache alone.
        sync_file(&self.layout.get_segment_path(number))?;
        summary.write_parity(self.layout, number)?;
        self.manifest.update_entry(number, |recorded| {
            if let Some(entry) = recorded.filter(|entry| is_known || entry.matches_digest(retained_digest)) {
                let bounds = entry.bounds.merge(summary.bounds);
                return Some(SegmentEntry { retained_digest, segment_stamp, bounds, ..entry });
            }
            let mut bounds = summary.bounds;
            if summary.has_dropped_records {
                bounds = Bounds::UNKNOWN;
                if recorded.is_none() {
                    self.first_unknown_segment.fetch_min(number, Ordering::Relaxed);
                }
            }
            Some(SegmentEntry::new(retained_digest, bounds, segment_stamp))
        })
    }

    fn read_summaries(&self, run: &Run, numbers: &[u64]) -> Result<BTreeMap<u64, SegmentSummary>> {
        let read_summary = |&number: &u64| {
            let stamp = read_stamp(&self.layout.get_segment_path(number));
            let records =
                salvage_segment(self.layout, number, &|sequences: &BTreeSet<u64>| run.find_hashes(sequences))?;
            Ok((number, SegmentSummary::new(self.layout, number, &records, stamp)))
        };
        std::thread::scope(|scope| {
            let chunks = numbers.chunks(numbers.len().div_ceil(MAX_THREAD_COUNT));
            let threads =
                Vec::from_iter(chunks.map(|chunk| scope.spawn(|| Vec::from_iter(chunk.iter().map(read_summary)))));
            threads.into_iter().flat_map(|thread| thread.join().expect("reading a segment does not panic")).collect()
        })
    }
}

/// Reads all of `run`, compares it with the intact records of `summaries`, and sets their `damaged_digest`.
fn compare_entries(layout: &Layout, run: &Run, summaries: &mut BTreeMap<u64, SegmentSummary>) -> Result<()> {
    let (segments, path) = (&run.header.segments, layout.get_run_path(&run.header.segments));
    // Each segment's summary, and the digest of the entries that refer to its intact records.
    let mut comparisons = Vec::from_iter(segments.clone().map(|_| None));
    for (number, summary) in summaries {
        comparisons[(number - segments.start) as usize] = Some((summary, Digest::default()));
    }
    let (mut cursor, mut filter) = (RunCursor::new(run), FilterEncoder::new(run.header.filter_block_count));
    while let Some(entry) = cursor.read_entry()? {
        filter.add_hash(entry.hash, |_| Ok(()))?;
        let (segment_index, index) = layout.split_sequence(entry.offset);
        let Some(Some((summary, listed_digest))) = comparisons.get_mut(segment_index as usize) else { continue };
        let digest = Digest::from_hash(run.first_sequence + entry.offset, entry.hash);
        if summary.intact.contains(index) {
            *listed_digest += digest;
        } else if summary.damaged.contains(index) {
            summary.damaged_digest += digest;
        }
    }
    for (number, comparison) in segments.clone().zip(comparisons) {
        if comparison.is_some_and(|(summary, listed_digest)| summary.intact_digest != listed_digest) {
            return Err(
                DecodeError::MixedHistories { sequence: number * layout.segment_capacity }.into_corrupt(&path, 0)
            );
        }
    }
    // An interrupted copy in place can leave another history's filter in front of these pages.
    let checksum = filter.finish(|_| Ok(()))?;
    DecodeError::check_equal("filter checksum", run.header.filter_checksum.into(), checksum.into())
        .map_err(|cause| cause.into_corrupt(&path, 0))
}
