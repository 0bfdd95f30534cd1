//! The requests of the intents that the log left unfinished. Recovery copies outcomes into the store without the shards,
//! so it completes those outcomes here.

use std::collections::BTreeMap;

use quorate_rules::IntentKind;
use quorate_types::{IntentKey, Outcome};
use quorate_wire::UnfinishedIntent;

#[derive(Default)]
pub(super) struct LoggedRequests {
    by_intent: BTreeMap<IntentKey, UnfinishedIntent>,
}

impl LoggedRequests {
    pub fn new(unfinished: &[UnfinishedIntent]) -> Self {
        let intents = unfinished.iter().filter(|intent| intent.terms.kind != IntentKind::DryRun);
        Self { by_intent: intents.map(|intent| (intent.terms.key, intent.clone())).collect() }
    }

    /// Completes the copy of a peer that may know the landing from its block alone.
    pub fn complete_outcome(&self, outcome: &mut Outcome) {
        let mut requests = self.by_intent.get(&outcome.key).into_iter().flat_map(|intent| &intent.requests);
        if let Some(request) = requests.find(|request| request.has_landed(outcome)) {
            request.complete_outcome(outcome);
        }
    }
}
