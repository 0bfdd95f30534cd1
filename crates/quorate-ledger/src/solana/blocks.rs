//! Reads whole blocks by height, and accepts each only as the child of the one before.
//!
//! No error of the node proves that a slot was skipped, so only this chain check shows that nothing is missing.

use std::collections::VecDeque;

use quorate_transaction::{Address, Hash, decode_intent_address};
use quorate_types::{Execution, ExecutionError, Signature, Slot};
use serde::Deserialize;
use serde_json::{Value, json};

use super::rpc::{Base58, Node, create_error};
use super::tip::{Position, Tip, TipReceiver};
use crate::{Block, BlockEntry, LedgerError};

const MAX_LISTED_SLOT_COUNT: usize = 1000;
/// A block that the node has announced is requested again after each of this many polls.
const MAX_PENDING_POLL_COUNT: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Commitment {
    Confirmed,
    Finalized,
}

impl Commitment {
    fn to_code(self) -> &'static str {
        match self {
            Self::Confirmed => "confirmed",
            Self::Finalized => "finalized",
        }
    }

    pub fn select_position(self, tip: &Tip) -> Position {
        match self {
            Self::Confirmed => tip.confirmed,
            Self::Finalized => tip.finalized,
        }
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct BlockJson {
    block_height: Slot,
    parent_slot: Slot,
    blockhash: Base58<Hash>,
    previous_blockhash: Base58<Hash>,
    /// Absent only if no transaction details were requested.
    transactions: Option<Vec<EntryJson>>,
}

#[derive(Deserialize)]
struct EntryJson {
    transaction: TransactionJson,
    meta: MetaJson,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct TransactionJson {
    signatures: Vec<String>,
    account_keys: Vec<AccountKeyJson>,
}

#[derive(Deserialize)]
struct AccountKeyJson {
    pubkey: Base58<Address>,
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

impl EntryJson {
    fn to_block_entry(&self, solana_slot: Slot) -> Option<BlockEntry> {
        let (keys, MetaJson { err, fee }) = (&self.transaction.account_keys, &self.meta);
        let last_static_key = keys.iter().rfind(|key| key.source == KeySource::Transaction)?;
        let error = (!err.is_null()).then(|| ExecutionError::from_json(err));
        Some(BlockEntry {
            signature: Signature(bs58::decode(self.transaction.signatures.first()?).into_vec().ok()?.try_into().ok()?),
            fee_payer: keys.first()?.pubkey.0,
            intent_key: decode_intent_address(&last_static_key.pubkey.0),
            execution: Execution { error, fee_lamports: Some(*fee), solana_slot: Some(solana_slot) },
        })
    }
}

pub(super) struct BlockReader {
    node: Node,
    tips: TipReceiver,
    commitment: Commitment,
    next_height: Slot,
    /// The slot and the hash of the last block.
    previous: Option<(Slot, Hash)>,
    listed_slots: VecDeque<Slot>,
}

impl BlockReader {
    pub fn new(node: Node, tips: TipReceiver, commitment: Commitment, first_height: Slot) -> Self {
        Self { node, tips, commitment, next_height: first_height, previous: None, listed_slots: VecDeque::new() }
    }

    /// Waits for the block of the next height.
    pub async fn read_block(&mut self) -> Result<Block, LedgerError> {
        let (commitment, height) = (self.commitment, self.next_height);
        let tip = self.tips.wait_for_tip(|tip| commitment.select_position(tip).height >= height).await?;
        let solana_slot = match self.previous {
            None => self.find_slot(commitment.select_position(&tip)).await?,
            Some((previous_slot, _)) => {
                if self.listed_slots.is_empty() {
                    self.listed_slots = self.list_slots(previous_slot + 1, MAX_LISTED_SLOT_COUNT).await?.into();
                }
                self.listed_slots.pop_front().expect("list_slots returns at least one slot")
            }
        };
        let block = self.fetch_block(solana_slot, "accounts").await?;
        let expected_parent = self.previous.map_or(block.previous_blockhash.0, |previous| previous.1);
        if (block.block_height, block.previous_blockhash.0) != (height, expected_parent) {
            return Err(create_error(format!(
                "the block of slot {solana_slot} has height {} and parent {}; expected {height} and {expected_parent}",
                block.block_height, block.previous_blockhash.0
            )));
        }
        let convert_entries =
            |entries: Vec<EntryJson>| entries.iter().map(|entry| entry.to_block_entry(solana_slot)).collect();
        let transactions = (block.transactions.and_then(convert_entries))
            .ok_or_else(|| create_error(format!("the block of slot {solana_slot} has invalid transactions")))?;
        (self.next_height, self.previous) = (height + 1, Some((solana_slot, block.blockhash.0)));
        Ok(Block { slot: height, transactions })
    }

    /// Returns the slot of the next height. Each step goes back from `later` as far as it would without skipped slots,
    /// so the search never needs a block before its result.
    async fn find_slot(&mut self, mut later: Position) -> Result<Slot, LedgerError> {
        let height = self.next_height;
        while later.height > height {
            let slot = self.list_slots(later.solana_slot - (later.height - height), 1).await?[0];
            let block = self.fetch_block(slot, "none").await?;
            if block.block_height == height {
                return Ok(slot);
            }
            if slot > later.solana_slot || block.block_height < height {
                return Err(LedgerError::Unusable(format!(
                    "it lacks the block of height {height}; the nearest that it holds has height {}",
                    block.block_height
                )));
            }
            later = Position { solana_slot: block.parent_slot, height: block.block_height - 1 };
        }
        Ok(later.solana_slot)
    }

    /// Returns the first slots with a block from `first_slot` on: at least one, and at most `max_count`.
    async fn list_slots(&mut self, first_slot: Slot, max_count: usize) -> Result<Vec<Slot>, LedgerError> {
        for _ in 0..MAX_PENDING_POLL_COUNT {
            let parameters = json!([first_slot, max_count, {"commitment": self.commitment.to_code()}]);
            let slots: Vec<Slot> = self.node.call_method("getBlocksWithLimit", parameters).await?;
            if !slots.is_empty() {
                return Ok(slots);
            }
            self.tips.receive_tip().await?;
        }
        Err(create_error(format!("getBlocksWithLimit lists no block from slot {first_slot}")))
    }

    async fn fetch_block(&mut self, slot: Slot, details: &str) -> Result<BlockJson, LedgerError> {
        // Without the newest version, other people's transactions would make the call fail.
        let options = json!({
            "commitment": self.commitment.to_code(),
            "transactionDetails": details,
            "rewards": false,
            "maxSupportedTransactionVersion": 1,
        });
        let mut poll_count = 0;
        loop {
            let [reply] = self.node.call_batch([("getBlock", json!([slot, options]))]).await?;
            if !reply.is_block_pending() || poll_count == MAX_PENDING_POLL_COUNT {
                let block: Option<BlockJson> = reply.parse_result()?;
                return block.ok_or_else(|| create_error(format!("it lacks the block of slot {slot}, or its parent")));
            }
            self.tips.receive_tip().await?;
            poll_count += 1;
        }
    }
}
