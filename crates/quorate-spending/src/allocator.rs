//! Chooses the units of this executor's claims. Nothing here affects safety: an overlap costs only another claim.
//!
//! Each issuer claims upward from the start of an equal share, and reuses what it has released. Once its run ends, it starts
//! another inside the largest free range, at an offset that depends on its rank. It leaves the start of a large
//! range, because a peer's run may continue there.

use std::cmp::Reverse;

use itertools::Itertools;
use smallvec::SmallVec;

use crate::range_set::{RangeSet, Units, count_units, subtract_ranges};

/// A claim reuses at most this many released ranges.
const MAX_HOLE_COUNT: usize = 3;

pub type Allocation = SmallVec<[Units; 4]>;

/// This executor's position among the issuers.
#[derive(Clone, Copy, Debug)]
pub struct Rank {
    pub index: u64,
    pub count: u64,
    /// The index among the active ones.
    pub active_index: u64,
}

impl Rank {
    fn find_share(self, maximum: u64) -> Units {
        scale_units(maximum, self.index, self.count)..scale_units(maximum, self.index + 1, self.count)
    }
}

pub struct Demand<'a> {
    pub amount: u64,
    pub maximum: u64,
    pub max_range_count: usize,
    /// This executor's spent and reserved units, and those that the claim already has.
    pub used: [&'a RangeSet; 3],
}

#[derive(Default)]
pub struct Allocator {
    /// The units from which the next claim continues. `None` before the first claim.
    run: Option<Units>,
    issued: RangeSet,
    /// The issued units that were free at the last refresh.
    holes: RangeSet,
    /// The units that a peer may have reserved or spent at the last refresh.
    avoided: RangeSet,
    /// Those that claims and reports have named since then.
    recent: RangeSet,
    /// The amounts that were requested here in the present and the previous burst interval.
    burst_amounts: [u64; 2],
    /// Since when intents have contended for the free units, here or at a peer.
    contended_us: Option<u64>,
}

fn scale_units(unit_count: u64, numerator: u64, denominator: u64) -> u64 {
    (u128::from(unit_count) * u128::from(numerator) / u128::from(denominator)) as u64
}

fn find_free_units<'a>(maximum: u64, blocked: impl IntoIterator<Item = &'a RangeSet>) -> RangeSet {
    let mut free = RangeSet::from(0..maximum);
    blocked.into_iter().for_each(|set| free.remove_all(set.iter()));
    free
}

impl Allocator {
    /// Keeps claims off `range` until the second refresh from now.
    pub fn avoid_range(&mut self, range: Units) {
        self.recent.insert(range);
    }

    /// Makes the released units available again. `used` are this executor's spent and reserved ones, and `spent_by_peers` the reported ones.
    pub fn refresh_holes<'a>(&mut self, used: [&RangeSet; 2], spent_by_peers: impl Iterator<Item = &'a RangeSet>) {
        self.avoided = std::mem::take(&mut self.recent);
        spent_by_peers.for_each(|spent| self.avoided.extend(subtract_ranges(spent.iter(), used[0].iter())));
        let unused = subtract_ranges(subtract_ranges(self.issued.iter(), used[0].iter()), used[1].iter());
        self.holes = RangeSet::from_sorted(subtract_ranges(unused, self.avoided.iter()));
    }

    pub fn start_burst_interval(&mut self) {
        self.burst_amounts = [0, self.burst_amounts[0]];
        self.contended_us.take_if(|_| self.burst_amounts[1] < u64::MAX);
    }

    /// Counts the demand as unlimited for one to two burst intervals. Returns since when it has been.
    pub fn record_contention(&mut self, now_us: u64) -> u64 {
        self.burst_amounts[0] = u64::MAX;
        *self.contended_us.get_or_insert(now_us)
    }

    pub fn record_demand(&mut self, amount: u64) {
        self.burst_amounts[0] = self.burst_amounts[0].saturating_add(amount);
    }

    /// Returns the sum of the requested amounts over the last one to two burst intervals.
    pub fn get_demand(&self) -> u64 {
        self.burst_amounts[0].saturating_add(self.burst_amounts[1])
    }

    /// Returns whether the rest of this executor's first share has `amount` units, and no contention is known. No peer claims there.
    pub fn has_room_in_share(&self, rank: Rank, amount: u64, maximum: u64) -> bool {
        let share = rank.find_share(maximum);
        let run = self.run.as_ref().unwrap_or(&share);
        self.contended_us.is_none() && run.end == share.end && run.start >= share.start && count_units(run) >= amount
    }

    /// Returns disjoint ranges with `demand.amount` units. If the others do not suffice, it takes avoided units except
    /// those that `find_blocked` returns.
    pub fn allocate_units(
        &mut self,
        rank: Rank,
        demand: &Demand,
        find_blocked: impl FnOnce() -> RangeSet,
    ) -> Option<Allocation> {
        let mut run = self.run.clone().unwrap_or_else(|| rank.find_share(demand.maximum));
        let (mut ranges, mut missing_count) = (Allocation::new(), demand.amount);
        for hole in self.holes.iter().take(MAX_HOLE_COUNT) {
            missing_count -= self.take_free_prefix(hole, missing_count, demand, &mut ranges);
        }
        // The start of a share would only keep a larger claim from its offset.
        let max_count = if demand.amount > demand.maximum / rank.count { 0 } else { missing_count };
        let taken_count = self.take_free_prefix(run.clone(), max_count, demand, &mut ranges);
        (run.start, missing_count) = (run.start + taken_count, missing_count - taken_count);
        if missing_count > 0 {
            let taken = RangeSet::from_iter(ranges.iter().cloned());
            let blocked = demand.used.into_iter().chain([&self.avoided, &self.recent, &taken]);
            let free = find_free_units(demand.maximum, blocked);
            let max_count = demand.max_range_count.saturating_sub(ranges.len());
            if let Some(rest) = start_run(&free, rank, missing_count, max_count, &mut ranges) {
                run = rest;
            } else {
                let free = find_free_units(demand.maximum, demand.used.into_iter().chain([&find_blocked()]));
                ranges.clear();
                run = start_run(&free, rank, demand.amount, demand.max_range_count, &mut ranges)?;
            }
        }
        self.run = Some(run);
        for range in &ranges {
            self.holes.remove(range.clone());
            self.issued.insert(range.clone());
        }
        Some(ranges)
    }

    /// Adds up to `max_count` units from the start of `range` to `ranges`, as far as they are free. Returns their number.
    fn take_free_prefix(&self, range: Units, max_count: u64, demand: &Demand, ranges: &mut Allocation) -> u64 {
        let mut prefix = range.start..range.end.min(demand.maximum).min(range.start.saturating_add(max_count));
        for set in demand.used.into_iter().chain([&self.avoided, &self.recent]) {
            if set.intersects_range(&prefix) {
                prefix.end = set.iter_within(prefix.clone()).next().map_or(prefix.end, |blocked| blocked.start);
            }
        }
        let is_taken = ranges.iter().any(|taken| taken.start < prefix.end && prefix.start < taken.end);
        if prefix.is_empty() || is_taken || ranges.len() == demand.max_range_count {
            return 0;
        }
        ranges.push(prefix.clone());
        count_units(&prefix)
    }
}

/// Adds `amount` units of `free` to `ranges`, in at most `max_range_count` ranges. Returns the run that follows them.
fn start_run(
    free: &RangeSet,
    rank: Rank,
    amount: u64,
    max_range_count: usize,
    ranges: &mut Allocation,
) -> Option<Units> {
    let mut missing_count = amount;
    for range in free.iter().k_smallest_by_key(max_range_count, |range| (Reverse(count_units(range)), range.start)) {
        if count_units(&range) >= missing_count {
            // Equal claims of different ranks are disjoint, as far as the range has room for them.
            let part_count = (count_units(&range) / missing_count).min(rank.count + 1);
            let start =
                range.end - count_units(&range) / part_count * (part_count - (rank.active_index + 1) % part_count);
            ranges.push(start..start + missing_count);
            return Some(start + missing_count..range.end);
        }
        missing_count -= count_units(&range);
        ranges.push(range);
    }
    None
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const ISSUER_COUNT: u64 = 5;

    fn allocate(
        allocator: &mut Allocator,
        index: u64,
        used: &RangeSet,
        amount: u64,
        maximum: u64,
    ) -> Option<Allocation> {
        let empty = RangeSet::default();
        let demand = Demand { amount, maximum, max_range_count: 256, used: [used, &empty, &empty] };
        allocator.allocate_units(Rank { index, count: ISSUER_COUNT, active_index: index }, &demand, RangeSet::default)
    }

    proptest! {
        #[test]
        fn issuers_that_know_all_claims_fill_the_cap_exactly(
            requests in vec((0..ISSUER_COUNT, 1..200_u64, any::<bool>()), 0..150), maximum in 1..5_000_u64
        ) {
            let (mut allocators, mut used) = (<[Allocator; 5]>::default(), RangeSet::default());
            for (index, amount, is_released) in requests {
                let free_count = maximum - used.get_unit_count();
                let ranges = allocate(&mut allocators[index as usize], index, &used, amount, maximum);
                prop_assert_eq!(ranges.is_some(), amount <= free_count);
                let Some(ranges) = ranges else { continue };
                let claimed = RangeSet::from_iter(ranges.iter().cloned());
                prop_assert_eq!((claimed.get_unit_count(), ranges.iter().map(count_units).sum()), (amount, amount));
                prop_assert!(claimed.iter().all(|range| range.end <= maximum) && !ranges.iter().any(|range| used.intersects_range(range)));
                if is_released {
                    allocators[index as usize].refresh_holes([&used, &used], std::iter::empty());
                } else {
                    used.extend(ranges);
                }
            }
            let remainder = maximum - used.get_unit_count();
            prop_assert!(remainder == 0 || allocate(&mut allocators[0], 0, &used, remainder, maximum).is_some());
        }

        /// Each issuer hears of a claim five claims later.
        #[test]
        fn delayed_issuers_rarely_overlap_in_the_first_half(weights in vec(1..20_u64, 5)) {
            let indexes = (0..ISSUER_COUNT).flat_map(|index| std::iter::repeat_n(index, weights[index as usize].pow(2) as usize));
            let (mut allocators, mut own) = (<[Allocator; 5]>::default(), <[RangeSet; 5]>::default());
            let (mut all, mut in_flight, mut overlap_count) = (RangeSet::default(), std::collections::VecDeque::new(), 0);
            for index in indexes.cycle().take(5_000) {
                let issuer = index as usize;
                for range in allocate(&mut allocators[issuer], index, &own[issuer], 10, 100_000).unwrap() {
                    overlap_count += usize::from(all.intersects_range(&range));
                    own[issuer].insert(range.clone());
                    all.insert(range.clone());
                    in_flight.push_back(range);
                }
                while in_flight.len() > 5 {
                    let range = in_flight.pop_front().unwrap();
                    allocators.iter_mut().for_each(|allocator| allocator.avoid_range(range.clone()));
                }
            }
            prop_assert!(overlap_count <= 10 && all.iter().count() <= 30, "overlap_count={overlap_count}, all={all:?}");
        }
    }

    #[test]
    fn released_range_is_reused_after_the_second_refresh() {
        let (mut allocator, empty) = (Allocator::default(), RangeSet::default());
        let first = allocate(&mut allocator, 1, &empty, 10, 1_000).unwrap();
        allocator.avoid_range(first[0].clone());
        allocator.refresh_holes([&empty, &empty], std::iter::empty());
        let second = allocate(&mut allocator, 1, &empty, 10, 1_000).unwrap();
        let used = RangeSet::from_iter(second.iter().cloned());
        allocator.refresh_holes([&used, &empty], std::iter::empty());
        let third = allocate(&mut allocator, 1, &used, 15, 1_000).unwrap();
        assert_eq!([first, second, third].concat(), [200..210, 210..220, 200..210, 220..225]);
    }
}
