//! Integer conversions between token amounts and micro-dollars. Every division rounds down.

use quorate_types::RefusalReason::{self, InvalidAccount};

use super::{ASSET_REGISTRY, Asset, AssetRegistry, OraclePrice};
use crate::strategy::create_plan;
use crate::{PinnedState, Plan};

/// The basis points in a whole.
pub const BASIS_POINTS: u64 = 10_000;

/// A legacy message has room for the accounts of this many assets.
const MAX_LEGACY_ASSET_COUNT: usize = 4;

/// All that fit a `u64`.
const POWERS_OF_TEN: [u64; 20] = {
    let (mut powers, mut index) = ([1; 20], 1);
    while index < powers.len() {
        powers[index] = 10 * powers[index - 1];
        index += 1;
    }
    powers
};

/// Returns `value * numerator / denominator`. Only implausible account data can overflow or divide by zero.
#[inline]
pub(super) fn scale_value(value: u64, numerator: u64, denominator: u64) -> Result<u64, RefusalReason> {
    // A 128-bit division is a library call, whereas a 64-bit division by a constant compiles to a multiplication.
    if let Some(product) = value.checked_mul(numerator) {
        return product.checked_div(denominator).ok_or(InvalidAccount);
    }
    let quotient = (u128::from(value) * u128::from(numerator)).checked_div(denominator.into());
    quotient.and_then(|quotient| quotient.try_into().ok()).ok_or(InvalidAccount)
}

pub(super) fn add_values(left: u64, right: u64) -> Result<u64, RefusalReason> {
    left.checked_add(right).ok_or(InvalidAccount)
}

pub(super) fn read_registry<'a>(state: &PinnedState<'a>) -> Result<AssetRegistry<'a>, RefusalReason> {
    AssetRegistry::from_account(state.read_account(&ASSET_REGISTRY)?).ok_or(InvalidAccount)
}

/// Returns a plan without instructions, with the lookup table if it uses the accounts of too many assets.
pub(super) fn start_plan(registry: &AssetRegistry<'_>, asset_count: usize) -> Plan {
    let mut plan = create_plan();
    plan.lookup_tables.extend((asset_count > MAX_LEGACY_ASSET_COUNT).then_some(registry.lookup_table));
    plan
}

/// An asset and its price in micro-dollars per whole token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PricedAsset {
    pub asset: Asset,
    pub price: u64,
}

impl PricedAsset {
    #[inline(always)]
    pub fn read(state: &PinnedState<'_>, registry: &AssetRegistry<'_>, asset_index: u8) -> Result<Self, RefusalReason> {
        let asset = registry.get_asset(asset_index).ok_or(InvalidAccount)?;
        let price = OraclePrice::from_account(state.read_price_account(&asset.oracle)?).ok_or(InvalidAccount)?;
        Ok(Self { asset, price: price.0 })
    }

    /// Converts base units to micro-dollars.
    pub fn compute_value(&self, amount: u64) -> Result<u64, RefusalReason> {
        scale_value(amount, self.price, self.compute_units_per_token()?)
    }

    /// Converts micro-dollars to base units.
    pub fn compute_amount(&self, value: u64) -> Result<u64, RefusalReason> {
        scale_value(value, self.compute_units_per_token()?, self.price)
    }

    fn compute_units_per_token(&self) -> Result<u64, RefusalReason> {
        POWERS_OF_TEN.get(usize::from(self.asset.decimals)).copied().ok_or(InvalidAccount)
    }
}
