//! The messages with which executors exchange the cluster document.

use quorate_rules::{DocumentId, DocumentLineage};
use serde::{Deserialize, Serialize};

use crate::VersionSchedule;

pub const MAX_DOCUMENT_BYTES: usize = 1 << 20;

/// A document that the driver has verified, stored and put in force. The core does not read its `bytes`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HeldDocument {
    pub lineage: DocumentLineage,
    pub versions: VersionSchedule,
    pub bytes: Vec<u8>,
}

/// The document that an executor holds. Both fields only grow within an incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DocumentReport {
    pub id: DocumentId,
    /// The newest epoch that the sender knows.
    pub epoch_number: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DocumentMessage {
    Report(DocumentReport),
    /// Asks for some chunks from `first_index` on.
    Request {
        id: DocumentId,
        first_index: u16,
    },
    Chunk {
        id: DocumentId,
        index: u16,
        chunk_count: u16,
        bytes: Vec<u8>,
    },
}
