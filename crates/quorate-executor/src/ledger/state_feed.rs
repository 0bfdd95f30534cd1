//! Keeps the recent slots' state, from this executor's own feed.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;

use quorate_ledger::{LedgerConnection, LedgerError, Subscription};
use quorate_transaction::{Rent, SlotWindow};
use quorate_types::{IncompleteSlots, Slot};

use super::LedgerState;
use crate::clock::get_monotonic_us;

/// The recent slots' state.
pub struct Feed {
    pub window: SlotWindow,
    /// When the newest slot arrived.
    pub updated_us: u64,
}

pub(super) type FirstSubscription = JoinHandle<Result<Subscription<SlotWindow>, LedgerError>>;

/// A connection that reads its first state in the background. That takes about as long as opening the data directory.
pub struct SubscribingConnection {
    pub(super) connection: Arc<dyn LedgerConnection>,
    pub(super) first_subscription: FirstSubscription,
}

impl SubscribingConnection {
    pub fn new(connection: Box<dyn LedgerConnection>) -> Self {
        let connection: Arc<dyn LedgerConnection> = connection.into();
        let thread_connection = Arc::clone(&connection);
        let first_subscription = std::thread::spawn(move || {
            let Subscription { identity, mut messages } = thread_connection.subscribe_state()?;
            let first_message = messages.next();
            Ok(Subscription { identity, messages: Box::new(first_message.into_iter().chain(messages)) })
        });
        Self { connection, first_subscription }
    }
}

impl LedgerState {
    /// Returns the feed's newest slot, once the feed has reached a slot that the ledger reported after the start.
    pub fn get_newest_slot(&self) -> Option<Slot> {
        let start_slot = self.start_slot_number.load(Ordering::Relaxed).checked_sub(1)?;
        Some(self.feed.load().as_ref()?.window.get_newest_slot()).filter(|&slot| slot >= start_slot)
    }

    /// Returns the rent of the feed's newest slot, or the default before the first.
    pub fn get_rent(&self) -> Rent {
        self.feed.load().as_ref().map_or_else(Rent::default, |feed| feed.window.get_newest_state().get_rent())
    }

    /// Publishes each new slot in [`LedgerState::feed`], and calls `handle_input` after any new input of builds. Returns
    /// only a failure.
    pub fn run_state_feed(&self, mut handle_input: impl FnMut()) -> anyhow::Result<()> {
        let handle_message = |window: SlotWindow| {
            // A new subscription starts some slots back. The published state never does.
            let (slot, previous) = (window.get_newest_slot(), self.feed.load_full());
            let previous = previous.filter(|feed| feed.window.get_newest_slot() >= slot);
            // A window of the same slots may have further accounts.
            let has_new_accounts = |feed: &Feed| {
                feed.window.get_newest_slot() == slot
                    && feed.window.find_incomplete_slots() != IncompleteSlots::default()
            };
            if previous.as_deref().is_none_or(has_new_accounts) {
                let updated_us = previous.map_or_else(get_monotonic_us, |feed| feed.updated_us);
                self.feed.store(Some(Arc::new(Feed { window, updated_us })));
            }
            handle_input();
            Ok(None)
        };
        let subscribe = |_| {
            let first_subscription = self.first_subscription.lock().take();
            first_subscription.map_or_else(
                || self.connection.subscribe_state(),
                |thread| thread.join().expect("a subscription does not panic"),
            )
        };
        self.run_subscription("state", subscribe, handle_message)
    }
}
