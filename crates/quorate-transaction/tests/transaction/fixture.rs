//! A small ledger state with round numbers, and generators for property tests.

use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed};
use quorate_transaction::builtin::{
    ASSET_REGISTRY, Asset, AssetRegistry, Balance, Balances, OraclePrice, Portfolio, Position,
};
use quorate_transaction::programs::{
    ASSOCIATED_TOKEN_PROGRAM, LOOKUP_TABLE_PROGRAM, TOKEN_2022_PROGRAM, TOKEN_PROGRAM, build_transfer_instruction,
};
use quorate_transaction::{
    Account, AccountMeta, Action, Address, ErrorClass, FeePayer, Hash, Instruction, Limits, RefusalReason,
    SignerSecret, SigningKey, SlotState, SlotWindow, Snapshot, StrategyRegistry, TableSource, TargetWeight,
    TransactionBuilder, TransactionOptions, WatchedState, encode_body, encode_lookup_table, parse_transaction,
};
use quorate_types::{BuildError, BuiltTransaction, IntentKey, Request, RequestFlags, Slot, TokenId};

pub const SLOT: Slot = 1_000;
pub const FEE_ESTIMATE: u64 = 1_234;
pub const INTENT_ID: &str = "liquidate/alice/7";
pub const SIGNER_SECRET: [u8; 32] = [0x5e; 32];
pub const POSITION: Address = Address::new_from_array([0xb0; 32]);
pub const PORTFOLIO: Address = Address::new_from_array([0xb1; 32]);
pub const OWNER: Address = Address::new_from_array([0xb2; 32]);
pub const LOOKUP_TABLE: Address = Address::new_from_array([0xb3; 32]);
pub const RECIPIENTS: [Address; 2] = [Address::new_from_array([0xa1; 32]), Address::new_from_array([0xa2; 32])];

/// The base units in one token of any asset but the first, and the micro-dollars in one dollar.
pub const MILLION: u64 = 1_000_000;
/// The base units in one token of the first asset.
pub const BILLION: u64 = 1_000_000_000;
const PRICES_DOLLARS: [u64; 8] = [100, 1, 2_000, 5, 10, 20, 25, 50];

pub fn get_asset(index: u8) -> Asset {
    let [mint, oracle, reserve, reserve_vault, fee_vault, pool, pool_vault] =
        [7, 6, 5, 4, 3, 2, 1].map(|field| Address::new_from_array([16 * field + index; 32]));
    let decimals = if index == 0 { 9 } else { 6 };
    let (liquidation_threshold_bps, liquidation_bonus_bps) = (8_000, 500);
    Asset {
        mint,
        oracle,
        reserve,
        reserve_vault,
        fee_vault,
        pool,
        pool_vault,
        decimals,
        liquidation_threshold_bps,
        liquidation_bonus_bps,
    }
}

pub fn get_blockhash(slot: Slot) -> Hash {
    Hash::new_from_array(std::array::from_fn(|index| slot.to_le_bytes()[index % 2]))
}

fn create_balances(amounts: &[(u8, u64)]) -> Balances {
    amounts.iter().map(|&(asset_index, amount)| Balance { asset_index, amount }).collect()
}

pub fn create_position(deposits: &[(u8, u64)], borrows: &[(u8, u64)]) -> (Address, Account) {
    (
        POSITION,
        Position { owner: OWNER, deposits: create_balances(deposits), borrows: create_balances(borrows) }.to_account(),
    )
}

pub fn create_portfolio(holdings: &[(u8, u64)]) -> (Address, Account) {
    (PORTFOLIO, Portfolio { owner: OWNER, holdings: create_balances(holdings) }.to_account())
}

pub fn create_table_account(entries: &[Address]) -> Account {
    Account::from_data(LOOKUP_TABLE_PROGRAM, encode_lookup_table(entries))
}

/// Returns the state at [`SLOT`], in which `overrides` replace the default accounts.
pub fn create_snapshot(overrides: &[(Address, Account)]) -> Snapshot {
    let assets: Vec<_> = (0..8).map(get_asset).collect();
    let entries: Vec<_> = assets.iter().flat_map(Asset::list_addresses).chain(RECIPIENTS).collect();
    let mut accounts = vec![
        (ASSET_REGISTRY, AssetRegistry::encode_account(&LOOKUP_TABLE, &assets)),
        (LOOKUP_TABLE, create_table_account(&entries)),
        create_position(&[(0, 10 * BILLION), (3, 20 * MILLION)], &[(2, MILLION / 20), (1, 900 * MILLION)]),
        create_portfolio(&[(0, 6 * BILLION), (1, 300 * MILLION), (3, 20 * MILLION)]),
    ];
    let prices = PRICES_DOLLARS.map(|dollars| OraclePrice(dollars * MILLION).to_account());
    accounts.extend(assets.iter().map(|asset| asset.oracle).zip(prices).chain(overrides.iter().cloned()));
    Snapshot {
        slot: SLOT,
        time_ms: SLOT * 400,
        blockhashes: (SLOT - 150..=SLOT).map(get_blockhash).collect(),
        fee_estimate: FEE_ESTIMATE,
        accounts,
    }
}

pub fn create_window(overrides: &[(Address, Account)]) -> SlotWindow {
    SlotWindow::from_snapshot(&create_snapshot(overrides))
}

/// Every table has the same entries.
#[derive(Debug)]
struct FixedTables(Arc<[Address]>);

impl TableSource for FixedTables {
    fn find_entries(&self, _: &Address, min_length: usize) -> Option<Arc<[Address]>> {
        (self.0.len() >= min_length).then(|| Arc::clone(&self.0))
    }
}

/// Returns `snapshot` as an executor on Solana holds it, which has read `table_entries` for every table.
pub fn create_watched_window(snapshot: &Snapshot, solana_slot: Option<Slot>, table_entries: &[Address]) -> SlotWindow {
    let addresses = snapshot.accounts.iter().map(|account| account.0).collect();
    let watched = WatchedState {
        addresses,
        solana_slot,
        streamed: Default::default(),
        tables: Arc::new(FixedTables(table_entries.into())),
        rent: Default::default(),
        min_time_ms: snapshot.time_ms,
    };
    SlotWindow::from_state(SlotState::from_watched_snapshot(snapshot, watched), None)
}

pub fn get_fee_payers() -> Vec<FeePayer> {
    vec![FeePayer::from_seed([1; 32]), FeePayer::from_seed([2; 32])]
}

pub fn get_fee_payer_address(index: usize) -> Address {
    get_fee_payers()[index].get_address()
}

pub fn get_authorities() -> Vec<SigningKey> {
    (3..7).map(|byte| SigningKey::from_seed([byte; 32])).collect()
}

pub fn get_authority_address(index: usize) -> Address {
    get_authorities()[index].get_address()
}

pub fn get_temporary_signer() -> Address {
    SignerSecret::from_bytes(&SIGNER_SECRET).derive_key(IntentKey::from_intent_id(INTENT_ID)).get_address()
}

/// Returns the default limits with the token programs allowed.
pub fn create_token_limits() -> Limits {
    let mut limits = Limits::default();
    limits.allowed_programs.extend([TOKEN_PROGRAM, TOKEN_2022_PROGRAM, ASSOCIATED_TOKEN_PROGRAM]);
    limits
}

pub fn create_builder(limits: Limits) -> TransactionBuilder {
    let builder = TransactionBuilder::new(get_fee_payers(), 8, 150, limits, StrategyRegistry::new()).unwrap();
    builder
        .with_authorities(get_authorities())
        .unwrap()
        .with_signer_secret(Some(SignerSecret::from_bytes(&SIGNER_SECRET)))
}

/// Returns the limit that `action` violates with the token `token_name`, which the ingress and a build must agree on.
pub fn find_token_violation(builder: &TransactionBuilder, action: &Action, token_name: &str) -> Option<RefusalReason> {
    let (options, token) = (TransactionOptions::default(), TokenId::from_name(token_name));
    let error = builder.get_validator().validate_request(action, &options, INTENT_ID, token).err();
    assert!(error.as_ref().is_none_or(|error| error.class == ErrorClass::Forbidden), "error={error:?}");
    let (reason, request) =
        (error.map(|error| error.reason), Request { token: Some(token), ..create_request(action, &options) });
    assert_eq!(builder.build(&request, &create_window(&[])).err(), reason.map(BuildError::Refused));
    reason
}

pub fn create_request(action: &Action, options: &TransactionOptions) -> Request {
    let (key, body) = (IntentKey::from_intent_id(INTENT_ID), encode_body(action, options).unwrap());
    Request {
        key,
        pinned_slot: SLOT,
        deadline_ms: 0,
        flags: RequestFlags::default(),
        token: None,
        body,
        metadata: Default::default(),
    }
}

/// Builds `action` with the default limits and options.
pub fn build_action(action: &Action, overrides: &[(Address, Account)]) -> Result<BuiltTransaction, RefusalReason> {
    let request = create_request(action, &TransactionOptions::default());
    create_builder(Limits::default()).build(&request, &create_window(overrides)).map_err(|error| match error {
        BuildError::Refused(reason) => reason,
        BuildError::SlotUnavailable => panic!("the window lacks slot {SLOT}"),
    })
}

pub fn create_liquidation() -> Action {
    Action::Liquidation { version: 1, position: POSITION }
}

pub fn create_rebalance(weights: &[(u8, u16)]) -> Action {
    let create_target = |&(index, weight_bps)| TargetWeight { mint: get_asset(index).mint, weight_bps };
    Action::Rebalance { version: 1, portfolio: PORTFOLIO, target_weights: weights.iter().map(create_target).collect() }
}

pub fn create_transfers(sender: Address, lookup_tables: &[Address]) -> Action {
    let create_transfer = |(recipient, lamports)| build_transfer_instruction(sender, recipient, lamports);
    let instructions = RECIPIENTS.into_iter().zip([2 * MILLION, 3 * MILLION]).map(create_transfer).collect();
    Action::Instructions { instructions, lookup_tables: lookup_tables.to_vec() }
}

pub fn create_instruction(program_id: Address, data: &[u8]) -> Instruction {
    Instruction { program_id, accounts: vec![], data: data.to_vec() }
}

pub fn wrap_instructions(instructions: Vec<Instruction>) -> Action {
    Action::Instructions { instructions, lookup_tables: Vec::new() }
}

/// Returns the `u64` arguments of each instruction after the compute budget.
pub fn decode_arguments(built: &BuiltTransaction) -> Vec<Vec<u64>> {
    let instructions: Vec<_> = parse_transaction(&built.bytes).unwrap().iter_instructions().collect();
    let action_data = instructions[2..].iter().map(|instruction| &instruction.data[1..]);
    action_data.map(|data| data.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect()).collect()
}

pub fn create_config(cases: u32) -> Config {
    Config { cases, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}

/// Generates recurring addresses, many of which share a sort prefix or a hash bucket.
pub fn generate_address() -> impl Strategy<Value = Address> + Clone {
    (0..4u8, 0..2u8, 0..2u8, 0..3u8).prop_map(|(first, seventh, middle, last)| {
        let mut bytes = [9; 32];
        (bytes[0], bytes[6], bytes[13], bytes[31]) = (first * 85, seventh, middle * 255, last);
        Address::new_from_array(bytes)
    })
}

/// Generates instructions without signers.
pub fn generate_instructions() -> impl Strategy<Value = Vec<Instruction>> {
    let account = (generate_address(), any::<bool>()).prop_map(|(pubkey, is_writable)| AccountMeta {
        pubkey,
        is_signer: false,
        is_writable,
    });
    let instruction = (generate_address(), vec(account, 0..16), vec(any::<u8>(), 0..160))
        .prop_map(|(program_id, accounts, data)| Instruction { program_id, accounts, data });
    vec(instruction, 1..6)
}

/// Generates `bytes` with up to three bytes replaced, and sometimes truncated or extended.
pub fn generate_mutation(bytes: Vec<u8>) -> impl Strategy<Value = Vec<u8>> {
    let length = prop_oneof![8 => Just(bytes.len()), 1 => 0..bytes.len() + 3];
    let value = prop_oneof![0..4u8, any::<u8>()];
    (vec((0..bytes.len(), value), 0..4), length).prop_map(move |(replacements, length)| {
        let mut bytes = bytes.clone();
        replacements.into_iter().for_each(|(index, value)| bytes[index] = value);
        bytes.resize(length, 0);
        bytes
    })
}
