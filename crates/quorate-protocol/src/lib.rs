//! The quorate protocol as state machines without I/O, clock or threads.
//!
//! An executor is one [`Coordinator`] and any number of [`Shard`]s. The coordinator exchanges heartbeats, bounds the
//! clock and runs recovery. A shard takes the intents of one key range from request to outcome. Both receive time as an
//! argument, and hold whatever depends on a log record until the driver reports the record's sync. The executor
//! process and the simulator drive the same code.
//!
//! `rules/` holds the checks on which safety rests, and the shard affects only latency and liveness.
//! `docs/protocol.md` has the argument.

mod cluster;
mod coordinator;
mod health;
mod incarnation;
pub mod node;
mod rules;
mod shard;
mod spending;
mod summary;
pub mod wire;

pub use cluster::{CONGESTION_DELAY_US, Cluster, ClusterSettings};
pub use coordinator::{
    Anomalies, CLOCK_TOLERANCE_US, CatchUpReply, CatchUpRequest, CatchUpScope, Checkpoint, Coordinator, Effect,
    Heartbeat, InheritedDamage, LocalStatus, LogPosition, PeerStatus, Phase, Progress, RecoveryWait, StopId, StopIds,
    StorePosition, UnvotedLanding, View,
};
pub use health::{
    Condition, Conditions, HealthInput, HealthMonitor, HealthReport, HealthStatus, IntentCounts, MAX_FEED_LAG_SLOTS,
    MemberHealth, evaluate_health,
};
pub use incarnation::{Incarnation, Incarnations};
pub use quorate_types::*;
pub use rules::{
    Certificate, CertifiedTransaction, Close, ExpectedLedger, FeePayerAddress, FeePayerLists, FeePayerReport,
    FeePayerTable, GenesisHash, IntentKind, LedgerMismatch, MAX_ROUND_COUNT, Quorums, Record, SendWindow,
    StoreCoverage, Tally, UnsyncedRecord, Version, Viability, Vote, is_answer_durable, is_intent_unknown,
};
pub use shard::{
    BuildId, BuildResult, BuildResults, Delivery, Effects, Event, Landing, LedgerDelay, LogSequence, Lookup,
    MAX_BUILD_BATCH_COUNT, OutcomeSource, PREFETCH_BATCH_COUNT, Priority, ReturnedPeers, Shard, SharedQueries,
    UnfinishedIntent,
};
pub use spending::{
    CapUsage, Counter, Counters, Headroom, LoggedSpending, SpendingMeter, SpendingReport, split_counters,
};
pub use summary::{RequestSummary, SignatureHead};
