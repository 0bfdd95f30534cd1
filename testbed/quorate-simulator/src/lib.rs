//! Deterministic simulation and model check of the protocol.
//!
//! A [`World`] runs the real node core, through the real wire codecs, on a simulated network, disks,
//! clocks and ledger. One seeded generator makes every choice, so a seed replays exactly. The world records a
//! [`History`], and each function in [`checkers`] tests one guarantee against it. `docs/internals/verification.md` has
//! the usage.

mod bookkeeping;
mod caps;
pub mod checkers;
mod client;
mod costs;
mod documents;
mod environment;
mod epoch_records;
mod executor;
mod exports;
mod fault;
mod groups;
mod history;
mod ledger;
pub mod load;
pub mod model;
mod pins;
mod replacements;
mod scenario;
mod settings;
mod stops;
pub mod study;
mod transaction;
mod world;

pub use caps::CapSettings;
pub use client::{CallId, Hedging, Pin, Trigger};
pub use costs::Costs;
pub use epoch_records::RECORD_IDENTITY;
pub use fault::{Fault, FaultKind, RollbackScope, SharedFallback};
pub use groups::{GroupSettings, prepare_groups, run_groups};
pub use history::{History, IntentHistory, StopEvent};
pub use ledger::{ChainSettings, LandedRecord, Reception};
pub use scenario::{RunReport, Scenario, Step, run_seed};
pub use settings::{Settings, create_topology};
pub use transaction::{ActionKind, SHORT_LIFETIME_PRICE};
pub use world::{FaultId, World};

/// Microseconds per millisecond. All simulated times are in microseconds.
pub const MS: u64 = 1_000;
pub const SECOND: u64 = 1_000_000;
