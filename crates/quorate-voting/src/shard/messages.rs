//! Passes the peers' messages to their intents.

use quorate_types::{ExecutorIndex, IntentKey, KeyPrefix, Outcome};
use quorate_wire::{IntentTerms, KeyHead, Message, VoteCheck};
use smallvec::{SmallVec, smallvec};

use super::{Shard, SharedQueries};
use crate::batch::Batch;
use crate::compact::{CompactContent, CompactMessage, CompactMessages};
use crate::context::Context;
use crate::intent::Intent;
use crate::intent_index::IntentIndex;
use crate::voting::{Candidate, Voting};

/// Returns whether the member at `position` is finished, and this executor's build of it has another check than `check`.
pub(super) fn has_other_build(batch: &Batch, position: usize, check: VoteCheck) -> bool {
    batch.finished.get(position).is_some_and(|member| member.own_version.is_some())
        && batch.names[position].binding.version.is_some_and(|own| own != check)
}

impl<W, Q: SharedQueries> Shard<W, Q> {
    /// Handles a message of the current incarnation of `sender`.
    pub fn handle_message(&mut self, sender: ExecutorIndex, message: Message) {
        match message {
            _ if !self.shared.is_active => {}
            Message::Batch(message) => self.handle_batch_message(sender, message),
            message => self.deliver_message(sender, message, None),
        }
    }

    /// With `batch_index`, `message` is for the representative of that batch, and each other member has had its counterpart.
    pub(super) fn deliver_message(
        &mut self,
        sender: ExecutorIndex,
        message: Message,
        batch_index: Option<IntentIndex>,
    ) {
        let prefix = message.get_prefix();
        let (check, content) = match message {
            Message::CompactVote { check, round, follows_skips, excluded, claim, .. } => {
                (check, CompactContent::Vote { round, follows_skips, excluded, claim })
            }
            Message::CompactOutcome { check, report, .. } => (check, CompactContent::Outcome(report)),
            Message::SendNotice { .. } => return self.handle_send_notice(sender, prefix, batch_index),
            message => return self.handle_full_message(sender, message, batch_index),
        };
        let compact = CompactMessage { sender, check, content, received_us: self.now_us };
        if batch_index.is_none() && self.intents.iter_by_prefix(prefix).next().is_none() {
            return self.early_messages.insert(prefix, compact);
        }
        if batch_index.is_none() && self.is_for_unknown_intent(prefix, check) {
            self.early_messages.keep_message(prefix, compact);
        }
        let mut indexes = self.list_unfinished_by_prefix(prefix, batch_index);
        if indexes.len() > 1
            && let Some(&index) = indexes.iter().find(|&&index| self.has_build(index, check))
        {
            indexes = smallvec![index];
        }
        for index in indexes {
            let Some((intent, mut context)) = self.open_intent(index) else { continue };
            if let (CompactContent::Vote { claim: Some(number), .. }, None) = (content, intent.get_voting()) {
                intent.count_reservation(&mut context, sender, check, number);
            }
            if intent.get_voting_mut().is_some_and(|voting| voting.handle_compact_message(&context, compact)) {
                self.update_intent(index, |_, _| ());
            }
        }
    }

    fn has_build(&self, index: IntentIndex, check: VoteCheck) -> bool {
        self.intents.get(index).is_some_and(|entry| match entry.intent.get_voting() {
            Some(voting) => voting.has_version(check),
            None => entry.intent.matches_finished_build(check) == Some(true),
        })
    }

    /// Returns whether every intent with `prefix` is finished, and has a build with another check than `check`.
    fn is_for_unknown_intent(&self, prefix: KeyPrefix, check: VoteCheck) -> bool {
        self.intents.iter_by_prefix(prefix).all(|index| match self.find_batch(index) {
            Some(batch) => {
                let position = batch.names.iter().position(|name| name.key.to_prefix() == prefix);
                position.is_some_and(|position| has_other_build(batch, position, check))
            }
            None => self.intents.get(index).and_then(|entry| entry.intent.matches_finished_build(check)) == Some(false),
        })
    }

    /// Marks the intents with `prefix`, which a new one has too, and adds their unmatched messages to that one's `messages`.
    /// Returns whether there is any.
    pub(super) fn share_prefix(&mut self, prefix: KeyPrefix, messages: &mut CompactMessages) -> bool {
        let indexes = self.list_by_prefix(prefix, None);
        for &index in &indexes {
            let Some(entry) = self.intents.get_mut(index) else { continue };
            entry.header.has_shared_prefix = true;
            for message in entry.intent.get_voting().map_or(&[][..], Voting::get_unmatched_messages) {
                messages.extend((!messages.contains(message)).then_some(*message));
            }
        }
        !indexes.is_empty()
    }

    /// A notice only postpones a send, so the intent need not advance before its timer expires. One that may be for another
    /// intent postpones nothing.
    fn handle_send_notice(&mut self, sender: ExecutorIndex, prefix: KeyPrefix, batch_index: Option<IntentIndex>) {
        if self.shared.view.unable_to_submit.contains(sender) {
            return;
        }
        for index in self.list_unfinished_by_prefix(prefix, batch_index) {
            let entry = self.intents.get_mut(index).filter(|entry| !entry.header.has_shared_prefix);
            if let Some(voting) = entry.and_then(|entry| entry.intent.get_voting_mut()) {
                voting.handle_send_notice(self.now_us, sender);
            }
        }
    }

    /// Does as [`Self::list_by_prefix`], but returns nothing if only a finished batch has `prefix`. A late vote or notice
    /// changes nothing there, and so need not split it.
    fn list_unfinished_by_prefix(
        &mut self,
        prefix: KeyPrefix,
        batch_index: Option<IntentIndex>,
    ) -> SmallVec<[IntentIndex; 2]> {
        let is_finished = |index| self.find_batch(index).is_some_and(Batch::is_finished);
        if batch_index.is_none() && self.intents.iter_by_prefix(prefix).all(is_finished) {
            return SmallVec::new();
        }
        self.list_by_prefix(prefix, batch_index)
    }

    /// Returns `batch_index`, or else the intents with `prefix`, after each has left any batch.
    fn list_by_prefix(&mut self, prefix: KeyPrefix, batch_index: Option<IntentIndex>) -> SmallVec<[IntentIndex; 2]> {
        if let Some(index) = batch_index {
            return smallvec![index];
        }
        let mut indexes: SmallVec<[_; 2]> = self.intents.iter_by_prefix(prefix).collect();
        indexes.iter_mut().for_each(|index| *index = self.isolate_prefix(*index, prefix));
        indexes
    }

    /// Applies `update` to the batch at `batch_index`, or else to the intent `key` alone.
    fn update_target(
        &mut self,
        key: IntentKey,
        batch_index: Option<IntentIndex>,
        update: impl FnOnce(&mut Intent<W>, &mut Context),
    ) {
        let index = batch_index.unwrap_or_else(|| self.load_intent(key));
        self.update_intent(index, update);
    }

    /// Applies `update` unless the intent has an outcome. The message may have overtaken the request.
    fn update_with_terms(
        &mut self,
        terms: IntentTerms,
        batch_index: Option<IntentIndex>,
        update: impl FnOnce(&mut Voting, &mut Context),
    ) {
        self.update_target(terms.key, batch_index, |intent, context| {
            context.header.update_kind(terms.kind);
            if let Some(voting) = intent.get_voting_mut() {
                context.header.deadline_ms.get_or_insert(terms.deadline_ms);
                update(voting, context);
            }
        });
    }

    /// A peer that knows an old landing only from its block cannot tell that the id is slot-bound. A voter that stored it again
    /// would deny its own vote, which raises an alarm.
    fn may_have_dropped(&self, outcome: &Outcome, is_ingress: bool) -> bool {
        let watermark = self.shared.coverage.retention_watermark;
        let was_stored = is_ingress || outcome.slot <= self.shared.view.verified_slot;
        !outcome.is_retained(watermark) || outcome.is_provisional && outcome.slot < watermark && was_stored
    }

    fn handle_full_message(&mut self, sender: ExecutorIndex, message: Message, batch_index: Option<IntentIndex>) {
        let prefix = message.get_prefix();
        match message {
            Message::Request { request, is_ingress } => {
                let index = batch_index.unwrap_or_else(|| self.load_intent(request.key));
                let candidate = Candidate::new(&*self.queries, request, sender);
                self.update_intent(index, |intent, context| intent.handle_peer_request(context, candidate, is_ingress));
            }
            Message::Record { terms, author, record, claims } => {
                let (author, incarnation) = author.unwrap_or((sender, self.shared.membership.incarnations.0[sender]));
                if self.shared.cluster.peers.contains(author)
                    && self.shared.membership.incarnations.is_current(author, incarnation)
                {
                    self.update_target(terms.key, batch_index, |intent, context| {
                        context.header.update_kind(terms.kind);
                        context.header.update_deadline(terms.deadline_ms);
                        claims
                            .iter()
                            .for_each(|&(check, number)| intent.count_reservation(context, author, check, number));
                        intent.handle_record(context, author, &record);
                    });
                }
            }
            Message::Close { terms, round_count, close, followed_slot, member_state, query } => {
                self.update_target(terms.key, batch_index, |intent, context| {
                    context.header.update_kind(terms.kind);
                    // The close of a late or settled copy does not cut short a request that others can still land.
                    context.header.deadline_ms.get_or_insert(terms.deadline_ms);
                    intent.handle_close(context, sender, round_count.into(), close, query.as_deref());
                    if let Some(voting) = intent.get_voting_mut() {
                        voting.count_followed_slot(sender, followed_slot);
                        if let Some((view, state)) = member_state.map(|state| *state) {
                            voting.handle_member_state(context, sender, view, state);
                        }
                    }
                })
            }
            Message::Proposal { terms, proposal } => self.update_target(terms.key, batch_index, |intent, context| {
                context.header.update_kind(terms.kind);
                context.header.deadline_ms.get_or_insert(terms.deadline_ms);
                intent.handle_proposal(context, sender, &proposal);
            }),
            Message::Claim { terms, check, claim, is_issuer } => {
                self.update_with_terms(terms, batch_index, |voting, context| {
                    voting.handle_claim(context, (sender, is_issuer), check, claim);
                })
            }
            Message::NoClaim { terms, is_scarce } => {
                self.update_with_terms(terms, batch_index, |voting, _| voting.handle_passed_turn(sender, is_scarce));
            }
            Message::Reservations { key, author, claims } => {
                let (author, incarnation) = author.unwrap_or((sender, self.shared.membership.incarnations.0[sender]));
                if self.shared.cluster.peers.contains(author)
                    && self.shared.membership.incarnations.is_current(author, incarnation)
                {
                    let Some(index) = batch_index.or_else(|| self.isolate_intent(key)) else { return };
                    self.update_intent(index, |intent, context| {
                        claims
                            .iter()
                            .for_each(|&(check, number)| intent.count_reservation(context, author, check, number));
                    });
                }
            }
            Message::SpentClaim { key, check, number } => {
                self.update_by_key(key, |intent, context| intent.count_spent_claim(context, sender, (check, number)));
            }
            // An outcome that the store has dropped would appear in its stream a second time.
            // The watermark may come from a peer, and this store then still has the outcome and acknowledges it.
            Message::Outcome { outcome, is_synced, is_ingress } if self.may_have_dropped(&outcome, is_ingress) => {
                if is_ingress {
                    self.load_intent(outcome.key);
                }
                self.update_by_key(outcome.key, |intent, context| match intent.get_voting() {
                    None => intent.handle_peer_outcome(context, sender, *outcome, is_synced, is_ingress),
                    Some(_) if is_ingress => intent.add_ingress_peer(sender),
                    Some(_) => {}
                });
            }
            Message::Outcome { outcome, is_synced, is_ingress } => {
                self.update_target(outcome.key, batch_index, |intent, context| {
                    intent.handle_peer_outcome(context, sender, *outcome, is_synced, is_ingress);
                })
            }
            Message::Query { key, needs_records, is_ingress, query_id } => {
                self.update_target(key, batch_index, |intent, _| {
                    intent.handle_query(sender, needs_records, is_ingress);
                    if let Some(voting) = intent.get_voting_mut() {
                        voting.set_query_id(sender, query_id);
                    }
                })
            }
            Message::NoRecord { key, query_id, retention_watermark } => self.update_by_key(key, |intent, context| {
                if context.header.kind.get_bound_slot().is_none_or(|slot| slot >= retention_watermark) {
                    intent.handle_denial(context.shared.cluster.get_own_index(), sender, query_id);
                }
            }),
            Message::AcknowledgementRequest { key } => {
                self.load_and_update(key, |intent, _| intent.add_ingress_peer(sender))
            }
            Message::OutcomeAcknowledgement { head } => {
                for index in self.list_by_prefix(prefix, batch_index) {
                    self.update_intent(index, |intent, context| {
                        if KeyHead::from(context.header.key) == head {
                            intent.handle_acknowledgement(sender);
                        }
                    });
                }
            }
            Message::PrefixQuery { .. } => {
                for index in self.list_by_prefix(prefix, None) {
                    self.update_intent(index, |intent, _| intent.handle_query(sender, true, false));
                }
            }
            Message::CompactVote { .. }
            | Message::CompactOutcome { .. }
            | Message::SendNotice { .. }
            | Message::Batch(_) => {
                unreachable!("message={message:?}")
            }
        }
    }
}
