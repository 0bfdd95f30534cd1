//! Keeps the recent slots' state, from this executor's own feed.

use std::sync::Arc;

use anyhow::Context;
use quorate_ledger::StateMessage;
use quorate_transaction::SlotWindow;

use super::{Feed, run_subscription};
use crate::clock::get_monotonic_us;
use crate::shards::ShardInput;
use crate::shared::Shared;

pub fn run_state_feed(shared: &Arc<Shared>) -> anyhow::Result<()> {
    let mut subscribed_window: Option<SlotWindow> = None;
    let handle_message = |message| {
        let window = match message {
            StateMessage::Snapshot(snapshot) => subscribed_window.insert(SlotWindow::from_snapshot(&snapshot)),
            StateMessage::Update(update) => {
                let window = subscribed_window.as_mut().context("the state feed began without a snapshot")?;
                window.apply_update(&update)?;
                window
            }
        };
        // A new subscription starts some slots back. The published state never does.
        let feed = &shared.ledger_state.feed;
        if feed.load().as_ref().is_none_or(|feed| feed.window.get_newest_slot() < window.get_newest_slot()) {
            feed.store(Some(Arc::new(Feed { window: window.clone(), updated_us: get_monotonic_us() })));
            shared.shards.broadcast(|| ShardInput::NewSlot);
        }
        Ok(())
    };
    run_subscription(shared, |timeout| shared.ledger.subscribe_state(timeout), handle_message)
}
