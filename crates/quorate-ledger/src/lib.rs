//! The interface between an executor and a ledger, and its implementations.
//!
//! A [`Slot`](quorate_types::Slot) is a block height: heights have no gaps, and a transaction's expiry counts them.

mod connection;
mod simulated;
mod solana;

pub use connection::{
    Block, BlockEntry, ChainFeed, LedgerConnection, LedgerError, LedgerIdentity, LinkStatus, SendFailure, SendReport,
    Submission, SubmissionLink, Subscription,
};
pub use simulated::wire::{self, Receipt, RejectionCause, Verdict};
pub use simulated::{
    DatagramSocket, DelayEstimator, LedgerAddresses, LedgerReply, ReceiveBuffers, RemoteLedger, SimulatedConnection,
    StateMessage, get_unix_time_ns,
};
pub use solana::{
    Balance, EndpointSettings, FeePayerFilter, HeightAnchor, KeyLister, OwnPrice, Route, Simulation, SimulationHandler,
    SolanaConnection, SolanaSettings, TableCache, TableEntries, TipReading,
};
