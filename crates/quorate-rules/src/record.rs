//! What one executor has durably said about one intent.

use quorate_types::{
    BuiltTransaction, Digest, ExecutorIndex, ExecutorSet, Fingerprint, LastVote, RefusalReason, RequestHash, Slot,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// An intent without a certificate after this many rounds waits for its deadline.
pub const MAX_ROUND_COUNT: usize = 12;

/// One build of one request: the value that executors vote on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Version {
    pub request_hash: RequestHash,
    pub digest: Digest,
    pub expiry_slot: Slot,
    pub fingerprint: Fingerprint,
}

impl Version {
    pub fn from_build(request_hash: RequestHash, built: &BuiltTransaction) -> Self {
        Self { request_hash, digest: built.digest, expiry_slot: built.expiry_slot, fingerprint: built.fingerprint }
    }

    /// Requests that differ only in their tokens or labels give the same bytes.
    pub fn has_same_bytes(&self, other: &Self) -> bool {
        self.digest == other.digest
    }

    /// Compares the request and the bytes. The fingerprint may differ in inputs that had no effect on them.
    pub fn is_same_version(&self, other: &Self) -> bool {
        self.request_hash == other.request_hash && self.has_same_bytes(other)
    }

    /// Returns the first differing field if both versions are builds of one request with different bytes.
    pub fn find_mismatch(&self, other: &Self) -> Option<&'static str> {
        (self.request_hash == other.request_hash && self.digest != other.digest)
            .then(|| self.fingerprint.find_difference(&other.fingerprint).unwrap_or("digest"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote {
    pub version: Version,
    /// No certificate contains both this vote and a vote of one of these executors.
    pub excluded: ExecutorSet,
}

/// The promise never to vote on the intent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Close {
    /// The latest expiry of any vote that the author may have cast.
    pub max_expiry_slot: Slot,
    pub reason: RefusalReason,
    /// The author has restarted, or some of its ballots have not arrived. Those that are missing count as unknown, not
    /// as absent.
    pub has_lost_votes: bool,
}

/// Every ballot of one executor. A record restates all earlier ones, so a lost message is never read as an absent vote.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    /// One ballot per round that the author has entered. `None` is a skip.
    pub ballots: SmallVec<[Option<Vote>; 1]>,
    pub close: Option<Close>,
}

impl Record {
    /// Returns the last vote of this record of `author`, and the hash of its request.
    pub fn find_last_vote(&self, author: ExecutorIndex) -> Option<(RequestHash, LastVote)> {
        let (round, vote) = self.ballots.iter().enumerate().rev().find_map(|(round, vote)| Some((round, (*vote)?)))?;
        Some((vote.version.request_hash, LastVote { voter: author as u8, round: round as u8, excluded: vote.excluded }))
    }

    /// Returns the record of an executor that has restarted.
    pub fn from_recovery(max_expiry_slot: Slot) -> Self {
        let close = Close { max_expiry_slot, reason: RefusalReason::QuorumTimeout, has_lost_votes: true };
        Self { ballots: SmallVec::new(), close: Some(close) }
    }

    /// Returns this record with `ballot` in `round`, and skips in the rounds before it that were not entered.
    ///
    /// # Panics
    /// If the record is closed or has already entered `round`.
    pub fn with_ballot(mut self, round: usize, ballot: Option<Vote>) -> Self {
        assert!(self.close.is_none(), "ballot after a close: round={round}");
        assert!(
            (self.ballots.len()..MAX_ROUND_COUNT).contains(&round),
            "round={round}, entered={}",
            self.ballots.len()
        );
        self.ballots.resize(round, None);
        self.ballots.push(ballot);
        self
    }

    pub fn with_close(mut self, reason: RefusalReason) -> Self {
        let max_expiry_slot = self.get_max_expiry_slot();
        self.close.get_or_insert(Close { max_expiry_slot, reason, has_lost_votes: false });
        self
    }

    /// Turns the record of a batch's representative into that of the member with `version`.
    pub fn replace_version(&mut self, version: Version) {
        self.ballots.iter_mut().flatten().for_each(|vote| vote.version = version);
    }

    pub fn get_max_expiry_slot(&self) -> Slot {
        let vote_expiries = self.ballots.iter().flatten().map(|vote| vote.version.expiry_slot);
        vote_expiries.chain(self.close.map(|close| close.max_expiry_slot)).max().unwrap_or(0)
    }
}
