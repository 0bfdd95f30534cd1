//! The caps per period withhold a signature, and their counters outlive a reload and a restart.

use std::io;
use std::sync::{Arc, Mutex};

use quorate_transaction::programs::{TOKEN_PROGRAM, build_transfer_instruction};
use quorate_transaction::{
    AccountMeta, ActiveBuilder, Address, Instruction, Limits, RefusalReason, SpendingStore, TokenLimits,
    TransactionOptions,
};
use quorate_types::{BuildError, IntentKey, Request, TokenId};

use crate::fixture::*;

#[derive(Clone, Default)]
struct MemoryStore(Arc<Mutex<Option<Vec<u8>>>>);

impl SpendingStore for MemoryStore {
    fn read_counters(&self) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.lock().unwrap().clone())
    }

    fn write_counters(&self, bytes: &[u8]) -> io::Result<()> {
        *self.0.lock().unwrap() = Some(bytes.to_vec());
        Ok(())
    }
}

/// Caps all transfers at 1,600 lamports and those of the token `small` at 100, in a period that never ends.
fn create_limits() -> Limits {
    let own_limits = TokenLimits { max_transfer_lamports_per_period: Some(100), ..Default::default() };
    let tokens = [("small".into(), own_limits)].into();
    Limits { period_s: u64::MAX, max_transfer_lamports_per_period: Some(1_600), tokens, ..Limits::default() }
}

fn start_builder(store: &MemoryStore) -> ActiveBuilder {
    ActiveBuilder::new(create_builder(create_limits())).with_spending_store(store.clone()).unwrap()
}

fn create_transfer_request(intent_id: &str, token_name: &str, lamports: u64) -> Request {
    create_named_request(intent_id, token_name, build_transfer_instruction(get_fee_payer_address(0), OWNER, lamports))
}

fn create_named_request(intent_id: &str, token_name: &str, instruction: Instruction) -> Request {
    let action = wrap_instructions(vec![instruction]);
    let request = create_request(&action, &TransactionOptions { compute_unit_price: Some(0), ..Default::default() });
    Request { key: IntentKey::from_intent_id(intent_id), token: Some(TokenId::from_name(token_name)), ..request }
}

/// Returns whether `request` is signed, and checks that a cap has no effect on its bytes.
fn is_signed(builder: &ActiveBuilder, request: &Request) -> bool {
    let (uncapped_builder, window) = (create_builder(create_token_limits()), create_window(&[]));
    let result = builder.build_batch(&[request], &window, None).remove(0);
    let refusal = Err(BuildError::Refused(RefusalReason::PeriodLimitExceeded));
    assert!(result == refusal || result == uncapped_builder.build(request, &window), "result={result:?}");
    result.is_ok()
}

fn check_transfers(builder: &ActiveBuilder, cases: &[(&str, &str, u64, bool)]) {
    for &(intent_id, token_name, lamports, expected) in cases {
        let request = create_transfer_request(intent_id, token_name, lamports);
        assert_eq!(is_signed(builder, &request), expected, "intent_id={intent_id}, lamports={lamports}");
    }
}

#[test]
fn transfer_counts_against_the_caps_of_its_token_and_of_the_cluster() {
    let builder = start_builder(&MemoryStore::default());
    let cases = [
        ("a", "small", 60, true),
        ("b", "small", 41, false),
        ("c", "large", 1_510, true),
        ("d", "small", 31, false),
        ("e", "small", 30, true),
        ("f", "large", 1, false),
        ("g", "large", 0, true),
    ];
    check_transfers(&builder, &cases);
    let detail =
        builder.find_refusal_detail(IntentKey::from_intent_id("b"), RefusalReason::PeriodLimitExceeded).unwrap();
    assert!(detail.contains("41 lamports and the 60 signed before exceed limits.token.small.max_transfer"), "{detail}");
}

#[test]
fn intent_counts_with_its_largest_version_and_a_dry_run_not_at_all() {
    let builder = start_builder(&MemoryStore::default());
    for (lamports, expected) in [(100, true), (101, false)] {
        let mut request = create_transfer_request("dry", "small", lamports);
        request.flags.is_dry_run = true;
        assert_eq!(is_signed(&builder, &request), expected);
    }
    let versions = [50, 50, 10, 90, 101].map(|lamports| ("a", "small", lamports, lamports <= 100));
    check_transfers(&builder, &versions);
    check_transfers(&builder, &[("b", "large", 500, true), ("b", "small", 11, false), ("c", "small", 10, true)]);
}

#[test]
fn fee_cap_counts_the_whole_fee() {
    let limits = Limits { period_s: u64::MAX, max_fee_lamports_per_period: Some(14_999), ..Limits::default() };
    let cases = [("a", "bot", 1, true), ("b", "bot", 1, true), ("c", "bot", 1, false)];
    check_transfers(&ActiveBuilder::new(create_builder(limits)), &cases);
}

#[test]
fn period_follows_the_given_time_and_continues_without_one() {
    let builder = ActiveBuilder::new(create_builder(Limits { period_s: 60, ..create_limits() }));
    let cases = [(Some(60), true), (None, false), (Some(119), false), (Some(120), true), (None, false)];
    for (index, (time_s, expected)) in cases.into_iter().enumerate() {
        let request = create_transfer_request(&index.to_string(), "small", 100);
        let results = builder.build_batch(&[&request], &create_window(&[]), time_s.map(|time_s| time_s * 1_000_000));
        assert_eq!(results[0].is_ok(), expected, "index={index}, time_s={time_s:?}");
    }
}

#[test]
fn counters_survive_a_reload_and_a_restart() {
    let store = MemoryStore::default();
    let builder = start_builder(&store);
    check_transfers(&builder, &[("a", "small", 96, true), ("b", "small", 3, true)]);
    builder.replace(create_builder(create_limits()));
    check_transfers(&builder, &[("c", "small", 2, false)]);
    builder.save_spending().unwrap();
    check_transfers(&start_builder(&store), &[("d", "small", 2, false), ("e", "small", 1, true)]);
}

#[test]
fn crash_forgets_at_most_a_sixteenth_of_a_cap() {
    let store = MemoryStore::default();
    let count_transfers = |run_name: &str| {
        let builder = start_builder(&store);
        (0..)
            .take_while(|index| {
                is_signed(&builder, &create_transfer_request(&format!("{run_name}/{index}"), "large", 25))
            })
            .count()
    };
    assert_eq!([count_transfers("first"), count_transfers("second")], [64, 4]);
}

#[test]
fn each_mint_has_its_own_caps_which_survive_a_restart() {
    let [first, second] = [1, 2].map(|byte| Address::new_from_array([byte; 32]));
    let text = format!(
        "period_s = 10_000_000_000\nallowed_programs = ['{TOKEN_PROGRAM}']\nmint.{first}.max_amount_per_period = 100\n\
         token.small.mint.{first}.max_amount_per_period = 10\ntoken.small.mint.{second}.max_amount_per_period = 10"
    );
    let store = MemoryStore::default();
    let check_burns = |cases: &[(&str, &str, Address, u64, bool)]| {
        let builder = ActiveBuilder::new(create_builder(toml::from_str(&text).unwrap()));
        let builder = builder.with_spending_store(store.clone()).unwrap();
        for &(intent_id, token_name, mint, amount, expected) in cases {
            let accounts = [OWNER, mint].map(|address| AccountMeta::new(address, false)).into();
            let data = [&[8], &amount.to_le_bytes()[..]].concat();
            let request =
                create_named_request(intent_id, token_name, Instruction { program_id: TOKEN_PROGRAM, accounts, data });
            assert_eq!(is_signed(&builder, &request), expected, "intent_id={intent_id}, amount={amount}");
        }
        builder.save_spending().unwrap();
    };
    check_burns(&[
        ("a", "small", first, 8, true),
        ("a", "small", second, 9, true),
        ("a", "small", first, 8, true),
        ("b", "small", first, 3, false),
        ("c", "large", first, 91, true),
        ("d", "large", second, u64::MAX, true),
    ]);
    check_burns(&[
        ("e", "small", first, 2, false),
        ("f", "small", first, 1, true),
        ("g", "small", second, 2, false),
        ("h", "small", second, 1, true),
    ]);
}

#[test]
fn counters_of_version_1_continue() {
    // The cluster's counter, with period_start_s=0, 7 lamports of fees and 1,590 lamports of transfers.
    let store = MemoryStore(Arc::new(Mutex::new(Some(vec![1, 1, 0, 0, 7, 0xb6, 0x0c]))));
    check_transfers(&start_builder(&store), &[("a", "large", 11, false), ("b", "large", 10, true)]);
}

#[test]
fn counters_of_another_version_are_rejected() {
    let store = MemoryStore(Arc::new(Mutex::new(Some(vec![3, 0]))));
    let error = ActiveBuilder::new(create_builder(create_limits())).with_spending_store(store).unwrap_err();
    assert!(error.to_string().contains("version Some(3); expected 2"), "error={error}");
}
