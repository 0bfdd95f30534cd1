//! The immutable state of one slot.

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use quorate_types::{MAX_PIN_AGE_SLOTS, SOLANA_MAX_PIN_AGE_SLOTS, Slot};
use solana_address::Address;
use solana_hash::Hash;

use super::account_map::{AccountEntry, AccountMap};
use super::{Account, Rent, SlotUpdate, Snapshot, StreamedState, TableSource};

/// The number of blockhashes that a state retains, its own included.
pub const BLOCKHASH_HISTORY_SLOTS: usize = 1024;

/// Accounts, fee estimate and blockhash history at the end of one slot. Cloning takes constant time.
#[derive(Clone)]
pub struct SlotState {
    slot: Slot,
    time_ms: u64,
    fee_estimate: u64,
    blockhashes: Arc<[Hash]>,
    accounts: AccountMap,
    /// `None` if the state holds every account of the ledger.
    watched: Option<WatchedState>,
}

/// The limits of a state that was read from a Solana node.
#[derive(Clone, Debug)]
pub struct WatchedState {
    /// The accounts that the polls read.
    pub addresses: Arc<[Address]>,
    /// `None` if the polls missed the block, so that the state lacks their accounts.
    pub solana_slot: Option<Slot>,
    pub streamed: StreamedState,
    pub tables: Arc<dyn TableSource>,
    pub rent: Rent,
    /// The start of [`SlotState::get_time_range_ms`].
    pub min_time_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("slot update is out of order: expected_slot={expected_slot}, actual_slot={actual_slot}")]
pub struct SlotGapError {
    pub expected_slot: Slot,
    pub actual_slot: Slot,
}

impl SlotState {
    pub fn from_snapshot(snapshot: &Snapshot) -> Self {
        let mut state = Self {
            slot: snapshot.slot,
            time_ms: snapshot.time_ms,
            fee_estimate: snapshot.fee_estimate,
            blockhashes: get_suffix(&snapshot.blockhashes, BLOCKHASH_HISTORY_SLOTS).into(),
            accounts: AccountMap::new(),
            watched: None,
        };
        state.accounts.apply_changes(&snapshot.accounts);
        state
    }

    pub fn from_watched_snapshot(snapshot: &Snapshot, watched: WatchedState) -> Self {
        Self { watched: Some(watched), ..Self::from_snapshot(snapshot) }
    }

    pub fn get_watched_state(&self) -> Option<&WatchedState> {
        self.watched.as_ref()
    }

    pub fn get_watched_state_mut(&mut self) -> Option<&mut WatchedState> {
        self.watched.as_mut()
    }

    pub fn get_rent(&self) -> Rent {
        self.watched.as_ref().map_or_else(Rent::default, |watched| watched.rent)
    }

    pub(crate) fn get_max_pin_age_slots(&self) -> Slot {
        if self.watched.is_some() { SOLANA_MAX_PIN_AGE_SLOTS } else { MAX_PIN_AGE_SLOTS }
    }

    /// Returns the state of the next slot, in time proportional to the number of changed accounts.
    pub fn derive_next(&self, update: &SlotUpdate) -> Result<Self, SlotGapError> {
        if self.slot.checked_add(1) != Some(update.slot) {
            return Err(SlotGapError { expected_slot: self.slot.saturating_add(1), actual_slot: update.slot });
        }
        let older_blockhashes = get_suffix(&self.blockhashes, BLOCKHASH_HISTORY_SLOTS - 1);
        let mut state = Self {
            slot: update.slot,
            time_ms: update.time_ms,
            fee_estimate: update.fee_estimate,
            blockhashes: older_blockhashes.iter().copied().chain([update.blockhash]).collect(),
            accounts: self.accounts.clone(),
            watched: None,
        };
        state.accounts.apply_changes(&update.accounts);
        Ok(state)
    }

    pub fn get_slot(&self) -> Slot {
        self.slot
    }

    /// Returns the timestamp of the slot's block, in Unix milliseconds, or for a missed block that of the next known one.
    pub fn get_time_ms(&self) -> u64 {
        self.time_ms
    }

    /// Returns the possible timestamps of the slot's block. There are several only if the executor has missed the block.
    pub fn get_time_range_ms(&self) -> RangeInclusive<u64> {
        self.watched.as_ref().map_or(self.time_ms, |watched| watched.min_time_ms)..=self.time_ms
    }

    /// Returns the estimate in micro-lamports per compute unit.
    pub fn get_fee_estimate(&self) -> u64 {
        self.fee_estimate
    }

    /// Returns the blockhash of `slot`, unless it is later than this state or older than its history.
    pub fn get_blockhash(&self, slot: Slot) -> Option<&Hash> {
        let age = usize::try_from(self.slot.checked_sub(slot)?).ok()?;
        self.blockhashes.iter().nth_back(age)
    }

    pub fn get_account(&self, address: &Address) -> Option<&Account> {
        self.get_account_entry(address).map(|entry| &entry.account)
    }

    pub(crate) fn get_account_entry(&self, address: &Address) -> Option<&AccountEntry> {
        self.accounts.get(address)
    }

    /// See [`AccountMap::prefetch_accounts`].
    pub(crate) fn prefetch_accounts<'a>(pairs: impl Iterator<Item = (&'a Self, &'a Address)>) {
        AccountMap::prefetch_accounts(pairs.map(|(state, address)| (&state.accounts, address)));
    }

    pub fn get_account_count(&self) -> usize {
        self.accounts.len()
    }
}

impl fmt::Debug for SlotState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut output = formatter.debug_struct("SlotState");
        output.field("slot", &self.slot).field("account_count", &self.accounts.len()).finish_non_exhaustive()
    }
}

fn get_suffix<T>(items: &[T], max_length: usize) -> &[T] {
    &items[items.len().saturating_sub(max_length)..]
}
