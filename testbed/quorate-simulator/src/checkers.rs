//! One checker per guarantee. Each reads only the [`History`], and shares no logic with the protocol.

use std::fmt;

use quorate_rules::RefusalValue;
use quorate_types::{Answer, ExecutorSet, IntentKey, OutcomeStatus};
use quorate_voting::Event;

use crate::bookkeeping::{check_outcome_details, has_true_pin};
use crate::caps::check_cap;
use crate::exports::check_exports;
use crate::history::{EPOCH_US, GivenAnswer, IntentHistory};
use crate::stops::check_final_stop;
use crate::{History, MS};

/// How far the simulated wall clocks and their estimates may be from true time without a fault.
pub(crate) const CLOCK_ERROR_US: u64 = 2 * MS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Guarantee {
    /// An intent lands at most once, and no new bytes are sent while older ones can land.
    AtMostOnce,
    /// Every transaction that is sent has a quorum of synced votes in one round.
    QuorumMatch,
    /// Nothing is sent after its deadline, and a dry run never.
    Deadline,
    /// Final answers and stored outcomes agree with the ledger and with each other.
    TrueAnswers,
    /// All stored and answered refusals of an intent are equal in every field, and have the timestamp of their slot.
    AgreedRefusal,
    /// An outcome has the token and the action of the request that landed, and `conflict` follows from the action.
    TrueDetails,
    /// No more than a cap lands in a period, the status shows the exact sum, and the remainder can land.
    SpendingCaps,
    /// A final answer is on a quorum of disks, and no executor later denies the intent.
    DurableAnswers,
    /// A dry run or a read stores no outcome.
    NoSpuriousOutcome,
    /// A sender has heard from a quorum since the trigger.
    SilentMinority,
    /// A stopped executor neither sends nor contributes a vote. Once a majority has confirmed a stop, no executor
    /// sends. Once it is final, nothing lands.
    FinalStop,
    /// Every start and join that begins after a cluster document was applied ends with it, or with a successor.
    AppliedDocument,
    /// Without receipts, no executor would give a request a default pin before a landing that was answered.
    FreshPins,
    /// A recovered executor holds every landing through its followed slot, on which each refusal relies.
    GaplessScan,
    /// Before its checkpoint, each executor has every outcome, and all have the same rows.
    ExactExports,
    /// A group takes no call, vote, landing or epoch record of another.
    OwnKeys,
    /// No executor raises an alarm without cause.
    NoFalseAlarm,
    /// Once the faults end, every executor recovers, every call is answered and a new intent lands.
    Liveness,
    NoPanic,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub guarantee: Guarantee,
    pub description: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.guarantee, self.description)
    }
}

type Checker = fn(&History, IntentKey, &IntentHistory) -> Result<(), String>;

const CHECKERS: [(Guarantee, Checker); 13] = [
    (Guarantee::AtMostOnce, check_at_most_once),
    (Guarantee::QuorumMatch, check_quorum_match),
    (Guarantee::Deadline, check_deadline),
    (Guarantee::TrueAnswers, check_true_answers),
    (Guarantee::AgreedRefusal, check_agreed_refusal),
    (Guarantee::TrueDetails, check_outcome_details),
    (Guarantee::DurableAnswers, check_durable_answers),
    (Guarantee::NoSpuriousOutcome, check_spurious_outcome),
    (Guarantee::SilentMinority, check_silent_minority),
    (Guarantee::FinalStop, check_final_stop),
    (Guarantee::GaplessScan, check_scan_gaps),
    (Guarantee::ExactExports, check_exports),
    (Guarantee::NoFalseAlarm, check_alarms),
];

/// Returns the first violation of each safety guarantee.
pub fn check_history(history: &History) -> Vec<Violation> {
    // The other checkers expect a call for each intent.
    if let Err(description) = crate::groups::check_own_keys(history) {
        return vec![Violation { guarantee: Guarantee::OwnKeys, description }];
    }
    let find_violation = |&(guarantee, checker): &(Guarantee, Checker)| {
        history.intents.iter().find_map(|(&key, intent)| {
            Some(Violation { guarantee, description: format!("key={key}: {}", checker(history, key, intent).err()?) })
        })
    };
    let cap_error = check_cap(history).err();
    let cap_violation = cap_error.map(|description| Violation { guarantee: Guarantee::SpendingCaps, description });
    let document_error = crate::documents::check_applied_documents(history).err();
    let document_violation =
        document_error.map(|description| Violation { guarantee: Guarantee::AppliedDocument, description });
    let pin_violation =
        history.pins.error.clone().map(|description| Violation { guarantee: Guarantee::FreshPins, description });
    let violations = CHECKERS.iter().filter_map(find_violation);
    violations.chain(document_violation).chain(cap_violation).chain(pin_violation).collect()
}

fn check_at_most_once(history: &History, key: IntentKey, intent: &IntentHistory) -> Result<(), String> {
    let landings: Vec<_> = history.iter_landings(key).collect();
    if landings.len() > 1 {
        return Err(format!("landed more than once: {landings:?}"));
    }
    for (index, later) in intent.sends.iter().enumerate() {
        let can_land = |transaction| later.time_us < history.ledger.get_expiry_us(transaction);
        for earlier in intent.sends[..index].iter().filter(|earlier| earlier.transaction != later.transaction) {
            let has_landed = landings.iter().any(|landing| landing.transaction == earlier.transaction);
            if can_land(later.transaction) && (has_landed || can_land(earlier.transaction)) {
                return Err(format!("two versions could land: {earlier:?} and {later:?}"));
            }
        }
    }
    Ok(())
}

fn check_quorum_match(history: &History, _: IntentKey, intent: &IntentHistory) -> Result<(), String> {
    for send in &intent.sends {
        let digest = send.transaction.to_digest();
        let votes = || intent.votes.iter().filter(|vote| vote.digest == digest && vote.time_us <= send.time_us);
        let find_voters = |round| votes().filter(|vote| vote.round == round).map(|vote| vote.voter).collect();
        let voter_count = votes().map(|vote| ExecutorSet::len(find_voters(vote.round))).max().unwrap_or(0);
        if voter_count < history.quorum_size {
            return Err(format!("synced voter_count={voter_count} for {send:?}"));
        }
        let is_outvoted = send.transaction.is_price_wrong && history.corrupt_feed_executors.len() < history.quorum_size;
        if is_outvoted || send.transaction.build_defect != 0 {
            return Err(format!("a minority's wrong bytes were sent: {send:?}"));
        }
    }
    Ok(())
}

fn check_deadline(history: &History, _: IntentKey, intent: &IntentHistory) -> Result<(), String> {
    if intent.deadline_extension_ms > 0 && history.skewed.len() < history.quorum_size {
        return Err(format!("the SDK extended the deadline by {} ms", intent.deadline_extension_ms));
    }
    for send in &intent.sends {
        let calls = intent.calls.iter().filter(|call| {
            let is_earlier_trigger =
                !call.is_query && !call.request.flags.is_dry_run && call.started_us <= send.time_us;
            is_earlier_trigger && send.transaction.is_built_from(&call.request)
        });
        let deadline_ms = calls.map(|call| call.request.deadline_ms).max().ok_or(format!("no trigger for {send:?}"))?;
        let lateness_us = (EPOCH_US + send.time_us).saturating_sub(deadline_ms * MS);
        // A slewed executor notices the slew only with the next heartbeats, which a fault can hold back.
        if lateness_us > CLOCK_ERROR_US + history.slewed_us[send.executor] && history.skewed.len() < history.quorum_size
        {
            return Err(format!("lateness_us={lateness_us} for {send:?}"));
        }
    }
    Ok(())
}

fn check_true_answers(history: &History, key: IntentKey, intent: &IntentHistory) -> Result<(), String> {
    let landing = history.iter_landings(key).next();
    if landing.is_some() && !intent.refusal_holders.is_empty() {
        return Err(format!("executors={:?} stored a refusal of landing={landing:?}", intent.refusal_holders));
    }
    for (call, given) in intent.iter_answers() {
        let Answer::Final { outcome, is_conflict } = &given.answer else { continue };
        let is_true = match (outcome.status, landing) {
            (OutcomeStatus::Submitted { signature }, Some(landing)) => {
                let is_other_action = landing.transaction.action_number != call.request.body[1];
                (signature, outcome.get_block_time())
                    == (landing.transaction.to_signature(), history.ledger.get_block_time(landing.slot))
                    && history.ledger.get_finality_us(landing) <= given.time_us
                    && (outcome.details.execution.error, outcome.details.execution.solana_slot)
                        == (landing.execution.error, landing.execution.solana_slot)
                    && has_true_pin(intent, landing, outcome)
                    && (is_other_action || !is_conflict)
            }
            (OutcomeStatus::Submitted { .. }, None) => false,
            (OutcomeStatus::Refused { .. }, Some(_)) => false,
            (OutcomeStatus::Refused { .. }, None) => true,
        };
        if !is_true || outcome.key != key {
            return Err(format!("{given:?} contradicts landing={landing:?}"));
        }
    }
    Ok(())
}

/// A refusal is as durable in its members' acceptances as in its outcome.
fn is_answer_durable(history: &History, intent: &IntentHistory, given: &GivenAnswer) -> bool {
    let Answer::Final { outcome, .. } = &given.answer else { return true };
    let is_accepted = |value: &RefusalValue| {
        (outcome.status, outcome.get_block_time()) == (OutcomeStatus::Refused { reason: value.reason }, value.block)
    };
    let acceptances =
        intent.acceptances.iter().filter(|(_, time_us, value)| *time_us <= given.time_us && is_accepted(value));
    let acceptors: ExecutorSet = acceptances.map(|acceptance| acceptance.0).collect();
    (given.outcome_holders | acceptors).len() >= history.quorum_size
}

fn check_agreed_refusal(history: &History, _: IntentKey, intent: &IntentHistory) -> Result<(), String> {
    let answered = intent.iter_answers().filter_map(|(call, given)| match &given.answer {
        Answer::Final { outcome, .. } if outcome.get_signature().is_none() && !call.request.flags.is_dry_run => {
            Some(outcome)
        }
        _ => None,
    });
    let mut refusals = intent.stored_refusals.iter().chain(answered);
    let first = refusals.next();
    if let Some(refusal) =
        first.filter(|refusal| refusal.details.time_ms.map(u64::from) != Some(history.ledger.get_time_ms(refusal.slot)))
    {
        return Err(format!("the time is not that of the slot: {refusal:?}"));
    }
    match refusals.find(|&other| Some(other) != first) {
        Some(other) => Err(format!("refusals differ: {first:?} and {other:?}")),
        None => Ok(()),
    }
}

fn check_durable_answers(history: &History, _: IntentKey, intent: &IntentHistory) -> Result<(), String> {
    let answers = intent.iter_answers().filter(|(call, _)| !call.request.flags.is_dry_run);
    let finals = answers.clone().map(|(_, given)| given).filter(|given| matches!(given.answer, Answer::Final { .. }));
    if let Some(given) = finals.clone().find(|given| !is_answer_durable(history, intent, given)) {
        return Err(format!("too few disks hold {given:?}"));
    }
    let first_final_us = finals.map(|given| given.time_us).min().unwrap_or(u64::MAX);
    for (call, given) in answers.filter(|(_, given)| given.answer == Answer::Unknown) {
        if !call.is_query || call.started_us > first_final_us {
            return Err(format!("{given:?} after a final answer at time_us={first_final_us}"));
        }
    }
    Ok(())
}

fn check_spurious_outcome(_: &History, _: IntentKey, intent: &IntentHistory) -> Result<(), String> {
    let has_effect = intent.calls.iter().any(|call| !call.is_query && !call.request.flags.is_dry_run);
    if has_effect || intent.outcome_holders.is_empty() {
        return Ok(());
    }
    Err(format!("executors={:?} stored an outcome of a dry run or a read", intent.outcome_holders))
}

fn check_silent_minority(history: &History, _: IntentKey, intent: &IntentHistory) -> Result<(), String> {
    let triggered_us = intent.get_first_trigger_us().unwrap_or(u64::MAX);
    for send in &intent.sends {
        let contact_count = send.contact_times_us.iter().filter(|&&time_us| time_us >= triggered_us).count();
        if contact_count < history.quorum_size {
            return Err(format!("contact_count={contact_count} since the trigger for {send:?}"));
        }
    }
    Ok(())
}

fn check_scan_gaps(history: &History, key: IntentKey, intent: &IntentHistory) -> Result<(), String> {
    let gap = history.scan_gaps.iter().find(|gap| gap.1 == key && !intent.overlooked_by.contains(gap.0));
    gap.map_or(Ok(()), |(executor, _)| Err(format!("executor={executor} recovered without the landing")))
}

fn check_alarms(_: &History, _: IntentKey, intent: &IntentHistory) -> Result<(), String> {
    if !intent.foreign_at.is_empty() {
        return Err(format!("executors={:?} reported a foreign landing", intent.foreign_at));
    }
    match intent.reports.iter().find(|(_, event)| *event == Event::Contradiction) {
        Some((executor, _)) => Err(format!("contradiction at executor={executor}")),
        None => Ok(()),
    }
}
