//! Follows the epochs, keeps the fence, and has records endorsed.
//!
//! Heartbeats name the sender's knowledge of the records by a number and a digest, and a peer that differs gets the whole.
//! An executor that needs a record proposes its in-sync set. Each peer builds the record from its own state, and replies with
//! the digest once its log has the incarnations.

use quorate_rules::{Endorsers, Epoch, EpochKnowledge, EpochRecord, compute_max_pin_slot};
use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT, Slot};
use quorate_wire::{EpochStatus, Heartbeat, Membership, Phase, encode_value};
use smallvec::SmallVec;

use super::{Effect, MembershipTracker};

/// An active executor also sends the record of a peer's start after this long, because that peer's sends may be lost.
const RELAY_DELAY_US: u64 = 1_000_000;
/// An override lasts this long after the operator's last call.
const OVERRIDE_DURATION_US: u64 = 10_000_000;

#[derive(Default)]
pub(super) struct EpochTracker {
    /// The current epoch is the newest through this slot.
    decided_slot: Slot,
    pub max_pin_slot: Slot,
    /// The digest of the candidate, which the peers' heartbeats are compared with.
    pub candidate_digest: Option<u64>,
    /// The executors that the next record should leave outside the in-sync set, if this executor needs a record.
    pub proposal: Option<ExecutorSet>,
    endorsed: Option<EpochRecord>,
    /// The members that recent proposals remove, the number of their epoch, and the slot through which a record may land.
    proposed_removals: Option<(ExecutorSet, u64, Slot)>,
    /// Since when a recovering peer has proposed a successor of the current epoch.
    peer_proposal_us: Option<u64>,
    published: Option<Membership>,
}

fn compute_digest(value: &impl serde::Serialize) -> u64 {
    let mut bytes = Vec::new();
    encode_value(value, &mut bytes);
    xxhash_rust::xxh3::xxh3_64(&bytes)
}

impl EpochTracker {
    pub fn new(knowledge: &EpochKnowledge) -> Self {
        Self { candidate_digest: knowledge.candidate.as_ref().map(compute_digest), ..Self::default() }
    }
}

impl MembershipTracker {
    pub fn get_members(&self) -> ExecutorSet {
        self.cluster.members - self.persistent_state.epochs.current.record.removed
    }

    /// Returns whether this executor is a member whose disk has every refusal.
    pub fn is_synced(&self) -> bool {
        self.persistent_state
            .epochs
            .current
            .record
            .is_synced(self.cluster.get_own_index(), self.transfers.durable_number)
    }

    pub fn is_active_synced_member(&self) -> bool {
        self.phase == Phase::Active && self.is_synced()
    }

    /// Returns the members that a record may remove although nothing waits for them any more, because it is already sent.
    pub fn find_departing_members(&self) -> ExecutorSet {
        let candidate = self.persistent_state.epochs.candidate.map_or(ExecutorSet::EMPTY, |epoch| epoch.record.removed);
        (candidate | self.find_proposed_removals()) & self.get_members()
    }

    fn find_proposed_removals(&self) -> ExecutorSet {
        let is_open = |&(_, number, last_slot): &(_, u64, Slot)| {
            number == self.persistent_state.epochs.current.record.number && self.local.followed_slot <= last_slot
        };
        self.epochs.proposed_removals.filter(is_open).map_or(ExecutorSet::EMPTY, |(members, ..)| members)
    }

    fn record_proposed_removals(&mut self) {
        let peers = (self.find_current_peers() - self.silent).iter();
        let proposals = peers.filter_map(|peer| self.peers[peer].heartbeat.get_extension().proposal);
        let removed = proposals.chain(self.epochs.proposal).fold(ExecutorSet::EMPTY, |all, removed| all | removed);
        if !(removed & self.get_members()).is_empty() {
            // The sender's pin may lead this executor's newest slot.
            let last_slot = self.local.newest_slot.unwrap_or(0) + 2 * self.cluster.settings.lifetime_slots;
            let number = self.persistent_state.epochs.current.record.number;
            self.epochs.proposed_removals = Some((removed | self.find_proposed_removals(), number, last_slot));
        }
    }

    /// Returns a slot through which the ledger has no later epoch than the current one.
    pub fn get_decided_slot(&self) -> Slot {
        self.epochs.decided_slot
    }

    /// Returns the fence. The driver publishes it only after it has carried out the effects so far.
    pub fn get_max_pin_slot(&self) -> Slot {
        self.epochs.max_pin_slot
    }

    /// Returns until when no start can have ended that this executor has missed. That is the time at which the ledger should
    /// pass the fence, or the fence's duration after the heartbeats that every peer has echoed. A two-peer start takes
    /// `lifetime_slots` longer, which covers a ledger node's lag.
    pub(super) fn find_fence_end_us(&self) -> u64 {
        let ((_, arrival_us), slot_us) = (self.newest_slot, self.cluster.settings.slot_us);
        let ledger_slot = self.local.newest_slot.map(|slot| slot.max(self.local.final_slot));
        let remaining_slots = ledger_slot.and_then(|slot| self.epochs.max_pin_slot.checked_sub(slot));
        let get_echoed_us = |peer: ExecutorIndex| {
            let peer = &self.peers[peer];
            peer.heartbeat.clock.echo.filter(|_| peer.has_current_heartbeat).map(|(echoed_us, _)| echoed_us)
        };
        let echoed_us = self.cluster.peers.iter().map(get_echoed_us).min().flatten();
        let ledger_end_us = remaining_slots.map(|count| arrival_us + count * slot_us);
        ledger_end_us.max(echoed_us.map(|echoed_us| echoed_us + self.get_fence_slots() * slot_us)).unwrap_or(0)
    }

    /// The fence counts from a final block, so it includes the delay of finality that the ledger states.
    pub(super) fn get_fence_slots(&self) -> u64 {
        self.cluster.settings.fence_slots + self.local.finality_slots
    }

    /// Returns the record that the driver should keep sending to the ledger.
    pub fn get_endorsed_record(&self) -> Option<&EpochRecord> {
        self.epochs.endorsed.as_ref()
    }

    /// Handles a record in a final block, before that block counts as followed.
    pub fn handle_landed_record(&mut self, epoch: Epoch) {
        self.merge_incarnations(&epoch.record.incarnations);
        self.update_knowledge(|knowledge| knowledge.add_candidate(epoch));
    }

    /// Handles what a peer knows of the records.
    pub fn merge_epochs(&mut self, other: &EpochKnowledge) {
        for epoch in other.candidate.iter().chain([&other.current]) {
            self.merge_incarnations(&epoch.record.incarnations);
        }
        self.update_knowledge(|knowledge| knowledge.merge(other));
    }

    fn update_knowledge<R>(&mut self, update: impl FnOnce(&mut EpochKnowledge) -> R) -> R {
        let previous = self.persistent_state.epochs;
        let result = update(&mut self.persistent_state.epochs);
        if previous != self.persistent_state.epochs {
            self.epochs.candidate_digest = self.persistent_state.epochs.candidate.as_ref().map(compute_digest);
            self.publish_membership();
        }
        result
    }

    /// Reports that an operator accepts the loss of refusals, so that a start or a join needs no synced member.
    pub fn handle_override_command(&mut self, now_us: u64, accepts_older_document: bool) {
        self.cold_start.accepts_older_document = accepts_older_document;
        self.transfers.forced_until_us = now_us + OVERRIDE_DURATION_US;
    }

    pub(super) fn is_forced(&self, now_us: u64) -> bool {
        now_us < self.transfers.forced_until_us
    }

    /// Tells the shards and the packets of any change.
    pub(super) fn publish_membership(&mut self) {
        let epoch = &self.persistent_state.epochs.current;
        let membership = Membership {
            incarnations: self.persistent_state.incarnations,
            epoch_number: epoch.record.number,
            epoch_time: epoch.block,
            final_block: self.initial_final_block,
            members: self.get_members(),
            is_synced: self.is_synced(),
        };
        if self.epochs.published.replace(membership) != Some(membership) {
            self.effects.push_back(Effect::SetMembership(membership));
        }
    }

    pub(super) fn create_epoch_status(&self) -> EpochStatus {
        EpochStatus {
            number: self.persistent_state.epochs.current.record.number,
            is_synced: self.is_synced(),
            followed_slot: self.local.followed_slot,
            final_slot: self.local.final_slot,
        }
    }

    /// Returns the peers whose last heartbeat is from the current epoch.
    pub(super) fn find_current_peers(&self) -> ExecutorSet {
        let number = self.persistent_state.epochs.current.record.number;
        self.cluster.peers.filter(|peer| self.peers[peer].heartbeat.epoch.number == number)
    }

    /// Returns the executors that are synced members of the current epoch, as far as they have reported.
    pub(super) fn find_synced_members(&self) -> ExecutorSet {
        let own = ExecutorSet::from_index(self.cluster.get_own_index());
        own.filter(|_| self.is_synced())
            | self.find_current_peers().filter(|peer| self.peers[peer].heartbeat.epoch.is_synced)
    }

    /// Returns the peers whose last heartbeat had this executor's knowledge of the records.
    pub(super) fn find_agreeing_peers(&self) -> ExecutorSet {
        let get_digest = |peer: ExecutorIndex| self.peers[peer].heartbeat.get_extension().candidate_digest;
        self.find_current_peers().filter(|peer| get_digest(peer) == self.epochs.candidate_digest)
    }

    /// Decides the candidate if it can, and moves the fence.
    pub(super) fn follow_epochs(&mut self) {
        let get_status = |peer: ExecutorIndex| self.peers[peer].heartbeat.epoch;
        let mut followed_slots: SmallVec<[Slot; MAX_EXECUTOR_COUNT]> =
            self.find_agreeing_peers().iter().map(|peer| get_status(peer).followed_slot).collect();
        followed_slots.push(self.local.followed_slot);
        followed_slots.sort_unstable();
        let peer_final_slot = self.cluster.peers.iter().map(|peer| get_status(peer).final_slot).min().unwrap_or(0);
        let fence_slots = self.get_fence_slots();
        self.epochs.max_pin_slot =
            compute_max_pin_slot(self.local.followed_slot, peer_final_slot, fence_slots).max(self.epochs.max_pin_slot);
        if let Some(slot) = followed_slots.into_iter().nth_back(self.cluster.get_quorum_size() - 1)
            && self.update_knowledge(|knowledge| knowledge.decide_through(slot))
        {
            self.epochs.decided_slot = self.epochs.decided_slot.max(slot);
        }
    }

    /// Returns the successor of the current epoch, if this executor can vouch for one.
    fn build_record(&self, removed: ExecutorSet) -> Option<EpochRecord> {
        let EpochKnowledge { current, candidate } = &self.persistent_state.epochs;
        let is_stored = self.log.has_synced_incarnations(&self.persistent_state.incarnations);
        (candidate.is_none() && is_stored && self.phase != Phase::Starting)
            .then(|| current.record.create_successor(removed, &self.persistent_state.incarnations))
    }

    /// Returns the digest of the record that `heartbeat` proposes.
    pub(super) fn create_endorsement(&self, heartbeat: &Heartbeat) -> Option<u64> {
        self.build_record(heartbeat.get_extension().proposal?).as_ref().map(compute_digest)
    }

    /// Updates this executor's proposal and its endorsements. It precedes each round of heartbeats.
    pub(super) fn advance_proposal(&mut self, now_us: u64) {
        let EpochKnowledge { current, candidate } = self.persistent_state.epochs;
        let removed = self.cluster.members - self.choose_members(now_us);
        let needs_start_record = self.needs_start_record(now_us) | self.has_overdue_start_record(now_us);
        let is_needed = candidate.is_none() && (needs_start_record || removed != current.record.removed);
        self.epochs.proposal = is_needed.then_some(removed);
        self.record_proposed_removals();
        let heard = self.cluster.peers - self.silent;
        let has_proposal =
            is_needed || heard.iter().any(|peer| self.peers[peer].heartbeat.get_extension().proposal.is_some());
        if has_proposal
            && self.phase != Phase::Starting
            && !self.log.has_appended_incarnations(&self.persistent_state.incarnations)
        {
            self.append_persistent_state();
        }
        let is_useful = |record: &EpochRecord| {
            record.number == current.record.number + 1
                && record.removed == removed
                && record.incarnations == self.persistent_state.incarnations
        };
        let endorsed = self.epochs.endorsed.filter(is_useful).or_else(|| self.find_endorsed_record(now_us));
        self.epochs.endorsed = endorsed.filter(|_| is_needed);
    }

    fn has_overdue_start_record(&mut self, now_us: u64) -> bool {
        let is_waiting = |peer: ExecutorIndex| {
            let (heartbeat, named) =
                (&self.peers[peer].heartbeat, &self.persistent_state.epochs.current.record.incarnations);
            let is_unnamed = named.0[peer] != self.persistent_state.incarnations.0[peer];
            heartbeat.phase != Phase::Active && heartbeat.get_extension().proposal.is_some() && is_unnamed
        };
        let has_proposal =
            self.phase == Phase::Active && (self.find_agreeing_peers() - self.silent).iter().any(is_waiting);
        self.epochs.peer_proposal_us = has_proposal.then(|| self.epochs.peer_proposal_us.unwrap_or(now_us));
        self.epochs.peer_proposal_us.is_some_and(|start_us| now_us >= start_us + RELAY_DELAY_US)
    }

    fn find_endorsed_record(&self, now_us: u64) -> Option<EpochRecord> {
        let record = self.build_record(self.epochs.proposal?)?;
        let (digest, own) = (Some(compute_digest(&record)), ExecutorSet::from_index(self.cluster.get_own_index()));
        let all = own
            | self.find_current_peers().filter(|peer| self.peers[peer].heartbeat.get_extension().endorsement == digest);
        let endorsers = Endorsers {
            all,
            synced: all & self.find_synced_members(),
            forced: all & self.find_forced_executors(now_us),
        };
        let previous = &self.persistent_state.epochs.current.record;
        endorsers.permit_record(previous, &record, self.cluster.get_quorum_size()).then_some(record)
    }

    pub(super) fn find_forced_executors(&self, now_us: u64) -> ExecutorSet {
        let is_forced = |peer: ExecutorIndex| self.peers[peer].heartbeat.get_extension().is_forced;
        let own = ExecutorSet::from_index(self.cluster.get_own_index());
        own.filter(|_| self.is_forced(now_us)) | (self.cluster.peers - self.silent).filter(is_forced)
    }
}
