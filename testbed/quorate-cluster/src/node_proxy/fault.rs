//! The ways in which a Solana node can misbehave.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

const MAX_DELAY_MS: f64 = 600_000.0;
const MAX_BLOCK_MEGABYTES: f64 = 64.0;

/// The variants and their fields are named as the arguments of `quorate fault`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", deny_unknown_fields)]
pub enum NodeFault {
    /// Holds each request, or each one with a call of `method`.
    #[serde(rename = "node_delay")]
    Delay { delay_ms: f64, method: Option<String> },
    /// Fails requests in turn with HTTP 503, with a JSON-RPC error and with half a response.
    #[serde(rename = "node_errors")]
    Errors { loss_percent: f64, method: Option<String> },
    /// Answers HTTP 429 above a rate of calls, with a burst of one second.
    #[serde(rename = "node_throttle")]
    Throttle { requests_per_s: f64 },
    /// Lacks every block that exists when the fault is applied, as after a start from a snapshot.
    #[serde(rename = "node_truncate")]
    Truncate {},
    /// Shows the state of `delay_ms` ago, as while its replay is behind.
    #[serde(rename = "node_trail")]
    Trail { delay_ms: f64 },
    /// Leaves the transactions with an intent address out of its blocks.
    #[serde(rename = "node_omit")]
    Omit {},
    /// Adds strangers' transactions to each block, among them one without metadata and one of a later version.
    #[serde(rename = "node_pad")]
    Pad { megabytes: f64 },
    /// Closes every connection to its Geyser plugin.
    #[serde(rename = "node_cut_stream")]
    CutStream {},
}

impl NodeFault {
    pub const NAMES: [&'static str; 8] = [
        "node_delay",
        "node_errors",
        "node_throttle",
        "node_truncate",
        "node_trail",
        "node_omit",
        "node_pad",
        "node_cut_stream",
    ];

    pub fn validate(&self) -> Result<()> {
        let (key, value, maximum) = match *self {
            Self::Delay { delay_ms, .. } | Self::Trail { delay_ms } => ("delay_ms", delay_ms, MAX_DELAY_MS),
            Self::Errors { loss_percent, .. } => ("loss_percent", loss_percent, 100.0),
            Self::Throttle { requests_per_s } => ("requests_per_s", requests_per_s, 1e6),
            Self::Pad { megabytes } => ("megabytes", megabytes, MAX_BLOCK_MEGABYTES),
            Self::Truncate {} | Self::Omit {} | Self::CutStream {} => return Ok(()),
        };
        ensure!(
            (0.0..=maximum).contains(&value),
            "invalid fault: {key}={value}, expected a number from 0 to {maximum}"
        );
        Ok(())
    }
}
