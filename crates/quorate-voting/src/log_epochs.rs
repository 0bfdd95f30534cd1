//! Which part of the log the unfinished intents of a shard still need. An *epoch* is the time between two checkpoints.
//!
//! An old intent's record is appended again, so that the log can be truncated. A backlog is not renewed all at once,
//! which would stall the live intents and fill the log's queue. The log grows meanwhile, by a bounded multiple of the backlog.

use std::collections::VecDeque;

use crate::intent_index::IntentIndex;

pub(super) type LogEpoch = u64;

/// A checkpoint renews this many records, and one more for each `RECORDS_PER_RENEWAL` that the epoch has appended.
const MIN_RENEWAL_COUNT: usize = 1_024;
const RECORDS_PER_RENEWAL: usize = 16;

#[derive(Default)]
struct Epoch {
    /// The intents whose newest record is from this epoch. A batch counts once.
    intent_count: usize,
    /// It includes those, and intents that have left since.
    indexes: Vec<IntentIndex>,
}

pub(super) struct LogEpochs {
    /// The last one is the present epoch.
    epochs: VecDeque<Epoch>,
    first_epoch: LogEpoch,
    record_count: usize,
}

impl LogEpochs {
    pub fn new() -> Self {
        Self { epochs: VecDeque::from([Epoch::default()]), first_epoch: 0, record_count: 0 }
    }

    pub fn get_present_epoch(&self) -> LogEpoch {
        self.first_epoch + self.epochs.len() as LogEpoch - 1
    }

    pub fn add_intent(&mut self, epoch: LogEpoch, index: IntentIndex) {
        let epoch = &mut self.epochs[(epoch - self.first_epoch) as usize];
        epoch.intent_count += 1;
        epoch.indexes.push(index);
    }

    pub fn remove_intent(&mut self, epoch: LogEpoch) {
        self.epochs[(epoch - self.first_epoch) as usize].intent_count -= 1;
    }

    pub fn count_records(&mut self, record_count: usize) {
        self.record_count += record_count;
    }

    pub fn compute_renewal_budget(&self) -> usize {
        MIN_RENEWAL_COUNT + self.record_count / RECORDS_PER_RENEWAL
    }

    fn discard_unneeded_epochs(&mut self) {
        while self.epochs.len() > 1 && self.epochs.pop_front_if(|epoch| epoch.intent_count == 0).is_some() {
            self.first_epoch += 1;
        }
    }

    /// Returns the oldest epoch that is still needed, unless that is the present one, and an intent that may need it. The
    /// caller must then renew its record if it does.
    pub fn pop_old_intent(&mut self) -> Option<(LogEpoch, IntentIndex)> {
        self.discard_unneeded_epochs();
        let index = (self.epochs.len() > 1).then(|| self.epochs[0].indexes.pop())?;
        Some((self.first_epoch, index.expect("an epoch lists the intents that it counts")))
    }

    /// Ends the present epoch. Returns how many earlier ones are still needed.
    pub fn start_epoch(&mut self) -> usize {
        self.discard_unneeded_epochs();
        self.epochs.push_back(Epoch::default());
        self.record_count = 0;
        self.epochs.len() - 2
    }
}
