//! The quorate protocol as state machines without I/O, clock or threads.
//!
//! An executor is one [`Coordinator`] and any number of [`Shard`]s. The coordinator exchanges heartbeats, bounds the
//! clock and runs recovery. A shard takes the intents of one key range from request to outcome. Both receive time as an
//! argument, and hold whatever depends on a log record until the driver reports the record's sync. The executor
//! process and the simulator drive the same code.
//!
//! [`Tally`] holds the rules on which safety rests. Everything in `shard::policy` and `shard::submission` affects only
//! latency and liveness. `docs/protocol.md` has the argument.

mod cluster;
mod coordinator;
mod health;
mod incarnation;
pub mod node;
mod rules;
mod shard;
pub mod wire;

pub use cluster::{Cluster, ClusterSettings, CollisionPolicy};
pub use coordinator::{
    CLOCK_TOLERANCE_US, CatchUpReply, CatchUpRequest, Coordinator, Effect, Heartbeat, LocalStatus, LogPosition,
    PeerStatus, Phase, Progress, StorePosition, View,
};
pub use health::{
    Condition, Conditions, HealthInput, HealthMonitor, HealthReport, IntentCounts, Judgement, MAX_FEED_LAG_SLOTS,
    MemberHealth, judge_health,
};
pub use incarnation::{Incarnation, Incarnations};
pub use quorate_types::*;
pub use rules::{
    Certificate, Close, MAX_ROUND_COUNT, Quorums, Record, Tally, UnsyncedRecord, Version, Viability, Vote,
};
pub use shard::{
    BuildResults, CertifiedTransaction, Delivery, Event, Host, Landing, LedgerDelay, LogSequence, Lookup,
    MAX_BUILD_BATCH_COUNT, OutcomeSource, PREFETCH_BATCH_COUNT, Priority, Shard, UnfinishedIntent,
};
