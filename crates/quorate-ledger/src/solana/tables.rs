//! Reads lookup tables from the own nodes on their first use, and keeps them.
//!
//! A leader resolves tables in its root block, and silently drops a transaction with entries that are not there. So only
//! finalized entries count. They never change, and a closed table's address cannot be used again.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use itertools::Itertools;
use parking_lot::{Mutex, RwLock};
use quorate_transaction::{Account, Address, TableSource, parse_stored_table};
use quorate_types::Slot;
use serde_json::json;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, oneshot, watch};

use super::pool::{MAX_ACCOUNTS_PER_CALL, NodePool};
use super::rate_limiter::{Priority, RateLimiter};
use super::rpc::{CallError, ClusterCheck, Contextual, Reply, create_accounts_call, parse_accounts};
use super::tip::{RECENT_BLOCKHASHES_SYSVAR, TipPoller, parse_blockhashes};
use crate::LedgerError;

/// One more than a full table has. A bot may name any account, and one can have 10 MiB.
const MAX_READ_BYTES: usize = 8249;
/// A full table takes 8 KiB.
const MAX_TABLE_COUNT: usize = 4096;
const MAX_QUEUE_LENGTH: usize = 1024;
/// The last account of a call shows which chain the reply is of.
const MAX_TABLES_PER_CALL: usize = MAX_ACCOUNTS_PER_CALL - 1;
const MAX_CONCURRENT_CALL_COUNT: usize = 16;
/// A table that is used at this age is read again in the background.
const REFRESH_AGE: Duration = Duration::from_secs(10);
/// A table can be closed 513 slots after its deactivation, so the ingress does not pin an older copy.
const MAX_PINNED_AGE: Duration = Duration::from_secs(60);
/// A table is not read again in the background within this time.
const MIN_READ_INTERVAL: Duration = Duration::from_millis(150);
/// With a smaller share of the rate, reads wait for most of the default window. They then also take the requests of the
/// polls and probes, which leaves them this many.
const MIN_CALLS_PER_S: u32 = 13;
/// A request that waited longer for its tables would have a stale pin.
const LOAD_TIMEOUT: Duration = Duration::from_millis(400);

/// The usable entries of each of a request's tables. An account that is no active table has none.
pub type TableEntries = Vec<Arc<[Address]>>;

struct Table {
    entries: Arc<[Address]>,
    /// The last read found an active table. Otherwise `entries` serve only requests that are already pinned.
    is_active: bool,
    read_at: Instant,
}

struct Read {
    addresses: Vec<Address>,
    /// Gets whether the read has succeeded. `None`: nobody waits.
    waiter: Option<oneshot::Sender<bool>>,
}

pub struct TableCache {
    pool: Arc<NodePool>,
    tips: Arc<TipPoller>,
    runtime: Handle,
    tables: RwLock<HashMap<Address, Table>>,
    reads: mpsc::Sender<Read>,
    /// The tables whose read in the background is queued or in progress.
    pending_addresses: Mutex<HashSet<Address>>,
    /// Changes after each read.
    updates: watch::Sender<()>,
    needs_precedence: bool,
}

impl TableCache {
    /// Starts on the current runtime. Reads beyond `max_calls_per_s` share calls.
    pub(super) fn start(pool: Arc<NodePool>, tips: Arc<TipPoller>, max_calls_per_s: u32) -> Arc<Self> {
        let (reads, receiver) = mpsc::channel(MAX_QUEUE_LENGTH);
        let (tables, updates) = (RwLock::default(), watch::Sender::default());
        let cache = Arc::new(Self {
            pool,
            tips,
            runtime: Handle::current(),
            tables,
            reads,
            pending_addresses: Mutex::default(),
            updates,
            needs_precedence: max_calls_per_s < MIN_CALLS_PER_S,
        });
        tokio::spawn(Arc::clone(&cache).serve_reads(receiver, RateLimiter::new(max_calls_per_s.max(MIN_CALLS_PER_S))));
        cache
    }

    pub(super) fn watch_updates(&self) -> watch::Receiver<()> {
        self.updates.subscribe()
    }

    /// Returns the tables if all were read recently.
    pub fn find_tables(&self, addresses: &[Address]) -> Option<TableEntries> {
        let tables = self.tables.read();
        let find_table = |address| {
            let table = tables.get(address).filter(|table| table.read_at.elapsed() < MAX_PINNED_AGE)?;
            if table.read_at.elapsed() > REFRESH_AGE {
                self.start_read(address);
            }
            Some(if table.is_active { Arc::clone(&table.entries) } else { Arc::default() })
        };
        addresses.iter().map(find_table).collect()
    }

    /// Reads the tables, and passes them to `handle_tables` on another thread. It passes `None` if no node answers in
    /// time, or `is_sufficient` rejects the tables. Another executor's node may know more entries.
    pub fn load_tables(
        self: &Arc<Self>,
        addresses: Vec<Address>,
        is_sufficient: impl Fn(&TableEntries) -> bool + Send + Sync + 'static,
        handle_tables: impl FnOnce(Option<TableEntries>) + Send + 'static,
    ) {
        let cache = Arc::clone(self);
        self.runtime.spawn(async move {
            let tables = tokio::time::timeout(LOAD_TIMEOUT, cache.read_sufficient_tables(&addresses, is_sufficient));
            handle_tables(tables.await.ok().flatten());
        });
    }

    async fn read_sufficient_tables(
        &self,
        addresses: &[Address],
        is_sufficient: impl Fn(&TableEntries) -> bool,
    ) -> Option<TableEntries> {
        let finalized = self.tips.get_tip().finalized.map(|(position, _)| position);
        let tables = self.read_tables(addresses).await?;
        if is_sufficient(&tables) {
            return Some(tables);
        }
        // Under Alpenglow, the next block makes the entries of a confirmed extension usable.
        self.tips.wait_for_finalized(|position| Some(position) != finalized).await;
        self.read_tables(addresses).await.filter(is_sufficient)
    }

    async fn read_tables(&self, addresses: &[Address]) -> Option<TableEntries> {
        let (waiter, result) = oneshot::channel();
        self.reads.try_send(Read { addresses: addresses.to_vec(), waiter: Some(waiter) }).ok()?;
        result.await.ok().filter(|has_succeeded| *has_succeeded)?;
        self.find_tables(addresses)
    }

    fn start_read(&self, address: &Address) {
        if self.pending_addresses.lock().insert(*address)
            && self.reads.try_send(Read { addresses: vec![*address], waiter: None }).is_err()
        {
            self.pending_addresses.lock().remove(address);
        }
    }

    /// Serves all reads that have queued up with as few calls as possible. A slow call holds up no later one.
    async fn serve_reads(self: Arc<Self>, mut receiver: mpsc::Receiver<Read>, limiter: RateLimiter) {
        let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_CALL_COUNT));
        while let Some(first_read) = receiver.recv().await {
            if first_read.waiter.is_none() && !self.is_due(&first_read.addresses[0]) {
                self.pending_addresses.lock().remove(&first_read.addresses[0]);
                continue;
            }
            if self.needs_precedence {
                self.pool.give_tables_precedence();
            }
            let permit = Arc::clone(&permits).acquire_owned().await;
            // This limiter is never paused.
            let _ = limiter.acquire(1, Priority::Live).await;
            let reads = std::iter::once(first_read).chain(std::iter::from_fn(|| receiver.try_recv().ok()));
            let (cache, reads) = (Arc::clone(&self), reads.take(MAX_QUEUE_LENGTH).collect_vec());
            tokio::spawn(async move {
                cache.complete_reads(reads).await;
                drop(permit);
            });
        }
    }

    fn is_due(&self, address: &Address) -> bool {
        self.tables.read().get(address).is_none_or(|table| table.read_at.elapsed() > MIN_READ_INTERVAL)
    }

    async fn complete_reads(&self, reads: Vec<Read>) {
        let addresses = reads.iter().flat_map(|read| &read.addresses).copied().unique().collect_vec();
        let mut has_succeeded = true;
        for chunk in addresses.chunks(MAX_TABLES_PER_CALL) {
            match self.read_accounts(chunk).await {
                Ok(accounts) => self.store_tables(chunk, &accounts.value, accounts.context.slot),
                Err(_) => has_succeeded = false,
            }
        }
        for read in reads {
            match read.waiter {
                Some(waiter) => _ = waiter.send(has_succeeded),
                None => _ = self.pending_addresses.lock().remove(&read.addresses[0]),
            }
        }
        self.updates.send_replace(());
    }

    /// Takes one request, where a check of the genesis hash would take a second.
    async fn read_accounts(&self, addresses: &[Address]) -> Result<Contextual<Vec<Account>>, LedgerError> {
        let bank = self.tips.wait_for_bank(|_| true).await;
        let mut call = create_accounts_call(&[addresses, &[RECENT_BLOCKHASHES_SYSVAR]].concat(), "finalized", 0);
        call.1[1]["dataSlice"] = json!({"offset": 0, "length": MAX_READ_BYTES});
        let parse_replies = |[reply]: [Reply; 1], _| {
            let mut accounts = parse_accounts(&reply, addresses.len() + 1)?;
            let sysvar = accounts.value.pop().expect("the sysvar is the last address");
            let blockhashes = parse_blockhashes(&sysvar.data);
            match blockhashes.iter().rev().any(|hash| bank.blockhashes.contains(hash)) {
                true => Ok((accounts, *blockhashes.last().expect("a blockhash has matched"))),
                false => Err(CallError::Failed("the reply has no recent blockhash of the confirmed chain".into())),
            }
        };
        let ((accounts, blockhash), node_index) =
            self.pool.call_batch([call], (Priority::Live, ClusterCheck::Blockhash), parse_replies).await?;
        if self.needs_precedence {
            self.tips.record_table_block(accounts.context.slot, blockhash, node_index);
        }
        Ok(accounts)
    }

    /// `solana_slot` is that of the bank with the `accounts`.
    fn store_tables(&self, addresses: &[Address], accounts: &[Account], solana_slot: Slot) {
        let (mut tables, read_at) = (self.tables.write(), Instant::now());
        for (address, account) in addresses.iter().zip(accounts) {
            // An ingress may have pinned a table before its deactivation, and leaders resolve it for 513 more slots.
            let parsed = parse_stored_table(*address, account);
            // An entry is usable from the block after the one that added it.
            let entries = parsed.map_or(&[][..], |(table, _)| match table.last_extended_slot < solana_slot {
                true => table.entries,
                false => &table.entries[..table.previous_length],
            });
            // A node that trails shows fewer entries. Other entries replace the known ones, so a wrong reply does not last.
            let known = tables.remove(address).map(|table| table.entries).filter(|known| known.starts_with(entries));
            let entries = known.unwrap_or_else(|| entries.into());
            tables.insert(
                *address,
                Table { entries, is_active: parsed.is_some_and(|(_, is_active)| is_active), read_at },
            );
        }
        if tables.len() > MAX_TABLE_COUNT {
            let read_times = tables.values().map(|table| table.read_at).sorted_unstable();
            let min_read_at = read_times.rev().nth(MAX_TABLE_COUNT / 2).expect("the cache is full");
            tables.retain(|_, table| table.read_at >= min_read_at);
        }
    }
}

impl TableSource for TableCache {
    fn find_entries(&self, address: &Address, min_length: usize) -> Option<Arc<[Address]>> {
        let entries = self.tables.read().get(address).map(|table| Arc::clone(&table.entries));
        let entries = entries.filter(|entries| entries.len() >= min_length);
        if entries.is_none() {
            self.start_read(address);
        }
        entries
    }
}

impl std::fmt::Debug for TableCache {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("TableCache").field("table_count", &self.tables.read().len()).finish_non_exhaustive()
    }
}
