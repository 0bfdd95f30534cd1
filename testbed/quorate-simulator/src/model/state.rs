//! The state of the model, in a compact and ordered form, and the tallies that it gives.

use quorate_rules::{Close, Incarnation, Incarnations, LogSequence, Record, Tally, UnsyncedRecord, Version, Vote};
use quorate_types::{Digest, ExecutorIndex, ExecutorSet, Fingerprint, RefusalReason, RequestHash, Slot};

/// The executor that may restart.
pub const RESTARTING: ExecutorIndex = 0;
pub const VERSION_COUNT: u8 = 2;
const MAX_MODEL_ROUND_COUNT: usize = 3;

/// The bytes of version 1 with another token.
pub const SECOND_TOKEN_NUMBER: u8 = VERSION_COUNT + 1;

/// The bytes of version `number` expire in slot `number`.
pub fn create_version(number: u8) -> Version {
    let bytes_number = if number == SECOND_TOKEN_NUMBER { 1 } else { number };
    Version {
        request_hash: RequestHash(number.into()),
        digest: Digest([bytes_number; 16]),
        expiry_slot: bytes_number.into(),
        fingerprint: Fingerprint::default(),
    }
}

/// The default is a skip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ballot {
    pub version_number: u8,
    pub excluded: ExecutorSet,
}

impl Ballot {
    pub fn to_vote(self) -> Option<Vote> {
        (self.version_number > 0)
            .then(|| Vote { version: create_version(self.version_number), excluded: self.excluded })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CompactRecord {
    round_count: u8,
    ballots: [Ballot; MAX_MODEL_ROUND_COUNT],
    /// `max_expiry_slot` and `has_lost_votes`.
    close: Option<(u8, bool)>,
}

impl CompactRecord {
    fn from_record(record: &Record) -> Self {
        let close = record.close.map(|close| (close.max_expiry_slot as u8, close.has_lost_votes));
        let mut compact = Self { round_count: record.ballots.len() as u8, close, ..Self::default() };
        for (ballot, vote) in compact.ballots.iter_mut().zip(&record.ballots) {
            if let Some(vote) = vote {
                *ballot = Ballot { version_number: vote.version.request_hash.0 as u8, excluded: vote.excluded };
            }
        }
        compact
    }

    fn to_record(self) -> Record {
        Record {
            ballots: self.ballots[..self.round_count.into()].iter().map(|ballot| ballot.to_vote()).collect(),
            close: self.close.map(|(slot, has_lost_votes)| Close {
                max_expiry_slot: slot.into(),
                reason: RefusalReason::QuorumTimeout,
                has_lost_votes,
            }),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Executor {
    /// The newest record that was sent.
    record: CompactRecord,
    /// The last record that was sent without the new incarnation, once this executor knows that.
    pub replied_with: Option<CompactRecord>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Recovery {
    NotStarted,
    Copying { missing_reply_count: usize },
    Complete,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub executors: Vec<Executor>,
    pub unsynced_record: UnsyncedRecord,
    /// Whether the restarting executor's log has an unsynced record, whatever `unsynced_record` has released.
    pub has_unsynced_record: bool,
    /// The latest expiry in the restarting executor's synced record and in the replies, if any knows the intent.
    pub known_expiry_slot: Option<Slot>,
    pub recovery: Recovery,
    /// One bit for the expiry slot of all bytes that an executor could have certified.
    pub certified_expiries: u8,
    /// One bit for the number of each version that an executor could have certified.
    pub certified_numbers: u8,
    /// The lowest followed slot at which an executor could have proven a refusal.
    pub refused_slot: Option<u8>,
}

impl State {
    pub fn new(executor_count: usize) -> Self {
        Self {
            executors: vec![Executor::default(); executor_count],
            unsynced_record: UnsyncedRecord::default(),
            has_unsynced_record: false,
            known_expiry_slot: None,
            recovery: Recovery::NotStarted,
            certified_expiries: 0,
            certified_numbers: 0,
            refused_slot: None,
        }
    }

    pub fn get_record(&self, author: ExecutorIndex) -> Record {
        self.executors[author].record.to_record()
    }

    pub fn set_record(&mut self, author: ExecutorIndex, record: &Record) {
        self.executors[author].record = CompactRecord::from_record(record);
    }

    pub fn release_record(&mut self, synced_sequence: LogSequence) {
        if let Some(record) = self.unsynced_record.take_synced_record(synced_sequence) {
            self.set_record(RESTARTING, &record);
        }
    }

    pub fn restart_executor(&mut self, missing_reply_count: usize) {
        let executor = &mut self.executors[RESTARTING];
        executor.replied_with = Some(std::mem::take(&mut executor.record));
        (self.unsynced_record, self.has_unsynced_record) = Default::default();
        self.recovery = Recovery::Copying { missing_reply_count };
    }

    /// A peer replies with the least that it can know: its own record.
    pub fn apply_reply(&mut self, peer: ExecutorIndex) {
        let record = self.executors[peer].record;
        self.executors[peer].replied_with = Some(record);
        if record != CompactRecord::default() {
            self.known_expiry_slot = self.known_expiry_slot.max(Some(record.to_record().get_max_expiry_slot()));
        }
        if let Recovery::Copying { missing_reply_count: count @ 2.. } = self.recovery {
            self.recovery = Recovery::Copying { missing_reply_count: count - 1 };
            return;
        }
        self.recovery = Recovery::Complete;
        if let Some(slot) = self.known_expiry_slot.take() {
            self.set_record(RESTARTING, &Record::from_recovery(slot));
        }
    }

    /// Returns the tally of an executor that has received everything, and after a restart also that of one that has
    /// received everything that does not carry the new incarnation.
    pub fn create_tallies(&self) -> (Tally, Option<Tally>) {
        let mut receiver = Receiver::default();
        for (author, executor) in self.executors.iter().enumerate() {
            receiver.receive_record(author, executor.replied_with.unwrap_or(executor.record), &Incarnations::default());
        }
        let Some(lost_record) = self.executors[RESTARTING].replied_with else { return (receiver.tally, None) };
        let uninformed = receiver.tally.clone();
        let mut incarnations = Incarnations::default();
        incarnations.0[RESTARTING] = Incarnation { counter: 1, ..Incarnation::default() };
        for (author, executor) in self.executors.iter().enumerate().filter(|entry| entry.1.replied_with.is_some()) {
            receiver.receive_record(author, executor.record, &incarnations);
        }
        receiver.receive_record(RESTARTING, lost_record, &Incarnations::default());
        (receiver.tally, Some(uninformed))
    }
}

#[derive(Default)]
struct Receiver {
    tally: Tally,
    incarnations: Incarnations,
}

impl Receiver {
    /// Handles a packet as a shard does.
    fn receive_record(&mut self, author: ExecutorIndex, record: CompactRecord, incarnations: &Incarnations) {
        self.incarnations.merge(incarnations).iter().for_each(|executor| self.tally.discard_record(executor));
        if self.incarnations.is_current(author, incarnations.0[author]) {
            self.tally.merge_record(author, &record.to_record());
        }
    }
}
