//! The executor process: the threads that connect `quorate-protocol` to disks, peers, the ledger and clients.
//!
//! ```text
//! gateway ──▶ shards ◀──▶ network ◀──▶ peers        catch_up ◀──▶ peers
//!              │ ▲ ▲
//!          log ◀┘ │ └── ledger (receipts, slot state, blocks)
//!              lookups
//! ```
//!
//! Threads share [`Shared`](shared::Shared) and pass work through [`Mailbox`](mailbox::Mailbox)es. Only the log's sync
//! is on the voting path; every other disk access runs on a thread of its own.

mod admission;
mod catch_up;
mod checkpoint;
mod clock;
mod disk;
mod emergency_stop;
mod engine;
mod explain;
mod ledger;
mod mailbox;
mod network;
mod polling;
mod shards;
mod shared;
mod startup;
mod status;

pub use catch_up::CatchUpFrame;
pub use ledger::connect_ledger;
pub use startup::run_executor;
