//! The members of a batch: intents that share the state of the first, the *representative*.
//!
//! The representative runs the same code as any intent, and its [context](crate::context::Context) repeats each effect for the
//! other members, with their values in place of its own. `quorate-rules` says which input a batch may take, and
//! `journal/batch-path.md` has the measurements.

use quorate_rules::{CertifiedTransaction, ClaimNumber, MemberBinding, MemberSet, RefusedRequest, Version};
use quorate_types::{IntentKey, KeyPrefix, Outcome};
use quorate_wire::{
    BatchMessage, Claim, IntentTerms, LogRecord, Message, RequestSummary, Reservation, TieBreaker, VoteCheck,
};

use crate::candidate::Candidate;
use crate::event::Event;

/// This many further members of a batch cost about as much as a single intent.
const MEMBERS_PER_COST_UNIT: usize = 6;

/// Returns the CPU time of a step for `member_count` intents with one state, in steps of a single intent.
pub fn estimate_step_cost(member_count: usize) -> usize {
    1 + member_count / MEMBERS_PER_COST_UNIT
}

/// What a message is compared with. It is apart from the rest, so that a vote reads few cache lines.
#[derive(Clone, Copy)]
pub(super) struct MemberName {
    pub key: IntentKey,
    pub binding: MemberBinding<VoteCheck>,
    /// The outcome store has yet to answer for the member. No member takes a step until it has for all.
    pub awaits_lookup: bool,
}

/// A member without an outcome.
#[derive(Clone)]
pub(super) struct OpenMember {
    /// Only its request and its build count. The representative's candidate has the state.
    pub candidate: Candidate,
    pub claim: Option<Claim>,
    /// The version that a peer's record has named before this executor's build.
    pub recorded_version: Option<Box<Version>>,
}

pub(super) struct FinishedMember {
    pub outcome: Outcome,
    pub own_version: Option<Version>,
}

/// What a copy of the representative's state needs in order to become that of another member without an outcome.
#[expect(clippy::large_enum_variant, reason = "it is only an argument")]
pub(super) enum MemberValues {
    Open(OpenMember),
    Closing(RefusedRequest),
}

impl MemberValues {
    pub fn to_refused_request(&self) -> RefusedRequest {
        match self {
            Self::Open(member) => RefusedRequest::from_request(&member.candidate.request),
            Self::Closing(request) => request.clone(),
        }
    }
}

/// Each list has the representative at position 0. Only one of `open`, `closing` and `finished` has members.
pub(super) struct Batch {
    pub names: Vec<MemberName>,
    pub open: Vec<OpenMember>,
    /// The members that only a peer's close or proposal has named. This executor has no request for them.
    pub closing: Vec<RefusedRequest>,
    /// The members had expired when the batch began. They can differ in their pins, so they never vote together.
    pub has_expired_start: bool,
    pub finished: Vec<FinishedMember>,
    /// What a block shows of each member, between its arrival and the members' outcomes.
    pub landings: Vec<Outcome>,
}

impl OpenMember {
    /// Returns this member's counterpart of the representative's reservation, if it has a claim and a build.
    pub fn create_reservation(&self) -> Option<Reservation> {
        let ((built, check), claim) = (self.candidate.find_charged_build()?, self.claim.clone()?);
        Some(Reservation { check, signature_head: (&built.signature).into(), expiry_slot: built.expiry_slot, claim })
    }

    /// Returns this member's counterpart of the version in the representative's records.
    pub fn find_version(&self) -> Option<Version> {
        self.recorded_version.as_deref().copied().or_else(|| self.candidate.get_version())
    }

    fn get_version(&self) -> Version {
        self.find_version().expect("the members of a batch get their versions together")
    }
}

impl MemberName {
    fn replace_claims(&self, claims: &mut [(VoteCheck, ClaimNumber)]) {
        claims.fill_with(|| (self.get_check(), self.binding.claim.expect("the members of a batch are bound together")));
    }

    pub fn get_check(&self) -> VoteCheck {
        self.binding.version.expect("the members of a batch are bound together")
    }
}

impl Batch {
    pub fn with_capacity(member_count: usize) -> Self {
        let (names, open) = (Vec::with_capacity(member_count), Vec::with_capacity(member_count));
        Self { names, open, closing: Vec::new(), has_expired_start: false, finished: Vec::new(), landings: Vec::new() }
    }

    pub fn is_finished(&self) -> bool {
        !self.finished.is_empty()
    }

    pub fn copy_member(&self, position: usize) -> MemberValues {
        let open = self.open.get(position).cloned().map(MemberValues::Open);
        open.unwrap_or_else(|| MemberValues::Closing(self.closing[position].clone()))
    }

    pub fn take_members(&mut self) -> impl Iterator<Item = MemberValues> + use<> {
        let open = std::mem::take(&mut self.open).into_iter().map(MemberValues::Open);
        open.chain(std::mem::take(&mut self.closing).into_iter().map(MemberValues::Closing))
    }

    /// Returns the one request that the shared state's refusal may name for the member at `position`.
    pub fn get_refused_request(&self, position: usize) -> RefusedRequest {
        let open = self.open.get(position).map(|member| RefusedRequest::from_request(&member.candidate.request));
        let finished = || self.finished.get(position).map(|member| RefusedRequest::from_outcome(&member.outcome));
        open.or_else(finished).unwrap_or_else(|| self.closing[position].clone())
    }

    /// Compares `request` with [`Self::get_refused_request`], whose copy would update a shared reference count.
    pub fn has_refused_request(&self, position: usize, request: &RefusedRequest) -> bool {
        match self.open.get(position).map(|member| &member.candidate.request) {
            Some(own) => {
                (Some(own.pinned_slot), own.token, &own.metadata)
                    == (request.pinned_slot, request.token, &request.metadata)
            }
            None if self.is_finished() => *request == self.get_refused_request(position),
            None => *request == self.closing[position],
        }
    }

    /// Returns the terms of the member at `position`, given the representative's.
    pub fn get_terms(&self, position: usize, first: IntentTerms) -> IntentTerms {
        let deadline_ms = self.open.get(position).map(|member| member.candidate.request.deadline_ms);
        IntentTerms { key: self.names[position].key, deadline_ms: deadline_ms.unwrap_or(first.deadline_ms), ..first }
    }

    pub fn awaits_lookup(&self) -> bool {
        self.names.iter().any(|name| name.awaits_lookup)
    }

    pub fn list_awaited_lookups(&self) -> MemberSet {
        let mut members = MemberSet::default();
        (0..self.names.len()).filter(|&at| self.names[at].awaits_lookup).for_each(|at| members.insert(at));
        members
    }

    pub fn has_prefix(&self, prefix: KeyPrefix) -> bool {
        self.names.iter().any(|name| name.key.to_prefix() == prefix)
    }

    pub fn add_closing_member(&mut self, key: IntentKey, request: RefusedRequest) {
        self.names.push(MemberName { key, binding: MemberBinding::UNBOUND, awaits_lookup: false });
        self.closing.push(request);
        self.has_expired_start = true;
    }

    pub fn has_key(&self, key: IntentKey) -> bool {
        self.names.iter().any(|name| name.key == key)
    }

    pub fn add_member(&mut self, candidate: Candidate, awaits_lookup: bool) {
        self.names.push(MemberName { key: candidate.request.key, binding: MemberBinding::UNBOUND, awaits_lookup });
        self.open.push(OpenMember { candidate, claim: None, recorded_version: None });
    }

    pub fn extract_members(&mut self, moved: MemberSet) -> Self {
        Self {
            names: moved.extract_elements(&mut self.names),
            open: moved.extract_elements(&mut self.open),
            closing: moved.extract_elements(&mut self.closing),
            has_expired_start: self.has_expired_start,
            finished: moved.extract_elements(&mut self.finished),
            landings: moved.extract_elements(&mut self.landings),
        }
    }

    pub fn iter_deadlines_ms(&self) -> impl Iterator<Item = u64> {
        self.open.iter().map(|member| member.candidate.request.deadline_ms)
    }

    /// Appends the other members' counterparts of the representative's `event`.
    pub fn repeat_event(&self, event: Event, events: &mut Vec<(IntentKey, Event)>) {
        events.extend(self.names.iter().enumerate().skip(1).map(|(position, name)| {
            let mut event = event;
            match &mut event {
                Event::RequestReceived { request_hash, deadline_ms, .. } => {
                    let candidate = &self.open[position].candidate;
                    (*request_hash, *deadline_ms) = (candidate.request_hash, candidate.request.deadline_ms);
                }
                Event::VoteCounted { request_hash, digest, .. } => {
                    Version { request_hash: *request_hash, digest: *digest, .. } = self.open[position].get_version();
                }
                _ => {}
            }
            (name.key, event)
        }));
    }

    /// Does the same for the log record of an open batch.
    pub fn repeat_log_record(&self, record: &LogRecord, records: &mut Vec<LogRecord>) {
        let LogRecord::Intent { terms, record, requests, refusal, reservations } = record else {
            panic!("a batch has written a record that only one intent can have: record={record:?}");
        };
        records.extend((1..self.names.len()).map(|position| {
            let (member, mut record, mut refusal) = (self.open.get(position), record.clone(), refusal.clone());
            let candidate = member.map(|member| &member.candidate);
            member.and_then(OpenMember::find_version).into_iter().for_each(|version| record.replace_version(version));
            refusal.iter_mut().for_each(|state| state.replace_member(&self.get_refused_request(position)));
            let to_summary =
                |candidate: &Candidate| RequestSummary { vote: requests[0].vote, ..candidate.to_summary() };
            LogRecord::Intent {
                terms: self.get_terms(position, *terms),
                record,
                requests: candidate.map(to_summary).into_iter().collect(),
                refusal,
                reservations: reservations.iter().filter_map(|_| member?.create_reservation()).collect(),
            }
        }));
    }

    /// Does the same for certified bytes.
    pub fn repeat_transaction(&self, first: &CertifiedTransaction, transactions: &mut Vec<CertifiedTransaction>) {
        transactions.extend(self.open[1..].iter().map(|OpenMember { candidate, .. }| {
            let built = candidate.get_transaction().expect("the members of a batch are built together");
            first.repeat_for_member(&candidate.request, built)
        }));
    }

    /// Returns the representative's `message` for all members, if it has an abbreviation.
    pub fn abbreviate_message(&self, message: &Message, tie_breaker: TieBreaker) -> Option<BatchMessage> {
        let (names, deadline_ms) = (self.names.iter(), || self.iter_deadlines_ms().max().unwrap_or(0));
        Some(match *message {
            Message::Request { is_ingress, .. } => {
                let members = self.open.iter().map(|member| member.candidate.request.clone()).collect();
                BatchMessage::Requests { is_ingress, tie_breaker, members }
            }
            Message::CompactVote { round, follows_skips, excluded, claim, .. } => BatchMessage::CompactVotes {
                round,
                follows_skips,
                excluded,
                members: names.map(|name| (name.key.to_prefix(), name.get_check())).collect(),
                claim,
            },
            Message::CompactOutcome { report, .. } => {
                let to_member = |(name, finished): (&MemberName, &FinishedMember)| {
                    let version = finished.own_version.expect("only a member with a build reports its landing");
                    (name.key.to_prefix(), name.get_check(), version.request_hash.into())
                };
                BatchMessage::CompactOutcomes { report, members: names.zip(&self.finished).map(to_member).collect() }
            }
            Message::SendNotice { .. } => {
                BatchMessage::SendNotices { members: names.map(|name| name.key.to_prefix()).collect() }
            }
            Message::OutcomeAcknowledgement { .. } => {
                BatchMessage::OutcomeAcknowledgements { members: names.map(|name| name.key.into()).collect() }
            }
            Message::Claim { terms, is_issuer, .. } => {
                let to_member = |(name, member): (&MemberName, &OpenMember)| {
                    (name.key, name.get_check(), member.claim.clone().expect("the members get their claims together"))
                };
                let members = names.zip(&self.open).map(to_member).collect();
                BatchMessage::Claims { kind: terms.kind, deadline_ms: deadline_ms(), is_issuer, members }
            }
            Message::NoClaim { terms, is_scarce } => {
                let members = names.map(|name| name.key).collect();
                BatchMessage::NoClaims { kind: terms.kind, deadline_ms: deadline_ms(), is_scarce, members }
            }
            Message::Query { needs_records, is_ingress, query_id, .. } => BatchMessage::Queries {
                needs_records,
                is_ingress,
                query_id,
                members: names.map(|name| name.key).collect(),
            },
            Message::Record { terms, author, ref record, ref claims }
                if self.open.first()?.find_version().is_some() =>
            {
                let members = names.zip(&self.open).map(|(name, member)| (name.key, member.get_version())).collect();
                let (record, claim) = (record.clone(), claims.first().map(|&(_, number)| number));
                BatchMessage::Records { kind: terms.kind, deadline_ms: deadline_ms(), author, record, claim, members }
            }
            Message::Reservations { author, ref claims, .. } => {
                let members = names.map(|name| (name.key, name.get_check())).collect();
                BatchMessage::Reservations { author, claim: claims[0].1, members }
            }
            _ => return None,
        })
    }

    /// Returns one member's counterpart of a `message` that has no abbreviation.
    pub fn repeat_message(&self, message: &Message, position: usize) -> Message {
        let (mut message, name) = (message.clone(), self.names[position]);
        match &mut message {
            // It has no vote.
            Message::Record { terms, claims, .. } => {
                name.replace_claims(claims);
                *terms = self.get_terms(position, *terms);
            }
            Message::Outcome { outcome, .. } => **outcome = self.finished[position].outcome.clone(),
            Message::AcknowledgementRequest { key } => *key = name.key,
            Message::PrefixQuery { prefix } => *prefix = name.key.to_prefix(),
            Message::Request { .. }
            | Message::CompactVote { .. }
            | Message::CompactOutcome { .. }
            | Message::SendNotice { .. }
            | Message::OutcomeAcknowledgement { .. }
            | Message::Claim { .. }
            | Message::NoClaim { .. }
            | Message::Query { .. }
            | Message::Reservations { .. }
            | Message::Batch(_) => unreachable!("it has an abbreviation: message={message:?}"),
            Message::NoRecord { .. }
            | Message::Close { .. }
            | Message::Proposal { .. }
            | Message::SpentClaim { .. } => {
                panic!("a batch has sent a message that only one intent can have: message={message:?}")
            }
        }
        message
    }
}
