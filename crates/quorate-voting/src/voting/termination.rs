//! How an intent that has passed its deadline gets its outcome, for less than a landing costs.
//!
//! Most executors do nothing at the deadline, because a block or a peer will tell them the outcome. One of them, the
//! initiator, closes the intent and asks the others for their closes. Once those prove a refusal, its [`Prover`] makes the
//! members agree on it. The initiator is the ingress or, some slots after the bytes have expired, any executor with a
//! record. A close names the slot that its sender has followed, so if bytes may have a certificate, the initiator asks after
//! their expiry. Initiators take turns from the shard's termination queue, which yields to the builds.
//!
//! After an outage that queue takes seconds. A takeover would repeat its work at every executor, so it waits while peers make progress.

use quorate_rules::{MemberState, RefusalValue, RefusedRequest, ViewId};
use quorate_types::{ExecutorIndex, ExecutorSet, RefusalReason, Slot};

use super::candidates::Candidates;
use super::prover::Prover;
use super::records::Records;
use crate::context::{BACKLOG_AGE_US, Context};
use crate::retry_budget::Urgency;
use crate::timer::Timer;

/// The slots after the expiry that the ingress has for its termination, before the next executor starts one.
const TAKEOVER_SLOTS: Slot = 2;
/// A backlog postpones a takeover at most this often, so that a stream of late requests cannot prevent it.
const MAX_POSTPONEMENT_COUNT: u8 = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Step {
    #[default]
    Passive,
    Queued,
    /// The intent has had its turn, and asks the peers once its close is synced.
    Closing,
    AwaitingCloses,
}

#[derive(Clone, Default)]
pub struct Termination {
    step: Step,
    /// The followed slot at which this executor stops waiting for others.
    takeover_slot: Option<Slot>,
    postponement_count: u8,
    has_had_initiator: bool,
    /// The peers that wait for this executor's close.
    initiators: ExecutorSet,
    /// The peers that were asked for theirs. Asking one again takes a token, except for the first time after the expiry.
    asked: ExecutorSet,
    /// This executor's followed slot when it last asked.
    asked_slot: Slot,
    /// A peer has a refusal proof.
    is_proven_by_peer: bool,
    prover: Option<Box<Prover>>,
}

impl Termination {
    pub fn has_started(&self) -> bool {
        self.step != Step::Passive
    }

    pub fn has_prover(&self) -> bool {
        self.prover.is_some()
    }

    pub fn is_proven_by_peer(&self) -> bool {
        self.is_proven_by_peer
    }

    /// Returns the prover of the present view. After a change of the view, the intent waits for another turn.
    fn open_prover(&mut self, context: &mut Context) -> &mut Prover {
        if let Some(mut prover) = self.prover.take_if(|prover| prover.get_view() != context.shared.view_id) {
            prover.end_wait(context);
            if self.step != Step::Queued {
                self.step = Step::Passive;
            }
        }
        self.prover.get_or_insert_with(|| Box::new(Prover::new(context)))
    }

    pub fn merge_member_state(
        &mut self,
        context: &mut Context,
        member: ExecutorIndex,
        view: ViewId,
        state: MemberState,
    ) {
        self.open_prover(context).merge_state(member, view, state);
    }

    /// Withdraws the report that a proven refusal waits for members.
    pub fn end_wait(&mut self, context: &mut Context) {
        if let Some(prover) = &mut self.prover {
            prover.end_wait(context);
        }
    }

    /// Reports that an intent past the retention waits for the watermarks of `members`.
    pub fn await_members(&mut self, context: &mut Context, members: ExecutorSet) {
        self.open_prover(context).update_wait(context, members);
    }

    /// Notes that `peer` terminates the intent, and leaves it time for that.
    pub fn add_initiator(&mut self, context: &mut Context, peer: ExecutorIndex, is_proven: bool) {
        let age_us = context.get_cluster_time_us().saturating_sub(context.header.deadline_ms.unwrap_or(0) * 1000);
        if !std::mem::replace(&mut self.has_had_initiator, true) && age_us > BACKLOG_AGE_US {
            context.shared.peer_backlog_end_us = context.now_us + BACKLOG_AGE_US;
        }
        self.initiators.insert(peer);
        self.is_proven_by_peer |= is_proven;
        if self.step == Step::Passive {
            let round_trips_us = 3 * context.shared.cluster.max_round_trip_us + context.compute_reply_timeout_us();
            context.header.timers.set(Timer::Termination, context.now_us + round_trips_us);
        }
    }

    /// See [`RefusedRequest::replace_member`].
    pub fn replace_member(&mut self, request: &RefusedRequest) {
        self.prover.iter_mut().for_each(|prover| prover.replace_member(request));
    }

    /// Gives a copy a turn and a wait of its own if its original has those.
    pub fn join_queue(&self, context: &mut Context) {
        self.prover.iter().for_each(|prover| prover.join_waits(context));
        if self.step == Step::Queued {
            context.shared.termination_queue.push_back(context.index);
        }
    }

    pub fn grant_turn(&mut self) {
        if self.step == Step::Queued {
            self.step = Step::Closing;
        }
    }

    /// Returns whether a landing just before the deadline, or another ingress's refusal, would have been announced.
    pub fn poll_late_outcome(&self, context: &mut Context) -> bool {
        context.poll_timeout(Timer::Termination, context.compute_reply_timeout_us())
    }

    /// Returns whether the others have had their time to terminate the intent.
    pub fn poll_takeover(&mut self, context: &mut Context, candidates: &Candidates, records: &Records) -> bool {
        let slot = *self.takeover_slot.get_or_insert_with(|| {
            let last_slot = find_last_slot(context, candidates, records).max(context.shared.coverage.followed_slot);
            last_slot + TAKEOVER_SLOTS + find_earlier_peers(context).len() as Slot
        });
        if !context.poll_block(slot) {
            return false;
        }
        let senders: ExecutorSet = candidates.as_slice().iter().map(|candidate| candidate.sender).collect();
        let is_postponed = context.now_us < context.shared.peer_backlog_end_us
            && !self.has_started()
            && self.postponement_count < MAX_POSTPONEMENT_COUNT
            && !((senders | find_earlier_peers(context)) & context.get_reachable_peers()).is_empty();
        if is_postponed {
            (self.takeover_slot, self.postponement_count) = (None, self.postponement_count + 1);
            return self.poll_takeover(context, candidates, records);
        }
        true
    }

    /// Sends this executor's close to the peers that have asked for it. Returns false if there is none yet.
    pub fn answer_initiators(&mut self, context: &mut Context, records: &mut Records) -> bool {
        let is_answered = self.initiators.is_empty() || records.send_close(context, self.initiators);
        if is_answered {
            self.initiators = ExecutorSet::EMPTY;
        }
        is_answered
    }

    /// Takes the initiator's next step once the records prove a refusal. Returns its value when that is final.
    pub fn agree_on_refusal(
        &mut self,
        context: &mut Context,
        candidates: &Candidates,
        records: &mut Records,
    ) -> Option<RefusalValue> {
        self.open_prover(context);
        if self.step == Step::Passive {
            self.step = Step::Queued;
            context.shared.termination_queue.push_back(context.index);
        }
        let has_close = records.get_tally().get_closed().contains(context.shared.cluster.get_own_index());
        let prover = self.prover.as_mut().filter(|_| has_close && self.step != Step::Queued)?;
        prover.advance_state(context, candidates, records)
    }

    /// Takes the initiator's next step toward a proof. `reason` is for this executor's own close.
    pub fn collect_closes(
        &mut self,
        context: &mut Context,
        candidates: &Candidates,
        records: &mut Records,
        reason: RefusalReason,
    ) {
        self.end_wait(context);
        let tally = records.get_tally();
        let (closed, expiry_slot) = (tally.get_closed(), tally.find_expiry_slot(&context.shared.cluster.quorums));
        let receivers = context.get_reachable_peers() - expiry_slot.map_or(closed, |slot| tally.find_followers(slot));
        let is_first_after_expiry = expiry_slot.is_some_and(|slot| self.asked_slot < slot);
        match self.step {
            Step::Queued => {}
            // The proof needs only the blocks through the expiry from here on.
            _ if expiry_slot.is_some_and(|slot| !context.poll_block(slot)) => {}
            Step::AwaitingCloses if !context.poll_retry() || receivers.is_empty() => {}
            Step::Passive | Step::AwaitingCloses => {
                self.step = Step::Queued;
                context.shared.termination_queue.push_back(context.index);
            }
            Step::Closing if records.can_write(context.shared.cluster.get_own_index()) => {
                records.write_close(context, candidates, reason)
            }
            Step::Closing if closed.contains(context.shared.cluster.get_own_index()) => {
                let repeated = if is_first_after_expiry { ExecutorSet::EMPTY } else { receivers & self.asked };
                let may_repeat = context.try_take_tokens(repeated.len(), Urgency::Low);
                let asked = if may_repeat { receivers } else { receivers - repeated };
                records.query_closes(context, asked, false);
                self.open_prover(context).expect_closes(asked);
                if repeated.is_empty() && !receivers.is_empty() {
                    context.header.restart_backoff();
                }
                (self.step, self.asked) = (Step::AwaitingCloses, self.asked | receivers);
                self.asked_slot = context.shared.coverage.followed_slot;
                context.poll_retry();
            }
            Step::Closing => {}
        }
    }
}

/// Returns the peers that take the intent over before this executor does.
fn find_earlier_peers(context: &Context) -> ExecutorSet {
    let own_order = context.header.get_tie_order(context.shared.cluster.get_own_index());
    context.shared.cluster.peers.filter(|peer| context.header.get_tie_order(peer) < own_order)
}

/// Returns the last slot in which the bytes of a known request or vote can land.
pub fn find_last_slot(context: &Context, candidates: &Candidates, records: &Records) -> Slot {
    let cluster = &context.shared.cluster;
    // Only a build shows a request's own lifetime.
    let expiry_slots = candidates.as_slice().iter().map(|candidate| {
        let max_slot = candidate.request.pinned_slot + cluster.settings.lifetime_slots;
        candidate.get_transaction().map_or(max_slot, |built| built.expiry_slot)
    });
    expiry_slots.chain(records.find_max_expiry_slot(cluster.get_own_index())).max().unwrap_or(0)
}
