//! The state of each confirmed block: its recent blockhashes and the watched accounts, read from one bank in one call.

use std::sync::Arc;

use quorate_transaction::{Address, Hash, MAX_PIN_AGE_SLOTS, SlotState, SlotWindow, Snapshot, WatchedState};
use quorate_types::Slot;

use super::MAX_BLOCKHASH_AGE;
use super::rpc::{Node, create_error};
use super::tip::TipReceiver;
use crate::LedgerError;

/// Entry `i` of this account is the blockhash of the bank's height minus `i`.
const RECENT_BLOCKHASHES_SYSVAR: Address = Address::from_str_const("SysvarRecentB1ockHashes11111111111111111111");
const RECENT_BLOCKHASH_COUNT: usize = 150;
/// The sysvar is a count (8 bytes), then per entry a blockhash and a fee (8).
const SYSVAR_HEADER_BYTES: usize = 8;
const SYSVAR_ENTRY_BYTES: usize = 40;
const RETAINED_BLOCKHASH_COUNT: usize = (MAX_BLOCKHASH_AGE + MAX_PIN_AGE_SLOTS) as usize;

pub(super) struct StateReader {
    node: Node,
    tips: TipReceiver,
    watched_addresses: Arc<[Address]>,
    compute_unit_price: u64,
    /// Oldest first. The last is that of the window's newest height.
    blockhashes: Vec<Hash>,
    window: Option<SlotWindow>,
}

impl StateReader {
    pub fn new(node: Node, tips: TipReceiver, watched_addresses: Arc<[Address]>, compute_unit_price: u64) -> Self {
        Self { node, tips, watched_addresses, compute_unit_price, blockhashes: Vec::new(), window: None }
    }

    /// Waits for a later confirmed block, and returns the window that ends with it. A block between two polls has its
    /// blockhash and no accounts.
    pub async fn read_window(&mut self) -> Result<SlotWindow, LedgerError> {
        let previous_height = self.window.as_ref().map(SlotWindow::get_newest_slot);
        let addresses = [&self.watched_addresses[..], &[RECENT_BLOCKHASHES_SYSVAR]].concat();
        let mut position = self.tips.wait_for_tip(|tip| Some(tip.confirmed.height) > previous_height).await?.confirmed;
        let mut accounts = loop {
            let accounts = self.node.read_accounts(&addresses).await?;
            // The reply names only the slot, so its height is that of a poll that saw the same slot.
            if accounts.context.slot != position.solana_slot {
                position = self.tips.receive_tip().await?.confirmed;
            }
            if accounts.context.slot == position.solana_slot && Some(position.height) > previous_height {
                break accounts.value;
            }
        };
        let recent = parse_blockhashes(&accounts.pop().expect("the sysvar is the last address").data)?;
        let new_count = previous_height.map_or(1, |height| position.height - height);
        extend_chain(&mut self.blockhashes, &recent, new_count as usize)?;
        for age in (0..new_count.min(MAX_PIN_AGE_SLOTS + 1)).rev() {
            let accounts = if age == 0 { std::mem::take(&mut accounts) } else { Vec::new() };
            let snapshot = Snapshot {
                slot: position.height - age,
                blockhashes: self.blockhashes[..self.blockhashes.len() - age as usize].to_vec(),
                fee_estimate: self.compute_unit_price,
                accounts: self.watched_addresses.iter().copied().zip(accounts).collect(),
            };
            let solana_slot = (age == 0).then_some(position.solana_slot);
            let watched = WatchedState { addresses: Arc::clone(&self.watched_addresses), solana_slot };
            let state = SlotState::from_watched_snapshot(&snapshot, watched);
            self.window = Some(SlotWindow::from_state(state, self.window.as_ref()));
        }
        Ok(self.window.clone().expect("the loop has added a state"))
    }
}

/// Returns the sysvar's blockhashes, oldest first.
fn parse_blockhashes(data: &[u8]) -> Result<Vec<Hash>, LedgerError> {
    let (header, entries) = data.split_first_chunk::<SYSVAR_HEADER_BYTES>().unwrap_or((&[0; 8], &[]));
    let entries = entries.as_chunks::<SYSVAR_ENTRY_BYTES>().0.iter().take(Slot::from_le_bytes(*header) as usize);
    if entries.len() < RECENT_BLOCKHASH_COUNT {
        let count = entries.len();
        return Err(create_error(format!(
            "the chain has {count} recent blockhashes; expected {RECENT_BLOCKHASH_COUNT}"
        )));
    }
    Ok(entries.rev().map(|entry| Hash::new_from_array(*entry.first_chunk().expect("an entry has a hash"))).collect())
}

/// Appends the last `new_count` of `recent` to `chain`. Fails unless the hash before them is the last of `chain`.
fn extend_chain(chain: &mut Vec<Hash>, recent: &[Hash], new_count: usize) -> Result<(), LedgerError> {
    let Some(expected) = chain.last() else {
        chain.extend(recent);
        return Ok(());
    };
    if recent.iter().nth_back(new_count) != Some(expected) {
        return Err(create_error(format!(
            "the confirmed block {expected} is not {new_count} blocks before the newest"
        )));
    }
    chain.extend(&recent[recent.len() - new_count..]);
    chain.drain(..chain.len().saturating_sub(RETAINED_BLOCKHASH_COUNT));
    Ok(())
}
