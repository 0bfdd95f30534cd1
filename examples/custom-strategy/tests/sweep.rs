//! The decisions of the sweep strategy. `tests/solana/test_streams.py` runs its transactions.

use custom_strategy::Sweep;
use quorate_transaction::programs::TOKEN_PROGRAM;
use quorate_transaction::{Account, Address, PinnedState, RefusalReason, SlotState, Snapshot, Strategy, StrategyInput};

const RESERVE: u64 = 100;

fn compute_amount(balance: u64, allowance: u64, expected_allowance: u64, state: u8) -> Result<u64, RefusalReason> {
    let (addresses, mut data) = ([1, 2].map(|byte| Address::new_from_array([byte; 32])), vec![0; 165]);
    data[64..72].copy_from_slice(&balance.to_le_bytes());
    data[108] = state;
    data[121..129].copy_from_slice(&allowance.to_le_bytes());
    let accounts = vec![(addresses[0], Account::from_data(TOKEN_PROGRAM, data))];
    let state = SlotState::from_snapshot(&Snapshot { accounts, ..Snapshot::default() });
    let parameters = [&RESERVE.to_le_bytes()[..], &expected_allowance.to_le_bytes(), &[6]].concat();
    let input = StrategyInput { addresses: &addresses, parameters: &parameters };
    let plan = Sweep.build_plan(input, &PinnedState::new(&state, Address::default()))?;
    Ok(u64::from_le_bytes(plan.instructions[0].data[1..9].try_into().unwrap()))
}

#[test]
fn sweep_takes_the_excess_of_the_expected_state_within_the_allowance() {
    assert_eq!(compute_amount(130, 1000, 1000, 1), Ok(30));
    assert_eq!(compute_amount(130, 20, 20, 1), Ok(20));
    assert_eq!(compute_amount(RESERVE, 1000, 1000, 1), Err(RefusalReason::StrategyDeclined));
    assert_eq!(compute_amount(130, 970, 1000, 1), Err(RefusalReason::StrategyDeclined));
    assert_eq!(compute_amount(130, 1000, 1000, 2), Err(RefusalReason::InvalidAccount));
}
