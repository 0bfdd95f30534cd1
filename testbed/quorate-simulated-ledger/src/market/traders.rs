//! The contents of positions and portfolios.

use quorate_transaction::Account;
use quorate_transaction::builtin::{BASIS_POINTS, Balance, Portfolio, Position};
use quorate_types::Slot;

use crate::market::addresses::{Namespace, derive_address};
use crate::market::random::Stream;
use crate::market::{ASSET_COUNT, AccountClass, Market};

/// Each account's balances change once in this many slots: in those where `slot + index` is a multiple of it.
pub(crate) const CHANGE_PERIOD_SLOTS: Slot = 500;
pub(crate) const MICRO_DOLLARS: u64 = 1_000_000;

impl Market {
    /// Returns the indexes of the four distinct assets that an account holds in every slot.
    pub(crate) fn choose_assets(&self, class: AccountClass, index: usize) -> [usize; 4] {
        let mut values = self.random.create_sequence(Stream::AssetChoice, [class as u64, index as u64]);
        let first = values.draw_value(0..=ASSET_COUNT as u64 - 1) as usize;
        let stride = values.draw_value(1..=ASSET_COUNT as u64 / 4) as usize;
        std::array::from_fn(|step| (first + step * stride) % ASSET_COUNT)
    }

    pub(crate) fn create_trader_account(&self, class: AccountClass, index: usize, slot: Slot) -> Account {
        let period = slot.wrapping_add(index as u64) / CHANGE_PERIOD_SLOTS;
        let mut values = self.random.create_sequence(Stream::Balances, [(class as u64) << 32 | index as u64, period]);
        let (owner, assets) = (derive_address(Namespace::Owner(class), index), self.choose_assets(class, index));
        let create_balance = |(asset_index, value): (usize, u64)| Balance {
            asset_index: asset_index as u8,
            amount: self.assets[asset_index].compute_amount(value).expect("generated values fit 64 bits"),
        };
        let unit_value = values.draw_value(10 * MICRO_DOLLARS..=2_000 * MICRO_DOLLARS);

        // These ranges hold at base prices. Prices move a position's health by at most 6.2%.
        let health_bps = match class {
            AccountClass::UnhealthyPosition => values.draw_value(7_500..=9_000),
            AccountClass::HealthyPosition => values.draw_value(12_000..=20_000),
            AccountClass::VolatilePosition => BASIS_POINTS,
            AccountClass::Portfolio => {
                let holdings = assets.map(|asset_index| (asset_index, unit_value * values.draw_value(90..=110)));
                return Portfolio { owner, holdings: holdings.into_iter().map(create_balance).collect() }.to_account();
            }
        };
        let deposits =
            [assets[0], assets[1]].map(|asset_index| (asset_index, unit_value * values.draw_value(20..=100)));
        let weigh_deposit = |(asset_index, value): (usize, u64)| {
            value * u64::from(self.assets[asset_index].asset.liquidation_threshold_bps)
        };
        let debt_value = deposits.into_iter().map(weigh_deposit).sum::<u64>() / health_bps;
        let first_debt_value = debt_value * values.draw_value(20..=80) / 100;
        let borrows = [(assets[2], first_debt_value), (assets[3], debt_value - first_debt_value)];
        let [deposits, borrows] = [deposits, borrows].map(|list| list.into_iter().map(create_balance).collect());
        Position { owner, deposits, borrows }.to_account()
    }
}
