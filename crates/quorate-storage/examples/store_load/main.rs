//! Measures the outcome store. It continues the store in `--directory` and exits without closing it, as in a crash,
//! so a second run also measures recovery.
//!
//! `cargo run --release -p quorate-storage --example store_load -- --directory DIRECTORY --count 10000000 insert`

mod usage;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use hdrhistogram::Histogram;
use quorate_storage::{DataDirectory, OutcomeStore, Probe, StoreOptions};
use quorate_types::{ExecutorSet, IntentKey, Outcome, OutcomeStatus, Signature};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

#[derive(Clone, Copy, ValueEnum)]
enum Mode {
    /// Looks up and inserts each new key, while other threads read old keys and sync.
    Insert,
    /// Three threads import the same outcomes, each starting a third further on.
    Import,
    Preload,
}

#[derive(Parser)]
struct Arguments {
    mode: Mode,
    #[arg(long)]
    directory: PathBuf,
    /// The number of outcomes to add.
    #[arg(long)]
    count: u64,
    /// Inserts per second.
    #[arg(long, default_value_t = 200_000)]
    rate: u64,
    #[arg(long, default_value_t = StoreOptions::default().filter_budget_bytes)]
    filter_budget_bytes: u64,
}

const BATCH_COUNT: u64 = 1000;
/// An executor probes a key long before it inserts it, so the insert does not find the probe's lines in the cache.
const PROBE_LEAD_COUNT: u64 = 200_000;

fn create_outcome(index: u64) -> Outcome {
    let words = [0, 1, 2, 3, 4].map(|seed| xxh3_128_with_seed(&index.to_le_bytes(), seed).to_le_bytes());
    let signature = Signature(words[1..].as_flattened().try_into().expect("four words are 64 bytes"));
    let metadata =
        quorate_types::RequestMetadata::new(&format!("liquidate/position/{index}"), None, Some("liquidation"));
    Outcome {
        key: IntentKey(words[0]),
        status: OutcomeStatus::Submitted { signature },
        slot: index / 16_000,
        is_migrated: false,
        pinned_slot: Some(index / 16_000),
        action_hash: Some(quorate_types::ActionHash(xxh3_64(&words[0]) | 1)),
        voters: ExecutorSet::from_count(3),
        is_slot_bound: false,
        details: quorate_types::OutcomeDetails { metadata, ..Default::default() },
        is_provisional: false,
    }
}

struct Latencies(Histogram<u64>);

impl Latencies {
    fn new() -> Self {
        Self(Histogram::new_with_max(u64::MAX / 2, 2).expect("the parameters are valid"))
    }

    fn measure_call<T>(&mut self, call: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = call();
        self.0.saturating_record(start.elapsed().as_nanos() as u64);
        result
    }

    fn print_summary(&self, name: &str) {
        let [p50, p99, p9999, max] = [0.5, 0.99, 0.9999, 1.0].map(|rank| self.0.value_at_quantile(rank) as f64 / 1e3);
        let (mean, stall_count) = (self.0.mean() / 1e3, self.0.count_between(10_000_000, u64::MAX));
        println!(
            "{name} us: mean={mean:.2} p50={p50:.2} p99={p99:.2} p99.99={p9999:.0} max={max:.0} over_10ms={stall_count}"
        );
    }
}

fn insert_outcomes(store: &OutcomeStore, indexes: Range<u64>, rate: u64, progress: &AtomicU64) -> Result<()> {
    let (mut probes, mut inserts, mut uncertain_count) = (Latencies::new(), Latencies::new(), 0);
    let start = Instant::now();
    for (done_count, index) in (0..).zip(indexes.clone()) {
        if done_count % BATCH_COUNT == 0 {
            progress.store(index, Ordering::Release);
            std::thread::sleep(
                Duration::from_secs_f64(done_count as f64 / rate as f64).saturating_sub(start.elapsed()),
            );
        }
        let outcome = create_outcome(index + PROBE_LEAD_COUNT);
        if probes.measure_call(|| store.probe(outcome.key)) != Probe::Absent {
            uncertain_count += 1;
            ensure!(store.read(outcome.key)?.is_none(), "a new key was found: index={index}");
        }
        let outcome = create_outcome(index);
        inserts.measure_call(|| store.insert(&outcome))?;
    }
    probes.print_summary("probe of a new key");
    inserts.print_summary("insert");
    println!("new keys that needed a read: {:.3}%", 100.0 * f64::from(uncertain_count) / indexes.count() as f64);
    Ok(())
}

/// Returns the final number of outcomes.
fn run_inserts(arguments: &Arguments, store: &OutcomeStore, open_start: Instant) -> Result<u64> {
    let open_ms = open_start.elapsed().as_millis();
    let first_index = store.get_count();
    println!("open: {open_ms} ms with {first_index} outcomes");
    let indexes = first_index..first_index + arguments.count;
    let progress = AtomicU64::new(first_index);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| insert_outcomes(store, indexes.clone(), arguments.rate, &progress));
        let (stop_sender, stop_receiver) = std::sync::mpsc::channel::<()>();
        let syncer = scope.spawn(move || {
            while stop_receiver.recv_timeout(Duration::from_secs(1)) == Err(std::sync::mpsc::RecvTimeoutError::Timeout)
            {
                store.sync()?;
            }
            anyhow::Ok(())
        });
        let (mut reads, mut peak_disk_bytes) = (Latencies::new(), 0);
        for read_number in (0u64..).take_while(|_| !writer.is_finished()) {
            if let Some(index) = xxh3_64(&read_number.to_le_bytes()).checked_rem(progress.load(Ordering::Acquire)) {
                let expected = create_outcome(index);
                ensure!(
                    reads.measure_call(|| store.read(expected.key))? == Some(expected),
                    "wrong read: index={index}"
                );
            }
            if read_number % 200 == 0 {
                peak_disk_bytes = peak_disk_bytes.max(usage::measure_disk_bytes(&arguments.directory));
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        drop(stop_sender);
        [writer, syncer].into_iter().try_for_each(|thread| thread.join().expect("no panic"))?;
        reads.print_summary("read of an old key");
        println!("peak disk: {:.1} bytes per final outcome", peak_disk_bytes as f64 / indexes.end as f64);
        Ok(indexes.end)
    })
}

/// Returns the final number of outcomes.
fn run_imports(store: &OutcomeStore, count: u64) -> Result<u64> {
    let first_index = store.get_count();
    let import_all = |skipped_count: u64| {
        for start in (0..count).step_by(BATCH_COUNT as usize) {
            let indexes = (start..count.min(start + BATCH_COUNT)).map(|n| first_index + (n + skipped_count) % count);
            store.import(&indexes.map(create_outcome).collect::<Vec<_>>())?;
        }
        anyhow::Ok(())
    };
    std::thread::scope(|scope| {
        let threads = [0, 1, 2].map(|third| scope.spawn(move || import_all(third * count / 3)));
        threads.into_iter().try_for_each(|thread| thread.join().expect("no panic"))
    })?;
    ensure!(store.sync()? == first_index + count, "wrong count after the import: count={}", store.get_count());
    Ok(first_index + count)
}

fn main() -> Result<()> {
    let (arguments, start) = (Arguments::parse(), Instant::now());
    let directory = DataDirectory::open(&arguments.directory, [0; 16], 0)?;
    let options = StoreOptions { filter_budget_bytes: arguments.filter_budget_bytes, ..StoreOptions::default() };
    let open_leaked_store = || OutcomeStore::open_with_options(&directory, options).map(Box::new).map(Box::leak);
    let final_count = match arguments.mode {
        Mode::Insert => {
            let store = open_leaked_store()?;
            run_inserts(&arguments, store, start).inspect(|_| println!("{:?}", store.get_statistics()))?
        }
        Mode::Import => run_imports(open_leaked_store()?, arguments.count)?,
        Mode::Preload => {
            quorate_storage::preload(&[directory], arguments.count, create_outcome).map(|()| arguments.count)?
        }
    };
    let count = arguments.count as f64;
    println!(
        "{:.0} outcomes/s; per outcome: cpu={:.2} us, written={:.0} bytes, disk={:.1} bytes; peak RSS: {} MiB",
        count / start.elapsed().as_secs_f64(),
        usage::get_cpu_ns() as f64 / 1e3 / count,
        usage::read_process_counter("io", "write_bytes:")? as f64 / count,
        usage::measure_disk_bytes(&arguments.directory) as f64 / final_count as f64,
        usage::read_process_counter("status", "VmHWM:")? >> 10,
    );
    Ok(())
}
