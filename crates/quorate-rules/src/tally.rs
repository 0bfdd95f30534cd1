//! The records that one executor holds for one intent, and what they prove.

use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT, Slot};
use smallvec::SmallVec;

use crate::{Close, MAX_ROUND_COUNT, Quorums, Record, Version, Vote};

/// A quorum of votes of one round for one version, none of which excludes another's voter.
///
/// Only [`Tally::find_certificate`] and [`Tally::find_byte_certificate`] create one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[non_exhaustive]
pub struct Certificate {
    pub version: Version,
    pub round: usize,
    pub voters: ExecutorSet,
    /// The votes name several requests with the bytes of `version`, so the token and the label are still open.
    pub is_for_bytes_only: bool,
}

/// The versions for which the votes not yet known could still complete a certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Viability {
    None,
    One(Version),
    /// No version is, but the bytes of this one are, from the votes for several requests.
    Bytes(Version),
    /// Two or more, or any version that nobody has seen.
    Many,
}

impl Viability {
    /// Returns whether no version other than `version` is viable.
    pub fn permits(&self, version: &Version) -> bool {
        match self {
            Self::None => true,
            Self::One(viable) => viable.is_same_version(version),
            Self::Bytes(viable) => viable.has_same_bytes(version),
            Self::Many => false,
        }
    }

    fn compute_union(self, other: Self) -> Self {
        match (self, other) {
            (only, Self::None) | (Self::None, only) => only,
            (_, Self::One(version)) if self.permits(&version) => other,
            (Self::One(version) | Self::Bytes(version), Self::Bytes(_)) if other.permits(&version) => self,
            _ => Self::Many,
        }
    }
}

/// A ballot with its version replaced by an index into `Tally::versions`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct PackedBallot {
    /// The index plus one. Zero is a skip.
    version_number: u8,
    excluded: ExecutorSet,
}

/// An executor's close, and the slot through which it has reported that its blocks lack the intent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct CloseEntry {
    close: Close,
    followed_slot: Slot,
}

/// The newest synced record of each executor's current incarnation, this executor's included.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tally {
    /// The executors with a record.
    authors: ExecutorSet,
    closed: ExecutorSet,
    round_counts: [u8; MAX_EXECUTOR_COUNT],
    /// By round and author. Most intents have one round, one version and no close.
    ballots: SmallVec<[[PackedBallot; MAX_EXECUTOR_COUNT]; 1]>,
    versions: SmallVec<[Version; 1]>,
    closes: Option<Box<[Option<CloseEntry>; MAX_EXECUTOR_COUNT]>>,
}

impl Tally {
    /// Adds what `record` says beyond the known record of `author`.
    pub fn merge_record(&mut self, author: ExecutorIndex, record: &Record) {
        for (round, &ballot) in record.ballots.iter().enumerate() {
            self.merge_ballot(author, round, ballot);
        }
        if let Some(close) = record.close {
            self.merge_close(author, record.ballots.len(), close);
        }
    }

    /// Adds a ballot of `author` if exactly its earlier ones are known.
    pub fn merge_ballot(&mut self, author: ExecutorIndex, round: usize, ballot: Option<Vote>) {
        if round != self.get_round_count(author) || round >= MAX_ROUND_COUNT {
            return;
        }
        if round == self.ballots.len() {
            self.ballots.push(Default::default());
        }
        self.ballots[round][author] = ballot.map_or_else(PackedBallot::default, |vote| PackedBallot {
            version_number: self.intern_version(vote.version),
            excluded: vote.excluded,
        });
        self.round_counts[author] += 1;
        self.authors.insert(author);
    }

    /// Adds the close with which `author` ended `round_count` rounds. If some of those ballots are not known, they
    /// count as lost, never as skips.
    pub fn merge_close(&mut self, author: ExecutorIndex, round_count: usize, mut close: Close) {
        close.has_lost_votes |= round_count != self.get_round_count(author);
        if self.get_close(author).is_some_and(|known| close.has_lost_votes || !known.has_lost_votes) {
            return;
        }
        self.closes.get_or_insert_default()[author].get_or_insert(CloseEntry { close, followed_slot: 0 }).close = close;
        self.authors.insert(author);
        self.closed.insert(author);
    }

    /// Notes that `author` has found no landing of the intent in the blocks through `slot`. It counts only after a close.
    pub fn merge_followed_slot(&mut self, author: ExecutorIndex, slot: Slot) {
        if let Some(entry) = self.closes.as_mut().and_then(|closes| closes[author].as_mut()) {
            entry.followed_slot = entry.followed_slot.max(slot);
        }
    }

    /// Returns `None` if `author` may have voted, or may still vote, in `round`.
    fn get_known_ballot(&self, author: ExecutorIndex, round: usize) -> Option<PackedBallot> {
        if round < self.get_round_count(author) {
            return Some(self.ballots[round][author]);
        }
        self.get_close(author).filter(|close| !close.has_lost_votes).map(|_| PackedBallot::default())
    }

    fn intern_version(&mut self, version: Version) -> u8 {
        let index = self.versions.iter().position(|known| known.is_same_version(&version)).unwrap_or_else(|| {
            self.versions.push(version);
            self.versions.len() - 1
        });
        u8::try_from(index + 1).expect("an intent has fewer than 255 versions")
    }

    /// Turns the tally of a batch's representative into that of the member with `version`.
    pub fn replace_version(&mut self, version: Version) {
        assert!(self.versions.len() <= 1, "a batch has a second version");
        self.versions.fill(version);
    }

    /// Forgets the record of a superseded incarnation.
    pub fn discard_record(&mut self, author: ExecutorIndex) {
        self.round_counts[author] = 0;
        if let Some(closes) = &mut self.closes {
            closes[author] = None;
        }
        self.authors.remove(author);
        self.closed.remove(author);
    }

    pub fn get_authors(&self) -> ExecutorSet {
        self.authors
    }

    pub fn get_closed(&self) -> ExecutorSet {
        self.closed
    }

    pub fn get_close(&self, author: ExecutorIndex) -> Option<Close> {
        Some(self.get_close_entry(author)?.close)
    }

    fn get_close_entry(&self, author: ExecutorIndex) -> Option<CloseEntry> {
        self.closes.as_ref()?[author]
    }

    /// Returns every version that a record has named, discarded records included.
    pub fn get_versions(&self) -> &[Version] {
        &self.versions
    }

    pub fn get_record(&self, author: ExecutorIndex) -> Record {
        let ballots = (0..self.get_round_count(author)).map(|round| self.get_vote(author, round)).collect();
        Record { ballots, close: self.get_close(author) }
    }

    /// Returns the number of rounds that `author` is known to have entered.
    pub fn get_round_count(&self, author: ExecutorIndex) -> usize {
        usize::from(self.round_counts[author])
    }

    pub fn get_max_round_count(&self) -> usize {
        self.round_counts.into_iter().max().map_or(0, usize::from)
    }

    pub fn get_vote(&self, author: ExecutorIndex, round: usize) -> Option<Vote> {
        let ballot = self.get_known_ballot(author, round)?;
        let version = self.versions[usize::from(ballot.version_number.checked_sub(1)?)];
        Some(Vote { version, excluded: ballot.excluded })
    }

    /// Returns the executors that are known to have voted for `version` in `round`.
    pub fn find_voters(&self, round: usize, version: &Version) -> ExecutorSet {
        self.authors
            .filter(|author| self.get_vote(author, round).is_some_and(|vote| vote.version.is_same_version(version)))
    }

    /// Returns a certificate whose votes name one request.
    pub fn find_certificate(&self, quorums: &Quorums) -> Option<Certificate> {
        self.find_matching_quorum(quorums, false)
    }

    /// Returns a certificate whose votes name several requests with equal bytes.
    pub fn find_byte_certificate(&self, quorums: &Quorums) -> Option<Certificate> {
        (self.versions.len() > 1).then(|| self.find_matching_quorum(quorums, true))?
    }

    fn find_matching_quorum(&self, quorums: &Quorums, is_for_bytes_only: bool) -> Option<Certificate> {
        if self.authors.len() < quorums.get_size() {
            return None;
        }
        (0..self.get_max_round_count()).find_map(|round| {
            let entered = self.authors.filter(|author| round < self.get_round_count(author));
            quorums.iter().filter(|&voters| (voters - entered).is_empty()).find_map(|voters| {
                match (self.evaluate_quorum(voters, round), is_for_bytes_only) {
                    (Viability::One(version), false) | (Viability::Bytes(version), true) => {
                        Some(Certificate { version, round, voters, is_for_bytes_only })
                    }
                    _ => None,
                }
            })
        })
    }

    /// Returns what `quorum` could still certify in `round`.
    fn evaluate_quorum(&self, quorum: ExecutorSet, round: usize) -> Viability {
        let get_version = |number: u8| &self.versions[usize::from(number) - 1];
        let (mut first_number, mut has_one_request) = (None, true);
        for ballot in quorum.iter().filter_map(|member| self.get_known_ballot(member, round)) {
            if ballot.version_number == 0 || !(ballot.excluded & quorum).is_empty() {
                return Viability::None;
            }
            let number = *first_number.get_or_insert(ballot.version_number);
            if number != ballot.version_number {
                if !get_version(number).has_same_bytes(get_version(ballot.version_number)) {
                    return Viability::None;
                }
                has_one_request = false;
            }
        }
        match first_number.map(get_version) {
            None => Viability::Many,
            Some(&version) if has_one_request => Viability::One(version),
            Some(&version) => Viability::Bytes(version),
        }
    }

    /// Returns the versions that are viable in `round`, given that the executors in `absent` do not vote in it.
    pub fn compute_viability(&self, quorums: &Quorums, round: usize, absent: ExecutorSet) -> Viability {
        let possible = quorums.iter().filter(|&quorum| (quorum & absent).is_empty());
        possible.map(|quorum| self.evaluate_quorum(quorum, round)).fold(Viability::None, Viability::compute_union)
    }

    /// Returns the versions that are viable before `round`. `voter` may vote in `round` only for a version that the
    /// result [permits](Viability::permits). That vote skips the earlier rounds that `voter` has not entered.
    pub fn compute_earlier_viability(&self, quorums: &Quorums, voter: ExecutorIndex, round: usize) -> Viability {
        let viabilities = (0..round).map(|earlier_round| {
            let is_skipped = earlier_round >= self.get_round_count(voter);
            let absent = if is_skipped { ExecutorSet::from_index(voter) } else { ExecutorSet::EMPTY };
            self.compute_viability(quorums, earlier_round, absent)
        });
        viabilities.fold(Viability::None, Viability::compute_union)
    }

    /// Returns the record of `voter` with `ballot` in `round`, or `None` if another version is viable before it.
    pub fn add_own_ballot(
        &self,
        quorums: &Quorums,
        voter: ExecutorIndex,
        round: usize,
        ballot: Option<Vote>,
    ) -> Option<Record> {
        let is_permitted =
            ballot.is_none_or(|vote| self.compute_earlier_viability(quorums, voter, round).permits(&vote.version));
        is_permitted.then(|| self.get_record(voter).with_ballot(round, ballot))
    }

    /// Returns the earliest slot by which the votes of a quorum of closed executors have expired. Every certificate has
    /// one of those votes, so nothing lands after that slot.
    pub fn find_expiry_slot(&self, quorums: &Quorums) -> Option<Slot> {
        if self.closed.len() < quorums.get_size() {
            return None;
        }
        let closes = self.closed.iter().filter_map(|author| self.get_close(author));
        let mut slots: SmallVec<[Slot; MAX_EXECUTOR_COUNT]> = closes.map(|close| close.max_expiry_slot).collect();
        slots.sort_unstable();
        Some(slots[quorums.get_size() - 1])
    }

    /// Returns the closed executors that have found no landing in the blocks through `slot`.
    pub fn find_followers(&self, slot: Slot) -> ExecutorSet {
        self.closed.filter(|author| self.get_close_entry(author).is_some_and(|entry| entry.followed_slot >= slot))
    }

    /// Returns whether the intent can never land: a quorum has closed it, and either a quorum has followed the blocks
    /// through its expiry, or no version can have a certificate.
    pub fn has_refusal_proof(&self, quorums: &Quorums) -> bool {
        let Some(expiry_slot) = self.find_expiry_slot(quorums) else { return false };
        // The last round of the range stands for every round that nobody is known to have entered.
        let is_dead = |round| self.compute_viability(quorums, round, ExecutorSet::EMPTY) == Viability::None;
        self.find_followers(expiry_slot).len() >= quorums.get_size() || (0..=self.get_max_round_count()).all(is_dead)
    }
}
