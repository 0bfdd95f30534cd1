//! Errors: calls that had no effect.

use std::borrow::Cow;
use std::fmt::Display;

use quorate_types::{ErrorClass, ValidationError};
use tonic::Code;

use crate::proto;

/// The gRPC trailer that carries an error's code.
pub const CODE_TRAILER: &str = "quorate-error-code";

/// Messages quote the client's input, so their length needs a bound.
const MAX_MESSAGE_BYTES: usize = 512;

/// The gRPC code of each HTTP status.
const GRPC_CODES: [(u16, Code); 11] = [
    (400, Code::InvalidArgument),
    (401, Code::Unauthenticated),
    (403, Code::PermissionDenied),
    (404, Code::NotFound),
    (405, Code::Unimplemented),
    (408, Code::DeadlineExceeded),
    (410, Code::FailedPrecondition),
    (413, Code::OutOfRange),
    (429, Code::ResourceExhausted),
    (500, Code::Internal),
    (503, Code::Unavailable),
];

macro_rules! define_error_codes {
    ($($variant:ident = $http_status:literal, $code:literal, $description:literal;)*) => {
        /// The errors of the API itself. An action that fails validation has the code of a refusal.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum ErrorCode {
            $(#[doc = $description] $variant,)*
        }

        quorate_types::implement_code_table!(ErrorCode { $($variant, $code, $description;)* });

        impl ErrorCode {
            pub fn to_http_status(self) -> u16 {
                match self {
                    $(Self::$variant => $http_status,)*
                }
            }
        }
    };
}

define_error_codes! {
    MalformedRequest = 400, "malformed_request", "The JSON, Protobuf or URL does not parse, or has an unknown key, a missing key, or a value of the wrong type or encoding.";
    InvalidField = 400, "invalid_field", "A field's value is out of range or has the wrong length.";
    InvalidIntentId = 400, "invalid_intent_id", "The id is empty, exceeds 128 bytes, or starts with `@` and is not `@SLOT:KEY`.";
    InvalidTimestamp = 400, "invalid_timestamp", "`triggered_at_ms` is in the wrong unit, or leads the cluster's clock by more than 1 s.";
    InvalidPin = 400, "invalid_pin", "The pin leads the newest slot by more than 16 slots, or differs from the slot of a slot-bound id.";
    Unauthenticated = 401, "unauthenticated", "The bearer token is missing, unknown or revoked.";
    MissingScope = 403, "missing_scope", "The token lacks the scope that the operation needs, or the intent's `priority` exceeds its `max_priority`.";
    UnknownIntent = 404, "unknown_intent", "A quorum has no record of the id.";
    UnknownPath = 404, "unknown_path", "The API has no such path.";
    MethodNotAllowed = 405, "method_not_allowed", "The path does not take this HTTP method.";
    RequestTimeout = 408, "request_timeout", "The request's body did not arrive within 5 s.";
    OutsideRetention = 410, "outside_retention", "The slot-bound id is older than the retention, so its outcome is no longer known.";
    CursorInvalidated = 410, "cursor_invalidated", "The outcome cursor is from another executor, or from before this one's disk was replaced. Start from `earliest`.";
    RequestTooLarge = 413, "request_too_large", "The body, intent or batch exceeds its size limit.";
    RateLimited = 429, "rate_limited", "The token exceeds its rate, or has too many calls that wait for an answer.";
    Internal = 500, "internal", "The executor could not read or write its disk.";
    Overloaded = 503, "overloaded", "The executor could not have met the deadline.";
    Recovering = 503, "recovering", "The executor has not completed its recovery, or has not yet measured a quorum of clocks that agree.";
    NoQuorum = 503, "no_quorum", "This executor reaches too few others, the intent has a default pin, and over 1.5 s of its window is left. Or no quorum has told whether the id of a rejected request is known. Send it again.";
    Damaged = 503, "damaged", "This executor's copy of the outcome is damaged, and awaits its repair. Ask another executor.";
    StaleFeed = 503, "stale_feed", "The executors' state feeds are more than 3 slots behind the ledger, or this executor has been stalled or without any network for that long. On Solana also: a strategy has no default pin that is known to be new enough.";
    LedgerUnavailable = 503, "ledger_unavailable", "On Solana: too few executors can read the ledger, or none can send to it.";
    LookupTableUnavailable = 503, "lookup_table_unavailable", "On Solana: a lookup table cannot be read, or the transaction is too large with the entries that are final so far.";
    StrategyDisabled = 503, "strategy_disabled", "16 calls of the custom strategy's version have not returned, so this executor calls it no more until a restart.";
    Stopped = 503, "stopped", "An operator has applied the emergency stop.";
    Unreachable = 503, "unreachable", "Only in clients: the connection to the executor failed.";
}

impl ErrorCode {
    pub fn with_message(self, message: impl Display) -> ApiError {
        ApiError::new(self.to_http_status(), self.to_code(), message.to_string())
    }
}

/// A call that had no effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{code}: {message}")]
pub struct ApiError {
    pub http_status: u16,
    pub code: Cow<'static, str>,
    pub message: String,
}

impl ApiError {
    fn new(http_status: u16, code: impl Into<Cow<'static, str>>, mut message: String) -> Self {
        if message.len() > MAX_MESSAGE_BYTES {
            message.truncate(message.floor_char_boundary(MAX_MESSAGE_BYTES));
            message.push_str("...");
        }
        Self { http_status, code: code.into(), message }
    }

    /// Returns an `invalid_field` error.
    pub fn from_field(field: impl Display, value: impl Display, expected: impl Display) -> Self {
        ErrorCode::InvalidField.with_message(format_args!("{field}: expected {expected}, got {value}"))
    }

    pub fn has_code(&self, code: ErrorCode) -> bool {
        self.code == code.to_code()
    }

    /// Returns whether another executor, or a later attempt, may take the same request.
    pub fn is_transient(&self) -> bool {
        matches!(self.http_status, 429 | 503)
    }
}

impl From<ValidationError> for ApiError {
    fn from(error: ValidationError) -> Self {
        let http_status = match error.class {
            ErrorClass::Invalid => 400,
            ErrorClass::Forbidden => 403,
            ErrorClass::TooLarge => 413,
            ErrorClass::StrategyDisabled => return ErrorCode::StrategyDisabled.with_message(error.message),
        };
        Self::new(http_status, error.code, error.message)
    }
}

impl From<ApiError> for proto::Error {
    fn from(ApiError { http_status, code, message }: ApiError) -> Self {
        Self { http_status: http_status.into(), code: code.into_owned(), message }
    }
}

impl From<proto::Error> for ApiError {
    fn from(error: proto::Error) -> Self {
        Self::new(error.http_status.try_into().unwrap_or(500), error.code, error.message)
    }
}

impl From<ApiError> for tonic::Status {
    fn from(error: ApiError) -> Self {
        let pair = GRPC_CODES.iter().find(|(http_status, _)| *http_status == error.http_status);
        let mut status = Self::new(pair.map_or(Code::Internal, |pair| pair.1), error.message);
        status.metadata_mut().insert(CODE_TRAILER, error.code.parse().expect("error codes are ASCII"));
        status
    }
}

impl From<tonic::Status> for ApiError {
    /// A status without a code of ours comes from the transport.
    fn from(status: tonic::Status) -> Self {
        let code = status.metadata().get(CODE_TRAILER).and_then(|code| code.to_str().ok());
        match (code, GRPC_CODES.iter().find(|(_, grpc_code)| *grpc_code == status.code())) {
            (Some(code), Some(pair)) => Self::new(pair.0, code.to_owned(), status.message().to_owned()),
            _ => {
                let causes = std::iter::successors(std::error::Error::source(&status), |cause| cause.source());
                let cause = causes.last().map_or_else(|| status.message().to_owned(), ToString::to_string);
                ErrorCode::Unreachable.with_message(cause)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_code_survives_grpc() {
        for code in ErrorCode::ALL {
            let error = code.with_message("intent_id: \"é\\n\"");
            assert_eq!(ApiError::from(tonic::Status::from(error.clone())), error);
            assert_eq!(ApiError::from(proto::Error::from(error.clone())), error);
        }
    }

    #[test]
    fn long_message_is_cut_at_a_character_boundary() {
        let error = ErrorCode::InvalidField.with_message(format_args!("x{}", "é".repeat(1000)));
        assert_eq!(error.message.len(), MAX_MESSAGE_BYTES - 1 + "...".len());
    }
}
