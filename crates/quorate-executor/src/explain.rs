//! One intent's recent events, for `quorate explain`.

use quorate_config::ExecutorConfig;
use quorate_gateway::{ExplainedRequest, ExplainedVote, Explanation, Mismatch, TimelineEvent};
use quorate_types::{ExecutorSet, IntentKey, RequestHash};
use quorate_voting::{Event, OutcomeSource};

use crate::driver::ProcessDriver;
use crate::event_log::TimedEvent;

pub fn explain_intent(driver: &ProcessDriver, config: &ExecutorConfig, key: IntentKey) -> Explanation {
    let get_name = |index: u8| config.topology.get_executor_names()[usize::from(index)].clone();
    let get_names = |executors: ExecutorSet| executors.iter().map(|index| get_name(index as u8)).collect::<Vec<_>>();
    let format_hash = |request_hash: RequestHash| format!("{:016x}", request_hash.0);
    let describe_refusal = |reason| match driver.builder.find_refusal_detail(key, reason) {
        Some(detail) => format!("{reason}: {detail}"),
        None => reason.to_string(),
    };
    let mut explanation = Explanation::default();
    let event_log = &driver.event_logs[key.to_prefix().to_shard_index(driver.event_logs.len())];
    for TimedEvent { time_us, event, .. } in event_log.find_events(key) {
        let (event, detail) = match event {
            Event::RequestReceived { sender, request_hash, pinned_slot, deadline_ms } => {
                let request_hash = format_hash(request_hash);
                explanation.requests.push(ExplainedRequest { request_hash, pinned_slot, deadline_ms });
                let is_from_client = usize::from(sender) == config.get_own_index();
                (
                    "request_received",
                    format!("from {}", if is_from_client { "a client".to_owned() } else { get_name(sender) }),
                )
            }
            Event::VoteCounted { voter, round, excluded, member_count, request_hash, digest, .. } => {
                explanation.votes.push(ExplainedVote {
                    voter: get_name(voter),
                    round: round.into(),
                    request_hash: format_hash(request_hash),
                    digest: hex::encode(digest.0),
                    excluded: get_names(excluded),
                });
                let batch = if member_count > 1 { format!(", in a batch of {member_count}") } else { String::new() };
                ("voted", format!("{} in round {round}{batch}", get_name(voter)))
            }
            Event::SkipCounted { executor, round } => ("skipped", format!("{} in round {round}", get_name(executor))),
            Event::CloseCounted { executor, reason } => ("closed", format!("{}: {reason}", get_name(executor))),
            Event::Certified { round, voters } => {
                ("certified", format!("{} in round {round}", get_names(voters).join(", ")))
            }
            Event::Sent => ("sent", "to the ledger".to_owned()),
            Event::NotSent { cause } => ("not_sent", cause.to_owned()),
            Event::Finished { source, refusal, has_failed } => {
                let status = match refusal {
                    Some(reason) => format!("refused ({})", describe_refusal(reason)),
                    None if has_failed => "submitted and failed".to_owned(),
                    None => "submitted".to_owned(),
                };
                ("final", format!("{status}, from {}", describe_source(source)))
            }
            Event::Mismatch { executor, field } => {
                explanation.mismatches.push(Mismatch { executor: get_name(executor), field: field.to_owned() });
                ("mismatch", format!("{} differs in {field}", get_name(executor)))
            }
            Event::QuorumVoted { voters } => (
                "quorum_voted",
                format!("{} voted, but gave this executor no certificate", get_names(voters).join(", ")),
            ),
            Event::Outvoted => ("outvoted", "the bytes that landed differ from this executor's".to_owned()),
            Event::SplitVote => ("collision", "votes name different requests".to_owned()),
            Event::UnknownLanding { slot } => ("landed", format!("in slot {slot}, before any request was known")),
            Event::Contradiction => ("alarm", "a block or a peer contradicts the outcome".to_owned()),
        };
        explanation.timeline.push(TimelineEvent { time_us, event: event.to_owned(), detail });
    }
    if let Some(detail) = driver.ledger.get_solana().and_then(|solana| solana.find_rejection(key)) {
        // The connection keeps no time, and a rejection follows the first send within a round trip.
        let index = explanation.timeline.iter().position(|entry| entry.event == "sent").map_or(0, |index| index + 1);
        let time_us = explanation.timeline.get(index.saturating_sub(1)).map_or(0, |entry| entry.time_us);
        explanation.timeline.insert(index, TimelineEvent { time_us, event: "rejected".to_owned(), detail });
    }
    explanation
}

fn describe_source(source: OutcomeSource) -> &'static str {
    match source {
        OutcomeSource::Receipt => "the ledger's receipt",
        OutcomeSource::Block => "a block",
        OutcomeSource::Peer => "a peer",
        OutcomeSource::RefusalProof => "the proof that it never lands",
    }
}
