//! Who issues a claim for a charge, and when. `quorate-spending` has the rules on which safety rests.
//!
//! The ingress sends its claim as soon as it has built the request, so the claim reaches the peers while they build. An
//! executor that has no claim that it can reserve issues another in its turn: the nearest to the ingress first. Near the end
//! of a cap the most central executor is first instead, so that concurrent intents take the rest in one order.

mod batch;
mod settlement;

use quorate_rules::{ClaimNumber, IntentKind};
use quorate_spending::{AccountsLock, Headroom};
use quorate_types::{BuiltTransaction, ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT, RefusalReason};
use quorate_wire::{Claim, Message, Reservation, VoteCheck};
use smallvec::SmallVec;

pub use self::settlement::UndecidedReservations;
use super::candidates::Candidate;
use super::records::Records;
use super::{Voting, relay};
use crate::context::Context;
use crate::retry_budget::Urgency;
use crate::timer::Timer;

/// How much later than its predecessor's claim would arrive an executor issues its own, on links without queues.
const TURN_US: u64 = 4_000;
/// An ingress that responds gets this much longer, or this part of the remaining window if that is less, and twice that under load. A rival claim
/// dissolves a batch, so one for each stall of a busy ingress would turn a backlog into a collapse.
const INGRESS_MARGIN_US: u64 = 40_000;
const REMAINING_TIME_PER_INGRESS_MARGIN: u64 = 6;
/// An intent whose units are not free looks again at this interval.
const POLL_INTERVAL_US: u64 = 5_000;
/// What syncs, a build and the ledger add to the delays of a claim from the central executor.
const LANDING_MARGIN_US: u64 = 20_000;
/// Without contention, the central executor issues a claim only if that gives a grant within this time, or the
/// window has the second to spare.
const MAX_CENTRAL_DELAY_US: u64 = 130_000;
const AMPLE_TIME_US: u64 = 300_000;
/// An intent keeps this many claims, with this many ranges, so that its reservations fit a log record.
const MAX_CLAIM_COUNT: usize = 32;
const MAX_TOTAL_RANGE_COUNT: usize = 4 * Claim::MAX_RANGE_COUNT;

#[derive(Clone)]
struct Proposal {
    check: VoteCheck,
    number: ClaimNumber,
    claim: Claim,
    /// `None` until this executor has tried to reserve it.
    is_reserved: Option<bool>,
}

/// A version with a charge and without a known grant.
#[derive(Clone, Copy)]
struct Wait {
    check: VoteCheck,
    /// The time of the build, or of this executor's last reservation or retry.
    since_us: u64,
    has_counted_demand: bool,
    is_blocked: bool,
}

/// A version that this executor has built.
#[derive(Clone, Copy)]
struct Build<'a> {
    check: VoteCheck,
    transaction: &'a BuiltTransaction,
    ingress: ExecutorIndex,
}

enum Step {
    /// Nothing is due before this monotonic time.
    Wait(u64),
    Refuse,
}

#[derive(Clone, Default)]
pub struct Claims {
    proposals: SmallVec<[Proposal; 1]>,
    waits: SmallVec<[Wait; 1]>,
    /// The executors that have issued a claim, or have said that they cannot.
    passed: ExecutorSet,
    is_scarce: bool,
    is_shortage_reported: bool,
    /// A claim has overlapped while a cap was past its half. Other overlaps come from a backlog or a fault.
    has_overlapped_near_cap: bool,
}

impl Claims {
    /// Returns whether the claim is new.
    fn add_proposal(&mut self, check: VoteCheck, claim: &Claim) -> bool {
        let number = claim.number;
        let range_count: usize = self.proposals.iter().map(|known| known.claim.ranges.len()).sum();
        let is_new = self.proposals.len() < MAX_CLAIM_COUNT
            && range_count + claim.ranges.len() <= MAX_TOTAL_RANGE_COUNT
            && !self.proposals.iter().any(|known| (known.check, known.number) == (check, number));
        if is_new {
            self.proposals.push(Proposal { check, number, claim: claim.clone(), is_reserved: None });
        }
        is_new
    }

    /// Reserves the new claims of `build`, and with `is_retry` those that overlapped before. Returns whether it has.
    fn reserve_proposals(
        &mut self,
        lock: &mut AccountsLock,
        records: &mut Records,
        build: Build,
        is_retry: bool,
    ) -> bool {
        let Build { check, transaction, .. } = build;
        let is_due = |proposal: &&mut Proposal| {
            proposal.check == check
                && proposal.is_reserved.is_none_or(|is_reserved| !is_reserved && is_retry)
                && proposal.claim.covers_charge(&transaction.charge)
        };
        let mut has_reserved = false;
        for proposal in self.proposals.iter_mut().filter(is_due) {
            let (signature_head, expiry_slot) = ((&transaction.signature).into(), transaction.expiry_slot);
            let reservation = Reservation { check, signature_head, expiry_slot, claim: proposal.claim.clone() };
            let is_reserved = records.reservations.try_reserve(lock.get_accounts(), reservation, proposal.number);
            // Only a lack of units counts as a decline.
            if !is_reserved && !lock.get_accounts().may_reserve_charge(&transaction.charge, expiry_slot) {
                break;
            }
            self.has_overlapped_near_cap |= !is_reserved && lock.get_accounts().is_past_half(&transaction.charge);
            (proposal.is_reserved, has_reserved) = (Some(is_reserved), has_reserved || is_reserved);
        }
        has_reserved
    }

    /// Issues, reserves and sends a claim that reuses the units of those that this executor could not reserve. Returns
    /// whether it has.
    fn issue_claim(
        &mut self,
        context: &mut Context,
        lock: &mut AccountsLock,
        records: &mut Records,
        build: Build,
    ) -> bool {
        let attempt =
            self.proposals.iter().map(|known| known.number.get_attempt().saturating_add(1)).max().unwrap_or(0);
        let earlier =
            self.proposals.iter().filter(|known| known.check != build.check || known.is_reserved != Some(true));
        let earlier = earlier.map(|known| &known.claim);
        let claim = lock.get_accounts().issue_claim(&build.transaction.charge, attempt, earlier, &records.reservations);
        let Some(claim) = claim.filter(|claim| self.add_proposal(build.check, claim)) else { return false };
        let (terms, check) = (context.header.get_terms(), build.check);
        context.broadcast_message(Message::Claim { terms, check, claim: Box::new(claim), is_issuer: true });
        self.reserve_proposals(lock, records, build, false)
    }

    /// Tells the peers that the next in turn must issue a claim, or with `is_scarce` the central executor.
    fn pass_turn(&mut self, context: &mut Context, is_scarce: bool) {
        let own_index = context.shared.cluster.get_own_index();
        if if is_scarce { !self.is_scarce } else { !self.passed.contains(own_index) } {
            self.handle_pass(own_index, is_scarce);
            context.broadcast_message(Message::NoClaim { terms: context.header.get_terms(), is_scarce });
        }
    }

    fn handle_pass(&mut self, sender: ExecutorIndex, is_scarce: bool) {
        if is_scarce { self.is_scarce = true } else { self.passed.insert(sender) }
    }

    /// Returns how long after `since_us` this executor's turn is. It is zero for the first.
    fn compute_turn_us(&self, context: &Context, records: &Records, build: Build, since_us: u64) -> u64 {
        let (cluster, view) = (&context.shared.cluster, &context.shared.view);
        let (own_index, ingress) = (cluster.get_own_index(), build.ingress);
        let (mut holders, mut turn_count) = (ExecutorSet::EMPTY, 0);
        for (_, number, authors) in
            records.reservations.get_tally().iter_reservations().filter(|row| row.0 == build.check)
        {
            // The claim may have been overtaken by a vote for it.
            turn_count |= usize::from(!self.proposals.iter().any(|known| known.number == number));
            holders |= authors;
        }
        let impaired = find_impaired_peers(context);
        let origin = if self.is_scarce { cluster.find_central_executor(impaired | self.passed) } else { ingress };
        let absent =
            (impaired - ExecutorSet::from_index(origin)) | self.passed | holders | records.get_tally().get_closed();
        let get_order = |index| (cluster.get_delay_us(origin, index), index);
        let earlier = (cluster.peers - absent).filter(|peer| get_order(peer) < get_order(own_index));
        let compute_detour_us = |peer| {
            let backlog_us = if view.slow.contains(peer) { 0 } else { context.compute_queue_margin_us() };
            (cluster.get_delay_us(ingress, peer) + cluster.get_delay_us(peer, own_index) + backlog_us)
                .saturating_sub(cluster.get_delay_us(ingress, own_index))
        };
        let awaits_ingress = !self.is_scarce && (earlier - (impaired - view.slow)).contains(ingress);
        let remaining_us = if awaits_ingress { context.get_deadline_us().saturating_sub(since_us) } else { 0 };
        earlier.iter().map(compute_detour_us).max().unwrap_or(0)
            + (earlier.len() + turn_count) as u64 * TURN_US
            + match view.load_backlog_us {
                Some(_) => (2 * INGRESS_MARGIN_US).min(2 * remaining_us / REMAINING_TIME_PER_INGRESS_MARGIN),
                None => INGRESS_MARGIN_US.min(remaining_us / REMAINING_TIME_PER_INGRESS_MARGIN),
            }
    }

    /// Takes the next step toward a reservation for `build`, which has none.
    fn acquire_reservation(
        &mut self,
        context: &mut Context,
        lock: &mut AccountsLock,
        records: &mut Records,
        (build, wait): (Build, &mut Wait),
    ) -> Step {
        let (now_us, BuiltTransaction { charge, expiry_slot, .. }) = (context.now_us, build.transaction);
        // A long window outlasts the bytes.
        if self.is_shortage_reported && context.shared.coverage.followed_slot >= *expiry_slot {
            return Step::Refuse;
        }
        let turn_us = self.compute_turn_us(context, records, build, wait.since_us);
        if now_us < wait.since_us + turn_us {
            if self.is_scarce {
                lock.get_accounts().record_contention(charge, now_us);
            }
            // A release or a suspicion may end the wait earlier.
            let is_polling = self.is_scarce || self.proposals.iter().any(|known| known.is_reserved == Some(false));
            let due_us = (wait.since_us + turn_us).min(if is_polling { now_us + POLL_INTERVAL_US } else { u64::MAX });
            return if lock.get_accounts().is_spent(charge) { Step::Refuse } else { Step::Wait(due_us) };
        }
        let is_new = !std::mem::replace(&mut wait.has_counted_demand, true);
        let headroom = lock.get_accounts().assess_headroom(charge, *expiry_slot, &records.reservations, is_new);
        let (was_scarce, mut issue_us) = (self.is_scarce, now_us);
        match headroom {
            Headroom::Ample => {}
            Headroom::Spent => return Step::Refuse,
            Headroom::Unchecked => self.pass_turn(context, false),
            Headroom::Large | Headroom::Scarce | Headroom::Contended | Headroom::Reserved => {
                let (path, contended_us) =
                    (CentralPath::new(context), lock.get_accounts().record_contention(charge, now_us));
                let last_us = context.get_deadline_us().saturating_sub(path.grant_us.saturating_add(LANDING_MARGIN_US));
                let is_fast = headroom > Headroom::Scarce
                    || last_us >= now_us + AMPLE_TIME_US
                    || headroom == Headroom::Scarce && path.own_delay_us + path.grant_us <= MAX_CENTRAL_DELAY_US;
                if is_fast && now_us + path.own_delay_us <= last_us {
                    self.pass_turn(context, true);
                }
                // The claims that the peers have issued before they heard of the contention must arrive first.
                if headroom == Headroom::Contended
                    && records.reservations.get_tally().iter_reservations().all(|row| row.0 != build.check)
                {
                    let quiet_us = contended_us + path.own_delay_us + path.max_delay_us + TURN_US;
                    issue_us = quiet_us.min(last_us) + path.own_delay_us + turn_us.min(2 * TURN_US);
                }
            }
        }
        let was_blocked = std::mem::replace(&mut wait.is_blocked, headroom == Headroom::Reserved);
        if headroom > Headroom::Contended {
            return Step::Wait(now_us + POLL_INTERVAL_US);
        }
        // All executors see a release at about the same time, so the turns start again.
        if was_blocked || self.is_scarce != was_scarce {
            wait.since_us = now_us;
            if self.compute_turn_us(context, records, build, wait.since_us) > 0 {
                return Step::Wait(now_us + TURN_US);
            }
        }
        if now_us < issue_us {
            return Step::Wait(issue_us.min(now_us + POLL_INTERVAL_US));
        }
        if self.issue_claim(context, lock, records, build) {
            wait.since_us = now_us;
            return Step::Wait(now_us + context.compute_reply_timeout_us());
        }
        self.pass_turn(context, false);
        if lock.get_accounts().is_past_half(charge) {
            self.report_shortage(context, lock, build);
        }
        Step::Wait(now_us + POLL_INTERVAL_US)
    }

    /// Repeats the exchange for a version whose reservations have not given a grant in time.
    fn retry_grant(&mut self, context: &mut Context, lock: &mut AccountsLock, records: &mut Records, build: Build) {
        if self.proposals.iter().any(|known| known.check == build.check && known.is_reserved == Some(false)) {
            self.issue_claim(context, lock, records, build);
        }
        let receivers = context.get_reachable_peers();
        if context.try_take_tokens(2 * receivers.len(), Urgency::High) {
            records.send_claims(context, receivers);
            records.send_reservations(context, receivers, context.shared.cluster.members);
            context.send_message(receivers, Message::PrefixQuery { prefix: context.header.key.to_prefix() });
        }
    }

    fn report_shortage(&mut self, context: &mut Context, lock: &mut AccountsLock, build: Build) {
        if !std::mem::replace(&mut self.is_shortage_reported, true) {
            let detail = lock.get_accounts().describe_shortage(&build.transaction.charge);
            context.effects.exceeded_caps.push((context.header.key, detail));
        }
    }

    fn advance_build(
        &mut self,
        context: &mut Context,
        lock: &mut AccountsLock,
        records: &mut Records,
        (build, has_certificate): (Build, bool),
    ) -> Step {
        let (check, now_us) = (build.check, context.now_us);
        let index = self.waits.iter().position(|wait| wait.check == check).unwrap_or(self.waits.len());
        if index == self.waits.len() {
            self.waits.push(Wait { check, since_us: now_us, has_counted_demand: false, is_blocked: false });
        }
        let (mut wait, is_retry) = (self.waits[index], context.header.timers.has_expired(Timer::Claim, now_us));
        if context.header.batch.is_some() && records.reservations.is_empty() {
            let step = self.acquire_batch_reservation(context, lock, records, (build, &mut wait));
            self.waits[index] = wait;
            return step;
        }
        if self.reserve_proposals(lock, records, build, is_retry) {
            (wait.since_us, wait.is_blocked) = (now_us, false);
        }
        let step = if records.reservations.iter_own_claims(check).next().is_none() {
            self.acquire_reservation(context, lock, records, (build, &mut wait))
        } else if has_certificate || self.proposals.iter().filter(|known| known.check == check).count() > 1 {
            // With one claim, the votes carry its reservations, and their retries suffice.
            if now_us >= wait.since_us + context.compute_reply_timeout_us() {
                wait.since_us = now_us;
                self.retry_grant(context, lock, records, build);
            }
            Step::Wait(wait.since_us + context.compute_reply_timeout_us())
        } else {
            Step::Wait(u64::MAX)
        };
        if wait.is_blocked || matches!(step, Step::Refuse) {
            self.report_shortage(context, lock, build);
        }
        self.waits[index] = wait;
        step
    }

    /// Returns whether a claim is known that could supersede one of this executor's reservations.
    fn has_higher_claim(&self, records: &Records) -> bool {
        let reserved = records.reservations.get_tally().iter_reservations().map(|(check, number, _)| (check, number));
        let mut known = self.proposals.iter().map(|known| (known.check, known.number)).chain(reserved);
        known.any(|(check, number)| records.reservations.iter_own_claims(check).any(|(own, _)| own < number))
    }
}

fn find_impaired_peers(context: &Context) -> ExecutorSet {
    let (cluster, view) = (&context.shared.cluster, &context.shared.view);
    // If a quorum builds other bytes, the fault is this executor's.
    let divergent = Some(context.get_proven_divergent_peers()).filter(|peers| peers.len() < cluster.get_quorum_size());
    (view.suspected | view.lagging | context.find_isolated_peers() | divergent.unwrap_or_default()) & cluster.peers
}

/// The delays of a claim that the most central healthy executor issues.
struct CentralPath {
    /// From this executor to the central one.
    own_delay_us: u64,
    /// From the most distant healthy executor to the central one.
    max_delay_us: u64,
    /// From there to the first grant.
    grant_us: u64,
}

impl CentralPath {
    fn new(context: &Context) -> Self {
        let (cluster, impaired) = (&context.shared.cluster, find_impaired_peers(context));
        let (central, healthy) = (cluster.find_central_executor(impaired), cluster.members - impaired);
        let find_grant_us = |holder| {
            let to_arrival_us = |voter| cluster.get_delay_us(central, voter) + cluster.get_delay_us(voter, holder);
            let mut arrivals_us: SmallVec<[u64; MAX_EXECUTOR_COUNT]> = healthy.iter().map(to_arrival_us).collect();
            arrivals_us.sort_unstable();
            arrivals_us.get(cluster.get_quorum_size() - 1).copied()
        };
        Self {
            own_delay_us: cluster.get_delay_us(cluster.get_own_index(), central),
            max_delay_us: healthy.iter().map(|index| cluster.get_delay_us(index, central)).max().unwrap_or(0),
            grant_us: healthy.iter().filter_map(find_grant_us).min().unwrap_or(cluster.max_round_trip_us),
        }
    }
}

impl Voting {
    /// With `is_issuer`, `sender` has issued the claim, rather than passed it on.
    pub fn handle_claim(
        &mut self,
        context: &mut Context,
        (sender, is_issuer): (ExecutorIndex, bool),
        check: VoteCheck,
        claim: Box<Claim>,
    ) {
        if is_issuer {
            self.claims.passed.insert(sender);
        }
        if !self.claims.add_proposal(check, &claim) {
            return;
        }
        context.queries.get_spending().record_peer_claim();
        context.shared.settlements.avoid_claim(&claim);
        let receivers = if is_issuer { relay::find_relay_receivers(context, sender) } else { ExecutorSet::EMPTY };
        if !receivers.is_empty() {
            let terms = context.header.get_terms();
            context.send_message(receivers, Message::Claim { terms, check, claim, is_issuer: false });
        }
    }

    pub fn handle_passed_turn(&mut self, sender: ExecutorIndex, is_scarce: bool) {
        self.claims.handle_pass(sender, is_scarce);
    }

    /// Reserves and issues the claims that are due. It precedes the intent's other steps.
    pub fn advance_claims(&mut self, context: &mut Context, lock: &mut AccountsLock) {
        for (sender, check, number) in self.exchange.iter_reservations() {
            self.records.reservations.count_peer(&context.shared.cluster.quorums, sender, check, number);
        }
        self.records.reservations.release_superseded(&mut context.shared.settlements);
        let own_index = context.shared.cluster.get_own_index();
        if !context.is_open() || self.records.get_tally().get_closed().contains(own_index) {
            return context.header.timers.stop(Timer::Claim);
        }
        let is_built = self.candidates.as_slice().iter().any(|candidate| candidate.get_transaction().is_some());
        for proposal in self.claims.proposals.iter().filter(|proposal| is_built && proposal.is_reserved.is_none()) {
            if context.header.batch.as_deref().is_some_and(batch::has_unknown_cap) && context.try_dissolve_batch() {
                return;
            }
            self.candidates.adopt_caps(proposal.check, &proposal.claim);
        }
        let (mut due_us, mut refused_hashes) = (u64::MAX, SmallVec::<[_; 1]>::new());
        for candidate in self.candidates.as_slice().iter().filter(|candidate| candidate.is_shared) {
            let is_first = candidate.sender == own_index || !self.claims.passed.is_empty();
            if candidate.is_awaiting_slot() && is_first && self.claims.proposals.is_empty() {
                self.claims.pass_turn(context, false);
            }
            let Some((transaction, check)) = candidate.find_charged_build() else { continue };
            let (build, certificate) = (Build { check, transaction, ingress: candidate.sender }, self.certificate);
            let step = if context.header.kind == IntentKind::DryRun {
                if !self.records.has_own_record() && !lock.get_accounts().has_room(&transaction.charge) {
                    self.claims.report_shortage(context, lock, build);
                    refused_hashes.push(candidate.request_hash);
                }
                continue;
            } else if self.records.reservations.get_tally().find_grant(check).is_some()
                || certificate.is_some_and(|certificate| VoteCheck::new(&certificate.version) != check)
            {
                continue;
            } else {
                self.claims.advance_build(context, lock, &mut self.records, (build, certificate.is_some()))
            };
            match step {
                Step::Wait(time_us) => due_us = due_us.min(time_us),
                Step::Refuse if certificate.is_none() => refused_hashes.push(candidate.request_hash),
                Step::Refuse => {}
            }
        }
        context.header.timers.set(Timer::Claim, due_us);
        refused_hashes
            .into_iter()
            .for_each(|hash| self.candidates.refuse_request(hash, RefusalReason::PeriodLimitExceeded));
    }

    /// Returns whether the caps permit a vote for the version `check`.
    pub(super) fn may_vote(&self, context: &Context, check: VoteCheck) -> bool {
        context.header.kind == IntentKind::DryRun
            || self.records.reservations.iter_own_claims(check).next().is_some()
            || self.records.reservations.get_tally().find_grant(check).is_some()
            || self.candidates.find_by_check(check).is_some_and(|candidate| candidate.find_charged_build().is_none())
    }

    /// Returns whether the certificate lacks a grant. The intent's claims are then advanced again.
    pub(super) fn poll_missing_grant(&mut self, context: &mut Context) -> bool {
        let Some(check) = self.certificate.map(|certificate| VoteCheck::new(&certificate.version)) else {
            return false;
        };
        let (candidate, tally) = (self.candidates.find_by_check(check), self.records.reservations.get_tally());
        // A voter's reservation shows a cap that this executor's document lacks.
        let is_charged = |candidate: &Candidate| {
            candidate.find_charged_build().is_some() || tally.iter_reservations().any(|row| row.0 == check)
        };
        if !candidate.is_some_and(is_charged) || tally.find_grant(check).is_some() {
            return false;
        }
        self.submission.skip_turns(context.now_us);
        if context.header.timers.is_stopped(Timer::Claim) {
            context.header.timers.set(Timer::Claim, context.now_us + context.compute_reply_timeout_us());
        }
        true
    }

    /// Returns whether this executor or a voter has a cap.
    pub(super) fn may_need_grant(&self, context: &Context) -> bool {
        context.queries.get_spending().has_had_caps()
            || self.records.reservations.get_tally().iter_reservations().next().is_some()
    }

    /// Logs the reservations that no vote has taken along, if a grant may need them.
    pub(super) fn log_further_reservations(&mut self, context: &mut Context) {
        let tally = self.records.reservations.get_tally();
        let lacks_grant = |reservation: &Reservation| tally.find_grant(reservation.check).is_none();
        if self.records.has_unlogged_reservations()
            && (self.records.has_own_record() || self.certificate.is_some())
            && self.records.reservations.iter().any(lacks_grant)
        {
            self.records.log_reservations(context, &self.candidates);
        }
    }

    /// Returns the reason for a refusal if the caps have kept the intent from a grant.
    pub(super) fn find_cap_reason(&self) -> Option<RefusalReason> {
        let (claims, tally) = (&self.claims, self.records.reservations.get_tally());
        if tally.iter_reservations().any(|(check, ..)| tally.find_grant(check).is_some()) {
            // The wait for the units, or for their order near the cap, has left no time for a transmission.
            let has_waited = claims.is_shortage_reported || claims.is_scarce || claims.has_overlapped_near_cap;
            let is_unsent = has_waited && !self.submission.knows_transmission();
            return is_unsent.then_some(RefusalReason::PeriodLimitExceeded);
        }
        let is_short = claims.is_shortage_reported || claims.has_overlapped_near_cap;
        // Without a grant, the ledger has not seen the certified bytes.
        let is_unsent = self.certificate.is_some() && !claims.proposals.is_empty();
        is_short.then_some(RefusalReason::PeriodLimitExceeded).or(is_unsent.then_some(RefusalReason::QuorumTimeout))
    }
}
