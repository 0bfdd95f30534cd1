//! Markers: facts that an executor writes to the ledger, where no restored backup can undo them.
//!
//! A start without an active source reads every block since its sources' last one, and so every marker that they have
//! missed. No rule of the fault model needs a marker, and nothing waits for one to land.

use serde::{Deserialize, Serialize};

use crate::{DocumentId, FeePayerAddress, Incarnations};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Marker {
    /// Every member has stored this cluster document.
    AppliedDocument(DocumentId),
    /// The executors may pay with this key.
    NewFeePayer(FeePayerAddress),
    /// An executor has started on another disk than before. These incarnations were active then; the others are the default.
    ActiveDisks(Incarnations),
}
