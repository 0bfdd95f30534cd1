//! Messages between the shards of different executors.

mod batch;
mod packed_claims;
mod refusal_step;

use quorate_rules::{
    ClaimNumber, Close, Incarnation, IntentKind, MAX_ROUND_COUNT, MemberState, Proposal, Record, RefusedRequest, ViewId,
};
use quorate_types::{ExecutorIndex, ExecutorSet, IntentKey, KeyPrefix, Outcome, Request, RequestHash, Slot};
use serde::{Deserialize, Serialize};

pub use self::batch::{BatchMessage, TieBreaker};
pub use self::refusal_step::{RefusalStep, SharedValue};
use crate::{Claim, DecodeError, VoteCheck, check_range};

/// Four bytes of a request's hash. They name the request to a receiver that has not built it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestTag([u8; 4]);

impl From<RequestHash> for RequestTag {
    fn from(hash: RequestHash) -> Self {
        Self((hash.0 as u32).to_le_bytes())
    }
}

/// The ledger has accepted a version of the request `request_tag`, `slot_offset` slots after its pinned slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LandingReport {
    pub request_tag: RequestTag,
    pub slot_offset: u8,
    /// The timestamp of that block.
    pub time_ms: u64,
    /// False if no cap applies to the version, which a receiver that has not built it cannot tell.
    pub has_charge: bool,
    pub voters: ExecutorSet,
}

/// What an executor that has no request needs in order to take part in an intent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IntentTerms {
    pub key: IntentKey,
    pub kind: IntentKind,
    /// The earliest deadline that the sender knows.
    pub deadline_ms: u64,
}

/// The first eight bytes of an intent key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyHead(KeyPrefix, [u8; 4]);

impl From<IntentKey> for KeyHead {
    fn from(key: IntentKey) -> Self {
        Self(key.to_prefix(), [key.0[4], key.0[5], key.0[6], key.0[7]])
    }
}

/// Asks for the receiver's close or the outcome.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CloseQuery {
    /// The intent can no longer land, so the receiver need not wait for its deadline.
    pub is_proven: bool,
    /// For the draft of a receiver that has no request.
    pub request: RefusedRequest,
}

/// A message about one intent, or a batch of those. Any message may be lost, delayed, duplicated or reordered.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    /// With `is_ingress`, the sender has a waiting client and needs an acknowledgement of the outcome.
    Request { request: Request, is_ingress: bool },
    /// The sender's vote in `round`. The receiver counts it once it knows a version that matches `check`, and the
    /// sender's earlier ballots. With `follows_skips` those are all skips. The sender has synced a reservation of `claim`.
    CompactVote {
        prefix: KeyPrefix,
        check: VoteCheck,
        round: u8,
        follows_skips: bool,
        excluded: ExecutorSet,
        claim: Option<ClaimNumber>,
    },
    /// A receiver whose build matches `check` has the outcome. Any other waits for the signature in the block.
    CompactOutcome { prefix: KeyPrefix, check: VoteCheck, report: LandingReport },
    /// The sender has synced the intent's outcome.
    OutcomeAcknowledgement { head: KeyHead },
    /// The sender's record, or with `author` a record that it forwards. `claims` are the author's synced reservations, so
    /// that nobody counts a vote without learning that it needs a grant.
    Record {
        terms: IntentTerms,
        author: Option<(ExecutorIndex, Incarnation)>,
        record: Box<Record>,
        claims: Vec<(VoteCheck, ClaimNumber)>,
    },
    /// With `is_ingress`, the sender has a waiting client and needs an acknowledgement.
    Outcome { outcome: Box<Outcome>, is_synced: bool, is_ingress: bool },
    /// Asks for the outcome, and with `needs_records` for the requests and records of an unfinished intent.
    Query { key: IntentKey, needs_records: bool, is_ingress: bool, query_id: u32 },
    /// Asks for everything about the intents with `prefix`, after a compact message that the sender could not match.
    PrefixQuery { prefix: KeyPrefix },
    /// Answers a query for an intent that the sender does not know. `query_id` is the query's. It says nothing about
    /// an id that is bound to a slot below `retention_watermark`.
    NoRecord { key: IntentKey, query_id: u32, retention_watermark: Slot },
    /// The sender has closed the intent after `round_count` rounds, and has found no landing in the blocks through
    /// `followed_slot`. A synced member adds its state in its view.
    Close {
        terms: IntentTerms,
        round_count: u8,
        close: Close,
        followed_slot: Slot,
        member_state: Option<Box<(ViewId, MemberState)>>,
        query: Option<Box<CloseQuery>>,
    },
    /// Asks a member to accept a refusal's value. It replies with its close or the outcome.
    Proposal { terms: IntentTerms, proposal: Box<Proposal> },
    /// The sender has a waiting client and a landing, which the receiver is expected to know from its blocks.
    AcknowledgementRequest { key: IntentKey },
    /// The sender has sent the first copy of the certified bytes to the ledger.
    SendNotice { prefix: KeyPrefix },
    /// Proposes the units for the charge of the version `check`. Without `is_issuer` the sender only passes it on.
    Claim { terms: IntentTerms, check: VoteCheck, claim: Box<Claim>, is_issuer: bool },
    /// The sender issues no claim in its turn. With `is_scarce`, the central executor should.
    NoClaim { terms: IntentTerms, is_scarce: bool },
    /// The synced reservations of the sender, or with `author` those that it forwards.
    Reservations { key: IntentKey, author: Option<(ExecutorIndex, Incarnation)>, claims: Vec<(VoteCheck, ClaimNumber)> },
    /// One of the messages above for each of several intents.
    Batch(BatchMessage),
    /// The sender had reserved the granted claim `number` of the version `check`, and has durably spent its units.
    SpentClaim { key: IntentKey, check: VoteCheck, number: ClaimNumber },
}

impl Message {
    pub fn count_members(&self) -> usize {
        if let Self::Batch(batch) = self { batch.count_members() } else { 1 }
    }

    /// For a batch, this is the first member's.
    pub fn get_prefix(&self) -> KeyPrefix {
        match self {
            Self::Batch(batch) => batch.get_prefix(0),
            Self::Request { request, .. } => request.key.to_prefix(),
            Self::Outcome { outcome, .. } => outcome.key.to_prefix(),
            Self::OutcomeAcknowledgement { head } => head.0,
            Self::Record { terms, .. }
            | Self::Close { terms, .. }
            | Self::Proposal { terms, .. }
            | Self::Claim { terms, .. }
            | Self::NoClaim { terms, .. } => terms.key.to_prefix(),
            Self::AcknowledgementRequest { key }
            | Self::Reservations { key, .. }
            | Self::SpentClaim { key, .. }
            | Self::Query { key, .. }
            | Self::NoRecord { key, .. } => key.to_prefix(),
            Self::CompactVote { prefix, .. }
            | Self::CompactOutcome { prefix, .. }
            | Self::PrefixQuery { prefix }
            | Self::SendNotice { prefix, .. } => *prefix,
        }
    }

    /// Checks the values that a shard uses as indexes or sizes.
    pub(super) fn validate(&self, executor_count: usize) -> Result<(), DecodeError> {
        match self {
            Self::Request { request, .. } => check_range("body_bytes", request.body.len(), Request::MAX_BODY_BYTES),
            Self::Record { author, record, .. } => {
                check_range("author", author.map_or(0, |(index, _)| index), executor_count - 1)?;
                check_range("round_count", record.ballots.len(), MAX_ROUND_COUNT)
            }
            Self::Claim { claim, .. } => claim.validate(),
            Self::Batch(batch) => batch.validate(executor_count),
            Self::Reservations { author, .. } => {
                check_range("author", author.map_or(0, |(index, _)| index), executor_count - 1)
            }
            _ => Ok(()),
        }
    }
}
