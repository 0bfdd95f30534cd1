//! The requests of the intents that the log left unfinished. A start and its gap store outcomes without the shards, so
//! those outcomes are completed here.

use std::collections::BTreeMap;

use quorate_rules::IntentKind;
use quorate_types::{IntentKey, Outcome};
use quorate_wire::{RequestSummary, UnfinishedIntent};

#[derive(Default)]
pub(crate) struct LoggedRequests(BTreeMap<IntentKey, Vec<RequestSummary>>);

impl LoggedRequests {
    pub fn new(unfinished: &[UnfinishedIntent]) -> Self {
        let intents = unfinished.iter().filter(|intent| intent.terms.kind != IntentKind::DryRun);
        Self(intents.map(|intent| (intent.terms.key, intent.requests.clone())).collect())
    }

    /// Completes the replicas of a peer that may know a landing from its block alone.
    pub fn complete_outcomes(&self, outcomes: &mut [Outcome]) {
        for outcome in outcomes.iter_mut().filter(|outcome| outcome.is_provisional) {
            if let Some(requests) = self.0.get(&outcome.key) {
                RequestSummary::complete_outcome(requests, outcome);
            }
        }
    }
}
