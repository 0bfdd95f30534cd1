//! Compares the spent units with the peers' reports.
//!
//! A quorum keeps the highest granted claim of each landing. So if a quorum of peers lacks a unit, and can no longer reserve
//! it for the version for which it was spent here, no landing needs it, and it is dropped.

use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT, Slot};
use quorate_wire::AccountPage;

use crate::range_set::{ALL_UNITS, RangeSet, Units, subtract_ranges};

/// The candidates stay for this many refreshes after their expiry is verified, so that the peers can report it too.
const REPORT_REFRESH_COUNT: u8 = 2;

#[derive(Default)]
pub struct Comparison {
    /// The spent units at one earlier time, except those that were spent again since.
    candidates: RangeSet,
    /// The latest expiry of their versions.
    candidate_slot: Slot,
    refresh_count: u8,
    /// The candidates that each peer has reported as unused.
    absent: [RangeSet; MAX_EXECUTOR_COUNT],
    /// Each peer's spent units, by its newest report.
    spent_by_peers: [RangeSet; MAX_EXECUTOR_COUNT],
}

impl Comparison {
    pub fn exempt_range(&mut self, range: Units) {
        self.candidates.remove(range);
    }

    /// `units` lie within `window`.
    pub fn exempt_units(&mut self, units: &RangeSet, window: Units) {
        let kept = Vec::from_iter(subtract_ranges(self.candidates.iter_within(window.clone()), units.iter()));
        self.candidates.replace_window(window, kept);
    }

    pub fn refresh_candidates(&mut self, spent: &RangeSet, spent_slot: Slot, verified_slot: Slot) {
        self.refresh_count = self.refresh_count.saturating_add((verified_slot >= self.candidate_slot).into());
        if (self.refresh_count > REPORT_REFRESH_COUNT || self.candidates.is_empty()) && self.candidates != *spent {
            (self.candidates, self.candidate_slot, self.refresh_count) = (spent.clone(), spent_slot, 0);
            self.discard_absences();
        }
    }

    pub fn discard_absences(&mut self) {
        self.absent = Default::default();
    }

    /// Counts the page of a checked `peer` that has verified `peer_slot`. Returns the units to drop.
    pub fn count_absences(
        &mut self,
        peer: ExecutorIndex,
        peer_slot: Slot,
        page: &AccountPage,
        quorum_size: usize,
    ) -> RangeSet {
        if peer_slot < self.candidate_slot {
            return RangeSet::default();
        }
        let unspent =
            subtract_ranges(self.candidates.iter_within(page.window.clone()), page.spent.ranges.iter_ranges());
        self.absent[peer].replace_window(page.window.clone(), subtract_ranges(unspent, page.reserved.iter_ranges()));
        let common = RangeSet::find_common(&self.absent, quorum_size, page.window.clone());
        let dropped = RangeSet::find_common([&common, &self.candidates], 2, page.window.clone());
        self.candidates.remove_all(dropped.iter());
        dropped
    }

    /// Returns the units of the page that a quorum of peers has spent. Nobody drops those, and an executor that did not
    /// take them over would keep a gap for each landing that it has not voted for.
    pub fn record_spent_units(&mut self, peer: ExecutorIndex, page: &AccountPage, quorum_size: usize) -> RangeSet {
        self.spent_by_peers[peer].replace_window(page.window.clone(), page.spent.ranges.iter_ranges());
        RangeSet::find_common(&self.spent_by_peers, quorum_size, page.window.clone())
    }

    pub fn discard_spent_units(&mut self, peers: ExecutorSet) {
        peers.iter().for_each(|peer| self.spent_by_peers[peer] = RangeSet::default());
    }

    pub fn iter_spent_by_peers(&self) -> impl Iterator<Item = &RangeSet> {
        self.spent_by_peers.iter()
    }

    pub fn find_spent_by_peers(&self, min_peer_count: usize) -> RangeSet {
        RangeSet::find_common(&self.spent_by_peers, min_peer_count, ALL_UNITS)
    }
}
