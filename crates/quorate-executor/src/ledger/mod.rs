//! The threads that read from the ledger: receipts, slot state and blocks.

mod follower;
mod receipts;
mod state_feed;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use arc_swap::{ArcSwap, ArcSwapOption};
pub use follower::start_follower;
use parking_lot::Mutex;
use quorate_ledger::Subscription;
use quorate_protocol::{LedgerDelay, Slot};
use quorate_scheduling::Placement;
use quorate_transaction::SlotWindow;

use crate::clock::get_monotonic_us;
use crate::shared::Shared;

/// The ledger counts as unreachable after this long without a pong.
const PONG_TIMEOUT_US: u64 = 100_000;
const RESUBSCRIBE_DELAY: Duration = Duration::from_millis(100);
/// A subscription is renewed after this many silent slots, and this time more.
const FEED_TIMEOUT_SLOTS: u64 = 3;
const FEED_TIMEOUT_MARGIN: Duration = Duration::from_secs(1);

/// The recent slots' state.
pub struct Feed {
    pub window: SlotWindow,
    /// When the newest slot arrived.
    pub updated_us: u64,
}

#[derive(Clone, Copy)]
struct Pong {
    received_us: u64,
    round_trip: Duration,
    newest_slot: Slot,
}

#[derive(Default)]
pub struct LedgerState {
    pub feed: ArcSwapOption<Feed>,
    pub delay: ArcSwap<LedgerDelay>,
    newest_pong: Mutex<Option<Pong>>,
    /// The ledger's newest slot in the first pong, plus one; zero before it.
    first_pong_slot_number: AtomicU64,
}

impl LedgerState {
    /// Returns the feed's newest slot, once the feed has reached a slot that the ledger reported after the start.
    pub fn get_newest_slot(&self) -> Option<Slot> {
        let start_slot = self.first_pong_slot_number.load(Ordering::Relaxed).checked_sub(1)?;
        Some(self.feed.load().as_ref()?.window.get_newest_slot()).filter(|&slot| slot >= start_slot)
    }

    /// Returns the newest slot that the ledger is known to have completed.
    pub fn get_ledger_slot(&self) -> Slot {
        self.newest_pong.lock().map_or(0, |pong| pong.newest_slot).max(self.get_newest_slot().unwrap_or(0))
    }

    /// Returns the round trip to the ledger, or `None` if it is unreachable.
    pub fn get_round_trip(&self) -> Option<Duration> {
        let pong = (*self.newest_pong.lock())?;
        (get_monotonic_us() <= pong.received_us + PONG_TIMEOUT_US).then_some(pong.round_trip)
    }
}

pub fn start_ledger_threads(shared: &Arc<Shared>) {
    shared.spawn_thread("receipts", Placement::LastCpu, receipts::run_receipts);
    shared.spawn_thread("state-feed", Placement::Any, state_feed::run_state_feed);
}

/// Passes each message to `handle_message`, and calls `subscribe` again whenever the subscription fails.
fn run_subscription<T: Send + 'static>(
    shared: &Shared,
    subscribe: impl Fn(Duration) -> io::Result<Subscription<T>>,
    mut handle_message: impl FnMut(T) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let timeout = Duration::from_millis(FEED_TIMEOUT_SLOTS * shared.config.settings.slot_ms) + FEED_TIMEOUT_MARGIN;
    let mut is_failure_reported = false;
    loop {
        for message in subscribe(timeout).unwrap_or_else(|error| Box::new(std::iter::once(Err(error)))) {
            let was_reported = std::mem::replace(&mut is_failure_reported, message.is_err());
            match message {
                Ok(message) => handle_message(message)?,
                Err(error) if !was_reported => tracing::warn!("a ledger subscription failed: {error}"),
                Err(_) => {}
            }
        }
        std::thread::sleep(RESUBSCRIBE_DELAY);
    }
}
