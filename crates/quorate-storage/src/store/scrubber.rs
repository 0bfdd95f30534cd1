//! Reads every full segment and index run in the background, so that damage is repaired while other copies exist.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use super::segment::SegmentReader;
use super::shared::Shared;
use crate::error::Result;

/// At one step per poll interval this is 7 MB/s, or 4 billion outcomes per day.
const STEP_RECORD_COUNT: u64 = 512;
/// The pause after a pass over the whole store.
const PASS_INTERVAL: Duration = Duration::from_secs(10);
/// The pause after an inspection. Every read of a damaged record asks for another.
const INSPECTION_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Scrubber {
    next_sequence: u64,
    next_step_time: Instant,
    next_inspection_time: Instant,
}

impl Scrubber {
    /// Starts at a random segment, so that a process that restarts often still covers a long history.
    pub fn new(shared: &Shared) -> Self {
        let segment_number = rand::random_range(0..shared.index.get_segment_count().max(1));
        let (next_sequence, now) = (segment_number * shared.layout.segment_capacity, Instant::now());
        Self { next_sequence, next_step_time: now, next_inspection_time: now }
    }

    /// Inspects one suspect segment and verifies the next records, as far as each is due.
    pub fn run_step(&mut self, shared: &Shared) -> Result<()> {
        if Instant::now() >= self.next_inspection_time {
            let segment_number = shared.quarantine.suspect_segments.lock().pop_first();
            if let Some(segment_number) = segment_number {
                shared.repair_segment(segment_number, &mut HashMap::new())?;
                self.next_inspection_time = Instant::now() + INSPECTION_INTERVAL;
            }
        }
        if Instant::now() < self.next_step_time {
            return Ok(());
        }
        if self.next_sequence >= shared.index.get_segment_count() * shared.layout.segment_capacity {
            (self.next_sequence, self.next_step_time) = (0, Instant::now() + PASS_INTERVAL);
            return Ok(());
        }
        match self.verify_records(shared) {
            Err(error) if error.is_corrupt() => _ = shared.quarantine.report_error(&error),
            result => result?,
        }
        Ok(())
    }

    fn verify_records(&mut self, shared: &Shared) -> Result<()> {
        let (layout, first_sequence) = (&shared.layout, self.next_sequence);
        let record_count = STEP_RECORD_COUNT.min(layout.segment_capacity);
        self.next_sequence += record_count;
        let (segment_number, first_index) = layout.split_sequence(first_sequence);
        shared.index.get_run(segment_number).verify_pages(layout, first_sequence..self.next_sequence)?;
        let reader = SegmentReader::open(layout, segment_number)?;
        if self.next_sequence.is_multiple_of(layout.segment_capacity) {
            // The next pass then reads the disk and not the page cache.
            reader.file.evict_from_cache();
        }
        reader.read_records(first_index..first_index + record_count as usize, |_, _| {})
    }
}
