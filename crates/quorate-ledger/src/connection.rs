//! The interface between an executor and a ledger.

use std::io;
use std::time::{Duration, Instant};

use quorate_types::{IntentKey, Slot};

use crate::wire::{Block, Receipt, StateMessage};

/// A signed transaction to send.
#[derive(Clone, Copy, Debug)]
pub struct Submission<'a> {
    /// Returned in the receipt. The ledger does not interpret it.
    pub tag: IntentKey,
    pub bytes: &'a [u8],
    /// The last Unix time, on the caller's clock, at which `bytes` may be sent.
    pub deadline_us: u64,
}

/// The result of one [`LedgerConnection::send_transactions`] call. The counts sum to the size of the batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SendReport {
    /// Accepted by the kernel. Only a receipt or a block proves a landing.
    pub sent_count: usize,
    /// Not sent because the deadline had passed.
    pub expired_count: usize,
    /// Not sent because of a full socket buffer, a socket error or an oversized transaction.
    pub failed_count: usize,
    /// The longest time by which a system call returned after the deadline of a submission that it sent.
    pub overrun_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LedgerReply {
    Receipt(Receipt),
    /// The reply to a ping of this connection, so `newest_slot` was read after the connection was created.
    Pong {
        /// Until the kernel received the pong.
        round_trip: Duration,
        sent_at: Instant,
        newest_slot: Slot,
        ledger_time_ns: u64,
    },
}

/// A blocking stream of feed messages. It yields one error (a read timeout, a closed connection, a malformed frame or
/// a gap in the slots) and then ends; the caller subscribes again.
pub type Subscription<T> = Box<dyn Iterator<Item = io::Result<T>> + Send>;

pub trait LedgerConnection: Send + Sync {
    /// Sends each submission at most once, and only if `clock()` (Unix microseconds) is at most its deadline directly
    /// before the system call. Never blocks, queues or retransmits.
    fn send_transactions(&self, submissions: &[Submission<'_>], clock: &dyn Fn() -> u64) -> SendReport;

    /// Waits at most `timeout` for replies, and passes each to `handle_reply`. An unreachable ledger is not an error.
    fn receive_receipts(&self, timeout: Duration, handle_reply: &mut dyn FnMut(LedgerReply)) -> io::Result<()>;

    /// Requests a [`LedgerReply::Pong`]. Either datagram may be lost.
    fn send_ping(&self);

    /// Yields a snapshot of the slot four before the newest, then the update of every later slot.
    fn subscribe_state(&self, timeout: Duration) -> io::Result<Subscription<StateMessage>>;

    /// Yields the block of `from_slot` and of every later slot. Blocks before the ledger's first slot are empty.
    fn subscribe_blocks(&self, from_slot: Slot, timeout: Duration) -> io::Result<Subscription<Block>>;
}
