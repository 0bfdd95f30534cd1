//! Supplies the cluster's transactions of recent blocks, in the place of `getBlock`.
//!
//! Nothing in a stream counts the transactions that pass a filter. Each landing changes its fee payer's balance, though,
//! so a block is used only if its transactions explain the streamed balances. The node then confirms their signatures.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use quorate_transaction::Address;
use quorate_types::{Execution, ExecutionError, Signature, Slot};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::watch;
use yellowstone_grpc_proto::geyser::{
    SubscribeRequest, SubscribeRequestFilterAccounts, SubscribeRequestFilterTransactions,
    SubscribeUpdateTransactionInfo,
};

use super::subscription::{BlockContent, BlockHeader, GeyserServer, StreamError, parse_address};
use super::{MAX_LAG_BLOCKS, RetryTimer};
use crate::solana::block_json::{ParsedBlock, create_entry};
use crate::solana::pool::NodePool;
use crate::solana::rate_limiter::Priority;
use crate::solana::rpc::{ClusterCheck, Contextual, Reply};
use crate::solana::tip::Bank;
use crate::{Block, KeyLister};

const KEY_POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETAINED_BLOCK_COUNT: usize = 128;
/// A block that the polls have shown is awaited for this long, and then fetched.
const MAX_STREAM_DELAY: Duration = Duration::from_millis(500);
/// The limit of `getSignatureStatuses`. For more transactions, one `getBlock` takes fewer requests.
const MAX_STATUS_COUNT: usize = 256;
/// A node can confirm a block shortly before its statuses show that.
const STATUS_RETRY_DELAYS: [Duration; 3] = [Duration::ZERO, Duration::from_millis(50), Duration::from_millis(200)];

/// What the stream shows of a slot.
pub(in crate::solana) enum StreamedSlot {
    /// The block has the transactions that the listed keys have signed.
    Block(Box<ParsedBlock>, Arc<[Address]>),
    Skipped,
    Unknown,
}

#[derive(Clone)]
struct StreamedBlock {
    header: BlockHeader,
    keys: Arc<[Address]>,
    /// `None` if the transactions do not explain the balances. They lack their errors.
    content: Option<Block>,
}

#[derive(Default)]
struct RecentBlocks {
    blocks: BTreeMap<Slot, StreamedBlock>,
    is_subscribed: bool,
    /// Why the last subscription has ended, until the next has a block.
    error: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct StatusJson {
    slot: Slot,
    err: Value,
    confirmation_status: Option<String>,
}

pub(in crate::solana) struct LandingStream {
    server: Arc<GeyserServer>,
    pool: Arc<NodePool>,
    key_lister: Arc<OnceLock<KeyLister>>,
    recent: watch::Sender<RecentBlocks>,
}

impl LandingStream {
    /// Subscribes on the current runtime, once `key_lister` is set.
    pub fn start(server: Arc<GeyserServer>, pool: Arc<NodePool>, key_lister: Arc<OnceLock<KeyLister>>) -> Arc<Self> {
        let stream = Arc::new(Self { server, pool, key_lister, recent: watch::Sender::default() });
        tokio::spawn(Arc::clone(&stream).follow_continuously());
        stream
    }

    /// Returns why the stream lacks the blocks up to `bank`.
    pub fn find_problem(&self, bank: Option<&Bank>) -> Option<String> {
        let recent = self.recent.borrow();
        let is_behind = recent.blocks.last_key_value().zip(bank).is_some_and(|((_, block), bank)| {
            block.header.position.height.saturating_add(MAX_LAG_BLOCKS) < bank.position.height
        });
        let describe_lag = || format!("the landing stream has none of the node's last {MAX_LAG_BLOCKS} blocks");
        recent.error.clone().or_else(|| is_behind.then(describe_lag))
    }

    /// Returns whether `keys` include all whose transactions the executor needs now.
    pub fn has_all_keys(&self, keys: &[Address]) -> bool {
        self.list_keys().iter().all(|key| keys.contains(key))
    }

    /// `bank` is a confirmed one at or after `slot`. The node `node_index` confirms the transactions.
    pub async fn read_slot(&self, slot: Slot, bank: &Bank, node_index: usize) -> StreamedSlot {
        let has_result = |recent: &RecentBlocks| !recent.is_subscribed || recent.blocks.range(slot..).next().is_some();
        _ = tokio::time::timeout(MAX_STREAM_DELAY, self.recent.subscribe().wait_for(has_result)).await;
        let next_block = self.recent.borrow().blocks.range(slot..).next().map(|(_, block)| block.clone());
        let Some(StreamedBlock { header, keys, content }) = next_block.filter(|block| block.header.is_on_chain(bank))
        else {
            return StreamedSlot::Unknown;
        };
        if header.position.solana_slot > slot {
            return if header.parent_slot < slot { StreamedSlot::Skipped } else { StreamedSlot::Unknown };
        }
        let Some(mut content) = content.filter(|_| self.has_all_keys(&keys)) else { return StreamedSlot::Unknown };
        if !self.confirm_transactions(&mut content, slot, node_index).await {
            return StreamedSlot::Unknown;
        }
        let BlockHeader { position, blockhash, parent_slot, previous_blockhash, time_ms } = header;
        let Block { transactions, cosigners, records, .. } = content;
        let block = ParsedBlock {
            position,
            blockhash,
            parent_slot,
            previous_blockhash,
            time_ms,
            transactions,
            cosigners,
            records,
            unparsed_fee_payers: Vec::new(),
        };
        StreamedSlot::Block(Box::new(block), keys)
    }

    /// Returns whether the node has confirmed each transaction of `block` in `slot`, and adds their errors. A stream can
    /// mix the transactions of an abandoned version of a slot into the confirmed one.
    async fn confirm_transactions(&self, block: &mut Block, slot: Slot, node_index: usize) -> bool {
        let count = block.transactions.len();
        if count == 0 || count > MAX_STATUS_COUNT {
            return count == 0;
        }
        let signatures = block.transactions.iter().map(|entry| bs58::encode(entry.signature.0).into_string());
        let calls = [("getSignatureStatuses", json!([Vec::from_iter(signatures)]))];
        let parse_replies = |[reply]: [Reply; 1], _| reply.parse_result::<Contextual<Vec<Option<StatusJson>>>>();
        let is_confirmed = |status: &StatusJson| {
            status.slot == slot && matches!(status.confirmation_status.as_deref(), Some("confirmed" | "finalized"))
        };
        for delay in STATUS_RETRY_DELAYS {
            tokio::time::sleep(delay).await;
            let options = (Priority::Bulk, ClusterCheck::Blockhash);
            let Ok(statuses) = self.pool.call_node(node_index, &calls, options, parse_replies).await else { break };
            let statuses = Vec::from_iter(statuses.value.into_iter().flatten().filter(is_confirmed));
            if statuses.len() == count {
                for (entry, status) in block.transactions.iter_mut().zip(statuses) {
                    entry.execution.error = (!status.err.is_null()).then(|| ExecutionError::from_json(&status.err));
                }
                return true;
            }
        }
        false
    }

    fn list_keys(&self) -> Vec<Address> {
        self.key_lister.get().map(|list_keys| list_keys()).unwrap_or_default()
    }

    async fn follow_continuously(self: Arc<Self>) {
        while self.list_keys().is_empty() {
            tokio::time::sleep(KEY_POLL_INTERVAL).await;
        }
        let mut timer = RetryTimer::new();
        loop {
            let Err(error) = self.follow_keys(self.list_keys().into()).await else { continue };
            let message = self.server.describe_error("landing", &error);
            self.recent.send_modify(|recent| {
                if matches!(error, StreamError::Inconsistent(_)) {
                    recent.blocks.clear();
                }
                recent.is_subscribed = false;
                if recent.error.replace(message.clone()).is_none() {
                    tracing::warn!("{message}");
                }
            });
            timer.wait_for_retry().await;
        }
    }

    /// Returns once the executor needs a further key.
    async fn follow_keys(&self, keys: Arc<[Address]>) -> Result<(), StreamError> {
        let texts = Vec::from_iter(keys.iter().map(Address::to_string));
        let accounts = SubscribeRequestFilterAccounts { account: texts.clone(), ..Default::default() };
        let transactions = SubscribeRequestFilterTransactions { account_include: texts, ..Default::default() };
        let filters = SubscribeRequest {
            accounts: [("balances".into(), accounts)].into(),
            transactions: [("landings".into(), transactions)].into(),
            ..SubscribeRequest::default()
        };
        let (mut stream, mut balances) = (self.server.subscribe(filters).await?, HashMap::new());
        while self.has_all_keys(&keys) {
            let content = stream.read_block().await?;
            let (header, slot) = (stream.header, stream.header.position.solana_slot);
            let content = convert_block(&header, content, &keys, &mut balances);
            if content.is_none() {
                tracing::info!(slot, "the stream does not explain the keys' balances, so the block is fetched");
            }
            self.recent.send_modify(|recent| {
                if recent.error.take().is_some() {
                    tracing::info!("the landing stream has resumed");
                }
                recent.is_subscribed = true;
                // A new subscription may be on another chain, or at an earlier slot.
                recent.blocks.split_off(&slot);
                recent.blocks.insert(slot, StreamedBlock { header, keys: Arc::clone(&keys), content });
                if recent.blocks.len() > RETAINED_BLOCK_COUNT {
                    recent.blocks.pop_first();
                }
            });
        }
        Ok(())
    }
}

struct StreamedTransaction {
    signature: Signature,
    static_keys: Vec<Address>,
    signer_count: usize,
    fee_lamports: u64,
    /// Each account, with its lamports before and after.
    balances: Vec<(Address, u64, u64)>,
}

fn parse_transaction(info: SubscribeUpdateTransactionInfo) -> Option<StreamedTransaction> {
    let (transaction, meta) = (info.transaction?, info.meta?);
    let (static_keys, signer_count) = (transaction.message?.account_keys, transaction.signatures.len());
    let keys = static_keys.iter().chain(&meta.loaded_writable_addresses).chain(&meta.loaded_readonly_addresses);
    let keys: Vec<_> = keys.map(|bytes| parse_address(bytes)).collect::<Option<_>>()?;
    let has_balances = [meta.pre_balances.len(), meta.post_balances.len()] == [keys.len(); 2];
    (has_balances && (1..=static_keys.len()).contains(&signer_count)).then_some(StreamedTransaction {
        signature: Signature(info.signature.try_into().ok()?),
        static_keys: keys[..static_keys.len()].to_vec(),
        signer_count,
        fee_lamports: meta.fee,
        balances: itertools::izip!(keys, meta.pre_balances, meta.post_balances).collect(),
    })
}

/// Returns the transactions that one of `keys` has signed, if all together lead from the known `balances` to the
/// streamed ones. Advances `balances` to the end of the block. The first block that names a key only reveals its balance.
fn convert_block(
    header: &BlockHeader,
    mut content: BlockContent,
    keys: &[Address],
    balances: &mut HashMap<Address, u64>,
) -> Option<Block> {
    content.transactions.sort_by_key(|info| info.index);
    let (mut block, mut is_explained) = (Block::new(header.position.height, Vec::new()), true);
    for info in content.transactions {
        let Some(transaction) = parse_transaction(info) else {
            is_explained = false;
            continue;
        };
        for &(key, pre_lamports, post_lamports) in transaction.balances.iter().filter(|each| keys.contains(&each.0)) {
            is_explained &= balances.insert(key, post_lamports) == Some(pre_lamports);
            is_explained &= pre_lamports == post_lamports || content.accounts.contains_key(&key);
        }
        let StreamedTransaction { signature, static_keys, signer_count, fee_lamports, .. } = transaction;
        if static_keys[..signer_count].iter().any(|signer| keys.contains(signer)) {
            let solana_slot = Some(header.position.solana_slot);
            let execution = Execution { error: None, fee_lamports: Some(fee_lamports), solana_slot };
            let (first_key, last_key) = (static_keys[0], static_keys[static_keys.len() - 1]);
            let (entry, record) =
                create_entry(signature, [first_key, last_key], execution, || Some(static_keys.clone()))?;
            block.add_transaction(entry, &static_keys[1..signer_count]);
            block.records.extend(record);
        }
    }
    for (key, info) in content.accounts {
        is_explained &= balances.insert(key, info.lamports) == Some(info.lamports);
    }
    is_explained.then_some(block)
}
