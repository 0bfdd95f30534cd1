//! What a client reports.

use quorate_api::proto::Provisional;
use quorate_api::{ApiError, IntentStatus};

/// The answer that ended a call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FinalAnswer {
    /// Only a read can end with [`IntentStatus::Pending`].
    pub status: IntentStatus,
    /// The executor that answered; see `ClientOptions::endpoints`.
    pub endpoint_index: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// The call had no effect: it was never sent, or every executor that got it rejected it.
    #[error(transparent)]
    Rejected(#[from] ApiError),
    /// The timeout passed, and an executor may have taken the intent. Settle the id; never fire the
    /// action under a new id.
    #[error("no final answer before the timeout, and the intent may have landed: {reason}")]
    InDoubt {
        /// The last pending reason or error, or `no_reply`.
        reason: String,
    },
}

/// Sees the replies to the intents that a client sends. Its methods run on the client's tasks, and must not block.
pub trait Observer: Send + Sync {
    /// Gets every reply of every executor, also one that arrives after the intent has finished.
    fn on_reply(&self, context: u64, endpoint_index: usize, reply: &Result<IntentStatus, ApiError>) {
        _ = (context, endpoint_index, reply);
    }

    /// On Solana: gets an intent's signature, and later its confirmed result. Neither is final.
    fn on_provisional(&self, context: u64, provisional: &Provisional) {
        _ = (context, provisional);
    }

    /// Gets each intent's result, once.
    fn on_finish(&self, context: u64, result: &Result<FinalAnswer, ClientError>);
}

/// Counts since the client connected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Intents and reads that the application started.
    pub call_count: u64,
    /// Backups sent as datagrams.
    pub datagram_backup_count: u64,
    /// Backups sent on a stream, because datagrams are off or blocked, or the intent does not fit one.
    pub stream_backup_count: u64,
    /// Extra copies of calls that were overdue, or that every executor with a copy had rejected.
    pub hedge_count: u64,
    /// Copies sent after a `pending`, or because an executor has failed, is recovering or is stopped.
    pub resend_count: u64,
    /// Streams that ended after they had opened.
    pub disconnect_count: u64,
}

impl std::iter::Sum for Statistics {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |total, part| Self {
            call_count: total.call_count + part.call_count,
            datagram_backup_count: total.datagram_backup_count + part.datagram_backup_count,
            stream_backup_count: total.stream_backup_count + part.stream_backup_count,
            hedge_count: total.hedge_count + part.hedge_count,
            resend_count: total.resend_count + part.resend_count,
            disconnect_count: total.disconnect_count + part.disconnect_count,
        })
    }
}
