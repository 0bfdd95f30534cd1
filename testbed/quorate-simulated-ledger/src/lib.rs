//! The simulated ledger. `docs/internals/ledger.md` describes its rules and its JSON-RPC.

mod admission;
mod chain;
mod feed;
mod feed_relay;
mod ledger;
pub mod market;
mod pipeline;
mod recovery;
mod relay;
mod remote_receiver;
mod rpc;
pub mod settings;
pub mod store;

pub use chain::ChainOptions;
pub use feed_relay::FeedRelay;
pub use ledger::Ledger;
pub use pipeline::committer::VerdictCounts;
pub use relay::{ArrivalTime, RelayBatch};
pub use remote_receiver::RemoteReceiver;
pub use settings::LedgerSettings;
pub use store::{Arrival, ArrivalReader, Genesis, LedgerRecords, RPC_SENDER_INDEX};
