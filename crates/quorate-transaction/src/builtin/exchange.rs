//! The swap instruction of the simulated exchange program.

use quorate_types::RefusalReason;
use solana_address::Address;
use solana_instruction::{AccountMeta, Instruction};

use super::valuation::scale_value;
use super::{ASSET_REGISTRY, BASIS_POINTS, EXCHANGE_PROGRAM, PricedAsset};
use crate::programs::TOKEN_PROGRAM;
use crate::strategy::create_instruction;

/// How far an execution price or amount may be from its pinned value.
pub(super) const SLIPPAGE_BPS: u64 = 50;
const SWAP_TAG: u8 = 1;

/// A sale of `sell_amount` base units of `sell` for `buy`.
#[derive(Clone, Debug)]
pub struct Swap<'a> {
    pub authority: AccountMeta,
    /// The position or portfolio on whose behalf `authority` trades, and its owner.
    pub account: Address,
    pub owner: Address,
    pub sell: &'a PricedAsset,
    pub buy: &'a PricedAsset,
    pub sell_amount: u64,
}

impl Swap<'_> {
    /// The data is the tag, the amount sold, the minimum amount bought, the minimum price of `sell` and the maximum
    /// price of `buy`.
    pub fn into_instruction(self) -> Result<Instruction, RefusalReason> {
        let buy_amount = self.buy.compute_amount(self.sell.compute_value(self.sell_amount)?)?;
        let arguments = [
            self.sell_amount,
            subtract_slippage(buy_amount)?,
            subtract_slippage(self.sell.price)?,
            scale_value(self.buy.price, BASIS_POINTS + SLIPPAGE_BPS, BASIS_POINTS)?,
        ];
        let mut instruction = start_instruction(EXCHANGE_PROGRAM, SWAP_TAG, &arguments);
        let accounts = &mut instruction.accounts;
        push_common_accounts(accounts, self.authority, self.account, self.owner);
        for PricedAsset { asset, .. } in [self.sell, self.buy] {
            accounts.extend([asset.mint, asset.oracle].map(|address| AccountMeta::new_readonly(address, false)));
            accounts.extend(
                [asset.pool, asset.pool_vault, asset.fee_vault].map(|address| AccountMeta::new(address, false)),
            );
        }
        Ok(instruction)
    }
}

pub(super) fn subtract_slippage(value: u64) -> Result<u64, RefusalReason> {
    scale_value(value, BASIS_POINTS - SLIPPAGE_BPS, BASIS_POINTS)
}

/// Appends the accounts that start every instruction that moves tokens.
pub(super) fn push_common_accounts(
    accounts: &mut Vec<AccountMeta>,
    authority: AccountMeta,
    account: Address,
    owner: Address,
) {
    accounts.extend([authority, AccountMeta::new(account, false)]);
    accounts.extend([owner, ASSET_REGISTRY, TOKEN_PROGRAM].map(|address| AccountMeta::new_readonly(address, false)));
}

/// Returns an instruction without accounts. The data of both programs is a tag, then little-endian arguments.
pub(super) fn start_instruction(program_id: Address, tag: u8, arguments: &[u64]) -> Instruction {
    let mut instruction = create_instruction(program_id);
    instruction.data.push(tag);
    arguments.iter().for_each(|argument| instruction.data.extend(argument.to_le_bytes()));
    instruction
}
