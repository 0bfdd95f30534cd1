//! A process's cluster document: what the reload thread and `POST /v1/cluster` do in a real one.

use std::sync::Arc;

use quorate_rules::DocumentId;
use quorate_wire::{Clock, HeldDocument};
use rand::Rng;

use super::disk::Disk;
use super::driver::Output;
use super::{Input, Process};
use crate::SECOND;
use crate::documents::Holding;
use crate::environment::Environment;

/// A slow disk lets a start finish its copies first.
const MAX_STORE_DELAY_US: u64 = SECOND;
const POLL_INTERVAL_US: u64 = 100_000;
const POLL_COUNT: usize = 60;

/// The beginnings of the start and of the join that have not ended.
pub(super) struct DocumentObserver {
    start_us: Option<u64>,
    join_us: Option<u64>,
}

impl DocumentObserver {
    pub fn new(now_us: u64) -> Self {
        Self { start_us: Some(now_us), join_us: None }
    }
}

/// As for `quorate apply`, a document that another one has superseded does not count as applied.
pub(super) fn record_applied_document(environment: &mut Environment, disk: &Disk, id: DocumentId) {
    if disk.document.lineage.id == id {
        environment.history.documents.applied.push((environment.now_us, id));
    }
}

impl Process {
    pub fn list_retired_fee_payer(&mut self, slot: quorate_types::Slot) {
        self.control.set_retired_fee_payers(vec![(crate::transaction::FEE_PAYERS[1], slot)]);
    }

    pub(super) fn store_download(&self, environment: &mut Environment, bytes: &[u8]) {
        let document = Arc::clone(&environment.history.documents.signed[usize::from(bytes[0])]);
        assert!(document.bytes == bytes, "the download of document {} has other bytes", document.lineage.id);
        let delay_us = MAX_STORE_DELAY_US >> environment.random.random_range(0..10);
        self.schedule_input(environment, delay_us, Input::Document { document, is_awaited: false });
    }

    pub(super) fn adopt_document(&self, environment: &Environment, document: Arc<HeldDocument>, is_awaited: bool) {
        let (id, present_id) = (document.lineage.id, self.get_disk().document.lineage.id);
        if id != present_id && document.lineage.covers(present_id) {
            self.get_disk().document = Arc::clone(&document);
            self.set_cap(environment.history.documents.find_cap(&document).flatten());
            self.node.set_document(document);
        }
        if is_awaited {
            self.spawn(async move |node| {
                for _ in 0..POLL_COUNT {
                    if node.await_document(id).await.is_empty() {
                        return node.get_driver().push_output(Output::DocumentApplied(id));
                    }
                    node.get_driver().sleep(POLL_INTERVAL_US).await;
                }
            });
        }
    }

    /// Records the document at the end of a start or a join.
    pub(super) fn observe_document(&mut self, environment: &mut Environment) {
        let (tracker, is_active) = (self.control.get_tracker(), self.is_active());
        let observer = &mut self.document_observer;
        if !tracker.get_members().contains(self.index) {
            observer.join_us = Some(environment.now_us);
        }
        let began_us =
            [observer.start_us.take_if(|_| is_active), observer.join_us.take_if(|_| is_active && tracker.is_synced())];
        for began_us in began_us.into_iter().flatten() {
            let document = self.get_disk().document.lineage.id;
            environment.history.documents.holdings.push(Holding { executor: self.index, began_us, document });
        }
    }
}
