//! What an outcome needs to know of a request. A block names only the signature, so the log keeps this with the vote.

use quorate_types::{ActionHash, Charge, LastVote, Outcome, OutcomeStatus, RequestMetadata, Signature, Slot, TokenId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestSummary {
    pub token: Option<TokenId>,
    pub metadata: RequestMetadata,
    pub pinned_slot: Slot,
    pub action_hash: ActionHash,
    /// `None` if the request was not built.
    pub signature_head: Option<SignatureHead>,
    pub charge: Charge,
    /// This executor's last vote on the intent, if that was for this request. A peer's summary has none.
    pub vote: Option<LastVote>,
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

    /// Returns whether `other` has the same signature, but another token, label or pin.
    pub fn is_rival_of(&self, other: &Self) -> bool {
        self.signature_head.is_some()
            && self.signature_head == other.signature_head
            && (self.token, &self.metadata, self.pinned_slot) != (other.token, &other.metadata, other.pinned_slot)
    }

    /// Fills the empty fields of a provisional landing from one of `requests` that has its signature, preferably
    /// the one with the vote. It stays provisional, because a request of another token or label may have the same bytes.
    pub fn complete_outcome(requests: &[Self], outcome: &mut Outcome) {
        let landed =
            requests.iter().filter(|request| request.has_landed(outcome)).min_by_key(|request| request.vote.is_none());
        let (Some(request), OutcomeStatus::Submitted { signature }) = (landed, outcome.status) else { return };
        let mut own = Outcome::from_landing(outcome.key, signature, outcome.get_block_time());
        (own.pinned_slot, own.action_hash) = (Some(request.pinned_slot), Some(request.action_hash));
        (own.details.token, own.details.metadata) = (request.token, request.metadata.clone());
        (own.details.charge, own.details.vote) = (Some(request.charge.clone()), request.vote);
        own.details.has_rival = requests.iter().any(|other| other.is_rival_of(request));
        // A copy of a peer's vote must not hide this executor's vote in the same round.
        outcome.details.vote.take_if(|copied| request.vote.is_some_and(|vote| vote.round == copied.round));
        if let Some(vote) =
            request.vote.filter(|vote| outcome.details.vote.is_some_and(|later| later.round > vote.round))
        {
            own.details.earlier_voters.insert(vote.voter.into());
        }
        outcome.merge(&own);
    }
}
