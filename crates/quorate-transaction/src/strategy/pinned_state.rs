//! A strategy's view of the pinned slot.

use std::cell::{Cell, RefCell};
use std::fmt::Display;

use quorate_types::{RefusalReason, Slot};
use solana_address::Address;

use crate::state::{LookupTable, parse_lookup_table};
use crate::{Account, SlotState, Strategy, StreamedState, ValidationError};

/// A leader resolves lookup tables in its root block, and silently drops a transaction with entries that are not there.
/// The entries of a watched table's last extension are therefore left out for this long.
const MIN_TABLE_AGE_SLOTS: Slot = 64;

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
    reads: Reads,
}

/// What a build has read.
#[derive(Debug, Default)]
pub(super) struct Reads {
    hashes: Cell<InputHashes>,
    last_read_address: Cell<Option<Address>>,
    /// A read needed a part of the block that this executor has missed, so the build's result counts for nothing.
    has_missed_input: Cell<bool>,
    /// The most recent refusal that has a description.
    described_refusal: RefCell<Option<(RefusalReason, String)>>,
}

impl<'a> PinnedState<'a> {
    pub fn new(state: &'a SlotState, fee_payer: Address) -> Self {
        Self { state, fee_payer, reads: Reads::default() }
    }

    pub(super) fn get_slot_state(&self) -> &'a SlotState {
        self.state
    }

    pub(super) fn into_reads(self) -> Reads {
        self.reads
    }

    /// Replaces the reads with those of a copy on which the strategy has run.
    pub(super) fn set_reads(&self, Reads { hashes, last_read_address, has_missed_input, described_refusal }: Reads) {
        self.reads.hashes.swap(&hashes);
        self.reads.last_read_address.swap(&last_read_address);
        self.reads.has_missed_input.swap(&has_missed_input);
        self.reads.described_refusal.swap(&described_refusal);
    }

    /// Returns the pinned slot, which on Solana is a block height.
    pub fn get_slot(&self) -> Slot {
        self.state.get_slot()
    }

    /// Returns the pinned block's slot as Solana's programs see it.
    pub fn read_solana_slot(&self) -> Result<Slot, RefusalReason> {
        let slot = self.state.get_watched_state().map_or(Some(self.get_slot()), |watched| watched.solana_slot);
        slot.ok_or_else(|| self.record_missed_input())
    }

    fn record_missed_input(&self) -> RefusalReason {
        self.reads.has_missed_input.set(true);
        RefusalReason::PinUnavailable
    }

    pub(crate) fn has_missed_input(&self) -> bool {
        self.reads.has_missed_input.get()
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

    /// Returns the account, or `account_not_found` or `account_not_watched`. A difference in it is reported as `account_state`.
    pub fn read_account(&self, address: &Address) -> Result<&'a Account, RefusalReason> {
        self.read_into(|hashes| &mut hashes.account_state, address)
    }

    /// Like [`PinnedState::read_account`], but a difference is reported as `prices`.
    pub fn read_price_account(&self, address: &Address) -> Result<&'a Account, RefusalReason> {
        self.read_into(|hashes| &mut hashes.prices, address)
    }

    /// Returns `reason`. If the strategy returns it in turn, the bot gets `detail` with the refusal.
    pub fn describe_refusal(&self, reason: RefusalReason, detail: impl Display) -> RefusalReason {
        self.reads.described_refusal.replace(Some((reason, detail.to_string())));
        reason
    }

    /// Returns the description of `reason`, or else what the strategy read last.
    pub(crate) fn explain_refusal(&self, strategy: &dyn Strategy, reason: RefusalReason) -> ValidationError {
        let detail = match (self.reads.described_refusal.take(), self.reads.last_read_address.get()) {
            (Some((described_reason, detail)), _) if described_reason == reason => detail,
            (_, Some(address)) => format!("{reason} after reading account {address}"),
            (_, None) => reason.to_string(),
        };
        let (name, version, slot) = (strategy.get_name(), strategy.get_version(), self.get_slot());
        ValidationError::new(reason, format!("strategy {name:?} version {version} at slot {slot}: {detail}"))
    }

    pub(crate) fn read_lookup_table(&self, address: &Address) -> Result<LookupTable<'a>, RefusalReason> {
        let account = self.read_into(|hashes| &mut hashes.lookup_tables, address)?;
        let table = parse_lookup_table(*address, account).ok_or_else(|| {
            let detail = format_args!("account {address} is not an active lookup table");
            self.describe_refusal(RefusalReason::InvalidAccount, detail)
        })?;
        let rooted_slot = table.last_extended_slot.saturating_add(MIN_TABLE_AGE_SLOTS);
        if self.state.get_watched_state().is_some() && self.read_solana_slot()? < rooted_slot {
            return Ok(LookupTable { entries: &table.entries[..table.previous_length], ..table });
        }
        Ok(table)
    }

    pub(crate) fn get_input_hashes(&self) -> InputHashes {
        self.reads.hashes.get()
    }

    fn read_into(
        &self,
        select_hash: impl FnOnce(&mut InputHashes) -> &mut u64,
        address: &Address,
    ) -> Result<&'a Account, RefusalReason> {
        let reject_address =
            |cause| self.describe_refusal(RefusalReason::AccountNotWatched, format_args!("account {address} {cause}"));
        let unpolled = self.state.get_watched_state().filter(|watched| !watched.addresses.contains(address));
        let entry = match unpolled.map(|watched| &watched.streamed) {
            None => self.read_solana_slot().map(|_| self.state.get_account_entry(address))?,
            Some(StreamedState::Disabled) => return Err(reject_address("is not in ledger.watched_accounts")),
            Some(StreamedState::Missing) => return Err(self.record_missed_input()),
            // A strategy may take `account_not_found` for an empty account, and this one may exist with another owner.
            Some(StreamedState::Present(accounts)) => Some(accounts.get_entry(address).ok_or_else(|| {
                reject_address("does not exist, or matches neither ledger.watch nor ledger.watched_accounts")
            })?),
        };
        self.record_read(select_hash, entry.map_or(0, |entry| entry.hash));
        self.reads.last_read_address.set(Some(*address));
        entry.map(|entry| &entry.account).ok_or_else(|| {
            self.describe_refusal(RefusalReason::AccountNotFound, format_args!("account {address} does not exist"))
        })
    }

    fn record_read(&self, select_hash: impl FnOnce(&mut InputHashes) -> &mut u64, value: u64) {
        let mut hashes = self.reads.hashes.get();
        let hash = select_hash(&mut hashes);
        *hash = xxhash_rust::xxh3::xxh3_64_with_seed(&value.to_le_bytes(), *hash);
        self.reads.hashes.set(hashes);
    }
}
