//! What a start needs beyond its sources' copies.
//!
//! The [`SourceRules`](quorate_rules::SourceRules) assume that a minority of the disks is stale. A quorum of backups or of
//! empty directories breaks that assumption without a sign on any disk, so a start also consults the ledger: without a
//! quorum of active sources it reads every block up to the present, and obeys the [`Marker`]s in them.

use quorate_rules::{DocumentId, FeePayerAddress, Incarnation, Marker, Sources};
use quorate_types::{BlockTime, ExecutorSet, Slot};
use quorate_wire::{PersistentState, Phase};

use super::{MembershipTracker, RecoveryWait};

#[derive(Default)]
pub(super) struct ColdStart {
    /// The last slot in which an earlier process can have had a transaction landed. It is set while the sources suffice.
    pub end_slot: Option<Slot>,
    /// A block has a landing that no disk knew, so the disks may also lack transactions that are still in flight.
    has_unknown_landing: bool,
    /// `init` or `--first-start-before` has formatted the disk, and no process has used it.
    is_disk_unused: bool,
    /// A peer has been active since this process began, so a landing may be later than that peer's copy.
    has_heard_active_peer: bool,
    /// The cluster has served with another disk of this executor.
    is_disk_superseded: bool,
    /// The newest incarnation of this executor that a [`Marker::ActiveDisks`] names.
    marked_incarnation: Incarnation,
    /// This disk takes the place of another, so the start ends with a [`Marker::ActiveDisks`].
    replaces_disk: bool,
    /// The peers that have had empty disks at the same time as this executor, if they were a quorum with it.
    empty_peers: ExecutorSet,
    /// The newest applied document that the blocks name.
    applied_document: Option<DocumentId>,
    /// The newest override also waives `applied_document`, because the cluster directory is lost.
    pub accepts_older_document: bool,
    /// The fee payers that were watched when the scan began.
    pub scanned_fee_payers: Vec<FeePayerAddress>,
    /// A fee payer that the blocks name, and whose landings the scanner has passed over.
    unknown_fee_payer: Option<FeePayerAddress>,
}

impl ColdStart {
    pub fn new(state: &PersistentState) -> Self {
        let has_history = state.chosen_incarnation != Incarnation::default() || state.coverage != Default::default();
        Self { is_disk_unused: state.is_complete && !has_history, replaces_disk: !state.is_complete, ..Self::default() }
    }
}

impl MembershipTracker {
    fn is_starting(&self) -> bool {
        !matches!(self.start.stage, super::RecoveryStage::Completing { .. } | super::RecoveryStage::Active)
    }

    /// Handles a marker in a final block, before that block counts as followed.
    pub fn handle_landed_marker(&mut self, marker: Marker) {
        if !self.is_starting() {
            return;
        }
        if let Marker::NewFeePayer(address) = marker {
            self.confirm_fee_payer(address);
        }
        let (own_index, cold_start) = (self.cluster.get_own_index(), &mut self.cold_start);
        match marker {
            Marker::AppliedDocument(id) => cold_start.applied_document = cold_start.applied_document.max(Some(id)),
            Marker::NewFeePayer(address) if cold_start.scanned_fee_payers.contains(&address) => {}
            Marker::NewFeePayer(address) => {
                // The ledger connection may have left out the blocks of that key, so only the next start reads them.
                cold_start.unknown_fee_payer = Some(address);
                self.persistent_state.fee_payers.watch_address(address);
                self.publish_fee_payers();
            }
            Marker::ActiveDisks(incarnations) => {
                // An older marker may name the disk that this one has replaced.
                cold_start.marked_incarnation = cold_start.marked_incarnation.max(incarnations.0[own_index]);
                if self.persistent_state.is_complete {
                    self.cold_start.is_disk_superseded = self.is_other_disk(self.cold_start.marked_incarnation);
                }
            }
        }
    }

    /// Reports a landing for which the store had no outcome, and neither the log nor a source an unfinished intent.
    pub fn handle_unknown_landing(&mut self) {
        self.cold_start.has_unknown_landing = true;
    }

    fn is_other_disk(&self, incarnation: Incarnation) -> bool {
        incarnation != Incarnation::default() && !incarnation.has_same_disk(self.persistent_state.chosen_incarnation)
    }

    /// Handles the newest incarnation of this executor that a peer knows. An unused disk has had none, so it was formatted
    /// in place of a lost one.
    pub(super) fn check_unused_disk(&mut self, known: Incarnation) {
        if self.cold_start.is_disk_unused && self.is_starting() && self.is_other_disk(known) {
            self.mark_disk_empty();
        }
    }

    fn mark_disk_empty(&mut self) {
        (self.cold_start.is_disk_unused, self.cold_start.replaces_disk) = (false, true);
        (self.persistent_state.is_complete, self.persistent_state.transferred_epoch) = (false, None);
        self.transfers.durable_number = None;
        if self.phase == Phase::Recovering {
            self.phase = Phase::Rebuilding;
        }
        self.append_persistent_state();
    }

    fn find_missing_document(&self) -> Option<DocumentId> {
        self.cold_start.applied_document.filter(|&id| !self.transfers.document.covers(id))
    }

    /// Returns whether a marker holds up the start. The scan's progress is then neither stored nor reported to a peer, so
    /// every other start reads that marker too.
    pub(super) fn has_blocking_marker(&self) -> bool {
        let ColdStart { is_disk_superseded, unknown_fee_payer, .. } = self.cold_start;
        self.is_starting()
            && (is_disk_superseded || unknown_fee_payer.is_some() || self.find_missing_document().is_some())
    }

    /// Returns the empty disks, if this is one and they are a quorum. They could be unmounted volumes, which would return
    /// without the refusals of the meantime. A peer counts until it reports data, so its restart changes nothing.
    pub(super) fn update_empty_disks(&mut self, now_us: u64) -> Option<RecoveryWait> {
        self.cold_start.has_heard_active_peer |= self.peers.iter().any(|peer| peer.is_active());
        let get_phase = |peer: usize| self.peers[peer].heartbeat.phase;
        let heard = (self.cluster.peers - self.silent).filter(|peer| get_phase(peer) == Phase::Rebuilding);
        let peers = heard | self.cold_start.empty_peers.filter(|peer| !get_phase(peer).has_data());
        let is_quorum = !self.persistent_state.is_complete && peers.len() + 1 >= self.cluster.get_quorum_size();
        self.cold_start.empty_peers = peers.filter(|_| is_quorum);
        let empty = peers | ExecutorSet::from_index(self.cluster.get_own_index());
        (is_quorum && !self.is_forced(now_us)).then_some(RecoveryWait::EmptyDisks { empty })
    }

    /// Returns what the ledger makes a start wait for, whose `sources` suffice.
    pub(super) fn find_ledger_wait(&mut self, now_us: u64, sources: &Sources) -> Option<RecoveryWait> {
        // Each source has ended its executor's earlier process, whose last transaction may be in the open slot.
        let open_slot = self.local.newest_slot.unwrap_or(0).max(self.find_held_slot(self.cluster.peers, 2)) + 1;
        let end_slot = *self.cold_start.end_slot.get_or_insert(open_slot);
        // Fewer active sources may have been paused or cut off while the other executors voted and applied documents.
        if sources.active.len() >= self.cluster.get_quorum_size() {
            return None;
        }
        // Every member has each refusal, and has confirmed each fee payer, so one active source suffices for those.
        let has_active_source = !sources.active.is_empty();
        let has_served = has_active_source
            || self.cold_start.has_heard_active_peer
            || self.iter_replies(0).any(|(_, reply)| reply.verified != BlockTime::default());
        if self.cold_start.is_disk_unused && self.cold_start.has_unknown_landing && !has_served {
            // The cluster is not new, and has lost the disks of that landing.
            self.mark_disk_empty();
            self.cold_start.is_disk_superseded = true;
        }
        let ColdStart { has_unknown_landing, is_disk_superseded, unknown_fee_payer, .. } = self.cold_start;
        let end_slot = end_slot + if has_unknown_landing { self.cluster.settings.lifetime_slots } else { 0 };
        let (followed_slot, is_forced) = (self.local.followed_slot, self.is_forced(now_us));
        let is_document_waived = is_forced && self.cold_start.accepts_older_document;
        // A start with two peers has already read every block in which a vote of an earlier process can have landed.
        let is_past_expiry = self.start.get_expiry_slot().is_some_and(|slot| followed_slot >= slot);
        if let Some(address) = unknown_fee_payer.filter(|_| !has_active_source) {
            Some(RecoveryWait::FeePayer { address })
        } else if let Some(id) = self.find_missing_document().filter(|_| !is_document_waived) {
            Some(RecoveryWait::AppliedDocument { id })
        } else if is_disk_superseded && !is_forced && !has_active_source {
            Some(RecoveryWait::SupersededDisk)
        } else if has_active_source && is_past_expiry {
            None
        } else {
            (followed_slot < end_slot).then_some(RecoveryWait::Landings { followed_slot, end_slot })
        }
    }

    /// Returns the marker with which the start ends, if its disk replaces another.
    pub(super) fn create_disk_marker(&self) -> Option<Marker> {
        let mut incarnations = self.persistent_state.incarnations;
        let inactive = self.cluster.peers.filter(|peer| !self.peers[peer].is_active());
        inactive.iter().for_each(|peer| incarnations.0[peer] = Incarnation::default());
        (self.cold_start.replaces_disk || self.cold_start.is_disk_superseded)
            .then_some(Marker::ActiveDisks(incarnations))
    }
}
