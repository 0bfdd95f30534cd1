//! What an executor knows of its peers' emergency stops, and when a recovery adopts one.

use quorate_types::{ExecutorIndex, ExecutorSet};
use quorate_wire::{Heartbeat, LogPosition, Phase, StopId, StopIds};

use super::view::Peer;
use super::{Effect, MembershipTracker};

/// Every stop of an earlier version has this id, so that a resume also covers the executors that are upgraded after it.
const LEGACY_STOP_ID: StopId = 0;

impl MembershipTracker {
    /// A peer that has lost its disk reports no stop until its recovery adopts one, so only an active peer revokes it.
    pub(super) fn record_stop(&mut self, sender: ExecutorIndex, heartbeat: &Heartbeat) {
        if heartbeat.stopped.contains(sender) {
            self.stopped_peers.insert(sender);
            self.progress.stop_ids[sender] = heartbeat.get_extension().stop_id;
        } else if heartbeat.phase == Phase::Active {
            self.stopped_peers.remove(sender);
            self.relayed_stops.iter_mut().for_each(|stopped| stopped.remove(sender));
        }
        let known = if heartbeat.phase == Phase::Active { ExecutorSet::EMPTY } else { self.relayed_stops[sender] };
        self.relayed_stops[sender] = known | heartbeat.stopped;
    }

    /// Returns whether a majority is stopped. The peers' reports stand in for those of `unreached` that this executor
    /// cannot observe. Such a report is neither passed on nor adopted, so it cannot outlast a resume.
    pub(super) fn is_majority_stopped(&self, unreached: ExecutorSet) -> bool {
        let relayed = self.relayed_stops.iter().fold(ExecutorSet::EMPTY, |all, &stopped| all | stopped);
        (self.get_stopped_executors() | (relayed & unreached)).len() >= self.cluster.get_quorum_size()
    }

    /// Returns the executors that are stopped as far as this one knows.
    pub(super) fn get_stopped_executors(&self) -> ExecutorSet {
        let own = ExecutorSet::from_index(self.cluster.get_own_index());
        if self.local.is_stopped { self.stopped_peers | own } else { self.stopped_peers }
    }

    /// Returns whether this executor is stopped, once each of `active` has reported the same. A stop needs that report
    /// from exactly the peers that may still hold this executor's grant of their lease.
    pub(super) fn find_acknowledged_stop(&self, now_us: u64, active: ExecutorSet) -> Option<bool> {
        let is_stopped = self.local.is_stopped;
        let awaited =
            if is_stopped { self.cluster.peers.filter(|peer| !self.has_grant_expired(now_us, peer)) } else { active };
        let has_acknowledged = |peer: &Peer| {
            // An older heartbeat may acknowledge an earlier stop, whose end the peer has yet to hear of.
            peer.has_current_heartbeat
                && peer.heartbeat.clock.echo.is_some_and(|(sent_us, _)| sent_us >= self.stop_changed_us)
                && peer.heartbeat.stopped.contains(self.cluster.get_own_index()) == is_stopped
        };
        awaited.iter().all(|peer| has_acknowledged(&self.peers[peer])).then_some(is_stopped)
    }

    /// Returns whether the data directory may stand in for another, such as an unmounted volume, that could later start
    /// without this one's stop. It cannot once a quorum of peers has synced this incarnation.
    pub(super) fn may_be_temporary_disk(&self) -> bool {
        (!self.progress.is_complete || self.recovery.has_disk_moved)
            && self.recovery.completion_sequence.is_none()
            && self.recovery.synced_peers.len() < self.cluster.get_quorum_size()
    }

    /// Reports that an operator has stopped or resumed this executor, and appends the progress. A stop gets a new id even
    /// if one was applied, so that no earlier resume covers it.
    pub fn handle_stop_command(&mut self, is_stopped: bool) {
        if is_stopped {
            self.progress.has_new_stop |= self.recovery.completion_sequence.is_none();
            self.renew_stop_id();
        } else {
            self.progress.revoked_stop_ids = self.progress.stop_ids;
            self.append_persistent_state();
        }
    }

    /// Gives an id to a stop that has none yet: one of an earlier version, or one whose command has not completed.
    pub(super) fn ensure_stop_id(&mut self) {
        if self.local.is_stopped {
            let id = *self.progress.stop_ids[self.cluster.get_own_index()].get_or_insert(LEGACY_STOP_ID);
            if self.progress.revoked_stop_ids.contains(&Some(id)) {
                self.renew_stop_id();
            }
        }
    }

    fn renew_stop_id(&mut self) {
        let id = self.recovery.nonce.wrapping_add(self.appended_sequence);
        self.progress.stop_ids[self.cluster.get_own_index()] = Some(id);
        self.append_persistent_state();
    }

    /// Returns whether this executor's last resume has revoked `id`, here or at a source that had heard of more stops. The
    /// source's resume is the same one if it has revoked this executor's last stop too.
    fn is_stop_revoked(&self, id: Option<StopId>) -> bool {
        let own_ids = &self.progress.revoked_stop_ids;
        let lifted_id = own_ids[self.cluster.get_own_index()];
        let mut replies = self.recovery.sources.iter().filter_map(|source| source.reply.as_ref());
        let has_revoked_both = |ids: &StopIds| lifted_id.is_some() && ids.contains(&lifted_id) && ids.contains(&id);
        id.is_some() && (own_ids.contains(&id) || replies.any(|reply| has_revoked_both(&reply.revoked_stop_ids)))
    }

    /// Takes over the revocations of a recovery's source that this disk has missed or lost.
    pub(super) fn inherit_revocations(&mut self, source_ids: &StopIds) {
        for (index, &id) in source_ids.iter().enumerate().filter(|(_, id)| id.is_some() && !self.local.is_stopped) {
            let own_id = &mut self.progress.revoked_stop_ids[index];
            if own_id.is_none() || id == self.progress.stop_ids[index] {
                *own_id = id;
            }
        }
    }

    /// Adopts a peer's stop, unless a quorum of peers is active without one. This disk may have lost its part in a
    /// majority's stop, and only such a quorum rules that out. Returns false while the decision needs more heartbeats.
    ///
    /// A disk without a sign of staleness passes over the stops that its own resume has revoked.
    ///
    /// A running quorum also lifts the stop of a disk that is proven old, as if the disk were empty. A resume may have followed it.
    pub(super) fn decide_stop(&mut self, sources: ExecutorSet, is_discovery_over: bool) -> bool {
        let current = self.cluster.peers.filter(|peer| self.peers[peer].has_current_heartbeat);
        let running = (current - self.stopped_peers).filter(|peer| self.peers[peer].is_active());
        let is_disk_old = !self.progress.is_complete && self.progress.log_position != LogPosition::default();
        if self.local.is_stopped && is_disk_old && !self.progress.has_new_stop {
            if running.len() < self.cluster.get_quorum_size() {
                return is_discovery_over;
            }
            self.local.is_stopped = false;
            self.effects.push_back(Effect::SetEmergencyStop { is_stopped: false });
        }
        if self.local.is_stopped || running.len() >= self.cluster.get_quorum_size() {
            return true;
        }
        let trusts_revocations = self.progress.is_complete && !self.is_disk_suspect();
        let mut stop_ids = self.stopped_peers.iter().map(|peer| self.progress.stop_ids[peer]);
        let Some(id) = stop_ids.find(|&id| !(trusts_revocations && self.is_stop_revoked(id))) else {
            return (sources - current).is_empty();
        };
        if is_discovery_over {
            self.local.is_stopped = true;
            self.progress.stop_ids[self.cluster.get_own_index()] = id;
            self.effects.push_back(Effect::SetEmergencyStop { is_stopped: true });
        }
        is_discovery_over
    }
}
