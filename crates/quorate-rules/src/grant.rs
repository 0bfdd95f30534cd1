//! The reservations that one executor has heard of for one intent, and the grants that they prove.

use quorate_types::{ExecutorIndex, ExecutorSet};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Quorums;

/// Identifies and orders the claims of one intent: the attempt in the top byte, and a hash of the claimed ranges.
/// The members of a batch share one, whose hash covers all their versions and ranges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClaimNumber([u8; 8]);

impl ClaimNumber {
    pub fn new(attempt: u8, hash: u64) -> Self {
        Self((u64::from(attempt) << 56 | hash >> 8).to_be_bytes())
    }

    pub fn get_attempt(self) -> u8 {
        self.0[0]
    }
}

/// The executors that have synced a reservation of each claim, by version `V`.
#[derive(Clone, Debug)]
pub struct GrantTally<V> {
    entries: SmallVec<[Entry<V>; 1]>,
}

#[derive(Clone, Copy, Debug)]
struct Entry<V> {
    version: V,
    number: ClaimNumber,
    /// Only current incarnations.
    authors: ExecutorSet,
    /// A grant stays valid when one of its authors restarts, because that recovery has copied the reservation.
    is_granted: bool,
}

impl<V> Default for GrantTally<V> {
    fn default() -> Self {
        Self { entries: SmallVec::new() }
    }
}

impl<V: Copy + Eq> GrantTally<V> {
    pub fn count_reservation(&mut self, quorums: &Quorums, author: ExecutorIndex, version: V, number: ClaimNumber) {
        let index = self.entries.iter().position(|entry| (entry.version, entry.number) == (version, number));
        let index = index.unwrap_or_else(|| {
            self.entries.push(Entry { version, number, authors: ExecutorSet::EMPTY, is_granted: false });
            self.entries.len() - 1
        });
        let entry = &mut self.entries[index];
        entry.authors.insert(author);
        entry.is_granted |= entry.authors.len() >= quorums.get_size();
    }

    /// Turns the tally of a batch's representative into that of the member with `version` and the claim `number`.
    pub fn replace_claim(&mut self, version: V, number: ClaimNumber) {
        assert!(self.entries.len() <= 1, "a batch has a second claim");
        self.entries.iter_mut().for_each(|entry| (entry.version, entry.number) = (version, number));
    }

    /// Forgets the reservations of superseded incarnations.
    pub fn discard_authors(&mut self, authors: ExecutorSet) {
        self.entries.iter_mut().for_each(|entry| entry.authors = entry.authors - authors);
    }

    /// Returns the highest claim of `version` that a quorum is known to have reserved.
    pub fn find_grant(&self, version: V) -> Option<ClaimNumber> {
        self.entries.iter().filter(|entry| entry.version == version && entry.is_granted).map(|entry| entry.number).max()
    }

    /// Returns whether a reservation may be released. The highest granted claim of a version never is.
    pub fn is_superseded(&self, version: V, number: ClaimNumber) -> bool {
        self.find_grant(version).is_some_and(|granted| granted > number)
    }

    /// Returns each claim with its version and the executors that have reserved it.
    pub fn iter_reservations(&self) -> impl Iterator<Item = (V, ClaimNumber, ExecutorSet)> {
        self.entries.iter().map(|entry| (entry.version, entry.number, entry.authors))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grant_needs_a_quorum_of_current_reservations_of_one_claim_and_version() {
        let (quorums, low, high) = (Quorums::new(5), ClaimNumber::new(0, u64::MAX), ClaimNumber::new(1, 0));
        let mut tally = GrantTally::default();
        for (author, version, number) in [(0, 'x', high), (1, 'x', high), (2, 'x', low), (3, 'y', high)] {
            tally.count_reservation(&quorums, author, version, number);
        }
        tally.discard_authors(ExecutorSet::from_index(0));
        tally.count_reservation(&quorums, 2, 'x', high);
        assert_eq!(tally.find_grant('x'), None);
        tally.count_reservation(&quorums, 4, 'x', high);
        tally.discard_authors(ExecutorSet::from_index(4));
        assert_eq!((tally.find_grant('x'), tally.find_grant('y')), (Some(high), None));
        assert!(tally.is_superseded('x', low) && !tally.is_superseded('x', high) && !tally.is_superseded('y', low));
    }
}
