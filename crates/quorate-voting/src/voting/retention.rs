//! The end of a slot-bound intent whose pin has left the retention before it got an outcome.
//!
//! The executor no longer votes, closes or accepts. But the intent stays in memory and in the log while an outcome can still
//! arrive: its requests explain a landing, and its close holds the checkpoint before a refusal.

use quorate_types::Slot;

use super::Voting;
use crate::context::Context;
use crate::retry_budget::Urgency;

/// A demanded watermark trails the expiry of the pins below it by this much, so that their refusals are complete.
const DEMAND_DELAY_SLOTS: Slot = 16;

impl Voting {
    /// Returns whether the intent, which is bound to `bound_slot`, may leave memory without an outcome.
    pub fn poll_retention_end(&mut self, context: &mut Context, bound_slot: Slot) -> bool {
        let (view, own_index) = (&context.shared.view, context.shared.cluster.get_own_index());
        let has_all_landings = view.verified_slot >= bound_slot + context.shared.cluster.settings.lifetime_slots;
        // No later view accepts a value once every member has passed the pin.
        let awaited = view.members.filter(|member| view.member_watermarks[member] <= bound_slot);
        let have_members_passed = awaited.is_empty() && view.synced_members.contains(own_index);
        let is_refusal_settled = match self.records.get_refusal_state().map(|state| state.accepted.as_ref()) {
            None => true,
            // Its checkpoint stays until a join, which copies the members' closes.
            Some(_) if !view.members.contains(own_index) => true,
            Some(None) => have_members_passed,
            Some(Some(proposal)) => {
                let slot = proposal.value.block.slot;
                self.poll_accepted_value(context, slot, have_members_passed) && have_members_passed
            }
        };
        let has_ended = has_all_landings && is_refusal_settled;
        if !has_ended {
            if self.records.is_closed() {
                self.termination.await_members(context, awaited & context.shared.cluster.peers);
            }
            context.poll_block(context.shared.coverage.followed_slot + 1);
        }
        has_ended
    }

    /// The accepted value, which names `slot`, may be final at a prover. If no peer has that outcome, the watermark must
    /// pass `slot`, so that an export reports the period. Returns whether it has.
    fn poll_accepted_value(&self, context: &mut Context, slot: Slot, have_members_passed: bool) -> bool {
        let receivers = context.get_reachable_peers();
        if context.poll_retry() && context.try_take_tokens(receivers.len(), Urgency::Low) {
            context.send_message(receivers, self.exchange.create_query(context, false, false));
        }
        let demand_slot = slot + context.shared.cluster.settings.lifetime_slots + DEMAND_DELAY_SLOTS;
        if have_members_passed && context.shared.coverage.followed_slot >= demand_slot {
            context.effects.demanded_watermark = context.effects.demanded_watermark.max(Some(slot + 1));
        }
        context.shared.coverage.retention_watermark > slot
    }
}
