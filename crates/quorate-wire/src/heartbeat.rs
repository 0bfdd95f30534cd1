//! The periodic message between trackers.

use quorate_rules::EpochNumber;
use quorate_types::{ExecutorSet, IncompleteSlots, Slot};
use serde::{Deserialize, Serialize};

use crate::{HealthReport, StopId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// The process has not synced its incarnation yet.
    #[default]
    Starting,
    /// The disk is empty, or has lost data that it cannot name.
    Rebuilding,
    /// The disk has completed `init` or an earlier recovery.
    Recovering,
    Active,
}

impl Phase {
    pub fn has_data(self) -> bool {
        matches!(self, Self::Recovering | Self::Active)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochStatus {
    pub number: EpochNumber,
    /// The sender is a member of that epoch, and its disk has every refusal.
    pub is_synced: bool,
    /// The sender knows the records through this slot, unless its ledger node omits them.
    pub followed_slot: Slot,
    /// The newest final slot that the sender's ledger node has reported.
    pub final_slot: Slot,
}

/// The sender's own emergency stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StopStatus {
    pub id: StopId,
    /// No vote of the sender lands after this slot. It is `None` until the sender is active and its log has the stop.
    pub expiry_slot: Option<Slot>,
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
    pub incomplete_slots: IncompleteSlots,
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
    pub epoch: EpochStatus,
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
    pub stop: Option<StopStatus>,
    /// The digest of the record that the sender knows after its epoch, and has not decided.
    pub candidate_digest: Option<u64>,
    /// The sender needs a record, which should leave these executors outside the in-sync set.
    pub proposal: Option<ExecutorSet>,
    /// The digest of the record that the sender has built from the receiver's proposal.
    pub endorsement: Option<u64>,
    /// An operator has forced the sender's recovery.
    pub is_forced: bool,
    /// See [`View::retention_watermark`](super::View::retention_watermark). The sender's log has synced it.
    pub retention_watermark: Slot,
    pub pin_report: Option<PinReport>,
    /// How long a new request would wait for its build, once a backlog has shown the throughput.
    pub build_wait_ms: u32,
}

/// What an active executor on Solana tells the ingresses, which keep their default pins after the answered landings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinReport {
    /// No outcome in the sender's store has a later slot.
    pub last_slot: Slot,
    /// Every executor waits at least this long before it answers a landing that the sender has acknowledged.
    pub answer_delay_ms: u32,
}
