//! The `rebalance` strategy.

use quorate_types::RefusalReason;
use smallvec::SmallVec;
use solana_address::Address;
use solana_instruction::AccountMeta;

use super::valuation::{add_values, read_registry, scale_value, start_plan};
use super::{BASIS_POINTS, MAX_BALANCE_COUNT, Portfolio, PricedAsset, Swap};
use crate::body::InputBuffer;
use crate::{PinnedState, Plan, Strategy, StrategyInput, TargetWeight};

pub const NAME: &str = "rebalance";

/// A difference from the target of at most this share of the portfolio is not traded.
const TOLERANCE_BPS: u64 = 10;
const COMPUTE_UNITS_PER_TARGET: u32 = 100_000;

type TargetWeights = SmallVec<[TargetWeight; MAX_BALANCE_COUNT]>;

/// Swaps overweight assets for underweight ones. A holding without a target weight is sold completely.
#[derive(Clone, Copy, Debug)]
pub struct RebalanceStrategy;

/// The addresses are the portfolio and the mints; the parameters are the weights as `u16`.
pub(crate) fn encode_input(portfolio: &Address, target_weights: &[TargetWeight], input: &mut InputBuffer) {
    input.addresses.push(*portfolio);
    input.addresses.extend(target_weights.iter().map(|target| target.mint));
    input.parameters.extend(target_weights.iter().flat_map(|target| target.weight_bps.to_le_bytes()));
}

pub fn decode_input(input: StrategyInput<'_>) -> Option<(Address, TargetWeights)> {
    let (portfolio, mints) = input.addresses.split_first()?;
    let (weights, []) = input.parameters.as_chunks() else { return None };
    let decode_target =
        |(mint, weight): (&Address, &[u8; 2])| TargetWeight { mint: *mint, weight_bps: u16::from_le_bytes(*weight) };
    (mints.len() == weights.len()).then(|| (*portfolio, mints.iter().zip(weights).map(decode_target).collect()))
}

/// The state of one asset while swaps are planned. Values are in micro-dollars.
struct Allocation {
    asset_index: u8,
    priced: PricedAsset,
    value: u64,
    weight_bps: u16,
    target_value: u64,
}

fn compute_excess(allocation: &Allocation) -> u64 {
    allocation.value.saturating_sub(allocation.target_value)
}

fn compute_deficit(allocation: &Allocation) -> u64 {
    allocation.target_value.saturating_sub(allocation.value)
}

/// Returns the indexes to sell and to buy while any difference exceeds `tolerance`. Each side has its first asset beyond
/// the tolerance, or else the one with the largest difference.
fn choose_swap(allocations: &[Allocation], tolerance: u64) -> Option<(usize, usize)> {
    let choose_asset = |compute_difference: fn(&Allocation) -> u64| {
        let differences = allocations.iter().map(compute_difference).enumerate().filter(|&(_, value)| value > 0);
        differences
            .clone()
            .find(|&(_, value)| value > tolerance)
            .or_else(|| differences.max_by_key(|&(_, value)| value))
    };
    let ((sell_index, excess), (buy_index, deficit)) = (choose_asset(compute_excess)?, choose_asset(compute_deficit)?);
    (excess.max(deficit) > tolerance).then_some((sell_index, buy_index))
}

impl Strategy for RebalanceStrategy {
    fn get_name(&self) -> &str {
        NAME
    }

    fn get_version(&self) -> u16 {
        1
    }

    fn validate_input(&self, input: StrategyInput<'_>) -> Result<(), String> {
        let (_, targets) = decode_input(input).ok_or("target_weights must have one weight per mint")?;
        if targets.len() > MAX_BALANCE_COUNT {
            return Err(format!("target_weights has {} entries; the maximum is {MAX_BALANCE_COUNT}", targets.len()));
        }
        for (index, TargetWeight { mint, .. }) in targets.iter().enumerate() {
            if targets[..index].iter().any(|earlier| earlier.mint == *mint) {
                return Err(format!("target_weights[{index}].mint is {mint}, which is a duplicate"));
            }
        }
        match targets.iter().map(|target| u64::from(target.weight_bps)).sum() {
            BASIS_POINTS => Ok(()),
            sum => Err(format!("target_weights sum to {sum} basis points; expected {BASIS_POINTS}")),
        }
    }

    fn get_compute_unit_limit(&self, input: StrategyInput<'_>) -> u32 {
        COMPUTE_UNITS_PER_TARGET * input.addresses.len().saturating_sub(1) as u32
    }

    fn build_plan(&self, input: StrategyInput<'_>, state: &PinnedState<'_>) -> Result<Plan, RefusalReason> {
        let (address, targets) = decode_input(input).ok_or(RefusalReason::InvalidAction)?;
        let portfolio = Portfolio::from_account(state.read_account(&address)?).ok_or(RefusalReason::InvalidAccount)?;
        let registry = read_registry(state)?;

        let mut allocations = SmallVec::<[Allocation; MAX_BALANCE_COUNT]>::new();
        let mut total_value = 0;
        let mut add_to_allocation = |asset_index, amount, weight_bps| {
            let index = allocations.iter().position(|allocation| allocation.asset_index == asset_index);
            let allocation = match index {
                Some(index) => &mut allocations[index],
                None => {
                    let priced = PricedAsset::read(state, &registry, asset_index)?;
                    allocations.push(Allocation { asset_index, priced, value: 0, weight_bps, target_value: 0 });
                    allocations.last_mut().expect("an allocation was added")
                }
            };
            let value = allocation.priced.compute_value(amount)?;
            total_value = add_values(total_value, value)?;
            allocation.value += value;
            Ok::<_, RefusalReason>(())
        };
        for target in &targets {
            let asset_index = registry.find_asset_index(&target.mint).ok_or_else(|| {
                let detail = format_args!("mint {} is not in the asset registry", target.mint);
                state.describe_refusal(RefusalReason::AccountNotFound, detail)
            })?;
            add_to_allocation(asset_index, 0, target.weight_bps)?;
        }
        for holding in &portfolio.holdings {
            add_to_allocation(holding.asset_index, holding.amount, 0)?;
        }
        for allocation in &mut allocations {
            allocation.target_value = scale_value(total_value, allocation.weight_bps.into(), BASIS_POINTS)?;
        }

        // Each swap brings one of its assets to its target, so the loop ends.
        let tolerance = scale_value(total_value, TOLERANCE_BPS, BASIS_POINTS)?;
        let mut plan = start_plan(&registry, allocations.len());
        while let Some((sell_index, buy_index)) = choose_swap(&allocations, tolerance) {
            let value = compute_excess(&allocations[sell_index]).min(compute_deficit(&allocations[buy_index]));
            allocations[sell_index].value -= value;
            allocations[buy_index].value += value;
            let (sell, buy) = (&allocations[sell_index].priced, &allocations[buy_index].priced);
            let (authority, sell_amount) = (AccountMeta::new(state.get_fee_payer(), true), sell.compute_amount(value)?);
            if sell_amount > 0 {
                let swap = Swap { authority, account: address, owner: portfolio.owner, sell, buy, sell_amount };
                plan.instructions.push(swap.into_instruction()?);
            }
        }
        if plan.instructions.is_empty() {
            let detail = format_args!("portfolio {address} is within {tolerance} micro-dollars of its targets");
            return Err(state.describe_refusal(RefusalReason::PortfolioBalanced, detail));
        }
        Ok(plan)
    }
}
