//! Safety failures.

use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// The ledger accepted two transactions for one intent, or one for a preloaded intent.
    SecondLanding,
    /// Two different transactions for one intent reached the ledger.
    SecondVersion,
    /// The bytes are not those of any request for the intent at the ledger's true state, or their signature is invalid.
    WrongBytes,
    /// No client fired the intent.
    UnrequestedSubmission,
    /// Fewer than a quorum can have voted for the bytes in time.
    MinoritySubmission,
    /// As `MinoritySubmission`, during a partition.
    PartitionedSubmission,
    /// The sender is not in the group that owns the intent's key.
    NonOwnerSubmission,
    LateSend,
    /// Two final answers differ in status or signature.
    ChangedAnswer,
    /// An intent with a final answer was later reported as unknown.
    ForgottenAnswer,
    RefusedButLanded,
    /// Every executor declined every request, and yet bytes were sent.
    RejectedButSent,
    /// A client heard `submitted` for bytes that the ledger had not accepted.
    SubmittedButNotLanded,
    /// A `submitted` answer has a wrong slot or conflict flag.
    WrongAnswerField,
    /// The fees of one period's landings exceed the cluster's cap.
    CapExceeded,
}

impl ViolationKind {
    /// Returns the number of the promise in `docs/concepts/guarantees.md`.
    pub fn get_promise(self) -> u8 {
        match self {
            Self::SecondLanding | Self::SecondVersion => 1,
            Self::WrongBytes | Self::UnrequestedSubmission | Self::MinoritySubmission | Self::NonOwnerSubmission => 2,
            Self::LateSend => 3,
            Self::ChangedAnswer
            | Self::ForgottenAnswer
            | Self::RefusedButLanded
            | Self::RejectedButSent
            | Self::SubmittedButNotLanded
            | Self::WrongAnswerField => 4,
            Self::PartitionedSubmission => 5,
            Self::CapExceeded => 6,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Violation {
    pub promise: u8,
    pub kind: ViolationKind,
    /// The id, or `key:HEX` if no history has the intent, or `period:START` for a cap.
    pub intent_id: String,
    pub detail: String,
}
