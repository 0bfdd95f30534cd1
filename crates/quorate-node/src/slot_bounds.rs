//! The slots that bound a pin. The router writes them, and the builds and the gateway read them.

use std::sync::atomic::AtomicU64;

use arc_swap::ArcSwap;

use crate::pin_reports::ReportedSlots;

#[derive(Default)]
pub(crate) struct SlotBounds {
    /// The newest slot that the ledger has reported, which a lagging feed has not delivered yet.
    pub ledger_slot: AtomicU64,
    /// The newest slot from which this executor can build.
    pub feed_slot: AtomicU64,
    /// The fence. It rises only after the shards' queues have the incarnations that it covers.
    pub max_pin_slot: AtomicU64,
    pub reported_slots: ArcSwap<ReportedSlots>,
}
