//! Finds the blocks of a long range that name one of the cluster's keys, so that a cold start need not read the others.
//!
//! A node's address index silently lacks what the node lacks, so three checks must pass. The node must list as many
//! blocks as the range has heights, which rules out a gap. The index must list a transaction from before the range. And
//! each fee payer's balance must continue from one listed transaction to the next, and end at the present one. Without an earlier
//! transaction it starts at a value that the executor has read before the range, or else at zero.
//! A landing costs its fee payer a fee, so an omitted one breaks that sequence.
//! Nothing shows an omitted transaction that a key has only cosigned, so the executor reads the other blocks later.
//! An index that omits both a landing and a top-up of exactly its cost passes, and counts as a node that omits a landing.

use std::collections::{BTreeSet, HashMap};
use std::time::Instant;

use futures::{StreamExt, TryStreamExt};
use quorate_transaction::Address;
use quorate_types::Slot;
use serde::Deserialize;
use serde_json::json;

use super::block_json::{BalanceChange, BlockJson, ParsedBlock, create_block_call};
use super::blocks::MAX_CONCURRENT_FETCH_COUNT;
use super::pool::{MAX_ACCOUNTS_PER_CALL, NodePool, ROUND_COUNT};
use super::rate_limiter::{Priority, compute_backoff};
use super::rpc::{
    BULK_TIMEOUT, Call, CallError, ClusterCheck, Reply, create_accounts_call, create_error, parse_accounts,
};
use super::tip::Position;
use crate::{Balance, LedgerError};

const PAGE_ENTRY_COUNT: usize = 1000;
/// With more entries than this for one address, the range is read block by block.
const MAX_PAGE_COUNT: usize = 256;
/// All are in memory until the last has been checked.
const MAX_BLOCK_COUNT: usize = 256_000;
/// A node lists at most 500,000 slots per call.
const MAX_LISTED_SLOT_COUNT: Slot = 100_000;

#[derive(Deserialize)]
struct IndexEntry {
    signature: String,
    slot: Slot,
}

/// Reads finalized data from one node.
pub(super) struct IndexReader<'a> {
    pub pool: &'a NodePool,
    pub node_index: usize,
    pub addresses: &'a [Address],
    /// Those of `addresses` that can pay for a landing.
    pub fee_payers: &'a [Address],
    pub earlier_balances: &'a [Balance],
}

impl IndexReader<'_> {
    /// Returns the blocks after `start` that name one of the addresses, and then the newest finalized block. Each has only
    /// the transactions that one of the addresses has signed.
    pub async fn read_named_blocks(&self, start: Position) -> Result<Vec<ParsedBlock>, LedgerError> {
        let (end_slot, end_balances) = self.read_balances().await?;
        let slots = self.list_block_slots(start, end_slot).await?;
        let mut named_slots = BTreeSet::from([end_slot]);
        for address in self.addresses {
            let listed_slots = self.list_named_slots(address, start.solana_slot, end_slot).await?;
            let is_needed = |slot: &Slot| *slot > start.solana_slot || self.fee_payers.contains(address);
            named_slots.extend(listed_slots.into_iter().filter(is_needed));
        }
        if named_slots.len() > MAX_BLOCK_COUNT.min(slots.len() / 2) {
            return Err(create_error(format!("{} blocks name the cluster's keys", named_slots.len())));
        }
        let (mut blocks, mut balances, mut has_earlier_entry) = (Vec::new(), HashMap::new(), false);
        // A balance from inside the range could already lack the fee of an omitted landing.
        let get_start_lamports = |address: Address| {
            let is_match = |balance: &&Balance| balance.address == address && balance.solana_slot <= start.solana_slot;
            self.earlier_balances.iter().find(is_match).map_or(0, |balance| balance.lamports)
        };
        // After a leader's restart, its index can name a slot that was skipped.
        named_slots.retain(|slot| *slot <= start.solana_slot || slots.binary_search(slot).is_ok());
        let reads = futures::stream::iter(named_slots).map(|slot| self.read_block(slot));
        let mut reads = reads.buffered(MAX_CONCURRENT_FETCH_COUNT);
        while let Some((block, changes)) = reads.try_next().await? {
            let Position { solana_slot: slot, height } = block.position;
            // These blocks have no parent check, so the position in `slots` is the only check of a height.
            let expected_height = slots.binary_search(&slot).map_or(height, |index| start.height + 1 + index as Slot);
            if height != expected_height {
                return Err(create_error(format!(
                    "the block of slot {slot} has height {height}; expected {expected_height}"
                )));
            }
            for BalanceChange { address, pre_lamports, post_lamports } in changes {
                let lamports = balances.insert(address, post_lamports).unwrap_or_else(|| get_start_lamports(address));
                if slot > start.solana_slot && lamports != pre_lamports {
                    return Err(create_error(format!("the index omits a transaction of {address} before slot {slot}")));
                }
            }
            if slot > start.solana_slot {
                blocks.push(block);
            } else {
                has_earlier_entry = !balances.is_empty();
            }
        }
        if !has_earlier_entry {
            return Err(create_error("the index lists no earlier transaction, so it may not reach back that far"));
        }
        let get_lamports = |address| balances.get(&address).copied().unwrap_or_else(|| get_start_lamports(address));
        match end_balances.into_iter().find(|&(address, lamports)| get_lamports(address) != lamports) {
            Some((address, _)) => Err(create_error(format!("the index omits the last transaction of {address}"))),
            None => Ok(blocks),
        }
    }

    /// Returns the finalized slot, and the balances after its block.
    async fn read_balances(&self) -> Result<(Slot, HashMap<Address, u64>), LedgerError> {
        if self.fee_payers.len() > MAX_ACCOUNTS_PER_CALL {
            return Err(create_error(format!("one call cannot read {} balances", self.fee_payers.len())));
        }
        let call = create_accounts_call(self.fee_payers, "finalized", 0);
        let accounts = self.call_method(call, |reply| parse_accounts(reply, self.fee_payers.len())).await?;
        let balances =
            self.fee_payers.iter().zip(accounts.value).map(|(&address, account)| (address, account.lamports));
        Ok((accounts.context.slot, balances.collect()))
    }

    /// Returns the slots of the blocks after `start` through that of `end_slot`, if the node has all of them.
    async fn list_block_slots(&self, start: Position, end_slot: Slot) -> Result<Vec<Slot>, LedgerError> {
        let mut slots = Vec::new();
        for first_slot in (start.solana_slot + 1..=end_slot).step_by(MAX_LISTED_SLOT_COUNT as usize) {
            let last_slot = end_slot.min(first_slot + MAX_LISTED_SLOT_COUNT - 1);
            let call = ("getBlocks", json!([first_slot, last_slot, {"commitment": "finalized"}]));
            slots.extend(self.call_method(call, |reply| reply.parse_result::<Vec<Slot>>()).await?);
        }
        let expected_count = self.read_block(end_slot).await?.0.position.height.saturating_sub(start.height);
        if slots.len() as Slot != expected_count || slots.last() != Some(&end_slot) {
            return Err(create_error(format!("the node lists {} blocks; expected {expected_count}", slots.len())));
        }
        Ok(slots)
    }

    /// Returns the slots after `start_slot` through `end_slot` whose blocks name `address`, and the last earlier one.
    async fn list_named_slots(
        &self,
        address: &Address,
        start_slot: Slot,
        end_slot: Slot,
    ) -> Result<Vec<Slot>, LedgerError> {
        let (mut slots, mut last_signature) = (Vec::new(), None);
        for _ in 0..MAX_PAGE_COUNT {
            let options = json!({
                "commitment": "finalized",
                "minContextSlot": end_slot,
                "limit": PAGE_ENTRY_COUNT,
                "before": last_signature,
            });
            let call = ("getSignaturesForAddress", json!([address.to_string(), options]));
            let page: Vec<IndexEntry> = self.call_method(call, |reply| reply.parse_result()).await?;
            // A provider may shorten a page, so only an empty one ends the list.
            let Some(last_entry) = page.last() else { return Ok(slots) };
            last_signature = Some(last_entry.signature.clone());
            for entry in page.iter().filter(|entry| entry.slot <= end_slot) {
                slots.push(entry.slot);
                if entry.slot <= start_slot {
                    return Ok(slots);
                }
            }
        }
        Err(create_error(format!("over {} transactions name {address}", slots.len())))
    }

    async fn read_block(&self, slot: Slot) -> Result<(ParsedBlock, Vec<BalanceChange>), LedgerError> {
        let parse_reply = |reply: &Reply| {
            let json: BlockJson<'_> = reply.parse_result()?;
            let changes = json.list_balance_changes(self.fee_payers);
            let mut block = json.parse_block(slot, true)?;
            block.retain_signed(self.addresses);
            Ok((block, changes))
        };
        self.call_method(create_block_call(slot, "accounts", true), parse_reply).await
    }

    async fn call_method<T>(
        &self,
        call: Call,
        parse_reply: impl Fn(&Reply) -> Result<T, CallError>,
    ) -> Result<T, LedgerError> {
        let (calls, started_at, mut failure_count) = ([call], Instant::now(), 0);
        loop {
            let options = (Priority::Bulk, ClusterCheck::Genesis);
            let result = self.pool.call_node(self.node_index, &calls, options, |[reply], _| parse_reply(&reply)).await;
            if result.is_ok() || failure_count + 1 == ROUND_COUNT || started_at.elapsed() >= 2 * BULK_TIMEOUT {
                return result;
            }
            tokio::time::sleep(compute_backoff(failure_count)).await;
            failure_count += 1;
        }
    }
}
