//! The interface between an executor and a ledger, and its implementations.
//!
//! A [`Slot`](quorate_types::Slot) is a block height: heights have no gaps, and a transaction's expiry counts them.

mod connection;
mod simulated;

pub use connection::{
    Block, BlockEntry, LedgerConnection, LedgerError, LedgerIdentity, LinkStatus, SendFailure, SendReport,
    StateMessage, Submission, Subscription,
};
pub use simulated::wire::{self, Receipt, RejectionCause, Verdict};
pub use simulated::{
    DatagramSocket, DelayEstimator, LedgerAddresses, LedgerReply, ReceiveBuffers, RemoteLedger, SimulatedConnection,
    get_unix_time_ns,
};
