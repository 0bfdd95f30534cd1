//! Polls the node for its newest blocks. Everything else in the connection waits for this poll instead of its own.

use std::time::{Duration, Instant};

use quorate_types::Slot;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::watch;

use super::rpc::{Node, create_error};
use crate::LedgerError;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The node counts as unreachable if a poll takes longer.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);

/// The Solana slot and the height of one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub(super) struct Position {
    #[serde(rename = "absoluteSlot")]
    pub solana_slot: Slot,
    #[serde(rename = "blockHeight")]
    pub height: Slot,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Tip {
    pub processed: Position,
    pub confirmed: Position,
    pub finalized: Position,
    pub round_trip: Duration,
}

#[derive(Clone, Debug)]
pub(super) enum Poll {
    NotStarted,
    Available(Tip),
    Unavailable(String),
    Unusable(String),
}

#[derive(Clone)]
pub(super) struct TipReceiver(watch::Receiver<Poll>);

impl TipReceiver {
    /// Starts polling on the current runtime.
    pub fn start(node: Node) -> Self {
        let (sender, receiver) = watch::channel(Poll::NotStarted);
        tokio::spawn(async move {
            // A cold start relies on the first height, so that must come from a node that has caught up. Later lag only
            // delays this executor.
            let mut needs_health = true;
            loop {
                let result = tokio::time::timeout(POLL_TIMEOUT, read_tip(&node, needs_health)).await;
                needs_health &= !matches!(result, Ok(Ok(_)));
                sender.send_replace(match result {
                    Ok(Ok(tip)) => Poll::Available(tip),
                    Ok(Err(LedgerError::Unusable(cause))) => Poll::Unusable(cause),
                    Ok(Err(error)) => Poll::Unavailable(error.to_string()),
                    Err(_) => Poll::Unavailable(format!("no reply within {POLL_TIMEOUT:?}")),
                });
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        });
        Self(receiver)
    }

    /// Returns the result of the newest poll that this receiver has not seen.
    pub async fn receive_tip(&mut self) -> Result<Tip, LedgerError> {
        loop {
            self.0.changed().await.map_err(|_| create_error("the connection is closed"))?;
            return match &*self.0.borrow_and_update() {
                Poll::NotStarted => continue,
                Poll::Available(tip) => Ok(*tip),
                Poll::Unavailable(cause) => Err(create_error(cause)),
                Poll::Unusable(cause) => Err(LedgerError::Unusable(cause.clone())),
            };
        }
    }

    /// Returns the first tip that satisfies `is_match`, or the first failure of a poll.
    pub async fn wait_for_tip(&mut self, is_match: impl Fn(&Tip) -> bool) -> Result<Tip, LedgerError> {
        self.0.mark_changed();
        loop {
            let tip = self.receive_tip().await?;
            if is_match(&tip) {
                return Ok(tip);
            }
        }
    }
}

async fn read_tip(node: &Node, needs_health: bool) -> Result<Tip, LedgerError> {
    let create_call = |commitment: &str| ("getEpochInfo", json!([{"commitment": commitment}]));
    let calls =
        [("getHealth", json!([])), create_call("processed"), create_call("confirmed"), create_call("finalized")];
    let sent_at = Instant::now();
    let [health, processed, confirmed, finalized] = node.call_batch(calls).await?;
    if needs_health {
        health.parse_result::<String>()?;
    }
    Ok(Tip {
        processed: processed.parse_result()?,
        confirmed: confirmed.parse_result()?,
        finalized: finalized.parse_result()?,
        round_trip: sent_at.elapsed(),
    })
}
