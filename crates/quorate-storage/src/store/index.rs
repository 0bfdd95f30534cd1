//! The index of the full segments: the current runs and their filters. Readers take no lock.

use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::Mutex;

use super::filter::{self, Filter};
use super::memory::wait_until_unshared;
use super::run::Run;
use crate::error::Result;

#[derive(Clone)]
pub(super) struct FilteredRun {
    pub run: Arc<Run>,
    pub filter: Arc<Filter>,
}

#[inline]
pub(super) fn may_contain(runs: &[FilteredRun], hash: u64) -> bool {
    let masks = filter::compute_masks(hash);
    runs.iter().fold(false, |is_found, run| is_found | run.filter.may_contain(hash, &masks))
}

pub(super) struct Index {
    /// Oldest first. Together they cover the segments from 0 without a gap.
    pub runs: ArcSwap<Vec<FilteredRun>>,
    filter_budget_bytes: u64,
    update_lock: Mutex<()>,
}

impl Index {
    pub fn load(runs: Vec<Run>, filter_budget_bytes: u64) -> Result<Self> {
        let mut shapes: Vec<_> = runs.iter().map(Run::get_filter_shape).collect();
        filter::fit_to_budget(&mut shapes, filter_budget_bytes);
        let load_run =
            |(run, shape): (Run, _)| Ok(FilteredRun { filter: Arc::new(run.load_filter(shape)?), run: Arc::new(run) });
        let runs = ArcSwap::from_pointee(runs.into_iter().zip(shapes).map(load_run).collect::<Result<_>>()?);
        Ok(Self { runs, filter_budget_bytes, update_lock: Mutex::new(()) })
    }

    pub fn get_segment_count(&self) -> u64 {
        self.runs.load().last().map_or(0, |last| last.run.header.segments.end)
    }

    /// Returns the run that covers `segment_number`, which must be indexed.
    pub fn get_run(&self, segment_number: u64) -> Arc<Run> {
        let runs = self.runs.load();
        Arc::clone(&runs[runs.partition_point(|run| run.run.header.segments.end <= segment_number)].run)
    }

    /// Returns the sequence numbers of the outcomes whose key may have `hash`.
    pub fn find_sequences(&self, hash: u64) -> Result<Vec<u64>> {
        let (masks, mut sequences) = (filter::compute_masks(hash), Vec::new());
        for candidate in self.runs.load().iter().filter(|run| run.filter.may_contain(hash, &masks)) {
            candidate.run.find_sequences(hash, &mut sequences)?;
        }
        Ok(sequences)
    }

    /// Adds `run`, removes the runs that it covers and their files, and keeps the filters within their budget. The
    /// caller must hold no reference to a covered run.
    pub fn publish_run(&self, run: Run) -> Result<()> {
        let update_guard = self.update_lock.lock();
        let segments = run.header.segments.clone();
        let is_covered = |other: &FilteredRun| segments.contains(&other.run.header.segments.start);
        let (covered_runs, mut runs): (Vec<_>, Vec<_>) = self.runs.load().iter().cloned().partition(is_covered);
        let mut shapes: Vec<_> = runs.iter().map(|run| run.filter.shape).chain([run.get_filter_shape()]).collect();
        filter::fit_to_budget(&mut shapes, self.filter_budget_bytes);
        let mut old_filters = Vec::new();
        for (kept_run, &shape) in runs.iter_mut().zip(&shapes) {
            if shape.word_count < kept_run.filter.shape.word_count {
                let filter = Arc::new(kept_run.filter.copy_with_shape(shape));
                old_filters.push(std::mem::replace(&mut kept_run.filter, filter));
            }
        }
        runs.push(FilteredRun { filter: Arc::new(run.load_filter(shapes[runs.len()])?), run: Arc::new(run) });
        runs.sort_by_key(|run| run.run.header.segments.start);
        self.runs.store(Arc::new(runs));
        let mut old_runs = Vec::new();
        for FilteredRun { run, filter } in covered_runs {
            old_runs.push(run);
            old_filters.push(filter);
        }
        old_filters.into_iter().for_each(|filter| drop(wait_until_unshared(filter)));
        drop(update_guard);
        // A run that was rewritten by itself has the same path as its replacement.
        let old_runs = old_runs.into_iter().map(wait_until_unshared);
        old_runs.filter(|run| run.header.segments != segments).try_for_each(|run| run.remove_file())
    }
}
