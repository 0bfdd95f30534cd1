//! Reads lookup tables on their first use, and keeps them.
//!
//! A leader resolves tables in its root block, and silently drops a transaction with entries that are not there. So only
//! finalized entries count. They never change, and a closed table's address cannot be used again.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use itertools::Itertools;
use parking_lot::RwLock;
use quorate_transaction::{Account, Address, TableSource, parse_lookup_table};
use quorate_types::Slot;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot, watch};

use super::pool::{MAX_ACCOUNTS_PER_CALL, NodePool};
use super::rate_limiter::Priority;
use super::tip::TipPoller;

/// A full table takes 8 KiB.
const MAX_TABLE_COUNT: usize = 4096;
const MAX_QUEUE_LENGTH: usize = 1024;
/// A table that is used at this age is read again in the background.
const REFRESH_AGE: Duration = Duration::from_secs(10);
/// A table can be closed 513 slots after its deactivation, so the ingress does not pin an older copy.
const MAX_PINNED_AGE: Duration = Duration::from_secs(60);
/// Reads that follow each other more closely yield to the polls, and repeat no table in the background.
const MIN_READ_INTERVAL: Duration = Duration::from_millis(150);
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
    /// Changes after each read.
    updates: watch::Sender<()>,
}

impl TableCache {
    /// Starts on the current runtime.
    pub(super) fn start(pool: Arc<NodePool>, tips: Arc<TipPoller>) -> Arc<Self> {
        let (reads, receiver) = mpsc::channel(MAX_QUEUE_LENGTH);
        let (tables, updates) = (RwLock::default(), watch::Sender::default());
        let cache = Arc::new(Self { pool, tips, runtime: Handle::current(), tables, reads, updates });
        tokio::spawn(Arc::clone(&cache).serve_reads(receiver));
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
        let _ = self.reads.try_send(Read { addresses: vec![*address], waiter: None });
    }

    /// Serves all reads that have queued up with as few calls as possible.
    async fn serve_reads(self: Arc<Self>, mut receiver: mpsc::Receiver<Read>) {
        let (mut reads, mut next_live_at) = (Vec::new(), Instant::now());
        while receiver.recv_many(&mut reads, MAX_QUEUE_LENGTH).await > 0 {
            let is_due = |address: &&Address| {
                self.tables.read().get(*address).is_none_or(|table| table.read_at.elapsed() > MIN_READ_INTERVAL)
            };
            let addresses = reads
                .iter()
                .flat_map(|read| read.addresses.iter().filter(move |address| read.waiter.is_some() || is_due(address)));
            let addresses: Vec<_> = addresses.copied().unique().collect();
            let mut has_succeeded = true;
            for chunk in addresses.chunks(MAX_ACCOUNTS_PER_CALL) {
                let mut priority = Priority::Bulk;
                if Instant::now() >= next_live_at {
                    (priority, next_live_at) = (Priority::Live, Instant::now() + MIN_READ_INTERVAL);
                }
                match self.pool.read_accounts(chunk, "finalized", priority).await {
                    Ok(accounts) => self.store_tables(chunk, &accounts.value, accounts.context.slot),
                    Err(_) => has_succeeded = false,
                }
            }
            for waiter in reads.drain(..).filter_map(|read| read.waiter) {
                let _ = waiter.send(has_succeeded);
            }
        }
    }

    /// `solana_slot` is that of the bank with the `accounts`.
    fn store_tables(&self, addresses: &[Address], accounts: &[Account], solana_slot: Slot) {
        let (mut tables, read_at) = (self.tables.write(), Instant::now());
        for (address, account) in addresses.iter().zip(accounts) {
            let parsed = parse_lookup_table(*address, account);
            // An entry is usable from the block after the one that added it.
            let entries = parsed.map_or(&[][..], |table| match table.last_extended_slot < solana_slot {
                true => table.entries,
                false => &table.entries[..table.previous_length],
            });
            let known = tables.remove(address).map(|table| table.entries).filter(|known| known.len() >= entries.len());
            let entries = known.unwrap_or_else(|| entries.into());
            tables.insert(*address, Table { entries, is_active: parsed.is_some(), read_at });
        }
        if tables.len() > MAX_TABLE_COUNT {
            let read_times = tables.values().map(|table| table.read_at).sorted_unstable();
            let min_read_at = read_times.rev().nth(MAX_TABLE_COUNT / 2).expect("the cache is full");
            tables.retain(|_, table| table.read_at >= min_read_at);
        }
        self.updates.send_replace(());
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
