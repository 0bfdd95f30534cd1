//! The simulated ledger's wire formats, and an executor's connection to it.
//!
//! Submissions, receipts and pings are UDP datagrams. State updates and blocks are two TCP subscriptions.

mod connection;
mod deadline_send;
mod delay_estimator;
mod remote_ledger;
mod socket;
mod subscription;
pub mod wire;

pub use connection::{LedgerConnection, LedgerReply, SendReport, Submission, Subscription};
pub use delay_estimator::DelayEstimator;
pub use remote_ledger::{LedgerAddresses, RemoteLedger};
pub use socket::{DatagramSocket, ReceiveBuffers, get_unix_time_ns};
pub use wire::{Block, BlockEntry, Receipt, RejectionCause, StateMessage, Verdict};
