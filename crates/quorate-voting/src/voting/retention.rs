//! The end of a slot-bound intent whose pin has left the retention before it got an outcome.
//!
//! The executor no longer votes, closes or accepts. But the intent stays in memory and in the log while an outcome can still
//! arrive: its requests explain a landing, and its close holds the checkpoint before a refusal.

use quorate_types::Slot;

use super::Voting;
use crate::context::Context;
use crate::retry_budget::Urgency;
use crate::timer::Timer;

/// The peers get this long to supply the outcome of an accepted value, once no member can accept one any more.
const OUTCOME_TIMEOUT_US: u64 = 2_000_000;

impl Voting {
    /// Returns whether the intent, which is bound to `bound_slot`, may leave memory without an outcome.
    pub fn poll_retention_end(&mut self, context: &mut Context, bound_slot: Slot) -> bool {
        let (view, own_index) = (&context.shared.view, context.shared.cluster.get_own_index());
        let has_all_landings = view.verified_slot >= bound_slot + context.shared.cluster.settings.lifetime_slots;
        // No later view accepts a value once every member has passed the pin.
        let awaited = view.members.filter(|member| view.member_watermarks[member] <= bound_slot);
        let have_members_passed = awaited.is_empty() && view.synced_members.contains(own_index);
        // Its checkpoint stays until a join, which copies the members' closes.
        let is_removed = !view.members.contains(own_index);
        let accepted = self.records.get_refusal_state().and_then(|state| state.accepted.as_ref());
        let is_refusal_settled = is_removed
            || !self.records.is_closed()
            || accepted.is_none_or(|_| self.poll_outcome(context, have_members_passed)) && have_members_passed;
        let has_ended = has_all_landings && is_refusal_settled;
        if let Some(proposal) = accepted.filter(|_| has_ended && !is_removed) {
            context.effects.doubtful_blocks.push(proposal.value.block);
        }
        // The shard has then got every landing through the expiry, so no version has landed.
        if has_ended && context.queries.get_hidden_slot() < bound_slot {
            self.records.reservations.release_versions(&mut context.shared.settlements, |_| true);
        }
        if !has_ended {
            if self.records.is_closed() {
                self.termination.await_members(context, awaited & context.shared.cluster.peers);
            }
            context.poll_block(context.shared.coverage.followed_slot + 1);
        }
        has_ended
    }

    /// Asks for the outcome, because an accepted value may be final at a prover. Returns whether the wait for it has ended.
    fn poll_outcome(&self, context: &mut Context, have_members_passed: bool) -> bool {
        let receivers = context.get_reachable_peers();
        if context.poll_retry() && context.try_take_tokens(receivers.len(), Urgency::Low) {
            context.send_message(receivers, self.exchange.create_query(context, false, false));
        }
        have_members_passed && context.poll_timeout(Timer::Linger, OUTCOME_TIMEOUT_US)
    }
}
