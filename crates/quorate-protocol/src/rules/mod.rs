//! Every check on which safety rests. The shard decides only when to ask them.
//!
//! | Rule | Where |
//! | --- | --- |
//! | A record is neither sent nor counted before its sync | [`UnsyncedRecord`] |
//! | A vote names a version only if no other is viable in an earlier round | [`Tally::add_own_ballot`] |
//! | What a certificate is | [`Tally::find_certificate`] |
//! | Only certified bytes are sent, and only before the deadline | [`CertifiedTransaction`] |
//! | When an intent without an outcome is refused, or past the retention | [`judge_missing_outcome`] |
//! | When a client hears an outcome, or that there is none | [`is_answer_durable`], [`is_intent_unknown`] |
//! | A fee payer is used only while every executor watches it | [`FeePayerTable`] |
//!
//! The rules of a restart are in `incarnation.rs` and `coordinator/recovery.rs`.

mod answer;
mod fee_payers;
mod quorums;
mod record;
mod send;
mod tally;
mod unsynced;

pub use answer::{IntentKind, StoreCoverage, Verdict, is_answer_durable, is_intent_unknown, judge_missing_outcome};
pub use fee_payers::{FeePayerAddress, FeePayerLists, FeePayerReport, FeePayerTable};
pub use quorums::Quorums;
pub use record::{Close, MAX_ROUND_COUNT, Record, Version, Vote};
pub use send::{CertifiedTransaction, SendWindow};
pub use tally::{Certificate, Tally, Viability};
pub use unsynced::UnsyncedRecord;
