//! The steps that an intent takes after its input, and the answers to its clients.

use std::ops::BitAnd;

use quorate_rules::{IntentKind, RefusalValue, is_answer_durable, is_intent_unknown};
use quorate_types::{Answer, ExecutorSet, Outcome, PendingReason};
use quorate_wire::{Delivery, Message, Rejection, Reply};

use super::{Client, Intent, Stage};
use crate::OutcomeSource;
use crate::context::Context;
use crate::retry_budget::Urgency;
use crate::timer::Timer;
use crate::voting::Voting;

impl<W> Intent<W> {
    /// Takes every step that is possible now. Returns false if the intent must leave memory.
    pub fn advance_state(&mut self, context: &mut Context, answers: &mut Vec<(W, Reply)>) -> bool {
        self.poll_member_lookups(context);
        let mut is_retained =
            !context.shared.is_active || !self.is_unfinished() || self.advance_voting(context, answers);
        if let Stage::Finished(finished) = &self.stage {
            is_retained = !context.poll_linger() || !finished.is_synced(context);
            if let Some(undecided) = &mut self.undecided {
                is_retained |= !undecided.poll_attribution(context, &finished.outcome);
                is_retained = is_retained || !undecided.poll_spent_claims(context);
            }
            if let Some(answer) = self.advance_finished(context) {
                self.answer_members(context, answer, answers);
            }
        }
        self.expire_clients(context, answers);
        is_retained |= !self.clients.is_empty();
        if let Stage::Finished(finished) = &self.stage
            && !is_retained
            && self.has_missed_answer
            && (is_answer_durable(self.synced_peers, &context.shared.cluster.quorums)
                || context.shared.confirmed.find_outcome(context.header.key).is_some())
        {
            context.shared.confirmed.insert(finished.outcome.clone());
            for member in context.header.batch.iter().flat_map(|batch| &batch.finished[1..]) {
                context.shared.confirmed.insert(member.outcome.clone());
            }
        }
        if !is_retained {
            self.spend_reservations(context);
        }
        if let Some(voting) = self.get_voting_mut().filter(|_| !is_retained) {
            voting.release_resources(context);
        }
        is_retained
    }

    /// Returns whether the intent must stay in memory even without a waiting client.
    fn advance_voting(&mut self, context: &mut Context, answers: &mut Vec<(W, Reply)>) -> bool {
        let (kind, is_known, has_clients) =
            (context.header.kind, context.header.deadline_ms.is_some(), !self.clients.is_empty());
        let Stage::Voting(voting) = &mut self.stage else { return true };
        if let Some(outcome) = voting.match_messages(context) {
            self.update_outcome(context, outcome, OutcomeSource::Peer);
            return true;
        }
        if let Some(slot) = kind.get_bound_slot().filter(|_| context.shared.coverage.is_outside_retention(kind)) {
            if context.try_dissolve_batch() {
                return true;
            }
            let is_retained = is_known && !voting.poll_retention_end(context, slot);
            // The watermark in the reply shows that it is no denial.
            self.send_no_record(context);
            self.answer_clients(&Answer::OutsideRetention, answers);
            return is_retained;
        }
        voting.release_synced_record(context);
        voting.count_followed_slot(context.shared.cluster.get_own_index(), context.shared.coverage.followed_slot);
        let is_refused = voting.get_tally().has_refusal_proof(&context.shared.cluster.quorums);
        if !is_known {
            self.advance_unknown(context, answers);
            return false;
        }
        let is_retained = voting.advance_state(context, has_clients, is_refused);
        if let Some(outcome) = voting.poll_kept_receipt() {
            self.update_outcome(context, outcome, OutcomeSource::Receipt);
            return true;
        }
        if let Some(value) = voting.take_final_refusal() {
            self.update_outcome(context, create_refusal(context, *value), OutcomeSource::RefusalProof);
            return true;
        }
        self.querying_peers = ExecutorSet::EMPTY;
        if !self.record_querying_peers.is_empty() {
            voting.send_state(context, std::mem::take(&mut self.record_querying_peers));
        }
        if kind == IntentKind::DryRun {
            // A dry run never lands, so its refusal needs neither a proof nor a disk.
            let is_over = is_refused || !context.is_open();
            let has_quorum = context.get_reachable_peers().len() + 1 >= context.shared.cluster.get_quorum_size();
            let create_answer = || match is_refused || has_quorum {
                true => Answer::Final {
                    outcome: create_refusal(
                        context,
                        RefusalValue {
                            reason: voting.choose_dry_run_reason(),
                            block: context.shared.followed_block,
                            request: voting.get_candidates().find_first_request(),
                        },
                    ),
                    is_conflict: false,
                },
                false => Answer::Pending(PendingReason::NoQuorum),
            };
            if let Some(answer) = voting.find_dry_run_answer().or_else(|| is_over.then(create_answer)) {
                self.answer_clients(&answer, answers);
            }
            return is_retained;
        }
        // After the deadline the termination asks the peers.
        if has_clients && context.is_open() && !std::mem::replace(&mut self.is_announced, true) {
            context.broadcast_message(voting.create_query(context, false));
        }
        is_retained
    }

    fn send_no_record(&mut self, context: &mut Context) {
        let Stage::Voting(voting) = &self.stage else { unreachable!("a finished intent has a record") };
        self.record_querying_peers = ExecutorSet::EMPTY;
        for peer in std::mem::take(&mut self.querying_peers).iter() {
            let (key, retention_watermark) = (context.header.key, context.shared.coverage.retention_watermark);
            let message = Message::NoRecord { key, query_id: voting.get_query_id(peer), retention_watermark };
            context.send_message(ExecutorSet::from_index(peer), message);
        }
    }

    /// Denies an intent that only queries have named, and asks the peers about it if a client waits.
    fn advance_unknown(&mut self, context: &mut Context, answers: &mut Vec<(W, Reply)>) {
        let may_deny = context.now_us < context.shared.view.fence_end_us;
        if may_deny {
            self.send_no_record(context);
        }
        self.reject_requests(|_| true, answers);
        let Stage::Voting(voting) = &self.stage else { unreachable!("a finished intent is known") };
        if let Some(denying_peers) = self.clients.iter().map(|client| client.denying_peers).reduce(BitAnd::bitand) {
            let receivers = context.get_reachable_peers() - denying_peers;
            let is_retry_due = context.poll_retry() && context.try_take_tokens(receivers.len(), Urgency::Low);
            if !std::mem::replace(&mut self.is_announced, true) {
                context.broadcast_message(voting.create_query(context, true));
            } else if is_retry_due {
                context.send_message(receivers, voting.create_query(context, true));
            }
        }
        let quorums = &context.shared.cluster.quorums;
        let is_too_old =
            context.header.kind.get_bound_slot().is_some_and(|slot| slot < context.shared.client_watermark);
        let answer = if is_too_old { Answer::OutsideRetention } else { Answer::Unknown };
        for index in (0..self.clients.len()).rev() {
            if may_deny && is_intent_unknown(self.clients[index].denying_peers, quorums) {
                answers.push((self.clients.swap_remove(index).waiter, Reply::Answer(answer.clone())));
            }
        }
    }

    /// Returns the final answer once it is durable.
    fn advance_finished(&mut self, context: &mut Context) -> Option<Answer> {
        let Stage::Finished(finished) = &mut self.stage else { return None };
        if !finished.is_synced(context) {
            return None;
        }
        if !self.clients.is_empty()
            && let Some(confirmed) = context.shared.confirmed.find_outcome(context.header.key).cloned()
        {
            finished.merge_outcome(context, &confirmed);
        }
        let mut querying_peers = std::mem::take(&mut self.querying_peers);
        // Without receipts nobody announces a landing, and the node of a peer with a client may omit it.
        if context.shared.ledger_link.delay.lacks_receipts {
            querying_peers |= self.ingress_peers;
        }
        if !querying_peers.is_empty() {
            context.send_message(querying_peers, finished.to_message(context, false));
        }
        // An acknowledgement shares its packet with the votes.
        let acknowledgement = Message::OutcomeAcknowledgement { head: context.header.key.into() };
        context.send_with_delivery(
            std::mem::take(&mut self.ingress_peers) - querying_peers,
            acknowledgement,
            Delivery::LIVE,
        );
        if self.clients.is_empty() {
            return None;
        }
        let shared = &context.shared;
        let is_outside_retention = shared.coverage.is_outside_retention(context.header.kind);
        let is_confirmed = shared.confirmed.find_outcome(context.header.key).is_some();
        // Every member has synced the value of a refusal before any executor has its outcome.
        let is_refusal = finished.outcome.get_signature().is_none();
        let is_durable = is_refusal || is_confirmed || is_answer_durable(self.synced_peers, &shared.cluster.quorums);
        // A block does not name the action that ran, so the active peers get one reply timeout to tell it.
        let awaits_action =
            finished.lacks_action() && !(shared.cluster.peers - shared.view.inactive - self.reporting_peers).is_empty();
        let is_overdue = (!is_durable || awaits_action) && context.poll_retry();
        if is_durable && (!awaits_action || is_overdue) {
            context.header.restart_backoff();
            return Some(Answer::Final { outcome: finished.outcome.clone(), is_conflict: false });
        }
        // The peers may have dropped the outcome, and then never acknowledge it.
        if is_outside_retention && is_overdue {
            return Some(Answer::OutsideRetention);
        }
        let complete_peers = if awaits_action { self.synced_peers & self.reporting_peers } else { self.synced_peers };
        let receivers = context.get_reachable_peers() - complete_peers;
        let is_first = !receivers.is_empty() && !std::mem::replace(&mut self.is_announced, true);
        if is_first && finished.outcome.action_hash.is_some() && !finished.outcome.voters.is_empty() {
            context.send_message(receivers, Message::AcknowledgementRequest { key: context.header.key });
        } else if is_first || is_overdue && context.try_take_tokens(receivers.len(), Urgency::Low) {
            context.send_message(receivers, finished.to_message(context, true));
        }
        None
    }

    /// Gives each client `answer`, with the outcome of its own member of a batch.
    fn answer_members(&mut self, context: &Context, answer: Answer, answers: &mut Vec<(W, Reply)>) {
        let (Some(batch), Answer::Final { .. }) = (&context.header.batch, &answer) else {
            return self.answer_clients(&answer, answers);
        };
        answers.extend(self.clients.drain(..).map(|client| {
            let outcome = batch.finished[usize::from(client.member_position)].outcome.clone();
            client.create_answer(Answer::Final { outcome, is_conflict: false })
        }));
    }

    fn answer_clients(&mut self, answer: &Answer, answers: &mut Vec<(W, Reply)>) {
        answers.extend(self.clients.drain(..).map(|client| client.create_answer(answer.clone())));
    }

    /// Rejects the selected clients whose requests have not started the intent, for lack of a quorum.
    fn reject_requests(&mut self, is_selected: impl Fn(&Client<W>) -> bool, answers: &mut Vec<(W, Reply)>) {
        for index in (0..self.clients.len()).rev() {
            if self.clients[index].action_hashes.is_some() && is_selected(&self.clients[index]) {
                answers.push((self.clients.swap_remove(index).waiter, Reply::Rejected(Rejection::NoQuorum)));
            }
        }
    }

    /// Gives `Pending` to the clients whose wait has ended. That promises a known intent an outcome, so it waits for a log.
    fn expire_clients(&mut self, context: &mut Context, answers: &mut Vec<(W, Reply)>) {
        let has_expired = |client: &Client<W>| client.expiry_us <= context.now_us;
        if let Stage::Voting(voting) = &mut self.stage
            && self.clients.iter().any(has_expired)
        {
            if context.header.deadline_ms.is_none() {
                self.reject_requests(has_expired, answers);
            } else if context.header.kind != IntentKind::DryRun && !voting.poll_recorded(context) {
                return;
            }
        }
        for index in (0..self.clients.len()).rev() {
            if self.clients[index].expiry_us <= context.now_us {
                // A confirmed outcome waits only for its action.
                let answer = match context.shared.confirmed.find_outcome(context.header.key) {
                    Some(outcome) if self.get_voting().is_none() => {
                        Answer::Final { outcome: outcome.clone(), is_conflict: false }
                    }
                    _ => Answer::Pending(self.get_pending_reason(context)),
                };
                self.has_missed_answer |= self.get_voting().is_none();
                answers.push(self.clients.swap_remove(index).create_answer(answer));
            }
        }
        let expiry_us = self.clients.iter().map(|client| client.expiry_us).min();
        context.header.timers.set(Timer::ClientWait, expiry_us.unwrap_or(u64::MAX));
    }

    fn get_pending_reason(&self, context: &Context) -> PendingReason {
        let cluster = &context.shared.cluster;
        let awaits_expiry = |voting: &Voting| {
            let is_closed = voting.get_tally().get_closed().len() >= cluster.get_quorum_size();
            (is_closed || !context.is_open() && voting.get_certificate().is_some())
                && !voting.get_tally().has_refusal_proof(&cluster.quorums)
        };
        let has_quorum = cluster.find_quorum_delay_us(context.shared.view.inactive).is_some();
        if self.get_voting().is_some() && context.header.deadline_ms.is_none() {
            PendingReason::Unrecorded { has_quorum }
        } else if !has_quorum {
            PendingReason::NoQuorum
        } else if self.get_voting().is_some_and(awaits_expiry) {
            PendingReason::AwaitingExpiry
        } else {
            PendingReason::InProgress
        }
    }
}

impl<W> Client<W> {
    /// Returns the waiter, and `answer` with the conflict of this client's request.
    fn create_answer(self, mut answer: Answer) -> (W, Reply) {
        if let Answer::Final { outcome, is_conflict } = &mut answer {
            *is_conflict = self.action_hashes.zip(outcome.action_hash).is_some_and(|(own, ran)| !own.contains(&ran));
        }
        (self.waiter, Reply::Answer(answer))
    }
}

fn create_refusal(context: &Context, value: RefusalValue) -> Outcome {
    value.into_outcome(context.header.key, context.header.kind)
}
