//! The error of request validation.

use crate::RefusalReason;

/// The kind of a [`ValidationError`], one per HTTP status.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorClass {
    /// 400: the request is malformed.
    Invalid,
    /// 403: the executor's limits forbid the request.
    Forbidden,
    /// 413: the request cannot fit a transaction.
    TooLarge,
    /// 503: this executor calls the strategy no more, and another may.
    StrategyDisabled,
}

/// Why a request cannot become a transaction.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct ValidationError {
    pub class: ErrorClass,
    /// The stable code of `reason`.
    pub code: &'static str,
    /// The refusal that results if the cause appears only when the transaction is built.
    pub reason: RefusalReason,
    /// Names the field and the value.
    pub message: String,
}

impl ValidationError {
    #[cold]
    pub fn new(reason: RefusalReason, message: impl Into<String>) -> Self {
        let class = match reason {
            RefusalReason::TransactionTooLarge => ErrorClass::TooLarge,
            RefusalReason::ProgramNotAllowed
            | RefusalReason::SignerNotAllowed
            | RefusalReason::ActionNotAllowed
            | RefusalReason::RecipientNotAllowed
            | RefusalReason::FeeLimitExceeded
            | RefusalReason::TransferLimitExceeded => ErrorClass::Forbidden,
            _ => ErrorClass::Invalid,
        };
        Self { class, code: reason.to_code(), reason, message: message.into() }
    }

    pub fn from_invalid_action(message: impl Into<String>) -> Self {
        Self::new(RefusalReason::InvalidAction, message)
    }

    /// Fails with `transaction_too_large` if `value` exceeds `maximum`.
    pub fn check_size(name: &str, value: usize, maximum: usize) -> Result<(), Self> {
        if value > maximum {
            let message = format!("{name} is {value}; the maximum is {maximum}");
            return Err(Self::new(RefusalReason::TransactionTooLarge, message));
        }
        Ok(())
    }
}

impl From<ValidationError> for RefusalReason {
    fn from(error: ValidationError) -> Self {
        error.reason
    }
}
