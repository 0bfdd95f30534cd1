//! The executor's use of its ledger connection: the link, the slot state and the final blocks.
//!
//! [`LedgerState`] passes on nothing from a ledger that fails the identity check; the executor exits instead.

mod balances;
mod connect;
mod identity;
mod idle_balances;
mod link;
mod records;
mod state_feed;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use arc_swap::ArcSwapOption;
use crossbeam_utils::atomic::AtomicCell;
use parking_lot::Mutex;
use quorate_ledger::{Block, LedgerConnection, LedgerError, SolanaConnection, Subscription};
use quorate_storage::{DataDirectory, OutcomeStore};
use quorate_types::{ExecutorSet, Ownership, Slot};
use quorate_wire::LedgerDelay;

pub use self::connect::connect_ledger;
use self::identity::IdentityCheck;
pub use self::idle_balances::IdleBalances;
use self::link::LedgerReport;
pub use self::records::RecordSigner;
use self::state_feed::FirstSubscription;
pub use self::state_feed::{Feed, SubscribingConnection};

const RESUBSCRIBE_DELAY: Duration = Duration::from_millis(100);
/// The search for a block that no node has takes several calls.
const GAP_RETRY_DELAY: Duration = Duration::from_secs(2);

pub struct LedgerState {
    pub feed: ArcSwapOption<Feed>,
    pub delay: AtomicCell<LedgerDelay>,
    connection: Arc<dyn LedgerConnection>,
    ownership: Ownership,
    first_subscription: Mutex<Option<FirstSubscription>>,
    identity: IdentityCheck,
    report: Mutex<LedgerReport>,
    /// The ledger's newest slot in its first reply, plus one; zero before it.
    start_slot_number: AtomicU64,
    ledger_slot: AtomicU64,
    /// The first block that the scanner has not received; zero before it starts.
    next_block_slot: AtomicU64,
    /// For each shared fallback, the peers that are known not to have it as an own node.
    independent_peers: Mutex<Vec<ExecutorSet>>,
}

impl LedgerState {
    /// `max_blockhash_age` is the limit for which the executor builds its transactions.
    pub fn new(
        SubscribingConnection { connection, first_subscription }: SubscribingConnection,
        directory: DataDirectory,
        max_blockhash_age: Slot,
        ownership: Ownership,
    ) -> anyhow::Result<Self> {
        let fallback_count = connection.as_solana().map_or(0, SolanaConnection::count_shared_fallbacks);
        Ok(Self {
            feed: ArcSwapOption::empty(),
            delay: AtomicCell::default(),
            identity: IdentityCheck::open(directory, max_blockhash_age)?,
            independent_peers: Mutex::new(vec![ExecutorSet::EMPTY; fallback_count]),
            connection,
            ownership,
            first_subscription: Mutex::new(Some(first_subscription)),
            report: Mutex::default(),
            start_slot_number: AtomicU64::new(0),
            ledger_slot: AtomicU64::new(0),
            next_block_slot: AtomicU64::new(0),
        })
    }

    /// Passes every final block after `followed_slot` to `handle_block`, until either fails for good. `store` holds the
    /// outcomes through `followed_slot`. `skip_blocks` gets the slot of a missing block, and returns the last slot that
    /// needs no block any more. `handle_block` also gets the first slot that it lacks, which is the block's unless the
    /// connection has left blocks out.
    pub fn follow_blocks(
        &self,
        followed_slot: Slot,
        store: &OutcomeStore,
        mut skip_blocks: impl FnMut(Slot) -> Option<Slot>,
        mut handle_block: impl FnMut(Slot, Block) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.adopt_identity(followed_slot, store)?;
        let next_slot = &self.next_block_slot;
        next_slot.store(followed_slot + 1, Ordering::Relaxed);
        let subscribe = |has_gap| {
            if has_gap && let Some(last_slot) = skip_blocks(next_slot.load(Ordering::Relaxed)) {
                next_slot.store(last_slot + 1, Ordering::Relaxed);
            }
            self.connection.subscribe_blocks(next_slot.load(Ordering::Relaxed))
        };
        self.run_subscription("block", subscribe, |block| {
            handle_block(next_slot.swap(block.slot + 1, Ordering::Relaxed), self.select_owned(block)).map(|()| None)
        })
    }

    pub fn list_independent_peers(&self) -> Vec<ExecutorSet> {
        self.independent_peers.lock().clone()
    }

    /// `find_peers` returns the peers that are known not to have the fallback of an index as an own node.
    pub fn set_independent_peers(&self, find_peers: impl Fn(usize) -> ExecutorSet) {
        self.independent_peers.lock().iter_mut().enumerate().for_each(|(index, peers)| *peers = find_peers(index));
    }

    /// Returns the part of `block` that concerns this executor's group.
    pub fn select_owned(&self, block: Block) -> Block {
        if self.ownership.owns_all_keys() { block } else { block.select_owned(&self.ownership) }
    }

    /// Returns whether the scanner has finished with `slot`.
    pub fn has_scanned(&self, slot: Slot) -> bool {
        self.next_block_slot.load(Ordering::Relaxed) > slot + 1
    }

    /// Passes each confirmed block to `handle_block`, and may repeat or omit some. Returns at once on a ledger whose
    /// blocks have no such stage.
    pub fn follow_confirmed_blocks(&self, mut handle_block: impl FnMut(Block)) -> anyhow::Result<()> {
        while let Some(solana) = self.get_solana() {
            solana
                .subscribe_confirmed_blocks()
                .messages
                .flatten()
                .for_each(|block| handle_block(self.select_owned(block)));
            std::thread::sleep(RESUBSCRIBE_DELAY);
        }
        Ok(())
    }

    pub fn get_connection(&self) -> &dyn LedgerConnection {
        &*self.connection
    }

    pub fn get_solana(&self) -> Option<&SolanaConnection> {
        self.connection.as_solana()
    }

    /// Returns whether only blocks show a landing.
    pub fn lacks_receipts(&self) -> bool {
        self.delay.load().lacks_receipts
    }

    /// Passes each message to `handle_message` until that returns a value. Calls `subscribe` again whenever the
    /// subscription fails, with whether a block is missing or has failed repeatedly.
    fn run_subscription<T, R>(
        &self,
        kind: &'static str,
        mut subscribe: impl FnMut(bool) -> Result<Subscription<T>, LedgerError>,
        mut handle_message: impl FnMut(T) -> anyhow::Result<Option<R>>,
    ) -> anyhow::Result<R> {
        let (mut is_failing, mut has_gap) = (false, false);
        // The time of the last message, or of the last report of a gap.
        let mut attempted_at = Instant::now();
        loop {
            let error = match subscribe(has_gap) {
                Ok(mut subscription) => {
                    self.identity.check(&subscription.identity).or_else(|cause| self.reject_ledger(cause))?;
                    loop {
                        let message = match subscription.messages.next().context("a subscription ended silently")? {
                            Ok(message) => message,
                            Err(error) => break error,
                        };
                        if std::mem::take(&mut is_failing) {
                            self.report.lock().errors.remove(kind);
                            tracing::info!("the {kind} subscription has resumed");
                        }
                        if let Some(result) = handle_message(message)? {
                            return Ok(result);
                        }
                        attempted_at = Instant::now();
                    }
                }
                Err(error) => error,
            };
            if let LedgerError::Unusable(cause) = error {
                return self.reject_ledger(cause);
            }
            let message = format!("the {kind} subscription to {} failed: {error}", self.connection.get_name());
            if !std::mem::replace(&mut is_failing, true) {
                tracing::warn!("{message}");
            }
            self.report.lock().errors.insert(kind, message);
            let is_missing = matches!(error, LedgerError::MissingBlock(_));
            // A Solana node can fail one block for good with any error. The simulated ledger has every block.
            has_gap = is_missing || (self.lacks_receipts() && attempted_at.elapsed() >= GAP_RETRY_DELAY);
            if has_gap {
                attempted_at = Instant::now();
            }
            std::thread::sleep(if is_missing { GAP_RETRY_DELAY } else { RESUBSCRIBE_DELAY });
        }
    }

    fn reject_ledger<R>(&self, cause: String) -> anyhow::Result<R> {
        self.identity.revoke();
        bail!("cannot use {}: {cause}", self.connection.get_name())
    }
}
