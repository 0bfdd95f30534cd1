//! The tests that every custom strategy should have: determinism, frozen versions and its own decisions.

use custom_strategy::{StopLoss, create_registry};
use quorate_simulated_ledger::market::{AccountClass, Market};
use quorate_transaction::builtin::Portfolio;
use quorate_transaction::{
    Action, Address, FeePayer, Limits, PinnedState, RefusalReason, SlotState, SlotWindow, Snapshot, Strategy,
    StrategyInput, StrategyRegistry, TransactionBuilder, TransactionOptions, check_determinism, encode_body,
};
use quorate_types::{BuildError, IntentKey, Request, RequestFlags};

const SLOT: u64 = 1_000;

/// An order for the first holding of the simulated market's first portfolio.
struct Fixture {
    snapshot: Snapshot,
    addresses: [Address; 3],
    price: u64,
    amount: u64,
}

fn create_fixture() -> Fixture {
    let (market, portfolio) = (Market::new(1, 1), AccountClass::Portfolio.derive_address(0));
    let holdings = Portfolio::from_account(&market.get_account(&portfolio, SLOT).unwrap()).unwrap().holdings;
    let [sell, buy] = [0, 1].map(|index| market.get_priced_asset(holdings[index].asset_index.into(), SLOT));
    let addresses = [portfolio, sell.asset.mint, buy.asset.mint];
    Fixture { snapshot: market.get_snapshot(SLOT), addresses, price: sell.price, amount: holdings[0].amount }
}

#[test]
fn each_version_is_deterministic_and_frozen() {
    let Fixture { snapshot, addresses, price, .. } = create_fixture();
    let stop_prices = [price, price - 1].map(u64::to_le_bytes);
    let inputs = stop_prices.each_ref().map(|parameters| StrategyInput { addresses: &addresses, parameters });
    let digests =
        [StopLoss::V1, StopLoss::V2].map(|strategy| check_determinism(|| strategy, &inputs, &snapshot).unwrap());
    assert_eq!(format!("{digests:?}"), "[05719d17389297c1f23814ad68573f1c, c95ce2dbe0deaecfd7a554e44dafced3]");
}

#[test]
fn holding_is_sold_at_the_stop_price_and_not_above() {
    let Fixture { snapshot, addresses, price, amount } = create_fixture();
    let state = SlotState::from_snapshot(&snapshot);
    let find_sell_amount = |strategy: StopLoss, stop_price: u64| {
        let input = StrategyInput { addresses: &addresses, parameters: &stop_price.to_le_bytes() };
        let plan = strategy.build_plan(input, &PinnedState::new(&state, Address::default()))?;
        Ok(u64::from_le_bytes(plan.instructions[0].data[1..9].try_into().unwrap()))
    };
    assert_eq!(find_sell_amount(StopLoss::V1, price), Ok(amount));
    assert_eq!(find_sell_amount(StopLoss::V2, price), Ok(amount / 2));
    assert_eq!(find_sell_amount(StopLoss::V1, price - 1), Err(RefusalReason::StrategyDeclined));
}

#[test]
fn old_and_new_executors_never_build_different_bytes() {
    let Fixture { snapshot, addresses, price, .. } = create_fixture();
    let mut old_registry = StrategyRegistry::new();
    old_registry.register(StopLoss::V1).unwrap();
    let fee_payer = FeePayer::generate();
    let builders = [old_registry, create_registry().unwrap()]
        .map(|registry| TransactionBuilder::new(vec![fee_payer.clone()], 8, 150, Limits::default(), registry).unwrap());
    let build_on_both = |version| {
        let parameters = price.to_le_bytes().to_vec().into();
        let action =
            Action::Custom { strategy: "stop_loss".into(), version, addresses: addresses.to_vec(), parameters };
        let (key, body) =
            (IntentKey::from_intent_id("stop/1"), encode_body(&action, &TransactionOptions::default()).unwrap());
        let request = Request {
            key,
            pinned_slot: SLOT,
            deadline_ms: 0,
            flags: RequestFlags::default(),
            token: None,
            body,
            metadata: Default::default(),
        };
        builders.each_ref().map(|builder| builder.build(&request, &SlotWindow::from_snapshot(&snapshot)))
    };
    let [old_v1, new_v1] = build_on_both(1).map(Result::unwrap);
    assert_eq!(old_v1, new_v1);
    let [old_v2, new_v2] = build_on_both(2);
    assert_eq!(old_v2, Err(BuildError::Refused(RefusalReason::UnknownStrategy)));
    assert_ne!(new_v2.unwrap().digest, new_v1.digest);
}
