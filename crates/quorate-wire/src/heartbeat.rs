//! The periodic message between trackers.

use quorate_types::{ExecutorSet, IntentKey, Slot};
use serde::{Deserialize, Serialize};

use crate::{HealthReport, LogPosition, StopId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// The process has not synced its incarnation yet.
    #[default]
    Starting,
    /// The disk is empty, corrupt or provably old, so it is no source for a peer's recovery.
    Rebuilding,
    /// The disk has completed `init` or an earlier recovery.
    Recovering,
    Active,
}

/// The values from which the receiver bounds the sender's clock. All are in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockSample {
    /// The sender's monotonic time.
    pub sent_us: u64,
    /// The sender's wall clock minus its monotonic clock.
    pub wall_offset_us: i64,
    /// `sent_us` of the receiver's newest heartbeat, and the sender's monotonic time when that arrived.
    pub echo: Option<(u64, u64)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub phase: Phase,
    pub clock: ClockSample,
    /// The newest slot from which the sender can build.
    pub newest_slot: Slot,
    /// Bit `i` is set if the state of the slot `i` before the newest lacks its accounts.
    pub incomplete_slots: u8,
    /// How long work currently waits at the sender for a core or a sync.
    pub backlog_us: u64,
    /// The part of `backlog_us` that is spent waiting for a sync.
    pub disk_backlog_us: u64,
    /// See [`LedgerDelay::get_backlog_us`](crate::LedgerDelay::get_backlog_us).
    pub ledger_backlog_us: u64,
    pub can_submit: bool,
    pub health: HealthReport,
    /// The peers that the sender suspects.
    pub suspected: ExecutorSet,
    /// The peers that the sender does not hear.
    pub silent: ExecutorSet,
    /// The executors, the sender included, that it knows to have an emergency stop.
    pub stopped: ExecutorSet,
    /// The sequence of the sender's newest synced progress record. It counts only while the sender is active.
    pub log_sequence: u64,
    /// How far the sender has seen the receiver's log. It is sent only to a receiver that is not active.
    pub seen_position: Option<LogPosition>,
    /// The number of outcomes that the sender has synced, and the highest slot in which one landed.
    pub outcome_count: u64,
    pub highest_outcome_slot: Slot,
    /// No outcome of the sender from this sequence number on is a refusal.
    pub refusal_end: u64,
    /// See `LocalStatus::ledger_id`.
    pub ledger_id: u32,
    /// `None` stands for the default, so that the heartbeat of a healthy executor needs only one byte for these.
    pub extension: Option<HeartbeatExtension>,
}

impl Heartbeat {
    pub fn get_extension(&self) -> HeartbeatExtension {
        self.extension.unwrap_or_default()
    }
}

/// The fields of a heartbeat that are usually empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatExtension {
    /// The sender's disk is no source for a recovery. Unlike the phase, this shows before the sender has an incarnation.
    pub is_disk_incomplete: bool,
    /// The id of the sender's own emergency stop.
    pub stop_id: Option<StopId>,
    /// The newest landing that the sender did not vote for, since it was last in contact with more than a quorum.
    pub unvoted_landing: Option<UnvotedLanding>,
    /// See [`View::retention_watermark`](super::View::retention_watermark).
    pub retention_watermark: Slot,
}

/// A landing for which an executor did not vote: its outcome has another status, or lacks the action that a voter's has.
pub type UnvotedLanding = (Slot, IntentKey);
