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
    let (mut outcomes, mut unfinished) = (Vec::new(), BTreeMap::<_, UnfinishedIntent>::new());
    let mut spending = Vec::new();
    for record in records {
        match record {
            // A later record of an intent restates the earlier ones, apart from `refusal`: a start appends its close before
            // the state that it restores, and a crash can end the log between those two records.
            LogRecord::Intent { terms, record, requests, mut refusal, reservations } => {
                if let Some(state) = &mut refusal
                    && let Some(earlier_state) = unfinished.get(&terms.key).and_then(|intent| intent.refusal.as_ref())
                {
                    state.merge(earlier_state);
                }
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

#[cfg(test)]
mod tests {
    use quorate_rules::{IntentKind, Proposal, Record, RefusalState, RefusalValue, RefusedRequest, ViewId};
    use quorate_types::{BlockTime, IntentKey, RefusalReason};
    use quorate_wire::IntentTerms;

    use super::*;

    fn create_closed_record(state: RefusalState) -> LogRecord {
        LogRecord::Intent {
            terms: IntentTerms { key: IntentKey([7; 16]), kind: IntentKind::Ordinary, deadline_ms: 1 },
            record: Record::from_recovery(0),
            requests: Default::default(),
            refusal: Some(Box::new(state)),
            reservations: Default::default(),
        }
    }

    #[test]
    fn close_of_an_interrupted_start_keeps_the_earlier_refusal_state() {
        let (block, request) = (BlockTime { slot: 5, time_ms: 100 }, RefusedRequest::default());
        let value = RefusalValue { reason: RefusalReason::StalePin, block, request: request.clone() };
        let accepted = Some(Proposal { view: ViewId::default(), value });
        let expected = RefusalState { earliest_block: block, request: request.clone(), accepted };
        let later = RefusalState { earliest_block: BlockTime { slot: 9, time_ms: 180 }, request, accepted: None };
        let replay = replay_log(vec![create_closed_record(expected.clone()), create_closed_record(later)], true);
        let states = Vec::from_iter(replay.unfinished.into_iter().map(|intent| intent.refusal));
        assert_eq!(states, [Some(Box::new(expected))]);
    }
}
