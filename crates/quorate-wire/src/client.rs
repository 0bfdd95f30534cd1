//! What the gateway and a node exchange about the calls of clients.

use quorate_types::{Answer, BlockTime, IntentKey, Priority, Slot, TokenId};

/// What clients need to know to make a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NodeState {
    /// The newest slot that the fastest quorum holds.
    pub pin_slot: Slot,
    pub pin_gaps: PinGaps,
    /// The newest slot that this executor or any peer holds.
    pub newest_slot: Slot,
    /// Outcomes of slot-bound ids below this slot may be gone, whatever the present retention.
    pub retention_watermark: Slot,
    /// The store has synced every outcome before this block.
    pub checkpoint: BlockTime,
    /// Recovery is complete. Before that the slots above may be this executor's alone, or zero.
    pub is_ready: bool,
    /// The time of this executor has been measured against a quorum's clocks, so it can compute a request's deadline.
    pub has_cluster_time: bool,
    /// The store still lacks older outcomes, which it gets out of order.
    pub has_history_gap: bool,
    /// This executor and the active peers that hear it form a quorum.
    pub has_quorum: bool,
    pub is_stopped: bool,
    /// This executor hears a quorum, but its own requests or votes are delayed, and not by a general overload. On
    /// Solana it also holds while its node trails the quorum's.
    pub is_slow: bool,
    pub document_version: u64,
    /// Since its start, this executor has compared its document with its peers', or has found that it cannot. Before that,
    /// its tokens may include revoked ones.
    pub has_checked_document: bool,
    /// It is an active, synced member, and would count as one after a restart. A replacement needs a quorum of such peers.
    pub is_intact_member: bool,
}

/// The accounts that no quorum has around [`NodeState::pin_slot`]. An action that reads them would be refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PinGaps {
    pub lacks_polled_accounts: bool,
    pub lacks_streamed_accounts: bool,
    /// The polls of so many executors have missed the block after the pin that no quorum will have its accounts.
    pub has_missed_next_block: bool,
}

/// A copy of a request that its client has sent to another executor. If no peer forwards the intent in time, `waiter`
/// gets `Promoted` or `Rejected`, and otherwise nothing.
pub struct Backup<W> {
    pub key: IntentKey,
    pub token: Option<TokenId>,
    pub priority: Priority,
    /// Equal for the backups of one client. It only selects the length of the hold.
    pub client_id: u32,
    pub deadline_ms: u64,
    pub waiter: W,
}

/// A call gets either `Accepted` (optional) and then one `Answer`, or one `Rejected`.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "every call gets an answer")]
pub enum Reply {
    /// The request needs no copy at another executor: it was forwarded, or its intent is known or past its deadline.
    Accepted,
    Answer(Answer),
    Rejected(Rejection),
    /// For a [`Backup`] only: the driver must now validate and submit its request.
    Promoted,
}

/// Why an executor did not take a call. The call had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    Overloaded,
    Recovering,
    Stopped,
    /// The state feeds of the nearest quorum lag, so the intent would be built from old state.
    StaleFeed,
    /// This executor hears no quorum, and a retry with a newer default pin could still land.
    NoQuorum,
    /// Too few executors know what a cap of the request's token has left.
    CapUnchecked,
    /// The id's outcome may be in a damaged record, which awaits its repair.
    Damaged,
    /// Too few executors can read the ledger, or none can send to it.
    LedgerUnavailable,
    /// The request needs entries of a lookup table that this executor could not read from a final block.
    TableUnavailable,
    /// Another group owns the key. A second group that took it could land the id again.
    OtherGroup,
}
