//! Runs an unsigned transaction on a node.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use quorate_types::ExecutionError;
use serde::Deserialize;
use serde_json::{Value, json};

use super::pool::NodePool;
use super::rpc::Contextual;
use crate::{LedgerError, Simulation};

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct SimulationJson {
    err: Value,
    units_consumed: Option<u64>,
    logs: Option<Vec<String>>,
}

pub(super) async fn simulate_transaction(pool: &NodePool, unsigned_bytes: &[u8]) -> Result<Simulation, LedgerError> {
    // A simulation rejects a blockhash in the last six blocks of its life, which a leader accepts.
    let options = json!({"encoding": "base64", "commitment": "confirmed", "replaceRecentBlockhash": true});
    let call = ("simulateTransaction", json!([BASE64_STANDARD.encode(unsigned_bytes), options]));
    let Contextual::<SimulationJson> { context, value } = pool.call_optional_method(call).await?;
    Ok(Simulation {
        error: (!value.err.is_null()).then(|| ExecutionError::from_json(&value.err)),
        compute_units: value.units_consumed.unwrap_or(0),
        logs: value.logs.unwrap_or_default(),
        solana_slot: context.slot,
    })
}
