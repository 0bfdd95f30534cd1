//! What a starting executor takes from its log.

use std::collections::BTreeMap;

use quorate_types::Outcome;
use quorate_wire::{LogRecord, PersistentState, SpendingRecord, UnfinishedIntent};

pub struct Replay {
    pub persistent_state: PersistentState,
    /// The driver adds these to the store before it creates the node.
    pub outcomes: Vec<Outcome>,
    pub unfinished: Vec<UnfinishedIntent>,
    pub spending: Vec<SpendingRecord>,
}

/// Replays `records`. `is_formatted` says whether `init` created the directory.
pub fn replay_log(records: Vec<LogRecord>, is_formatted: bool) -> Replay {
    let mut persistent_state = if is_formatted { PersistentState::from_init() } else { PersistentState::default() };
    let (mut outcomes, mut unfinished) = (Vec::new(), BTreeMap::new());
    let mut spending = Vec::new();
    for record in records {
        match record {
            // A later record of an intent restates the earlier ones.
            LogRecord::Intent { terms, record, requests, refusal, reservations } => {
                let (max_expiry_slot, requests) = (record.get_max_expiry_slot(), requests.into_vec());
                let has_record = !record.ballots.is_empty() || record.close.is_some();
                let close = record.close;
                unfinished.insert(
                    terms.key,
                    UnfinishedIntent {
                        terms,
                        max_expiry_slot,
                        requests,
                        has_record,
                        close,
                        refusal,
                        reservations: reservations.into_vec(),
                    },
                );
            }
            LogRecord::Outcome(outcome) => {
                unfinished.remove(&outcome.key);
                outcomes.push(outcome);
            }
            LogRecord::PersistentState(newer) => persistent_state = *newer,
            LogRecord::Spending(record) => spending.push(record),
        }
    }
    let unfinished = unfinished.into_values().collect();
    Replay { persistent_state, outcomes, unfinished, spending }
}
