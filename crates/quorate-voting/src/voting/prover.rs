//! Takes a refusal from its proof to the acceptance by every member.

use quorate_rules::{MemberState, MemberStates, Proposal, ProverStep, RefusalValue, RefusedRequest, ViewId};
use quorate_types::{ExecutorIndex, ExecutorSet};
use quorate_wire::Message;

use super::candidates::Candidates;
use super::records::Records;
use crate::context::{Context, compute_backoff_us};
use crate::retry_budget::Urgency;
use crate::timer::Timer;
use crate::undecided::MemberWait;

/// It lasts for one view.
#[derive(Clone)]
pub struct Prover {
    states: MemberStates,
    /// The proposal that was last sent. Without one, the question is for the members' closes.
    proposal: Option<Proposal>,
    /// The members that have got the present question. Asking one again takes a token.
    asked: ExecutorSet,
    timeout_count: u32,
    wait: MemberWait,
}

impl Prover {
    pub fn new(context: &Context) -> Self {
        Self {
            states: MemberStates::new(context.shared.view_id, context.shared.membership.members),
            proposal: None,
            asked: ExecutorSet::EMPTY,
            timeout_count: 0,
            wait: MemberWait::default(),
        }
    }

    pub fn get_view(&self) -> ViewId {
        self.states.get_view()
    }

    pub fn merge_state(&mut self, member: ExecutorIndex, view: ViewId, state: MemberState) {
        self.states.merge_state(member, view, state);
    }

    /// Notes that `peers` have been asked for their closes after the deadline, so that their replies are expected.
    pub fn expect_closes(&mut self, peers: ExecutorSet) {
        self.asked |= peers;
    }

    /// See [`RefusedRequest::replace_member`].
    pub fn replace_member(&mut self, request: &RefusedRequest) {
        self.states.replace_member(request);
        self.proposal.iter_mut().for_each(|proposal| proposal.value.request.replace_member(request));
    }

    /// Counts the wait of a copy beside that of its original.
    pub fn join_waits(&self, context: &mut Context) {
        context.shared.member_waits.replace_wait(&mut MemberWait::default(), self.wait);
    }

    pub fn end_wait(&mut self, context: &mut Context) {
        context.shared.member_waits.replace_wait(&mut self.wait, MemberWait::default());
    }

    pub fn update_wait(&mut self, context: &mut Context, members: ExecutorSet) {
        let start_us = if self.wait.members.is_empty() { context.now_us } else { self.wait.start_us };
        context.shared.member_waits.replace_wait(&mut self.wait, MemberWait { members, start_us });
    }

    /// Takes the next step of a proven refusal whose own close is synced. Returns the value once it is final.
    pub fn advance_state(
        &mut self,
        context: &mut Context,
        candidates: &Candidates,
        records: &mut Records,
    ) -> Option<RefusalValue> {
        if let Some(state) = records.find_member_state(context) {
            self.merge_state(context.shared.cluster.get_own_index(), context.shared.view_id, state);
        }
        let (proposal, awaited) = match self.states.find_step() {
            ProverStep::Final(value) => return Some(value),
            ProverStep::Collect(awaited) => (None, awaited),
            ProverStep::Propose(proposal, awaited) => (Some(proposal), awaited),
        };
        let is_new_question = proposal != self.proposal;
        if is_new_question {
            (self.proposal, self.asked, self.timeout_count) = (proposal, ExecutorSet::EMPTY, 0);
            self.end_wait(context);
        }
        self.update_wait(context, awaited);
        let receivers = self.choose_receivers(context, awaited);
        if let Some(proposal) = &self.proposal {
            records.accept_proposal(context, candidates, proposal);
            if !receivers.is_empty() {
                let (terms, proposal) = (context.header.get_terms(), Box::new(proposal.clone()));
                context.send_message(receivers, Message::Proposal { terms, proposal });
            }
        } else {
            records.query_closes(context, receivers, true);
        }
        None
    }

    /// Returns the reachable members of `awaited` that have not got the question, or whose replies are overdue.
    fn choose_receivers(&mut self, context: &mut Context, awaited: ExecutorSet) -> ExecutorSet {
        let reachable = context.get_reachable_peers() & awaited;
        let is_overdue = !self.asked.is_empty() && context.header.timers.has_expired(Timer::Members, context.now_us);
        let may_repeat = is_overdue && context.try_take_tokens((reachable & self.asked).len(), Urgency::Low);
        let receivers = if may_repeat { reachable } else { reachable - self.asked };
        self.timeout_count =
            if (reachable - self.asked).is_empty() { self.timeout_count + u32::from(is_overdue) } else { 0 };
        if !receivers.is_empty() || !context.header.timers.is_running(Timer::Members, context.now_us) {
            let timeout_us = compute_backoff_us(context.compute_member_timeout_us(), self.timeout_count);
            context.header.timers.set(Timer::Members, context.now_us + timeout_us);
        }
        self.asked |= receivers;
        receivers
    }
}
