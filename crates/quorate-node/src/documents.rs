//! The cluster document. The driver verifies and stores it, and puts it in force.

use std::sync::Arc;

use quorate_rules::DocumentId;
use quorate_types::ExecutorSet;
use quorate_wire::{Cluster, HeldDocument, VersionSchedule};

use crate::{Driver, Node, RouterInput};

impl<D: Driver> Node<D> {
    /// The driver calls this before the router's first pass, and after it has adopted a document.
    pub fn set_document(&self, document: Arc<HeldDocument>) {
        self.versions.store(document.versions);
        self.driver.send_to_router(&mut vec![RouterInput::Document(document)]);
    }

    /// Returns the versions of the document in force. The driver's log already writes the active one.
    pub fn get_versions(&self) -> VersionSchedule {
        self.versions.load()
    }

    /// Puts the regions and delays of `cluster` in force. Safety does not depend on them, so executors need not switch at once.
    pub fn set_cluster(&self, cluster: Cluster) {
        self.cluster.replace(Arc::new(cluster));
    }

    /// Returns the members that are not known to have document `id`. Once there is none, no quorum can lack it again. A
    /// caller that repeats this call makes the cluster remove the members that do not respond.
    pub async fn await_document(&self, id: DocumentId) -> ExecutorSet {
        self.query_router(|reply| RouterInput::AwaitDocument(id, reply)).await
    }
}
