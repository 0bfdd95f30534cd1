//! The stable codes of refusals.

use std::fmt;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

macro_rules! define_refusal_reasons {
    ($($variant:ident = $number:literal, $code:literal, $description:literal;)*) => {
        /// Why an intent never lands. Numbers are stored on disk and codes reach users: neither may change.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[repr(u8)]
        pub enum RefusalReason {
            $(#[doc = $description] $variant = $number,)*
        }

        crate::implement_code_table!(RefusalReason { $($variant, $code, $description;)* });
    };
}

define_refusal_reasons! {
    WindowPassed = 1, "window_passed", "The window had passed when the trigger arrived.";
    QuorumTimeout = 2, "quorum_timeout", "No quorum of matching votes formed before the deadline.";
    LedgerTimeout = 3, "ledger_timeout", "A quorum matched, but the ledger did not accept the bytes before they expired.";
    DigestMismatch = 4, "digest_mismatch", "Executors built different bytes for one request, and no quorum matched.";
    Collision = 5, "collision", "Different requests for one intent id split the vote until the deadline.";
    StalePin = 6, "stale_pin", "The pinned slot is more than 4 slots behind the newest slot, or 8 on Solana.";
    PinUnavailable = 7, "pin_unavailable", "The pinned slot did not reach a quorum before the deadline.";
    Stopped = 8, "stopped", "An operator has applied the emergency stop.";
    DryRun = 9, "dry_run", "Only in outcomes of release 0.1.0: the request was a dry run.";
    Expired = 10, "expired", "Only in outcomes of earlier releases: a slot-bound id expired without a landing.";
    PositionHealthy = 11, "position_healthy", "The position is healthy at the pinned slot.";
    AccountNotFound = 12, "account_not_found", "An account that the action reads does not exist at the pinned slot.";
    TransactionTooLarge = 13, "transaction_too_large", "The transaction exceeds 1,232 bytes, or 4,096 in version 1.";
    ProgramNotAllowed = 14, "program_not_allowed", "The transaction calls a program or an instruction that the limits do not allow.";
    FeeLimitExceeded = 15, "fee_limit_exceeded", "The transaction's fee exceeds the limit.";
    UnknownStrategy = 16, "unknown_strategy", "No quorum has the requested strategy version.";
    InvalidAction = 17, "invalid_action", "The action or its options are malformed.";
    InvalidAccount = 18, "invalid_account", "An account that the action reads has the wrong owner, layout or value.";
    TransferLimitExceeded = 19, "transfer_limit_exceeded", "The transaction's transfers of lamports or tokens exceed a limit, or do not name their mint.";
    UnknownSigner = 20, "unknown_signer", "The transaction needs a signature of a key other than its fee payer, a configured authority or its temporary signer.";
    ReservedMemo = 21, "reserved_memo", "Only in outcomes of release 0.1.0: a memo contained text in the form of an intent key.";
    PortfolioBalanced = 22, "portfolio_balanced", "The portfolio already has its target weights at the pinned slot.";
    StrategyDeclined = 23, "strategy_declined", "A custom strategy found nothing to do at the pinned slot.";
    AccountNotWatched = 29, "account_not_watched", "An account that the action reads is not in `ledger.watched_accounts`, and does not exist or match `ledger.watch`.";
    StrategyPanicked = 30, "strategy_panicked", "A custom strategy panicked on the request.";
    PeriodLimitExceeded = 31, "period_limit_exceeded", "The transaction would exceed a cap in its pinned block's period.";
    SignerNotAllowed = 32, "signer_not_allowed", "The transaction needs a signature of an authority that the limits do not allow.";
    ActionNotAllowed = 33, "action_not_allowed", "The action's kind or custom strategy is not in `allowed_actions`.";
    RecipientNotAllowed = 34, "recipient_not_allowed", "The transaction pays an address that is neither the cluster's own nor in `allowed_recipients`.";
    NotStarted = 40, "not_started", "The id was settled before any trigger for it had arrived.";
    FeePayerPending = 50, "fee_payer_pending", "An executor has not confirmed that it watches the fee payer, because it is unreachable.";
}

impl RefusalReason {
    pub fn from_number(number: u8) -> Option<Self> {
        Self::ALL.iter().copied().find(|reason| *reason as u8 == number)
    }
}

impl Serialize for RefusalReason {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u8(*self as u8)
    }
}

impl<'de> Deserialize<'de> for RefusalReason {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_number(u8::deserialize(deserializer)?).ok_or_else(|| D::Error::custom("invalid refusal reason"))
    }
}

impl fmt::Display for RefusalReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.to_code())
    }
}
