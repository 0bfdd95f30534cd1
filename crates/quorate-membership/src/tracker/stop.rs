//! What an executor knows of the emergency stops, when a stop is final, and when a start or a join adopts one.
//!
//! A final stop is on every member, like a refusal, so the sources of every later start and join include a stopped one.

use quorate_rules::{EpochNumber, LogSequence, Sources};
use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT, Slot};
use quorate_wire::{Heartbeat, Phase, StopId, StopStatus};

use super::view::Peer;
use super::{Effect, MembershipTracker};

/// A stop command waits for the members for this long after its last call.
const COMMAND_LIFETIME_US: u64 = 3_000_000;
/// With the present ids of seven executors, these fit the revocations of a [`StopHistory`](quorate_wire::StopHistory).
const MAX_REPLACED_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct Stops {
    /// The peers with an emergency stop. A peer's silence or restart does not remove it.
    pub stopped_peers: ExecutorSet,
    /// The executors that each peer has reported as stopped.
    relayed: [ExecutorSet; MAX_EXECUTOR_COUNT],
    /// The heartbeats from this time on have the present state of this executor's stop.
    pub changed_us: u64,
    /// The log record that has the id of this executor's stop.
    id_sequence: LogSequence,
    /// No transaction for which this executor has voted lands after this slot. It is known once it is active and stopped.
    expiry_slot: Option<Slot>,
    /// When the last call of the present stop command arrived, unless the stop has been final since.
    command_us: Option<u64>,
    command_id: Option<StopId>,
    /// Since when that command has waited for each member.
    wait_start_times_us: [Option<u64>; MAX_EXECUTOR_COUNT],
    /// The stops that were final within `COMMAND_LIFETIME_US`, each with the last such time. Their commands may not know that yet.
    final_stops: Vec<(StopId, u64)>,
    /// How many stop calls and stop ids this process has learned of.
    change_count: u64,
    /// When the newest stop command first called this executor or was seen at a majority, or else when the process started.
    newest_command_us: Option<u64>,
    /// The ids that later ones have replaced since the last resume, oldest first. A backup can bring them back.
    replaced_ids: Vec<StopId>,
    /// The driver has failed to store the flag of an adopted stop.
    is_flag_unstored: bool,
    missed: MissedStops,
}

/// The stops that a start could not rule out. A lost disk may have held one of them as part of a majority.
#[derive(Default)]
struct MissedStops {
    /// The peers that were not running at the end of the start, and have not been heard active since.
    unheard: ExecutorSet,
    /// The stop that each of those has reported.
    ids: [Option<StopId>; MAX_EXECUTOR_COUNT],
    /// The peers that have since formed a running quorum.
    running_quorum: ExecutorSet,
    /// The disk was empty or damaged, and the start ended without such a quorum. A later one may include a second lost disk.
    is_disk_lost: bool,
}

impl Stops {
    /// A peer that has lost its disk reports no stop until its start adopts one, so only an active peer revokes it.
    fn record_heartbeat(&mut self, sender: ExecutorIndex, heartbeat: &Heartbeat) {
        if heartbeat.stopped.contains(sender) {
            self.stopped_peers.insert(sender);
        } else if heartbeat.phase == Phase::Active {
            self.stopped_peers.remove(sender);
            self.relayed.iter_mut().for_each(|stopped| stopped.remove(sender));
        }
        let known = if heartbeat.phase == Phase::Active { ExecutorSet::EMPTY } else { self.relayed[sender] };
        self.relayed[sender] = known | heartbeat.stopped;
    }
}

impl MembershipTracker {
    pub(super) fn record_stop(&mut self, sender: ExecutorIndex, heartbeat: &Heartbeat) {
        self.stops.record_heartbeat(sender, heartbeat);
        match heartbeat.get_extension().stop {
            // A rollback can bring back a stop that was lifted, until the start lifts it again.
            Some(stop)
                if heartbeat.phase != Phase::Active && self.persistent_state.stops.has_lifted(sender, stop.id) => {}
            Some(stop) => self.record_stop_id(sender, stop.id),
            None if heartbeat.phase == Phase::Active => self.persistent_state.stops.lift_stop(sender),
            None => {}
        }
    }

    fn record_stop_id(&mut self, executor: ExecutorIndex, id: StopId) {
        let previous_id = self.persistent_state.stops.get_stop(executor);
        let is_new_here = previous_id != Some(id) && self.get_own_stop() != Some(id);
        self.persistent_state.stops.set_stop(executor, id);
        // A command can become final without a call to this executor. The next step dates it.
        let holders = self.cluster.members.filter(|index| self.persistent_state.stops.get_stop(index) == Some(id));
        self.stops.newest_command_us.take_if(|_| is_new_here && holders.len() == self.cluster.get_quorum_size());
        let Stops { change_count, replaced_ids, .. } = &mut self.stops;
        *change_count += u64::from(previous_id != Some(id));
        if let Some(previous_id) =
            previous_id.filter(|previous_id| *previous_id != id && !replaced_ids.contains(previous_id))
        {
            replaced_ids.push(previous_id);
            replaced_ids.drain(..replaced_ids.len().saturating_sub(MAX_REPLACED_COUNT));
        }
    }

    /// Returns whether a majority is stopped. The peers' reports stand in for those of `unreached` that this executor
    /// cannot observe. Such a report is neither passed on nor adopted, so it cannot outlast a resume.
    pub(super) fn is_majority_stopped(&self, unreached: ExecutorSet) -> bool {
        let relayed = self.stops.relayed.iter().fold(ExecutorSet::EMPTY, |all, &stopped| all | stopped);
        (self.get_stopped_executors() | (relayed & unreached)).len() >= self.cluster.get_quorum_size()
    }

    /// Returns the executors that are stopped as far as this one knows.
    pub(super) fn get_stopped_executors(&self) -> ExecutorSet {
        let own = ExecutorSet::from_index(self.cluster.get_own_index());
        self.stops.stopped_peers | own.filter(|_| self.local.is_stopped)
    }

    /// Returns whether this executor is stopped, once each of `active` has reported the same. A stop needs that report
    /// from exactly the peers that may still hold this executor's grant of their lease.
    pub(super) fn find_acknowledged_stop(&self, now_us: u64, active: ExecutorSet) -> Option<bool> {
        let is_stopped = self.local.is_stopped;
        let holders = self.cluster.peers.filter(|peer| !self.send_lease.has_grant_expired(now_us, peer));
        let has_acknowledged = |peer: &Peer| {
            // An older heartbeat may acknowledge an earlier stop, whose end the peer has yet to hear of.
            peer.has_current_heartbeat
                && peer.heartbeat.clock.echo.is_some_and(|(sent_us, _)| sent_us >= self.stops.changed_us)
                && peer.heartbeat.stopped.contains(self.cluster.get_own_index()) == is_stopped
        };
        let awaited = if is_stopped { holders } else { active };
        let has_silent_holder = is_stopped && !self.send_lease.have_superseded_grants_expired(now_us);
        (!has_silent_holder && awaited.iter().all(|peer| has_acknowledged(&self.peers[peer]))).then_some(is_stopped)
    }

    /// Reports that an operator has stopped this executor, and that the driver has stored that. The calls of one command have one
    /// `id`. A stop is final only with one id on all members, so concurrent commands take turns, the highest id first.
    pub fn handle_stop_command(&mut self, now_us: u64, id: Option<StopId>) {
        self.stops.change_count += 1;
        self.stops.is_flag_unstored = false;
        // A start may ignore a revoked stop.
        let id = id.filter(|&id| !self.persistent_state.stops.is_revoked(id));
        let Stops { command_us, command_id, .. } = self.stops;
        let is_deferred = command_us.is_some() && command_id > id && command_id == self.get_own_stop();
        let was_final = id.is_some_and(|id| self.was_stop_final(id));
        let is_new = id.is_none() || id != self.get_own_stop();
        if is_new && !was_final {
            self.stops.newest_command_us = Some(now_us);
        }
        if is_deferred || was_final {
            return;
        }
        (self.stops.command_us, self.stops.command_id) = (Some(now_us), id);
        if is_new {
            self.set_stop_id(id);
        }
    }

    pub fn handle_resume_command(&mut self) {
        (self.stops.missed, self.stops.final_stops) = Default::default();
        let own_index = self.cluster.get_own_index();
        for id in std::mem::take(&mut self.stops.replaced_ids) {
            self.persistent_state.stops.revoke_stop(id, ExecutorSet::from_index(own_index));
        }
        self.persistent_state.stops.revoke_known_stops(own_index);
        self.append_persistent_state();
    }

    /// Reports that [`Effect::SetEmergencyStop`] has not reached the disk, so that no stop counts as final through this executor.
    pub fn handle_stop_write_failure(&mut self) {
        self.stops.is_flag_unstored = true;
    }

    /// Returns whether the stop `id` is final, or was so until another command has just replaced it.
    pub fn was_stop_final(&self, id: StopId) -> bool {
        self.stops.final_stops.iter().any(|stop| stop.0 == id)
    }

    /// Returns a value that changes with every stop call, with every stop that a peer reports, and with the process.
    pub fn get_resume_nonce(&self) -> u64 {
        self.start.nonce.wrapping_add(self.stops.change_count)
    }

    /// Returns a time after which no stop command has begun here.
    pub fn get_newest_stop_us(&self) -> Option<u64> {
        self.stops.newest_command_us
    }

    fn get_own_stop(&self) -> Option<StopId> {
        self.persistent_state.stops.get_stop(self.cluster.get_own_index())
    }

    /// `None` takes a new id, which no resume has revoked.
    fn set_stop_id(&mut self, id: Option<StopId>) {
        let id = id.unwrap_or(self.start.nonce.wrapping_add(self.log.appended_sequence));
        self.record_stop_id(self.cluster.get_own_index(), id);
        self.stops.id_sequence = self.append_persistent_state();
    }

    /// Keeps the id of this executor's stop in step with the driver's flag, and reports the members that a command lacks.
    pub(super) fn advance_stop(&mut self, now_us: u64) {
        self.send_lease.record_incarnations(&self.persistent_state.incarnations);
        self.stops.newest_command_us.get_or_insert(now_us);
        self.adopt_missed_stops(now_us);
        if !self.local.is_stopped {
            (self.stops.expiry_slot, self.stops.command_us, self.stops.wait_start_times_us) = Default::default();
            self.stops.final_stops.clear();
            return self.persistent_state.stops.lift_stop(self.cluster.get_own_index());
        }
        if self.get_own_stop().is_none() {
            self.set_stop_id(None);
        }
        if let Some(newest_slot) = self.local.newest_slot.filter(|_| self.local.is_activated) {
            let expiry_slot = newest_slot + self.cluster.settings.lifetime_slots;
            self.stops.expiry_slot.get_or_insert(expiry_slot.max(self.local.restored_expiry_slot));
        }
        self.report_awaited_members(now_us);
    }

    /// Reports for how long each member has lacked the stop of a command that a majority has, until that is final.
    fn report_awaited_members(&mut self, now_us: u64) {
        let final_id = self.find_final_stop();
        self.stops.final_stops.retain(|&(id, time_us)| Some(id) != final_id && now_us < time_us + COMMAND_LIFETIME_US);
        self.stops.final_stops.extend(final_id.map(|id| (id, now_us)));
        self.stops.command_us.take_if(|command_us| final_id.is_some() || now_us >= *command_us + COMMAND_LIFETIME_US);
        let has_same_stop = |index: ExecutorIndex| self.persistent_state.stops.get_stop(index) == self.get_own_stop();
        let has_majority = self.cluster.members.filter(has_same_stop).len() >= self.cluster.get_quorum_size();
        let is_waiting = self.stops.command_us.is_some() && has_majority;
        let lacking = self.get_members().filter(|member| is_waiting && self.find_stop_expiry_slot(member).is_none());
        for (index, start_us) in self.stops.wait_start_times_us.iter_mut().enumerate() {
            *start_us = lacking.contains(index).then(|| start_us.unwrap_or(now_us));
            if let Some(start_us) = *start_us {
                self.member_policy.record_wait(now_us, ExecutorSet::from_index(index), now_us - start_us);
            }
        }
    }

    pub(super) fn create_stop_status(&self) -> Option<StopStatus> {
        let is_stored = self.log.is_synced(self.stops.id_sequence) && !self.stops.is_flag_unstored;
        let expiry_slot = self.stops.expiry_slot.filter(|_| is_stored);
        Some(StopStatus { id: self.get_own_stop().filter(|_| self.local.is_stopped)?, expiry_slot })
    }

    /// Returns the slot after which no vote of `member` lands, if it has stored this executor's stop in the current epoch.
    fn find_stop_expiry_slot(&self, member: ExecutorIndex) -> Option<Slot> {
        let (own_status, peer) = (self.create_stop_status()?, &self.peers[member]);
        let status = match member == self.cluster.get_own_index() {
            true => own_status,
            false => peer.heartbeat.get_extension().stop.filter(|_| peer.is_active())?,
        };
        status.expiry_slot.filter(|_| status.id == own_status.id && self.find_synced_members().contains(member))
    }

    /// Returns the id of this executor's stop if nothing can land any more, whatever happens to a minority's disks. Every
    /// certificate has the vote of a member.
    pub(super) fn find_final_stop(&self) -> Option<StopId> {
        let id = Some(self.create_stop_status()?.id).filter(|&id| !self.persistent_state.stops.is_revoked(id))?;
        let has_expired =
            |member| self.find_stop_expiry_slot(member).is_some_and(|slot| slot <= self.get_decided_slot());
        self.get_members().iter().all(has_expired).then_some(id)
    }

    /// Applies the stop rule to a start whose sources have stored the epoch `number`. It adopts a stop unless a quorum of peers
    /// is active without one, which no majority's stop permits. Returns false while that needs more heartbeats.
    ///
    /// Such a quorum also lifts a stop that only a rollback has brought back.
    pub(super) fn decide_start_stop(&mut self, number: EpochNumber, is_discovery_over: bool) -> bool {
        let running = self.find_running_peers(number);
        let own_index = self.cluster.get_own_index();
        let was_lifted = |id| self.iter_replies(0).any(|(_, reply)| reply.stops.has_lifted(own_index, id));
        let is_restored = self.local.is_stopped && self.get_own_stop().is_some_and(was_lifted);
        self.inherit_revocations();
        let missed = MissedStops { unheard: self.cluster.peers - running, ..MissedStops::default() };
        if running.len() >= self.cluster.get_quorum_size() {
            if is_restored {
                self.set_stop_flag(false);
            }
            self.stops.missed = MissedStops { running_quorum: running, ..missed };
            return true;
        }
        let ids = self.select_binding_stops(self.iter_known_stops());
        let is_decided = is_discovery_over || ids.is_empty() && !is_restored;
        if is_decided {
            self.adopt_stops(&ids);
            self.stops.missed = MissedStops { is_disk_lost: !self.persistent_state.is_complete, ..missed };
        }
        is_decided
    }

    fn find_running_peers(&self, min_epoch_number: EpochNumber) -> ExecutorSet {
        (self.cluster.peers - self.stops.stopped_peers).filter(|peer| {
            let peer = &self.peers[peer];
            peer.has_current_heartbeat && peer.is_active() && peer.heartbeat.epoch.number >= min_epoch_number
        })
    }

    /// Applies the rule of a start to the peers that it has not heard. A quorum of running peers rules their stops out, until one
    /// of that quorum has such a stop too: it may have lost its disk as well.
    fn adopt_missed_stops(&mut self, now_us: u64) {
        if self.local.is_stopped {
            return self.stops.missed = MissedStops::default();
        }
        let running = self.find_running_peers(self.persistent_state.epochs.current.record.number);
        if running.len() >= self.cluster.get_quorum_size() && !self.stops.missed.is_disk_lost {
            self.stops.missed.running_quorum |= running;
        }
        let (history, Stops { missed, stopped_peers, .. }) = (&self.persistent_state.stops, &mut self.stops);
        let get_stop = |peer| history.get_stop(peer).filter(|_| stopped_peers.contains(peer));
        for peer in missed.unheard.iter() {
            missed.ids[peer] = get_stop(peer);
        }
        missed.unheard =
            missed.unheard.filter(|peer| !(self.peers[peer].has_current_heartbeat && self.peers[peer].is_active()));
        let held_ids =
            self.cluster.peers.iter().filter_map(|peer| missed.ids[peer].filter(|&id| get_stop(peer) == Some(id)));
        let is_possible = |&id: &StopId| {
            missed.running_quorum.is_empty() || missed.running_quorum.iter().any(|peer| get_stop(peer) == Some(id))
        };
        let ids = Vec::from_iter(held_ids.filter(is_possible));
        let ids = self.select_binding_stops(ids.into_iter());
        if !ids.is_empty() {
            self.stops.changed_us = now_us;
            self.adopt_stops(&ids);
        }
    }

    /// Applies the stop rule to a join. An active synced member without a stop proves that none is final.
    pub(super) fn decide_join_stop(&mut self, number: EpochNumber, sources: &Sources) {
        self.inherit_revocations();
        let witnesses = sources.active & sources.synced;
        let is_running = self
            .iter_replies(number)
            .any(|(peer, reply)| witnesses.contains(peer) && reply.stops.get_stop(peer).is_none());
        if !is_running {
            self.adopt_stops(&self.list_unrevoked_stops());
        }
    }

    fn inherit_revocations(&mut self) {
        let mut stops = self.persistent_state.stops;
        self.iter_replies(0).for_each(|(_, reply)| stops.merge_revocations(&reply.stops));
        self.persistent_state.stops = stops;
    }

    /// Returns the stops that the sources and the other heard peers have, or that a source knows this executor to have had.
    fn iter_known_stops(&self) -> impl Iterator<Item = StopId> {
        let own_index = self.cluster.get_own_index();
        let transferred = self
            .iter_replies(0)
            .flat_map(move |(peer, reply)| [peer, own_index].map(|index| reply.stops.get_stop(index)));
        let heard = self.stops.stopped_peers.iter().map(|peer| self.persistent_state.stops.get_stop(peer));
        transferred.chain(heard).flatten()
    }

    fn list_unrevoked_stops(&self) -> Vec<StopId> {
        self.iter_known_stops().filter(|&id| !self.persistent_state.stops.is_revoked(id)).collect()
    }

    /// Returns the unrevoked ones of `ids`. Without any, it returns a revoked stop that a majority with this executor may still
    /// have, because the resume has reached only others.
    fn select_binding_stops(&self, ids: impl Iterator<Item = StopId>) -> Vec<StopId> {
        let (revoked, mut binding): (Vec<_>, Vec<_>) = ids.partition(|&id| self.persistent_state.stops.is_revoked(id));
        let partly_resumed = revoked.into_iter().find(|&id| {
            let resumed = self.persistent_state.stops.find_resumed_executors(id);
            !resumed.contains(self.cluster.get_own_index()) && resumed.len() < self.cluster.get_quorum_size()
        });
        binding.extend(partly_resumed.filter(|_| binding.is_empty() && !self.local.is_stopped));
        binding
    }

    /// Any of `ids` may be the final stop, and a resume that is unknown here may have revoked the others. Several therefore
    /// become a new one.
    fn adopt_stops(&mut self, ids: &[StopId]) {
        let Some(&first_id) = ids.first() else { return };
        let own_id =
            self.get_own_stop().filter(|&id| self.local.is_stopped && !self.persistent_state.stops.is_revoked(id));
        let id = Some(first_id).filter(|_| ids.iter().chain(&own_id).all(|&id| id == first_id));
        if !self.local.is_stopped {
            self.set_stop_flag(true);
        }
        self.set_stop_id(id);
    }

    fn set_stop_flag(&mut self, is_stopped: bool) {
        self.local.is_stopped = is_stopped;
        self.effects.push_back(Effect::SetEmergencyStop { is_stopped });
    }
}
