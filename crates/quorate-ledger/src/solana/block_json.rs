//! The result of `getBlock`. A stranger's transaction may have any form, so each is parsed by itself.

use quorate_transaction::{Address, Hash, decode_intent_address, decode_record_address, decode_record_memo};
use quorate_types::{Execution, ExecutionError, RecordEntry, Signature, Slot};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::rpc::{Base58, Call, CallError, deserialize_slot};
use super::tip::Position;
use crate::{Block, BlockEntry};

pub(super) struct ParsedBlock {
    pub position: Position,
    pub blockhash: Hash,
    pub parent_slot: Slot,
    pub previous_blockhash: Hash,
    pub time_ms: u64,
    pub transactions: Vec<BlockEntry>,
    pub cosigners: Vec<(usize, Address)>,
    pub records: Vec<RecordEntry>,
    /// The fee payers of the `transactions` of which only the signers could be parsed.
    pub unparsed_fee_payers: Vec<Address>,
}

impl ParsedBlock {
    /// Removes the transactions that none of `signers` has signed.
    pub fn retain_signed(&mut self, signers: &[Address]) {
        let mut retained = Block::new(self.position.height, Vec::new());
        let mut cosigners = self.cosigners.iter().peekable();
        for (index, entry) in self.transactions.iter().enumerate() {
            let entry_cosigners: Vec<_> =
                std::iter::from_fn(|| cosigners.next_if(|cosigner| cosigner.0 == index)).map(|each| each.1).collect();
            if entry_cosigners.iter().chain([&entry.fee_payer]).any(|signer| signers.contains(signer)) {
                retained.add_transaction(*entry, &entry_cosigners);
            }
        }
        (self.transactions, self.cosigners) = (retained.transactions, retained.cosigners);
    }
}

/// The balance of an account before and after one transaction.
pub(super) struct BalanceChange {
    pub address: Address,
    pub pre_lamports: u64,
    pub post_lamports: u64,
}

/// `details` is the value of `transactionDetails`.
pub(super) fn create_block_call(slot: Slot, details: &str, is_final: bool) -> Call {
    // With any lower version, a stranger's transaction could make the call fail.
    let options = json!({
        "commitment": if is_final { "finalized" } else { "confirmed" },
        "transactionDetails": details,
        "rewards": false,
        "maxSupportedTransactionVersion": u8::MAX,
    });
    ("getBlock", json!([slot, options]))
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct BlockJson<'a> {
    #[serde(deserialize_with = "deserialize_slot")]
    block_height: Slot,
    /// The Clock sysvar's Unix time after the block, so all nodes agree. It is null at a node that has not stored it.
    block_time: Option<u64>,
    #[serde(deserialize_with = "deserialize_slot")]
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
    /// Returns the changes of `addresses` in the order of execution, as far as the transactions can be parsed.
    pub fn list_balance_changes(&self, addresses: &[Address]) -> Vec<BalanceChange> {
        let address_texts: Vec<_> = addresses.iter().map(Address::to_string).collect();
        let texts = self.transactions.iter().flatten().map(|entry| entry.get());
        let mut changes = Vec::new();
        for text in texts.filter(|text| address_texts.iter().any(|address| text.contains(address))) {
            let json: Value = serde_json::from_str(text).unwrap_or_default();
            let parse_change = |(index, key): (usize, &Value)| {
                Some(BalanceChange {
                    address: key["pubkey"].as_str()?.parse().ok().filter(|address| addresses.contains(address))?,
                    pre_lamports: json["meta"]["preBalances"][index].as_u64()?,
                    post_lamports: json["meta"]["postBalances"][index].as_u64()?,
                })
            };
            let keys = json["transaction"]["accountKeys"].as_array().into_iter().flatten();
            changes.extend(keys.enumerate().filter_map(parse_change));
        }
        changes
    }

    /// `has_transactions` says whether the call asked for them.
    pub fn parse_block(self, solana_slot: Slot, has_transactions: bool) -> Result<ParsedBlock, CallError> {
        let create_error = |cause| CallError::Failed(format!("the block of slot {solana_slot} {cause}"));
        if has_transactions && self.transactions.is_none() {
            return Err(create_error("has no list of transactions"));
        }
        // A search needs only the heights.
        let time_s =
            self.block_time.or((!has_transactions).then_some(0)).ok_or_else(|| create_error("has no blockTime"))?;
        let mut records = Vec::new();
        let (mut transactions, mut cosigners, mut unparsed_fee_payers) = (Vec::new(), Vec::new(), Vec::new());
        for text in self.transactions.into_iter().flatten().map(RawValue::get) {
            let (entry, signers) = match parse_entry(text, solana_slot) {
                Some((entry, signers, record)) => {
                    records.extend(record);
                    (entry, signers)
                }
                None => {
                    let json: Value = serde_json::from_str(text).unwrap_or_default();
                    match parse_signers(&json["transaction"]) {
                        Some(parsed) => {
                            unparsed_fee_payers.push(parsed.0.fee_payer);
                            parsed
                        }
                        // Executors build no transaction of a later version.
                        None if json["version"].as_u64() > Some(1) => continue,
                        None => return Err(create_error("has a transaction without a fee payer")),
                    }
                }
            };
            cosigners.extend(signers.into_iter().map(|signer| (transactions.len(), signer)));
            transactions.push(entry);
        }
        Ok(ParsedBlock {
            position: Position { solana_slot, height: self.block_height },
            blockhash: self.blockhash.0,
            parent_slot: self.parent_slot,
            previous_blockhash: self.previous_blockhash.0,
            time_ms: time_s.saturating_mul(1000),
            transactions,
            cosigners,
            records,
            unparsed_fee_payers,
        })
    }
}

/// Also returns the signers after the fee payer, and the transaction's epoch record.
fn parse_entry(text: &str, solana_slot: Slot) -> Option<(BlockEntry, Vec<Address>, Option<RecordEntry>)> {
    let EntryJson { transaction, meta } = serde_json::from_str(text).ok()?;
    let static_keys = transaction.account_keys.iter().filter(|key| key.source == KeySource::Transaction);
    let last_static_key: Address = static_keys.clone().next_back()?.pubkey.parse().ok()?;
    let error = (!meta.err.is_null()).then(|| ExecutionError::from_json(&meta.err));
    let cosigners = transaction.account_keys.iter().take(transaction.signatures.len()).skip(1);
    let signature = parse_signature(transaction.signatures.first()?)?;
    let fee_payer = transaction.account_keys.first()?.pubkey.parse().ok()?;
    let execution = Execution { error, fee_lamports: Some(meta.fee), solana_slot: Some(solana_slot) };
    let list_static_keys = || static_keys.map(|key| key.pubkey.parse().ok()).collect();
    let (entry, record) = create_entry(signature, [fee_payer, last_static_key], execution, list_static_keys)?;
    Some((entry, cosigners.filter_map(|key| key.pubkey.parse().ok()).collect(), record))
}

/// Also returns the transaction's epoch record. Only a record needs `list_static_keys`, whose failure gives `None`.
pub(super) fn create_entry(
    signature: Signature,
    [fee_payer, last_static_key]: [Address; 2],
    execution: Execution,
    list_static_keys: impl FnOnce() -> Option<Vec<Address>>,
) -> Option<(BlockEntry, Option<RecordEntry>)> {
    let memo = match decode_record_address(&last_static_key) {
        Some(_) => decode_record_memo(&list_static_keys()?),
        None => None,
    };
    let record = memo.map(|memo| RecordEntry { group: memo.group, fee_payer, signature, memo: memo.bytes });
    Some((BlockEntry { signature, fee_payer, intent_key: decode_intent_address(&last_static_key), execution }, record))
}

/// Like [`parse_entry`] for an entry of an unknown form, whose signers can still raise an alarm. It has no intent key.
fn parse_signers(transaction: &Value) -> Option<(BlockEntry, Vec<Address>)> {
    let parse_key = |index: usize| transaction["accountKeys"][index]["pubkey"].as_str()?.parse().ok();
    let signatures = &transaction["signatures"];
    let entry = BlockEntry {
        signature: signatures[0].as_str().and_then(parse_signature).unwrap_or(Signature([0; 64])),
        fee_payer: parse_key(0)?,
        intent_key: None,
        execution: Execution::default(),
    };
    Some((entry, (1..signatures.as_array().map_or(0, Vec::len)).filter_map(parse_key).collect()))
}

fn parse_signature(text: &str) -> Option<Signature> {
    let mut signature = [0; 64];
    five8::decode_64(text, &mut signature).ok().map(|()| Signature(signature))
}

#[cfg(test)]
mod tests {
    use super::super::rpc::Context;
    use super::*;

    #[test]
    fn slots_and_heights_that_would_overflow_are_rejected() {
        let hash = Hash::default().to_string();
        let reply = json!({
            "blockHeight": 7, "parentSlot": 8, "absoluteSlot": 9, "slot": 9, "blockhash": hash, "previousBlockhash": hash,
        });
        let list_results = |reply: &Value| {
            let text = reply.to_string();
            [
                serde_json::from_str::<BlockJson>(&text).is_ok(),
                serde_json::from_str::<Position>(&text).is_ok(),
                serde_json::from_str::<Context>(&text).is_ok(),
            ]
        };
        assert_eq!(list_results(&reply), [true; 3]);
        for (field, expected) in [
            ("blockHeight", [false, false, true]),
            ("parentSlot", [false, true, true]),
            ("absoluteSlot", [true, false, true]),
            ("slot", [true, true, false]),
        ] {
            let mut reply = reply.clone();
            reply[field] = u64::MAX.into();
            assert_eq!(list_results(&reply), expected, "field={field}");
        }
    }
}
