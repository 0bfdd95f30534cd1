//! The Solana runtime accepts the golden `instructions` transactions, and charges and transfers the expected amounts.

use litesvm::LiteSVM;
use serde_json::Value;
use solana_account::Account;
use solana_address::Address;
use solana_clock::Clock;
use solana_program_runtime::declare_process_instruction;
use solana_program_runtime::solana_sbpf::program::BuiltinFunctionDefinition;
use solana_transaction::versioned::VersionedTransaction;
use solana_transaction::{InstructionError, VersionedMessage};

const GOLDEN_VECTORS: &str = include_str!("../../../crates/quorate-transaction/tests/golden_vectors.json");
const INITIAL_LAMPORTS: u64 = 1_000_000_000;

// Like a lending program, it reads the Instructions sysvar. Its data is the index and the instruction count it expects.
declare_process_instruction!(InspectingProgram, 100, |invoke_context| {
    let instruction = invoke_context.transaction_context.get_current_instruction_context()?;
    let sysvar = instruction.try_borrow_instruction_account(0)?;
    // The sysvar starts with the instruction count and ends with the current index, each a `u16`.
    let [instruction_count, .., index, _] = *sysvar.get_data() else {
        return Err(InstructionError::InvalidAccountData);
    };
    if instruction.get_instruction_data() == [index, instruction_count] {
        Ok(())
    } else {
        Err(InstructionError::Custom(1))
    }
});

fn decode_hex(value: &Value) -> Vec<u8> {
    hex::decode(value.as_str().unwrap()).unwrap()
}

/// Returns a runtime with a funded fee payer and the vectors' lookup table, and the vector called `name`.
fn load_vector(name: &str) -> (LiteSVM, VersionedTransaction, Value) {
    let file: Value = serde_json::from_str(GOLDEN_VECTORS).unwrap();
    let vector = file["vectors"][name].clone();
    let transaction: VersionedTransaction = wincode::deserialize(&decode_hex(&vector["transaction"])).unwrap();
    // The vectors' blockhash belongs to another ledger. Signature verification stays on.
    let mut runtime = LiteSVM::new().with_blockhash_check(false);
    runtime.add_builtin("Lending111111111111111111111111111111111111".parse().unwrap(), InspectingProgram::register);
    runtime.warp_to_slot(runtime.get_sysvar::<Clock>().slot + 1);
    runtime.airdrop(&transaction.message.static_account_keys()[0], INITIAL_LAMPORTS).unwrap();
    let table = Account {
        lamports: INITIAL_LAMPORTS,
        data: decode_hex(&file["lookup_table"]["data"]),
        owner: "AddressLookupTab1e1111111111111111111111111".parse().unwrap(),
        ..Account::default()
    };
    runtime.set_account(file["lookup_table"]["address"].as_str().unwrap().parse().unwrap(), table).unwrap();
    (runtime, transaction, vector)
}

#[test]
fn transfers_execute_with_the_computed_fee() {
    // The fee is 5,000 lamports plus compute_unit_limit * compute_unit_price / 1,000,000, rounded up.
    for (name, fee_lamports) in
        [("transfers", 5_000 + 8), ("transfers_with_options", 5_000 + 4), ("transfers_v0", 5_008)]
    {
        let (mut runtime, transaction, _) = load_vector(name);
        let fee_payer = transaction.message.static_account_keys()[0];
        runtime.send_transaction(transaction).unwrap_or_else(|error| panic!("name={name}: {error:?}"));
        let balances = [0xa1, 0xa2].map(|byte| runtime.get_balance(&Address::new_from_array([byte; 32])));
        assert_eq!(balances, [Some(2_000_000), Some(3_000_000)], "name={name}");
        assert_eq!(runtime.get_balance(&fee_payer), Some(INITIAL_LAMPORTS - 5_000_000 - fee_lamports), "name={name}");
    }
}

#[test]
fn lists_that_depend_on_their_indexes_or_limits_succeed_with_the_computed_fee() {
    let names = ["inspected_list", "precompile", "own_price", "simulated_limit", "simulated_limit_with_budget"];
    for name in names {
        let (mut runtime, transaction, vector) = load_vector(name);
        let metadata = runtime.send_transaction(transaction).unwrap_or_else(|error| panic!("name={name}: {error:?}"));
        assert_eq!(vector["fee_lamports"], metadata.fee, "name={name}");
    }
}

#[test]
fn lists_that_depend_on_their_indexes_fail_when_shifted() {
    for name in ["inspected_list", "precompile"] {
        let (runtime, mut transaction, _) = load_vector(name);
        let VersionedMessage::Legacy(message) = &mut transaction.message else { panic!("name={name} is not legacy") };
        message.instructions.rotate_right(1);
        let failure = runtime.with_sigverify(false).send_transaction(transaction).unwrap_err();
        assert!(format!("{:?}", failure.err).starts_with("InstructionError"), "name={name}, error={:?}", failure.err);
    }
}

#[test]
fn temporary_signer_and_authority_wrap_and_unwrap_sol() {
    let (mut runtime, transaction, vector) = load_vector("wrapped_sol");
    let signers = transaction.message.static_account_keys()[..3].to_vec();
    assert_eq!(vector["fee_lamports"], runtime.send_transaction(transaction).unwrap().fee);
    let mut balances = [1, 2].map(|index| runtime.get_balance(&signers[index]).unwrap_or(0));
    balances.sort_unstable();
    assert_eq!(balances, [0, 5_000_000]);
}

#[test]
fn second_copy_is_already_processed_and_has_no_effect() {
    let (mut runtime, transaction, _) = load_vector("transfers");
    runtime.send_transaction(transaction.clone()).unwrap();
    let failure = runtime.send_transaction(transaction).unwrap_err();
    assert_eq!(format!("{:?}", failure.err), "AlreadyProcessed");
    assert_eq!(runtime.get_balance(&Address::new_from_array([0xa1; 32])), Some(2_000_000));
}
