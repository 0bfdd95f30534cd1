//! Turns a copy of a batch's state into that of another member.

use quorate_rules::RefusedRequest;

use super::{Candidate, Voting};
use crate::batch::{MemberName, MemberValues};
use crate::context::Context;

impl Voting {
    /// Puts the request, the version and the claim of `member` wherever `original`, of which this is a copy, has the
    /// representative's.
    pub fn replace_member(&mut self, original: &Self, name: &MemberName, member: MemberValues) {
        assert!(self.attribution.is_none() && self.final_refusal.is_none(), "a batch has a rival or a refusal");
        if self.records.is_closing() || self.termination.has_prover() {
            let request = member.to_refused_request();
            self.records.replace_refused_request(&request);
            self.termination.replace_member(&request);
        }
        let MemberValues::Open(member) = member else { return };
        if let Some(version) = member.find_version() {
            self.records.replace_version(version);
            self.certificate.iter_mut().for_each(|certificate| certificate.version = version);
        }
        self.exchange.replace_member(name.binding, member.candidate.request_hash.into());
        if let Some(check) = name.binding.version {
            let claim = name.binding.claim.map(|number| (number, member.claim.as_ref()));
            self.claims.replace_member(check, claim);
            if let Some((number, _)) = claim {
                self.records.reservations =
                    original.records.reservations.copy_for_member(check, number, member.create_reservation());
            }
        }
        self.candidates.replace_member(member.candidate);
    }

    /// Returns a copy that the shard's counts of log records and of waits do not include.
    pub fn copy_for_outcomes(&self) -> Self {
        let mut copy = self.clone();
        copy.records.forget_log_epoch();
        copy.termination = Default::default();
        copy
    }

    /// Enters a copy in each queue and count of the shard that has its original and that its next step would not enter it in.
    pub fn join_queues(&mut self, context: &mut Context) {
        self.build_plan.forget_queue();
        self.records.join_log_epoch(context);
        self.termination.join_queue(context);
        if self.candidates.as_slice().iter().any(Candidate::is_awaiting_slot) {
            context.shared.slot_waiters.push(context.index);
        }
    }

    /// Gives a batch without requests what its first member's refusal keeps of one.
    pub fn set_refused_request(&mut self, request: &RefusedRequest) {
        self.records.merge_refused_request(request);
    }

    /// Notes that a client waits for a member of the batch, whose request adds nothing to the known one.
    pub fn join_client(&mut self) {
        self.is_ingress = true;
    }

    /// Returns whether the result of the attempt `number` is awaited.
    pub fn is_building(&self, number: crate::build_result::BuildNumber) -> bool {
        self.candidates.as_slice().iter().any(|candidate| candidate.running_build == Some(number))
    }
}
