//! Realistic actions for a load generator.

use std::ops::RangeInclusive;

use quorate_transaction::builtin::Swap;
use quorate_transaction::programs::build_transfer_instruction;
use quorate_transaction::{AccountMeta, Action, DEFAULT_STRATEGY_VERSION, TargetWeight};
use quorate_types::Slot;

use crate::market::addresses::{Namespace, derive_address};
use crate::market::random::{Sequence, Stream};
use crate::market::traders::MICRO_DOLLARS;
use crate::market::{AccountClass, Market};

pub const TIP_LAMPORTS: RangeInclusive<u64> = 1_000..=10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ActionKind {
    Liquidation,
    Rebalance,
    Instructions,
}

impl ActionKind {
    pub const ALL: [Self; 3] = [Self::Liquidation, Self::Rebalance, Self::Instructions];
}

impl Market {
    /// Returns the action of a bot that reacts in `slot` to the account at `account_index`, which is below the market's
    /// account count. Whatever slot it pins, it builds to a transaction of 1,100 to 1,232 bytes.
    pub fn generate_action(&self, kind: ActionKind, account_index: usize, slot: Slot) -> Action {
        let values = self.random.create_sequence(Stream::Action, [account_index as u64, slot]);
        match kind {
            ActionKind::Liquidation => Action::Liquidation {
                version: DEFAULT_STRATEGY_VERSION,
                position: AccountClass::UnhealthyPosition.derive_address(account_index),
            },
            ActionKind::Rebalance => self.generate_rebalance(account_index, values),
            ActionKind::Instructions => self.generate_swaps(account_index, slot, values),
        }
    }

    /// Returns the action of [`ActionKind::Instructions`], followed by a transfer of [`Self::get_tip_lamports`].
    pub fn generate_tipped_action(&self, account_index: usize, slot: Slot) -> Action {
        let mut action = self.generate_action(ActionKind::Instructions, account_index, slot);
        let Action::Instructions { instructions, .. } = &mut action else { unreachable!("the kind has instructions") };
        let class = AccountClass::Portfolio;
        let owner = derive_address(Namespace::Owner(class), account_index);
        let fee_vault = self.assets[self.choose_assets(class, account_index)[0]].asset.fee_vault;
        let mut tip = build_transfer_instruction(owner, fee_vault, self.get_tip_lamports(account_index, slot));
        // Like the swaps, it names no signer.
        tip.accounts[0].is_signer = false;
        instructions.push(tip);
        action
    }

    pub fn get_tip_lamports(&self, account_index: usize, slot: Slot) -> u64 {
        self.random.create_sequence(Stream::Tip, [account_index as u64, slot]).draw_value(TIP_LAMPORTS)
    }

    /// Each holding is 20% to 31% of its portfolio. Every target is outside that range, so all four assets are traded.
    fn generate_rebalance(&self, account_index: usize, mut values: Sequence) -> Action {
        let [first_shift, second_shift] = [(); 2].map(|()| values.draw_value(800..=2_000) as u16);
        let mut weights = [2_500 + first_shift, 2_500 + second_shift, 2_500 - second_shift, 2_500 - first_shift];
        weights.rotate_left(values.draw_value(0..=3) as usize);
        let mints =
            self.choose_assets(AccountClass::Portfolio, account_index).map(|index| self.assets[index].asset.mint);
        Action::Rebalance {
            version: DEFAULT_STRATEGY_VERSION,
            portfolio: AccountClass::Portfolio.derive_address(account_index),
            target_weights: mints
                .into_iter()
                .zip(weights)
                .map(|(mint, weight_bps)| TargetWeight { mint, weight_bps })
                .collect(),
        }
    }

    /// Returns two swaps that the bot has priced itself. They name no signer, so they suit any fee payer.
    fn generate_swaps(&self, account_index: usize, slot: Slot, mut values: Sequence) -> Action {
        let class = AccountClass::Portfolio;
        let (account, owner) =
            (class.derive_address(account_index), derive_address(Namespace::Owner(class), account_index));
        let assets =
            self.choose_assets(class, account_index).map(|asset_index| self.get_priced_asset(asset_index, slot));
        let instructions = assets.as_chunks().0.iter().map(|[sell, buy]| {
            let sell_amount = sell.compute_amount(values.draw_value(100 * MICRO_DOLLARS..=10_000 * MICRO_DOLLARS))?;
            Swap { authority: AccountMeta::new_readonly(owner, false), account, owner, sell, buy, sell_amount }
                .into_instruction()
        });
        let instructions = instructions.collect::<Result<_, _>>().expect("generated values fit 64 bits");
        Action::Instructions { instructions, lookup_tables: Vec::new() }
    }
}
