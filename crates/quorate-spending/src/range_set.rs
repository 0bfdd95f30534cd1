//! Sets and multisets of units, stored as ranges.

use std::ops::Range;

use itertools::Itertools;

use crate::range_list::RangeList;

pub type Units = Range<u64>;

/// No cap has the unit `u64::MAX`.
pub const ALL_UNITS: Units = 0..u64::MAX;

pub fn count_units(range: &Units) -> u64 {
    range.end - range.start
}

/// Returns the units of `left` that `right` lacks, in one pass over both. Each is sorted and disjoint.
pub fn subtract_ranges(
    left: impl IntoIterator<Item = Units>,
    right: impl IntoIterator<Item = Units>,
) -> impl Iterator<Item = Units> {
    let (mut left, mut right, mut rest) = (left.into_iter(), right.into_iter().peekable(), 0..0);
    std::iter::from_fn(move || {
        loop {
            if rest.is_empty() {
                rest = left.next()?;
            }
            while right.next_if(|range| range.end <= rest.start).is_some() {}
            let removed = right.peek().cloned().unwrap_or(rest.end..rest.end);
            let kept = rest.start..removed.start.min(rest.end);
            rest.start = removed.end;
            if !kept.is_empty() {
                return Some(kept);
            }
        }
    })
}

/// Adjacent ranges merge, so the consecutive claims of one issuer take one entry.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RangeSet {
    ranges: RangeList,
    unit_count: u64,
}

impl RangeSet {
    /// `ranges` are sorted and disjoint. It is several times faster than `from_iter`.
    pub fn from_sorted(ranges: impl Iterator<Item = Units>) -> Self {
        let merge = |left: Units, right: Units| match left.end == right.start {
            true => Ok(left.start..right.end),
            false => Err((left, right)),
        };
        let mut set = Self::default();
        for range in ranges.filter(|range| !range.is_empty()).coalesce(merge) {
            set.unit_count += count_units(&range);
            set.ranges.push_range(range);
        }
        set
    }

    pub fn is_empty(&self) -> bool {
        self.unit_count == 0
    }

    pub fn get_unit_count(&self) -> u64 {
        self.unit_count
    }

    pub fn iter(&self) -> impl Iterator<Item = Units> {
        self.ranges.iter_from(0)
    }

    /// Returns the intersection with `window`.
    pub fn iter_within(&self, window: Units) -> impl Iterator<Item = Units> {
        let ranges = self.ranges.iter_from(window.start.saturating_add(1));
        let parts = ranges.map(move |range| range.start.max(window.start)..range.end.min(window.end));
        parts.take_while(|part| !part.is_empty())
    }

    pub fn intersects_range(&self, range: &Units) -> bool {
        !range.is_empty() && self.ranges.find_range(range.start + 1).is_some_and(|(_, other)| other.start < range.end)
    }

    pub fn insert(&mut self, mut range: Units) {
        if range.is_empty() {
            return;
        }
        while let Some((position, other)) = self.ranges.find_range(range.start) {
            if other.start > range.end {
                self.unit_count += count_units(&range);
                return self.ranges.insert_range(position, range);
            }
            let union = other.start.min(range.start)..other.end.max(range.end);
            let reaches_next = |(_, next): (_, Units)| next.start <= range.end;
            if other.end >= range.end || !self.ranges.find_range(other.end + 1).is_some_and(reaches_next) {
                self.unit_count += count_units(&union) - count_units(&other);
                return self.ranges.replace_range(position, union);
            }
            self.unit_count -= count_units(&other);
            self.ranges.remove_range(position);
            range = union;
        }
        self.unit_count += count_units(&range);
        self.ranges.push_range(range);
    }

    pub fn remove(&mut self, Range { mut start, end }: Units) {
        while start < end
            && let Some((position, other)) = self.ranges.find_range(start + 1)
            && other.start < end
        {
            self.unit_count -= other.end.min(end) - other.start.max(start);
            let (before, after) = (other.start..start, end..other.end);
            match (before.is_empty(), after.is_empty()) {
                (true, true) => self.ranges.remove_range(position),
                (true, false) => self.ranges.replace_range(position, after),
                (false, true) => self.ranges.replace_range(position, before),
                (false, false) => {
                    self.ranges.replace_range(position, after);
                    self.ranges.insert_range(position, before);
                }
            }
            start = other.end;
        }
    }

    pub fn remove_all(&mut self, ranges: impl IntoIterator<Item = Units>) {
        ranges.into_iter().for_each(|range| self.remove(range));
    }

    /// Replaces the units in `window` by `ranges`, which are sorted and disjoint. It changes only the entries that differ.
    pub fn replace_window(&mut self, window: Units, ranges: impl IntoIterator<Item = Units>) {
        let (old, new) = (self.iter_within(window).collect_vec(), Vec::from_iter(ranges));
        self.remove_all(subtract_ranges(old.iter().cloned(), new.iter().cloned()));
        self.extend(subtract_ranges(new, old));
    }

    /// Returns the units in `window` that at least `min_count` of `sets` contain.
    pub fn find_common<'a>(sets: impl IntoIterator<Item = &'a Self>, min_count: usize, window: Units) -> Self {
        let to_steps = |range: Units| [(range.start, true), (range.end, false)];
        let steps = sets.into_iter().map(|set| set.iter_within(window.clone()).flat_map(to_steps)).kmerge();
        let (mut count, mut previous_unit) = (0, 0);
        Self::from_sorted(steps.filter_map(|(unit, is_start)| {
            let common = (count >= min_count).then_some(previous_unit..unit);
            (count, previous_unit) = (if is_start { count + 1 } else { count - 1 }, unit);
            common
        }))
    }
}

impl Extend<Units> for RangeSet {
    fn extend<I: IntoIterator<Item = Units>>(&mut self, ranges: I) {
        ranges.into_iter().for_each(|range| self.insert(range));
    }
}

impl FromIterator<Units> for RangeSet {
    fn from_iter<I: IntoIterator<Item = Units>>(ranges: I) -> Self {
        let mut set = Self::default();
        set.extend(ranges);
        set
    }
}

impl From<Units> for RangeSet {
    fn from(range: Units) -> Self {
        std::iter::once(range).collect()
    }
}

/// Counts how often each unit was inserted. Only the claims of one intent and copied reservations overlap, so most
/// multisets have one layer.
#[derive(Clone, Debug, Default)]
pub struct RangeMultiset {
    distinct: RangeSet,
    /// The units that were inserted more than once.
    repeated: Option<Box<RangeMultiset>>,
}

impl RangeMultiset {
    pub fn as_set(&self) -> &RangeSet {
        &self.distinct
    }

    pub fn insert(&mut self, range: Units) {
        if self.distinct.intersects_range(&range) {
            let repeated = self.repeated.get_or_insert_default();
            self.distinct.iter_within(range.clone()).for_each(|part| repeated.insert(part));
        }
        self.distinct.insert(range);
    }

    /// # Panics
    /// If a unit of `range` is not in the multiset.
    pub fn remove(&mut self, range: Units) {
        let expected_count = self.distinct.unit_count.checked_sub(count_units(&range));
        self.distinct.remove(range.clone());
        assert_eq!(Some(self.distinct.unit_count), expected_count, "range={range:?} was not inserted");
        let Some(repeated) = &mut self.repeated else { return };
        for part in repeated.distinct.iter_within(range).collect_vec() {
            repeated.remove(part.clone());
            self.distinct.insert(part);
        }
        self.repeated.take_if(|repeated| repeated.distinct.is_empty());
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn generate_range() -> impl Strategy<Value = Units> {
        (0..48_u64, 0..16_u64).prop_map(|(start, length)| start..start + length)
    }

    fn to_bits(ranges: impl IntoIterator<Item = Units>) -> u64 {
        ranges.into_iter().flatten().fold(0, |bits, unit| bits | 1 << unit)
    }

    /// Short ranges leave many holes, and so fill several chunks.
    fn generate_change() -> impl Strategy<Value = (bool, Units)> {
        (any::<bool>(), prop_oneof![1 => generate_range(), 4 => (0..63_u64).prop_map(|start| start..start + 1)])
    }

    proptest! {
        #[test]
        fn set_equals_a_bitmap(changes in vec(generate_change(), 0..120), window in generate_range()) {
            let (mut set, mut bits, window_bits) = (RangeSet::default(), 0, to_bits([window.clone()]));
            for (is_insert, range) in changes {
                bits = if is_insert { bits | to_bits([range.clone()]) } else { bits & !to_bits([range.clone()]) };
                if is_insert { set.insert(range) } else { set.remove(range) }
                prop_assert_eq!((to_bits(set.iter()), set.get_unit_count()), (bits, bits.count_ones().into()));
                prop_assert!(set.iter().tuple_windows().all(|(left, right)| left.end < right.start));
                prop_assert!(set.iter().all(|range| !range.is_empty()));
                prop_assert_eq!(to_bits(set.iter_within(window.clone())), bits & window_bits);
                prop_assert_eq!(set.intersects_range(&window), bits & window_bits != 0);
            }
        }

        #[test]
        fn linear_operations_equal_those_of_bitmaps(
            lists in [vec(generate_range(), 0..8), vec(generate_range(), 0..8)], window in generate_range()
        ) {
            let [mut left, right] = lists.map(RangeSet::from_iter);
            let [left_bits, right_bits, window_bits] = [&left, &right, &window.clone().into()].map(|set| to_bits(set.iter()));
            let difference = RangeSet::from_sorted(subtract_ranges(left.iter(), right.iter()));
            prop_assert_eq!(to_bits(difference.iter()), left_bits & !right_bits);
            prop_assert_eq!(&difference, &difference.iter().collect());
            left.replace_window(window.clone(), right.iter_within(window));
            prop_assert_eq!(to_bits(left.iter()), left_bits & !window_bits | right_bits & window_bits);
        }

        #[test]
        fn common_units_are_those_with_the_count(
            lists in vec(vec(generate_range(), 0..6), 0..6), min_count in 1..5_usize, window in generate_range()
        ) {
            let sets = lists.into_iter().map(RangeSet::from_iter).collect_vec();
            let is_common = |unit: &u64| sets.iter().filter(|set| to_bits(set.iter()) >> unit & 1 == 1).count() >= min_count;
            let expected: RangeSet = window.clone().filter(is_common).map(|unit| unit..unit + 1).collect();
            prop_assert_eq!(RangeSet::find_common(&sets, min_count, window), expected);
        }

        #[test]
        fn multiset_has_a_unit_until_its_last_removal(ranges in vec(generate_range(), 0..12).prop_shuffle()) {
            let mut multiset = RangeMultiset::default();
            ranges.iter().sorted_by_key(|range| range.end).for_each(|range| multiset.insert(range.clone()));
            for (index, range) in ranges.iter().enumerate() {
                prop_assert_eq!(to_bits(multiset.as_set().iter()), to_bits(ranges[index..].iter().cloned()));
                multiset.remove(range.clone());
            }
            prop_assert!(multiset.as_set().is_empty() && multiset.repeated.is_none());
        }
    }
}
