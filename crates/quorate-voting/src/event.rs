//! What a shard reports for metrics, alarms and `explain`.

use quorate_types::{Digest, ExecutorSet, RefusalReason, RequestHash, Slot};

/// How an executor learned an outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutcomeSource {
    Receipt,
    Block,
    Peer,
    RefusalProof,
}

/// Executor indexes and rounds are bytes here, because the driver stores about ten events per intent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// `sender` is this executor if a client sent the request.
    RequestReceived {
        sender: u8,
        request_hash: RequestHash,
        pinned_slot: Slot,
        deadline_ms: u64,
    },
    VoteCounted {
        voter: u8,
        round: u8,
        /// The voter has no vote in an earlier round.
        is_first: bool,
        excluded: ExecutorSet,
        /// The size of the intent's batch here, or 1.
        member_count: u8,
        request_hash: RequestHash,
        digest: Digest,
    },
    SkipCounted {
        executor: u8,
        round: u8,
    },
    CloseCounted {
        executor: u8,
        reason: RefusalReason,
    },
    Certified {
        round: u8,
        voters: ExecutorSet,
    },
    /// A quorum has a record, but this executor sees no certificate: their bytes, requests or exclusions differ.
    QuorumVoted {
        voters: ExecutorSet,
    },
    Sent,
    /// The driver puts this in place of a `Sent` whose transmission it did not hand to the transport.
    NotSent {
        cause: &'static str,
    },
    Finished {
        source: OutcomeSource,
        refusal: Option<RefusalReason>,
        /// The transaction landed, and the ledger executed it with an error.
        has_failed: bool,
    },
    /// `executor` built other bytes for a request than those that landed or, if none did, than this executor.
    Mismatch {
        executor: u8,
        field: &'static str,
    },
    /// This executor built the request that landed, and got other bytes.
    Outvoted,
    /// Executors voted for different requests.
    SplitVote,
    /// A block holds an intent of which this executor has no record.
    UnknownLanding {
        slot: Slot,
    },
    /// A block or a peer contradicts a certificate or an outcome. No quorum produced the transaction, or a bug did.
    Contradiction,
}
