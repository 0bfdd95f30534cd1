//! The claims of a batch. Its members get theirs in one step or, if the units are short or contested, leave it.

use quorate_rules::{ClaimNumber, MAX_MEMBER_COUNT};
use quorate_spending::AccountsLock;
use quorate_types::Charge;
use quorate_wire::{Claim, Message, VoteCheck};
use smallvec::SmallVec;

use super::{Build, Claims, Step, Wait};
use crate::batch::{Batch, MemberName, OpenMember};
use crate::context::Context;
use crate::voting::records::Records;

fn get_charge(member: &OpenMember) -> &Charge {
    &member.candidate.get_transaction().expect("the members of a batch are built together").charge
}

impl Claims {
    /// Turns the state of a batch's representative into that of the member with the version `check` and `claim`.
    pub fn replace_member(&mut self, check: VoteCheck, claim: Option<(ClaimNumber, Option<&Claim>)>) {
        self.waits.iter_mut().for_each(|wait| wait.check = check);
        match (&mut self.proposals[..], claim) {
            ([], _) => {}
            ([proposal], Some((number, Some(claim)))) => {
                (proposal.check, proposal.number) = (check, number);
                proposal.claim.clone_from(claim);
            }
            _ => panic!("the members of a batch differ in their claims"),
        }
    }

    /// Takes the next step toward the reservations of a batch that has none. `build` is the representative's.
    pub(super) fn acquire_batch_reservation(
        &mut self,
        context: &mut Context,
        lock: &mut AccountsLock,
        records: &mut Records,
        (build, wait): (Build, &mut Wait),
    ) -> Step {
        if self.proposals.is_empty() && !self.is_scarce {
            let due_us = wait.since_us + self.compute_turn_us(context, records, build, wait.since_us);
            if context.now_us < due_us {
                return Step::Wait(due_us);
            }
            self.issue_batch_claims(context, lock, build);
        }
        let batch = context.header.batch.as_deref().expect("the caller has a batch");
        if let [proposal] = &mut self.proposals[..]
            && try_reserve_claims(batch, lock, build)
        {
            let reservation = batch.open[0].create_reservation().expect("its claim was just reserved");
            records.reservations.add_reserved(reservation, proposal.number);
            (proposal.is_reserved, wait.since_us) = (Some(true), context.now_us);
            return Step::Wait(context.now_us + context.compute_reply_timeout_us());
        }
        context.try_dissolve_batch();
        Step::Wait(u64::MAX)
    }

    /// Issues and sends a claim for each member, unless the caps lack ample room or a vote has named another claim.
    fn issue_batch_claims(&mut self, context: &mut Context, lock: &mut AccountsLock, build: Build) {
        let Some(batch) = context.header.batch.as_deref_mut().filter(|batch| batch.names[0].binding.claim.is_none())
        else {
            return;
        };
        let charges: SmallVec<[_; MAX_MEMBER_COUNT]> = batch.open.iter().map(get_charge).collect();
        let Some(mut claims) = lock.get_accounts().issue_batch_claims(&charges, build.transaction.expiry_slot) else {
            return;
        };
        drop(charges);
        Claim::share_number(&mut claims, batch.names.iter().map(MemberName::get_check));
        let (check, claim) = (build.check, Box::new(claims[0].clone()));
        for ((name, member), claim) in batch.names.iter_mut().zip(&mut batch.open).zip(claims) {
            (name.binding.claim, member.claim) = (Some(claim.number), Some(claim));
        }
        self.add_proposal(check, &claim);
        context.broadcast_message(Message::Claim { terms: context.header.get_terms(), check, claim, is_issuer: true });
    }
}

/// Reserves the claims of all members, if each covers its member's charge and all are free.
fn try_reserve_claims(batch: &Batch, lock: &mut AccountsLock, build: Build) -> bool {
    let claims =
        batch.open.iter().map(|member| member.claim.as_ref().filter(|claim| claim.covers_charge(get_charge(member))));
    let claims: Option<SmallVec<[_; MAX_MEMBER_COUNT]>> = claims.collect();
    claims.is_some_and(|claims| lock.get_accounts().try_reserve_batch(&claims, build.transaction.expiry_slot))
}

/// Returns whether a member's claim names a cap that its build lacks. Only a single intent adopts that.
pub(super) fn has_unknown_cap(batch: &Batch) -> bool {
    let mut pairs =
        batch.open.iter().filter_map(|member| member.candidate.get_transaction().zip(member.claim.as_ref()));
    pairs.any(|(built, claim)| {
        claim.ranges.iter().any(|range| built.charge.amounts.iter().all(|each| each.0 != range.cap))
    })
}
