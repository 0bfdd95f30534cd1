//! Reads the landings after a slot from the store, for the tasks whose state in memory a restart has lost.

use std::ops::ControlFlow;

use quorate_types::{Outcome, OutcomeStatus, Slot};
use quorate_wire::CatchUpFrame;

use crate::{Driver, Node};

impl<D: Driver> Node<D> {
    /// Passes the intact landings after `start_slot` to `visit`, each with its slot and the first sequence number of its page.
    ///
    /// The store is only roughly in the order of the slots. This reads it backward until a page has none but older
    /// landings, so it misses any that precede a large copy of old ones. Returns `None` if a read or `visit` ends it early.
    pub(super) async fn visit_recent_landings(
        &self,
        start_slot: Slot,
        mut visit: impl FnMut(&Outcome, Slot, u64) -> ControlFlow<()>,
    ) -> Option<()> {
        let mut end_sequence = self.driver.get_store_status().outcome_count;
        while end_sequence > 0 {
            let page_start = end_sequence.saturating_sub(CatchUpFrame::MAX_ITEM_COUNT as u64);
            let (outcomes, ..) = self.scan_past_damage(page_start, (end_sequence - page_start) as usize).await.ok()?;
            let mut highest_slot = None;
            for outcome in &outcomes {
                let (OutcomeStatus::Submitted { .. }, slot) = (outcome.status, outcome.slot) else { continue };
                highest_slot = highest_slot.max(Some(slot));
                if slot > start_slot {
                    visit(outcome, slot, page_start).continue_value()?;
                }
            }
            if highest_slot.is_some_and(|slot| slot <= start_slot) {
                break;
            }
            end_sequence = page_start;
        }
        Some(())
    }
}
