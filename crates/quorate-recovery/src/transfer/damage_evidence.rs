//! Decides when a quarantine ends. An outcome with the quarantined hash proves nothing, because it may be another key's. The
//! store has the unknown outcome, unless the retention has dropped it, once it has all replicas of one of these sets of peers:
//!
//! 1. A quorum of active peers without damage and without an unfinished intent of that hash. A quorum had records of every
//!    outcome. A recovering peer may be waiting for this executor as a source. Its disk may be stale, so it counts toward that
//!    quorum only if every peer has replied.
//! 2. Every peer, because one disk has an intact record. So that an outcome which is damaged everywhere stays quarantined, an
//!    intact record must follow the own damaged one, and for an inherited hash those of the peers. The only intact record can move to a peer that has replied, so two
//!    rounds in a row must find the same records.
//! 3. For an inherited hash: its sources, their own sources and so on, if none has restarted or has a damaged record.

use std::collections::BTreeMap;

use quorate_rules::Incarnations;
use quorate_types::{ExecutorIndex, ExecutorSet, HashRecords, Slot};
use quorate_wire::{Cluster, TransferReply};

const HASH_BITS: u32 = 40;
const REPORT_FLAG: u64 = 1 << 63;
const DAMAGED_RECORD_FLAG: u64 = 1 << 62;
const UNKNOWN_SOURCES_FLAG: u64 = 1 << 61;
const NO_REPLICA_FLAG: u64 = 1 << 60;

/// A peer has sent every intact outcome of a hash. It travels in the upper bits of an element
/// of [`TransferReply::settled_hashes`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct DamageReport {
    pub has_damaged_record: bool,
    /// No intact record follows the damaged one, so the outcome may be damaged everywhere.
    pub lacks_replica: bool,
    /// The executors from which the peer has inherited the hash, in the incarnations of its reply. `None` if they are unknown.
    pub sources: Option<ExecutorSet>,
}

impl DamageReport {
    const NO_DAMAGE: Self = Self { has_damaged_record: false, lacks_replica: false, sources: Some(ExecutorSet::EMPTY) };

    pub fn encode(self, hash: u64) -> u64 {
        let sources = self.sources.map_or(UNKNOWN_SOURCES_FLAG, |sources| u64::from(sources.0) << HASH_BITS);
        let flags = [(self.has_damaged_record, DAMAGED_RECORD_FLAG), (self.lacks_replica, NO_REPLICA_FLAG)];
        flags.into_iter().filter(|flag| flag.0).fold(REPORT_FLAG | sources | hash, |value, flag| value | flag.1)
    }

    /// Returns `None` for a plain hash.
    fn decode(value: u64) -> Option<(u64, Self)> {
        let sources = (value & UNKNOWN_SOURCES_FLAG == 0).then_some(ExecutorSet((value >> HASH_BITS) as u8));
        let report = Self {
            has_damaged_record: value & DAMAGED_RECORD_FLAG != 0,
            lacks_replica: value & NO_REPLICA_FLAG != 0,
            sources,
        };
        (value & REPORT_FLAG != 0).then_some((value & ((1 << HASH_BITS) - 1), report))
    }
}

#[derive(Default)]
struct HashEvidence {
    settled_at: ExecutorSet,
    reports: Vec<(ExecutorIndex, DamageReport)>,
}

/// The replies to one round of the repair. The caller stores a reply's replicas before it adds that.
pub(crate) struct DamageEvidence<'a> {
    cluster: &'a Cluster,
    /// As this executor knew them before the round.
    incarnations: Incarnations,
    hashes: BTreeMap<u64, HashEvidence>,
    replied: ExecutorSet,
    witnesses: ExecutorSet,
    /// The peers that have replied in their one of `incarnations`.
    unchanged_peers: ExecutorSet,
    retention_watermark: Slot,
}

impl<'a> DamageEvidence<'a> {
    pub fn new(cluster: &'a Cluster, incarnations: Incarnations) -> Self {
        let (hashes, replied, witnesses, unchanged_peers, retention_watermark) = Default::default();
        Self { cluster, incarnations, hashes, replied, witnesses, unchanged_peers, retention_watermark }
    }

    pub fn is_empty(&self) -> bool {
        self.replied.is_empty()
    }

    pub fn get_incarnations(&self) -> &Incarnations {
        &self.incarnations
    }

    /// Returns the highest watermark of the replies.
    pub fn get_retention_watermark(&self) -> Slot {
        self.retention_watermark
    }

    pub fn add_reply(&mut self, peer: ExecutorIndex, reply: &TransferReply) {
        let is_unchanged = |index: ExecutorIndex| reply.status.incarnations.0[index] == self.incarnations.0[index];
        let unchanged = self.cluster.members.filter(is_unchanged);
        for &value in &reply.settled_hashes {
            if let Some((hash, mut report)) = DamageReport::decode(value) {
                report.sources.take_if(|sources| !(*sources - unchanged).is_empty());
                self.hashes.entry(hash).or_default().reports.push((peer, report));
            } else {
                let evidence = self.hashes.entry(value).or_default();
                evidence.settled_at.insert(peer);
                evidence.reports.extend(reply.is_witness.then_some((peer, DamageReport::NO_DAMAGE)));
            }
        }
        self.replied.insert(peer);
        if reply.is_witness {
            self.witnesses.insert(peer);
        }
        self.unchanged_peers |= unchanged & ExecutorSet::from_index(peer);
        self.retention_watermark = self.retention_watermark.max(reply.status.retention_watermark);
    }

    /// Returns whether the store has every outcome for which `hash` is quarantined, by the first or the third rule. `records` are
    /// its own of that hash, and `sources` the peers from which it has inherited it.
    pub fn has_every_outcome(&self, hash: u64, records: &HashRecords, sources: Option<ExecutorSet>) -> bool {
        let Some(evidence) = self.hashes.get(&hash) else { return false };
        let trusted = if self.replied == self.cluster.peers { self.replied } else { self.witnesses };
        (evidence.settled_at & trusted).len() >= self.cluster.get_quorum_size()
            || records.damaged_sequences.is_empty() && self.are_sources_repaired(evidence, sources)
    }

    /// Returns whether this round counts for the second rule.
    pub fn has_every_replica(&self, hash: u64, records: &HashRecords) -> bool {
        let reports = self.hashes.get(&hash).into_iter().flat_map(|evidence| &evidence.reports);
        ExecutorSet::from_iter(reports.map(|&(peer, _)| peer)) == self.cluster.peers && records.may_have_replicas()
    }

    /// Returns whether a peer has a damaged record of `hash` that the second rule does not cover.
    pub fn lacks_peer_replica(&self, hash: u64) -> bool {
        self.hashes.get(&hash).is_some_and(|evidence| evidence.reports.iter().any(|(_, report)| report.lacks_replica))
    }

    fn are_sources_repaired(&self, evidence: &HashEvidence, sources: Option<ExecutorSet>) -> bool {
        let Some(mut sources) = sources else { return false };
        let mut checked = ExecutorSet::from_index(self.cluster.get_own_index());
        while let Some(source) = (sources - checked).iter().next() {
            let report = evidence.reports.iter().find(|(peer, _)| *peer == source).map(|&(_, report)| report);
            match report.filter(|_| self.unchanged_peers.contains(source)) {
                Some(DamageReport { has_damaged_record: false, sources: Some(earlier), .. }) => sources |= earlier,
                _ => return false,
            }
            checked.insert(source);
        }
        true
    }
}
