//! The records of an outcome store whose keys share one index hash.

use super::Outcome;

/// Several keys can have one hash, and a damaged record may be that of any of them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HashRecords {
    /// The sequence numbers and the outcomes.
    pub intact: Vec<(u64, Outcome)>,
    pub damaged_sequences: Vec<u64>,
}

impl HashRecords {
    /// Returns whether an intact record follows each damaged one, as it does once a replica of that has been appended.
    pub fn may_have_replicas(&self) -> bool {
        self.damaged_sequences.iter().max() < self.intact.iter().map(|(sequence, _)| sequence).max()
    }
}
