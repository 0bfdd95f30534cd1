//! Keeps the accounts of the watch rules for each recent block.
//!
//! A server sends no update for an account that stops matching a filter, as when it is closed or changes its owner. A
//! second subscription therefore lists every write of the chain, without data. An account whose last write is only in
//! that list has left the watched set.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::try_join;
use quorate_transaction::{Account, AccountFilter, Address, Hash, StreamedAccounts, StreamedState, WatchRule};
use quorate_types::Slot;
use tokio::runtime::Handle;
use tokio::sync::watch;
use yellowstone_grpc_proto::geyser::subscribe_request_filter_accounts_filter::Filter;
use yellowstone_grpc_proto::geyser::subscribe_request_filter_accounts_filter_memcmp::Data;
use yellowstone_grpc_proto::geyser::{
    SubscribeRequest, SubscribeRequestAccountsDataSlice, SubscribeRequestFilterAccounts,
    SubscribeRequestFilterAccountsFilter, SubscribeRequestFilterAccountsFilterMemcmp, SubscribeUpdateAccountInfo,
};

use super::snapshot::read_snapshot;
use super::subscription::{BlockHeader, BlockStream, GeyserServer, StreamError, parse_address};
use super::{MAX_LAG_BLOCKS, RetryTimer};
use crate::solana::pool::NodePool;
use crate::solana::tasks::spawn_cancellable;
use crate::solana::tip::Bank;

/// The polls may trail the stream by this many blocks, less the age of a pin.
const RETAINED_BLOCK_COUNT: usize = 32;

/// What the followers have published.
#[derive(Default)]
pub(in crate::solana) struct RecentAccounts {
    rules: Arc<[WatchRule]>,
    /// The number of changes of `rules`.
    generation: u64,
    /// The generation whose follower adds to `blocks`. It is replaced only once the next has its snapshot.
    published_generation: u64,
    blocks: VecDeque<(BlockHeader, StreamedAccounts)>,
    /// The states through this height may keep the accounts of an earlier generation.
    replaced_height: Slot,
    /// The last error of the newest follower, until it publishes a block.
    error: Option<String>,
}

impl RecentAccounts {
    /// Returns the accounts after the block of `blockhash`, and that block's slot if the stream has supplied it.
    pub fn find_state(&self, blockhash: &Hash) -> (StreamedState, Option<Slot>) {
        match self.blocks.iter().rfind(|(header, _)| header.blockhash == *blockhash) {
            Some((header, accounts)) => (StreamedState::Present(accounts.clone()), Some(header.position.solana_slot)),
            None if self.rules.is_empty() => (StreamedState::Disabled, None),
            None => (StreamedState::Missing, None),
        }
    }
}

pub(in crate::solana) struct AccountStream {
    server: Option<Arc<GeyserServer>>,
    pool: Arc<NodePool>,
    runtime: Handle,
    recent: watch::Sender<RecentAccounts>,
}

impl AccountStream {
    /// It has no rules yet. Its tasks run on `runtime`.
    pub fn new(server: Option<Arc<GeyserServer>>, pool: Arc<NodePool>, runtime: Handle) -> Self {
        Self { server, pool, runtime, recent: watch::Sender::default() }
    }

    pub fn watch_accounts(&self) -> watch::Receiver<RecentAccounts> {
        self.recent.subscribe()
    }

    /// The previous rules stay in force until the accounts of `rules` have been read.
    pub fn set_rules(&self, rules: &[WatchRule]) {
        self.recent.send_if_modified(|recent| {
            if *recent.rules == *rules {
                return false;
            }
            (recent.rules, recent.generation, recent.error) = (rules.into(), recent.generation + 1, None);
            if rules.is_empty() {
                (recent.published_generation, recent.blocks) = (recent.generation, VecDeque::new());
            } else if let Some(server) = self.server.clone() {
                let (rules, generation, pool) = (Arc::clone(&recent.rules), recent.generation, Arc::clone(&self.pool));
                let follower = Follower { server, pool, rules, generation, recent: self.recent.clone(), last: None };
                self.runtime.spawn(follower.follow_until_replaced());
            }
            true
        });
    }

    /// Returns why the accounts of the newest rules are not available up to `bank`.
    pub fn find_problem(&self, bank: Option<&Bank>) -> Option<String> {
        let recent = self.recent.borrow();
        let is_current = |(header, _): &(BlockHeader, _)| {
            bank.is_none_or(|bank| bank.find_age(header.blockhash).is_some_and(|age| age <= MAX_LAG_BLOCKS))
        };
        if recent.rules.is_empty() {
            None
        } else if self.server.is_none() {
            Some("ledger.watch needs ledger.geyser_url in this executor's file".into())
        } else if recent.error.is_some() {
            recent.error.clone()
        } else if recent.published_generation != recent.generation
            || bank.is_some_and(|bank| bank.position.height <= recent.replaced_height)
        {
            Some("the accounts of ledger.watch are being read".into())
        } else {
            let message = format!("the account stream has none of the node's last {MAX_LAG_BLOCKS} blocks");
            (!recent.blocks.iter().any(is_current)).then_some(message)
        }
    }
}

/// Follows the accounts of one generation of rules.
struct Follower {
    server: Arc<GeyserServer>,
    pool: Arc<NodePool>,
    rules: Arc<[WatchRule]>,
    generation: u64,
    recent: watch::Sender<RecentAccounts>,
    /// The newest block, from which a replay can go on.
    last: Option<(BlockHeader, StreamedAccounts)>,
}

impl Follower {
    async fn follow_until_replaced(mut self) {
        let (mut receiver, generation) = (self.recent.subscribe(), self.generation);
        let is_replaced =
            |recent: &RecentAccounts| recent.generation != generation && recent.published_generation != generation;
        tokio::select! {
            _ = receiver.wait_for(is_replaced).map(drop) => {}
            _ = self.follow_continuously() => {}
        }
    }

    async fn follow_continuously(&mut self) -> Infallible {
        let mut timer = RetryTimer::new();
        loop {
            let previous_header = self.last.as_ref().map(|(header, _)| *header);
            let Err(error) = self.follow_subscriptions().await;
            let has_advanced = self.last.as_ref().map(|(header, _)| *header) != previous_header;
            match error {
                StreamError::Unavailable(_) => {}
                StreamError::Interrupted(_) if has_advanced => {}
                _ => self.last = None,
            }
            let message = self.server.describe_error("account", &error);
            self.recent.send_modify(|recent| {
                if recent.generation == self.generation && recent.error.replace(message.clone()).is_none() {
                    tracing::warn!("{message}");
                }
            });
            timer.wait_for_retry().await;
        }
    }

    async fn follow_subscriptions(&mut self) -> Result<Infallible, StreamError> {
        let from_slot = self.last.as_ref().map(|(header, _)| header.position.solana_slot);
        let mut streams = ChangeStreams::subscribe(&self.server, Arc::clone(&self.rules), from_slot).await?;
        let mut accounts = match self.last.clone().filter(|(header, _)| *header == streams.get_header()) {
            Some((_, accounts)) => accounts,
            None => {
                self.last = None;
                self.load_accounts(&mut streams).await?
            }
        };
        loop {
            self.publish_block(streams.get_header(), &accounts);
            let changes = streams.read_changes(|address| accounts.contains(address)).await?;
            accounts.apply_changes(&changes);
        }
    }

    /// Returns the accounts after the last block that it reads of `streams`. The snapshot is of later slots than their
    /// first block, and each write holds a whole account, so repeating the writes that it already has changes nothing.
    async fn load_accounts(&self, streams: &mut ChangeStreams) -> Result<StreamedAccounts, StreamError> {
        let mut slots = vec![streams.get_header().position.solana_slot];
        let mut reading = spawn_cancellable(read_snapshot(Arc::clone(&self.pool), Arc::clone(&self.rules), slots[0]));
        let (mut changes, mut result) = (HashMap::new(), None);
        let snapshot = loop {
            changes.extend(streams.read_changes(|_| true).await?);
            let slot = streams.get_header().position.solana_slot;
            slots.push(slot);
            result = result.or_else(|| (&mut reading).now_or_never());
            match result {
                Some(Err(error)) => return Err(StreamError::Unavailable(error.to_string())),
                Some(Ok(snapshot)) if snapshot.slots.iter().all(|&read_slot| read_slot <= slot) => break snapshot,
                _ => {}
            }
        };
        if let Some(slot) = snapshot.slots.iter().find(|slot| slots.binary_search(slot).is_err()) {
            return Err(StreamError::Interrupted(format!("it has no block of slot {slot}, which the node has read")));
        }
        let mut accounts = StreamedAccounts::from_accounts(&snapshot.accounts);
        changes.retain(|address, account| account.lamports > 0 || accounts.contains(address));
        accounts.apply_changes(&Vec::from_iter(changes));
        tracing::info!(account_count = accounts.get_account_count(), "read the accounts of ledger.watch");
        Ok(accounts)
    }

    fn publish_block(&mut self, header: BlockHeader, accounts: &StreamedAccounts) {
        self.last = Some((header, accounts.clone()));
        self.recent.send_modify(|recent| {
            if recent.generation == self.generation {
                if recent.error.take().is_some() {
                    tracing::info!("the account stream has resumed");
                }
                if std::mem::replace(&mut recent.published_generation, self.generation) != self.generation {
                    recent.replaced_height = recent.blocks.back().map_or(0, |(header, _)| header.position.height);
                    recent.blocks.clear();
                }
            }
            if recent.published_generation == self.generation {
                recent.blocks.push_back((header, accounts.clone()));
                recent.blocks.drain(..recent.blocks.len().saturating_sub(RETAINED_BLOCK_COUNT));
            }
        });
    }
}

/// Two subscriptions that have read the same block.
struct ChangeStreams {
    rules: Arc<[WatchRule]>,
    /// The writes that match the rules.
    matches: BlockStream,
    /// All writes, without data.
    writes: BlockStream,
}

impl ChangeStreams {
    async fn subscribe(
        server: &GeyserServer,
        rules: Arc<[WatchRule]>,
        from_slot: Option<Slot>,
    ) -> Result<Self, StreamError> {
        let accounts = rules.iter().enumerate().map(|(index, rule)| (format!("watch-{index}"), convert_rule(rule)));
        let matches = SubscribeRequest { accounts: accounts.collect(), from_slot, ..SubscribeRequest::default() };
        let writes = SubscribeRequest {
            accounts: [("writes".into(), SubscribeRequestFilterAccounts::default())].into(),
            accounts_data_slice: vec![SubscribeRequestAccountsDataSlice { offset: 0, length: 0 }],
            from_slot,
            ..SubscribeRequest::default()
        };
        let (mut matches, mut writes) = try_join(server.subscribe(matches), server.subscribe(writes)).await?;
        while matches.header.position.height != writes.header.position.height {
            let is_behind = matches.header.position.height < writes.header.position.height;
            if is_behind { &mut matches } else { &mut writes }.read_block().await?;
        }
        let streams = Self { rules, matches, writes };
        streams.compare_headers().map(|()| streams)
    }

    fn get_header(&self) -> BlockHeader {
        self.matches.header
    }

    fn compare_headers(&self) -> Result<(), StreamError> {
        if self.matches.header == self.writes.header {
            return Ok(());
        }
        let height = self.matches.header.position.height;
        Err(StreamError::Interrupted(format!("its two subscriptions have different blocks of height {height}")))
    }

    /// Returns the new values of the next block. An account for which `is_held` holds, and which has left the watched
    /// set, has zero lamports.
    async fn read_changes(
        &mut self,
        is_held: impl Fn(&Address) -> bool,
    ) -> Result<Vec<(Address, Account)>, StreamError> {
        let (mut matches, writes) = try_join(self.matches.read_block(), self.writes.read_block()).await?;
        self.compare_headers()?;
        let create_error = |address: &Address| {
            let slot = self.get_header().position.solana_slot;
            StreamError::Inconsistent(format!("its two subscriptions disagree on account {address} in slot {slot}"))
        };
        let mut changes = Vec::new();
        for (address, write) in &writes.accounts {
            let owner = parse_address(&write.owner).ok_or_else(|| create_error(address))?;
            let info = matches.accounts.remove(address).filter(|info| is_same_write(info, write));
            let account = info.map(|info| Account { lamports: info.lamports, owner, data: info.data.into() });
            let is_expected = |rule: &WatchRule| write.lamports > 0 && rule.owner == owner && rule.filters.is_empty();
            match account.filter(|account| self.rules.iter().any(|rule| rule.is_match(account))) {
                Some(account) => changes.push((*address, account)),
                None if self.rules.iter().any(is_expected) => return Err(create_error(address)),
                None => changes.extend(is_held(address).then(|| (*address, Account::default()))),
            }
        }
        matches.accounts.keys().next().map_or(Ok(changes), |address| Err(create_error(address)))
    }
}

/// `write_version` would not do, because the subscriptions may reach different validators.
fn is_same_write(left: &SubscribeUpdateAccountInfo, right: &SubscribeUpdateAccountInfo) -> bool {
    (&left.txn_signature, left.lamports, &left.owner) == (&right.txn_signature, right.lamports, &right.owner)
}

fn convert_rule(rule: &WatchRule) -> SubscribeRequestFilterAccounts {
    let filters = rule.filters.iter().cloned().map(|filter| match filter {
        AccountFilter::DataSize(size) => Filter::Datasize(size),
        AccountFilter::Memcmp { offset, bytes } => Filter::Memcmp(SubscribeRequestFilterAccountsFilterMemcmp {
            offset: offset.into(),
            data: Some(Data::Bytes(bytes)),
        }),
    });
    SubscribeRequestFilterAccounts {
        owner: vec![rule.owner.to_string()],
        filters: filters.map(|filter| SubscribeRequestFilterAccountsFilter { filter: Some(filter) }).collect(),
        ..SubscribeRequestFilterAccounts::default()
    }
}
