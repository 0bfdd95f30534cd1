//! The methods that read landed transactions. They block on the disk.

use quorate_transaction::{Address, decode_intent_address, parse_transaction};
use quorate_types::{Signature, Slot};
use serde_json::{Value, json};

use super::RpcResult;
use super::error::{self, RpcError};
use super::parameters::{Options, Parameters, TransactionDetails, decode_base58, format_base58, format_with_context};
use super::transaction_json::{format_execution_status, format_memos, format_transaction, has_address};
use crate::ledger::LedgerView;
use crate::store::{BodyReader, LandedTransaction};

const MAX_STATUS_COUNT: usize = 256;
const MAX_SIGNATURE_COUNT: usize = 1000;
/// How far `getSignatureStatuses` looks back without `searchTransactionHistory`.
const STATUS_CACHE_SLOTS: u64 = 300;

pub fn get_signature_statuses(view: &LedgerView, parameters: &Parameters) -> RpcResult {
    let signatures: Vec<_> =
        parameters.parse_base58_list("signatures", MAX_STATUS_COUNT)?.into_iter().map(Signature).collect();
    let options = parameters.parse_options(1)?;
    options.get_context_slot(view)?;
    let newest_height = view.history.get_newest_slot();
    let slot_count = if options.search_transaction_history == Some(true) { u64::MAX } else { STATUS_CACHE_SLOTS };
    let chain = &view.genesis.chain;
    let format_status = |(signature, landed): (&Signature, Option<LandedTransaction>)| {
        let (height, slot) = match landed {
            Some(landed) => (landed.slot, chain.to_solana_slot(landed.slot)),
            None if view.abandoned_block.lock().contains(signature) => {
                (newest_height + 1, chain.to_solana_slot(newest_height) + 1)
            }
            None => return Value::Null,
        };
        let confirmations =
            (height > chain.get_final_height(newest_height)).then(|| (newest_height + 1).saturating_sub(height));
        let error = chain.find_error_json(signature);
        json!({
            "slot": slot,
            "confirmations": confirmations,
            "err": error,
            "status": format_execution_status(error.as_ref()),
            "confirmationStatus": get_confirmation_status(view, height, newest_height),
        })
    };
    let transactions = view.history.find_transactions(&signatures, slot_count)?;
    Ok(format_with_context(view, newest_height, signatures.iter().zip(transactions).map(format_status).collect()))
}

fn get_confirmation_status(view: &LedgerView, height: Slot, newest_height: Slot) -> &'static str {
    match height {
        _ if height <= view.genesis.chain.get_final_height(newest_height) => "finalized",
        _ if height <= newest_height => "confirmed",
        _ => "processed",
    }
}

pub fn get_transaction(view: &LedgerView, parameters: &Parameters) -> RpcResult {
    let (signature, options) = (Signature(parameters.parse_base58("signature")?), parameters.parse_options(1)?);
    let newest_slot = options.get_history_slot(view)?;
    let Some(landed) = find_transaction(view, signature)?.filter(|landed| landed.slot <= newest_slot) else {
        return Ok(Value::Null.to_string());
    };
    let mut bodies = view.history.open_bodies(landed.slot)?;
    let body = bodies.read_body(landed.ordinal, landed.arrival.digest).ok_or_else(|| {
        let message = format!(
            "Transaction history is not available from this node: the body from slot {} is not retained",
            landed.slot
        );
        RpcError::new(error::HISTORY_NOT_AVAILABLE, message)
    })?;
    let mut result = format_transaction(view, body, landed.slot, &options)?;
    result["slot"] = view.genesis.chain.to_solana_slot(landed.slot).into();
    result["blockTime"] = read_block_time(view, landed.slot)?.into();
    Ok(result.to_string())
}

pub fn get_block(view: &LedgerView, parameters: &Parameters) -> RpcResult {
    let (solana_slot, options): (Slot, _) = (parameters.parse_value(0, "slot")?, parameters.parse_options(1)?);
    let (chain, newest_height) = (&view.genesis.chain, options.get_history_slot(view)?);
    let slot = chain.find_height(solana_slot, newest_height + 1);
    if slot > newest_height {
        return Err(RpcError::new(error::BLOCK_NOT_AVAILABLE, format!("Block not available for slot {solana_slot}")));
    }
    if chain.to_solana_slot(slot) != solana_slot {
        let message = format!("Slot {solana_slot} was skipped, or missing due to ledger jump to recent snapshot");
        return Err(RpcError::new(error::SLOT_SKIPPED, message));
    }
    let previous_blockhash = slot.checked_sub(1).map(|slot| view.market.get_blockhash(slot)).unwrap_or_default();
    let mut block = json!({
        "blockhash": view.market.get_blockhash(slot).to_string(),
        "previousBlockhash": previous_blockhash.to_string(),
        "parentSlot": chain.to_solana_slot(slot.saturating_sub(1)),
        "blockHeight": slot,
        "blockTime": read_block_time(view, slot)?,
    });
    if options.rewards != Some(false) {
        block["rewards"] = json!([]);
    }
    match options.transaction_details.unwrap_or_default() {
        TransactionDetails::None => Ok(block.to_string()),
        TransactionDetails::Signatures => {
            let transactions = view.history.read_block(slot)?;
            block["signatures"] = transactions.iter().map(|landed| format_base58(landed.arrival.signature.0)).collect();
            Ok(block.to_string())
        }
        TransactionDetails::Full | TransactionDetails::Accounts => {
            let mut text = block.to_string();
            text.pop();
            text += r#","transactions":["#;
            append_transactions(view, slot, &options, &mut text)?;
            Ok(text + "]}")
        }
    }
}

fn append_transactions(view: &LedgerView, slot: Slot, options: &Options, text: &mut String) -> Result<(), RpcError> {
    let mut bodies = view.history.open_bodies(slot)?;
    for (index, landed) in view.history.read_block(slot)?.iter().enumerate() {
        let body = bodies.read_body(landed.ordinal, landed.arrival.digest).ok_or_else(|| {
            let message = format!("Block {slot} cleaned up, only its signatures exist on this node");
            RpcError::new(error::BLOCK_CLEANED_UP, message)
        })?;
        if index > 0 {
            text.push(',');
        }
        *text += &format_transaction(view, body, slot, options)?.to_string();
    }
    Ok(())
}

/// Scans blocks, newest first. The log names each fee payer and intent address; other addresses are found only in
/// retained bodies.
pub fn get_signatures_for_address(view: &LedgerView, parameters: &Parameters) -> RpcResult {
    let (address, options) =
        (Address::new_from_array(parameters.parse_base58("address")?), parameters.parse_options(1)?);
    let newest_slot = options.get_history_slot(view)?;
    let limit = options.limit.unwrap_or(MAX_SIGNATURE_COUNT);
    if !(1..=MAX_SIGNATURE_COUNT).contains(&limit) {
        return Err(RpcError::new(error::INVALID_PARAMETERS, format!("Invalid limit; max {MAX_SIGNATURE_COUNT}")));
    }
    let index = view.history.get_index();
    let start_ordinal = find_filter_ordinal(view, "until", &options.until)?.map_or(0, |ordinal| ordinal + 1);
    let mut end_ordinal = index.read_entry(newest_slot)?.transaction_count;
    end_ordinal = end_ordinal.min(find_filter_ordinal(view, "before", &options.before)?.unwrap_or(u64::MAX));

    let mut bodies = view.history.open_bodies(newest_slot)?;
    let mut results = Vec::new();
    while start_ordinal < end_ordinal && results.len() < limit {
        let slot = index.find_slot(end_ordinal - 1, 0..newest_slot + 1)?;
        let (transactions, block_time) = (view.history.read_block(slot)?, read_block_time(view, slot)?);
        let matches = transactions.iter().enumerate().rev().filter_map(|(transaction_index, landed)| {
            (start_ordinal..end_ordinal).contains(&landed.ordinal).then_some(())?;
            Some(json!({
                "memo": find_memo_if_involved(view, &mut bodies, landed, &address)?,
                "signature": format_base58(landed.arrival.signature.0),
                "slot": view.genesis.chain.to_solana_slot(slot),
                "err": view.genesis.chain.find_error_json(&landed.arrival.signature),
                "blockTime": block_time,
                "confirmationStatus": get_confirmation_status(view, slot, view.history.get_newest_slot()),
                "transactionIndex": transaction_index,
            }))
        });
        let remaining_count = limit - results.len();
        results.extend(matches.take(remaining_count));
        end_ordinal = index.read_previous_entry(slot)?.transaction_count;
    }
    Ok(Value::Array(results).to_string())
}

/// Returns the `memo` field of `landed` if the transaction names `address`.
fn find_memo_if_involved(
    view: &LedgerView,
    bodies: &mut BodyReader,
    landed: &LandedTransaction,
    address: &Address,
) -> Option<Option<String>> {
    let (arrival, intent_key) = (&landed.arrival, decode_intent_address(address));
    if intent_key.is_some() && intent_key != arrival.intent_key {
        return None;
    }
    let is_in_log = intent_key.is_some() || arrival.fee_payer == *address;
    match bodies.read_body(landed.ordinal, arrival.digest).and_then(|body| parse_transaction(body).ok()) {
        Some(transaction) => (is_in_log || has_address(&view.market, &transaction, landed.slot, address))
            .then(|| format_memos(&transaction)),
        None => is_in_log.then_some(None),
    }
}

fn find_transaction(view: &LedgerView, signature: Signature) -> Result<Option<LandedTransaction>, RpcError> {
    Ok(view.history.find_transactions(&[signature], u64::MAX)?.remove(0))
}

fn find_filter_ordinal(view: &LedgerView, name: &str, text: &Option<String>) -> Result<Option<u64>, RpcError> {
    let Some(text) = text else { return Ok(None) };
    match find_transaction(view, Signature(decode_base58(name, text)?))? {
        Some(landed) => Ok(Some(landed.ordinal)),
        None => Err(RpcError::new(error::FILTER_TRANSACTION_NOT_FOUND, format!("Transaction {text} not found"))),
    }
}

fn read_block_time(view: &LedgerView, slot: Slot) -> Result<u64, RpcError> {
    Ok(view.history.read_time_ms(slot)? / 1000)
}
