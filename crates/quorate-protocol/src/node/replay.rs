//! What a starting executor takes from its log.

use std::collections::BTreeMap;

use crate::wire::LogRecord;
use crate::{Outcome, Progress, UnfinishedIntent};

pub struct Replay {
    pub progress: Progress,
    /// The length of the outcome store before `outcomes` are added.
    pub initial_outcome_count: u64,
    /// The driver adds these to the store before it creates the node.
    pub outcomes: Vec<Outcome>,
    pub unfinished: Vec<UnfinishedIntent>,
    /// The length that the log expects, if the store is shorter. The store has then lost data, and the driver discards
    /// the log, so that the disk does not count as complete at a later start either.
    pub expected_outcome_count: Option<u64>,
}

/// Replays `records` over a store of `outcome_count` outcomes. `is_formatted` says whether `init` created the directory.
pub fn replay_log(records: Vec<LogRecord>, is_formatted: bool, outcome_count: u64) -> Replay {
    let mut progress = if is_formatted { Progress::from_init() } else { Progress::default() };
    let (mut outcomes, mut unfinished) = (Vec::new(), BTreeMap::new());
    for record in records {
        match record {
            // A later record of an intent restates the earlier ones.
            LogRecord::Intent { terms, record } => {
                unfinished.insert(terms.key, UnfinishedIntent::from_record(terms, &record));
            }
            LogRecord::Outcome(outcome) => {
                unfinished.remove(&outcome.key);
                outcomes.push(outcome);
            }
            LogRecord::Progress(newer) => progress = *newer,
        }
    }
    let expected_outcome_count = Some(progress.outcome_count).filter(|&expected| outcome_count < expected);
    Replay {
        progress: if expected_outcome_count.is_some() { Progress::default() } else { progress },
        initial_outcome_count: outcome_count,
        outcomes,
        unfinished: unfinished.into_values().collect(),
        expected_outcome_count,
    }
}
