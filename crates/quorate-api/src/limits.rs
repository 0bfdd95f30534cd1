//! The defaults and limits of the API. `docs/reference/api.md` lists them for users.

pub use quorate_types::{DEFAULT_WINDOW_MS, MAX_WINDOW_MS};

pub const MAX_INTENT_ID_BYTES: usize = 128;

pub const DEFAULT_WAIT_MS: u32 = 5_000;
pub const MAX_WAIT_MS: u32 = 60_000;

/// A `triggered_at_ms` that leads the cluster's clock by at most this much is clamped to that clock.
pub const MAX_TRIGGER_LEAD_MS: u64 = 1_000;
/// September 2001. Unix time in seconds is below this value.
pub const MIN_TRIGGERED_AT_MS: u64 = 1_000_000_000_000;
/// How far a pin may lead the cluster's newest slot.
pub const MAX_PIN_LEAD_SLOTS: u64 = 16;
/// How far a call's `default_pin_slot` may trail the executor's pin before the executor replaces it.
pub const MAX_DEFAULT_PIN_LAG_SLOTS: u64 = 2;

pub const MAX_JSON_BODY_BYTES: usize = 64 << 10;
/// Holds a full page of the longest ids, with every byte escaped.
pub const MAX_FIND_BODY_BYTES: usize = 1 << 20;
/// The limit of one encoded `quorate.v1.Intent`.
pub const MAX_INTENT_BYTES: usize = 16 << 10;
/// The limit of one gRPC message from a client.
pub const MAX_MESSAGE_BYTES: usize = 256 << 10;
pub const MAX_BATCH_CALL_COUNT: usize = 1_024;
/// The limit of the encoded `quorate.v1.CallBatch` in one datagram. The IPv4 packet then has 1,400 bytes, as between
/// executors. Probes are small, and would not show that larger packets are lost.
pub const MAX_DATAGRAM_BATCH_BYTES: usize = 1_344;
/// A backup of a larger encoded intent goes on the stream. The rest of a datagram holds the other fields of its call.
pub const MAX_DATAGRAM_INTENT_BYTES: usize = MAX_DATAGRAM_BATCH_BYTES - 36;
/// How long an executor keeps a deferred acknowledgement while it has nothing else to send.
pub const MAX_ACKNOWLEDGEMENT_DELAY_MS: u64 = 40;
/// The limit of one token's calls that wait for an answer at one executor.
pub const MAX_WAITING_CALL_COUNT: usize = 250_000;

pub const MAX_OUTCOME_PAGE_LENGTH: usize = 1_000;

/// The HTTP/2 flow-control window. It holds 100,000 requests/s of 300 bytes over a round trip of 230 ms.
pub const HTTP2_WINDOW_BYTES: u32 = 16 << 20;
