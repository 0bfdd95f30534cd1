//! The summary of the cluster that shards act on.

use quorate_rules::EpochNumber;
use quorate_types::{ExecutorSet, MAX_EXECUTOR_COUNT, Slot};

use crate::StopId;

/// The state of the cluster as far as it affects policy and deadlines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct View {
    /// Peers that are in recovery, are silent, or whose first heartbeat after a silence is about to arrive.
    pub inactive: ExecutorSet,
    /// Peers that have been silent for half of the suspicion timeout.
    pub overdue: ExecutorSet,
    /// Peers whose backlog or excess round trip is above the suspicion timeout.
    pub slow: ExecutorSet,
    /// `inactive`, and the peers that are slower than the fastest quorum by the suspicion timeout.
    pub delayed: ExecutorSet,
    /// `delayed`, but under load only the peers that are much slower.
    pub suspected: ExecutorSet,
    /// While several executors have backlogs at their CPUs, the longest of an unsuspected peer, in whole milliseconds.
    pub load_backlog_us: Option<u64>,
    /// How long the builds of each executor wait, this one's included, in whole milliseconds.
    pub cpu_backlogs_us: [u64; MAX_EXECUTOR_COUNT],
    /// Those of `suspected` whose fault is not on this executor's own links.
    pub confirmed_suspects: ExecutorSet,
    /// Peers whose state feed is overdue with a slot that this executor has.
    pub lagging: ExecutorSet,
    /// The newest slot that a quorum of active peers has, if this executor lacks it.
    pub missing_slot: Option<Slot>,
    /// `inactive`, and the peers that are stopped, or lack a ledger connection or a bounded clock.
    pub unable_to_submit: ExecutorSet,
    /// Peers with an emergency stop.
    pub stopped: ExecutorSet,
    /// The executors that each peer does not hear.
    pub silent_at: [ExecutorSet; MAX_EXECUTOR_COUNT],
    /// The executors that each peer suspects.
    pub suspected_at: [ExecutorSet; MAX_EXECUTOR_COUNT],
    /// By how much queues and backlogs delay a reply of the fastest quorum, in whole milliseconds.
    pub quorum_excess_us: u64,
    /// The longest recent wait for a sync of this executor's log, in whole milliseconds.
    pub sync_time_us: u64,
    /// Whether `quorum_excess_us` would be above the suspicion timeout even if no reply were slower than its request. A peer's
    /// own slow uplink is no reason for a bot to leave this executor, because the peer can send the transaction.
    pub is_quorum_distant: bool,
    /// By how much the mean round trip to each peer exceeds the topology's, in whole milliseconds.
    pub link_excess_us: [u64; MAX_EXECUTOR_COUNT],
    /// How long a request takes from here to the synced vote of each peer that is slow and active, in whole
    /// milliseconds. It is zero for the others.
    pub suspect_delays_us: [u64; MAX_EXECUTOR_COUNT],
    /// Outcomes of slot-bound ids below this slot may have been dropped.
    pub retention_watermark: Slot,
    /// The synced watermark that each executor has reported in the epoch `epoch_number`, or zero.
    pub member_watermarks: [Slot; MAX_EXECUTOR_COUNT],
    /// The store has synced every landing through this slot, and may since have dropped it.
    pub verified_slot: Slot,
    /// The upper bound of cluster time minus the monotonic clock, which ends windows. Without a bound it is the last
    /// bounded value, or the wall clock's.
    pub clock_offset_us: i64,
    /// The wall clock's offset, clamped to the bounds of cluster time. Clients get this time.
    pub timestamp_offset_us: i64,
    /// The lower bound. It starts the window of a request without a trigger time, which any later time could extend.
    pub earliest_offset_us: i64,
    pub is_clock_bounded: bool,
    /// The clock has had a bound since the start. Until then the offsets are those of a wall clock that may be wrong.
    pub has_cluster_time: bool,
    pub is_majority_stopped: bool,
    /// Whether this executor has an emergency stop. It is `None` while a peer may still rely on the opposite.
    pub acknowledged_stop: Option<bool>,
    /// The id of this executor's stop, once every member has stored it and nothing can land any more.
    pub final_stop: Option<StopId>,
    /// A shard counts votes and closes under its [`Membership`](crate::Membership) instead.
    pub epoch_number: EpochNumber,
    pub members: ExecutorSet,
    pub synced_members: ExecutorSet,
    /// The blocks are so far behind the state feed that this executor may not vote on a current pin.
    pub is_fenced: bool,
    /// The monotonic time from which this executor calls no intent unknown, because it may have missed an epoch whose
    /// executors have landed it.
    pub fence_end_us: u64,
    /// The peers that are heard, have a complete disk, and have not recently waited seconds for a sync.
    pub working_disks: ExecutorSet,
    /// The monotonic time from which this executor sends no transaction, because it may have missed a majority's stop.
    pub lease_end_us: u64,
}
