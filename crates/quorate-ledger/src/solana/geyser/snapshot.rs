//! Reads the accounts of the watch rules with `getProgramAccounts`.

use std::sync::Arc;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use quorate_transaction::{Account, AccountFilter, Address, WatchRule};
use quorate_types::Slot;
use serde::Deserialize;
use serde_json::json;

use crate::LedgerError;
use crate::solana::pool::NodePool;
use crate::solana::rate_limiter::Priority;
use crate::solana::rpc::{
    AccountJson, Base58, ClusterCheck, Contextual, MIN_CONTEXT_SLOT_CODE, Reply, SCAN_METHOD, create_error,
};

/// A node that trails the stream is asked again after this long, at most that many times.
const TRAIL_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_ATTEMPT_COUNT: usize = 25;

#[derive(Deserialize)]
struct EntryJson {
    pubkey: Base58<Address>,
    account: AccountJson,
}

#[derive(Default)]
pub(super) struct AccountSnapshot {
    pub accounts: Vec<(Address, Account)>,
    /// For each rule, the confirmed slot at which it was read.
    pub slots: Vec<Slot>,
}

/// Reads each of `rules` at `min_slot` or later.
pub(super) async fn read_snapshot(
    pool: Arc<NodePool>,
    rules: Arc<[WatchRule]>,
    min_slot: Slot,
) -> Result<AccountSnapshot, LedgerError> {
    let mut snapshot = AccountSnapshot::default();
    for rule in rules.iter() {
        let Contextual { context, value } = read_rule(&pool, rule, min_slot).await?;
        let accounts = value.into_iter().map(|entry| (entry.pubkey.0, entry.account.0));
        snapshot.accounts.extend(accounts.filter(|(_, account)| rule.is_match(account)));
        snapshot.slots.push(context.slot);
    }
    Ok(snapshot)
}

/// Asks only the own nodes. The error of a shared one would stay in the state of a whole quorum.
async fn read_rule(
    pool: &NodePool,
    rule: &WatchRule,
    min_slot: Slot,
) -> Result<Contextual<Vec<EntryJson>>, LedgerError> {
    let filters = Vec::from_iter(rule.filters.iter().map(|filter| match filter {
        AccountFilter::DataSize(size) => json!({"dataSize": size}),
        AccountFilter::Memcmp { offset, bytes } => {
            json!({"memcmp": {"offset": offset, "bytes": BASE64_STANDARD.encode(bytes), "encoding": "base64"}})
        }
    }));
    let options = json!({
        "commitment": "confirmed",
        "encoding": "base64",
        "filters": filters,
        "minContextSlot": min_slot,
        "withContext": true,
    });
    let calls = [(SCAN_METHOD, json!([rule.owner.to_string(), options]))];
    let parse_replies = |[reply]: [Reply; 1], _| match reply.parse_result::<Contextual<Vec<EntryJson>>>() {
        Err(error) if error.get_code() == Some(MIN_CONTEXT_SLOT_CODE) => Ok(None),
        result => result.map(Some),
    };
    let mut last_error = create_error(format!("no own node has reached slot {min_slot}"));
    for _ in 0..MAX_ATTEMPT_COUNT {
        let mut is_trailing = false;
        for node_index in pool.list_nodes() {
            match pool.call_node(node_index, &calls, (Priority::Bulk, ClusterCheck::Genesis), parse_replies).await {
                Ok(Some(accounts)) if accounts.context.slot >= min_slot => return Ok(accounts),
                Ok(_) => is_trailing = true,
                Err(error) => last_error = error,
            }
        }
        if !is_trailing {
            break;
        }
        tokio::time::sleep(TRAIL_RETRY_DELAY).await;
    }
    Err(last_error)
}
