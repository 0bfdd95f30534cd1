//! The store's threads: the writer, the indexer with its merges, retention and the scrubber.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use super::digest::Digest;
use super::index_rebuild::IndexRebuild;
use super::manifest::{SegmentEntry, create_stamp, read_stamp};
use super::memory::wait_until_unshared;
use super::output::Pace;
use super::page::{MAX_OFFSET_BITS, compute_index_hash};
use super::parity::Parity;
use super::retention::{RetentionResult, apply_retention};
use super::run::Run;
use super::run_builder::{EntryCollector, count_retained, merge_runs};
use super::scrubber::Scrubber;
use super::table::MemoryTable;
use super::{RETAINED_TABLE_COUNT, Shared};
use crate::error::Result;
use crate::file::spawn_thread;

/// The threads poll, so that an insert never makes a wake-up system call.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// A run is merged with all younger ones once they have its size. Up to 100 million outcomes, an entry is then written 5.3
/// times, and a probe reads 4.2 filters. A run below this size costs little to write, and is merged at a third of that.
const SMALL_RUN_COUNT: u64 = 1 << 17;
/// Merges of disjoint runs overlap, so that a long one does not let small runs accumulate.
const MAX_MERGE_COUNT: usize = 6;
const MAX_MERGE_INPUT_COUNT: usize = 32;

pub(super) fn start_threads(shared: &Arc<Shared>) -> Vec<JoinHandle<()>> {
    let mut sync_time = Instant::now();
    let mut required_floor = 1;
    let mut merges = Merges::default();
    let mut scrubber = Scrubber::new(shared);
    vec![
        start_polling("store-writer", shared, move |shared| {
            let is_sync_due = sync_time.elapsed() >= SYNC_INTERVAL;
            if is_sync_due {
                sync_time = Instant::now();
            }
            shared.write_outcomes(is_sync_due).map(|_| false)
        }),
        start_polling("store-indexer", shared, move |shared| {
            shared.recycle_table();
            let has_indexed = shared.index_segment()?;
            merges.start_due_merge(shared);
            Ok(has_indexed)
        }),
        start_polling("store-retention", shared, move |shared| shared.advance_retention(&mut required_floor)),
        start_polling("store-scrubber", shared, move |shared| scrubber.run_step(shared).map(|()| false)),
    ]
}

/// Calls `step` until the store fails or closes. `step` returns whether it may have more work at once.
fn start_polling(
    name: &str,
    shared: &Arc<Shared>,
    mut step: impl FnMut(&Arc<Shared>) -> Result<bool> + Send + 'static,
) -> JoinHandle<()> {
    let shared = Arc::clone(shared);
    spawn_thread(name, move || {
        while !shared.is_closing.load(Ordering::Relaxed) && shared.failure.get().is_none() {
            if !shared.record_failure(step(&shared)).unwrap_or(false) {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
    })
}

impl Shared {
    pub fn get_pace(&self) -> Pace<'_> {
        Pace::Limited { outcome_count: &self.count, is_closing: &self.is_closing }
    }

    /// Releases the oldest table once it is indexed, and makes sure that the next segment has a table.
    fn recycle_table(&self) {
        let oldest_table = {
            let _insert_guard = self.spare_table.lock();
            let mut tables = Vec::clone(&self.tables.load());
            let is_releasable =
                tables.len() > RETAINED_TABLE_COUNT && tables[0].segment_number < self.index.get_segment_count();
            is_releasable.then(|| tables.remove(0)).inspect(|_| self.tables.store(Arc::new(tables)))
        };
        let released_table = oldest_table.map(wait_until_unshared);
        if self.spare_table.lock().is_none() {
            let mut table = released_table.unwrap_or_else(|| MemoryTable::new(self.layout.segment_capacity as usize));
            table.clear();
            *self.spare_table.lock() = Some(table);
        }
    }

    /// Indexes the next full segment, if it is synced. Returns whether there was one.
    fn index_segment(&self) -> Result<bool> {
        let segment_number = self.index.get_segment_count();
        if self.synced_count.load(Ordering::Acquire) / self.layout.segment_capacity <= segment_number {
            return Ok(false);
        }
        let table = self.find_table(segment_number).expect("a table is released only after it is indexed");
        let (mut collector, bounds) = (EntryCollector::default(), table.compute_bounds());
        let (mut digest, mut parity) = (Digest::default(), Parity::default());
        for index in 0..self.layout.segment_capacity {
            let hash = compute_index_hash(table.get_key(index as usize));
            collector.add_hash(index, hash);
            let sequence = segment_number * self.layout.segment_capacity + index;
            let record_digest = Digest::from_hash(sequence, hash);
            digest += record_digest;
            parity.add_record(sequence, record_digest);
        }
        parity.write(&self.layout, segment_number)?;
        let entry = SegmentEntry::new(digest, bounds, create_stamp(&self.layout.get_segment_path(segment_number)));
        self.manifest.update_entry(segment_number, |_| Some(entry))?;
        let run = collector.write_run(&self.layout, segment_number..segment_number + 1, self.get_pace())?;
        self.dropped_counts.lock().push(0);
        self.publish_run(run, true).map(|()| true)
    }

    /// Adds `run` to the index. The next start verifies it unless it `is_trusted`.
    fn publish_run(&self, run: Run, is_trusted: bool) -> Result<()> {
        let segments = &run.header.segments;
        if is_trusted {
            self.manifest.record_run(segments, read_stamp(&self.layout.get_run_path(segments)))?;
        } else {
            self.manifest.forget_run(segments)?;
        }
        self.index.publish_run(run)
    }

    /// Applies retention to the next segment, unless it needs a floor of `required_floor`. Returns whether it did.
    fn advance_retention(&self, required_floor: &mut u64) -> Result<bool> {
        let floor = self.retention_watermark.load(Ordering::SeqCst);
        if floor < *required_floor {
            return Ok(false);
        }
        let segment_number = self.appender.lock().checkpoint.retention_cursor;
        let end_number = self.retention_end_count.load(Ordering::SeqCst) / self.layout.segment_capacity;
        if segment_number >= self.index.get_segment_count().min(end_number) {
            return Ok(false);
        }
        let _rewrite_guard = self.quarantine.rewrite_lock.lock();
        let find_hashes = |sequences: &_| self.index.get_run(segment_number).find_hashes(sequences);
        let is_quarantined = |key| self.quarantine.has_hash(|| compute_index_hash(key));
        match apply_retention(&self.layout, segment_number, floor, &find_hashes, is_quarantined)? {
            RetentionResult::Postponed { required_floor: slot } => *required_floor = slot,
            RetentionResult::Finished { records } => {
                match records.map_or(Ok(()), |records| self.rewrite_expired_segment(segment_number, &records)) {
                    // The index is being rebuilt.
                    Err(error) if error.is_corrupt() => return self.check_failure().map(|()| false),
                    result => result?,
                }
                self.retention_cursor.store(segment_number + 1, Ordering::Relaxed);
                let checkpoint = &mut self.appender.lock().checkpoint;
                self.check_failure()?;
                checkpoint.retention_cursor += 1;
                self.record_failure(checkpoint.write())?;
            }
        }
        Ok(true)
    }

    fn merge_segments(&self, segments: Range<u64>) -> Result<()> {
        let all_runs: Vec<_> = self.index.runs.load().iter().map(|run| Arc::clone(&run.run)).collect();
        let inputs: Vec<_> = all_runs.into_iter().filter(|run| segments.contains(&run.header.segments.start)).collect();
        let dropped_counts = self.dropped_counts.lock()[segments.start as usize..segments.end as usize].to_vec();
        let (merged, is_trusted) = match &inputs[..] {
            [run] if run.is_corrupt() => (Ok(self.rebuild_run(run, &dropped_counts)?), true),
            _ => {
                let runs = Vec::from_iter(inputs.iter().map(Arc::as_ref));
                // Another process may have overwritten an input, before or during the merge.
                let is_unchanged = |run: &&Run| self.manifest.is_run_unchanged(&self.layout, &run.header.segments);
                let were_unchanged = runs.iter().all(is_unchanged);
                let merged = merge_runs(&self.layout, &runs, &dropped_counts, self.get_pace());
                // The result replaces a single input's file.
                (merged, were_unchanged && (runs.len() == 1 || runs.iter().all(is_unchanged)))
            }
        };
        drop(inputs);
        match merged {
            // That input is rebuilt next.
            Err(error) if error.is_corrupt() => Ok(()),
            result => self.publish_run(result?, is_trusted),
        }
    }

    /// Returns a replacement of the corrupt `run`. If the segments alone cannot give one, the store fails, and the next
    /// open reports the loss.
    fn rebuild_run(&self, run: &Run, dropped_counts: &[u32]) -> Result<Run> {
        let (layout, manifest, pace) = (&self.layout, &self.manifest, self.get_pace());
        let rebuild = IndexRebuild {
            layout,
            manifest,
            verifier: None,
            corrupt_run: Some(run),
            drops_unknown_records: false,
            pace,
        };
        let mut parts = match rebuild.write_runs(run.header.segments.clone()) {
            Err(error) if error.is_corrupt() => return run.remove_file().and(Err(error)),
            result => result?,
        };
        if parts.len() == 1 {
            return Ok(parts.remove(0));
        }
        let merged = merge_runs(layout, &parts.iter().collect::<Vec<_>>(), dropped_counts, pace)?;
        parts.iter().try_for_each(Run::remove_file).map(|()| merged)
    }
}

/// The merges in progress: their segments and threads.
#[derive(Default)]
struct Merges(Vec<(Range<u64>, JoinHandle<()>)>);

impl Merges {
    fn start_due_merge(&mut self, shared: &Arc<Shared>) {
        self.0.retain(|(_, thread)| !thread.is_finished());
        if self.0.len() < MAX_MERGE_COUNT
            && let Some(segments) = self.select_segments(shared)
        {
            let (shared, merged_segments) = (Arc::clone(shared), segments.clone());
            let merge = move || drop(shared.record_failure(shared.merge_segments(merged_segments)));
            self.0.push((segments, spawn_thread("store-merge", merge)));
        }
    }

    /// Returns the segments of a corrupt run, or of the adjacent runs that should become one.
    fn select_segments(&self, shared: &Shared) -> Option<Range<u64>> {
        let runs = shared.index.runs.load();
        let dropped_counts = shared.dropped_counts.lock();
        let count_outcomes = |segments: Range<u64>| {
            count_retained(&shared.layout, &dropped_counts[segments.start as usize..segments.end as usize])
        };
        let max_segment_count = (1 << MAX_OFFSET_BITS) / shared.layout.segment_capacity;
        let headers: Vec<_> = runs.iter().map(|run| &run.run.header).collect();
        let is_merging = |start: u64| self.0.iter().any(|(segments, _)| segments.contains(&start));
        if let Some(corrupt) =
            runs.iter().find(|run| run.run.is_corrupt() && !is_merging(run.run.header.segments.start))
        {
            return Some(corrupt.run.header.segments.clone());
        }
        for idle_headers in headers.split(|header| is_merging(header.segments.start)) {
            for (index, header) in idle_headers.iter().enumerate() {
                let (Range { start, end }, entry_count) = (header.segments.clone(), header.entry_count);
                let merged_end = idle_headers[index..].iter().take(MAX_MERGE_INPUT_COUNT).next_back()?.segments.end;
                let retained_count = count_outcomes(start..end);
                let size_ratio = if retained_count < SMALL_RUN_COUNT { 3 } else { 1 };
                if merged_end > end
                    && merged_end - start <= max_segment_count
                    && retained_count <= size_ratio * count_outcomes(end..merged_end)
                {
                    return Some(start..merged_end);
                }
                if 2 * retained_count < entry_count {
                    return Some(start..end);
                }
            }
        }
        None
    }
}

impl Drop for Merges {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|(_, thread)| thread.join().expect("a merge does not panic"));
    }
}
