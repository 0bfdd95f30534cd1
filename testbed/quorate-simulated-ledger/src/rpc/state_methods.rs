//! The methods that read the state at the newest block with the requested commitment.

use base64::prelude::{BASE64_STANDARD, Engine};
use quorate_transaction::{Address, Hash};
use quorate_types::Slot;
use serde_json::{Value, json};

use super::RpcResult;
use super::error::{self, RpcError};
use super::parameters::{Encoding, Options, Parameters, format_base58, format_with_context};
use crate::ledger::LedgerView;

const MAX_ADDRESS_COUNT: usize = 100;
const MAX_SLOT_RANGE: Slot = 500_000;
const MAX_BASE58_DATA_BYTES: usize = 128;

pub fn get_slot(view: &LedgerView, parameters: &Parameters) -> RpcResult {
    Ok(view.genesis.chain.to_solana_slot(parameters.parse_options(0)?.get_context_slot(view)?).to_string())
}

/// Lists the slots that have a block. The last slot is optional, so the options are the second or the third parameter.
pub fn get_blocks(view: &LedgerView, parameters: &Parameters) -> RpcResult {
    let first_slot: Slot = parameters.parse_value(0, "start_slot")?;
    let (last_slot, options) = match parameters.parse_value::<Option<Slot>>(1, "end_slot") {
        Ok(last_slot) => (last_slot, parameters.parse_options(2)?),
        Err(_) => (None, parameters.parse_options(1)?),
    };
    let (chain, newest_height) = (&view.genesis.chain, options.get_history_slot(view)?);
    let last_slot = last_slot.unwrap_or(Slot::MAX).min(chain.to_solana_slot(newest_height));
    if last_slot.saturating_sub(first_slot) > MAX_SLOT_RANGE {
        return Err(RpcError::new(error::INVALID_PARAMETERS, format!("Slot range too large; max {MAX_SLOT_RANGE}")));
    }
    let slots = (chain.find_height(first_slot, newest_height + 1)..).map(|height| chain.to_solana_slot(height));
    Ok(Value::from_iter(slots.take_while(|&slot| slot <= last_slot)).to_string())
}

pub fn get_block_height(view: &LedgerView, parameters: &Parameters) -> RpcResult {
    Ok(parameters.parse_options(0)?.get_context_slot(view)?.to_string())
}

pub fn get_latest_blockhash(view: &LedgerView, parameters: &Parameters) -> RpcResult {
    let slot = parameters.parse_options(0)?.get_context_slot(view)?;
    let value = json!({
        "blockhash": view.market.get_blockhash(slot).to_string(),
        "lastValidBlockHeight": slot + u64::from(view.genesis.max_blockhash_age),
    });
    Ok(format_with_context(view, slot, value))
}

/// Answers whether a transaction with the blockhash can land in the next block.
pub fn is_blockhash_valid(view: &LedgerView, parameters: &Parameters) -> RpcResult {
    let blockhash = Hash::new_from_array(parameters.parse_base58("blockhash")?);
    let slot = parameters.parse_options(1)?.get_context_slot(view)?;
    let mut valid_slots = (slot + 1).saturating_sub(view.genesis.max_blockhash_age.into())..=slot;
    Ok(format_with_context(view, slot, valid_slots.any(|slot| view.market.get_blockhash(slot) == blockhash).into()))
}

pub fn get_account_info(view: &LedgerView, parameters: &Parameters) -> RpcResult {
    let (address, options) = (parameters.parse_base58("address")?, parameters.parse_options(1)?);
    let slot = options.get_context_slot(view)?;
    Ok(format_with_context(view, slot, format_account(view, address, slot, &options, Encoding::Binary)?))
}

pub fn get_multiple_accounts(view: &LedgerView, parameters: &Parameters) -> RpcResult {
    let (addresses, options) =
        (parameters.parse_base58_list("addresses", MAX_ADDRESS_COUNT)?, parameters.parse_options(1)?);
    let slot = options.get_context_slot(view)?;
    let accounts = addresses.into_iter().map(|address| format_account(view, address, slot, &options, Encoding::Base64));
    Ok(format_with_context(view, slot, accounts.collect::<Result<_, _>>()?))
}

fn format_account(
    view: &LedgerView,
    address: [u8; 32],
    slot: Slot,
    options: &Options,
    default_encoding: Encoding,
) -> Result<Value, RpcError> {
    let Some(account) = view.market.get_account(&Address::new_from_array(address), slot) else {
        return Ok(Value::Null);
    };
    let mut data = &account.data[..];
    if let Some(slice) = options.data_slice {
        data = data.get(slice.offset..).unwrap_or_default();
        data = &data[..slice.length.min(data.len())];
    }
    let data = match options.encoding.unwrap_or(default_encoding) {
        Encoding::Binary | Encoding::Base58 if data.len() > MAX_BASE58_DATA_BYTES => {
            let message = "Encoded binary (base 58) data should be less than 128 bytes, please use Base64 encoding.";
            return Err(RpcError::new(error::INVALID_REQUEST, message));
        }
        Encoding::Binary => json!(format_base58(data)),
        Encoding::Base58 => json!([format_base58(data), "base58"]),
        Encoding::Base64 | Encoding::JsonParsed => json!([BASE64_STANDARD.encode(data), "base64"]),
        Encoding::Base64Zstd => {
            json!([BASE64_STANDARD.encode(zstd::bulk::compress(data, 0).map_err(anyhow::Error::from)?), "base64+zstd"])
        }
        Encoding::Json => return Err(RpcError::from_invalid_parameter("encoding=json does not apply to accounts")),
    };
    Ok(json!({
        "lamports": account.lamports,
        "data": data,
        "owner": account.owner.to_string(),
        "executable": false,
        "rentEpoch": u64::MAX,
        "space": account.data.len(),
    }))
}
