//! A custom strategy for Solana: move what a token account holds above a reserve into a vault, as its delegate.
//!
//! | input | value |
//! | --- | --- |
//! | `addresses` | the token account, which must match `ledger.watch`, and the vault |
//! | `parameters` | the reserve and the delegate's expected allowance as little-endian `u64`, then the mint's decimals |
//!
//! Each sweep lowers the allowance, so a request for an earlier state of the account is declined.

use quorate_transaction::programs::TOKEN_PROGRAM;
use quorate_transaction::{
    Account, AccountMeta, Address, Instruction, PinnedState, Plan, RefusalReason, Strategy, StrategyInput,
};

const TOKEN_ACCOUNT_BYTES: usize = 165;
const MINT_OFFSET: usize = 0;
const BALANCE_OFFSET: usize = 64;
const DELEGATE_OFFSET: usize = 76;
const STATE_OFFSET: usize = 108;
const ALLOWANCE_OFFSET: usize = 121;
/// The account is initialized and not frozen.
const ACTIVE_STATE: u8 = 1;
const TRANSFER_CHECKED_TAG: u8 = 12;

#[derive(Clone, Copy, Debug)]
pub struct Sweep;

struct Order {
    source: Address,
    vault: Address,
    reserve: u64,
    allowance: u64,
    decimals: u8,
}

fn read_field<const N: usize>(data: &[u8], offset: usize) -> [u8; N] {
    *data[offset..].first_chunk().expect("the length was checked")
}

fn parse_order(StrategyInput { addresses, parameters, .. }: StrategyInput<'_>) -> Result<Order, String> {
    let (&[source, vault], 17) = (addresses, parameters.len()) else {
        let (address_count, byte_count) = (addresses.len(), parameters.len());
        return Err(format!(
            "addresses has {address_count} entries and parameters has {byte_count} bytes; expected 2 and 17"
        ));
    };
    let [reserve, allowance] = [0, 8].map(|offset| u64::from_le_bytes(read_field(parameters, offset)));
    Ok(Order { source, vault, reserve, allowance, decimals: parameters[16] })
}

impl Strategy for Sweep {
    fn get_name(&self) -> &str {
        "sweep"
    }

    fn get_version(&self) -> u16 {
        1
    }

    fn validate_input(&self, input: StrategyInput<'_>) -> Result<(), String> {
        parse_order(input).map(drop)
    }

    fn get_compute_unit_limit(&self, _: StrategyInput<'_>) -> u32 {
        10_000
    }

    fn build_plan(&self, input: StrategyInput<'_>, state: &PinnedState<'_>) -> Result<Plan, RefusalReason> {
        let order = parse_order(input).map_err(|_| RefusalReason::InvalidAction)?;
        let Account { owner, data, .. } = state.read_account(&order.source)?;
        if *owner != TOKEN_PROGRAM || data.len() != TOKEN_ACCOUNT_BYTES || data[STATE_OFFSET] != ACTIVE_STATE {
            return Err(RefusalReason::InvalidAccount);
        }
        let [balance, allowance] =
            [BALANCE_OFFSET, ALLOWANCE_OFFSET].map(|offset| u64::from_le_bytes(read_field(data, offset)));
        let amount = balance.saturating_sub(order.reserve).min(allowance);
        if amount == 0 || allowance != order.allowance {
            let detail = format_args!("balance={balance}, allowance={allowance}");
            return Err(state.describe_refusal(RefusalReason::StrategyDeclined, detail));
        }
        let [mint, delegate] =
            [MINT_OFFSET, DELEGATE_OFFSET].map(|offset| Address::new_from_array(read_field(data, offset)));
        let transfer = Instruction {
            program_id: TOKEN_PROGRAM,
            accounts: vec![
                AccountMeta::new(order.source, false),
                AccountMeta::new_readonly(mint, false),
                AccountMeta::new(order.vault, false),
                AccountMeta::new_readonly(delegate, true),
            ],
            data: [&[TRANSFER_CHECKED_TAG][..], &amount.to_le_bytes(), &[order.decimals]].concat(),
        };
        Ok(Plan { instructions: vec![transfer], lookup_tables: Vec::new() })
    }
}
