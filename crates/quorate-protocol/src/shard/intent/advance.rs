//! The steps that an intent takes after its input, and the answers to its clients.

use super::{Intent, Stage};
use crate::shard::context::Context;
use crate::shard::{Host, OutcomeSource};
use crate::wire::Message;
use crate::{Answer, ExecutorSet, Outcome, OutcomeStatus, PendingReason, RefusalReason};

/// How long beyond the longest round trip a finished intent absorbs late messages.
const LINGER_MARGIN_US: u64 = 100_000;

impl<W> Intent<W> {
    /// Returns whether every version of a slot-bound id has expired in the blocks followed.
    fn has_bound_slot_expired<H: Host>(&self, context: &Context<H>) -> bool {
        let lifetime_slots = context.shared.cluster.settings.lifetime_slots;
        self.bound_slot.is_some_and(|slot| slot.saturating_add(lifetime_slots) <= context.shared.followed_slot)
    }

    fn await_block<H: Host>(&mut self, context: &mut Context<H>) {
        if !std::mem::replace(&mut self.awaits_block, true) {
            context.shared.block_waiters.push(context.key);
        }
    }

    /// Takes every step that is possible now. Returns false if the intent can leave memory.
    pub fn advance<H: Host<Waiter = W>>(&mut self, context: &mut Context<H>) -> bool {
        self.finish_if_learned(context);
        let answer = if context.shared.is_active { self.advance_voting(context) } else { None };
        let answer = answer.or_else(|| self.advance_finished(context));
        self.answer_clients(context, answer);
        !self.clients.is_empty()
            || match &self.stage {
                Stage::Voting(voting) => voting.is_loading() || voting.deadline_ms.is_some(),
                Stage::Finished(finished) => {
                    let linger_us = context.shared.cluster.max_round_trip_us + LINGER_MARGIN_US;
                    !finished.is_synced(context) || !context.poll_timer(finished.finished_us + linger_us)
                }
            }
    }

    /// Returns an answer that needs no outcome, if there is one.
    fn advance_voting<H: Host>(&mut self, context: &mut Context<H>) -> Option<Answer> {
        let (has_bound_slot_expired, has_clients) = (self.has_bound_slot_expired(context), !self.clients.is_empty());
        let Stage::Voting(voting) = &mut self.stage else { return None };
        if voting.is_loading() {
            return None;
        }
        voting.release_synced_record(context);
        let has_proof = voting.tally.has_refusal_proof(&context.shared.cluster.quorums, context.shared.followed_slot);
        if has_proof || has_bound_slot_expired {
            let request = voting.candidates.first();
            let reason = if has_proof { voting.choose_refusal_reason() } else { RefusalReason::Expired };
            let outcome = Outcome {
                key: context.key,
                status: OutcomeStatus::Refused { reason },
                pinned_slot: self.bound_slot.or(request.map(|candidate| candidate.request.pinned_slot)),
                action_hash: None,
                voters: ExecutorSet::EMPTY,
                is_slot_bound: self.bound_slot.is_some(),
                details: Default::default(),
            };
            self.learn_outcome(context, outcome, OutcomeSource::RefusalProof);
            return None;
        }
        voting.advance(context);
        let is_known = voting.deadline_ms.is_some();
        let (askers, record_askers) = (std::mem::take(&mut self.askers), std::mem::take(&mut self.record_askers));
        let receivers = if is_known { record_askers } else { askers };
        if !receivers.is_empty() {
            voting.send_state(context, receivers);
        }
        if has_clients && !std::mem::replace(&mut self.is_announced, true) {
            context.broadcast_message(voting.create_query(context, !is_known, true));
        }
        voting.query_missing_input(context);
        voting.retry_exchange(context, has_clients);
        let answer = match voting.find_certified_candidate() {
            Some((candidate, certificate)) if candidate.request.flags.is_dry_run => {
                Some(Answer::DryRunCertified { pinned_slot: candidate.request.pinned_slot, voters: certificate.voters })
            }
            _ => (!is_known && self.unaware.len() + 1 >= context.shared.cluster.get_quorum_size())
                .then_some(Answer::Unknown),
        };
        if self.bound_slot.is_some() || !voting.tally.get_closed().is_empty() {
            self.await_block(context);
        }
        answer
    }

    /// Returns the final answer once a quorum has synced the outcome.
    fn advance_finished<H: Host>(&mut self, context: &mut Context<H>) -> Option<Answer> {
        let has_bound_slot_expired = self.has_bound_slot_expired(context);
        let Stage::Finished(finished) = &mut self.stage else { return None };
        if !finished.is_synced(context) {
            return None;
        }
        let askers = std::mem::take(&mut self.askers);
        if !askers.is_empty() {
            context.send_message(askers, finished.to_message(context, false));
        }
        let ingresses = std::mem::take(&mut self.ingresses) - askers;
        context.send_message(ingresses, Message::OutcomeAcknowledgement { head: context.key.into() });
        if self.clients.is_empty() {
            return None;
        }
        let (cluster, answer) =
            (&context.shared.cluster, Answer::Final { outcome: finished.outcome, is_conflict: false });
        let is_durable = self.acknowledged.len() + 1 >= cluster.get_quorum_size() || has_bound_slot_expired;
        // A block does not name the action that ran, so the active peers get one reply timeout to tell it.
        let awaits_action = finished.outcome.get_signature().is_some()
            && finished.outcome.action_hash.is_none()
            && !(cluster.peers - context.shared.view.inactive - self.acknowledged).is_empty();
        if is_durable && !awaits_action {
            return Some(answer);
        }
        let is_reply_overdue = finished.retry.poll(context, |context| context.compute_reply_timeout_us());
        if is_durable && is_reply_overdue {
            return Some(answer);
        }
        let is_retry_due = is_reply_overdue && context.shared.outcome_retries.try_spend(context.now_us);
        if !std::mem::replace(&mut self.is_announced, true) || is_retry_due {
            context.send_message(context.shared.cluster.peers - self.acknowledged, finished.to_message(context, true));
        }
        if self.bound_slot.is_some() {
            self.await_block(context);
        }
        None
    }

    /// Gives `answer` to every client or, without one, `Pending` to those whose wait has ended.
    fn answer_clients<H: Host<Waiter = W>>(&mut self, context: &mut Context<H>, answer: Option<Answer>) {
        let mut index = 0;
        while let Some(client) = self.clients.get(index) {
            let answer = match answer {
                Some(Answer::Final { outcome, .. }) => {
                    let is_conflict = client.action_hash.zip(outcome.action_hash).is_some_and(|(own, ran)| own != ran);
                    Answer::Final { outcome, is_conflict }
                }
                Some(answer) => answer,
                None if context.poll_timer(client.expiry_us) => Answer::Pending(self.get_pending_reason(context)),
                None => {
                    index += 1;
                    continue;
                }
            };
            context.host.answer_client(self.clients.swap_remove(index).waiter, answer);
        }
    }

    fn get_pending_reason<H: Host>(&self, context: &Context<H>) -> PendingReason {
        let cluster = &context.shared.cluster;
        match &self.stage {
            _ if cluster.find_quorum_delay_us(context.shared.view.inactive).is_none() => PendingReason::NoQuorum,
            Stage::Voting(voting) if voting.tally.get_closed().len() >= cluster.get_quorum_size() => {
                PendingReason::AwaitingExpiry
            }
            _ => PendingReason::InProgress,
        }
    }
}
