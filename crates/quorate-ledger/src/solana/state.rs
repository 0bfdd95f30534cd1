//! Turns the confirmed banks into the window of states that a request may pin.

use std::sync::Arc;

use quorate_transaction::{Address, SlotState, SlotWindow, Snapshot, StreamedState, WatchedState};
use quorate_types::{SOLANA_MAX_PIN_AGE_SLOTS, Slot};
use tokio::sync::watch;

use super::geyser::RecentAccounts;
use super::tables::TableCache;
use super::tip::{Bank, TipPoller};

pub(super) struct StateReader {
    pub tips: Arc<TipPoller>,
    pub tables: Arc<TableCache>,
    pub table_updates: watch::Receiver<()>,
    pub streamed_accounts: watch::Receiver<RecentAccounts>,
    pub watched_addresses: Arc<[Address]>,
    pub compute_unit_price: u64,
    pub window: Option<SlotWindow>,
    /// The Solana slot of the window's newest block.
    pub solana_slot: Slot,
}

impl StateReader {
    /// Waits for a later confirmed block, and returns the window that ends with it. After a read of lookup tables or a
    /// streamed block it returns a window of the same blocks, so that the builds which wait for those are repeated.
    pub async fn read_window(&mut self) -> SlotWindow {
        let previous_height = self.window.as_ref().map(SlotWindow::get_newest_slot);
        tokio::select! {
            bank = self.tips.wait_for_bank(|position| Some(position.height) > previous_height) => self.add_bank(&bank),
            _ = self.table_updates.changed(), if previous_height.is_some() => {}
            Ok(()) = self.streamed_accounts.changed(), if previous_height.is_some() => {}
        }
        let window = self.window.as_mut().expect("a bank has been added");
        add_streamed_accounts(window, &self.streamed_accounts.borrow_and_update());
        window.clone()
    }

    /// A block between the window's newest and `bank` has its blockhash and no accounts.
    fn add_bank(&mut self, bank: &Bank) {
        self.window.take_if(|window| {
            let height = window.get_newest_slot();
            let state = window.get_newest_state();
            // A missed block could have either rent.
            let has_unknown_rent = state.get_rent() != bank.rent && bank.position.height > height + 1;
            has_unknown_rent || state.get_blockhash(height) != bank.find_blockhash(height).as_ref()
        });
        let previous_time_ms =
            self.window.as_ref().map_or(bank.time_ms, |window| window.get_newest_state().get_time_ms());
        let new_count = self.window.as_ref().map_or(1, |window| bank.position.height - window.get_newest_slot());
        // Without watched accounts a block lacks only its slot, which is known unless one was skipped.
        let previous_slot = std::mem::replace(&mut self.solana_slot, bank.position.solana_slot);
        let is_complete = self.watched_addresses.is_empty() && previous_slot + new_count == self.solana_slot;
        for age in (0..new_count.min(SOLANA_MAX_PIN_AGE_SLOTS + 1)).rev() {
            let accounts = if age == 0 { &bank.accounts[..] } else { &[] };
            let snapshot = Snapshot {
                slot: bank.position.height - age,
                time_ms: bank.time_ms,
                blockhashes: bank.blockhashes[..bank.blockhashes.len() - age as usize].to_vec(),
                fee_estimate: self.compute_unit_price,
                accounts: self.watched_addresses.iter().copied().zip(accounts.iter().cloned()).collect(),
            };
            let watched = WatchedState {
                addresses: Arc::clone(&self.watched_addresses),
                solana_slot: (age == 0 || is_complete).then(|| self.solana_slot - age),
                streamed: StreamedState::Missing,
                tables: self.tables.clone(),
                rent: bank.rent,
                min_time_ms: if age == 0 { bank.time_ms } else { previous_time_ms },
            };
            let state = SlotState::from_watched_snapshot(&snapshot, watched);
            self.window = Some(SlotWindow::from_state(state, self.window.as_ref()));
        }
    }
}

/// Completes the states that lack their streamed accounts. The others keep theirs, so that a pin always gives the same.
fn add_streamed_accounts(window: &mut SlotWindow, recent: &RecentAccounts) {
    for state in window.get_states_mut() {
        let blockhash = *state.get_blockhash(state.get_slot()).expect("a state has its own blockhash");
        let watched = state.get_watched_state_mut().expect("the state is of Solana");
        if matches!(watched.streamed, StreamedState::Missing) {
            let (streamed, solana_slot) = recent.find_state(&blockhash);
            watched.streamed = streamed;
            watched.solana_slot = watched.solana_slot.or(solana_slot.filter(|_| watched.addresses.is_empty()));
        }
    }
}
