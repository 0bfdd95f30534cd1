//! The interface between an executor and a ledger.

use std::io;

use quorate_transaction::{Address, Hash, SlotWindow};
use quorate_types::{Execution, IntentKey, Ownership, RecordEntry, Signature, Slot};
use quorate_wire::LedgerDelay;

use crate::{Receipt, SolanaConnection};

/// The properties on which a refusal's proof depends. A ledger states them at every connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LedgerIdentity {
    pub genesis_hash: Hash,
    /// The blockhash of height `h` lands up to and including the height `h + max_blockhash_age`.
    pub max_blockhash_age: Slot,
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

/// The result of one [`SubmissionLink::send_transactions`] call. Each submission is either sent or unsent.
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

    /// Returns what the group of `ownership` follows: the intents of its partitions, its own epoch records, and every
    /// transaction without an intent key, which no group owns and which can be a theft.
    pub fn select_owned(&self, ownership: &Ownership) -> Self {
        let records = self.records.iter().filter(|record| record.group == ownership.group.0).cloned().collect();
        let mut block = Self { time_ms: self.time_ms, records, ..Self::new(self.slot, Vec::new()) };
        let mut cosigners = self.cosigners.iter().peekable();
        for (index, entry) in self.transactions.iter().enumerate() {
            let is_selected = entry.intent_key.is_none_or(|key| ownership.owns_key(key));
            while let Some((_, signer)) = cosigners.next_if(|(signed_index, _)| *signed_index == index) {
                block.cosigners.extend(is_selected.then_some((block.transactions.len(), *signer)));
            }
            block.transactions.extend(is_selected.then_some(*entry));
        }
        block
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

/// A blocking stream of messages. It yields one error and then ends; the caller subscribes again.
pub struct Subscription<T> {
    pub identity: LedgerIdentity,
    pub messages: Box<dyn Iterator<Item = Result<T, LedgerError>> + Send>,
}

/// The path of transactions to the ledger.
pub trait SubmissionLink {
    /// Hands each submission to the transport, and only if `clock()` (Unix microseconds) is at most its deadline directly
    /// before. It never blocks, and sends nothing later. It may omit a copy whose target has a recent one.
    fn send_transactions(&self, submissions: &[Submission<'_>], clock: &dyn Fn() -> u64) -> SendReport;

    /// Maintains the link, and blocks until it has news or for some milliseconds. One thread calls it in a loop. A
    /// receipt that names a slot is final. An unreachable ledger is not an error.
    fn poll_link(&self, handle_receipt: &mut dyn FnMut(Receipt)) -> Result<LinkStatus, LedgerError>;
}

/// What the executor reads of the chain.
pub trait ChainFeed {
    /// Yields the recent slots' state whenever a later slot has one, or another input of builds has arrived. Its blocks
    /// need not be final yet.
    fn subscribe_state(&self) -> Result<Subscription<SlotWindow>, LedgerError>;

    /// Returns by how many slots finality trails the state, if the ledger states that as a constant, and otherwise zero. It is
    /// known once [`Self::subscribe_state`] has succeeded.
    fn get_finality_slots(&self) -> u64 {
        0
    }

    /// Yields the final blocks from `from_slot` on, without a gap unless [`SolanaConnection::set_key_lister`] permits one.
    /// If the blocks before some later slot cannot hold a transaction of the cluster, the first block may be an empty one
    /// that stands for all of them.
    fn subscribe_blocks(&self, from_slot: Slot) -> Result<Subscription<Block>, LedgerError>;
}

pub trait LedgerConnection: SubmissionLink + ChainFeed + Send + Sync {
    /// Returns the ledger's kind and address, for messages. It holds no credential.
    fn get_name(&self) -> String;

    /// Returns the routes, prices, heights and audits that only Solana has.
    fn as_solana(&self) -> Option<&SolanaConnection>;
}
