//! The stages of a start. A disk can be stale without looking stale, so every start copies its peers' state.

use quorate_rules::{EpochNumber, Incarnation, LogSequence, Sources, compute_superseded_expiry_slot};
use quorate_types::{ExecutorIndex, ExecutorSet, Slot};
use quorate_wire::Phase;

use super::{Effect, MembershipTracker, RecoveryWait};

/// How long beyond a round trip heartbeats are awaited, before a start concludes that a peer is down.
const DISCOVERY_MARGIN_US: u64 = 100_000;
/// A start that has taken this long asks for a record, because it then needs no reply from the slowest peer.
const RECORD_DELAY_US: u64 = 1_500_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryStage {
    /// It waits for the ledger and for enough peers to choose an incarnation.
    Discovering,
    /// The log record `sequence` has the incarnation, which is announced only after its sync.
    StoringIncarnation {
        sequence: LogSequence,
    },
    /// No epoch names the incarnation, so the start needs every peer's reply.
    Transferring,
    /// The epochs from `number` on name the incarnation. No earlier process is in a certificate that lands after `expiry_slot`.
    Registered {
        number: EpochNumber,
        expiry_slot: Slot,
    },
    /// The log record `sequence` marks the start complete.
    Completing {
        sequence: LogSequence,
    },
    Active,
    /// A later process has taken this executor's identity.
    Superseded,
}

impl RecoveryStage {
    fn can_precede(self, next: Self) -> bool {
        use RecoveryStage::*;
        matches!(
            (self, next),
            (Discovering, StoringIncarnation { .. })
                | (StoringIncarnation { .. }, Transferring)
                | (Transferring, Registered { .. })
                | (Transferring | Registered { .. }, Completing { .. })
                | (Completing { .. }, Active)
                | (StoringIncarnation { .. } | Transferring | Registered { .. }, Discovering)
                | (Completing { .. } | Active, Superseded)
        )
    }
}

pub(super) struct Start {
    pub stage: RecoveryStage,
    /// Separates this process from any other of the same disk.
    pub nonce: u64,
    /// When the incarnation was chosen.
    chosen_us: u64,
    /// The copies that completed the start.
    sources: Sources,
    wait: Option<RecoveryWait>,
}

impl Start {
    pub fn new(nonce: u64) -> Self {
        let stage = RecoveryStage::Discovering;
        Self { stage, nonce, chosen_us: 0, sources: Sources::default(), wait: None }
    }

    pub fn get_expiry_slot(&self) -> Option<Slot> {
        if let RecoveryStage::Registered { expiry_slot, .. } = self.stage { Some(expiry_slot) } else { None }
    }
}

impl MembershipTracker {
    pub fn get_recovery_stage(&self) -> RecoveryStage {
        self.start.stage
    }

    /// Returns what the start or a join waits for, unless that is only this executor's own disk.
    pub fn get_recovery_wait(&self) -> Option<RecoveryWait> {
        self.start.wait
    }

    /// Returns the copies that completed the start, or none before that.
    pub fn get_start_sources(&self) -> Sources {
        self.start.sources
    }

    /// Returns the slot after which a start counts as a long wait. Its log cannot be truncated, so it must not take every
    /// landing of the executors that serve meanwhile.
    pub fn get_last_logged_slot(&self) -> Slot {
        self.start.get_expiry_slot().map_or(Slot::MAX, |slot| slot + self.cluster.settings.lifetime_slots)
    }

    fn enter_stage(&mut self, stage: RecoveryStage) {
        assert!(self.start.stage.can_precede(stage), "stage={stage:?} cannot follow {:?}", self.start.stage);
        self.start.stage = stage;
        self.phase = match stage {
            RecoveryStage::Discovering | RecoveryStage::StoringIncarnation { .. } | RecoveryStage::Superseded => {
                Phase::Starting
            }
            RecoveryStage::Transferring if self.persistent_state.is_complete => Phase::Recovering,
            RecoveryStage::Transferring => Phase::Rebuilding,
            RecoveryStage::Registered { .. } | RecoveryStage::Completing { .. } => self.phase,
            RecoveryStage::Active => Phase::Active,
        };
    }

    /// Gives up this process's incarnation, because a later one is known. A process that has not voted chooses another.
    pub(super) fn yield_incarnation(&mut self) {
        self.incarnation = None;
        if let RecoveryStage::Completing { .. } | RecoveryStage::Active = self.start.stage {
            self.enter_stage(RecoveryStage::Superseded);
            self.effects.push_front(Effect::Exit);
        } else {
            self.enter_stage(RecoveryStage::Discovering);
        }
    }

    /// Returns whether the start should ask for a record that names its incarnation.
    pub(super) fn needs_start_record(&self, now_us: u64) -> bool {
        let is_stalled = |peer: ExecutorIndex| self.peers[peer].heartbeat.disk_backlog_us > DISCOVERY_MARGIN_US;
        let lacks_peer =
            !(self.silent | self.cluster.peers.filter(is_stalled)).is_empty() && self.is_discovery_over(now_us);
        self.start.stage == RecoveryStage::Transferring
            && self.cold_start.end_slot.is_none()
            && (lacks_peer || now_us >= self.start.chosen_us + RECORD_DELAY_US)
    }

    fn is_discovery_over(&self, now_us: u64) -> bool {
        now_us >= self.start.chosen_us + self.cluster.max_round_trip_us + DISCOVERY_MARGIN_US
    }

    pub(super) fn advance_start(&mut self, now_us: u64) {
        self.start.wait = None;
        match self.start.stage {
            RecoveryStage::Discovering => self.choose_incarnation(now_us),
            RecoveryStage::StoringIncarnation { sequence } if self.log.is_synced(sequence) => {
                self.enter_stage(RecoveryStage::Transferring);
                self.persistent_state.incarnations.0[self.cluster.get_own_index()] =
                    self.incarnation.expect("it was chosen");
                self.publish_membership();
                self.advance_transfers(now_us);
            }
            RecoveryStage::Transferring | RecoveryStage::Registered { .. } => self.advance_transfers(now_us),
            RecoveryStage::Completing { sequence } if self.log.is_synced(sequence) => {
                self.enter_stage(RecoveryStage::Active);
                self.effects.push_back(Effect::Activate);
                self.effects.extend(self.create_disk_marker().map(Effect::SendMarker));
            }
            RecoveryStage::Active => self.start.wait = self.advance_join(now_us),
            RecoveryStage::StoringIncarnation { .. } | RecoveryStage::Completing { .. } | RecoveryStage::Superseded => {
            }
        }
    }

    /// Chooses an incarnation above all that the disk and enough peers know.
    fn choose_incarnation(&mut self, now_us: u64) {
        let Some(newest_slot) = self.local.newest_slot else {
            return self.start.wait = Some(RecoveryWait::Ledger);
        };
        // Every later incarnation would inherit the slot of another ledger.
        let peers = self.cluster.peers;
        let heard = peers.filter(|peer| self.ledger_ids[peer] == Some(self.local.ledger_id));
        if heard.len() + 1 < self.cluster.get_quorum_size() {
            let foreign = (peers - heard).filter(|peer| self.ledger_ids[peer].is_some_and(|id| id != 0));
            return self.start.wait = Some(match foreign.is_empty() {
                true => RecoveryWait::Heartbeats { missing: peers - heard },
                false => RecoveryWait::SameLedger { foreign },
            });
        }
        let known = self.persistent_state.incarnations.0[self.cluster.get_own_index()];
        let known = known.max(self.persistent_state.chosen_incarnation);
        let nonce = self.persistent_state.chosen_incarnation.derive_nonce(self.start.nonce);
        let incarnation = Incarnation { slot: newest_slot.max(known.slot), counter: known.counter + 1, nonce };
        (self.incarnation, self.start.chosen_us) = (Some(incarnation), now_us);
        self.persistent_state.chosen_incarnation = incarnation;
        let sequence = self.append_persistent_state();
        self.enter_stage(RecoveryStage::StoringIncarnation { sequence });
    }

    fn advance_transfers(&mut self, now_us: u64) {
        let (epoch, settings) = (self.persistent_state.epochs.current, &self.cluster.settings);
        let is_named = Some(epoch.record.incarnations.0[settings.own_index]) == self.incarnation;
        if self.start.stage == RecoveryStage::Transferring && is_named {
            let expiry_slot =
                compute_superseded_expiry_slot(epoch.block.slot, self.get_fence_slots(), settings.lifetime_slots);
            self.enter_stage(RecoveryStage::Registered { number: epoch.record.number, expiry_slot });
        }
        let registered_number = match self.start.stage {
            RecoveryStage::Registered { number, .. } => number,
            _ => EpochNumber::MAX,
        };
        let transferred = self.find_transferred_epoch(now_us, |rules, sources, number| {
            rules.permits_start(sources, number >= registered_number)
        });
        // A quorum of scanners decides a record. The fee payers that they must watch come with the replies.
        let needs_blocks = self.needs_start_record(now_us) || self.start.get_expiry_slot().is_some();
        let active = (self.cluster.peers - self.silent).filter(|peer| self.peers[peer].is_active());
        let replied = self.find_replied_peers();
        let has_replies = replied.len() + 1 >= self.cluster.get_quorum_size();
        if transferred.is_some()
            || needs_blocks && has_replies && (active - replied - self.find_failing_peers(now_us)).is_empty()
        {
            self.start_block_scan(now_us);
        }
        let empty_disk_wait = self.update_empty_disks(now_us);
        let Some((number, sources)) = transferred else {
            self.cold_start.end_slot = None;
            self.request_transfers(now_us);
            return self.start.wait = Some(match self.describe_start_wait(now_us, replied) {
                wait @ (RecoveryWait::Record { .. } | RecoveryWait::Blocks { .. }) => empty_disk_wait.unwrap_or(wait),
                wait => wait,
            });
        };
        if let Some(wait) = empty_disk_wait.or(self.find_ledger_wait(now_us, &sources)) {
            self.request_transfers(now_us);
            return self.start.wait = Some(wait);
        }
        if self.decide_start_stop(number, self.is_discovery_over(now_us)) {
            self.start.sources = sources;
            self.persistent_state.is_complete = true;
            self.forget_unheard_peers(self.is_forced(now_us));
            let sequence = self.complete_transfers(number);
            self.enter_stage(RecoveryStage::Completing { sequence });
        }
    }

    fn describe_start_wait(&self, now_us: u64, replied: ExecutorSet) -> RecoveryWait {
        if let Some(peers) = Some(self.find_uncovered_peers()).filter(|peers| !peers.is_empty()) {
            return RecoveryWait::Document { peers };
        }
        let (missing, failing) = (self.cluster.peers - replied, self.find_failing_peers(now_us));
        if replied.len() + 1 < self.cluster.get_quorum_size() || !(missing - self.silent - failing).is_empty() {
            return RecoveryWait::Replies { missing, failing };
        }
        if self.find_transferred_epoch(now_us, |rules, sources, _| rules.covers_refusals(sources)).is_none() {
            return self.describe_member_wait(now_us);
        }
        match self.start.get_expiry_slot() {
            None => RecoveryWait::Record { missing },
            Some(end_slot) => RecoveryWait::Blocks { followed_slot: self.local.followed_slot, end_slot },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_stage_skips_the_copies_or_follows_the_end() {
        use RecoveryStage::*;
        assert!(Transferring.can_precede(Completing { sequence: 1 }));
        for (stage, next) in
            [(Discovering, Transferring), (Transferring, Active), (Active, Discovering), (Superseded, Discovering)]
        {
            assert!(!stage.can_precede(next), "stage={stage:?}, next={next:?}");
        }
    }
}
