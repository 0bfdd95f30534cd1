//! How long a single call waits, and what it has at the end.

use quorate_api::IntentStatus;
use quorate_api::proto::Provisional;
use quorate_protocol::PendingReason;
use serde::Deserialize;

/// The query parameters of the HTTP calls that wait for an intent.
#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Wait {
    pub wait_ms: Option<u32>,
    #[serde(default)]
    pub wait_for: WaitFor,
}

impl Wait {
    pub fn for_outcome(wait_ms: Option<u32>) -> Self {
        Self { wait_ms, wait_for: WaitFor::Final }
    }
}

/// The earliest news that ends the wait. A final answer always does.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum WaitFor {
    Signature,
    Confirmed,
    #[default]
    Final,
}

impl WaitFor {
    /// Returns the reason of the `pending` answer if `provisional` ends the wait.
    pub fn find_pending_reason(self, provisional: &Provisional) -> Option<PendingReason> {
        match (self, &provisional.confirmed) {
            (Self::Signature | Self::Confirmed, Some(_)) => Some(PendingReason::AwaitingFinality),
            (Self::Signature, None) => Some(PendingReason::InProgress),
            _ => None,
        }
    }
}

pub(crate) struct CallResult {
    pub status: IntentStatus,
    /// Only while `status` is pending.
    pub provisional: Option<Provisional>,
}
