//! The request body is canonical, and no body can make a build panic.

use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use quorate_transaction::programs::{COMPUTE_BUDGET_PROGRAM, build_transfer_instruction};
use quorate_transaction::{
    Action, Limits, TargetWeight, TransactionOptions, compute_action_hash, decode_body, encode_body,
};
use quorate_types::{ActionHash, Request};

use crate::fixture::*;
use crate::golden_vectors::list_golden_requests;

fn generate_action() -> impl Strategy<Value = Action> {
    let target = (generate_address(), any::<u16>()).prop_map(|(mint, weight_bps)| TargetWeight { mint, weight_bps });
    prop_oneof![
        (any::<u16>(), generate_address()).prop_map(|(version, position)| Action::Liquidation { version, position }),
        (any::<u16>(), generate_address(), vec(target, 0..10))
            .prop_map(|(version, portfolio, target_weights)| Action::Rebalance { version, portfolio, target_weights }),
        (generate_instructions(), vec(generate_address(), 0..3))
            .prop_map(|(instructions, lookup_tables)| Action::Instructions { instructions, lookup_tables }),
        ("[a-z0-9_-]{1,64}", any::<u16>(), vec(generate_address(), 0..9), vec(any::<u8>(), 0..200)).prop_map(
            |(strategy, version, addresses, data)| Action::Custom {
                strategy,
                version,
                addresses,
                parameters: data.into()
            }
        ),
    ]
}

fn generate_options() -> impl Strategy<Value = TransactionOptions> {
    (any::<[Option<u32>; 2]>(), any::<Option<u64>>(), option::of(generate_address()), option::of(Just(1))).prop_map(
        |([compute_unit_limit, lifetime_slots], compute_unit_price, fee_payer, transaction_version)| {
            TransactionOptions {
                compute_unit_limit,
                compute_unit_price,
                fee_payer,
                lifetime_slots,
                transaction_version,
            }
        },
    )
}

fn generate_mutated_body() -> impl Strategy<Value = Vec<u8>> {
    let bodies = list_golden_requests().map(|(_, action, options)| encode_body(&action, &options).unwrap().to_vec());
    prop_oneof![9 => prop::sample::select(bodies.to_vec()).prop_flat_map(generate_mutation), 1 => vec(any::<u8>(), 0..100)]
}

proptest! {
    #![proptest_config(create_config(2_000))]

    #[test]
    fn body_round_trips(action in generate_action(), options in generate_options()) {
        prop_assert_eq!(decode_body(&encode_body(&action, &options)?)?, (action, options));
    }

    #[test]
    fn any_body_that_builds_also_passes_validation(body in generate_mutated_body()) {
        let builder = create_builder(Limits::default());
        let decoded = decode_body(&body);
        let request = Request { body: body.into(), ..create_request(&create_liquidation(), &Default::default()) };
        if let (Ok(_), Ok((action, options))) = (builder.build(&request, &create_window(&[])), decoded) {
            prop_assert_eq!(builder.validate(&action, &options)?, request.body);
        }
    }
}

#[test]
fn custom_body_matches_golden_vector() {
    let action =
        Action::Custom { strategy: "ab".into(), version: 300, addresses: vec![OWNER], parameters: vec![7, 8].into() };
    let body = encode_body(&action, &TransactionOptions { compute_unit_price: Some(5), ..Default::default() }).unwrap();
    assert_eq!(hex::encode(body), format!("01{}120500026162ac020708", "b2".repeat(32)));
}

#[test]
fn bodies_that_are_not_canonical_are_rejected() {
    let prefix = format!("01{}", "b0".repeat(32));
    assert!(decode_body(&hex::decode(format!("{prefix}100101")).unwrap()).is_ok());
    let suffixes = [
        ("later format version", "900101"),
        ("unknown flag", "180101"),
        ("padded varint", "10018100"),
        ("version above 16 bits", "1001ffff04"),
        ("trailing byte", "10010100"),
        ("built-in strategy by name", "10000b6c69717569646174696f6e01"),
        ("unused address", "1003010000"),
    ];
    for (case_name, suffix) in suffixes {
        let result = decode_body(&hex::decode(format!("{prefix}{suffix}")).unwrap());
        assert_eq!(result.map_err(|error| error.code), Err("invalid_action"), "case={case_name}");
    }
}

fn get_action_hash(action: &Action, options: &TransactionOptions) -> ActionHash {
    let request = create_request(action, options);
    compute_action_hash(&request.body).unwrap_or(request.compute_hashes().1)
}

#[test]
fn action_hash_ignores_the_price_and_the_limit_wherever_they_are_set() {
    let transfer = |lamports| build_transfer_instruction(get_fee_payer_address(0), OWNER, lamports);
    let price = |value: u64| create_instruction(COMPUTE_BUDGET_PROGRAM, &[&[3], &value.to_le_bytes()[..]].concat());
    let (limit, heap) =
        [[2, 0, 0, 1, 0], [1, 0, 0, 1, 0]].map(|data| create_instruction(COMPUTE_BUDGET_PROGRAM, &data)).into();
    let plain = TransactionOptions::default();
    let priced =
        TransactionOptions { compute_unit_limit: Some(9), compute_unit_price: Some(700), ..Default::default() };
    // The hash of a body without a compute budget is the one that earlier versions have stored.
    let expected = create_request(&wrap_instructions(vec![transfer(1)]), &plain).compute_hashes().1;
    let cases = [
        (vec![transfer(1)], plain, true),
        (vec![transfer(1)], priced, true),
        (vec![price(1), transfer(1)], plain, true),
        (vec![limit, transfer(1), price(2)], plain, true),
        (vec![transfer(2)], priced, false),
        (vec![price(1), transfer(2)], plain, false),
        (vec![heap, transfer(1)], plain, false),
        (vec![transfer(1)], TransactionOptions { fee_payer: Some(get_fee_payer_address(1)), ..priced }, false),
    ];
    for (index, (instructions, options, is_equal)) in cases.into_iter().enumerate() {
        assert_eq!(get_action_hash(&wrap_instructions(instructions), &options) == expected, is_equal, "index={index}");
    }
    assert_eq!(get_action_hash(&create_liquidation(), &priced), get_action_hash(&create_liquidation(), &plain));
}
