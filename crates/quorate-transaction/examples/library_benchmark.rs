//! Times the libraries that this crate chose between: four signers, and `solana_message` against its own compiler.
//!
//! `cargo run --release -p quorate-transaction --example library_benchmark [THREAD_COUNT]`
//!
//! With as many threads as the machine has CPUs, it shows the times beside a busy SMT sibling.

use std::hint::black_box;
use std::sync::{Barrier, OnceLock};
use std::time::Instant;

use ed25519_dalek::Signer;
use quorate_transaction::builtin::EXCHANGE_PROGRAM;
use quorate_transaction::{
    AccountMeta, Action, FeePayer, Hash, Instruction, Limits, MessageBuilder, SlotState, Snapshot, StrategyRegistry,
    TransactionOptions, check_batch_signer, sign_messages,
};
use quorate_types::{IntentKey, Request, RequestFlags};

const ROUND_COUNT: usize = 51;
const BATCH_SIZE: usize = 256;

static THREAD_COUNT: OnceLock<usize> = OnceLock::new();

/// Runs the candidates alternately, so that a change of CPU speed affects all of them. All threads run the same one.
fn compare_candidates(candidates: &[(&str, &(dyn Fn(usize) + Sync))]) {
    let barrier = Barrier::new(*THREAD_COUNT.wait());
    let run_rounds = || {
        let mut durations_us = vec![Vec::new(); candidates.len()];
        for _ in 0..ROUND_COUNT {
            for ((_, operation), durations_us) in candidates.iter().zip(&mut durations_us) {
                barrier.wait();
                let start = Instant::now();
                (0..BATCH_SIZE).for_each(operation);
                durations_us.push(start.elapsed().as_secs_f64() * 1e6 / BATCH_SIZE as f64);
            }
        }
        durations_us
    };
    let durations_us = std::thread::scope(|scope| {
        (1..*THREAD_COUNT.wait()).for_each(|_| drop(scope.spawn(run_rounds)));
        run_rounds()
    });
    for ((name, _), mut durations_us) in candidates.iter().zip(durations_us) {
        durations_us.sort_by(f64::total_cmp);
        println!("{name}: minimum {:.2} us, median {:.2} us", durations_us[0], durations_us[ROUND_COUNT / 2]);
    }
}

fn compare_signers() {
    let (seed, message) = ([7; 32], [9; 1_150]);
    let aws_lc = FeePayer::from_seed(seed);
    let graviola = graviola::signing::eddsa::Ed25519SigningKey::from_bytes(&seed).expect("the seed has 32 bytes");
    let dalek = ed25519_dalek::SigningKey::from_bytes(&seed);
    assert_eq!([graviola.sign(&message), dalek.sign(&message).to_bytes()], [aws_lc.sign_with_aws_lc(&message).0; 2]);
    let wrapper = aws_lc_rs::signature::Ed25519KeyPair::from_seed_unchecked(&seed).expect("the seed has 32 bytes");
    compare_candidates(&[
        ("sign, aws-lc", &|_| _ = black_box(aws_lc.sign_with_aws_lc(black_box(&message)))),
        ("sign, aws-lc-rs", &|_| _ = black_box(wrapper.sign(black_box(&message)))),
        ("sign, graviola", &|_| _ = black_box(graviola.sign(black_box(&message)))),
        ("sign, ed25519-dalek", &|_| _ = black_box(dalek.sign(black_box(&message)))),
        ("sign nothing, aws-lc", &|_| _ = black_box(aws_lc.sign_with_aws_lc(black_box(&[])))),
        ("sign nothing, graviola", &|_| _ = black_box(graviola.sign(black_box(&[])))),
    ]);
    println!("crypto_mb: {:?}", check_batch_signer());
    let jobs = [(&aws_lc, &message[..]); 8];
    compare_candidates(&[
        ("batch of 2, without lanes", &|_| _ = black_box(sign_messages(&jobs[..2]))),
        ("batch of 3", &|_| _ = black_box(sign_messages(&jobs[..3]))),
        ("batch of 4", &|_| _ = black_box(sign_messages(&jobs[..4]))),
        ("batch of 6", &|_| _ = black_box(sign_messages(&jobs[..6]))),
        ("batch of 8", &|_| _ = black_box(sign_messages(&jobs))),
    ]);
}

/// The figure of `MessageBuilder` also includes body decoding, the limits and the fingerprint.
fn compare_compilers() -> Result<(), Box<dyn std::error::Error>> {
    let fee_payer = FeePayer::generate().get_address();
    let keys = [(); BATCH_SIZE + 25].map(|()| FeePayer::generate().get_address());
    let create_instruction = |first_index: usize| Instruction {
        program_id: EXCHANGE_PROGRAM,
        accounts: keys[first_index..][..15].iter().map(|key| AccountMeta::new(*key, false)).collect(),
        data: vec![0; 33],
    };
    let plans: Vec<_> = (0..BATCH_SIZE).map(|index| [index, index + 9].map(create_instruction)).collect();
    let builder = MessageBuilder::new(vec![fee_payer], 1, 1, Limits::default(), StrategyRegistry::new())?;
    let state = SlotState::from_snapshot(&Snapshot { blockhashes: vec![Hash::default()], ..Snapshot::default() });
    let mut requests = Vec::new();
    for instructions in &plans {
        let action = Action::Instructions { instructions: instructions.to_vec(), lookup_tables: Vec::new() };
        let (key, body) = (IntentKey([0; 16]), builder.validate(&action, &TransactionOptions::default())?);
        requests.push(Request {
            key,
            pinned_slot: 0,
            deadline_ms: 0,
            flags: RequestFlags::default(),
            token: None,
            body,
            metadata: Default::default(),
        });
    }
    compare_candidates(&[
        ("compile, solana-message", &|index| {
            black_box(solana_message::Message::new(&plans[index], Some(&fee_payer)).serialize());
        }),
        ("compile, MessageBuilder", &|index| {
            black_box(builder.build_message(&requests[index], &state).expect("the request is valid"));
        }),
    ]);
    Ok(())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let thread_count = std::env::args().nth(1).map_or(Ok(1), |text| text.parse())?;
    THREAD_COUNT.get_or_init(|| thread_count);
    compare_signers();
    compare_compilers()
}
