//! What an executor knows of its cluster, as state machines without I/O, clock or threads.
//!
//! The [`MembershipTracker`] exchanges heartbeats, bounds the clock and decides when a start is complete. The
//! [`HealthMonitor`] turns its observations into a status for operators.

mod document_gossip;
mod health;
mod tracker;

pub use document_gossip::{DocumentEffect, DocumentGossip};
pub use health::{HealthInput, HealthMonitor, IntentCounts, MemberHealth, evaluate_health};
pub use tracker::{
    CLOCK_TOLERANCE_US, Effect, HEARTBEAT_INTERVAL_US, LocalStatus, MAX_LEASE_US, MembershipTracker, PeerStatus,
    RecoveryStage, RecoveryWait,
};
