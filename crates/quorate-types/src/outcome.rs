//! The final state of an intent, and what a client hears of it.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

use super::{
    ActionHash, BlockTime, Charge, Execution, ExecutorSet, FeePayerId, IntentKey, RefusalReason, RequestMetadata,
    Signature, Slot, TokenId,
};

/// The part of an outcome that the guarantees cover. It never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OutcomeStatus {
    Submitted { signature: Signature },
    Refused { reason: RefusalReason },
}

/// The final state of an intent.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outcome {
    pub key: IntentKey,
    pub status: OutcomeStatus,
    /// The slot of the landing, or the slot on which the members have agreed for the refusal. A migrated refusal has zero.
    pub slot: Slot,
    pub pinned_slot: Option<Slot>,
    pub action_hash: Option<ActionHash>,
    pub voters: ExecutorSet,
    pub is_slot_bound: bool,
    /// The outcome is a landing whose token, metadata and charge are not final. A block does not name the request, so they
    /// are empty, or from a request with these bytes that no known certificate names. Clients get null for them.
    pub is_provisional: bool,
    /// The outcome is from an earlier release. Its empty fields stay empty, and its `action_hash` may have another
    /// definition, so a differing one proves no conflict.
    pub is_migrated: bool,
    pub details: OutcomeDetails,
}

/// The fields for bookkeeping.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OutcomeDetails {
    /// The timestamp of the block of [`Outcome::slot`]. A migrated outcome has the time that its release exported, if any.
    pub time_ms: Option<NonZeroU64>,
    /// The API token of the request that landed, or of the request on which the members have agreed for the refusal.
    pub token: Option<TokenId>,
    /// It is from the same request as `token`.
    pub metadata: RequestMetadata,
    /// This field, `execution` and `charge` are empty in a refusal.
    pub fee_payer: Option<FeePayerId>,
    pub execution: Execution,
    /// The charge of the version that landed, if it is known.
    pub charge: Option<Charge>,
    /// Only a provisional landing has one. It is a vote for the request of `token`.
    pub vote: Option<LastVote>,
    /// The executors whose records of this provisional landing a repair has replaced, so that they show no evidence of a vote.
    /// A final landing has them only if it [has lost its request](Outcome::has_lost_request).
    pub unknown_voters: ExecutorSet,
    /// Another request has the bytes of this provisional landing too.
    pub has_rival: bool,
    /// The executors whose votes on this provisional landing a vote of a later round has replaced.
    pub earlier_voters: ExecutorSet,
}

/// The last vote of one executor on an intent. Those of several show which request can have had a certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LastVote {
    pub voter: u8,
    pub round: u8,
    pub excluded: ExecutorSet,
}

impl Outcome {
    /// Returns a [provisional](Outcome::is_provisional) landing.
    pub fn from_landing(key: IntentKey, signature: Signature, block: BlockTime) -> Self {
        Self { is_provisional: true, ..Self::new(key, OutcomeStatus::Submitted { signature }, block) }
    }

    pub fn from_refusal(key: IntentKey, reason: RefusalReason, block: BlockTime) -> Self {
        Self::new(key, OutcomeStatus::Refused { reason }, block)
    }

    fn new(key: IntentKey, status: OutcomeStatus, BlockTime { slot, time_ms }: BlockTime) -> Self {
        Self {
            key,
            status,
            slot,
            pinned_slot: None,
            action_hash: None,
            voters: ExecutorSet::EMPTY,
            is_slot_bound: false,
            is_provisional: false,
            is_migrated: false,
            details: OutcomeDetails { time_ms: NonZeroU64::new(time_ms), ..OutcomeDetails::default() },
        }
    }

    pub fn get_block_time(&self) -> BlockTime {
        BlockTime { slot: self.slot, time_ms: self.details.time_ms.map_or(0, NonZeroU64::get) }
    }

    pub fn get_signature(&self) -> Option<&Signature> {
        match &self.status {
            OutcomeStatus::Submitted { signature } => Some(signature),
            OutcomeStatus::Refused { .. } => None,
        }
    }

    /// Returns whether both outcomes are refusals, or both are landings of one signature.
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.get_signature() == other.get_signature()
    }

    /// Orders the replicas of a landing by how well they establish its request.
    fn get_request_rank(&self) -> (bool, bool, Option<u8>) {
        (!self.is_provisional, !self.voters.is_empty(), self.details.vote.map(|vote| vote.round))
    }

    /// Empties the fields in which requests with equal bytes can differ.
    pub fn clear_request(&mut self) {
        let details = &mut self.details;
        (details.token, details.metadata, details.charge, details.vote) = Default::default();
    }

    /// Requests with different lifetimes can have equal bytes on different pins.
    fn has_other_pin(&self, other: &Self) -> bool {
        self.pinned_slot.zip(other.pinned_slot).is_some_and(|(own_slot, other_slot)| own_slot != other_slot)
    }

    /// Returns whether both outcomes name the same one of the requests with equal bytes.
    pub fn has_same_request(&self, other: &Self) -> bool {
        (self.details.token, &self.details.metadata) == (other.details.token, &other.details.metadata)
            && !self.has_other_pin(other)
    }

    /// Fills the empty fields from another replica of this outcome, and returns whether any has changed. A replica that is
    /// final, has a certificate or has a later vote replaces the request of a provisional one. A replica that does not
    /// [agree](Outcome::agrees_with) changes nothing. The key, the status, the slot and the time always stay, and so does
    /// the request of a final outcome.
    pub fn merge(&mut self, other: &Self) -> bool {
        fn fill_field<T: Clone + Default + PartialEq>(field: &mut T, value: &T) -> bool {
            let is_changed = *field == T::default() && *value != T::default();
            if is_changed {
                field.clone_from(value);
            }
            is_changed
        }
        if self.status != other.status {
            return false;
        }
        let are_both_known = !self.details.metadata.is_empty() && !other.details.metadata.is_empty();
        let has_rival = self.is_provisional
            && other.is_provisional
            && (self.details.has_rival || other.details.has_rival || are_both_known && !self.has_same_request(other));
        let has_new_rival = std::mem::replace(&mut self.details.has_rival, has_rival) != has_rival;
        let is_replaced = self.is_provisional && other.get_request_rank() > self.get_request_rank();
        let replaced_voter = self.details.vote.filter(|_| is_replaced).map(|vote| usize::from(vote.voter));
        let earlier_voters = match self.is_provisional && other.is_provisional {
            true => self.details.earlier_voters | other.details.earlier_voters | ExecutorSet::from_iter(replaced_voter),
            false => ExecutorSet::EMPTY,
        };
        let has_new_voter = std::mem::replace(&mut self.details.earlier_voters, earlier_voters) != earlier_voters;
        if is_replaced && !(other.is_provisional && self.has_same_request(other)) {
            self.clear_request();
            self.pinned_slot = other.pinned_slot.or(self.pinned_slot);
        }
        let is_empty = self.details.token.is_none() && self.details.metadata.is_empty() && !self.has_other_pin(other);
        let takes_request = self.is_provisional && (is_empty || self.has_same_request(other));
        let (details, other_details) = (&mut self.details, &other.details);
        if is_replaced {
            details.vote = other_details.vote;
        }
        let has_new_action = self.is_provisional
            && fill_field(&mut self.pinned_slot, &other.pinned_slot)
                | fill_field(&mut self.action_hash, &other.action_hash)
                | fill_field(&mut self.is_slot_bound, &other.is_slot_bound);
        let has_new_request = takes_request
            && fill_field(&mut details.token, &other_details.token)
                | fill_field(&mut details.metadata, &other_details.metadata)
                | fill_field(&mut details.charge, &other_details.charge);
        let old_unknown_voters = details.unknown_voters;
        details.unknown_voters = match (self.is_provisional, other.is_provisional) {
            (true, true) => old_unknown_voters | other_details.unknown_voters,
            (true, false) => other_details.unknown_voters,
            (false, _) => old_unknown_voters,
        };
        self.is_provisional &= other.is_provisional;
        (is_replaced
            || has_new_action
            || has_new_request
            || has_new_rival
            || has_new_voter
            || details.unknown_voters != old_unknown_voters)
            | fill_field(&mut self.voters, &other.voters)
            | fill_field(&mut details.fee_payer, &other_details.fee_payer)
            | fill_field(&mut details.execution.error, &other_details.execution.error)
            | fill_field(&mut details.execution.fee_lamports, &other_details.execution.fee_lamports)
            | fill_field(&mut details.execution.solana_slot, &other_details.execution.solana_slot)
    }

    /// Returns whether this final landing lacks its token because a quorum may have lost the evidence of its certificate.
    pub fn has_lost_request(&self) -> bool {
        !self.is_provisional && !self.details.unknown_voters.is_empty()
    }

    /// Returns the token, unless the outcome is provisional.
    pub fn get_final_token(&self) -> Option<TokenId> {
        self.details.token.filter(|_| !self.is_provisional)
    }

    /// Returns the lowest retention watermark at which a store may drop the outcome. Every outcome from the watermark's slot
    /// on is kept, so that an export can tell which periods are complete. A migrated refusal has no slot, and its time can be
    /// long after its pin, so it stays.
    pub fn find_dropping_watermark(&self) -> Option<Slot> {
        let has_slot = !self.is_migrated || self.get_signature().is_some();
        (self.is_slot_bound && has_slot).then(|| self.slot.max(self.pinned_slot.unwrap_or(0)) + 1)
    }

    /// Returns whether a store keeps the outcome if it may drop those of slot-bound ids below `retention_watermark`.
    pub fn is_retained(&self, retention_watermark: Slot) -> bool {
        self.find_dropping_watermark().is_none_or(|slot| slot > retention_watermark)
    }
}

/// Why an executor cannot give a final answer yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum PendingReason {
    /// Voting or submission is under way.
    InProgress,
    /// Signed bytes may still land, so the answer waits for their expiry slot.
    AwaitingExpiry,
    /// The transaction is in a confirmed block, which is not final yet.
    AwaitingFinality,
    /// Too few executors are reachable.
    NoQuorum,
    /// A read has found no record here, and no quorum has denied one. Unlike the others, it promises no outcome.
    Unrecorded { has_quorum: bool },
}

impl PendingReason {
    pub fn to_code(self) -> &'static str {
        match self {
            Self::InProgress | Self::Unrecorded { has_quorum: true } => "in_progress",
            Self::AwaitingExpiry => "awaiting_expiry",
            Self::AwaitingFinality => "awaiting_finality",
            Self::NoQuorum | Self::Unrecorded { has_quorum: false } => "no_quorum",
        }
    }
}

/// The one answer that each waiting client gets.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[expect(clippy::large_enum_variant, reason = "nearly every answer is final")]
pub enum Answer {
    /// `is_conflict` is true if the action that ran differs from the one in this client's request.
    Final { outcome: Outcome, is_conflict: bool },
    /// A quorum built equal bytes for a dry run.
    DryRunCertified { pinned_slot: Slot, voters: ExecutorSet },
    /// The client's wait ended before the outcome was final.
    Pending(PendingReason),
    /// A quorum has no record of the intent.
    Unknown,
    /// The id is slot-bound, and its outcome may have been dropped.
    OutsideRetention,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merge_changes_only_the_request_of_an_agreeing_provisional_outcome() {
        let create_landing =
            |byte| Outcome::from_landing(IntentKey([1; 16]), Signature([byte; 64]), BlockTime { slot: 7, time_ms: 9 });
        let mut complete = Outcome { pinned_slot: Some(6), action_hash: Some(ActionHash(5)), ..create_landing(2) };
        complete.details.token = Some(TokenId::from_name("desk"));
        complete.details.metadata = RequestMetadata::new("id", Some("label"), None);
        complete.details.charge = Some(Charge::default());

        complete.is_provisional = false;

        let mut other_landing = create_landing(3);
        assert!(!other_landing.merge(&complete) && other_landing == create_landing(3));
        let mut tentative = create_landing(2);
        tentative.details.token = Some(TokenId::from_name("other"));
        let mut outcome = create_landing(2);
        assert!(outcome.merge(&tentative) && outcome == tentative && outcome.get_final_token().is_none());
        assert!(outcome.merge(&complete) && outcome == complete);
        assert!(!outcome.merge(&Outcome { slot: 8, pinned_slot: Some(1), ..tentative.clone() }) && outcome == complete);
        let mut unattributed = Outcome { is_provisional: false, ..create_landing(2) };
        assert!(!unattributed.merge(&tentative) && tentative.merge(&unattributed) && tentative == unattributed);
    }

    #[test]
    fn retention_keeps_a_migrated_refusal_whose_pin_it_has_passed() {
        let landing = Outcome::from_landing(IntentKey([1; 16]), Signature([2; 64]), BlockTime { slot: 7, time_ms: 1 });
        let landing = Outcome { is_slot_bound: true, is_migrated: true, pinned_slot: Some(1), ..landing };
        let status = OutcomeStatus::Refused { reason: RefusalReason::StalePin };
        let refusal = Outcome { status, slot: 0, ..landing.clone() };
        let outcomes = [landing, Outcome { is_migrated: false, ..refusal.clone() }, refusal];
        assert_eq!(outcomes.map(|outcome| outcome.is_retained(1_000)), [false, false, true]);
    }
}
