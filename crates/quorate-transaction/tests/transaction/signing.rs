//! Batches sign as aws-lc-rs does, and authorities and temporary signers sign beside the fee payer.

use aws_lc_rs::hmac;
use proptest::collection::vec;
use proptest::prelude::*;
use quorate_transaction::programs::{MEMO_PROGRAM, build_transfer_instruction};
use quorate_transaction::{
    AccountMeta, Action, ActiveBuilder, Address, Instruction, Limits, RefusalReason, SigningKey, check_batch_signer,
    parse_transaction, sign_messages,
};
use quorate_types::{BuildError, BuiltTransaction, IntentKey, Request, TokenId};

use crate::fixture::*;
use crate::golden_vectors::list_golden_requests;

/// Without this check, the next test would silently compare aws-lc-rs with itself.
#[test]
#[cfg(target_arch = "x86_64")]
fn crypto_mb_is_in_use_where_it_is_installed() {
    if let Err(cause) = check_batch_signer() {
        let is_supported = is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512vbmi2");
        let is_optional = cause.contains("No such file") && std::env::var_os("CI").is_none();
        assert!(!is_supported || is_optional, "cause={cause}");
    }
}

proptest! {
    #![proptest_config(create_config(500))]

    #[test]
    fn batch_signatures_equal_those_of_aws_lc(inputs in vec((any::<[u8; 32]>(), vec(any::<u8>(), 0..1_300)), 0..20)) {
        let keys: Vec<_> = inputs.iter().map(|(seed, _)| SigningKey::from_seed(*seed)).collect();
        let jobs: Vec<_> = keys.iter().zip(&inputs).map(|(key, (_, message))| (key, &message[..])).collect();
        let expected: Vec<_> = jobs.iter().map(|(key, message)| key.sign_message(message)).collect();
        prop_assert_eq!(sign_messages(&jobs).to_vec(), expected);
    }
}

#[test]
fn batch_equals_single_builds_whatever_fails_in_it() {
    let mut requests = list_golden_requests().map(|(_, action, options)| create_request(&action, &options)).to_vec();
    requests.insert(1, Request { pinned_slot: SLOT + 1, ..requests[0].clone() });
    requests.insert(4, create_request(&create_transfers(OWNER, &[]), &Default::default()));
    let (builder, window) = (create_builder(create_token_limits()), create_window(&[]));
    let expected: Vec<_> = requests.iter().map(|request| builder.build(request, &window)).collect();
    assert_eq!(expected.iter().filter(|result| result.is_err()).count(), 2);
    let builder = ActiveBuilder::new(builder);
    for length in 0..=requests.len() {
        let batch: Vec<_> = requests[..length].iter().collect();
        assert_eq!(builder.build_batch(&batch, &window)[..], expected[..length], "length={length}");
    }
}

fn create_signed_memo(signers: &[Address]) -> Action {
    let accounts = signers.iter().map(|signer| AccountMeta::new_readonly(*signer, true)).collect();
    wrap_instructions(vec![Instruction { accounts, ..create_instruction(MEMO_PROGRAM, b"x") }])
}

/// Verifies every signature with another library, and returns the signers.
fn verify_signers(built: &BuiltTransaction) -> Vec<Address> {
    let parsed = parse_transaction(&built.bytes).unwrap();
    for (signature, signer) in parsed.signatures.iter().zip(parsed.account_keys) {
        let public_key = ed25519_dalek::VerifyingKey::from_bytes(signer.as_array()).unwrap();
        public_key.verify_strict(parsed.message, &signature.into()).unwrap();
    }
    assert_eq!((built.signature, Ok(built.fee_lamports)), (parsed.signature, parsed.compute_fee_lamports()));
    parsed.account_keys[..parsed.signatures.len()].to_vec()
}

#[test]
fn authority_signs_beside_the_fee_payer_that_the_list_names() {
    let (authority, second_payer) = (get_authority_address(0), get_fee_payer_address(1));
    let built = build_action(&create_transfers(authority, &[]), &[]).unwrap();
    assert_eq!(verify_signers(&built), [get_fee_payer_address(0), authority]);
    let built = build_action(&create_signed_memo(&[authority, second_payer]), &[]).unwrap();
    assert_eq!(verify_signers(&built), [second_payer, authority]);
}

#[test]
fn token_signs_only_with_its_allowed_authorities() {
    let own_limits = toml::from_str(&format!("allowed_authorities = ['{}']", get_authority_address(1))).unwrap();
    let tokens = [("desk".into(), own_limits)].into();
    let builder = create_builder(Limits { allowed_authorities: Some(vec![]), tokens, ..Limits::default() });
    for (name, index, is_allowed) in [("desk", 1, true), ("desk", 0, false), ("other", 1, false)] {
        let action = create_signed_memo(&[get_authority_address(index)]);
        let expected = (!is_allowed).then_some(RefusalReason::SignerNotAllowed);
        assert_eq!(find_token_violation(&builder, &action, name), expected, "name={name}, index={index}");
    }
}

#[test]
fn temporary_signer_is_hkdf_of_the_secret_and_the_intent_key() {
    let key = IntentKey::from_intent_id(INTENT_ID);
    let compute_hmac = |secret: &[u8], data: &[u8]| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), data);
    let extracted = compute_hmac(b"quorate.temporary-signer.1", &SIGNER_SECRET);
    let seed = compute_hmac(extracted.as_ref(), &[&key.0[..], &[1]].concat());
    assert_eq!(get_temporary_signer(), SigningKey::from_seed(seed.as_ref().try_into().unwrap()).get_address());
}

#[test]
fn temporary_signer_signs_only_for_its_intent_and_its_dry_run() {
    let (builder, window, token) = (create_builder(Limits::default()), create_window(&[]), TokenId::from_name("bot"));
    let action = wrap_instructions(vec![build_transfer_instruction(get_temporary_signer(), OWNER, 1)]);
    let request = create_request(&action, &Default::default());
    assert_eq!(
        builder.get_validator().validate_request(&action, &Default::default(), INTENT_ID, token),
        Ok(request.body.clone())
    );
    assert_eq!(verify_signers(&builder.build(&request, &window).unwrap())[1], get_temporary_signer());

    let error = builder.get_validator().validate_request(&action, &Default::default(), "other", token).unwrap_err();
    assert_eq!(error.reason, RefusalReason::UnknownSigner);
    let other_request = Request { key: IntentKey::from_intent_id("other"), ..request.clone() };
    let refusal = Err(BuildError::Refused(RefusalReason::UnknownSigner));
    assert_eq!(builder.build(&other_request, &window), refusal);
    assert_eq!(builder.clone().with_signer_secret(None).build(&request, &window), refusal);

    let body = builder.get_validator().adapt_dry_run_body(request.body, INTENT_ID, other_request.key);
    let dry_run = Request { body, ..other_request };
    let built = builder.build(&dry_run, &window).unwrap();
    let simulated =
        builder.build_for_simulation(&dry_run, &window, Some(IntentKey::from_intent_id(INTENT_ID))).unwrap();
    assert_eq!(simulated[1..129], [0; 128]);
    assert_eq!(quorate_transaction::parse_transaction(&simulated).unwrap().account_keys[1], get_temporary_signer());
    assert_eq!(Some(verify_signers(&built)[1]), builder.get_validator().derive_temporary_signer(other_request.key));
}
