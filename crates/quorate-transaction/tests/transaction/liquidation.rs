//! The expected amounts here are worked out from `docs/bots/strategies.md`, not taken from the strategy's output.

use proptest::collection::vec;
use proptest::prelude::*;
use quorate_transaction::builtin::{ASSET_REGISTRY, OraclePrice};
use quorate_transaction::{Account, MessageVersion, RefusalReason, parse_transaction};

use crate::fixture::*;

#[test]
fn close_factor_limits_the_repayment() {
    // Deposits of $1,000 and $100 count as $880 against debts of $100 and $900. Half of the $900 is repaid, which
    // seizes $472.50, or 4.725 tokens.
    let built = build_action(&create_liquidation(), &[]).unwrap();
    let swap = vec![4_701_375_000, 467_786_812, 99_500_000, 1_005_000];
    assert_eq!(decode_arguments(&built), [vec![8_800], vec![450 * MILLION, 4_701_375_000], swap]);
}

#[test]
fn deposit_limits_the_repayment() {
    let position = create_position(&[(3, 21 * MILLION)], &[(1, 1_000 * MILLION)]);
    let arguments = decode_arguments(&build_action(&create_liquidation(), &[position]).unwrap());
    assert_eq!(arguments[..2], [vec![840], vec![100 * MILLION, 20_895_000]]);
}

#[test]
fn collateral_in_the_debt_asset_needs_no_swap() {
    let position = create_position(&[(1, 100 * MILLION)], &[(1, 100 * MILLION)]);
    let arguments = decode_arguments(&build_action(&create_liquidation(), &[position]).unwrap());
    assert_eq!(arguments, [vec![8_000], vec![50 * MILLION, 52_237_500]]);
}

#[test]
fn position_is_healthy_exactly_up_to_its_threshold() {
    for (debt, expected) in [
        (0, Some(RefusalReason::PositionHealthy)),
        (80 * MILLION, Some(RefusalReason::PositionHealthy)),
        (80 * MILLION + 1, None),
    ] {
        let position = create_position(&[(0, BILLION)], &[(1, debt)]);
        assert_eq!(build_action(&create_liquidation(), &[position]).err(), expected, "debt={debt}");
    }
}

#[test]
fn largest_position_fits_a_version_0_message() {
    let [deposits, borrows] =
        [MILLION, 9 * MILLION].map(|amount| (0..8).map(|index| (index, amount)).collect::<Vec<_>>());
    let built = build_action(&create_liquidation(), &[create_position(&deposits, &borrows)]).unwrap();
    assert_eq!(parse_transaction(&built.bytes).unwrap().version, MessageVersion::V0);
}

#[test]
fn unusable_accounts_are_refused() {
    use RefusalReason::{AccountNotFound, InvalidAccount};
    let (oracle, (_, position)) = (get_asset(0).oracle, create_position(&[(0, BILLION)], &[(1, BILLION)]));
    let cases = [
        ("deleted position", (POSITION, Account::default()), AccountNotFound),
        ("deleted oracle", (oracle, Account::default()), AccountNotFound),
        ("deleted registry", (ASSET_REGISTRY, Account::default()), AccountNotFound),
        ("wrong owner", (POSITION, Account { owner: OWNER, ..position }), InvalidAccount),
        ("wrong layout", (POSITION, create_portfolio(&[]).1), InvalidAccount),
        ("zero price", (oracle, OraclePrice(0).to_account()), InvalidAccount),
        ("overflowing price", (oracle, OraclePrice(u64::MAX).to_account()), InvalidAccount),
        ("unknown asset", create_position(&[(8, 1)], &[(1, 1)]), InvalidAccount),
        ("no collateral", create_position(&[], &[(1, MILLION)]), InvalidAccount),
    ];
    for (case_name, account, expected) in cases {
        assert_eq!(build_action(&create_liquidation(), &[account]).err(), Some(expected), "case={case_name}");
    }
}

proptest! {
    #![proptest_config(create_config(2_000))]

    #[test]
    fn amounts_never_exceed_the_balances(shifts in vec((any::<u64>(), 0..64u32), 4)) {
        let [deposit, debt, collateral_price, debt_price] = [0, 1, 2, 3].map(|index| shifts[index].0 >> shifts[index].1);
        let accounts = [
            create_position(&[(0, deposit)], &[(1, debt)]),
            (get_asset(0).oracle, OraclePrice(collateral_price).to_account()),
            (get_asset(1).oracle, OraclePrice(debt_price).to_account()),
        ];
        if let Ok(built) = build_action(&create_liquidation(), &accounts) {
            let arguments = decode_arguments(&built);
            prop_assert!(arguments[0][0] < 10_000 && arguments[1][0] <= debt / 2 && arguments[1][1] <= deposit);
        }
    }

    #[test]
    fn altered_account_data_never_panics_or_builds_a_malformed_transaction(
        (address, account, data) in prop::sample::select(create_snapshot(&[]).accounts[..6].to_vec())
            .prop_flat_map(|(address, account)| (Just(address), Just(account.clone()), generate_mutation(account.data.to_vec())))
    ) {
        let accounts = [(address, Account { data: data.into(), ..account })];
        for action in [create_liquidation(), create_rebalance(&[(4, 2_500), (5, 2_500), (6, 5_000)])] {
            if let Ok(built) = build_action(&action, &accounts) {
                parse_transaction(&built.bytes)?;
            }
        }
    }
}
