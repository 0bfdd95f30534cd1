//! Assets and their prices.

use quorate_transaction::builtin::{Asset, BASIS_POINTS, OraclePrice, PricedAsset};
use quorate_transaction::{Account, Address};
use quorate_types::Slot;

use crate::market::addresses::{Namespace, derive_address};
use crate::market::random::{Random, Stream};

pub const ASSET_COUNT: usize = 32;

const PARTS_PER_MILLION: u64 = 1_000_000;
/// A price follows a trend within 2.5% of its base, and adds up to 0.5% of noise in each slot.
const TREND_PPM: u64 = 25_000;
const NOISE_PPM: u64 = 5_000;
const TREND_PERIOD_SLOTS: Slot = 16;

/// Returns the asset at `asset_index` with its base price, from 0.1 to 10,000 dollars.
pub(crate) fn create_asset(random: Random, asset_index: usize) -> PricedAsset {
    let mut values = random.create_sequence(Stream::Asset, [asset_index as u64, 0]);
    let [mint, oracle, reserve, reserve_vault, fee_vault, pool, pool_vault] =
        std::array::from_fn(|field_index| derive_address(Namespace::Asset, 8 * asset_index + field_index));
    let asset = Asset {
        mint,
        oracle,
        reserve,
        reserve_vault,
        fee_vault,
        pool,
        pool_vault,
        decimals: values.draw_value(6..=9) as u8,
        liquidation_threshold_bps: values.draw_value(6_500..=9_000) as u16,
        liquidation_bonus_bps: values.draw_value(200..=800) as u16,
    };
    PricedAsset { asset, price: values.draw_value(100_000..=1_000_000) * 10u64.pow(values.draw_value(0..=4) as u32) }
}

/// Returns the price of the asset at `asset_index` in `slot`, within 3% of `base_price`.
pub(crate) fn compute_price(random: Random, asset_index: usize, base_price: u64, slot: Slot) -> u64 {
    let draw_offset = |stream, time, amplitude| {
        random.create_sequence(stream, [asset_index as u64, time]).draw_value(0..=2 * amplitude)
    };
    let (period, phase) = (slot / TREND_PERIOD_SLOTS, slot % TREND_PERIOD_SLOTS);
    let [start, end] = [period, period + 1].map(|period| draw_offset(Stream::PriceTrend, period, TREND_PPM));
    let trend = (start * (TREND_PERIOD_SLOTS - phase) + end * phase) / TREND_PERIOD_SLOTS;
    let factor_ppm =
        PARTS_PER_MILLION - TREND_PPM - NOISE_PPM + trend + draw_offset(Stream::PriceNoise, slot, NOISE_PPM);
    base_price * factor_ppm / PARTS_PER_MILLION
}

/// Raises each oracle price in `accounts` by 0.2% to 1%, as the `corrupt_input` fault requires. Every caller gets the
/// same wrong prices. They change the bytes of every liquidation and rebalance, and make no unhealthy position healthy.
pub fn corrupt_prices(accounts: &mut [(Address, Account)]) {
    for (address, account) in accounts {
        if let Some(OraclePrice(price)) = OraclePrice::from_account(account) {
            let error_bps = 20 + u64::from(address.as_array()[0]) % 81;
            *account = OraclePrice(price.saturating_add(price.div_ceil(BASIS_POINTS) * error_bps)).to_account();
        }
    }
}
