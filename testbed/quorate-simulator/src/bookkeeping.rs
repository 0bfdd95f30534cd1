//! The checkers of what an outcome says about its request, and of the caps. They share no logic with the protocol.

use std::collections::BTreeMap;

use quorate_types::{Answer, ExecutorIndex, ExecutorSet, IntentKey, Outcome, TokenId};

use crate::history::{EPOCH_US, IntentHistory, StopEvent};
use crate::ledger::LandedTransaction;
use crate::{History, MS, SECOND};

/// Executors disagree about the period of a vote or a landing that is this close to its start.
const PERIOD_MARGIN_US: u64 = 60 * MS;

/// Returns the tokens that have asked for exactly the bytes of `landing`.
fn list_tokens(intent: &IntentHistory, landing: &LandedTransaction) -> Vec<Option<TokenId>> {
    let calls = intent.calls.iter().filter(|call| !call.is_query && landing.transaction.is_built_from(&call.request));
    calls.map(|call| call.request.token).collect()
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
    for (call, given) in intent.iter_answers().filter(|(call, _)| !call.is_query && call.request.deadline_ms > 0) {
        if let Answer::Final { outcome: Outcome { action_hash: Some(_), .. }, is_conflict } = given.answer
            && is_conflict == landing.transaction.has_action_of(&call.request)
        {
            return Err(format!("{given:?} has the wrong conflict for landing={landing:?}"));
        }
    }
    // A voter has logged the request, and keeps it until the end of the retention. A sender also has a certificate, which
    // confirms the token.
    let digest = landing.transaction.to_digest();
    let voters: ExecutorSet = intent.votes.iter().filter(|vote| vote.digest == digest).map(|vote| vote.voter).collect();
    let witnesses = (voters & intent.timely_holders).filter(|voter| !has_lost_disk(history, voter));
    let has_sender = intent.sends.iter().any(|send| witnesses.contains(send.executor));
    let lacks_token = has_sender && intent.stored_tokens.is_empty() && !tokens.contains(&None);
    let lacks_action = !witnesses.is_empty() && !intent.has_stored_action;
    if intent.refusal_holders.is_empty() && (lacks_token || lacks_action) {
        return Err(format!(
            "every outcome of landing={landing:?} has lacks_token={lacks_token}, lacks_action={lacks_action}"
        ));
    }
    Ok(())
}

/// An executor with an intact disk votes for at most one cap of the transactions that land in a period. A landing needs
/// a quorum of votes, so this implies the cluster's bound. Its final count includes those of the last period.
pub(crate) fn check_cap_is_kept(history: &History) -> Result<(), String> {
    let Some(cap) = history.cap.filter(|_| history.skewed.len() <= 1) else { return Ok(()) };
    let get_period = |time_us: u64| (EPOCH_US + time_us) / SECOND / cap.period_s;
    let mut sums = BTreeMap::<_, u64>::new();
    for landing in history.ledger.landings.iter().filter(|landing| landing.execution.error.is_none()) {
        let (intent, digest) = (&history.intents[&landing.transaction.key], landing.transaction.to_digest());
        let period = get_period(landing.arrived_us + PERIOD_MARGIN_US);
        let is_capped = list_tokens(intent, landing).iter().all(|&token| token == Some(cap.token));
        if !is_capped || period != get_period(landing.arrived_us.saturating_sub(PERIOD_MARGIN_US)) {
            continue;
        }
        let votes = intent.votes.iter().filter(|vote| vote.digest == digest && vote.time_us <= landing.arrived_us);
        let voters: ExecutorSet = votes.map(|vote| vote.voter).collect();
        for voter in voters.iter().filter(|&voter| !has_lost_disk(history, voter)) {
            *sums.entry((voter, period)).or_default() += landing.transaction.get_transfer_amount();
        }
    }
    for ((voter, period), sum) in sums {
        let usage = history.final_usage.get(voter).filter(|usage| usage.period_end_s == (period + 1) * cap.period_s);
        if sum > cap.maximum || usage.is_some_and(|usage| usage.spent < sum) {
            return Err(format!("voter={voter} landed sum={sum} in period={period} under {cap:?}, and has {usage:?}"));
        }
    }
    Ok(())
}

/// Once every intent has its outcome, nothing is reserved, and no executor counts more than has landed.
pub(crate) fn check_cap_is_refunded(history: &History) -> Result<(), String> {
    let Some(cap) = history.cap else { return Ok(()) };
    let max_spent = history.intents.keys().map(|&key| compute_charge(history, key, cap.token)).sum();
    for (executor, usage) in history.final_usage.iter().enumerate() {
        if usage.reserved > 0 || usage.spent > max_spent {
            return Err(format!("executor={executor} has {usage:?}; max_spent={max_spent}"));
        }
    }
    Ok(())
}

/// Returns what the intent has transferred for `token`.
fn compute_charge(history: &History, key: IntentKey, token: TokenId) -> u64 {
    let intent = &history.intents[&key];
    let is_spent = |landing: &&LandedTransaction| {
        landing.execution.error.is_none() && list_tokens(intent, landing).contains(&Some(token))
    };
    history
        .iter_landings(key)
        .filter(is_spent)
        .map(|landing| landing.transaction.get_transfer_amount())
        .max()
        .unwrap_or(0)
}
