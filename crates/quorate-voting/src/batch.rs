//! The members of a batch: intents that share the state of the first, the *representative*.
//!
//! The representative runs the same code as any intent, and its [context](crate::context::Context) repeats each effect for the
//! other members, with their values in place of its own. `quorate-rules` says which input a batch may take, and
//! `journal/batch-path.md` has the measurements.

use quorate_rules::{CertifiedTransaction, ClaimNumber, MemberBinding, MemberSet, Version};
use quorate_types::{IntentKey, Outcome};
use quorate_wire::{
    BatchMessage, Claim, IntentTerms, LogRecord, Message, RequestSummary, Reservation, TieBreaker, VoteCheck,
};

use crate::candidate::Candidate;
use crate::event::Event;

/// What a message is compared with. It is apart from the rest, so that a vote reads few cache lines.
#[derive(Clone, Copy)]
pub(super) struct MemberName {
    pub key: IntentKey,
    pub binding: MemberBinding<VoteCheck>,
}

/// A member without an outcome.
#[derive(Clone)]
pub(super) struct OpenMember {
    /// Only its request and its build count. The representative's candidate has the state.
    pub candidate: Candidate,
    pub claim: Option<Claim>,
}

pub(super) struct FinishedMember {
    pub outcome: Outcome,
    pub own_version: Option<Version>,
}

/// Each list has the representative at position 0. One of `open` and `finished` is empty.
pub(super) struct Batch {
    pub names: Vec<MemberName>,
    pub open: Vec<OpenMember>,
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

    fn get_version(&self) -> Version {
        self.candidate.get_version().expect("the members of a batch are built together")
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
        Self { names, open, finished: Vec::new(), landings: Vec::new() }
    }

    pub fn is_finished(&self) -> bool {
        self.open.is_empty()
    }

    pub fn has_key(&self, key: IntentKey) -> bool {
        self.names.iter().any(|name| name.key == key)
    }

    pub fn add_member(&mut self, candidate: Candidate) {
        self.names.push(MemberName { key: candidate.request.key, binding: MemberBinding::UNBOUND });
        self.open.push(OpenMember { candidate, claim: None });
    }

    pub fn extract_members(&mut self, moved: MemberSet) -> Self {
        Self {
            names: moved.extract_elements(&mut self.names),
            open: moved.extract_elements(&mut self.open),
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
        let LogRecord::Intent { terms, record, requests, refusal: None, reservations } = record else {
            panic!("a batch has written a record that only one intent can have: record={record:?}");
        };
        records.extend(self.open[1..].iter().map(|member| {
            let (request, mut record) = (&member.candidate.request, record.clone());
            member.candidate.get_version().into_iter().for_each(|version| record.replace_version(version));
            LogRecord::Intent {
                terms: IntentTerms { key: request.key, kind: terms.kind, deadline_ms: request.deadline_ms },
                record,
                requests: [RequestSummary { vote: requests[0].vote, ..member.candidate.to_summary() }].into(),
                refusal: None,
                reservations: reservations.iter().filter_map(|_| member.create_reservation()).collect(),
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
            _ => return None,
        })
    }

    /// Returns one member's counterpart of a `message` that has no abbreviation.
    pub fn repeat_message(&self, message: &Message, position: usize) -> Message {
        let (mut message, name) = (message.clone(), self.names[position]);
        match &mut message {
            Message::Record { terms, record, claims, .. } => {
                name.replace_claims(claims);
                let member = &self.open[position];
                (terms.key, terms.deadline_ms) = (name.key, member.candidate.request.deadline_ms);
                member.candidate.get_version().into_iter().for_each(|version| record.replace_version(version));
            }
            Message::Reservations { key, claims, .. } => {
                *key = name.key;
                name.replace_claims(claims);
            }
            Message::Outcome { outcome, .. } => **outcome = self.finished[position].outcome.clone(),
            Message::Query { key, .. } | Message::AcknowledgementRequest { key } => *key = name.key,
            Message::PrefixQuery { prefix } => *prefix = name.key.to_prefix(),
            Message::Request { .. }
            | Message::CompactVote { .. }
            | Message::CompactOutcome { .. }
            | Message::SendNotice { .. }
            | Message::OutcomeAcknowledgement { .. }
            | Message::Claim { .. }
            | Message::NoClaim { .. }
            | Message::Batch(_) => unreachable!("it has an abbreviation: message={message:?}"),
            Message::NoRecord { .. } | Message::Close { .. } | Message::Proposal { .. } => {
                panic!("a batch has sent a message that only one intent can have: message={message:?}")
            }
        }
        message
    }
}
