//! What an outcome needs to know of a request. A block names only the signature, so the log keeps this with the vote.

use quorate_types::{ActionHash, Charge, Outcome, Signature, Slot, TokenId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestSummary {
    pub token: Option<TokenId>,
    pub pinned_slot: Slot,
    pub action_hash: ActionHash,
    /// `None` if the request was not built.
    pub signature_head: Option<SignatureHead>,
    pub charge: Charge,
}

/// The first bytes of a signature, which tell the builds of one intent apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SignatureHead([u8; 8]);

impl From<&Signature> for SignatureHead {
    fn from(signature: &Signature) -> Self {
        Self(std::array::from_fn(|index| signature.0[index]))
    }
}

impl RequestSummary {
    /// Returns whether `outcome` is the landing of this request's build.
    pub fn has_landed(&self, outcome: &Outcome) -> bool {
        self.signature_head.is_some() && self.signature_head == outcome.get_signature().map(SignatureHead::from)
    }

    /// Fills the empty fields of `outcome`, which is the landing of this request.
    pub fn complete_outcome(&self, outcome: &mut Outcome) {
        outcome.pinned_slot.get_or_insert(self.pinned_slot);
        outcome.action_hash.get_or_insert(self.action_hash);
        outcome.details.token = outcome.details.token.or(self.token);
    }
}
