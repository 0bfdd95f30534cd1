//! One intent as all reachable executors know it: `quorate explain`.

use std::cmp::Reverse;
use std::fmt;

use quorate_api::proto::{ExplainedRequest, ExplainedVote, Explanation, Mismatch, StoredOutcome, TimelineEvent};
use quorate_types::IntentKey;
use serde::Serialize;

use super::{ExecutorFailure, call_all, format_optional, write_failures, write_table};
use quorate_client::ExecutorClient;

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct MergedExplanation {
    pub intent_id: String,
    pub intent_key: String,
    pub outcome: Option<StoredOutcome>,
    /// The executors that have stored the outcome.
    pub outcome_holders: Vec<String>,
    /// Executors that have stored another status or signature. Any entry is a violation of the guarantees.
    pub contradicting_executors: Vec<String>,
    pub requests: Vec<ExplainedRequest>,
    pub votes: Vec<MergedVote>,
    pub mismatches: Vec<MergedMismatch>,
    pub timeline: Vec<MergedEvent>,
    pub answered_by: Vec<String>,
    pub failures: Vec<ExecutorFailure>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct MergedVote {
    #[serde(flatten)]
    pub vote: ExplainedVote,
    pub seen_by: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct MergedMismatch {
    #[serde(flatten)]
    pub mismatch: Mismatch,
    pub reported_by: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct MergedEvent {
    pub executor: String,
    #[serde(flatten)]
    pub event: TimelineEvent,
}

/// Adds `reporter` to the group of `item`.
fn add_report<T: PartialEq>(groups: &mut Vec<(T, Vec<String>)>, item: T, reporter: &String) {
    match groups.iter_mut().find(|group| group.0 == item) {
        Some((_, reporters)) if reporters.contains(reporter) => {}
        Some((_, reporters)) => reporters.push(reporter.clone()),
        None => groups.push((item, vec![reporter.clone()])),
    }
}

impl MergedExplanation {
    pub async fn collect(executors: &[ExecutorClient], intent_id: &str) -> Self {
        let (explanations, failures) =
            call_all(executors, async |executor| executor.explain_intent(intent_id).await).await;
        Self { failures, ..Self::merge(intent_id, explanations) }
    }

    pub fn is_known(&self) -> bool {
        self.outcome.is_some() || !self.timeline.is_empty()
    }

    fn merge(intent_id: &str, explanations: Vec<Explanation>) -> Self {
        let intent_key = IntentKey::from_intent_id(intent_id).to_string();
        let mut merged = Self { intent_id: intent_id.to_owned(), intent_key, ..Self::default() };
        let (mut votes, mut mismatches) = (Vec::new(), Vec::new());
        for explanation in explanations {
            let executor = explanation.executor;
            explanation.votes.into_iter().for_each(|vote| add_report(&mut votes, vote, &executor));
            explanation.mismatches.into_iter().for_each(|mismatch| add_report(&mut mismatches, mismatch, &executor));
            explanation.requests.into_iter().for_each(|request| merged.add_request(request));
            let events =
                explanation.timeline.into_iter().map(|event| MergedEvent { executor: executor.clone(), event });
            merged.timeline.extend(events);
            if let Some(outcome) = explanation.outcome {
                merged.add_outcome(outcome, &executor);
            }
            merged.answered_by.push(executor);
        }
        merged.votes = votes.into_iter().map(|(vote, seen_by)| MergedVote { vote, seen_by }).collect();
        merged.votes.sort_by_key(|merged| (merged.vote.round, merged.vote.voter.clone()));
        // Both sides of a mismatch may name the other. The side that is in the certificate did not diverge.
        let voters = merged.outcome.as_ref().map(|outcome| &outcome.voters[..]).unwrap_or_default();
        mismatches.retain(|(mismatch, _)| !voters.contains(&mismatch.executor));
        mismatches.sort_by_key(|(_, reporters)| Reverse(reporters.len()));
        merged.mismatches =
            mismatches.into_iter().map(|(mismatch, reported_by)| MergedMismatch { mismatch, reported_by }).collect();
        merged.timeline.sort_by_key(|merged| merged.event.time_us);
        merged
    }

    fn add_request(&mut self, request: ExplainedRequest) {
        match self.requests.iter_mut().find(|known| known.request_hash == request.request_hash) {
            Some(known) => known.deadline_ms = known.deadline_ms.min(request.deadline_ms),
            None => self.requests.push(request),
        }
    }

    fn add_outcome(&mut self, outcome: StoredOutcome, executor: &str) {
        let known = self.outcome.get_or_insert_with(|| outcome.clone());
        if (&known.status, &known.signature) != (&outcome.status, &outcome.signature) {
            return self.contradicting_executors.push(executor.to_owned());
        }
        // An executor that knows a landing only from a block lacks the voters.
        if known.voters.is_empty() {
            *known = outcome;
        }
        self.outcome_holders.push(executor.to_owned());
    }

    fn list_summary_rows(&self) -> Vec<String> {
        let mut rows = vec![format!("key\t{}", self.intent_key)];
        if let Some(outcome) = &self.outcome {
            let join = |names: &[String]| (!names.is_empty()).then(|| names.join(", "));
            let fields = [
                ("reason", outcome.reason.clone()),
                ("execution error", outcome.execution_error.clone()),
                ("signature", outcome.signature.clone()),
                ("pinned slot", outcome.pinned_slot.map(|slot| slot.to_string())),
                ("slot", outcome.slot.map(|slot| slot.to_string())),
                ("voters", join(&outcome.voters)),
                ("stored by", join(&self.outcome_holders)),
                ("CONTRADICTED BY", join(&self.contradicting_executors)),
            ];
            rows.extend(fields.into_iter().filter_map(|(name, value)| Some(format!("{name}\t{}", value?))));
        }
        rows
    }
}

impl fmt::Display for MergedExplanation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let status = match &self.outcome {
            Some(outcome) if outcome.has_failed => "landed and FAILED",
            Some(outcome) => &outcome.status,
            None if self.is_known() => "no outcome yet",
            None => "no executor that answered has a record",
        };
        write!(formatter, "intent {:?}: {status}", self.intent_id)?;
        write_table(formatter, "FIELD\tVALUE", self.list_summary_rows().into_iter())?;

        let start_us = self.timeline.first().map_or(0, |first| first.event.time_us);
        let format_time = |time_us: u64| format!("{:+.1} ms", (time_us as f64 - start_us as f64) / 1e3);
        let requests = self.requests.iter().map(|ExplainedRequest { request_hash, pinned_slot, deadline_ms }| {
            format!("{request_hash}\t{pinned_slot}\t{}", format_time(deadline_ms * 1_000))
        });
        write_table(formatter, "REQUEST\tPINNED SLOT\tDEADLINE", requests)?;
        let votes = self.votes.iter().map(|MergedVote { vote, .. }| {
            let ExplainedVote { voter, round, request_hash, digest, excluded } = vote;
            let excluded = format_optional((!excluded.is_empty()).then(|| excluded.join(", ")));
            format!("{voter}\t{round}\t{request_hash}\t{digest}\t{excluded}")
        });
        write_table(formatter, "VOTER\tROUND\tREQUEST\tDIGEST\tEXCLUDES", votes)?;
        let mismatches = self.mismatches.iter().map(|MergedMismatch { mismatch, reported_by }| {
            format!("{}\t{}\t{}", mismatch.executor, mismatch.field, reported_by.join(", "))
        });
        write_table(formatter, "DIVERGENT\tFIRST DIFFERENCE\tREPORTED BY", mismatches)?;
        let events = self.timeline.iter().map(|MergedEvent { executor, event }| {
            format!(
                "{}\t{executor}\t{}\t{}",
                format_time(event.time_us),
                event.event,
                format_optional(Some(&event.detail).filter(|detail| !detail.is_empty()))
            )
        });
        write_table(formatter, "TIME\tEXECUTOR\tEVENT\tDETAIL", events)?;
        write_failures(formatter, &self.failures)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_view(executor: &str, time_us: u64, differing: &[&str], outcome: Option<StoredOutcome>) -> Explanation {
        Explanation {
            executor: executor.into(),
            requests: vec![ExplainedRequest { request_hash: "aa".into(), deadline_ms: time_us, ..Default::default() }],
            votes: vec![ExplainedVote { voter: "a".into(), digest: "01".into(), ..Default::default() }],
            mismatches: differing
                .iter()
                .map(|&name| Mismatch { executor: name.into(), field: "prices".into() })
                .collect(),
            timeline: vec![TimelineEvent { time_us, event: "voted".into(), detail: String::new() }],
            outcome,
            ..Default::default()
        }
    }

    fn create_outcome(signature: &str, voters: &[&str]) -> Option<StoredOutcome> {
        let voters = voters.iter().map(|&name| name.into()).collect();
        Some(StoredOutcome {
            status: "submitted".into(),
            signature: Some(signature.into()),
            voters,
            ..Default::default()
        })
    }

    #[test]
    fn merge_blames_the_outvoted_executor_and_keeps_the_fullest_outcome() {
        let views = vec![
            create_view("c", 3_000, &["a", "b"], create_outcome("x", &[])),
            create_view("a", 1_000, &["c", "c"], create_outcome("x", &["a", "b"])),
            create_view("b", 2_000, &["c"], None),
        ];
        let merged = MergedExplanation::merge("id\u{1b}[2J", views);
        assert_eq!(merged.outcome, create_outcome("x", &["a", "b"]));
        assert_eq!((merged.requests.len(), merged.requests[0].deadline_ms, merged.votes.len()), (1, 1_000, 1));
        assert_eq!(merged.timeline.iter().map(|event| &event.executor).collect::<Vec<_>>(), ["a", "b", "c"]);
        let mismatch = Mismatch { executor: "c".into(), field: "prices".into() };
        assert_eq!(merged.mismatches, [MergedMismatch { mismatch, reported_by: vec!["a".into(), "b".into()] }]);
        assert!(merged.to_string().starts_with(r#"intent "id\u{1b}[2J": submitted"#));
    }

    #[test]
    fn merge_reports_a_contradiction() {
        let views =
            [("a", "x"), ("b", "y")].map(|(name, signature)| create_view(name, 0, &[], create_outcome(signature, &[])));
        assert_eq!(MergedExplanation::merge("id", views.into()).contradicting_executors, ["b"]);
    }
}
