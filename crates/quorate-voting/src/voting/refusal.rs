//! The input and the steps of an intent that ends in a refusal, and the reason that this executor gives.

use quorate_rules::{Close, MemberState, Proposal, RefusalValue, ViewId, find_specific_reason};
use quorate_types::{ExecutorIndex, RefusalReason, Slot};
use quorate_wire::CloseQuery;

use super::{Candidate, Voting};
use crate::context::Context;

impl Voting {
    pub fn handle_close(
        &mut self,
        context: &mut Context,
        author: ExecutorIndex,
        round_count: usize,
        close: Close,
        query: Option<&CloseQuery>,
    ) {
        self.records.count_close(context, author, round_count, close);
        if let Some(query) = query {
            self.records.merge_refused_request(&query.request);
            self.termination.add_initiator(context, author, query.is_proven);
        }
    }

    /// Only an executor that may become a prover keeps the state.
    pub fn handle_member_state(
        &mut self,
        context: &mut Context,
        member: ExecutorIndex,
        view: ViewId,
        state: MemberState,
    ) {
        if self.is_ingress || self.termination.has_started() {
            self.termination.merge_member_state(context, member, view, state);
        }
    }

    pub fn handle_proposal(&mut self, context: &mut Context, sender: ExecutorIndex, proposal: &Proposal) {
        self.termination.add_initiator(context, sender, true);
        if !context.shared.coverage.is_outside_retention(context.header.kind) {
            self.records.accept_proposal(context, &self.candidates, proposal);
        }
    }

    /// Returns the refusal's value once every member has accepted it.
    pub fn take_final_refusal(&mut self) -> Option<Box<RefusalValue>> {
        self.final_refusal.take()
    }

    /// Notes that `executor` has found no landing in the blocks through `slot`.
    pub fn count_followed_slot(&mut self, executor: ExecutorIndex, slot: Slot) {
        self.records.count_followed_slot(executor, slot);
    }

    pub fn grant_termination_turn(&mut self) {
        self.termination.grant_turn();
    }

    /// Terminates an expired intent once that falls to this executor. Returns false if it never will.
    pub(super) fn terminate_intent(
        &mut self,
        context: &mut Context,
        has_clients: bool,
        has_landed: bool,
        is_proven: bool,
    ) -> bool {
        let is_due = if (self.is_ingress || has_clients) && !has_landed {
            match self.get_certificate() {
                _ if is_proven => true,
                // Certified bytes can land until they expire, so no earlier close could prove a refusal.
                Some(certificate) => context.poll_block(certificate.version.expiry_slot),
                None if self.arrival_reason.is_some() => true,
                None => self.termination.poll_late_outcome(context),
            }
        } else {
            let is_due = self.termination.poll_takeover(context, &self.candidates, &self.records);
            // If nobody could build a request, only its holders know that the intent was accepted.
            if is_due && !self.records.has_own_record() && !has_clients && self.candidates.as_slice().is_empty() {
                return context.try_dissolve_batch();
            }
            is_due
        };
        if is_proven && (is_due || self.termination.has_started()) {
            let value = self.termination.agree_on_refusal(context, &self.candidates, &mut self.records);
            self.final_refusal = value.map(Box::new);
        } else if is_due {
            let reason = self.choose_close_reason();
            self.termination.collect_closes(context, &self.candidates, &mut self.records, reason);
        } else {
            self.termination.end_wait(context);
        }
        true
    }

    /// Returns the cause of a refusal if the votes show it.
    fn find_voting_reason(&self) -> Option<RefusalReason> {
        let versions = self.get_tally().get_versions();
        if let Some(reason) = self.find_cap_reason() {
            Some(reason)
        } else if self.certificate.is_some() || self.attribution.is_some() {
            Some(RefusalReason::LedgerTimeout)
        } else if versions.iter().any(|left| versions.iter().any(|right| left.find_mismatch(right).is_some())) {
            Some(RefusalReason::DigestMismatch)
        } else {
            self.records.is_split().then_some(RefusalReason::Collision)
        }
    }

    /// Returns the best cause that a close names.
    fn find_reported_reason(&self) -> Option<RefusalReason> {
        let tally = self.get_tally();
        find_specific_reason(tally.get_closed().iter().filter_map(|author| Some(tally.get_close(author)?.reason)))
    }

    /// An executor that knows no cause repeats a peer's, so that most refusals have a quorum of equal reasons.
    pub(super) fn choose_close_reason(&self) -> RefusalReason {
        let awaits_slot = self.candidates.as_slice().first().is_some_and(Candidate::is_awaiting_slot);
        (self.find_voting_reason().or(self.candidates.find_refusal()).or(self.arrival_reason))
            .or(awaits_slot.then_some(RefusalReason::PinUnavailable))
            .or_else(|| self.find_reported_reason())
            .unwrap_or(RefusalReason::QuorumTimeout)
    }

    /// Names the cause of a dry run's refusal, which only its ingress reports.
    pub fn choose_dry_run_reason(&self) -> RefusalReason {
        let reason = self.find_voting_reason().or_else(|| self.find_reported_reason());
        reason.unwrap_or_else(|| self.choose_close_reason())
    }
}
