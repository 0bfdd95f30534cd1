//! The checker of what an outcome says about its request; it shares no logic with the protocol.

use quorate_types::{Answer, ExecutorIndex, ExecutorSet, IntentKey, Outcome, Request, TokenId};

use crate::History;
use crate::history::{IntentHistory, StopEvent};
use crate::ledger::LandedTransaction;

/// A process cannot rule out a predecessor's vote on a pin within the fence of its start. No scenario has a longer fence.
const WITNESS_DELAY_SLOTS: u64 = 64;

/// Returns the tokens that have asked for exactly the bytes of `landing`.
pub(crate) fn list_tokens(intent: &IntentHistory, landing: &LandedTransaction) -> Vec<Option<TokenId>> {
    let calls = intent.calls.iter().filter(|call| !call.is_query && landing.transaction.is_built_from(&call.request));
    calls.map(|call| call.request.token).collect()
}

/// Returns the request that had a certificate for the bytes of `landing`, if one had.
pub(crate) fn find_certified_request<'a>(
    intent: &'a IntentHistory,
    landing: &LandedTransaction,
) -> Option<&'a Request> {
    let digest = landing.transaction.to_digest();
    let mut requests = intent.calls.iter().filter(|call| !call.is_query).map(|call| &call.request);
    let is_certified = |request: &&Request| intent.certified_versions.contains(&(request.compute_hashes().0, digest));
    requests.find(is_certified)
}

/// Returns whether `outcome` has no pin, or that of a request with the bytes of `landing`. A final outcome that names its request
/// must have the certified one's.
pub(crate) fn has_true_pin(intent: &IntentHistory, landing: &LandedTransaction, outcome: &Outcome) -> bool {
    let Some(slot) = outcome.pinned_slot else { return true };
    let is_attributed = !outcome.is_provisional && (outcome.details.token.is_some() || !outcome.voters.is_empty());
    let has_pin = |request: &Request| request.pinned_slot == slot && landing.transaction.is_built_from(request);
    match find_certified_request(intent, landing).filter(|_| is_attributed) {
        Some(request) => has_pin(request),
        None => intent.calls.iter().any(|call| !call.is_query && has_pin(&call.request)),
    }
}

fn has_lost_disk(history: &History, executor: ExecutorIndex) -> bool {
    history.stop_events.iter().any(|&(_, index, event)| (index, event) == (executor, StopEvent::DiskLost))
}

pub(crate) fn check_outcome_details(history: &History, key: IntentKey, intent: &IntentHistory) -> Result<(), String> {
    let Some(landing) = history.iter_landings(key).next() else { return Ok(()) };
    let tokens = list_tokens(intent, landing);
    if let Some(token) = intent.stored_tokens.iter().find(|&&token| !tokens.contains(&Some(token))) {
        return Err(format!("an outcome has token={token:?}, expected one of {tokens:?}"));
    }
    if let Some((_, row)) = intent.exported_rows.iter().find(|(_, row)| !has_true_pin(intent, landing, row)) {
        return Err(format!("an export has the wrong pin for landing={landing:?}: {row:?}"));
    }
    let is_null = |(_, row): &(ExecutorIndex, Outcome)| row.details.token.is_none();
    if history.restarted.is_empty() && tokens.iter().all(Option::is_some) && intent.exported_rows.iter().any(is_null) {
        let is_witnessed = history.ready_times_us.last().is_some_and(|&time_us| {
            landing.transaction.pinned_slot > history.ledger.get_newest_slot(time_us) + WITNESS_DELAY_SLOTS
        });
        if is_witnessed {
            return Err(format!("landing={landing:?} has no token, although no executor has restarted"));
        }
    }
    if let Some(certified_token) = find_certified_request(intent, landing).map(|request| request.token)
        && let Some(token) = intent.stored_tokens.iter().find(|&&token| Some(token) != certified_token)
    {
        return Err(format!("an outcome has token={token:?}, expected certified_token={certified_token:?}"));
    }
    if intent.stored_tokens.iter().any(|token| Some(token) != intent.stored_tokens.first()) {
        return Err(format!("the outcomes have different tokens={:?}", intent.stored_tokens));
    }
    for (call, given) in intent.iter_answers().filter(|(call, _)| !call.is_query && call.request.deadline_ms > 0) {
        if let Answer::Final { outcome: Outcome { action_hash: Some(_), .. }, is_conflict } = given.answer
            && is_conflict == landing.transaction.has_action_of(&call.request)
        {
            return Err(format!("{given:?} has the wrong conflict for landing={landing:?}"));
        }
    }
    // A voter has logged the request, and keeps it until the end of the retention. A sender also has a certificate, which
    // confirms the token unless equal requests have several.
    let digest = landing.transaction.to_digest();
    let voters: ExecutorSet = intent.votes.iter().filter(|vote| vote.digest == digest).map(|vote| vote.voter).collect();
    let witnesses = (voters & intent.timely_holders).filter(|voter| !has_lost_disk(history, voter));
    let has_sender = intent.sends.iter().any(|send| witnesses.contains(send.executor));
    let lacks_token =
        has_sender && !intent.has_stored_token && tokens.iter().all(|&token| token.is_some() && token == tokens[0]);
    let lacks_action = !witnesses.is_empty() && !intent.has_stored_action;
    if intent.refusal_holders.is_empty() && (lacks_token || lacks_action) {
        return Err(format!(
            "every outcome of landing={landing:?} has lacks_token={lacks_token}, lacks_action={lacks_action}"
        ));
    }
    Ok(())
}
