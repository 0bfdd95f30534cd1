//! One request for an intent, and this executor's build of it.

use crate::{
    ActionHash, BuiltTransaction, Execution, ExecutorIndex, ExecutorSet, Outcome, OutcomeDetails, OutcomeStatus,
    RefusalReason, Request, RequestHash, Slot, Version,
};

pub(super) enum Build {
    Queued,
    AwaitingSlot,
    Built(BuiltTransaction),
    Refused(RefusalReason),
}

pub(super) struct Candidate {
    pub request: Request,
    pub request_hash: RequestHash,
    pub action_hash: ActionHash,
    /// The executor from which the request came: this one, if a client sent it.
    pub sender: ExecutorIndex,
    /// False while only this executor knows the request.
    pub is_shared: bool,
    pub build: Build,
}

impl Candidate {
    pub fn new(request: Request, sender: ExecutorIndex) -> Self {
        let (request_hash, action_hash) = request.compute_hashes();
        Self { request, request_hash, action_hash, sender, is_shared: true, build: Build::Queued }
    }

    pub fn get_transaction(&self) -> Option<&BuiltTransaction> {
        match &self.build {
            Build::Built(transaction) => Some(transaction),
            _ => None,
        }
    }

    pub fn get_version(&self) -> Option<Version> {
        self.get_transaction().map(|transaction| Version::from_build(self.request_hash, transaction))
    }

    /// Returns the outcome that results if the built transaction lands in `slot`.
    pub fn to_outcome(&self, slot: Slot, voters: ExecutorSet) -> Option<Outcome> {
        let transaction = self.get_transaction()?;
        let execution = Execution { fee_lamports: Some(transaction.fee_lamports), ..Execution::default() };
        Some(Outcome {
            key: self.request.key,
            status: OutcomeStatus::Submitted { signature: transaction.signature, slot },
            pinned_slot: Some(self.request.pinned_slot),
            action_hash: Some(self.action_hash),
            voters,
            is_slot_bound: self.request.flags.is_slot_bound,
            details: OutcomeDetails {
                time_ms: None,
                token: self.request.token,
                fee_payer: Some(transaction.fee_payer),
                execution,
            },
        })
    }

    pub fn is_queued(&self) -> bool {
        matches!(self.build, Build::Queued)
    }

    /// Returns whether the build has succeeded or can never succeed.
    pub fn is_resolved(&self) -> bool {
        matches!(self.build, Build::Built(_) | Build::Refused(_))
    }
}
