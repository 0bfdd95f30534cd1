//! A strategy's view of the pinned slot.

use std::cell::Cell;

use quorate_types::{RefusalReason, Slot};
use solana_address::Address;

use crate::state::{LookupTable, parse_lookup_table};
use crate::{Account, SlotState};

/// A hash per class of input that a build has read. Zero means that it read none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct InputHashes {
    pub fee_estimate: u64,
    pub prices: u64,
    pub account_state: u64,
    pub lookup_tables: u64,
}

/// Everything outside the request that a strategy may depend on. It records each read, so that a digest mismatch
/// names the input that differed.
#[derive(Debug)]
pub struct PinnedState<'a> {
    state: &'a SlotState,
    fee_payer: Address,
    hashes: Cell<InputHashes>,
}

impl<'a> PinnedState<'a> {
    pub fn new(state: &'a SlotState, fee_payer: Address) -> Self {
        Self { state, fee_payer, hashes: Cell::default() }
    }

    pub fn get_slot(&self) -> Slot {
        self.state.get_slot()
    }

    /// Returns the only signer of the transaction.
    pub fn get_fee_payer(&self) -> Address {
        self.fee_payer
    }

    /// Returns the estimate in micro-lamports per compute unit.
    pub fn read_fee_estimate(&self) -> u64 {
        let fee_estimate = self.state.get_fee_estimate();
        self.record_read(|hashes| &mut hashes.fee_estimate, fee_estimate);
        fee_estimate
    }

    /// Returns the account, or `account_not_found`. A difference in it is reported as `account_state`.
    pub fn read_account(&self, address: &Address) -> Result<&'a Account, RefusalReason> {
        self.read_into(|hashes| &mut hashes.account_state, address)
    }

    /// Like [`PinnedState::read_account`], but a difference is reported as `prices`.
    pub fn read_price_account(&self, address: &Address) -> Result<&'a Account, RefusalReason> {
        self.read_into(|hashes| &mut hashes.prices, address)
    }

    pub(crate) fn read_lookup_table(&self, address: &Address) -> Result<LookupTable<'a>, RefusalReason> {
        let account = self.read_into(|hashes| &mut hashes.lookup_tables, address)?;
        parse_lookup_table(*address, account).ok_or(RefusalReason::InvalidAccount)
    }

    pub(crate) fn get_input_hashes(&self) -> InputHashes {
        self.hashes.get()
    }

    fn read_into(
        &self,
        select_hash: impl FnOnce(&mut InputHashes) -> &mut u64,
        address: &Address,
    ) -> Result<&'a Account, RefusalReason> {
        let entry = self.state.get_account_entry(address);
        self.record_read(select_hash, entry.map_or(0, |entry| entry.hash));
        entry.map(|entry| &entry.account).ok_or(RefusalReason::AccountNotFound)
    }

    fn record_read(&self, select_hash: impl FnOnce(&mut InputHashes) -> &mut u64, value: u64) {
        let mut hashes = self.hashes.get();
        let hash = select_hash(&mut hashes);
        *hash = xxhash_rust::xxh3::xxh3_64_with_seed(&value.to_le_bytes(), *hash);
        self.hashes.set(hashes);
    }
}
