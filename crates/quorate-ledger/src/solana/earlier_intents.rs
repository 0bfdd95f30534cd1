//! Finds out whether another cluster has used a fee payer. This cluster would land that one's ids again.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use quorate_transaction::{Address, parse_transaction};
use quorate_types::Slot;
use serde::Deserialize;
use serde_json::json;

use super::block_json::{BlockJson, create_block_call};
use super::blocks::{NO_BLOCK_CODES, NO_HISTORY_CODES};
use super::pool::NodePool;
use super::rate_limiter::Priority;
use super::rpc::{ClusterCheck, Reply};
use crate::LedgerError;

/// Each takes one call, so at the default rate limit this many take half a minute.
const MAX_TRANSACTION_COUNT: usize = 1000;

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

/// Fails with [`LedgerError::Unusable`] if `fee_payer` has paid for an intent in a block below `first_block_height`.
pub(super) async fn check_fee_payer(
    pool: &NodePool,
    fee_payer: &Address,
    first_block_height: Slot,
) -> Result<(), LedgerError> {
    let entries = list_newest_entries(pool, fee_payer).await?;
    // An executor with an empty disk sees its own cluster's transactions first.
    let (mut first_index, mut end_index) = (0, entries.len());
    while first_index < end_index {
        let index = first_index.midpoint(end_index);
        match read_height(pool, entries[index].slot).await? {
            Some(height) if height >= first_block_height => first_index = index + 1,
            _ => end_index = index,
        }
    }
    for IndexEntry { signature, slot } in &entries[first_index..] {
        if is_intent(pool, signature, fee_payer).await?
            && let Some(height) = read_height(pool, *slot).await?.filter(|&height| height < first_block_height)
        {
            return Err(LedgerError::Unusable(format!(
                "the fee payer {fee_payer} paid for an intent at height {height} (signature={signature}), below \
                 ledger.first_block_height={first_block_height}. This cluster does not know the ids of that earlier \
                 cluster, and would land them again. Keep using that cluster, or accept this with `quorate init \
                 --forget-ids` (ledger.forget_ids = true)"
            )));
        }
    }
    Ok(())
}

async fn list_newest_entries(pool: &NodePool, address: &Address) -> Result<Vec<IndexEntry>, LedgerError> {
    let mut entries = Vec::<IndexEntry>::new();
    // A provider may shorten a page, so only an empty one ends the list.
    while entries.len() < MAX_TRANSACTION_COUNT {
        let (limit, before) = (MAX_TRANSACTION_COUNT - entries.len(), entries.last().map(|entry| &entry.signature));
        let options = json!({"commitment": "confirmed", "limit": limit, "before": before});
        let call = ("getSignaturesForAddress", json!([address.to_string(), options]));
        let page: Vec<_> = pool.call_method(call, Priority::Bulk).await?;
        if page.is_empty() {
            break;
        }
        entries.extend(page);
    }
    Ok(entries)
}

/// Returns `None` if the node lacks the block.
async fn read_height(pool: &NodePool, slot: Slot) -> Result<Option<Slot>, LedgerError> {
    let is_absent = |code| NO_BLOCK_CODES.contains(&code) || NO_HISTORY_CODES.contains(&code);
    let parse_replies = |[reply]: [Reply; 1], _| match reply.parse_result::<Option<BlockJson<'_>>>() {
        Err(error) if error.get_code().is_some_and(is_absent) => Ok(None),
        result => result?.map(|json| Ok(json.parse_block(slot, false)?.position.height)).transpose(),
    };
    let calls = [create_block_call(slot, "none", false)];
    Ok(pool.call_batch(calls, (Priority::Bulk, ClusterCheck::Genesis), parse_replies).await?.0)
}

async fn is_intent(pool: &NodePool, signature: &str, fee_payer: &Address) -> Result<bool, LedgerError> {
    let options = json!({"commitment": "confirmed", "encoding": "base64", "maxSupportedTransactionVersion": u8::MAX});
    let json: Option<TransactionJson> =
        pool.call_method(("getTransaction", json!([signature, options])), Priority::Bulk).await?;
    let bytes = json.and_then(|json| BASE64_STANDARD.decode(json.transaction.0).ok()).unwrap_or_default();
    Ok(parse_transaction(&bytes)
        .is_ok_and(|parsed| parsed.fee_payer == *fee_payer && parsed.get_intent_key().is_some()))
}
