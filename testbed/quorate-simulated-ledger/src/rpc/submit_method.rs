//! `sendTransaction`. It takes the same path as a datagram, and answers once the verdict is durable.

use base64::prelude::{BASE64_STANDARD, Engine};
use quorate_ledger::{RejectionCause, Verdict, get_unix_time_ns};
use quorate_transaction::{MAX_TRANSACTION_BYTES, MAX_VERSION_1_BYTES, parse_transaction};
use serde_json::json;
use tokio::sync::oneshot;

use super::RpcResult;
use super::error::{self, RpcError};
use super::parameters::{Encoding, Parameters, format_base58};
use crate::ArrivalTime;
use crate::ledger::LedgerView;
use crate::pipeline::{Batch, BatchSender, ReplyTarget};
use crate::store::RPC_SENDER_INDEX;

/// The base58 length of the largest transaction before version 1. Decoding base58 takes quadratic time.
const MAX_BASE58_LENGTH: usize = 1683;

pub async fn send_transaction(view: &LedgerView, batch_sender: &BatchSender, parameters: &Parameters) -> RpcResult {
    let arrived_at_ns = get_unix_time_ns();
    let (text, options) = (parameters.parse_value::<String>(0, "transaction")?, parameters.parse_options(1)?);
    options.get_context_slot(view)?;
    let bytes = decode_transaction(&text, options.encoding.unwrap_or(Encoding::Base58))?;

    let (verdict_sender, verdict_receiver) = oneshot::channel();
    let mut batch = Batch::default();
    batch.push_submission(
        &bytes,
        ArrivalTime { arrived_at_ns, send_stall_us: 0 },
        RPC_SENDER_INDEX,
        ReplyTarget::Rpc(verdict_sender),
    );
    tokio::task::block_in_place(|| batch_sender.send_batch(batch));
    let verdict = verdict_receiver.await.map_err(|_| RpcError::new(error::NODE_UNHEALTHY, "Node is unhealthy"))?;

    let transaction = parse_transaction(&bytes)
        .map_err(|error| RpcError::new(error::INVALID_PARAMETERS, format!("invalid transaction: {error}")))?;
    let (code, description) = match verdict {
        Verdict::Rejected(RejectionCause::Malformed | RejectionCause::TooLarge) => {
            return Err(RpcError::new(error::INVALID_PARAMETERS, "invalid transaction"));
        }
        _ if verdict.is_accepted()
            || verdict == Verdict::Rejected(RejectionCause::BlockAbandoned)
            || options.skip_preflight == Some(true) =>
        {
            return Ok(json!(format_base58(transaction.signature.0)).to_string());
        }
        Verdict::Rejected(RejectionCause::BlockhashNotFound) => ("BlockhashNotFound", "Blockhash not found"),
        Verdict::Rejected(RejectionCause::InvalidSignature) => {
            ("SignatureFailure", "Transaction did not pass signature verification")
        }
        _ => ("AlreadyProcessed", "This transaction has already been processed"),
    };
    let data = json!({"err": code, "logs": [], "accounts": null, "unitsConsumed": 0, "returnData": null});
    Err(RpcError::new(error::PREFLIGHT_FAILURE, format!("Transaction simulation failed: {description}"))
        .with_data(data))
}

fn decode_transaction(text: &str, encoding: Encoding) -> Result<Vec<u8>, RpcError> {
    let (max_length, max_bytes) = match encoding {
        Encoding::Base64 => (MAX_VERSION_1_BYTES.div_ceil(3) * 4, MAX_VERSION_1_BYTES),
        _ => (MAX_BASE58_LENGTH, MAX_TRANSACTION_BYTES),
    };
    if text.len() > max_length {
        return Err(RpcError::from_invalid_parameter(format_args!(
            "transaction too large: {} bytes (max: encoded/raw {max_length}/{max_bytes})",
            text.len()
        )));
    }
    match encoding {
        Encoding::Binary | Encoding::Base58 => bs58::decode(text).into_vec().map_err(|error| error.to_string()),
        Encoding::Base64 => BASE64_STANDARD.decode(text).map_err(|error| error.to_string()),
        _ => Err("the encoding must be base58 or base64".to_owned()),
    }
    .map_err(|detail| RpcError::from_invalid_parameter(format_args!("transaction: {detail}")))
}
