//! The ingress rejects a request that can never build, with a message that names the field and the value.

use quorate_transaction::ErrorClass::{Invalid, TooLarge};
use quorate_transaction::builtin::{EXCHANGE_PROGRAM, LiquidationStrategy};
use quorate_transaction::programs::{COMPUTE_BUDGET_PROGRAM, MEMO_PROGRAM, TOKEN_PROGRAM, build_transfer_instruction};
use quorate_transaction::{
    AccountMeta, Action, Address, Instruction, Limits, MAX_TRANSACTION_BYTES, PinnedState, Plan, RefusalReason,
    Strategy, StrategyInput, StrategyRegistry, TransactionBuilder, TransactionOptions, parse_transaction,
};
use quorate_types::BuildError;

use crate::fixture::*;

fn create_call(account_count: u8, data_bytes: usize) -> Instruction {
    let accounts = (1..=account_count).map(|byte| AccountMeta::new(Address::new_from_array([byte; 32]), false));
    Instruction { program_id: EXCHANGE_PROGRAM, accounts: accounts.collect(), data: vec![0; data_bytes] }
}

fn create_custom(strategy: &str, parameter_bytes: usize) -> Action {
    Action::Custom {
        strategy: strategy.into(),
        version: 3,
        addresses: vec![],
        parameters: vec![0; parameter_bytes].into(),
    }
}

#[test]
fn invalid_actions_are_rejected() {
    let with_table =
        |instruction| Action::Instructions { instructions: vec![instruction], lookup_tables: vec![LOOKUP_TABLE] };
    let two_signers = [0, 1].map(|index| build_transfer_instruction(get_fee_payer_address(index), OWNER, 1));
    let nine_weights: Vec<_> = (0..9).map(|index| (index, 1)).collect();
    let cases = [
        (wrap_instructions(vec![]), Invalid, "instructions is empty"),
        (create_transfers(OWNER, &[]), Invalid, "instructions[0].accounts[0] needs a signature of"),
        (wrap_instructions(two_signers.to_vec()), Invalid, "the signers are the fee payer"),
        (Action::Liquidation { version: 2, position: POSITION }, Invalid, "\"liquidation\" version 2 is unknown"),
        (create_custom("absent", 0), Invalid, "\"absent\" version 3 is unknown"),
        (create_custom("rebalance", 0), Invalid, "action.strategy is \"rebalance\""),
        (create_custom("Two Words", 0), Invalid, "strategy name \"Two Words\""),
        (create_rebalance(&[(0, 9_999)]), Invalid, "target_weights sum to 9999"),
        (create_rebalance(&[(0, 5_000), (0, 5_000)]), Invalid, "target_weights[1].mint"),
        (create_rebalance(&nine_weights), Invalid, "target_weights has 9 entries"),
        (create_custom("large", 5_000), TooLarge, "is 5000; the maximum is 4096"),
        (wrap_instructions(vec![create_call(0, 100_000)]), TooLarge, "is 100003; the maximum is 1232"),
        (wrap_instructions(vec![create_call(0, 0); 63]), TooLarge, "instructions is 63; the maximum is 62"),
        (wrap_instructions(vec![create_call(40, 0)]), TooLarge, "the maximum is 1232"),
        (with_table(create_call(61, 0)), TooLarge, "the intent address included, is 65; the maximum is 64"),
        (with_table(create_call(40, 900)), TooLarge, "the maximum is 1232"),
    ];
    let builder = create_builder(Limits::default());
    for (action, expected_class, expected_text) in cases {
        let error = builder.validate(&action, &TransactionOptions::default()).unwrap_err();
        assert!(
            error.class == expected_class && error.message.contains(expected_text),
            "expected={expected_text}, error={error:?}"
        );
    }
    builder.validate(&with_table(create_call(60, 0)), &TransactionOptions::default()).unwrap();
}

#[test]
fn invalid_options_are_rejected() {
    let defaults = TransactionOptions::default();
    let cases = [
        (TransactionOptions { compute_unit_limit: Some(0), ..defaults }, "compute_unit_limit is 0".to_owned()),
        (
            TransactionOptions { compute_unit_limit: Some(1_400_001), ..defaults },
            "compute_unit_limit is 1400001".to_owned(),
        ),
        (TransactionOptions { fee_payer: Some(OWNER), ..defaults }, format!("fee_payer is {OWNER}")),
    ];
    for (options, expected_text) in cases {
        let error = create_builder(Limits::default()).validate(&create_liquidation(), &options).unwrap_err();
        assert!(error.class == Invalid && error.message.contains(&expected_text), "error={error:?}");
    }
}

#[test]
fn size_limit_is_exact() {
    let [largest, too_large] = [978, 979].map(|data_bytes| wrap_instructions(vec![create_call(0, data_bytes)]));
    let builder = create_builder(Limits::default());
    builder.validate(&largest, &TransactionOptions::default()).unwrap();
    assert_eq!(build_action(&largest, &[]).unwrap().bytes.len(), MAX_TRANSACTION_BYTES);
    assert_eq!(builder.validate(&too_large, &TransactionOptions::default()).unwrap_err().code, "transaction_too_large");
}

#[test]
fn invalid_settings_are_rejected() {
    let cases = [
        (0, 8, 150, "fee_payers is empty"),
        (1, 0, 150, "lifetime_slots is 0"),
        (1, 151, 150, "lifetime_slots is 151"),
        (1, 8, 1_025, "max_blockhash_age is 1025"),
    ];
    for (fee_payer_count, lifetime_slots, max_age, expected_text) in cases {
        let fee_payers = get_fee_payers()[..fee_payer_count].to_vec();
        let result =
            TransactionBuilder::new(fee_payers, lifetime_slots, max_age, Limits::default(), StrategyRegistry::new());
        assert!(result.unwrap_err().to_string().contains(expected_text), "expected={expected_text}");
    }
    let error = StrategyRegistry::new().register(LiquidationStrategy).unwrap_err();
    assert_eq!(error.to_string(), "strategy \"liquidation\" version 1 is already registered");
}

fn create_memos(texts: &[String]) -> Action {
    let create_memo =
        |text: &String| Instruction { program_id: MEMO_PROGRAM, accounts: vec![], data: text.clone().into() };
    wrap_instructions(texts.iter().map(create_memo).collect())
}

fn find_memo_error(has_memo_cost: bool, texts: &[String], compute_unit_limit: Option<u32>) -> Option<String> {
    let options = TransactionOptions { compute_unit_limit, ..TransactionOptions::default() };
    let builder = create_builder(Limits::default()).with_memo_cost(has_memo_cost);
    let error = builder.validate(&create_memos(texts), &options).err()?;
    assert_eq!(error.class, Invalid);
    Some(error.message)
}

#[test]
fn memo_that_can_exceed_the_compute_units_is_rejected_on_solana_unless_the_request_sets_a_limit() {
    for (character, max_count) in [("한", 77), ("ก", 77), ("😀", 58)] {
        assert_eq!(find_memo_error(true, &[character.repeat(max_count)], None), None);
        let texts = [character.repeat(max_count + 1)];
        assert!(find_memo_error(true, &texts, None).unwrap().contains("only 1399700"), "character={character}");
        assert_eq!(find_memo_error(true, &texts, Some(1_400_000)), None);
        assert_eq!(find_memo_error(false, &texts, None), None);
    }
    assert!(find_memo_error(true, &["한".repeat(39), "한".repeat(39)], None).is_some());
}

#[test]
fn other_instructions_reduce_the_units_for_a_long_memo_only() {
    let builder = create_builder(create_token_limits()).with_memo_cost(true);
    let set_limit = create_instruction(COMPUTE_BUDGET_PROGRAM, &[2, 0xc0, 0x5c, 0x15, 0]);
    for (other_count, character_count, has_limit, is_valid) in
        [(1, 66, false, true), (1, 67, false, false), (1, 100, true, true), (8, 11, false, true), (8, 12, false, false)]
    {
        let mut instructions = vec![create_instruction(TOKEN_PROGRAM, &[17]); other_count];
        instructions.push(create_instruction(MEMO_PROGRAM, "한".repeat(character_count).as_bytes()));
        instructions.extend(has_limit.then(|| set_limit.clone()));
        let result = builder.validate(&wrap_instructions(instructions), &TransactionOptions::default());
        assert_eq!(result.is_ok(), is_valid, "other_count={other_count}, character_count={character_count}");
    }
}

/// Writes its parameters into a memo.
struct Note;

impl Strategy for Note {
    fn get_name(&self) -> &str {
        "note"
    }

    fn get_version(&self) -> u16 {
        1
    }

    fn build_plan(&self, input: StrategyInput<'_>, _: &PinnedState<'_>) -> Result<Plan, RefusalReason> {
        Ok(Plan { instructions: vec![create_instruction(MEMO_PROGRAM, input.parameters)], lookup_tables: vec![] })
    }
}

#[test]
fn memo_of_a_custom_strategy_gets_its_compute_units_or_is_refused_on_solana() {
    for (has_memo_cost, text, compute_unit_limit, expected_limit) in [
        (true, "a".repeat(700), None, Some(900_000)),
        (true, "한".repeat(66), None, Some(1_388_000)),
        (true, "한".repeat(67), None, None),
        (true, "한".repeat(67), Some(300_000), Some(300_000)),
        (false, "한".repeat(67), None, Some(200_000)),
    ] {
        let mut registry = StrategyRegistry::new();
        registry.register(Note).unwrap();
        let builder = TransactionBuilder::new(get_fee_payers(), 8, 150, Limits::default(), registry);
        let action =
            Action::Custom { strategy: "note".into(), version: 1, addresses: vec![], parameters: text.clone().into() };
        let request = create_request(&action, &TransactionOptions { compute_unit_limit, ..Default::default() });
        let result = builder.unwrap().with_memo_cost(has_memo_cost).build(&request, &create_window(&[]));
        let limit = result.map(|built| {
            let transaction = parse_transaction(&built.bytes).unwrap();
            u32::from_le_bytes(transaction.iter_instructions().next().unwrap().data[1..].try_into().unwrap())
        });
        assert_eq!(limit, expected_limit.ok_or(BuildError::Refused(RefusalReason::InvalidAction)), "text={text}");
    }
}
