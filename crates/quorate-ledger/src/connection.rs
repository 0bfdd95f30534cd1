//! The interface between an executor and a ledger.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use quorate_transaction::{Address, Hash, SlotWindow};
use quorate_types::{Execution, ExecutionError, IntentKey, RecordEntry, Signature, Slot};
use quorate_wire::LedgerDelay;

use crate::{Receipt, TableCache};

/// Tells whether the executor needs the transactions of a fee payer.
pub type FeePayerFilter = Box<dyn Fn(&Address) -> bool + Send + Sync>;

/// Lists every fee payer and authority whose transactions the executor needs.
pub type KeyLister = Box<dyn Fn() -> Vec<Address> + Send + Sync>;

pub type SimulationHandler = Box<dyn FnOnce(Option<Simulation>) + Send>;

/// The targets that would get a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// Those that [`LinkStatus::accepts_submissions`] describes.
    Default,
    /// Only the sending services that it tips, of which one is up.
    Tipped,
    /// Like `Tipped`, while copies wait for the rate limit of each that is up.
    Saturated,
    /// None that is up, whatever the state of the default ones.
    Unavailable,
}

/// The properties on which a refusal's proof depends. A ledger states them at every connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LedgerIdentity {
    pub genesis_hash: Hash,
    /// The blockhash of height `h` lands up to and including the height `h + max_blockhash_age`.
    pub max_blockhash_age: Slot,
}

/// The height of one recent block, from which those of the others follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeightAnchor {
    pub height: Slot,
    pub blockhash: Hash,
}

/// A peer's [`LedgerConnection::get_height_anchor`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerAnchor {
    pub anchor: HeightAnchor,
    /// The indexes of the shared fallbacks that are known not to be own nodes of that peer.
    pub independent_fallbacks: Vec<usize>,
}

/// The lamports that an account had in one confirmed Solana slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Balance {
    pub address: Address,
    pub lamports: u64,
    pub solana_slot: Slot,
}

/// A price that a node reports for one of the cluster's own transactions, in micro-lamports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OwnPrice {
    pub price: u64,
    /// The time since such a transaction was last sent.
    pub age_ms: u32,
}

#[derive(Debug, thiserror::Error)]
pub enum LedgerError {
    /// A later attempt can succeed.
    #[error(transparent)]
    Unavailable(#[from] io::Error),
    /// The ledger's nodes have a gap in their history, or have purged it.
    #[error("{0}")]
    MissingBlock(String),
    /// This endpoint cannot prove what became of the executor's transactions, so the executor must stop.
    #[error("{0}")]
    Unusable(String),
}

/// A signed transaction to send.
#[derive(Clone, Copy, Debug)]
pub struct Submission<'a> {
    /// Returned in the receipt. The ledger does not interpret it.
    pub tag: IntentKey,
    pub bytes: &'a [u8],
    /// The last Unix time, on the caller's clock, at which `bytes` may be sent.
    pub deadline_us: u64,
}

/// Why a submission was not handed to the transport.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SendFailure {
    DeadlinePassed,
    /// The socket's buffer or the connection's stream credit is exhausted.
    NoCapacity,
    NoConnection,
    TransportError,
}

impl SendFailure {
    pub const ALL: [Self; 4] = [Self::DeadlinePassed, Self::NoCapacity, Self::NoConnection, Self::TransportError];

    pub fn to_code(self) -> &'static str {
        match self {
            Self::DeadlinePassed => "deadline_passed",
            Self::NoCapacity => "no_capacity",
            Self::NoConnection => "no_connection",
            Self::TransportError => "transport_error",
        }
    }
}

/// The result of one [`LedgerConnection::send_transactions`] call. Each submission is either sent or unsent.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SendReport {
    /// Handed to the transport. Only a receipt or a block proves a landing.
    pub sent_count: usize,
    pub unsent: Vec<(IntentKey, SendFailure)>,
    /// The text of the last [`SendFailure::TransportError`].
    pub error: Option<String>,
    /// The longest time by which a system call returned after the deadline of a submission that it sent.
    pub overrun_us: u64,
}

/// What a connection has measured of its link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkStatus {
    pub delay: LedgerDelay,
    /// `None` while the ledger is unreachable.
    pub round_trip_us: Option<u64>,
    /// A full-size transaction can reach the ledger.
    pub accepts_submissions: bool,
    /// The round trip of the newest answered probe, which takes the path of a submission.
    pub probe_round_trip_us: Option<u64>,
    /// The newest slot whose state the ledger offers, read after the connection was created.
    pub newest_slot: Option<Slot>,
    /// The newest final slot. It equals `newest_slot` on a ledger whose blocks are final at once.
    pub final_slot: Slot,
    /// Copies that failed after their hand-over to the transport, since the connection was created.
    pub lost_count: u64,
    /// The identity of the ledger that receives the submissions.
    pub identity: Option<LedgerIdentity>,
}

/// The transactions that landed at one height, in the order of execution.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    pub slot: Slot,
    /// The block's timestamp, in Unix milliseconds. Every node gives the same one.
    pub time_ms: u64,
    pub transactions: Vec<BlockEntry>,
    /// Each signer other than a fee payer, with the index of its transaction.
    pub cosigners: Vec<(usize, Address)>,
    /// The transactions that name a record address, in the order of execution.
    pub records: Vec<RecordEntry>,
}

impl Block {
    pub fn new(slot: Slot, transactions: Vec<BlockEntry>) -> Self {
        Self { slot, time_ms: 0, transactions, cosigners: Vec::new(), records: Vec::new() }
    }

    pub fn add_transaction(&mut self, entry: BlockEntry, cosigners: &[Address]) {
        self.cosigners.extend(cosigners.iter().map(|&signer| (self.transactions.len(), signer)));
        self.transactions.push(entry);
    }

    /// Returns the transactions that have a signer for which `is_match` holds.
    pub fn find_signed(&self, is_match: impl Fn(&Address) -> bool) -> impl Iterator<Item = &BlockEntry> {
        let cosigned: Vec<_> =
            self.cosigners.iter().filter(|(_, signer)| is_match(signer)).map(|&(index, _)| index).collect();
        let entries = self.transactions.iter().enumerate();
        entries
            .filter(move |(index, entry)| is_match(&entry.fee_payer) || cosigned.binary_search(index).is_ok())
            .map(|(_, entry)| entry)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockEntry {
    pub signature: Signature,
    pub fee_payer: Address,
    /// `None` if the transaction has no intent address.
    pub intent_key: Option<IntentKey>,
    pub execution: Execution,
}

/// What a transaction would do if it ran now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Simulation {
    pub error: Option<ExecutionError>,
    pub compute_units: u64,
    pub logs: Vec<String>,
    /// The block on whose state it ran.
    pub solana_slot: Slot,
}

/// A blocking stream of messages. It yields one error and then ends; the caller subscribes again.
pub struct Subscription<T> {
    pub identity: LedgerIdentity,
    pub messages: Box<dyn Iterator<Item = Result<T, LedgerError>> + Send>,
}

pub trait LedgerConnection: Send + Sync {
    /// Returns the ledger's kind and address, for messages. It holds no credential.
    fn get_name(&self) -> String;

    /// Returns whether the connection itself rejects every ledger but a configured one.
    fn has_configured_identity(&self) -> bool;

    /// Hands each submission to the transport, and only if `clock()` (Unix microseconds) is at most its deadline directly
    /// before. It never blocks, and sends nothing later. It may omit a copy whose target has a recent one.
    fn send_transactions(&self, submissions: &[Submission<'_>], clock: &dyn Fn() -> u64) -> SendReport;

    /// Applies or lifts the emergency stop. Once a call with `true` has returned, no transport retransmits an earlier
    /// submission, and none gets a new one. A transport that never retransmits needs no stop.
    fn set_stopped(&self, _is_stopped: bool) {}

    /// Tells whether the executor is still recovering, so that reading old blocks is all that is urgent.
    fn set_recovering(&self, _is_recovering: bool) {}

    /// Returns the route of a transaction that names `addresses`.
    fn find_route(&self, _addresses: &[Address]) -> Route {
        Route::Default
    }

    /// Returns whether some endpoint takes tips, and either the transactions with a tip or those without have no route
    /// with capacity.
    fn is_tip_route_down(&self) -> bool {
        false
    }

    /// Like [`Self::find_route`] for the accounts of the transaction `bytes`. Returns `None` while those are unknown.
    fn find_transaction_route(&self, _bytes: &[u8]) -> Option<Route> {
        Some(Route::Default)
    }

    /// Returns whether transactions are waiting for stream credit or a rate limit, so that a new one would wait too.
    fn is_saturated(&self) -> bool {
        false
    }

    /// Returns why an endpoint did not take the transaction of a recent intent.
    fn find_rejection(&self, _key: IntentKey) -> Option<String> {
        None
    }

    /// Returns a recent error while many of the connection's requests fail, even if their retries succeed.
    fn find_problem(&self) -> Option<String> {
        None
    }

    /// Maintains the link, and blocks until it has news or for some milliseconds. One thread calls it in a loop. A
    /// receipt that names a slot is final. An unreachable ledger is not an error.
    fn poll_link(&self, handle_receipt: &mut dyn FnMut(Receipt)) -> Result<LinkStatus, LedgerError>;

    /// Yields the recent slots' state whenever a later slot has one, or another input of builds has arrived. Its blocks
    /// need not be final yet.
    fn subscribe_state(&self) -> Result<Subscription<SlotWindow>, LedgerError>;

    /// Lets blocks hold only the signers of an invalid transaction whose fee payer `filter` rejects. Only the first
    /// call counts.
    fn set_fee_payer_filter(&self, _filter: FeePayerFilter) {}

    /// Lets the subscriptions of a recovering executor leave out blocks that name none of the keys of `lister`. Only the
    /// first call counts.
    fn set_key_lister(&self, _lister: KeyLister) {}

    /// Supplies earlier results of [`Self::read_balances`], without which a funded fee payer whose transactions the nodes
    /// have pruned lets no subscription leave out blocks. Only the first call counts.
    fn set_earlier_balances(&self, _balances: Vec<Balance>) {}

    /// Yields the final blocks from `from_slot` on, without a gap unless [`Self::set_key_lister`] permits one. If the blocks before some later slot cannot hold a
    /// transaction of the cluster, the first block may be an empty one that stands for all of them.
    fn subscribe_blocks(&self, from_slot: Slot) -> Result<Subscription<Block>, LedgerError>;

    /// Like [`Self::subscribe_blocks`], without a gap and slowly enough to delay no other call.
    fn subscribe_skipped_blocks(&self, from_slot: Slot) -> Result<Subscription<Block>, LedgerError> {
        self.subscribe_blocks(from_slot)
    }

    /// Like [`Self::subscribe_skipped_blocks`] at the full rate, for an executor that does not serve yet.
    fn subscribe_old_blocks(&self, from_slot: Slot) -> Result<Subscription<Block>, LedgerError> {
        self.subscribe_blocks(from_slot)
    }

    /// Returns the number of nodes that a quorum may share.
    fn count_shared_fallbacks(&self) -> usize {
        0
    }

    /// Like [`Self::subscribe_blocks`], from the shared fallback of `fallback_index`, or from any. These blocks prove the
    /// landings that they hold, but not that another is absent.
    fn subscribe_fallback_blocks(
        &self,
        _fallback_index: Option<usize>,
        _from_slot: Slot,
    ) -> Result<Subscription<Block>, LedgerError> {
        Err(io::Error::other("the ledger has no fallback").into())
    }

    /// Returns a block that is old enough for a peer's node to have it, once the connection has verified its heights.
    fn get_height_anchor(&self) -> Option<HeightAnchor> {
        None
    }

    /// Returns whether only a shared fallback supplies the chain, and nothing has verified its heights.
    fn needs_peer_anchors(&self) -> bool {
        false
    }

    /// Replaces the peers' anchors, of which `quorum_size` must agree. One may be a shared fallback's instead.
    fn set_peer_anchors(&self, _anchors: Vec<PeerAnchor>, _quorum_size: usize) {}

    /// Yields the blocks of [`Self::subscribe_blocks`] once they are confirmed, which proves nothing. Returns `None` if
    /// the ledger has no such stage.
    fn subscribe_confirmed_blocks(&self) -> Option<Subscription<Block>> {
        None
    }

    /// Returns the price that the ingress pins for a request without one, in micro-lamports, or zero for none.
    /// The build lowers it to fit the limit on fees.
    fn get_market_price(&self) -> u64 {
        0
    }

    /// Returns whether there is a market price, and no node has supplied it recently.
    fn needs_peer_price(&self) -> bool {
        false
    }

    /// Replaces the market price until a node supplies it again.
    fn set_peer_price(&self, _price: u64) {}

    /// Returns a bounded number of the prices that the market price ignores, because the cluster has paid them.
    fn list_own_prices(&self) -> Vec<OwnPrice> {
        Vec::new()
    }

    /// Returns whether [`Self::add_own_prices`] could lower the market price.
    fn needs_own_prices(&self) -> bool {
        false
    }

    /// Takes the [`Self::list_own_prices`] of another connection of the cluster.
    fn add_own_prices(&self, _prices: &[OwnPrice]) {}

    /// Returns `None` if the state of a slot holds every lookup table.
    fn get_table_cache(&self) -> Option<&Arc<TableCache>> {
        None
    }

    /// Returns the balance of each address, or `None` if the ledger charges no fees.
    fn read_balances(&self, _addresses: &[Address]) -> Result<Option<Vec<Balance>>, LedgerError> {
        Ok(None)
    }

    /// Runs a transaction whose signatures are zeros on the newest state. `handle_result` is called by `deadline`, with
    /// `None` if there is no result yet or the ledger runs no programs.
    fn start_simulation(&self, _unsigned_bytes: Vec<u8>, _deadline: Instant, handle_result: SimulationHandler) {
        handle_result(None);
    }
}
