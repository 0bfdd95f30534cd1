//! What an executor knows of its peers' emergency stops, and when a recovery adopts one.

use super::{Coordinator, Effect, Heartbeat, LogPosition, Phase};
use crate::{ExecutorIndex, ExecutorSet};

impl Coordinator {
    /// A peer that has lost its disk reports no stop until its recovery adopts one, so only an active peer revokes it.
    pub(super) fn note_stop(&mut self, sender: ExecutorIndex, heartbeat: &Heartbeat) {
        if heartbeat.stopped.contains(sender) {
            self.stopped_peers.insert(sender);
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

    /// Returns whether this executor is stopped, once each of `active` has reported the same. A
    /// peer that has contact only with other peers learns of the stop from them, and cannot acknowledge it.
    pub(super) fn find_acknowledged_stop(&self, active: ExecutorSet) -> Option<bool> {
        let own_index = self.cluster.get_own_index();
        let heard = self.cluster.peers - self.silent;
        let is_indirect = |peer: ExecutorIndex| match heard.contains(peer) {
            true => active.contains(peer) && self.peers[peer].heartbeat.silent.contains(own_index),
            false => active.iter().any(|other| !self.peers[other].heartbeat.silent.contains(peer)),
        };
        if self.cluster.peers.iter().any(is_indirect) {
            return None;
        }
        let mut heartbeats = active.iter().map(|peer| &self.peers[peer].heartbeat);
        heartbeats
            // An older heartbeat may acknowledge an earlier stop, whose end the peer has yet to hear of.
            .all(|heartbeat| {
                heartbeat.clock.echo.is_some_and(|(sent_us, _)| sent_us >= self.stop_changed_us)
                    && heartbeat.stopped.contains(own_index) == self.local.is_stopped
            })
            .then_some(self.local.is_stopped)
    }

    /// Reports that an operator has stopped this executor.
    pub fn handle_stop_command(&mut self) {
        if self.recovery.completion_sequence.is_none() && !std::mem::replace(&mut self.progress.has_new_stop, true) {
            self.append_progress();
        }
    }

    /// Adopts a peer's stop, unless a quorum of peers is active without one. This disk may have lost its part in a
    /// majority's stop, and only such a quorum rules that out. Returns false while the decision needs more heartbeats.
    ///
    /// Such a quorum also lifts the stop of a disk that is proven old, as if the disk were empty. A resume may have followed it.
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
        if self.stopped_peers.is_empty() {
            return (sources - current).is_empty();
        }
        if is_discovery_over {
            self.local.is_stopped = true;
            self.effects.push_back(Effect::SetEmergencyStop { is_stopped: true });
        }
        is_discovery_over
    }
}
