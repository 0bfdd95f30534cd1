//! The health of a cluster: `quorate status`.

use std::fmt;

use quorate_api::proto::ExecutorStatus;
use serde::Serialize;

use super::{ExecutorFailure, call_all, format_optional, write_failures, write_table};
use quorate_client::ExecutorClient;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ClusterStatus {
    /// At least one executor is ready, and has a quorum in which no executor is stopped.
    pub is_serving: bool,
    /// The largest margin that a ready executor reports: how many more executors may fail.
    pub quorum_margin: Option<i32>,
    pub executors: Vec<ExecutorStatus>,
    pub failures: Vec<ExecutorFailure>,
}

impl ClusterStatus {
    pub async fn collect(executors: &[ExecutorClient]) -> Self {
        let (executors, failures) = call_all(executors, ExecutorClient::get_status).await;
        let ready = executors.iter().filter(|status| status.is_ready);
        // A stopped executor is healthy to its peers, but casts no vote.
        let is_stopped = |name: &str| executors.iter().any(|status| status.name == name && status.is_stopped);
        let has_voting_quorum = |status: &ExecutorStatus| {
            let stopped_peers = status.peers.iter().filter(|peer| peer.health == "active" && is_stopped(&peer.name));
            status.has_quorum && !status.is_stopped && status.quorum_margin >= stopped_peers.count() as i32
        };
        Self {
            is_serving: ready.clone().any(has_voting_quorum),
            quorum_margin: ready.map(|status| status.quorum_margin).max(),
            executors,
            failures,
        }
    }
}

fn format_milliseconds(value_ms: Option<f64>) -> String {
    // Adding zero turns a negative zero into zero.
    format_optional(value_ms.map(|value_ms| format!("{:.1} ms", (value_ms * 10.0).round() / 10.0 + 0.0)))
}

impl fmt::Display for ClusterStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (answer_count, total_count) = (self.executors.len(), self.executors.len() + self.failures.len());
        let verdict = if self.is_serving { "serving" } else { "NOT SERVING" };
        let margin = format_optional(self.quorum_margin);
        write!(formatter, "{verdict}: {answer_count} of {total_count} executors answered, quorum margin {margin}")?;

        let newest_slot = self.executors.iter().map(|status| status.newest_slot).max().unwrap_or(0);
        let executor_rows = self.executors.iter().map(|status| {
            let cells = [
                status.name.clone(),
                if status.is_stopped { "stopped".to_owned() } else { status.state.clone() },
                status.version.clone(),
                status.quorum_margin.to_string(),
                status.newest_slot.to_string(),
                (newest_slot - status.newest_slot).to_string(),
                format_milliseconds(status.clock_offset_ms),
                format_milliseconds(status.ledger_round_trip_ms),
                status.open_intent_count.to_string(),
                status.submitted_count.to_string(),
                status.refusal_counts.values().sum::<u64>().to_string(),
                status.outvoted_count.to_string(),
                status.alarm_count.to_string(),
            ];
            cells.join("\t")
        });
        let header =
            "EXECUTOR\tSTATE\tVERSION\tMARGIN\tSLOT\tLAG\tCLOCK\tLEDGER\tOPEN\tSUBMITTED\tREFUSED\tOUTVOTED\tALARMS";
        write_table(formatter, header, executor_rows)?;

        let links = self.executors.iter().flat_map(|status| status.peers.iter().map(move |peer| (status, peer)));
        let peer_rows = links.map(|(status, peer)| {
            let field = peer.last_mismatch_field.as_ref().map(|field| format!(" (last in {field})"));
            let cells = [
                status.name.clone(),
                peer.name.clone(),
                peer.health.clone(),
                format_milliseconds(peer.round_trip_ms),
                format_milliseconds(peer.clock_offset_ms),
                format_optional(peer.slot_lag),
                format!("{}{}", peer.mismatch_count, field.unwrap_or_default()),
                format_optional(peer.handshake_error.as_ref()),
            ];
            cells.join("\t")
        });
        write_table(
            formatter,
            "EXECUTOR\tPEER\tHEALTH\tROUND TRIP\tCLOCK\tLAG\tMISMATCHES\tHANDSHAKE ERROR",
            peer_rows,
        )?;
        write_failures(formatter, &self.failures)
    }
}
