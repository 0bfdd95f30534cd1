//! The cluster documents that a simulated operator signs, and the check that an applied one is never undone.

use std::sync::Arc;

use quorate_rules::{DocumentId, DocumentLineage};
use quorate_types::{ExecutorIndex, ExecutorSet};
use quorate_wire::{ClusterVersion, HeldDocument, VersionSchedule};
use rand::Rng;

use crate::environment::Event;
use crate::executor::Input;
use crate::{CapSettings, History, SECOND, World};

/// Up to two windows of chunks.
const MAX_DOCUMENT_BYTES: usize = 50_000;
/// The time from `quorate upgrade finalize` to the first slot of the new version. It is far shorter than the command's.
const SWITCH_DELAY_US: u64 = 2 * SECOND;

#[derive(Clone, Debug, Default)]
pub struct DocumentHistory {
    /// In the order of signing. The byte at index 0 of each is its index here, and its span of periods follows.
    pub signed: Vec<Arc<HeldDocument>>,
    /// The cap of each of `signed`.
    pub caps: Vec<Option<CapSettings>>,
    /// Each time at which an executor found that no member lacks a document.
    pub applied: Vec<(u64, DocumentId)>,
    pub holdings: Vec<Holding>,
    /// How many of `signed` replace a machine.
    pub replacement_count: usize,
}

/// The document of an executor at a moment when it became able to vote, or to serve as a synced source.
#[derive(Clone, Debug)]
pub struct Holding {
    pub executor: ExecutorIndex,
    /// When its process started, or when it was last seen not to be a member.
    pub began_us: u64,
    pub document: DocumentId,
}

/// Returns the `max_period_span_s` of `document`. The first document has no bytes.
pub(crate) fn read_period_span(document: &HeldDocument) -> Option<u64> {
    let span_s = u64::from_le_bytes(*document.bytes.get(1..)?.first_chunk()?);
    (span_s < u64::MAX).then_some(span_s)
}

impl DocumentHistory {
    /// Returns the cap of `document`, or `None` for the first document.
    pub(crate) fn find_cap(&self, document: &HeldDocument) -> Option<Option<CapSettings>> {
        document.bytes.first().map(|&index| self.caps[usize::from(index)])
    }

    fn descends_from(&self, id: DocumentId, ancestor: DocumentId) -> bool {
        let document = self.signed.iter().find(|document| document.lineage.id == id);
        id == ancestor || document.is_some_and(|own| own.lineage.ancestors.contains(&ancestor))
    }
}

pub(crate) fn check_applied_documents(history: &History) -> Result<(), String> {
    let documents = &history.documents;
    for &(applied_us, id) in &documents.applied {
        let lacks_document =
            |holding: &&Holding| holding.began_us > applied_us && !documents.descends_from(holding.document, id);
        if let Some(holding) = documents.holdings.iter().find(lacks_document) {
            return Err(format!("document {id} was applied at time_us={applied_us}, and is undone by {holding:?}"));
        }
        let is_related = |other: DocumentId| documents.descends_from(id, other) || documents.descends_from(other, id);
        if let Some((_, other)) = documents.applied.iter().find(|(_, other)| !is_related(*other)) {
            return Err(format!("documents {id} and {other} were both applied, and neither descends from the other"));
        }
    }
    Ok(())
}

impl World {
    /// Signs a document and offers it to those of `targets` that run, which wait for the members as for `quorate apply`.
    /// The signer has seen every earlier document, except the last one if it `is_outdated`.
    pub fn apply_document(&mut self, targets: ExecutorSet, is_outdated: bool) -> DocumentId {
        let versions = self.choose_versions();
        let (first, signed) = (DocumentLineage::default(), &self.environment.history.documents.signed);
        let seen = &signed[..signed.len().saturating_sub(is_outdated.into())];
        let parents = Vec::from_iter(seen.iter().map(|document| &document.lineage).chain([&first]));
        let (version, ancestors) = DocumentLineage::compute_successor(&parents);
        let span_s = self.compute_period_span(seen.len(), versions).unwrap_or(u64::MAX);
        let (index, random) = (signed.len() as u8, &mut self.environment.random);
        let id = DocumentId { version, hash: random.random() };
        let length = 1 + (random.random_range(0..MAX_DOCUMENT_BYTES) >> random.random_range(0..8));
        let bytes = [index]
            .into_iter()
            .chain(span_s.to_le_bytes())
            .chain((9..length).map(|offset| (offset % 251) as u8))
            .collect();
        let History { documents, cap, .. } = &mut self.environment.history;
        documents.signed.push(Arc::new(HeldDocument { lineage: DocumentLineage { id, ancestors }, versions, bytes }));
        documents.caps.push(*cap);
        self.offer_last_document(targets);
        id
    }

    /// Returns the `max_period_span_s` of the next document, whose signer has seen `seen_count` signed ones.
    fn compute_period_span(&self, seen_count: usize, versions: VersionSchedule) -> Option<u64> {
        let (history, has_span) = (self.get_history(), |version| version >= ClusterVersion(9));
        let (parent_cap, parent_span_s) = match seen_count.checked_sub(1) {
            Some(index) => (history.documents.caps[index], read_period_span(&history.documents.signed[index])),
            None => {
                let span_s = history.first_cap.map_or(0, |cap| cap.period_s);
                (history.first_cap, has_span(self.get_settings().cluster_version).then_some(span_s))
            }
        };
        let Some(cap) = history.cap else { return has_span(versions.active).then_some(0) };
        let is_unchanged = parent_cap.is_some_and(|parent| parent.period_s == cap.period_s);
        Some(parent_span_s? + if is_unchanged { 0 } else { cap.period_s })
    }

    /// Returns the versions of the next document. Only the first one after the initial one changes them.
    fn choose_versions(&self) -> VersionSchedule {
        let settings = self.get_settings();
        match self.get_history().documents.signed.first() {
            Some(first) => first.versions,
            None if settings.finalizes_upgrade && settings.cluster_version < ClusterVersion::NEWEST => {
                let first_slot =
                    self.get_history().ledger.get_newest_slot(self.get_time_us()) + SWITCH_DELAY_US / settings.slot_us;
                VersionSchedule { active: ClusterVersion::NEWEST, first_slot }
            }
            None => VersionSchedule { active: settings.cluster_version, first_slot: 0 },
        }
    }

    /// Calls [`World::apply_document`] for a document with `cap`, which later documents keep.
    pub fn apply_cap(&mut self, targets: ExecutorSet, cap: CapSettings) -> DocumentId {
        let history = &mut self.environment.history;
        history.cap = Some(cap);
        if !history.intents.is_empty() {
            history.first_exact_period_s = u64::MAX;
        }
        self.apply_document(targets, false)
    }

    /// Calls [`World::apply_document`] for a document without caps.
    pub fn remove_cap(&mut self, targets: ExecutorSet) -> DocumentId {
        self.environment.history.cap = None;
        self.apply_document(targets, false)
    }

    /// Repeats the last [`World::apply_document`] at `targets`.
    pub fn offer_last_document(&mut self, targets: ExecutorSet) {
        let document = self.environment.history.documents.signed.last().cloned().expect("a document was signed");
        for target in targets.iter() {
            let input = Input::Document { document: Arc::clone(&document), is_awaited: true };
            self.environment.schedule_event(0, Event::Machine(target, input));
        }
    }

    /// Returns the running executors that hold exactly the document `id`.
    pub fn find_document_holders(&self, id: DocumentId) -> ExecutorSet {
        let all = self.get_settings().topology.get_all_executors();
        all.filter(|index| self.find_process(index).is_some_and(|process| process.get_disk().document.lineage.id == id))
    }

    pub fn is_document_applied(&self, id: DocumentId) -> bool {
        self.get_history().documents.applied.iter().any(|&(_, applied)| applied == id)
    }

    /// Puts a document that supersedes all others in force, if there are any, as an operator does after a fault.
    pub fn settle_documents(&mut self, timeout_us: u64) -> Result<(), String> {
        let all = self.get_settings().topology.get_all_executors();
        if self.get_history().documents.signed.is_empty() {
            return Ok(());
        }
        let id = self.apply_document(ExecutorSet::EMPTY, false);
        let end_us = self.get_time_us() + timeout_us;
        while !self.is_document_applied(id) || self.find_document_holders(id) != all {
            if self.get_time_us() > end_us {
                return Err(format!("document {id} has only the holders {:?}", self.find_document_holders(id)));
            }
            self.restart_exited_executors();
            // One executor suffices, because the others download the document, unless they lack its key.
            let target_count = if self.get_history().documents.replacement_count > 0 { all.len() } else { 1 };
            self.offer_last_document(
                all.iter().filter(|&index| self.find_process(index).is_some()).take(target_count).collect(),
            );
            self.run_for(crate::SECOND / 2);
        }
        Ok(())
    }
}
