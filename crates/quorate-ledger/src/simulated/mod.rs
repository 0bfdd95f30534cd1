//! The simulated ledger's wire formats, and an executor's connection to it.
//!
//! Submissions, receipts, pings and probes are UDP datagrams. State updates and blocks are two TCP subscriptions.

mod connection;
mod deadline_send;
mod delay_estimator;
mod remote_ledger;
mod socket;
mod subscription;
pub mod wire;

pub use connection::SimulatedConnection;
pub use delay_estimator::DelayEstimator;
pub use remote_ledger::{LedgerAddresses, LedgerReply, RemoteLedger};
pub use socket::{DatagramSocket, ReceiveBuffers, get_unix_time_ns};
pub use subscription::StateMessage;
