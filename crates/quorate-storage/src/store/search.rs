//! Scans for the outcomes that match a filter.

use std::ops::Range;
use std::sync::atomic::Ordering;

use quorate_types::{BlockTime, OutcomeFilter, Slot};

use super::bounds::Bounds;
use super::manifest::SegmentEntry;
use super::{OutcomeStore, ScanPage};
use crate::error::Result;

/// One search reads at most this many outcomes, so that it returns within milliseconds.
const MAX_READ_COUNT: usize = 32_768;

impl OutcomeStore {
    /// Returns up to `limit` of the outcomes with `sequences` that match `filter`, and may block on the disk. A short page,
    /// or with a filter an empty one, is not the end: that is where `next_sequence` reaches the end of `sequences`.
    /// It reports only the damage among the first `limit` sequence numbers, and ends before any later one.
    pub fn search(&self, sequences: Range<u64>, limit: usize, filter: &OutcomeFilter) -> Result<ScanPage> {
        let (layout, end_sequence) = (&self.shared.layout, sequences.end.min(self.get_count()));
        let mut page = ScanPage { outcomes: Vec::new(), next_sequence: sequences.start };
        let mut read_count = 0;
        // Outcomes that the retention has dropped cost no read, and a reader without a filter stops at an empty page.
        let is_unfiltered = *filter == OutcomeFilter::default();
        while page.next_sequence < end_sequence
            && page.outcomes.len() < limit
            && (read_count < MAX_READ_COUNT || is_unfiltered && page.outcomes.is_empty())
        {
            let skipped_count = self.count_skippable_outcomes(page.next_sequence, filter);
            if skipped_count > 0 {
                page.next_sequence = end_sequence.min(page.next_sequence + skipped_count);
                continue;
            }
            let segment_end = (layout.split_sequence(page.next_sequence).0 + 1) * layout.segment_capacity;
            // The pieces grow while few outcomes match.
            let count = limit.max(read_count).min((segment_end.min(end_sequence) - page.next_sequence) as usize);
            let previous_count = page.outcomes.len();
            page.outcomes.reserve(count.min(limit - previous_count));
            let result = self.shared.visit_outcomes(page.next_sequence, count, |sequence, outcome| {
                if filter.matches_outcome(&outcome) {
                    page.outcomes.push((sequence, outcome));
                }
            });
            match result {
                Err(error) if error.is_corrupt() && page.next_sequence > sequences.start => {
                    page.outcomes.truncate(previous_count);
                    break;
                }
                result => result?,
            }
            page.next_sequence =
                page.outcomes.get(limit).map_or(page.next_sequence + count as u64, |(sequence, _)| *sequence);
            page.outcomes.truncate(limit);
            read_count += count;
        }
        Ok(page)
    }

    /// Returns an upper bound for the number of outcomes from `sequence` on that match `filter`, without I/O.
    pub fn count_candidates(&self, mut sequence: u64, filter: &OutcomeFilter) -> u64 {
        let (end_sequence, mut count) = (self.get_count(), 0);
        while sequence < end_sequence {
            let segment_end = (sequence + 1).next_multiple_of(self.shared.layout.segment_capacity).min(end_sequence);
            count += (segment_end - sequence).saturating_sub(self.count_skippable_outcomes(sequence, filter));
            sequence = segment_end;
        }
        count
    }

    /// Returns lower bounds for the slots and the times of the outcomes from `sequence` on, without I/O.
    pub fn find_earliest_block(&self, sequence: u64) -> BlockTime {
        let bounds = self.iterate_bounds(sequence).fold(Bounds::default(), Bounds::merge);
        BlockTime { slot: bounds.first_slot, time_ms: bounds.first_ms }
    }

    /// Returns the earliest block from `slot` on that is the last of a segment, without I/O.
    pub fn find_later_block(&self, slot: Slot) -> Option<BlockTime> {
        let last_blocks =
            self.iterate_bounds(0).map(|bounds| BlockTime { slot: bounds.last_slot, time_ms: bounds.last_ms });
        last_blocks.filter(|block| block.slot >= slot && (1..u64::MAX).contains(&block.time_ms)).min()
    }

    /// Returns the bounds of each segment from that of `sequence` on.
    fn iterate_bounds(&self, sequence: u64) -> impl Iterator<Item = Bounds> {
        let (shared, layout) = (&self.shared, &self.shared.layout);
        let find_bounds = |number| match shared.find_table(number) {
            Some(table) => table.compute_bounds(),
            None => shared.manifest.find_entry(number).map_or(Bounds::UNKNOWN, |entry| entry.bounds),
        };
        (layout.split_sequence(sequence).0..self.get_count().div_ceil(layout.segment_capacity)).map(find_bounds)
    }

    /// Returns the latest time in the newest segment from which the retention has dropped outcomes. It reads the disk.
    pub fn find_last_dropped_time_ms(&self) -> Option<u64> {
        let segment_numbers = 0..self.shared.retention_cursor.load(Ordering::Relaxed);
        let mut entries = segment_numbers.rev().filter_map(|number| self.shared.manifest.find_entry(number));
        let last_ms = entries.find(SegmentEntry::has_expired_records)?.bounds.last_ms;
        // The range of a damaged segment is unbounded.
        (1..u64::MAX).contains(&last_ms).then_some(last_ms)
    }

    /// Returns how many outcomes of one segment, from `sequence` on, are known not to match `filter`.
    fn count_skippable_outcomes(&self, sequence: u64, filter: &OutcomeFilter) -> u64 {
        let (segment_number, index) = self.shared.layout.split_sequence(sequence);
        if let Some(table) = self.shared.find_table(segment_number) {
            return table.count_skippable_outcomes(index, filter) as u64;
        }
        match self.shared.manifest.find_entry(segment_number) {
            Some(entry) if !entry.bounds.may_match(filter) => self.shared.layout.segment_capacity - index as u64,
            _ => 0,
        }
    }
}
