//! Keeps a repair from erasing the evidence of a vote.
//!
//! A provisional replica does not show whether this executor has voted. The repair takes that from the executor's own log and
//! unfinished intents. If those lack it, the record names the executor as an unknown voter, so the audit does not count it as
//! a witness.

use std::collections::{BTreeMap, BTreeSet};

use quorate_types::{IntentKey, Outcome};
use quorate_wire::{Log, LogRecord, RequestSummary};

use crate::Host;

#[derive(Default)]
struct OwnRecords {
    outcome: Option<Outcome>,
    requests: Vec<RequestSummary>,
}

/// Prepares `replicas` to replace damaged records.
pub(crate) async fn restore_own_votes(host: &impl Host, replicas: &mut [Outcome]) {
    let keys = BTreeSet::from_iter(replicas.iter().filter(|replica| replica.is_provisional).map(|replica| replica.key));
    if keys.is_empty() {
        return;
    }
    let (mut own_records, cluster) = (read_own_records(host, &keys).await, host.get_cluster());
    let (own_index, first_witnessed_pin) =
        (cluster.get_own_index(), host.get_recovery_state().get_first_witnessed_pin());
    for replica in replicas.iter_mut().filter(|replica| replica.is_provisional) {
        let OwnRecords { outcome, requests } = own_records.remove(&replica.key).unwrap_or_default();
        let mut is_witness = false;
        if let Some(mut logged) = outcome.filter(|logged| logged.agrees_with(replica)) {
            // An outcome that an earlier process has logged may be a copy that followed the loss of a disk.
            is_witness = first_witnessed_pin <= logged.slot.saturating_sub(cluster.settings.lifetime_slots);
            logged.merge(replica);
            *replica = logged;
        }
        if replica.is_provisional {
            RequestSummary::complete_outcome(&requests, replica);
            let has_own_vote = replica.details.vote.is_some_and(|vote| usize::from(vote.voter) == own_index);
            if !has_own_vote && !is_witness {
                replica.details.unknown_voters.insert(own_index);
            }
        }
    }
}

async fn read_own_records(host: &impl Host, keys: &BTreeSet<IntentKey>) -> BTreeMap<IntentKey, OwnRecords> {
    // An intent that finishes meanwhile is in this list, in the log, or both.
    let intents = host.list_unfinished_intents().await;
    let mut own_records = BTreeMap::<_, OwnRecords>::new();
    for record in host.get_driver().read_log_records(keys).await {
        match record {
            LogRecord::Intent { terms, requests, .. } => {
                own_records.entry(terms.key).or_default().requests = requests.into_vec();
            }
            LogRecord::Outcome(outcome) => {
                _ = own_records.entry(outcome.key).or_default().outcome.get_or_insert(outcome)
            }
            LogRecord::PersistentState(_) | LogRecord::Spending(_) => {}
        }
    }
    for intent in intents.into_iter().filter(|intent| keys.contains(&intent.terms.key)) {
        own_records.entry(intent.terms.key).or_default().requests.extend(intent.requests);
    }
    own_records
}
