//! Spreads the cluster document, and tells when no start can lack it any more.
//!
//! Each executor reports its document, and downloads a peer's if that has a higher version. The driver verifies it, and
//! adopts it if it [covers](quorate_rules::DocumentLineage::covers) the present one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use quorate_rules::{DocumentId, Incarnations};
use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT};
use quorate_wire::{Delivery, DocumentMessage, DocumentReport, HeldDocument, Membership};

const REPORT_INTERVAL_US: u64 = 100_000;
/// A chunk fits in one datagram at the smallest MTU.
const CHUNK_BYTES: usize = 1000;
/// The chunks that answer one request.
const WINDOW_CHUNK_COUNT: usize = 32;
/// After this long without a new chunk, the request is repeated.
const REQUEST_TIMEOUT_US: u64 = 300_000;
/// After this long without a new chunk, the download turns to the next peer.
const SOURCE_TIMEOUT_US: u64 = 1_000_000;
/// A document that the driver has not adopted is downloaded again after this long.
const RETRY_DELAY_US: u64 = 2_000_000;
/// A start that knows of no later document after this long counts as cut off from the peers that have not reported.
const CHECK_TIMEOUT_US: u64 = 2_000_000;
/// After this long it no longer waits for a later document, which it may be unable to adopt without an operator.
const ADOPTION_TIMEOUT_US: u64 = 10_000_000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DocumentEffect {
    Send {
        receivers: ExecutorSet,
        message: DocumentMessage,
        delivery: Delivery,
    },
    /// Verify these bytes, and adopt them if they cover the present document.
    Adopt(Vec<u8>),
}

struct Download {
    id: DocumentId,
    source: ExecutorIndex,
    chunks: BTreeMap<u16, Vec<u8>>,
    /// The end of the window of the last request.
    requested_end: usize,
    next_request_us: u64,
    progress_us: u64,
}

impl Download {
    fn count_leading_chunks(&self) -> usize {
        self.chunks.keys().zip(0..).take_while(|&(&index, expected)| index == expected).count()
    }
}

pub struct DocumentGossip {
    own_index: ExecutorIndex,
    peers: ExecutorSet,
    document: Arc<HeldDocument>,
    /// `None` while this process has no incarnation.
    own_report: Option<DocumentReport>,
    /// Of the peers' present incarnations, each with the time at which the peer last reported.
    reports: [Option<(DocumentReport, u64)>; MAX_EXECUTOR_COUNT],
    incarnations: Incarnations,
    members: ExecutorSet,
    epoch_number: u64,
    next_report_us: u64,
    download: Option<Download>,
    /// The peer after which the search for a source begins.
    last_source: ExecutorIndex,
    retry_times_us: BTreeMap<DocumentId, u64>,
    effects: VecDeque<DocumentEffect>,
    /// The time of the first [`Self::update_check`].
    check_started_us: Option<u64>,
    is_checked: bool,
}

impl DocumentGossip {
    pub fn new(own_index: ExecutorIndex, peers: ExecutorSet) -> Self {
        Self {
            own_index,
            peers,
            document: Arc::default(),
            own_report: None,
            reports: Default::default(),
            incarnations: Incarnations::default(),
            members: peers | ExecutorSet::from_index(own_index),
            epoch_number: 0,
            next_report_us: 0,
            download: None,
            last_source: own_index,
            retry_times_us: BTreeMap::new(),
            effects: VecDeque::new(),
            check_started_us: None,
            is_checked: false,
        }
    }

    pub fn poll_effect(&mut self) -> Option<DocumentEffect> {
        self.effects.pop_front()
    }

    pub fn get_document(&self) -> &Arc<HeldDocument> {
        &self.document
    }

    /// The driver has stored `document`, and has put it in force.
    pub fn set_document(&mut self, document: Arc<HeldDocument>) {
        let (id, previous_id) = (document.lineage.id, self.document.lineage.id);
        assert!(previous_id.version == 0 || document.lineage.covers(previous_id), "{id} replaces {previous_id}");
        self.download.take_if(|download| download.id.version <= id.version);
        self.document = document;
    }

    /// Discards the reports of superseded incarnations, whose disks may be lost.
    pub fn set_membership(&mut self, membership: &Membership) {
        self.incarnations.merge(&membership.incarnations).iter().for_each(|index| self.reports[index] = None);
        (self.members, self.epoch_number) = (membership.members, membership.epoch_number);
    }

    /// Returns the members that are not known to have held document `id`, or a successor, in the present epoch.
    ///
    /// If there is none, every later start and join has a source with it. Each member's report precedes its reply to any
    /// start or join that this executor has not heard of, and would otherwise have shown that incarnation or epoch.
    pub fn list_awaited_members(&self, id: DocumentId) -> ExecutorSet {
        let (lineage, members, epoch_number) = (&self.document.lineage, self.members, self.epoch_number);
        let expected = Some(DocumentReport { id: lineage.id, epoch_number });
        let get_report = |index: ExecutorIndex| {
            if index == self.own_index { self.own_report } else { self.reports[index].map(|(report, _)| report) }
        };
        if lineage.covers(id) { members.filter(|index| get_report(index) != expected) } else { members }
    }

    /// See [`quorate_wire::NodeState::has_checked_document`].
    pub fn is_checked(&self) -> bool {
        self.is_checked
    }

    /// Ends the start's check once no peer reports a later document, and `quorum_size` peers have reported: one of those has
    /// each applied document. A complete recovery, which `is_ready` reports, has waited for the documents of its sources.
    pub fn update_check(&mut self, now_us: u64, quorum_size: usize, is_ready: bool) {
        if self.is_checked {
            return;
        }
        let elapsed_us = now_us.saturating_sub(*self.check_started_us.get_or_insert(now_us));
        let versions = || self.reports.iter().flatten().map(|(report, _)| report.id.version);
        let is_newest = versions().all(|version| version <= self.document.lineage.id.version);
        let has_reports = versions().count() >= quorum_size.min(self.peers.len());
        self.is_checked = is_ready
            || is_newest && (has_reports || elapsed_us >= CHECK_TIMEOUT_US)
            || elapsed_us >= ADOPTION_TIMEOUT_US;
    }

    /// Handles a message from a packet of the sender's present incarnation.
    pub fn handle_message(&mut self, now_us: u64, sender: ExecutorIndex, message: DocumentMessage) {
        match message {
            DocumentMessage::Report(report) => {
                let newest = self.reports[sender].map_or(report, |(earlier, _)| earlier.max(report));
                self.reports[sender] = Some((newest, now_us));
            }
            DocumentMessage::Request { id, first_index } if id == self.document.lineage.id => {
                self.send_chunks(sender, first_index.into());
            }
            DocumentMessage::Request { .. } => {}
            DocumentMessage::Chunk { id, index, chunk_count, bytes } => {
                let Some(download) = self.download.as_mut().filter(|own| (own.id, own.source) == (id, sender)) else {
                    return;
                };
                if index < chunk_count && download.chunks.insert(index, bytes).is_none() {
                    (download.progress_us, download.next_request_us) = (now_us, now_us + REQUEST_TIMEOUT_US);
                }
                if let Some(download) = self.download.take_if(|own| own.chunks.len() == usize::from(chunk_count)) {
                    self.retry_times_us.insert(id, now_us + RETRY_DELAY_US);
                    self.effects.push_back(DocumentEffect::Adopt(download.chunks.into_values().flatten().collect()));
                }
            }
        }
    }

    /// Sends what is due. A process without an incarnation still uses its predecessor's, and so reports nothing.
    pub fn advance_state(&mut self, now_us: u64, has_incarnation: bool) {
        let id = self.document.lineage.id;
        let report =
            (has_incarnation && id.version > 0).then_some(DocumentReport { id, epoch_number: self.epoch_number });
        let has_changed = std::mem::replace(&mut self.own_report, report) != report;
        if let Some(report) = report.filter(|_| has_changed || now_us >= self.next_report_us) {
            self.next_report_us = now_us + REPORT_INTERVAL_US;
            self.send_message(self.peers, DocumentMessage::Report(report), Delivery::HEARTBEAT);
        }
        self.download.take_if(|download| now_us >= download.progress_us + SOURCE_TIMEOUT_US);
        if self.download.is_none() {
            self.download = self.start_download(now_us);
        }
        if let Some(download) = &mut self.download {
            let first_index = download.count_leading_chunks();
            if first_index >= download.requested_end || now_us >= download.next_request_us {
                download.requested_end = first_index + WINDOW_CHUNK_COUNT;
                download.next_request_us = now_us + REQUEST_TIMEOUT_US;
                let message = DocumentMessage::Request { id: download.id, first_index: first_index as u16 };
                let source = ExecutorSet::from_index(download.source);
                self.send_message(source, message, Delivery::LIVE);
            }
        }
    }

    /// Takes the peers in turn, so that one whose document cannot be adopted or reached delays no other for long.
    fn start_download(&mut self, now_us: u64) -> Option<Download> {
        self.retry_times_us.retain(|_, retry_us| now_us < *retry_us);
        let find_candidate = |offset: usize| {
            let source = (self.last_source + offset) % MAX_EXECUTOR_COUNT;
            let (DocumentReport { id, .. }, report_us) = self.reports[source]?;
            let is_due = now_us < report_us + SOURCE_TIMEOUT_US && !self.retry_times_us.contains_key(&id);
            (is_due && id.version > self.document.lineage.id.version).then_some((id, source))
        };
        let (id, source) = (1..=MAX_EXECUTOR_COUNT).find_map(find_candidate)?;
        self.last_source = source;
        Some(Download {
            id,
            source,
            chunks: BTreeMap::new(),
            requested_end: 0,
            next_request_us: 0,
            progress_us: now_us,
        })
    }

    fn send_chunks(&mut self, receiver: ExecutorIndex, first_index: usize) {
        let document = Arc::clone(&self.document);
        let chunks = document.bytes.chunks(CHUNK_BYTES);
        let (id, chunk_count) = (document.lineage.id, chunks.len() as u16);
        for (index, bytes) in (0..).zip(chunks).skip(first_index).take(WINDOW_CHUNK_COUNT) {
            let message = DocumentMessage::Chunk { id, index, chunk_count, bytes: bytes.to_vec() };
            self.send_message(ExecutorSet::from_index(receiver), message, Delivery::LIVE);
        }
    }

    fn send_message(&mut self, receivers: ExecutorSet, message: DocumentMessage, delivery: Delivery) {
        self.effects.push_back(DocumentEffect::Send { receivers, message, delivery });
    }
}
