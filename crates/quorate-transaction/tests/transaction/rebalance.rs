//! The expected amounts here are worked out from `docs/bots/strategies.md`, not taken from the strategy's output.

use proptest::prelude::*;
use quorate_transaction::builtin::{ASSET_REGISTRY, Asset, AssetRegistry, OraclePrice};
use quorate_transaction::{MessageVersion, RefusalReason, parse_transaction};

use crate::fixture::*;

#[test]
fn overweight_assets_are_swapped_for_underweight_assets() {
    // The holdings are $600, $300 and $100. The last has no target, and the asset to buy costs $2,000.
    let built = build_action(&create_rebalance(&[(0, 2_500), (1, 2_500), (2, 5_000)]), &[]).unwrap();
    let expected = [
        [3_500_000_000, 174_125, 99_500_000, 2_010 * MILLION],
        [50 * MILLION, 24_875, 995_000, 2_010 * MILLION],
        [20 * MILLION, 49_750, 4_975_000, 2_010 * MILLION],
    ];
    assert_eq!(decode_arguments(&built), expected);
    assert_eq!(parse_transaction(&built.bytes).unwrap().version, MessageVersion::Legacy);
}

#[test]
fn drift_within_the_tolerance_is_refused() {
    for (drift_bps, expected) in
        [(0, Some(RefusalReason::PortfolioBalanced)), (10, Some(RefusalReason::PortfolioBalanced)), (11, None)]
    {
        let action = create_rebalance(&[(0, 6_000 - drift_bps), (1, 3_000 + drift_bps), (3, 1_000)]);
        assert_eq!(build_action(&action, &[]).err(), expected, "drift_bps={drift_bps}");
    }
    let empty_portfolio = build_action(&create_rebalance(&[(0, 10_000)]), &[create_portfolio(&[])]);
    assert_eq!(empty_portfolio.err(), Some(RefusalReason::PortfolioBalanced));
}

#[test]
fn large_difference_is_swapped_against_several_small_ones() {
    // Of $1,000, the first asset is $1.60 off its target, and each of the others $0.80.
    for weights in [[(0, 5_984), (1, 3_008), (3, 1_008)], [(0, 6_016), (1, 2_992), (3, 992)]] {
        let built = build_action(&create_rebalance(&weights), &[]).unwrap();
        assert_eq!(decode_arguments(&built).len(), 1, "weights={weights:?}");
    }
}

#[test]
fn eight_assets_fit_a_version_0_message() {
    let weights: Vec<_> = (0..8).map(|index| (index, 1_250)).collect();
    let built = build_action(&create_rebalance(&weights), &[create_portfolio(&[(1, 800 * MILLION)])]).unwrap();
    let sell_amounts: Vec<_> = decode_arguments(&built).iter().map(|arguments| arguments[0]).collect();
    assert_eq!(sell_amounts, [100 * MILLION; 7]);
    assert_eq!(parse_transaction(&built.bytes).unwrap().version, MessageVersion::V0);
}

#[test]
#[should_panic(expected = "TransactionTooLarge")]
fn known_issue_rebalance_of_twelve_assets_fits_a_transaction() {
    let assets: Vec<_> = (0..12).map(get_asset).collect();
    let entries: Vec<_> = assets.iter().flat_map(Asset::list_addresses).collect();
    let mut accounts = vec![
        (ASSET_REGISTRY, AssetRegistry::encode_account(&LOOKUP_TABLE, &assets)),
        (LOOKUP_TABLE, create_table_account(&entries)),
        create_portfolio(&[8, 9, 10, 11].map(|index| (index, 200 * MILLION))),
    ];
    accounts.extend(assets.iter().map(|asset| (asset.oracle, OraclePrice(MILLION).to_account())));
    let weights: Vec<_> = (0..8).map(|index| (index, 1_250)).collect();
    build_action(&create_rebalance(&weights), &accounts).unwrap();
}

#[test]
fn unknown_mint_is_refused() {
    assert_eq!(build_action(&create_rebalance(&[(9, 10_000)]), &[]).err(), Some(RefusalReason::AccountNotFound));
}

proptest! {
    #![proptest_config(create_config(1_000))]

    #[test]
    fn sales_never_exceed_the_holding(amount in any::<u64>(), shift in 0..64u32, kept_bps in 0..5_000u16) {
        let action = create_rebalance(&[(0, kept_bps), (1, 5_000 - kept_bps), (2, 5_000)]);
        if let Ok(built) = build_action(&action, &[create_portfolio(&[(0, amount >> shift)])]) {
            let sold_amount: u128 = decode_arguments(&built).iter().map(|arguments| u128::from(arguments[0])).sum();
            prop_assert!(sold_amount <= u128::from(amount >> shift));
        }
    }
}
