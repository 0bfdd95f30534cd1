//! Finds out whether the charge of a vote was spent, if its intent leaves the retention without an outcome.
//!
//! This executor's node may have omitted the landing, and the other voters may have lost their disks, so that no spending
//! report includes it. A quorum that has followed the expiry includes an executor that saw it. A peer whose blocks trail may
//! drop the outcome soon after it has seen it. It therefore gets the charge, and acknowledges the outcome at once.

use quorate_types::{ExecutorIndex, ExecutorSet, Slot};
use quorate_wire::Message;

use super::Voting;
use crate::context::Context;
use crate::missed_charges::create_notice;
use crate::retry_budget::Urgency;

#[derive(Default)]
pub(super) struct ChargeInquiry {
    has_started: bool,
    /// The peers that were asked after they had followed the expiry or acknowledged an outcome.
    asked: ExecutorSet,
    /// Those of them that store no landing of the intent.
    denying: ExecutorSet,
}

impl Voting {
    /// Returns whether the intent must stay in memory, because a block through `expiry_slot` or a peer may still show
    /// that its charge was spent. `holders` have acknowledged an outcome.
    pub fn poll_charge_inquiry(&mut self, context: &mut Context, expiry_slot: Slot, holders: ExecutorSet) -> bool {
        if !self.candidates.has_charge() {
            return false;
        }
        let followers = context.queries.get_spending().find_inquiry_peers(context.header.key, expiry_slot);
        // The floor can be ahead of the blocks.
        if !context.poll_block(expiry_slot) {
            return true;
        }
        // The backoff of the termination may have reached a second.
        if !std::mem::replace(&mut self.charge_inquiry.has_started, true) {
            context.header.restart_backoff();
        }
        let ChargeInquiry { asked, denying, .. } = self.charge_inquiry;
        let Some(followers) = followers.filter(|_| denying.len() + 1 < context.shared.cluster.get_quorum_size()) else {
            return false;
        };
        let (is_retry_due, peers) = (context.poll_retry(), context.get_reachable_peers());
        let receivers = (peers & (followers | holders)) - if is_retry_due { denying } else { asked };
        if !receivers.is_empty() && context.try_take_tokens(receivers.len(), Urgency::Low) {
            context.send_message(receivers, self.exchange.create_query(context, false, false));
            self.charge_inquiry.asked |= receivers;
        }
        let trailing = peers - followers;
        if !trailing.is_empty() && is_retry_due && context.try_take_tokens(trailing.len(), Urgency::Low) {
            for request in self.candidates.list_summaries().into_iter().filter(|request| !request.charge.is_empty()) {
                let terms = self.candidates.get_charge_terms(context.header);
                let notice = create_notice(context.queries.get_spending(), terms, request);
                context.send_message(trailing, notice);
            }
            context.send_message(trailing, Message::AcknowledgementRequest { key: context.header.key });
        }
        true
    }

    pub fn has_charge_inquiry(&self) -> bool {
        !self.charge_inquiry.asked.is_empty()
    }

    /// Notes that `peer` stores no landing of the intent.
    pub fn handle_inquiry_denial(&mut self, peer: ExecutorIndex) {
        self.charge_inquiry.denying |= self.charge_inquiry.asked & ExecutorSet::from_index(peer);
    }
}
