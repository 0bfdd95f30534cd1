//! Times batches with the actions and the caps of `surge.toml` on one core, and the signer alone for comparison.
//!
//! `cargo run --release -p quorate-simulated-ledger --example batch_benchmark`

use std::hint::black_box;
use std::time::Instant;

use quorate_simulated_ledger::market::{ActionKind, Market, get_testbed_limits};
use quorate_transaction::{
    ActiveBuilder, FeePayer, Limits, MAX_BATCH_SIZE, SlotWindow, StrategyRegistry, TransactionBuilder,
    TransactionOptions, check_batch_signer, parse_transaction, sign_messages,
};
use quorate_types::{IntentKey, Request, RequestFlags};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ACCOUNT_COUNT: usize = 200_000;
const REQUEST_COUNT: usize = 200_000;
const ROUND_SIZE: usize = 400;
const SLOT: u64 = 1_000;

fn measure_us<R>(operation: impl FnOnce() -> R) -> (f64, R) {
    let start = Instant::now();
    let result = black_box(operation());
    (start.elapsed().as_secs_f64() * 1e6 / ROUND_SIZE as f64, result)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let market = Market::new(1, ACCOUNT_COUNT);
    let mut window = SlotWindow::from_snapshot(&market.get_snapshot(SLOT - 1));
    window.apply_update(&market.get_update(SLOT))?;
    let (fee_payer, cap) = (FeePayer::generate(), Some(i64::MAX as u64));
    let limits =
        Limits { max_fee_lamports_per_period: cap, max_transfer_lamports_per_period: cap, ..get_testbed_limits() };
    let builder = TransactionBuilder::new(vec![fee_payer.clone()], 8, 150, limits, StrategyRegistry::new())?;
    let active_builder = ActiveBuilder::new(builder.clone());
    let create_action = |index: usize| {
        let kind = match IntentKey::from_intent_id(&index.to_string()).0[0] % 10 {
            0..5 => ActionKind::Liquidation,
            5..7 => ActionKind::Rebalance,
            _ => ActionKind::Instructions,
        };
        market.generate_action(kind, index * 7_919 % ACCOUNT_COUNT, SLOT)
    };
    let mut durations_us: [Vec<f64>; 4] = Default::default();
    for first_index in (0..REQUEST_COUNT).step_by(ROUND_SIZE) {
        let actions = Vec::from_iter((first_index..first_index + ROUND_SIZE).map(create_action));
        let validate_action = |action| builder.validate(action, &TransactionOptions::default());
        let (validate_us, bodies) = measure_us(|| actions.iter().map(validate_action).collect::<Result<Vec<_>, _>>());
        let requests = Vec::from_iter(bodies?.into_iter().zip(first_index..).map(|(body, index)| Request {
            key: IntentKey::from_intent_id(&index.to_string()),
            pinned_slot: SLOT,
            deadline_ms: 0,
            flags: RequestFlags::default(),
            token: None,
            body,
            metadata: Default::default(),
        }));
        let (references, mut results) = (Vec::from_iter(&requests), Vec::with_capacity(ROUND_SIZE));
        let build_batch = |batch| active_builder.build_batch(batch, &window);
        let (build_us, ()) = measure_us(|| results.extend(references.chunks(MAX_BATCH_SIZE).flat_map(build_batch)));
        let mut jobs = Vec::new();
        for result in &results {
            jobs.push((&fee_payer, parse_transaction(&result.as_ref().map_err(|error| *error)?.bytes)?.message));
        }
        let (sign_us, _) =
            measure_us(|| jobs.chunks(MAX_BATCH_SIZE).for_each(|jobs| _ = black_box(sign_messages(jobs))));
        for (list, duration_us) in durations_us.iter_mut().zip([validate_us, build_us, sign_us, build_us - sign_us]) {
            list.push(duration_us);
        }
    }
    println!("crypto_mb: {:?}", check_batch_signer());
    for (name, mut list) in ["validate", "build and sign", "sign", "build"].into_iter().zip(durations_us) {
        list.sort_by(f64::total_cmp);
        println!("{name}: median {:.2} us, lower quartile {:.2} us", list[list.len() / 2], list[list.len() / 4]);
    }
    Ok(())
}
