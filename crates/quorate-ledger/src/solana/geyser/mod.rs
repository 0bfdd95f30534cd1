//! Accounts and landings from a Yellowstone gRPC server. `journal/solana-streams.md` has the design.
//!
//! The polls remain the only source of heights and finality. A streamed block is used only under a blockhash that they
//! have shown, and a missing one costs a vote or a `getBlock` call.
//!
//! | The stream | Accounts | Landings |
//! | --- | --- | --- |
//! | Is cut, is silent or skips a block | The executor abstains, and asks for a replay or reads a snapshot. | `getBlock` |
//! | Trails, or is on another fork | It abstains until the stream has the pinned block. | `getBlock`, after a wait |
//! | Omits a transaction, or has one that the node lacks | | `getBlock` |
//! | Omits a write from one subscription | A new snapshot, or the account is unwatched until its next write | `getBlock` |
//! | Sends an update after its block, or two versions of a slot | A new snapshot | `getBlock` |
//!
//! A stream that omits a change from every subscription is a faulty node, which the other executors outvote.

mod accounts;
mod landings;
mod snapshot;
mod subscription;

use std::time::{Duration, Instant};

use quorate_types::{Backoff, SOLANA_MAX_PIN_AGE_SLOTS};

pub(super) use self::accounts::{AccountStream, RecentAccounts};
pub(super) use self::landings::{LandingStream, StreamedSlot};
pub(super) use self::subscription::GeyserServer;

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(5));
/// A subscription that lasts this long resets the backoff.
const STABLE_DURATION: Duration = Duration::from_secs(10);
/// A stream that lacks this many of the newest confirmed blocks is a problem.
const MAX_LAG_BLOCKS: u64 = SOLANA_MAX_PIN_AGE_SLOTS;

/// The delays between subscriptions.
struct RetryTimer {
    failure_count: u32,
    attempted_at: Instant,
}

impl RetryTimer {
    fn new() -> Self {
        Self { failure_count: 0, attempted_at: Instant::now() }
    }

    async fn wait_for_retry(&mut self) {
        let failure_count = if self.attempted_at.elapsed() > STABLE_DURATION { 0 } else { self.failure_count };
        tokio::time::sleep(RETRY_BACKOFF.compute_delay(failure_count)).await;
        *self = Self { failure_count: failure_count.saturating_add(1), attempted_at: Instant::now() };
    }
}
