//! Scans for the outcomes of a period or of an API token.

use std::sync::atomic::Ordering;

use quorate_types::{Outcome, TokenId};

use super::{OutcomeStore, ScanPage};
use crate::error::Result;

/// One search reads at most this many outcomes, so that it returns within milliseconds.
const MAX_READ_COUNT: usize = 32_768;

/// The default matches every outcome. An outcome of format version 1 matches no other filter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OutcomeFilter {
    /// Inclusive.
    pub since_ms: Option<u64>,
    /// Exclusive.
    pub until_ms: Option<u64>,
    /// An outcome whose token is unknown, as when it came from a block alone, may be this token's and matches.
    pub token: Option<TokenId>,
}

impl OutcomeFilter {
    pub fn matches_outcome(&self, outcome: &Outcome) -> bool {
        let time_ms = outcome.details.time_ms.map(u64::from);
        self.since_ms.is_none_or(|since_ms| time_ms.is_some_and(|time_ms| time_ms >= since_ms))
            && self.until_ms.is_none_or(|until_ms| time_ms.is_some_and(|time_ms| time_ms < until_ms))
            && self.token.is_none_or(|token| outcome.details.token.map_or(time_ms.is_some(), |known| known == token))
    }
}

impl OutcomeStore {
    /// Returns up to `limit` synced outcomes that match `filter`, from `from_sequence` on, and may block on the disk.
    /// A short page, or with a filter an empty one, is not the end: that is where `next_sequence` equals the synced count.
    pub fn search(&self, from_sequence: u64, limit: usize, filter: &OutcomeFilter) -> Result<ScanPage> {
        let (layout, end_sequence) = (&self.shared.layout, self.get_synced_count());
        let mut page = ScanPage { outcomes: Vec::new(), next_sequence: from_sequence };
        let mut read_count = 0;
        // Outcomes that the retention has dropped cost no read, and a reader without a filter stops at an empty page.
        let is_unfiltered = *filter == OutcomeFilter::default();
        while page.next_sequence < end_sequence
            && page.outcomes.len() < limit
            && (read_count < MAX_READ_COUNT || is_unfiltered && page.outcomes.is_empty())
        {
            let (segment_number, _) = layout.split_sequence(page.next_sequence);
            let segment_end = (segment_number + 1) * layout.segment_capacity;
            if segment_end <= end_sequence && self.can_skip_segment(segment_number, filter) {
                page.next_sequence = segment_end;
                continue;
            }
            // The pieces grow while few outcomes match.
            let count = limit.max(read_count).min((segment_end.min(end_sequence) - page.next_sequence) as usize);
            let piece = self.scan(page.next_sequence, count)?;
            let mut matches = piece.outcomes.into_iter().filter(|(_, outcome)| filter.matches_outcome(outcome));
            page.outcomes.extend(matches.by_ref().take(limit - page.outcomes.len()));
            page.next_sequence = matches.next().map_or(piece.next_sequence, |(sequence, _)| sequence);
            read_count += count;
        }
        Ok(page)
    }

    /// Returns the latest time in the newest segment from which the retention has dropped outcomes. It reads the disk.
    pub fn find_last_dropped_time_ms(&self) -> Option<u64> {
        // A later segment lacks records only because damage has sealed it early.
        let retention_cursor = self.shared.retention_cursor.load(Ordering::Relaxed) as usize;
        let segment_number =
            self.shared.dropped_counts.lock().iter().take(retention_cursor).rposition(|&count| count > 0)?;
        let last_ms = self.shared.manifest.find_entry(segment_number as u64)?.time_range.last_ms;
        // The range of a damaged segment is unbounded.
        (1..u64::MAX).contains(&last_ms).then_some(last_ms)
    }

    /// Returns whether a full segment is known to hold no match.
    fn can_skip_segment(&self, segment_number: u64, filter: &OutcomeFilter) -> bool {
        if *filter == OutcomeFilter::default() {
            return false;
        }
        // An outcome without a time matches no filter.
        self.shared.manifest.find_entry(segment_number).map(|entry| entry.time_range).is_some_and(|range| {
            range.is_empty()
                || filter.since_ms.is_some_and(|since_ms| range.last_ms < since_ms)
                || filter.until_ms.is_some_and(|until_ms| range.first_ms >= until_ms)
        })
    }
}
