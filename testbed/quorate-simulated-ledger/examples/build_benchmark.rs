//! Times each stage of a build for every action kind, on one core.
//!
//! `cargo run --release -p quorate-simulated-ledger --example build_benchmark`

use std::hint::black_box;
use std::time::Instant;

use quorate_simulated_ledger::market::{ActionKind, Market, get_lookup_table_address, get_testbed_limits};
use quorate_transaction::{
    Action, ActiveBuilder, FeePayer, MAX_BATCH_SIZE, SlotWindow, StrategyRegistry, TransactionBuilder,
    TransactionOptions, check_batch_signer, parse_transaction,
};
use quorate_types::{IntentKey, Request, RequestFlags, Signature};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ACCOUNT_COUNT: usize = 100_000;
const SLOT: u64 = 1_000;
const BATCH_COUNT: usize = 100;
const BATCH_SIZE: usize = 500;

/// Returns the time per input of the fastest and the median batch. No input repeats, so traders' accounts miss the cache.
fn measure_us<T, R>(inputs: &[T], mut operation: impl FnMut(&T) -> R) -> String {
    let time_batch = |batch: &[T]| {
        let start = Instant::now();
        batch.iter().for_each(|input| drop(black_box(operation(input))));
        start.elapsed().as_secs_f64() * 1e6 / batch.len() as f64
    };
    let mut durations: Vec<f64> = inputs.chunks(inputs.len().div_ceil(BATCH_COUNT)).map(time_batch).collect();
    durations.sort_by(f64::total_cmp);
    format!("{:.2} / {:.2}", durations[0], durations[durations.len() / 2])
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let market = Market::new(1, ACCOUNT_COUNT);
    let start = Instant::now();
    let snapshot = market.get_snapshot(SLOT - 100);
    let snapshot_duration = start.elapsed();
    let mut window = SlotWindow::from_snapshot(&snapshot);
    println!("get_snapshot: {snapshot_duration:.0?}; from_snapshot: {:.0?}", start.elapsed() - snapshot_duration);
    let updates: Vec<_> = (SLOT - 99..=SLOT).map(|slot| market.get_update(slot)).collect();
    let update_us = measure_us(&updates, |update| window.apply_update(update).expect("slots are consecutive"));
    println!(
        "apply_update: {update_us} us for {} accounts; crypto_mb: {:?}",
        updates[0].accounts.len(),
        check_batch_signer()
    );

    let builder =
        TransactionBuilder::new(vec![FeePayer::generate()], 8, 150, get_testbed_limits(), StrategyRegistry::new())?;
    let active_builder = ActiveBuilder::new(builder.clone());
    let (state, options) = (window.get_newest_state(), TransactionOptions::default());
    let indexes: Vec<usize> = (0..BATCH_COUNT * BATCH_SIZE).map(|index| index * 7_919 % ACCOUNT_COUNT).collect();
    println!(
        "| action | body bytes | transaction bytes | generate | validate | build without signing | build | build of a batch of 8 | parse |"
    );
    let cases = ActionKind::ALL.map(|kind| (kind, false)).into_iter().chain([(ActionKind::Instructions, true)]);
    for (kind, has_lookup_table) in cases {
        let generate_action = |index: &usize| {
            let mut action = market.generate_action(kind, *index, SLOT);
            if let Action::Instructions { lookup_tables, .. } = &mut action {
                lookup_tables.extend(has_lookup_table.then(get_lookup_table_address));
            }
            action
        };
        let create_request = |(index, action): (usize, &Action)| Request {
            key: IntentKey::from_intent_id(&index.to_string()),
            pinned_slot: SLOT,
            deadline_ms: 0,
            flags: RequestFlags::default(),
            token: None,
            body: builder.validate(action, &options).expect("generated actions are valid"),
            metadata: Default::default(),
        };
        let build_transaction = |request: &Request| builder.build(request, &window).expect("generated actions build");
        let actions: Vec<_> = indexes.iter().map(generate_action).collect();
        let requests: Vec<_> = actions.iter().enumerate().map(create_request).collect();
        let references: Vec<_> = requests.iter().collect();
        let batches: Vec<_> = references.chunks(MAX_BATCH_SIZE).collect();
        let timings_us = [
            measure_us(&indexes, generate_action),
            measure_us(&actions, |action| builder.validate(action, &options)),
            measure_us(&requests, |request| {
                builder.build_message(request, state).map(|unsigned| unsigned.attach_signature(Signature([0; 64])))
            }),
            measure_us(&requests, build_transaction),
            measure_us(&batches, |batch| active_builder.build_batch(batch, &window)),
        ];
        let transactions: Vec<_> = requests[..10 * BATCH_SIZE].iter().map(build_transaction).collect();
        let parse_us =
            measure_us(&transactions, |built| parse_transaction(&built.bytes).map(|parsed| parsed.get_intent_key()));
        let mean_bytes = transactions.iter().map(|built| built.bytes.len()).sum::<usize>() / transactions.len();
        print!(
            "| {kind:?}{} | {} | {mean_bytes} |",
            if has_lookup_table { ", version 0" } else { "" },
            requests[0].body.len()
        );
        timings_us.iter().chain([&parse_us]).for_each(|duration_us| print!(" {duration_us} |"));
        println!();
    }
    Ok(())
}
