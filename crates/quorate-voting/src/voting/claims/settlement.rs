//! Which of an intent's reservations its outcome spends.
//!
//! Requests that differ in their tokens, labels or pins can have one signature, and each has claims of its own. Only a
//! certificate or a final outcome names the one that has landed. The request in a provisional outcome is a guess.

use quorate_rules::RefusedRequest;
use quorate_spending::Reservations;
use quorate_types::Outcome;
use quorate_wire::{Claim, Lookup, Message, VoteCheck};

use crate::context::Context;
use crate::timer::Timer;
use crate::voting::{Candidate, Voting};

/// The reservations wait this long for the audit to name the landed request, and are then all spent.
const ATTRIBUTION_TIMEOUT_US: u64 = 10_000_000;
const ATTRIBUTION_POLL_INTERVAL_US: u64 = 100_000;
/// A claim without a grant waits this long for a quorum to spend a lower one, and is then spent too.
const SPENT_CLAIM_TIMEOUT_US: u64 = 2_000_000;

/// The reservations with a landing's signature that a rival claim or the final outcome may still release.
pub struct UndecidedReservations {
    pub reservations: Reservations,
    /// The requests of their versions, until the landed one is known.
    requests: Vec<(VoteCheck, RefusedRequest)>,
    end_us: u64,
    spent_claim_end_us: Option<u64>,
}

impl UndecidedReservations {
    /// Releases the reservations of the other requests, if `outcome` is final.
    pub fn apply_attribution(&mut self, context: &mut Context, outcome: &Outcome) {
        if !outcome.is_provisional {
            release_other_requests(context, &mut self.reservations, &std::mem::take(&mut self.requests), outcome);
        }
    }

    /// Returns whether the wait for the landed request has ended. `outcome` is the one in memory.
    pub fn poll_attribution(&mut self, context: &mut Context, outcome: &Outcome) -> bool {
        self.apply_attribution(context, outcome);
        if !self.requests.is_empty() && context.poll_timeout(Timer::Claim, ATTRIBUTION_POLL_INTERVAL_US) {
            context.header.timers.set(Timer::Claim, context.now_us + ATTRIBUTION_POLL_INTERVAL_US);
            // The audit completes the outcome in the store.
            if let Lookup::Found(stored) = context.queries.find_outcome(context.header.key) {
                self.apply_attribution(context, &stored);
            }
        }
        self.requests.is_empty() || context.now_us >= self.end_us
    }

    /// Spends and reports the granted claim. Returns whether no higher claim awaits the same reports of the peers. It
    /// follows the attribution, the landing's sync and the wait for late messages.
    pub fn poll_spent_claims(&mut self, context: &mut Context) -> bool {
        let (cluster, settlements) = (&context.shared.cluster, &mut context.shared.settlements);
        if let Some(claim @ (check, number)) = self.reservations.spend_granted_claim(settlements) {
            self.reservations.count_spent_claim(settlements, &cluster.quorums, cluster.get_own_index(), claim);
            context.broadcast_message(Message::SpentClaim { key: context.header.key, check, number });
        }
        !self.reservations.has_ungranted_higher_claim() || {
            let end_us = *self.spent_claim_end_us.get_or_insert(context.now_us + SPENT_CLAIM_TIMEOUT_US);
            context.poll_time(Timer::Claim, end_us)
        }
    }
}

/// Releases the versions in `requests` that the final `outcome` contradicts. An ambiguous landing has neither a token nor
/// voters, and then only the lowest of the pins.
fn release_other_requests(
    context: &mut Context,
    reservations: &mut Reservations,
    requests: &[(VoteCheck, RefusedRequest)],
    outcome: &Outcome,
) {
    let landed = RefusedRequest::from_outcome(outcome);
    let is_attributed = landed.token.is_some() || !outcome.voters.is_empty();
    let is_other = |request: &RefusedRequest| {
        landed.token.is_some() && request.token != landed.token
            || !landed.metadata.is_empty() && request.metadata != landed.metadata
            || landed.pinned_slot.is_some() && request.pinned_slot != landed.pinned_slot
    };
    reservations.release_versions(&mut context.shared.settlements, |check| {
        is_attributed && requests.iter().any(|(own_check, request)| *own_check == check && is_other(request))
    });
}

impl Voting {
    /// Returns the version that a certificate or a peer's report names.
    fn find_landed_check(&self) -> Option<VoteCheck> {
        let certified = self.certificate.map(|certificate| VoteCheck::new(&certificate.version));
        certified.or_else(|| self.exchange.find_reported_check(&self.candidates))
    }

    /// Returns the known claims of that version. They give the charge of a landing that this executor has not built.
    pub(in crate::voting) fn iter_landed_claims(&self) -> impl Iterator<Item = &Claim> {
        let check = self.find_landed_check();
        self.claims.proposals.iter().filter(move |known| Some(known.check) == check).map(|known| &known.claim)
    }

    /// Spends the units of a landing for which this executor has reserved nothing, if it knows of only one claim.
    fn adopt_landed_claim(&self, context: &mut Context, outcome: &Outcome) {
        let ([proposal], Some(_)) = (&self.claims.proposals[..], outcome.get_signature()) else { return };
        let counted = self.records.reservations.get_tally().iter_reservations().map(|row| row.1);
        let mut numbers = counted.chain(self.exchange.iter_reservations().map(|row| row.2));
        if numbers.all(|number| number == proposal.number)
            && let Some(claim) = self.iter_landed_claims().next()
        {
            let expiry_slot = outcome.slot + context.shared.cluster.settings.lifetime_slots;
            context.shared.settlements.adopt_claim(claim, outcome.details.execution.error.is_some(), expiry_slot);
        }
    }

    /// Returns the charged builds with the signature of `outcome`, unless no other known request can have it.
    fn list_rival_requests(&self, outcome: &Outcome) -> Vec<(VoteCheck, RefusedRequest)> {
        let may_have_landed = |candidate: &&Candidate| {
            candidate.get_transaction().is_none_or(|built| Some(&built.signature) == outcome.get_signature())
        };
        let candidates = self.candidates.as_slice().iter().filter(may_have_landed);
        let to_request = |candidate: &Candidate| {
            Some((candidate.find_charged_build()?.1, RefusedRequest::from_request(&candidate.request)))
        };
        if candidates.clone().count() > 1 { candidates.filter_map(to_request).collect() } else { Vec::new() }
    }

    /// Settles the reservations by `outcome`. Returns those that stay undecided while late messages are expected.
    ///
    /// With `awaits_late_claims`, that includes a landing without a known rival claim, because a distant ingress's can still
    /// arrive. A losing claim that is spent instead stays blocked if a start copies it, or a third executor spends its units.
    pub fn settle_reservations(
        &mut self,
        context: &mut Context,
        outcome: &Outcome,
        awaits_late_claims: bool,
    ) -> Option<Box<UndecidedReservations>> {
        if self.records.reservations.is_empty() {
            self.adopt_landed_claim(context, outcome);
            return None;
        }
        for (sender, check, number) in self.exchange.iter_reservations() {
            self.records.reservations.count_peer(&context.shared.cluster.quorums, sender, check, number);
        }
        let landed_check = self.find_landed_check();
        let mut requests = if landed_check.is_some() { Vec::new() } else { self.list_rival_requests(outcome) };
        let reservations = &mut self.records.reservations;
        if let Some(landed_check) = landed_check {
            reservations.release_versions(&mut context.shared.settlements, |check| check != landed_check);
        } else if !outcome.is_provisional {
            release_other_requests(context, reservations, &std::mem::take(&mut requests), outcome);
        }
        let has_rival_claims = !requests.is_empty()
            || awaits_late_claims
            || self.claims.has_higher_claim(&self.records)
            || self.records.reservations.has_ungranted_higher_claim();
        let reservations = &mut self.records.reservations;
        reservations.apply_outcome(&mut context.shared.settlements, outcome, has_rival_claims);
        (!reservations.is_empty()).then(|| {
            let end_us = context.now_us + ATTRIBUTION_TIMEOUT_US;
            let reservations = std::mem::take(reservations);
            Box::new(UndecidedReservations { reservations, requests, end_us, spent_claim_end_us: None })
        })
    }
}
