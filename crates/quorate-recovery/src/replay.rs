//! What a starting executor takes from its log.

use std::collections::BTreeMap;

use quorate_spending::LoggedSpending;
use quorate_types::Outcome;
use quorate_wire::{LogRecord, PersistentState, UnfinishedIntent};

pub struct Replay {
    pub progress: PersistentState,
    /// The length of the outcome store before `outcomes` are added.
    pub initial_outcome_count: u64,
    /// The driver adds these to the store before it creates the node.
    pub outcomes: Vec<Outcome>,
    pub unfinished: Vec<UnfinishedIntent>,
    pub spending: LoggedSpending,
}

/// Replays `records` over a store of `outcome_count` outcomes. `is_formatted` says whether `init` created the directory.
pub fn replay_log(records: Vec<LogRecord>, is_formatted: bool, outcome_count: u64) -> Replay {
    let mut progress = if is_formatted { PersistentState::from_init() } else { PersistentState::default() };
    let (mut outcomes, mut unfinished) = (Vec::new(), BTreeMap::new());
    let mut spending = LoggedSpending::default();
    for record in records {
        spending.apply_record(&record);
        match record {
            // A later record of an intent restates the earlier ones.
            LogRecord::Intent { terms, record, requests, refusal } => {
                let (max_expiry_slot, mut requests) = (record.get_max_expiry_slot(), requests.into_vec());
                // Only a vote reserves a charge. A request that exceeded a cap is logged without one.
                if max_expiry_slot == 0 {
                    requests.iter_mut().for_each(|request| request.charge.clear());
                }
                let has_record = !record.ballots.is_empty() || record.close.is_some();
                let close = record.close;
                unfinished.insert(
                    terms.key,
                    UnfinishedIntent { terms, max_expiry_slot, requests, has_record, close, refusal, reserved_s: None },
                );
            }
            LogRecord::Outcome(outcome) => {
                unfinished.remove(&outcome.key);
                outcomes.push(outcome);
            }
            LogRecord::PersistentState(newer) => progress = *newer,
            LogRecord::Spending(_)
            | LogRecord::UnconfirmedSpending(_)
            | LogRecord::PresumedSpending(..)
            | LogRecord::SpendingPeriod(_)
            | LogRecord::ReservationTime(..)
            | LogRecord::Charge(..) => {}
        }
    }
    // The outcome of such an intent is lost, and must not count again.
    let counted = unfinished.values_mut().filter(|intent| spending.is_counted(intent.terms.key));
    counted.flat_map(|intent| &mut intent.requests).for_each(|request| request.charge.clear());
    let unfinished = unfinished.into_values().collect();
    Replay { progress, initial_outcome_count: outcome_count, outcomes, unfinished, spending }
}
