//! A custom strategy that also runs on Solana: refill an account from the fee payer, up to a target balance.
//!
//! | input | value |
//! | --- | --- |
//! | `addresses` | the account, which on Solana must be in `ledger.watched_accounts` |
//! | `parameters` | the target in lamports, as a little-endian `u64` |

use quorate_transaction::programs::build_transfer_instruction;
use quorate_transaction::{Address, PinnedState, Plan, RefusalReason, Strategy, StrategyInput};

#[derive(Clone, Copy, Debug)]
pub struct TopUp;

fn parse_input(input: StrategyInput<'_>) -> Result<(Address, u64), String> {
    match (input.addresses, input.parameters.try_into()) {
        (&[account], Ok(target)) => Ok((account, u64::from_le_bytes(target))),
        _ => Err(format!(
            "addresses has {} entries and parameters has {} bytes; expected 1 and 8",
            input.addresses.len(),
            input.parameters.len()
        )),
    }
}

impl Strategy for TopUp {
    fn get_name(&self) -> &str {
        "top_up"
    }

    fn get_version(&self) -> u16 {
        1
    }

    fn validate_input(&self, input: StrategyInput<'_>) -> Result<(), String> {
        parse_input(input).map(drop)
    }

    fn build_plan(&self, input: StrategyInput<'_>, state: &PinnedState<'_>) -> Result<Plan, RefusalReason> {
        let (account, target_lamports) = parse_input(input).map_err(|_| RefusalReason::InvalidAction)?;
        let balance = match state.read_account(&account) {
            Err(RefusalReason::AccountNotFound) => 0,
            result => result?.lamports,
        };
        if balance >= target_lamports {
            return Err(RefusalReason::StrategyDeclined);
        }
        let transfer = build_transfer_instruction(state.get_fee_payer(), account, target_lamports - balance);
        Ok(Plan { instructions: vec![transfer], lookup_tables: Vec::new() })
    }
}
