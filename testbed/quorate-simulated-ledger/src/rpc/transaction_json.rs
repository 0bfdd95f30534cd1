//! Renders a landed transaction in Solana's JSON shapes.
//!
//! The ledger executes nothing, so every transaction succeeds, has no log and leaves all balances unchanged.

use base64::prelude::{BASE64_STANDARD, Engine};
use quorate_transaction::programs::MEMO_PROGRAM;
use quorate_transaction::{Address, MessageVersion, ParsedTransaction, parse_transaction};
use quorate_types::Slot;
use serde_json::{Value, json};

use super::error::{self, RpcError};
use super::parameters::{Encoding, Options, TransactionDetails, format_base58};
use crate::ledger::LedgerView;
use crate::market::Market;

/// The programs whose data RPC nodes report as a transaction's memo.
const MEMO_PROGRAMS: [Address; 3] = [
    MEMO_PROGRAM,
    Address::from_str_const("Memo1UhkJRfHyvLMcVucJwxXeuD728EqVDDwQDxFMNo"),
    Address::from_str_const("Memo4c2pN8afCj432Lb7RMVKi9PbQnnW7ewFFaV3oAH"),
];

const LOOKUP_TABLE_HEADER_BYTES: usize = 56;

/// The addresses that a transaction loads from lookup tables. An entry that does not exist is the zero address.
#[derive(Default)]
struct LoadedAddresses {
    writable: Vec<Address>,
    readonly: Vec<Address>,
}

impl LoadedAddresses {
    fn load(market: &Market, transaction: &ParsedTransaction<'_>, slot: Slot) -> Self {
        let mut loaded = Self::default();
        for lookup in transaction.iter_lookups() {
            let table = market.get_account(&lookup.table_address, slot).unwrap_or_default();
            let entries = table.data.get(LOOKUP_TABLE_HEADER_BYTES..).unwrap_or_default().as_chunks().0;
            let get_entry =
                |&index: &u8| Address::new_from_array(entries.get(usize::from(index)).copied().unwrap_or_default());
            loaded.writable.extend(lookup.writable_indexes.iter().map(get_entry));
            loaded.readonly.extend(lookup.readonly_indexes.iter().map(get_entry));
        }
        loaded
    }

    /// Returns all addresses of `transaction`, in the order that its instructions index.
    fn list_addresses(&self, transaction: &ParsedTransaction<'_>) -> Vec<Address> {
        [transaction.account_keys, &self.writable, &self.readonly].concat()
    }
}

pub fn has_address(market: &Market, transaction: &ParsedTransaction<'_>, slot: Slot, address: &Address) -> bool {
    transaction.account_keys.contains(address)
        || LoadedAddresses::load(market, transaction, slot).list_addresses(transaction).contains(address)
}

/// Returns `[length] text` for each memo, joined by `; `.
pub fn format_memos(transaction: &ParsedTransaction<'_>) -> Option<String> {
    let memos: Vec<_> = transaction
        .iter_instructions()
        .filter(|instruction| MEMO_PROGRAMS.contains(transaction.get_program(instruction)))
        .map(|memo| format!("[{}] {}", memo.data.len(), str::from_utf8(memo.data).unwrap_or("(unparseable)")))
        .collect();
    (!memos.is_empty()).then(|| memos.join("; "))
}

pub fn format_execution_status(error: Option<&Value>) -> Value {
    error.map_or_else(|| json!({"Ok": null}), |error| json!({"Err": error}))
}

/// Returns the object with the keys `transaction`, `meta` and, if the client knows of versions, `version`.
pub fn format_transaction(view: &LedgerView, bytes: &[u8], slot: Slot, options: &Options) -> Result<Value, RpcError> {
    let market = &*view.market;
    let transaction = &parse_transaction(bytes).map_err(anyhow::Error::from)?;
    let version_number = match transaction.version {
        MessageVersion::Legacy => None,
        MessageVersion::V0 => Some(0),
        MessageVersion::V1(_) => Some(1),
    };
    if let Some(number) = version_number.filter(|_| version_number > options.max_supported_transaction_version) {
        let message = format!(
            "Transaction version ({number}) is not supported by the requesting client. Please try the request again \
             with the following configuration parameter: \"maxSupportedTransactionVersion\": {number}"
        );
        return Err(RpcError::new(error::UNSUPPORTED_TRANSACTION_VERSION, message));
    }
    let loaded = LoadedAddresses::load(market, transaction, slot);
    let signatures: Value = transaction.signatures.iter().map(format_base58).collect();
    let encoded = match options.encoding.unwrap_or(Encoding::Json) {
        _ if options.transaction_details == Some(TransactionDetails::Accounts) => {
            json!({"signatures": signatures, "accountKeys": format_annotated_keys(transaction, &loaded)})
        }
        Encoding::Binary => json!(format_base58(bytes)),
        Encoding::Base58 => json!([format_base58(bytes), "base58"]),
        Encoding::Base64 => json!([BASE64_STANDARD.encode(bytes), "base64"]),
        Encoding::Json => json!({"signatures": signatures, "message": format_raw_message(transaction)}),
        Encoding::JsonParsed => {
            json!({"signatures": signatures, "message": format_parsed_message(transaction, &loaded)})
        }
        Encoding::Base64Zstd => {
            return Err(RpcError::from_invalid_parameter("encoding=base64+zstd does not apply to transactions"));
        }
    };
    let get_balance = |address| market.get_account(address, slot).map_or(0, |account| account.lamports);
    let addresses = loaded.list_addresses(transaction);
    let balances: Vec<u64> = addresses.iter().map(get_balance).collect();
    let execution_error = view.genesis.chain.find_error_json(&transaction.signature);
    let mut result = json!({
        "transaction": encoded,
        "meta": {
            "err": execution_error,
            "status": format_execution_status(execution_error.as_ref()),
            "fee": transaction.compute_fee_lamports().ok(),
            "preBalances": balances,
            "postBalances": balances,
            "innerInstructions": [],
            "logMessages": [],
            "preTokenBalances": [],
            "postTokenBalances": [],
            "rewards": [],
            "loadedAddresses": {
                "writable": format_addresses(&loaded.writable),
                "readonly": format_addresses(&loaded.readonly),
            },
        },
    });
    if options.max_supported_transaction_version.is_some() {
        result["version"] = version_number.map_or(json!("legacy"), Value::from);
    }
    Ok(result)
}

fn format_raw_message(transaction: &ParsedTransaction<'_>) -> Value {
    let instructions = transaction.iter_instructions().map(|instruction| {
        json!({
            "programIdIndex": instruction.program_index,
            "accounts": instruction.account_indexes,
            "data": format_base58(instruction.data),
            "stackHeight": 1,
        })
    });
    let mut message = format_message(transaction, format_addresses(transaction.account_keys), instructions.collect());
    message["header"] = json!({
        "numRequiredSignatures": transaction.signatures.len(),
        "numReadonlySignedAccounts": transaction.readonly_signed_count,
        "numReadonlyUnsignedAccounts": transaction.readonly_unsigned_count,
    });
    message
}

/// Parses memos. Other instructions take the shape that Solana gives to those of unknown programs.
fn format_parsed_message(transaction: &ParsedTransaction<'_>, loaded: &LoadedAddresses) -> Value {
    let addresses = loaded.list_addresses(transaction);
    let instructions = transaction.iter_instructions().map(|instruction| {
        let program = transaction.get_program(&instruction);
        if let (true, Ok(text)) = (MEMO_PROGRAMS.contains(program), str::from_utf8(instruction.data)) {
            return json!({"program": "spl-memo", "programId": program.to_string(), "parsed": text, "stackHeight": 1});
        }
        let accounts: Vec<_> = instruction.account_indexes.iter().map(|&index| addresses[usize::from(index)]).collect();
        json!({
            "programId": program.to_string(),
            "accounts": format_addresses(&accounts),
            "data": format_base58(instruction.data),
            "stackHeight": 1,
        })
    });
    format_message(transaction, format_annotated_keys(transaction, loaded), instructions.collect())
}

fn format_message(transaction: &ParsedTransaction<'_>, account_keys: Value, instructions: Value) -> Value {
    let blockhash = transaction.blockhash.to_string();
    let mut message = json!({"accountKeys": account_keys, "recentBlockhash": blockhash, "instructions": instructions});
    if transaction.version == MessageVersion::V0 {
        let lookups = transaction.iter_lookups().map(|lookup| {
            json!({
                "accountKey": lookup.table_address.to_string(),
                "writableIndexes": lookup.writable_indexes,
                "readonlyIndexes": lookup.readonly_indexes,
            })
        });
        message["addressTableLookups"] = lookups.collect();
    }
    if let MessageVersion::V1(config) = transaction.version {
        message["transactionConfig"] = json!({
            "priorityFee": config.priority_fee_lamports,
            "computeUnitLimit": config.compute_unit_limit,
            "loadedAccountsDataSizeLimit": config.loaded_data_bytes,
            "heapSize": config.heap_bytes,
        });
    }
    message
}

fn format_annotated_keys(transaction: &ParsedTransaction<'_>, loaded: &LoadedAddresses) -> Value {
    let (signer_count, static_count) = (transaction.signatures.len(), transaction.account_keys.len());
    let writable_ranges = [
        0..signer_count - usize::from(transaction.readonly_signed_count),
        signer_count..static_count - usize::from(transaction.readonly_unsigned_count),
        static_count..static_count + loaded.writable.len(),
    ];
    let keys = loaded.list_addresses(transaction).into_iter().enumerate().map(|(index, address)| {
        json!({
            "pubkey": address.to_string(),
            "signer": index < signer_count,
            "writable": writable_ranges.iter().any(|range| range.contains(&index)),
            "source": if index < static_count { "transaction" } else { "lookupTable" },
        })
    });
    keys.collect()
}

fn format_addresses(addresses: &[Address]) -> Value {
    addresses.iter().map(Address::to_string).collect()
}
