//! The units of one cap in one period.

use quorate_types::Slot;
use quorate_wire::LandedSum;

use crate::allocator::Allocator;
use crate::comparison::Comparison;
use crate::range_set::{ALL_UNITS, RangeMultiset, RangeSet, Units, count_units, subtract_ranges};
use crate::start_check::AccountCheck;

#[derive(Default)]
pub struct Account {
    /// The units of landings, and of versions that may have landed.
    spent: RangeSet,
    /// The latest expiry of those versions.
    spent_slot: Slot,
    pub reserved: RangeMultiset,
    pub reserved_slot: Slot,
    /// Those of `reserved` whose intent has landed, and which a higher grant may still supersede. A log and a copy have
    /// them as spent.
    pub undecided: RangeMultiset,
    /// `None` if a charge is unknown.
    pub sum: Option<LandedSum>,
    /// How many of the highest units below a lowered maximum make up for the used ones above them.
    withheld_count: u64,
    pub allocator: Allocator,
    pub comparison: Comparison,
    pub check: AccountCheck,
}

impl Account {
    pub fn new(sum: Option<LandedSum>) -> Self {
        Self { sum, ..Self::default() }
    }

    pub fn get_spent(&self) -> &RangeSet {
        &self.spent
    }

    pub fn get_spent_slot(&self) -> Slot {
        self.spent_slot
    }

    /// Adds the units of versions that expire by `expiry_slot`.
    pub fn spend_units(&mut self, ranges: impl IntoIterator<Item = Units>, expiry_slot: Slot) {
        for range in ranges {
            self.comparison.exempt_range(range.clone());
            self.spent.insert(range);
            self.spent_slot = self.spent_slot.max(expiry_slot);
        }
    }

    /// Does the same for a peer's `units` within `window`, most of which are spent already. Returns the others.
    pub fn adopt_units(&mut self, units: &RangeSet, window: Units, expiry_slot: Slot) -> RangeSet {
        let new_units = RangeSet::from_sorted(subtract_ranges(units.iter(), self.spent.iter_within(window.clone())));
        self.comparison.exempt_units(units, window);
        self.spent.extend(new_units.iter());
        if !units.is_empty() {
            self.spent_slot = self.spent_slot.max(expiry_slot);
        }
        new_units
    }

    pub fn drop_units(&mut self, units: &RangeSet) {
        self.spent.remove_all(units.iter());
    }

    pub fn is_used(&self, range: &Units) -> bool {
        self.spent.intersects_range(range) || self.reserved.as_set().intersects_range(range)
    }

    pub fn count_used_units(&self) -> u64 {
        let reserved = self.reserved.as_set();
        let overlapping = reserved.iter().filter(|range| self.spent.intersects_range(range));
        let common = overlapping.flat_map(|range| self.spent.iter_within(range));
        self.spent.get_unit_count() + (reserved.get_unit_count() - common.map(|range| count_units(&range)).sum::<u64>())
    }

    /// Returns whether `amount` more units keep the used ones within `maximum`. After a cap was lowered, units above it count.
    pub fn has_room(&self, amount: u64, maximum: u64) -> bool {
        let has_room = |used_count| maximum.checked_sub(amount).is_some_and(|max_count| used_count <= max_count);
        has_room(self.spent.get_unit_count().saturating_add(self.reserved.as_set().get_unit_count()))
            || has_room(self.spent.get_unit_count()) && has_room(self.count_used_units())
    }

    /// Returns the end of the units that a claim may name.
    pub fn get_unit_limit(&self, maximum: u64) -> u64 {
        maximum.saturating_sub(self.withheld_count)
    }

    /// Sets the limit so that the units below it and the used ones above it, here or at a peer, number at most `maximum`.
    /// [`Self::has_room`] bounds only one executor's share of the claims that changing quorums grant.
    pub fn refresh_unit_limit(&mut self, maximum: u64) {
        let sets = || [&self.spent, self.reserved.as_set()].into_iter().chain(self.comparison.iter_spent_by_peers());
        if !sets().any(|set| set.intersects_range(&(maximum..ALL_UNITS.end))) {
            self.withheld_count = 0;
            return;
        }
        let used = RangeSet::find_common(sets(), 1, ALL_UNITS);
        let find_limit = |mut free_count: u64| {
            subtract_ranges(std::iter::once(ALL_UNITS), used.iter()).find_map(|free| {
                let limit = (free_count < count_units(&free)).then(|| free.start + free_count);
                free_count = free_count.saturating_sub(count_units(&free));
                limit
            })
        };
        self.withheld_count = maximum - maximum.checked_sub(used.get_unit_count()).and_then(find_limit).unwrap_or(0);
    }

    /// Returns the amount that no release can free.
    pub fn count_spent_units(&self) -> u64 {
        self.spent.get_unit_count().max(self.sum.map_or(0, |sum| sum.amount))
    }

    /// Returns a lower bound of the units below `maximum` that are neither spent nor reserved.
    pub fn count_free_units(&self, maximum: u64) -> u64 {
        maximum.saturating_sub(self.count_spent_units()).saturating_sub(self.reserved.as_set().get_unit_count())
    }

    /// Keeps this executor's claims off a peer's `spent` units within `window`.
    pub fn avoid_spent_units(&mut self, spent: impl Iterator<Item = Units>, window: Units) {
        subtract_ranges(spent, self.spent.iter_within(window)).for_each(|range| self.allocator.avoid_range(range));
    }

    pub fn refresh_holes(&mut self) {
        self.allocator.refresh_holes([&self.spent, self.reserved.as_set()], self.comparison.iter_spent_by_peers());
    }

    pub fn refresh_candidates(&mut self, verified_slot: Slot) {
        self.comparison.refresh_candidates(&self.spent, self.spent_slot, verified_slot);
    }

    /// Returns the allocator, and the spent and the reserved units.
    pub fn split_allocator(&mut self) -> (&mut Allocator, [&RangeSet; 2], &Comparison) {
        (&mut self.allocator, [&self.spent, self.reserved.as_set()], &self.comparison)
    }
}
