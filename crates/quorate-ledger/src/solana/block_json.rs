//! The result of `getBlock`. A stranger's transaction may have any form, so each is parsed by itself.

use quorate_transaction::{Address, Hash, decode_intent_address};
use quorate_types::{Execution, ExecutionError, Signature, Slot};
use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;

use super::rpc::{Base58, CallError};
use super::tip::Position;
use crate::BlockEntry;

pub(super) struct ParsedBlock {
    pub position: Position,
    pub blockhash: Hash,
    pub parent_slot: Slot,
    pub previous_blockhash: Hash,
    pub transactions: Vec<BlockEntry>,
    pub cosigners: Vec<(usize, Address)>,
    /// The fee payers of the transactions that could not be parsed.
    pub unparsed_fee_payers: Vec<Address>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct BlockJson<'a> {
    block_height: Slot,
    parent_slot: Slot,
    blockhash: Base58<Hash>,
    previous_blockhash: Base58<Hash>,
    #[serde(borrow)]
    transactions: Option<Vec<&'a RawValue>>,
}

#[derive(Deserialize)]
struct EntryJson<'a> {
    #[serde(borrow)]
    transaction: TransactionJson<'a>,
    meta: MetaJson,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct TransactionJson<'a> {
    #[serde(borrow)]
    signatures: Vec<&'a str>,
    account_keys: Vec<AccountKeyJson<'a>>,
}

#[derive(Deserialize)]
struct AccountKeyJson<'a> {
    pubkey: &'a str,
    source: KeySource,
}

#[derive(Deserialize, PartialEq)]
#[serde(rename_all = "camelCase")]
enum KeySource {
    Transaction,
    LookupTable,
}

#[derive(Deserialize)]
struct MetaJson {
    err: Value,
    fee: u64,
}

impl BlockJson<'_> {
    /// `has_transactions` says whether the call asked for them.
    pub fn parse_block(self, solana_slot: Slot, has_transactions: bool) -> Result<ParsedBlock, CallError> {
        let create_error = |cause| CallError::Failed(format!("the block of slot {solana_slot} {cause}"));
        if has_transactions && self.transactions.is_none() {
            return Err(create_error("has no list of transactions"));
        }
        let (mut transactions, mut cosigners, mut unparsed_fee_payers) = (Vec::new(), Vec::new(), Vec::new());
        for text in self.transactions.into_iter().flatten().map(RawValue::get) {
            if let Some((entry, signers)) = parse_entry(text, solana_slot) {
                cosigners.extend(signers.into_iter().map(|signer| (transactions.len(), signer)));
                transactions.push(entry);
                continue;
            }
            let entry: Value = serde_json::from_str(text).unwrap_or_default();
            let fee_payer = entry["transaction"]["accountKeys"][0]["pubkey"].as_str().and_then(|key| key.parse().ok());
            // Executors build only legacy and version 0 transactions.
            let is_later_version = entry["version"].as_u64() > Some(0);
            match fee_payer {
                Some(fee_payer) => unparsed_fee_payers.push(fee_payer),
                None if is_later_version => {}
                None => return Err(create_error("has a transaction without a fee payer")),
            }
        }
        Ok(ParsedBlock {
            position: Position { solana_slot, height: self.block_height },
            blockhash: self.blockhash.0,
            parent_slot: self.parent_slot,
            previous_blockhash: self.previous_blockhash.0,
            transactions,
            cosigners,
            unparsed_fee_payers,
        })
    }
}

/// Also returns the signers after the fee payer.
fn parse_entry(text: &str, solana_slot: Slot) -> Option<(BlockEntry, Vec<Address>)> {
    let EntryJson { transaction, meta } = serde_json::from_str(text).ok()?;
    let last_static_key = transaction.account_keys.iter().rfind(|key| key.source == KeySource::Transaction)?;
    let mut signature = [0; 64];
    five8::decode_64(transaction.signatures.first()?, &mut signature).ok()?;
    let error = (!meta.err.is_null()).then(|| ExecutionError::from_json(&meta.err));
    let cosigners = transaction.account_keys.iter().take(transaction.signatures.len()).skip(1);
    let entry = BlockEntry {
        signature: Signature(signature),
        fee_payer: transaction.account_keys.first()?.pubkey.parse().ok()?,
        intent_key: decode_intent_address(&last_static_key.pubkey.parse().ok()?),
        execution: Execution { error, fee_lamports: Some(meta.fee), solana_slot: Some(solana_slot) },
    };
    Some((entry, cosigners.filter_map(|key| key.pubkey.parse().ok()).collect()))
}
