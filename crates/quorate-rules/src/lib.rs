//! Every check on which safety rests. The shard decides only when to ask them.
//!
//! | Rule | Where |
//! | --- | --- |
//! | A record is neither sent nor counted before its sync | [`UnsyncedRecord`] |
//! | A vote names a version only if no other is viable in an earlier round | [`Tally::add_own_ballot`] |
//! | What a certificate is | [`Tally::find_certificate`] |
//! | Only certified bytes are sent, and only before the deadline | [`CertifiedTransaction`] |
//! | When a claim on a cap is granted, and when a reservation is superseded | [`GrantTally`] |
//! | When several intents may share one state | [`MemberSet`], [`MemberBinding`] |
//! | When an intent can never land | [`Tally::has_refusal_proof`] |
//! | When a refusal is final, and its value | [`MemberStates::find_step`], [`RefusalState::accept_proposal`] |
//! | When an absent outcome proves nothing | [`StoreCoverage::is_outside_retention`] |
//! | When a client hears an outcome, or that there is none | [`is_answer_durable`], [`is_intent_unknown`] |
//! | A fee payer is used only while every executor watches it | [`FeePayerTable`] |
//! | Which cluster document may replace which | [`DocumentLineage`] |
//! | Which ledger's blocks count | [`ExpectedLedger`] |
//! | Which epoch record counts, and which may be sent | [`EpochKnowledge`], [`Endorsers`] |
//! | No vote passes an unread record by more than the fence | [`compute_max_pin_slot`] |
//! | Which copies complete a start or a join | [`SourceRules`] |
//!
//! The rules of the emergency stop, and those by which a start consults the ledger, are in `quorate-membership`.

mod answer;
mod batch;
mod documents;
mod epoch;
mod fee_payers;
mod grant;
mod incarnation;
mod ledger_identity;
mod marker;
mod quorums;
mod record;
mod refusal;
mod send;
mod start;
mod tally;
mod unsynced;

pub use answer::{IntentKind, StoreCoverage, is_answer_durable, is_intent_unknown};
pub use batch::{MAX_MEMBER_COUNT, MemberBinding, MemberSet};
pub use documents::{DocumentId, DocumentLineage};
pub use epoch::{
    Endorsers, Epoch, EpochKnowledge, EpochNumber, EpochRecord, compute_max_pin_slot, compute_superseded_expiry_slot,
};
pub use fee_payers::{FeePayerAddress, FeePayerLists, FeePayerReport, FeePayerTable};
pub use grant::{ClaimNumber, GrantTally};
pub use incarnation::{Incarnation, Incarnations};
pub use ledger_identity::{ExpectedLedger, GenesisHash, LedgerMismatch};
pub use marker::Marker;
pub use quorums::Quorums;
pub use record::{Close, MAX_ROUND_COUNT, Record, Version, Vote};
pub use refusal::{
    MemberState, MemberStates, Proposal, ProverStep, RefusalState, RefusalValue, RefusedRequest, ViewId,
    find_specific_reason,
};
pub use send::{CertifiedTransaction, SendWindow};
pub use start::{SourceRules, Sources};
pub use tally::{Certificate, Tally, Viability};
pub use unsynced::{LogSequence, UnsyncedRecord};
