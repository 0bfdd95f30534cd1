//! The market's state is consistent across snapshots and updates, and its actions build as the benchmark requires.

use std::collections::HashSet;

use quorate_simulated_ledger::market::{
    AccountClass, ActionKind, Market, SAMPLE_POSITION_COUNT, corrupt_prices, get_lookup_table_address,
    get_testbed_limits,
};
use quorate_transaction::{
    Action, FeePayer, MessageVersion, SlotWindow, StrategyRegistry, TransactionBuilder, TransactionOptions,
    parse_transaction,
};
use quorate_types::{BuildError, BuiltTransaction, Digest, IntentKey, RefusalReason, Request, RequestFlags};

const ACCOUNT_COUNT: usize = 600;
const SLOT: u64 = 1_234;

fn build_action(action: &Action, window: &SlotWindow) -> Result<BuiltTransaction, BuildError> {
    let fee_payers = vec![FeePayer::from_seed([1; 32])];
    let builder = TransactionBuilder::new(fee_payers, 8, 150, get_testbed_limits(), StrategyRegistry::new()).unwrap();
    let request = Request {
        key: IntentKey::from_intent_id("test"),
        pinned_slot: window.get_newest_slot(),
        deadline_ms: 0,
        flags: RequestFlags::default(),
        token: None,
        body: builder.validate(action, &TransactionOptions::default()).unwrap(),
        metadata: Default::default(),
    };
    builder.build(&request, window)
}

#[test]
fn snapshot_plus_updates_equals_later_snapshot() {
    let market = Market::new(7, ACCOUNT_COUNT);
    let mut window = SlotWindow::from_snapshot(&market.get_snapshot(150));
    for slot in 151..=SLOT {
        window.apply_update(&market.get_update(slot)).unwrap();
    }
    let (state, expected) = (window.get_newest_state(), market.get_snapshot(SLOT));
    assert_eq!(state.get_account_count(), expected.accounts.len());
    assert_eq!(state.get_fee_estimate(), expected.fee_estimate);
    for (address, account) in &expected.accounts {
        assert_eq!(state.get_account(address), Some(account), "address={address}");
        assert_eq!(market.get_account(address, SLOT).as_ref(), Some(account), "address={address}");
    }
    for (age, blockhash) in (0..).zip(expected.blockhashes.iter().rev()) {
        assert_eq!(state.get_blockhash(SLOT - age), Some(blockhash), "age={age}");
    }
    assert_eq!(market.get_account(&AccountClass::Portfolio.derive_address(ACCOUNT_COUNT), SLOT), None);
}

#[test]
fn every_account_of_an_update_differs_from_the_previous_slot() {
    let market = Market::new(7, ACCOUNT_COUNT);
    let update = market.get_update(1_000);
    assert_eq!(update.accounts.len(), 32 + 2 * 2 + 2);
    for (address, account) in &update.accounts {
        assert_ne!(market.get_account(address, 999).as_ref(), Some(account), "address={address}");
    }
}

#[test]
fn generated_actions_have_benchmark_size_at_any_pinned_slot() {
    for seed in 0..4 {
        let market = Market::new(seed, ACCOUNT_COUNT);
        let window = SlotWindow::from_snapshot(&market.get_snapshot(SLOT + seed * 333));
        for (kind, index) in
            ActionKind::ALL.into_iter().flat_map(|kind| (0..ACCOUNT_COUNT).map(move |index| (kind, index)))
        {
            let size = build_action(&market.generate_action(kind, index, SLOT), &window).map(|built| built.bytes.len());
            assert!(matches!(size, Ok(1_100..=1_232)), "seed={seed}, kind={kind:?}, index={index}, size={size:?}");
        }
        for index in 0..ACCOUNT_COUNT {
            let size =
                build_action(&market.generate_tipped_action(index, SLOT), &window).map(|built| built.bytes.len());
            assert!(matches!(size, Ok(1_100..=1_232)), "seed={seed}, index={index}, size={size:?}");
        }
    }
}

#[test]
fn corrupt_prices_change_every_liquidation_and_rebalance() {
    let market = Market::new(3, ACCOUNT_COUNT);
    let mut snapshot = market.get_snapshot(SLOT);
    let true_window = SlotWindow::from_snapshot(&snapshot);
    corrupt_prices(&mut snapshot.accounts);
    let corrupt_window = SlotWindow::from_snapshot(&snapshot);
    let mut fields = Vec::new();
    for kind in [ActionKind::Liquidation, ActionKind::Rebalance] {
        for index in 0..ACCOUNT_COUNT {
            let action = market.generate_action(kind, index, SLOT);
            let [expected, actual] =
                [&true_window, &corrupt_window].map(|window| build_action(&action, window).unwrap());
            assert_ne!(expected.digest, actual.digest, "kind={kind:?}, index={index}");
            fields.push(expected.fingerprint.find_difference(&actual.fingerprint));
        }
    }
    assert!(fields.iter().all(|field| *field == Some("prices")), "fields={fields:?}");
}

#[test]
fn healthy_positions_are_refused_and_volatile_positions_alternate() {
    let market = Market::new(5, 1);
    let mut window = SlotWindow::from_snapshot(&market.get_snapshot(SLOT));
    let mut volatile_results = HashSet::new();
    for slot in SLOT + 1..SLOT + 150 {
        window.apply_update(&market.get_update(slot)).unwrap();
        for index in 0..SAMPLE_POSITION_COUNT {
            let find_error = |class: AccountClass| {
                build_action(&Action::Liquidation { version: 1, position: class.derive_address(index) }, &window).err()
            };
            assert_eq!(
                find_error(AccountClass::HealthyPosition),
                Some(BuildError::Refused(RefusalReason::PositionHealthy))
            );
            volatile_results.insert((index, find_error(AccountClass::VolatilePosition)));
        }
    }
    assert_eq!(volatile_results.len(), 2 * SAMPLE_POSITION_COUNT);
}

#[test]
fn lookup_table_shortens_generated_instructions() {
    let market = Market::new(5, 1);
    let mut action = market.generate_action(ActionKind::Instructions, 0, SLOT);
    let Action::Instructions { lookup_tables, .. } = &mut action else { panic!("action={action:?}") };
    lookup_tables.push(get_lookup_table_address());
    let built = build_action(&action, &SlotWindow::from_snapshot(&market.get_snapshot(SLOT))).unwrap();
    let parsed = parse_transaction(&built.bytes).unwrap();
    assert_eq!((parsed.version, parsed.account_keys.len()), (MessageVersion::V0, 6));
}

/// A ledger's data directory stores only the seed, so the function from seed to state is a stored format.
#[test]
fn state_and_documented_addresses_match_golden_values() {
    let market = Market::new(1, 10);
    let window = SlotWindow::from_snapshot(&market.get_snapshot(SLOT));
    let digests = ActionKind::ALL
        .map(|kind| Digest::from_bytes(&build_action(&market.generate_action(kind, 3, SLOT), &window).unwrap().bytes));
    assert_eq!(
        format!("{digests:?}"),
        "[c3fcf47a8eab2b2b73b08d6bf26c5379, b9da82e7346e364962ce421c8f1ca872, 3e77f57a4b2b98d8593284b3054ca726]"
    );
    let addresses =
        AccountClass::ALL.map(|class| class.derive_address(0)).into_iter().chain([get_lookup_table_address()]);
    let documentation = include_str!("../../../docs/reference/simulated-market.md");
    for address in addresses {
        assert!(documentation.contains(&address.to_string()), "docs/reference/simulated-market.md lacks {address}");
    }
    assert_ne!(Market::new(2, 10).get_update(SLOT), market.get_update(SLOT));
}
