//! The `liquidation` strategy.

use quorate_types::RefusalReason;
use solana_address::Address;
use solana_instruction::AccountMeta;

use super::exchange::{push_common_accounts, start_instruction, subtract_slippage};
use super::valuation::{add_values, read_registry, scale_value, start_plan};
use super::{ASSET_REGISTRY, AssetRegistry, BASIS_POINTS, Balance, LENDING_PROGRAM, Position, PricedAsset, Swap};
use crate::programs::CLOCK_SYSVAR;
use crate::{PinnedState, Plan, Strategy, StrategyInput};

pub const NAME: &str = "liquidation";

/// The share of one debt that one liquidation may repay.
const CLOSE_FACTOR_BPS: u64 = 5_000;
const COMPUTE_UNIT_LIMIT: u32 = 350_000;
const REFRESH_TAG: u8 = 1;
const LIQUIDATE_TAG: u8 = 2;

/// Refreshes an unhealthy position, repays part of its largest debt, and sells the seized part of its largest deposit.
#[derive(Clone, Copy, Debug)]
pub struct LiquidationStrategy;

pub fn decode_input(input: StrategyInput<'_>) -> Option<Address> {
    let ([position], []) = (input.addresses, input.parameters) else { return None };
    Some(*position)
}

impl Strategy for LiquidationStrategy {
    fn get_name(&self) -> &str {
        NAME
    }

    fn get_version(&self) -> u16 {
        1
    }

    fn get_compute_unit_limit(&self, _input: StrategyInput<'_>) -> u32 {
        COMPUTE_UNIT_LIMIT
    }

    fn build_plan(&self, input: StrategyInput<'_>, state: &PinnedState<'_>) -> Result<Plan, RefusalReason> {
        let address = decode_input(input).ok_or(RefusalReason::InvalidAction)?;
        let position = Position::from_account(state.read_account(&address)?).ok_or(RefusalReason::InvalidAccount)?;
        let registry = read_registry(state)?;
        let balance_count = position.deposits.len() + position.borrows.len();

        let mut refresh = start_instruction(LENDING_PROGRAM, REFRESH_TAG, &[]);
        let refresh_accounts = &mut refresh.accounts;
        refresh_accounts.push(AccountMeta::new(address, false));
        refresh_accounts
            .extend([ASSET_REGISTRY, CLOCK_SYSVAR].map(|address| AccountMeta::new_readonly(address, false)));
        let deposits = summarize_balances(state, &registry, &position.deposits, refresh_accounts)?;
        let borrows = summarize_balances(state, &registry, &position.borrows, refresh_accounts)?;
        if deposits.collateral_value >= borrows.total_value {
            let (collateral, debt) = (deposits.collateral_value, borrows.total_value);
            let detail = format_args!("position {address} has collateral={collateral}, debt={debt} micro-dollars");
            return Err(state.describe_refusal(RefusalReason::PositionHealthy, detail));
        }
        let health_bps = scale_value(deposits.collateral_value, BASIS_POINTS, borrows.total_value)?;
        refresh.data.extend(health_bps.to_le_bytes());
        let (Some((collateral, deposit_value)), Some((debt, debt_value))) = (&deposits.largest, &borrows.largest)
        else {
            let detail = format_args!("position {address} has no deposit to seize");
            return Err(state.describe_refusal(RefusalReason::InvalidAccount, detail));
        };

        let seizure_bps = BASIS_POINTS + u64::from(collateral.asset.liquidation_bonus_bps);
        let repay_value = scale_value(*debt_value, CLOSE_FACTOR_BPS, BASIS_POINTS)?.min(scale_value(
            *deposit_value,
            BASIS_POINTS,
            seizure_bps,
        )?);
        let repay_amount = debt.compute_amount(repay_value)?;
        let seized_amount = collateral.compute_amount(scale_value(repay_value, seizure_bps, BASIS_POINTS)?)?;
        let min_proceeds = subtract_slippage(seized_amount)?;
        if repay_amount == 0 || min_proceeds == 0 {
            let detail =
                format_args!("position {address} has repay_amount={repay_amount}, min_proceeds={min_proceeds}");
            return Err(state.describe_refusal(RefusalReason::InvalidAccount, detail));
        }

        let authority = AccountMeta::new(state.get_fee_payer(), true);
        let mut liquidation = start_instruction(LENDING_PROGRAM, LIQUIDATE_TAG, &[repay_amount, min_proceeds]);
        let accounts = &mut liquidation.accounts;
        push_common_accounts(accounts, authority.clone(), address, position.owner);
        for PricedAsset { asset, .. } in [debt, collateral] {
            accounts.extend([asset.mint, asset.oracle].map(|address| AccountMeta::new_readonly(address, false)));
            accounts.extend(
                [asset.reserve, asset.reserve_vault, asset.fee_vault].map(|address| AccountMeta::new(address, false)),
            );
        }
        let mut plan = start_plan(&registry, balance_count);
        plan.instructions.extend([refresh, liquidation]);
        if collateral.asset.mint != debt.asset.mint {
            let owner = position.owner;
            let swap =
                Swap { authority, account: address, owner, sell: collateral, buy: debt, sell_amount: min_proceeds };
            plan.instructions.push(swap.into_instruction()?);
        }
        Ok(plan)
    }
}

/// The values of a list of balances, in micro-dollars.
#[derive(Default)]
struct BalanceSummary {
    total_value: u64,
    /// The sum of the values, each weighted by its liquidation threshold.
    collateral_value: u64,
    /// The first of the most valuable balances, unless all are worthless.
    largest: Option<(PricedAsset, u64)>,
}

/// Values `balances`, and appends the reserve and the oracle of each to `refresh_accounts`.
fn summarize_balances(
    state: &PinnedState<'_>,
    registry: &AssetRegistry<'_>,
    balances: &[Balance],
    refresh_accounts: &mut Vec<AccountMeta>,
) -> Result<BalanceSummary, RefusalReason> {
    let mut summary = BalanceSummary::default();
    for balance in balances {
        let priced = PricedAsset::read(state, registry, balance.asset_index)?;
        let (asset, value) = (&priced.asset, priced.compute_value(balance.amount)?);
        let weighted_value = scale_value(value, asset.liquidation_threshold_bps.into(), BASIS_POINTS)?;
        summary.total_value = add_values(summary.total_value, value)?;
        summary.collateral_value = add_values(summary.collateral_value, weighted_value)?;
        refresh_accounts
            .extend([AccountMeta::new(asset.reserve, false), AccountMeta::new_readonly(asset.oracle, false)]);
        if value > summary.largest.as_ref().map_or(0, |(_, largest_value)| *largest_value) {
            summary.largest = Some((priced, value));
        }
    }
    Ok(summary)
}
