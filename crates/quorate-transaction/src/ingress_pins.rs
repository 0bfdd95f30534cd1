//! Pins the inputs that no block fixes: the market price, the tip accounts, and the lookup tables of a bot's own instructions.
//!
//! The ingress writes them into the request body. It pins no entry of a table, only a length, and each executor reads
//! the entries from its own node.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use quorate_types::BuildError;
use solana_address::Address;

use crate::body::{BodyView, IngressPins};
use crate::builtin::instructions;
use crate::programs::COMPUTE_BUDGET_PROGRAM;
use crate::{LookupTable, SlotState, ValidationError};

/// Returns the lookup tables and the keys of a bot's own instructions. Other strategies name theirs only in a build, and
/// version 1 ignores the tables.
fn split_addresses<'a>(body: &BodyView<'a>) -> (&'a [Address], &'a [Address]) {
    let input = (body.strategy_name == instructions::NAME).then_some(body.input);
    let (tables, keys) = input.and_then(instructions::split_addresses).unwrap_or_default();
    (if body.options.is_version_1() { &[] } else { tables }, keys)
}

/// Returns the tables whose entries [`pin_body`] needs.
pub fn list_lookup_tables(body: &[u8]) -> &[Address] {
    BodyView::parse(body).map_or(&[], |body| split_addresses(&body).0)
}

/// Returns the keys of a bot's own instructions, or none for another strategy.
pub fn list_instruction_keys(body: &[u8]) -> &[Address] {
    BodyView::parse(body).map_or(&[], |body| split_addresses(&body).1)
}

/// Returns whether the action of `body` may depend on the accounts of its pinned slot.
pub fn is_reading_state(body: &[u8]) -> bool {
    BodyView::parse(body).is_ok_and(|body| body.strategy_name != instructions::NAME)
}

/// Returns `body` with its pins. `tables` has the finalized entries of each of [`list_lookup_tables`].
///
/// A pin that cannot affect the bytes is left out, so that two ingresses usually make the same request.
pub fn pin_body<'a>(
    body: &[u8],
    market_price: u64,
    max_fee_lamports: u64,
    tables: &[Arc<[Address]>],
    tip_accounts: impl Iterator<Item = &'a Address>,
) -> Result<Bytes, ValidationError> {
    let body = BodyView::parse(body)?;
    let (_, keys) = split_addresses(&body);
    let is_pinned_tip = |tip: &&Address| {
        body.strategy_name != instructions::NAME
            || (keys.contains(tip) && tables.iter().any(|table| table.contains(tip)))
    };
    let tip_prefixes =
        BTreeSet::from_iter(tip_accounts.filter(is_pinned_tip).map(|tip| tip.as_array().as_chunks().0[0]));
    let tip_prefixes = Vec::from_iter(tip_prefixes.into_iter().take(u8::MAX.into()));
    let compute_used_length = |entries: &Arc<[Address]>| {
        let indexes = keys.iter().filter_map(|key| entries.iter().position(|entry| entry == key));
        (indexes.max().map_or(0, |index| index + 1) as u16).to_le_bytes()
    };
    let table_lengths: Vec<_> = tables.iter().map(compute_used_length).collect();
    let has_own_price = body.options.compute_unit_price.is_some() || keys.contains(&COMPUTE_BUDGET_PROGRAM);
    let (market_price, max_fee_lamports) =
        if has_own_price || market_price == 0 { (0, 0) } else { (market_price, max_fee_lamports) };
    let pins =
        IngressPins { market_price, max_fee_lamports, table_lengths: &table_lengths, tip_prefixes: &tip_prefixes };
    BodyView { pins, ..body }.encode()
}

pub(crate) struct PinnedTable {
    address: Address,
    /// At least `length` of them.
    entries: Arc<[Address]>,
    length: usize,
}

impl PinnedTable {
    pub fn to_lookup_table(&self) -> LookupTable<'_> {
        LookupTable { address: self.address, entries: &self.entries[..self.length], ..LookupTable::default() }
    }
}

/// Returns the tables at `addresses` that have a pinned entry. An executor that lacks one abstains until it has read it.
pub(crate) fn find_pinned_tables(
    state: &SlotState,
    addresses: &[Address],
    lengths: &[[u8; 2]],
) -> Result<Vec<PinnedTable>, BuildError> {
    let source = &state.get_watched_state().ok_or(BuildError::SlotUnavailable)?.tables;
    let lengths = lengths.iter().map(|bytes| usize::from(u16::from_le_bytes(*bytes)));
    let find_table = |(address, length): (&Address, usize)| {
        Some(PinnedTable { address: *address, entries: source.find_entries(address, length)?, length })
    };
    // Asking for every table before the first failure lets the source read the missing ones together.
    let tables: Vec<_> = addresses.iter().zip(lengths).filter(|(_, length)| *length > 0).map(find_table).collect();
    tables.into_iter().collect::<Option<_>>().ok_or(BuildError::SlotUnavailable)
}
