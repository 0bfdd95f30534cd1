//! A custom strategy: sell one holding of a portfolio once its price is at or below a stop price.
//!
//! | input | value |
//! | --- | --- |
//! | `addresses` | the portfolio, the mint to sell, the mint to buy |
//! | `parameters` | the stop price in micro-dollars per token, as a little-endian `u64` |

mod sweep;
mod top_up;

use quorate_transaction::builtin::{ASSET_REGISTRY, AssetRegistry, Portfolio, PricedAsset, Swap};
use quorate_transaction::{
    AccountMeta, Address, PinnedState, Plan, RefusalReason, SettingsError, Strategy, StrategyInput, StrategyRegistry,
};

pub use self::sweep::Sweep;
pub use self::top_up::TopUp;

/// Returns the built-in strategies, [`Sweep`], [`TopUp`] and both versions of [`StopLoss`]. A version stays registered until no bot names it.
pub fn create_registry() -> Result<StrategyRegistry, SettingsError> {
    let mut registry = StrategyRegistry::new();
    registry.register(StopLoss::V1)?;
    registry.register(StopLoss::V2)?;
    registry.register(Sweep)?;
    registry.register(TopUp)?;
    Ok(registry)
}

#[derive(Clone, Copy, Debug)]
pub struct StopLoss {
    version: u16,
    sale_divisor: u64,
}

impl StopLoss {
    /// Sells the whole holding.
    pub const V1: Self = Self { version: 1, sale_divisor: 1 };
    /// Sells half of the holding. That changes the bytes, so it is a new version.
    pub const V2: Self = Self { version: 2, sale_divisor: 2 };
}

struct Order {
    portfolio: Address,
    sell_mint: Address,
    buy_mint: Address,
    stop_price: u64,
}

fn parse_order(input: StrategyInput<'_>) -> Result<Order, String> {
    let &[portfolio, sell_mint, buy_mint] = input.addresses else {
        return Err(format!(
            "addresses has {} entries; expected portfolio, sell mint, buy mint",
            input.addresses.len()
        ));
    };
    if sell_mint == buy_mint {
        return Err(format!("addresses[1] and addresses[2] are both {sell_mint}"));
    }
    let Ok(stop_price) = input.parameters.try_into().map(u64::from_le_bytes) else {
        return Err(format!("parameters has {} bytes; expected 8", input.parameters.len()));
    };
    Ok(Order { portfolio, sell_mint, buy_mint, stop_price })
}

impl Strategy for StopLoss {
    fn get_name(&self) -> &str {
        "stop_loss"
    }

    fn get_version(&self) -> u16 {
        self.version
    }

    fn validate_input(&self, input: StrategyInput<'_>) -> Result<(), String> {
        parse_order(input).map(drop)
    }

    fn build_plan(&self, input: StrategyInput<'_>, state: &PinnedState<'_>) -> Result<Plan, RefusalReason> {
        use RefusalReason::{AccountNotFound, InvalidAccount, InvalidAction, StrategyDeclined};
        let order = parse_order(input).map_err(|_| InvalidAction)?;
        let portfolio = Portfolio::from_account(state.read_account(&order.portfolio)?).ok_or(InvalidAccount)?;
        let registry = AssetRegistry::from_account(state.read_account(&ASSET_REGISTRY)?).ok_or(InvalidAccount)?;
        let sell_index = registry.find_asset_index(&order.sell_mint).ok_or(AccountNotFound)?;
        let buy_index = registry.find_asset_index(&order.buy_mint).ok_or(AccountNotFound)?;
        let sell = &PricedAsset::read(state, &registry, sell_index)?;
        let buy = &PricedAsset::read(state, &registry, buy_index)?;

        let holding = portfolio.holdings.iter().find(|holding| holding.asset_index == sell_index);
        let sell_amount = holding.map_or(0, |holding| holding.amount / self.sale_divisor);
        if sell.price > order.stop_price || sell_amount == 0 {
            return Err(StrategyDeclined);
        }
        let authority = AccountMeta::new(state.get_fee_payer(), true);
        let swap = Swap { authority, account: order.portfolio, owner: portfolio.owner, sell, buy, sell_amount };
        Ok(Plan { instructions: vec![swap.into_instruction()?], lookup_tables: Vec::new() })
    }
}
