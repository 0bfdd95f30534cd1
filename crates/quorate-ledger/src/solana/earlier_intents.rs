//! Finds out whether another cluster has used a fee payer. This cluster would land that one's ids again.
//!
//! A node prunes its history without a sign in its address index. So any node's evidence counts, and the lack of it only
//! from an own node that has the key's whole history. A quorum may share a fallback, so a fallback never shows that a key
//! is unused, and an own node overrules its heights.

use std::time::Duration;

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use futures::StreamExt;
use futures::future::select_ok;
use futures::stream::FuturesUnordered;
use quorate_transaction::{Address, parse_transaction};
use quorate_types::Slot;
use serde::Deserialize;
use serde_json::json;
use tokio::time::{Instant, timeout_at};

use super::SolanaConnection;
use super::block_json::{BlockJson, create_block_call};
use super::blocks::{NO_BLOCK_CODES, NO_HISTORY_CODES};
use super::pool::{NodePool, ROUND_COUNT};
use super::rate_limiter::{Priority, compute_backoff};
use super::rpc::{Call, CallError, ClusterCheck, Reply, create_accounts_call, create_error, parse_accounts};
use crate::LedgerError;

/// Each takes one call, so at the default rate limit this many take half a minute.
const MAX_TRANSACTION_COUNT: usize = 1000;
/// Once an own node has shown the whole history, the other nodes get this long.
const REMAINING_NODES_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Deserialize)]
struct IndexEntry {
    signature: String,
    slot: Slot,
}

#[derive(Deserialize)]
struct TransactionJson {
    /// The text and its encoding.
    transaction: (String, String),
}

/// What one node knows of a fee payer.
enum History {
    /// The key has paid for the intent with this signature.
    Used(String),
    Unused,
    /// The node lacks a part of the key's history, and has no intent in the rest.
    Truncated,
    /// A shared node has an intent, and every own node has failed to answer whether it precedes the end height.
    Unverified(LedgerError),
}

#[derive(Deserialize)]
struct SignatureStatus {
    slot: Slot,
}

#[derive(Deserialize)]
struct SignatureStatuses {
    value: [Option<SignatureStatus>; 1],
}

impl SolanaConnection {
    /// Fails with [`LedgerError::Unusable`] if `fee_payer` has paid for an intent in a block below `end_height`, or if no own
    /// node has enough of its history to rule that out.
    pub fn check_fee_payer(&self, fee_payer: &Address, end_height: Slot) -> Result<(), LedgerError> {
        self.runtime.block_on(self.ask_all_nodes(fee_payer, end_height))
    }

    pub(super) async fn ask_all_nodes(&self, fee_payer: &Address, end_height: Slot) -> Result<(), LedgerError> {
        self.pool.check_cluster()?;
        let create_reader = |pool, node_index, is_shared| HistoryReader { pool, node_index, is_shared, fee_payer };
        let own_readers =
            &Vec::from_iter(self.pool.list_nodes().into_iter().map(|index| create_reader(&*self.pool, index, false)));
        if own_readers.is_empty() {
            return Err(create_error("no own node serves the cluster's ledger"));
        }
        let shared_readers = Vec::from_iter(self.fallbacks.iter().map(|pool| create_reader(&**pool, 0, true)));
        let readers = own_readers.iter().chain(&shared_readers);
        let mut reads = FuturesUnordered::from_iter(
            readers.map(|reader| async move { (reader.is_shared, reader.read_history(end_height, own_readers).await) }),
        );
        let create_read_error =
            |error| create_error(format!("cannot read the history of the fee payer {fee_payer}: {error}"));
        let (mut is_unused, mut deadline, mut last_error) = (false, None, None);
        loop {
            let next = match deadline {
                Some(deadline) => timeout_at(deadline, reads.next()).await.unwrap_or(None),
                None => reads.next().await,
            };
            match next {
                None => break,
                Some((_, Ok(History::Used(signature)))) => {
                    return Err(LedgerError::Unusable(format!(
                        "the fee payer {fee_payer} has paid for an earlier cluster's intent (signature={signature}). This \
                         cluster does not know that one's ids, and would land them again. Keep using that cluster, or \
                         accept this with --forget-ids (ledger.forget_ids = true)"
                    )));
                }
                Some((_, Ok(History::Unverified(error)))) => return Err(create_read_error(error)),
                Some((false, Ok(History::Unused))) => {
                    is_unused = true;
                    deadline = deadline.or(Some(Instant::now() + REMAINING_NODES_TIMEOUT));
                }
                Some((true, _) | (false, Ok(History::Truncated))) => {}
                Some((false, Err(error))) => last_error = Some(error),
            }
        }
        match last_error {
            _ if is_unused => Ok(()),
            Some(error) => Err(create_read_error(error)),
            None => Err(LedgerError::Unusable(format!(
                "no own node has the history of the fee payer {fee_payer} back to its funding, so an earlier cluster may \
                 have used it. Take a new key, set ledger.own_fallback_rpc_url to a node with that history, or accept \
                 this with --forget-ids (ledger.forget_ids = true)"
            ))),
        }
    }
}

struct HistoryReader<'a> {
    pool: &'a NodePool,
    node_index: usize,
    /// A quorum may share the node, so its transactions count only with a valid signature.
    is_shared: bool,
    fee_payer: &'a Address,
}

impl HistoryReader<'_> {
    async fn read_history(&self, end_height: Slot, own_readers: &[Self]) -> Result<History, LedgerError> {
        // A key that is funded after this call has that transaction in the list.
        let call = create_accounts_call(std::slice::from_ref(self.fee_payer), "confirmed", 0);
        let is_funded = self.call_method(call, |reply| parse_accounts(reply, 1)).await?.value[0].lamports > 0;
        let entries = self.list_newest_entries().await?;
        // An executor that starts late sees its own cluster's transactions first.
        let (mut first_index, mut end_index) = (0, entries.len());
        while first_index < end_index {
            let index = first_index.midpoint(end_index);
            match self.read_height(entries[index].slot).await? {
                Some(height) if height >= end_height => first_index = index + 1,
                _ => end_index = index,
            }
        }
        let mut has_gap = false;
        for IndexEntry { signature, slot } in &entries[first_index..] {
            match self.is_intent(signature).await? {
                Some(true) => match self.read_height(*slot).await? {
                    Some(height) if height < end_height => {
                        if self.is_shared {
                            let ask_node =
                                |own| Box::pin(Self::is_later_transaction(own, signature, *slot, end_height));
                            match select_ok(own_readers.iter().map(ask_node)).await {
                                Ok((true, _)) => continue,
                                Ok((false, _)) => {}
                                Err(error) => return Ok(History::Unverified(error)),
                            }
                        }
                        return Ok(History::Used(signature.clone()));
                    }
                    height => has_gap |= height.is_none(),
                },
                is_intent => has_gap |= is_intent.is_none(),
            }
        }
        // The genesis of a test ledger funds a key without a transaction.
        let is_whole = !has_gap
            && (entries.len() >= MAX_TRANSACTION_COUNT
                || self.read_height(1).await?.is_some()
                || match entries.last() {
                    Some(oldest) => self.is_first_funding(oldest.slot).await?,
                    None => !is_funded,
                });
        Ok(if is_whole { History::Unused } else { History::Truncated })
    }

    /// Returns whether this node shows that the transaction is at or above `end_height`. `reported_slot` is a shared node's
    /// claim, which is used only if this node lacks the transaction.
    async fn is_later_transaction(
        &self,
        signature: &str,
        reported_slot: Slot,
        end_height: Slot,
    ) -> Result<bool, LedgerError> {
        let call = create_accounts_call(std::slice::from_ref(self.fee_payer), "confirmed", 0);
        let tip_slot = self.call_method(call, |reply| parse_accounts(reply, 1)).await?.context.slot;
        let call = ("getSignatureStatuses", json!([[signature], {"searchTransactionHistory": true}]));
        let SignatureStatuses { value: [status] } = self.call_method(call, |reply| reply.parse_result()).await?;
        let slot = status.map_or(reported_slot, |status| status.slot);
        // A block after this node's tip is at least one higher than the tip.
        let height = self.read_height(slot.min(tip_slot)).await?;
        Ok(height.is_some_and(|height| height + Slot::from(slot > tip_slot) >= end_height))
    }

    async fn list_newest_entries(&self) -> Result<Vec<IndexEntry>, LedgerError> {
        let mut entries = Vec::<IndexEntry>::new();
        // A provider may shorten a page, so only an empty one ends the list.
        while entries.len() < MAX_TRANSACTION_COUNT {
            let (limit, before) = (MAX_TRANSACTION_COUNT - entries.len(), entries.last().map(|entry| &entry.signature));
            let options = json!({"commitment": "confirmed", "limit": limit, "before": before});
            let call = ("getSignaturesForAddress", json!([self.fee_payer.to_string(), options]));
            let page: Vec<_> = self.call_method(call, |reply| reply.parse_result()).await?;
            if page.is_empty() {
                break;
            }
            entries.extend(page);
        }
        Ok(entries)
    }

    /// Returns `None` if the node lacks the block.
    async fn read_block<T>(
        &self,
        (slot, details): (Slot, &'static str),
        convert_block: impl Fn(BlockJson<'_>) -> Result<T, CallError>,
    ) -> Result<Option<T>, LedgerError> {
        let is_absent = |code| NO_BLOCK_CODES.contains(&code) || NO_HISTORY_CODES.contains(&code);
        let parse_reply = |reply: &Reply| match reply.parse_result::<Option<BlockJson<'_>>>() {
            Err(error) if error.get_code().is_some_and(is_absent) => Ok(None),
            result => result?.map(&convert_block).transpose(),
        };
        self.call_method(create_block_call(slot, details, false), parse_reply).await
    }

    async fn read_height(&self, slot: Slot) -> Result<Option<Slot>, LedgerError> {
        self.read_block((slot, "none"), |json| Ok(json.parse_block(slot, false)?.position.height)).await
    }

    /// Returns whether the key had no balance before the block of `slot`, which names it.
    async fn is_first_funding(&self, slot: Slot) -> Result<bool, LedgerError> {
        let addresses = std::slice::from_ref(self.fee_payer);
        let changes = self.read_block((slot, "accounts"), |json| Ok(json.list_balance_changes(addresses))).await?;
        Ok(changes.unwrap_or_default().first().is_some_and(|change| change.pre_lamports == 0))
    }

    /// Returns `None` if the node lacks the transaction.
    async fn is_intent(&self, signature: &str) -> Result<Option<bool>, LedgerError> {
        let options =
            json!({"commitment": "confirmed", "encoding": "base64", "maxSupportedTransactionVersion": u8::MAX});
        let call = ("getTransaction", json!([signature, options]));
        let json: Option<TransactionJson> = self.call_method(call, |reply| reply.parse_result()).await?;
        Ok(json.map(|json| {
            let bytes = BASE64_STANDARD.decode(json.transaction.0).unwrap_or_default();
            parse_transaction(&bytes).is_ok_and(|parsed| {
                let is_signed = || {
                    UnparsedPublicKey::new(&ED25519, self.fee_payer).verify(parsed.message, &parsed.signature.0).is_ok()
                };
                parsed.fee_payer == *self.fee_payer
                    && parsed.get_intent_key().is_some()
                    && (!self.is_shared || is_signed())
            })
        }))
    }

    async fn call_method<T>(
        &self,
        call: Call,
        parse_reply: impl Fn(&Reply) -> Result<T, CallError>,
    ) -> Result<T, LedgerError> {
        let (calls, options, mut round) = ([call], (Priority::Bulk, ClusterCheck::Genesis), 0);
        loop {
            let result = self.pool.call_node(self.node_index, &calls, options, |[reply], _| parse_reply(&reply)).await;
            if result.is_ok() || round + 1 == ROUND_COUNT {
                return result;
            }
            tokio::time::sleep(compute_backoff(round)).await;
            round += 1;
        }
    }
}
