//! Decides from whom a start or a join copies, and collects the replies for the [`SourceRules`].

use quorate_rules::{DocumentLineage, EpochNumber, EpochRecord, LogSequence, SourceRules, Sources};
use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT};
use quorate_wire::{CatchUpReply, Phase};

use super::{Effect, MembershipTracker, RecoveryWait};

/// The pause between two copies from one peer.
const RETRY_INTERVAL_US: u64 = 100_000;
/// A peer whose copies have failed for this long is reported, and no longer awaited.
const FAILURE_TIMEOUT_US: u64 = 3_000_000;

/// What held when a copy was requested.
#[derive(Clone, Copy, Debug)]
struct TransferTerms {
    /// The source stores this epoch before it replies.
    epoch: EpochRecord,
    /// See [`Sources::past_expiry`].
    is_past_expiry: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct PeerTransfer {
    running: Option<TransferTerms>,
    completed: Option<(TransferTerms, CatchUpReply)>,
    retry_us: u64,
    first_failure_us: Option<u64>,
}

#[derive(Default)]
pub(super) struct SourceTransfers {
    peers: [PeerTransfer; MAX_EXECUTOR_COUNT],
    /// The [`PersistentState::transferred_epoch`](quorate_wire::PersistentState::transferred_epoch) that the log has synced.
    pub durable_number: Option<EpochNumber>,
    /// The log record that raises it.
    pending_sequence: Option<LogSequence>,
    /// Until this time an operator's override applies.
    pub forced_until_us: u64,
    /// The cluster document in force.
    pub document: DocumentLineage,
}

impl SourceTransfers {
    pub fn new(durable_number: Option<EpochNumber>) -> Self {
        Self { durable_number, ..Self::default() }
    }

    pub fn record_result(&mut self, now_us: u64, peer: ExecutorIndex, reply: Option<CatchUpReply>) {
        let transfer = &mut self.peers[peer];
        let Some(terms) = transfer.running.take() else { return };
        transfer.retry_us = now_us + RETRY_INTERVAL_US;
        transfer.first_failure_us = reply.is_none().then(|| transfer.first_failure_us.unwrap_or(now_us));
        transfer.completed = reply.map(|reply| (terms, reply)).or(transfer.completed);
    }
}

impl MembershipTracker {
    /// Returns the newest copy from `peer`, unless either side's incarnation is superseded.
    fn find_transfer(&self, peer: ExecutorIndex) -> Option<&(TransferTerms, CatchUpReply)> {
        self.transfers.peers[peer].completed.as_ref().filter(|(_, reply)| {
            reply.incarnations.0[peer] == self.persistent_state.incarnations.0[peer]
                && Some(reply.incarnations.0[self.cluster.get_own_index()]) == self.incarnation
        })
    }

    /// The driver has stored the cluster document of `lineage`, and has put it in force.
    pub fn set_document(&mut self, lineage: DocumentLineage) {
        self.transfers.document = lineage;
    }

    /// Returns the peers whose replies do not count, because this executor lacks their cluster documents.
    pub(super) fn find_uncovered_peers(&self) -> ExecutorSet {
        self.cluster.peers.filter(|peer| self.find_transfer(peer).is_some()) - self.find_replied_peers()
    }

    /// Returns the replies of the peers that have stored at least the epoch `min_number`.
    pub(super) fn iter_replies(&self, min_number: EpochNumber) -> impl Iterator<Item = (ExecutorIndex, &CatchUpReply)> {
        self.cluster.peers.iter().filter_map(move |peer| {
            let (terms, reply) = self.find_transfer(peer)?;
            (terms.epoch.number >= min_number && self.transfers.document.covers(reply.document))
                .then_some((peer, reply))
        })
    }

    pub(super) fn find_replied_peers(&self) -> ExecutorSet {
        self.iter_replies(0).map(|(peer, _)| peer).collect()
    }

    pub(super) fn find_failing_peers(&self, now_us: u64) -> ExecutorSet {
        let is_failing = |failure_us| now_us >= failure_us + FAILURE_TIMEOUT_US;
        (self.cluster.peers - self.silent)
            .filter(|peer| self.transfers.peers[peer].first_failure_us.is_some_and(is_failing))
    }

    pub(super) fn collect_sources(&self, now_us: u64, epoch: &EpochRecord) -> Sources {
        let own = ExecutorSet::from_index(self.cluster.get_own_index());
        let filter_peers = |test: &dyn Fn(ExecutorIndex, &CatchUpReply) -> bool| -> ExecutorSet {
            self.iter_replies(epoch.number).filter(|&(peer, reply)| test(peer, reply)).map(|(peer, _)| peer).collect()
        };
        let past_expiry =
            filter_peers(&|peer, _| self.find_transfer(peer).is_some_and(|(terms, _)| terms.is_past_expiry));
        Sources {
            all: own | filter_peers(&|_, _| true),
            active: filter_peers(&|_, reply| reply.phase == Phase::Active),
            with_data: own.filter(|_| self.persistent_state.is_complete)
                | filter_peers(&|_, reply| reply.phase.has_data()),
            undamaged: own.filter(|_| self.persistent_state.transferred_epoch.is_some())
                | filter_peers(&|_, reply| reply.transferred_epoch.is_some()),
            synced: own.filter(|index| epoch.is_synced(index, self.persistent_state.transferred_epoch))
                | filter_peers(&|peer, reply| epoch.is_synced(peer, reply.transferred_epoch)),
            past_expiry: own.filter(|_| !past_expiry.is_empty()) | past_expiry,
            forced: own.filter(|_| self.is_forced(now_us))
                | filter_peers(&|peer, _| self.peers[peer].heartbeat.get_extension().is_forced),
        }
    }

    /// Returns the newest epoch whose sources satisfy `rule`. A copy stays valid for its epoch through later starts.
    pub(super) fn find_transferred_epoch(
        &self,
        now_us: u64,
        rule: impl Fn(&SourceRules, &Sources, EpochNumber) -> bool,
    ) -> Option<(EpochNumber, Sources)> {
        let check_epoch = |epoch: &EpochRecord| {
            let (executors, quorum_size) = (self.cluster.members, self.cluster.get_quorum_size());
            let rules = SourceRules { executors, members: executors - epoch.removed, quorum_size };
            let sources = self.collect_sources(now_us, epoch);
            rule(&rules, &sources, epoch.number).then_some((epoch.number, sources))
        };
        let epochs = self.cluster.peers.iter().filter_map(|peer| Some(&self.find_transfer(peer)?.0.epoch));
        let current = &self.persistent_state.epochs.current.record;
        let epochs = epochs.filter(|epoch| epoch.has_same_members(current));
        epochs.filter_map(check_epoch).max_by_key(|&(number, _)| number)
    }

    fn is_past_expiry(&self, peer: ExecutorIndex) -> bool {
        let followed_slot = self.peers[peer].heartbeat.epoch.followed_slot.min(self.local.followed_slot);
        self.start.get_expiry_slot().is_some_and(|slot| followed_slot >= slot)
    }

    /// Returns whether another reply of `peer` would add to the sources.
    fn is_transfer_useful(&self, peer: ExecutorIndex) -> bool {
        let (epoch, heartbeat) = (&self.persistent_state.epochs.current.record, &self.peers[peer].heartbeat);
        self.find_transfer(peer).is_none_or(|(terms, reply)| {
            terms.epoch.number < epoch.number
                || self.is_past_expiry(peer) && !terms.is_past_expiry
                || heartbeat.phase == Phase::Active && reply.phase != Phase::Active
                || heartbeat.epoch.is_synced && !epoch.is_synced(peer, reply.transferred_epoch)
        })
    }

    /// Returns what sources that may lack a refusal wait for. An outdated reply, as from an earlier epoch, is repeated.
    pub(super) fn describe_member_wait(&self, now_us: u64) -> RecoveryWait {
        let missing = self.cluster.peers.filter(|peer| self.is_transfer_useful(peer));
        match (missing - self.silent).is_empty() {
            true => RecoveryWait::Members { missing: self.get_members() & missing },
            false => RecoveryWait::Replies { missing, failing: self.find_failing_peers(now_us) },
        }
    }

    /// Starts a copy from each peer whose reply would add to the sources.
    pub(super) fn request_transfers(&mut self, now_us: u64) {
        let epoch = self.persistent_state.epochs.current.record;
        for peer in Vec::from_iter(self.cluster.iter_nearest_peers(self.cluster.peers - self.silent)) {
            let (heartbeat, transfer) = (&self.peers[peer].heartbeat, &self.transfers.peers[peer]);
            let (is_past_expiry, is_useful) = (self.is_past_expiry(peer), self.is_transfer_useful(peer));
            // The blocks are scanned for the fee payers of every source.
            let is_source = heartbeat.phase != Phase::Starting && self.peers[peer].fee_payer_report_us.is_some();
            let is_idle = transfer.running.is_none() && now_us >= transfer.retry_us;
            if is_useful && is_source && is_idle {
                self.transfers.peers[peer].running = Some(TransferTerms { epoch, is_past_expiry });
                self.effects.push_back(Effect::FetchState { peer, request: self.create_catch_up_request().into() });
            }
        }
    }

    /// Makes an active member synced. Returns what that waits for.
    pub(super) fn advance_join(&mut self, now_us: u64) -> Option<RecoveryWait> {
        let (epoch, own_index) = (self.persistent_state.epochs.current.record, self.cluster.get_own_index());
        if epoch.removed.contains(own_index) || epoch.is_synced(own_index, self.persistent_state.transferred_epoch) {
            return None;
        }
        let transferred = self.find_transferred_epoch(now_us, |rules, sources, number| {
            number >= epoch.join_numbers[own_index] && rules.permits_join(sources)
        });
        if let Some((number, sources)) = transferred {
            self.decide_join_stop(number, &sources);
            self.complete_transfers(number);
            return None;
        }
        if self.local.is_activated {
            self.request_transfers(now_us);
        }
        if let Some(peers) = Some(self.find_uncovered_peers()).filter(|peers| !peers.is_empty()) {
            return Some(RecoveryWait::Document { peers });
        }
        let missing = self.cluster.peers - self.iter_replies(epoch.number).map(|(peer, _)| peer).collect();
        Some(match self.cluster.members.len() - missing.len() < self.cluster.get_quorum_size() {
            true => RecoveryWait::Replies { missing, failing: self.find_failing_peers(now_us) },
            false => self.describe_member_wait(now_us),
        })
    }

    /// Records that this disk has every refusal through the epoch `number`. That counts once the returned record is synced.
    pub(super) fn complete_transfers(&mut self, number: EpochNumber) -> LogSequence {
        self.transfers
            .peers
            .iter_mut()
            .for_each(|transfer| (transfer.completed, transfer.first_failure_us) = (None, None));
        self.persistent_state.transferred_epoch = Some(number);
        let sequence = self.append_persistent_state();
        *self.transfers.pending_sequence.insert(sequence)
    }

    pub(super) fn update_durable_epoch(&mut self) {
        if self.transfers.pending_sequence.take_if(|sequence| self.log.is_synced(*sequence)).is_some() {
            self.transfers.durable_number = self.persistent_state.transferred_epoch;
        }
    }
}
