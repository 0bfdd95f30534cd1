//! Signatures follow RFC 8032, and every executor selects the same fee payer.

use quorate_transaction::{Action, Address, FeePayer, Limits, TransactionOptions, parse_transaction};

use crate::fixture::*;

#[test]
fn signature_matches_the_first_test_vector_of_rfc_8032() {
    let seed = hex::decode("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60").unwrap();
    let fee_payer = FeePayer::from_seed(seed.try_into().unwrap());
    assert_eq!(
        hex::encode(fee_payer.get_address()),
        "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"
    );
    let expected = "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155\
                    5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b";
    assert_eq!(hex::encode(fee_payer.sign_message(b"").0), expected);
}

#[test]
fn debug_output_holds_no_key_material() {
    let fee_payer = FeePayer::from_seed([231; 32]);
    assert_eq!(format!("{fee_payer:?}"), format!("SigningKey {{ address: {}, .. }}", fee_payer.get_address()));
}

/// Returns the fee payer of `action` at `SLOT` when the default changes from the first to the second at `change_slot`.
fn find_fee_payer(action: &Action, fee_payer: Option<Address>, change_slot: u64) -> Address {
    let schedule = vec![(change_slot, get_fee_payer_address(1)), (SLOT - 9, get_fee_payer_address(0))];
    let builder = create_builder(Limits::default()).with_default_schedule(schedule).unwrap();
    let options = TransactionOptions { fee_payer, ..Default::default() };
    builder.validate(action, &options).unwrap();
    let built = builder.build(&create_request(action, &options), &create_window(&[])).unwrap();
    let parsed = parse_transaction(&built.bytes).unwrap();
    let public_key = ed25519_dalek::VerifyingKey::from_bytes(parsed.fee_payer.as_array()).unwrap();
    public_key.verify_strict(parsed.message, &parsed.signature.0.into()).unwrap();
    parsed.fee_payer
}

#[test]
fn default_fee_payer_changes_at_its_scheduled_slot() {
    assert_eq!(find_fee_payer(&create_liquidation(), None, SLOT + 1), get_fee_payer_address(0));
    assert_eq!(find_fee_payer(&create_liquidation(), None, SLOT), get_fee_payer_address(1));
}

#[test]
fn named_fee_payer_and_signer_of_instructions_override_the_default() {
    for (index, change_slot) in [(0, SLOT), (1, SLOT + 1)] {
        let address = get_fee_payer_address(index);
        assert_eq!(find_fee_payer(&create_liquidation(), Some(address), change_slot), address);
        assert_eq!(find_fee_payer(&create_transfers(address, &[]), None, change_slot), address);
    }
}

#[test]
fn invalid_schedules_are_rejected() {
    let cases = [
        (vec![], "is empty".to_owned()),
        (vec![(5, OWNER)], format!("names {OWNER}")),
        (vec![(5, get_fee_payer_address(0)), (5, get_fee_payer_address(1))], "slot 5 twice".to_owned()),
    ];
    for (schedule, expected_text) in cases {
        let message = create_builder(Limits::default()).with_default_schedule(schedule).unwrap_err().to_string();
        assert!(message.contains(&expected_text), "message={message}");
    }
}
