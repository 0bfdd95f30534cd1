//! The rule under which several intents share one state.
//!
//! The members of a *batch* have had the same input, apart from their own keys, requests, versions and claims. The state of
//! the first member therefore gives that of any other by substitution. An input keeps that true only if it is for every
//! member, and names no second version or claim of any. For any other input the batch is split first.

use crate::ClaimNumber;

pub const MAX_MEMBER_COUNT: usize = 32;

/// A set of positions in a batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct MemberSet(u32);

impl MemberSet {
    /// Returns all positions of a batch with `member_count` members, which is at least 1.
    pub fn from_count(member_count: usize) -> Self {
        Self(u32::MAX >> (MAX_MEMBER_COUNT - member_count))
    }

    pub fn from_position(position: usize) -> Self {
        Self(1 << position)
    }

    pub fn insert(&mut self, position: usize) {
        self.0 |= 1 << position;
    }

    pub fn count_members(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn contains(self, position: usize) -> bool {
        self.0 >> position & 1 == 1
    }

    /// Returns the position that the member at `position` has after a split by this set, in whichever part holds it.
    pub fn compute_split_position(self, position: usize) -> usize {
        let earlier_count = (self.0 & ((1 << position) - 1)).count_ones() as usize;
        if self.contains(position) { earlier_count } else { position - earlier_count }
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        let clear_lowest = |&bits: &u32| Some(bits & (bits - 1)).filter(|&bits| bits != 0);
        std::iter::successors((self.0 != 0).then_some(self.0), clear_lowest).map(|bits| bits.trailing_zeros() as usize)
    }

    /// Returns the members that must leave a batch of `member_count` before an input for `self` applies, unless that is for
    /// all. The first member always stays.
    pub fn find_leaving_members(self, member_count: usize) -> Option<Self> {
        let others = Self(Self::from_count(member_count).0 & !self.0);
        (others.0 != 0).then_some(if self.contains(0) { others } else { self })
    }

    /// Moves the elements at these positions out of `elements`. Both parts keep their order.
    pub fn extract_elements<T>(self, elements: &mut Vec<T>) -> Vec<T> {
        let mut positions = 0..;
        elements.extract_if(.., |_| positions.next().is_some_and(|position| self.contains(position))).collect()
    }
}

/// The one version `V` and the one claim that the shared state may name for a member. The first input with each fixes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct MemberBinding<V> {
    pub version: Option<V>,
    pub claim: Option<ClaimNumber>,
}

impl<V: Copy + Eq> MemberBinding<V> {
    pub const UNBOUND: Self = Self { version: None, claim: None };

    /// Returns whether the member stays in its batch through an input that names the values of `input`.
    pub fn permits(&self, input: &Self) -> bool {
        fn is_compatible<T: Eq>(bound: Option<T>, named: Option<T>) -> bool {
            bound.is_none() || named.is_none() || bound == named
        }
        is_compatible(self.version, input.version) && is_compatible(self.claim, input.claim)
    }

    pub fn merge(&mut self, input: &Self) {
        (self.version, self.claim) = (self.version.or(input.version), self.claim.or(input.claim));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_member_stays_and_a_complete_set_splits_nothing() {
        let create_set = |positions: &[usize]| MemberSet(positions.iter().map(|position| 1 << position).sum());
        assert_eq!(MemberSet::from_count(MAX_MEMBER_COUNT).find_leaving_members(MAX_MEMBER_COUNT), None);
        assert_eq!(create_set(&[1, 3]).find_leaving_members(4), Some(create_set(&[1, 3])));
        assert_eq!(create_set(&[0, 2]).find_leaving_members(4), Some(create_set(&[1, 3])));
        assert_eq!([0, 1, 2, 3].map(|position| create_set(&[1, 3]).compute_split_position(position)), [0, 0, 1, 1]);
        let mut elements = vec!['a', 'b', 'c', 'd'];
        assert_eq!(create_set(&[1, 3]).extract_elements(&mut elements), ['b', 'd']);
        assert_eq!((elements, Vec::from_iter(create_set(&[0, 5, 31]).iter())), (vec!['a', 'c'], vec![0, 5, 31]));
    }
}
