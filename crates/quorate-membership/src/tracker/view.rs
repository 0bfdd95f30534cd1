//! What the tracker knows of the peers, and the summary that shards act on.

use quorate_types::{ExecutorIndex, ExecutorSet, IncompleteSlots, MAX_EXECUTOR_COUNT, Slot};
use quorate_wire::{CONGESTION_DELAY_US, Cluster, Heartbeat, Phase, PinGaps};

use super::HEARTBEAT_INTERVAL_US;
use super::clock::PeerClock;

/// A slot that a quorum has held for more than this many slots is pinned even if a near executor lacks it.
const MAX_PIN_LAG_SLOTS: Slot = 2;
/// A past delay of a peer counts as at most this many suspicion timeouts.
const MAX_HELD_TIMEOUT_COUNT: u64 = 4;
const MAX_HELD_VOTE_DELAY_US: u64 = 400_000;
/// Even an idle executor syncs its log within this time.
const PEAK_PERIOD_US: u64 = 1_000_000;
const AVERAGING_PERIOD_US: u64 = 100_000;
const STALLED_DISK_BACKLOG_US: u64 = 2_000_000;
const STALLED_DISK_HOLD_US: u64 = 10_000_000;

/// Under load, a peer is suspected only if it is this much slower still. Relays, exclusions and rival claims would add to
/// the load that delays it. See `journal/overload-at-capacity.md`.
pub(super) const LOAD_MARGIN_US: u64 = 100_000;
const MIN_LOAD_BACKLOG_US: u64 = 10_000;
const LOAD_HOLD_US: u64 = 500_000;

/// Tells a load from a fault: a backlog at one executor's CPU may be its fault, but not backlogs at several.
#[derive(Default)]
pub(super) struct LoadDetector {
    backlogged_until_us: [u64; MAX_EXECUTOR_COUNT],
}

impl LoadDetector {
    /// Returns whether several executors have lately had a backlog.
    pub fn update_load(&mut self, now_us: u64, backlogs_us: impl Iterator<Item = (ExecutorIndex, u64)>) -> bool {
        for (index, _) in backlogs_us.filter(|&(_, backlog_us)| backlog_us >= MIN_LOAD_BACKLOG_US) {
            self.backlogged_until_us[index] = now_us + LOAD_HOLD_US;
        }
        self.backlogged_until_us.iter().filter(|&&until_us| now_us < until_us).count() > 1
    }
}

/// The highest sample of the last one to two [`PEAK_PERIOD_US`].
#[derive(Default)]
pub(super) struct RecentPeak {
    period_end_us: u64,
    current: u64,
    previous: u64,
}

impl RecentPeak {
    pub fn update_peak(&mut self, now_us: u64, sample: u64) -> u64 {
        if now_us >= self.period_end_us {
            (self.period_end_us, self.previous) = (now_us + PEAK_PERIOD_US, std::mem::take(&mut self.current));
        }
        self.current = self.current.max(sample);
        self.current.max(self.previous)
    }
}

/// One peer's health, for operators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerStatus {
    pub is_silent: bool,
    /// The newest heartbeat.
    pub heartbeat: Heartbeat,
    pub round_trip_us: Option<u64>,
    /// The peer's wall clock minus cluster time.
    pub clock_offset_us: Option<i64>,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Peer {
    /// When the newest packet of the peer's current incarnation arrived.
    pub heard_us: Option<u64>,
    /// Whether that packet carried this process's incarnation.
    pub knows_own_incarnation: bool,
    pub heartbeat: Heartbeat,
    /// Whether `heartbeat` was sent after the peer learned of this process.
    pub has_current_heartbeat: bool,
    /// When `heartbeat` arrived. After a partition, other packets arrive before the first new heartbeat.
    pub heartbeat_us: u64,
    /// When the first heartbeat after the peer's last silence counts as lost. A capped link can lose all of them.
    pub heartbeat_due_us: u64,
    pub clock: PeerClock,
    /// By how much a backlog or a queue has recently delayed the peer, and when that was updated.
    pub excess_us: u64,
    excess_updated_us: u64,
    /// The recent peak of the time from a request here to the peer's synced vote.
    pub vote_delay_us: u64,
    /// The moving average of the link's part of that delay, in which a sample counts as `CONGESTION_DELAY_US` at most.
    pub link_excess_us: u64,
    /// Until when the peer's disk counts as stalled.
    pub disk_stalled_until_us: u64,
    /// `sent_us` of the newest report of fee payers from the peer's current incarnation.
    pub fee_payer_report_us: Option<u64>,
}

impl Peer {
    pub fn is_heard_within(&self, now_us: u64, timeout_us: u64) -> bool {
        self.heard_us.is_some_and(|heard_us| now_us.saturating_sub(heard_us) <= timeout_us)
    }

    /// The backlog of a slow disk is a sawtooth, so a peak decays at half the speed of time, from a bounded height.
    pub fn update_excess(&mut self, now_us: u64, round_trip_us: u64, suspicion_timeout_us: u64) {
        if self.heartbeat.disk_backlog_us > STALLED_DISK_BACKLOG_US {
            self.disk_stalled_until_us = now_us + STALLED_DISK_HOLD_US;
        }
        let elapsed_us = now_us.saturating_sub(std::mem::replace(&mut self.excess_updated_us, now_us));
        let held_us = self.excess_us.min(MAX_HELD_TIMEOUT_COUNT * suspicion_timeout_us).saturating_sub(elapsed_us / 2);
        let link_delay_us = self.clock.round_trip_us.unwrap_or(0).saturating_sub(round_trip_us);
        self.excess_us = held_us.max(self.heartbeat.backlog_us).max(link_delay_us);
        let one_way_us = self.clock.outbound_us.max(self.clock.inbound_us);
        // The backlog of a disk is the age of its oldest write, and a new write waits for up to two syncs.
        let vote_delay_us = one_way_us + self.heartbeat.backlog_us + self.heartbeat.disk_backlog_us;
        self.vote_delay_us =
            self.vote_delay_us.min(MAX_HELD_VOTE_DELAY_US).saturating_sub(elapsed_us / 2).max(vote_delay_us);
        let weight_us = elapsed_us.min(AVERAGING_PERIOD_US);
        self.link_excess_us = (self.link_excess_us * (AVERAGING_PERIOD_US - weight_us)
            + link_delay_us.min(CONGESTION_DELAY_US) * weight_us)
            / AVERAGING_PERIOD_US;
    }

    /// Returns whether packets arrive although heartbeats have been missing for `timeout_us`. The round trip and the
    /// peer's state are then those from before a partition or a step of the delay.
    pub fn has_old_heartbeat(&self, timeout_us: u64) -> bool {
        self.heard_us.is_none_or(|heard_us| heard_us > self.heartbeat_us + timeout_us)
    }

    pub fn is_active(&self) -> bool {
        self.heartbeat.phase == Phase::Active
    }
}

/// Returns whether `suspect` reports a recovery, or a quorum shares this executor's suspicion. An executor whose own links
/// are slow or cut suspects healthy peers.
///
/// The report of a silence takes two crossings and a timeout. Until it is due, an observer counts if it was heard for
/// longer than the suspect, which shows that the links between regions work. A suspect in this region needs no such proof.
pub(super) fn is_suspicion_confirmed(
    cluster: &Cluster,
    peers: &[Peer],
    inactive: ExecutorSet,
    suspect: ExecutorIndex,
) -> bool {
    let get_sent_us = |peer: ExecutorIndex| {
        peers[peer].heartbeat_us.saturating_sub(cluster.get_delay_us(peer, cluster.get_own_index()))
    };
    let silent_from_us = get_sent_us(suspect) + 2 * HEARTBEAT_INTERVAL_US;
    let regions = &cluster.settings.regions;
    let min_sent_us = if regions[suspect] == regions[cluster.get_own_index()] { 0 } else { silent_from_us };
    let observers = (cluster.peers - inactive).filter(|observer| {
        let noticed_us =
            silent_from_us + cluster.get_delay_us(suspect, observer) + cluster.settings.suspicion_timeout_us;
        peers[observer].heartbeat.suspected.contains(suspect)
            || inactive.contains(suspect) && (min_sent_us..noticed_us).contains(&get_sent_us(observer))
    });
    !peers[suspect].is_active() || 1 + observers.len() >= cluster.get_quorum_size()
}

/// Returns the newest slot that every executor of the nearest quorum's radius holds, so that no vote waits for a feed.
/// If no quorum has the accounts of that slot, an earlier one is better. The peers in `ignored` do not count, except that
/// the `recovering` ones help to hold a slot: a quorum that needs them must not find the pin stale when they return.
pub(super) fn choose_pin(
    cluster: &Cluster,
    ignored: ExecutorSet,
    recovering: ExecutorSet,
    newest_slots: &[Slot; MAX_EXECUTOR_COUNT],
    incomplete_slots: &[IncompleteSlots; MAX_EXECUTOR_COUNT],
) -> (Slot, PinGaps) {
    let own_index = cluster.get_own_index();
    let Some(radius_us) = cluster.find_quorum_delay_us(ignored) else {
        return (newest_slots[own_index], PinGaps::default());
    };
    let active = cluster.members - ignored;
    let is_held_by_quorum = |&slot: &Slot| {
        (active | recovering).filter(|index| newest_slots[index] >= slot).len() >= cluster.get_quorum_size()
    };
    let quorum_slot = active.iter().map(|index| newest_slots[index]).filter(is_held_by_quorum).max().unwrap_or(0);
    // A slot that is too far behind any executor's newest is a stale pin there.
    let newest_slot = active.iter().map(|index| newest_slots[index]).max().unwrap_or(0);
    let near = active.iter().filter(|&index| cluster.get_delay_us(own_index, index) <= radius_us);
    let near_slots = near.map(|index| newest_slots[index]).filter(|slot| slot + MAX_PIN_LAG_SLOTS >= newest_slot);
    let pin_slot = near_slots.fold(quorum_slot, Slot::min);
    let find_masks = |index: ExecutorIndex, slot: Slot| {
        newest_slots[index].checked_sub(slot).map(|age| incomplete_slots[index].skip_slots(age))
    };
    let has_quorum = |slot: Slot, has_accounts: fn(IncompleteSlots) -> bool| {
        active.filter(|index| find_masks(index, slot).is_some_and(has_accounts)).len() >= cluster.get_quorum_size()
    };
    let find_slot = |has_accounts| {
        (newest_slot.saturating_sub(MAX_PIN_LAG_SLOTS)..=pin_slot).rfind(|&slot| has_quorum(slot, has_accounts))
    };
    let pin_slot = find_slot(IncompleteSlots::is_newest_complete)
        .or_else(|| find_slot(IncompleteSlots::is_newest_polled))
        .unwrap_or(pin_slot);
    let next_holders =
        active.filter(|index| find_masks(index, pin_slot + 1).is_none_or(IncompleteSlots::is_newest_polled));
    let gaps = PinGaps {
        lacks_polled_accounts: !has_quorum(pin_slot, IncompleteSlots::is_newest_polled),
        lacks_streamed_accounts: !has_quorum(pin_slot, IncompleteSlots::is_newest_complete),
        has_missed_next_block: next_holders.len() < cluster.get_quorum_size(),
    };
    (pin_slot, gaps)
}
