//! One request for an intent, and this executor's build of it.

use quorate_rules::Version;
use quorate_types::{
    ActionHash, BlockTime, BuiltTransaction, ExecutorIndex, ExecutorSet, Outcome, RefusalReason, Request, RequestHash,
    Signature,
};
use quorate_wire::{RequestSummary, VoteCheck};

use crate::SharedQueries;
use crate::build_result::BuildNumber;

#[expect(clippy::large_enum_variant, reason = "nearly every request is built, so a box would only add an allocation")]
#[derive(Clone)]
pub enum Build {
    /// It is not tried unless this executor chooses it for a vote, because another request has a signature.
    Withheld,
    Missing,
    AwaitingSlot,
    Built(BuiltTransaction, VoteCheck),
    Refused(RefusalReason),
}

#[derive(Clone)]
pub struct Candidate {
    pub request: Request,
    pub request_hash: RequestHash,
    pub action_hash: ActionHash,
    pub body_hash: ActionHash,
    /// The executor from which the request came: this one, if a client sent it.
    pub sender: ExecutorIndex,
    /// False while only this executor knows the request.
    pub is_shared: bool,
    pub build: Build,
    /// Whether an attempt to build the request has yet to start.
    pub needs_build: bool,
    /// The attempt whose result is awaited.
    pub running_build: Option<BuildNumber>,
}

impl Candidate {
    pub fn new(queries: &dyn SharedQueries, request: Request, sender: ExecutorIndex) -> Self {
        let (request_hash, body_hash) = request.compute_hashes();
        let action_hash = queries.compute_action_hash(&request.body).unwrap_or(body_hash);
        Self {
            request,
            request_hash,
            action_hash,
            body_hash,
            sender,
            is_shared: true,
            build: Build::Missing,
            needs_build: true,
            running_build: None,
        }
    }

    pub fn compute_check(&self, built: &BuiltTransaction) -> VoteCheck {
        VoteCheck::new(&Version::from_build(self.request_hash, built))
    }

    pub fn store_transaction(&mut self, built: BuiltTransaction) -> VoteCheck {
        let check = self.compute_check(&built);
        self.build = Build::Built(built, check);
        check
    }

    /// Takes the request and the build of `member`, and keeps the state.
    pub fn replace_member(&mut self, member: Self) {
        let Self { is_shared, needs_build, running_build, .. } = *self;
        let build = if let Build::Built(..) = self.build { member.build } else { self.build.clone() };
        *self = Self { build, is_shared, needs_build, running_build, ..member };
    }

    /// Returns the build and its check if a cap applies to it.
    pub fn find_charged_build(&self) -> Option<(&BuiltTransaction, VoteCheck)> {
        let Build::Built(built, check) = &self.build else { return None };
        (!built.charge.is_empty()).then_some((built, *check))
    }

    pub fn to_summary(&self) -> RequestSummary {
        let built = self.get_transaction();
        RequestSummary {
            token: self.request.token,
            metadata: self.request.metadata.clone(),
            pinned_slot: self.request.pinned_slot,
            action_hash: self.action_hash,
            signature_head: built.map(|built| (&built.signature).into()),
            charge: built.map(|built| built.charge.clone()).unwrap_or_default(),
            vote: None,
        }
    }

    pub fn get_transaction(&self) -> Option<&BuiltTransaction> {
        match &self.build {
            Build::Built(transaction, _) => Some(transaction),
            _ => None,
        }
    }

    pub fn get_version(&self) -> Option<Version> {
        self.get_transaction().map(|transaction| Version::from_build(self.request_hash, transaction))
    }

    /// Returns whether the request waits for this executor's choice before it is signed.
    pub fn is_withheld(&self) -> bool {
        matches!(self.build, Build::Withheld)
    }

    /// Returns whether the requests differ at most in their tokens and labels, and so give the same bytes.
    pub fn is_equal_request(&self, other: &Self) -> bool {
        (self.request.pinned_slot, self.body_hash) == (other.request.pinned_slot, other.body_hash)
    }

    pub fn withhold_build(&mut self) {
        (self.build, self.needs_build) = (Build::Withheld, false);
    }

    pub fn is_awaiting_slot(&self) -> bool {
        matches!(self.build, Build::AwaitingSlot)
    }

    /// Returns the outcome of this request's landing with `signature`, which need not be this executor's.
    pub fn to_outcome(&self, signature: Signature, block: BlockTime, voters: ExecutorSet) -> Outcome {
        let mut outcome = Outcome {
            pinned_slot: Some(self.request.pinned_slot),
            action_hash: Some(self.action_hash),
            voters,
            is_slot_bound: self.request.flags.is_slot_bound,
            ..Outcome::from_landing(self.request.key, signature, block)
        };
        let details = &mut outcome.details;
        (details.token, details.metadata) = (self.request.token, self.request.metadata.clone());
        if let Some(built) = self.get_transaction().filter(|built| built.signature == signature) {
            (details.fee_payer, details.execution.fee_lamports) = (Some(built.fee_payer), Some(built.fee_lamports));
            details.charge = Some(built.charge.clone());
            outcome.is_provisional = voters.is_empty();
        }
        outcome
    }
}
