//! The swap instruction of the simulated exchange program.

use quorate_types::RefusalReason;
use solana_address::Address;
use solana_instruction::{AccountMeta, Instruction};

use super::valuation::scale_value;
use super::{ASSET_REGISTRY, BASIS_POINTS, EXCHANGE_PROGRAM, PricedAsset};
use crate::programs::TOKEN_PROGRAM;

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
        let mut accounts = list_common_accounts(self.authority, self.account, self.owner);
        for PricedAsset { asset, .. } in [self.sell, self.buy] {
            accounts.extend([asset.mint, asset.oracle].map(|address| AccountMeta::new_readonly(address, false)));
            accounts.extend(
                [asset.pool, asset.pool_vault, asset.fee_vault].map(|address| AccountMeta::new(address, false)),
            );
        }
        Ok(Instruction { program_id: EXCHANGE_PROGRAM, accounts, data: encode_data(SWAP_TAG, &arguments) })
    }
}

pub(super) fn subtract_slippage(value: u64) -> Result<u64, RefusalReason> {
    scale_value(value, BASIS_POINTS - SLIPPAGE_BPS, BASIS_POINTS)
}

/// Returns the accounts that start every instruction that moves tokens, with capacity for five more of two assets.
pub(super) fn list_common_accounts(authority: AccountMeta, account: Address, owner: Address) -> Vec<AccountMeta> {
    let mut accounts = Vec::with_capacity(15);
    accounts.extend([authority, AccountMeta::new(account, false)]);
    accounts.extend([owner, ASSET_REGISTRY, TOKEN_PROGRAM].map(|address| AccountMeta::new_readonly(address, false)));
    accounts
}

/// Returns the instruction data of both programs: a tag, then little-endian arguments.
pub(super) fn encode_data(tag: u8, arguments: &[u64]) -> Vec<u8> {
    let mut data = Vec::with_capacity(1 + size_of_val(arguments));
    data.push(tag);
    arguments.iter().for_each(|argument| data.extend(argument.to_le_bytes()));
    data
}
