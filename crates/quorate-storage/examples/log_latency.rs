//! Measures the time from append to sync with several logs on one disk, under open-loop load.
//!
//! `cargo run --release -p quorate-storage --example log_latency -- --directory DIRECTORY`

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use clap::Parser;
use quorate_storage::{DataDirectory, Log, LogListener, RecordBatch, StorageError, Ticket};

#[derive(Parser)]
struct Arguments {
    /// The parent of the temporary data directories.
    #[arg(long)]
    directory: PathBuf,
    #[arg(long, default_value_t = 5)]
    log_count: usize,
    /// Intents per second and log.
    #[arg(long, default_value_t = 40_000)]
    rate: u64,
    #[arg(long, default_value_t = 180)]
    bytes_per_intent: usize,
    #[arg(long, default_value_t = 8)]
    duration_s: u64,
}

const WARMUP: Duration = Duration::from_secs(3);
const TRUNCATION_INTERVAL: Duration = Duration::from_secs(1);

struct SyncRecorder(mpsc::Sender<(Ticket, Instant)>);

impl LogListener for SyncRecorder {
    fn on_synced(&mut self, ticket: Ticket) {
        self.0.send((ticket, Instant::now())).expect("the receiver outlives the log");
    }

    fn on_failure(&mut self, error: StorageError) {
        panic!("{error}");
    }
}

/// Returns the latency of each append after the warm-up, and the number of syncs.
fn run_log(arguments: &Arguments, path: &Path) -> anyhow::Result<(Vec<Duration>, usize)> {
    let directory = DataDirectory::open(path, [0; 16], 0)?;
    let (sender, receiver) = mpsc::channel();
    let (log, _) = Log::open(&directory, SyncRecorder(sender))?;
    let (record, mut batch) = (vec![7; arguments.bytes_per_intent], RecordBatch::new());
    let (start, mut intent_count, mut appends) = (Instant::now(), 0, Vec::new());
    let (mut mark, mut mark_time) = (0, start);
    while start.elapsed() < WARMUP + Duration::from_secs(arguments.duration_s) {
        std::thread::sleep(Duration::from_micros(50));
        let due_count = (start.elapsed().as_secs_f64() * arguments.rate as f64) as u64;
        batch.clear();
        (intent_count..due_count).for_each(|_| batch.push(&record));
        intent_count = due_count;
        let (time, ticket) = (Instant::now(), log.append(&batch));
        if !batch.is_empty() && time - start > WARMUP {
            appends.push((ticket, time));
        }
        if time - mark_time > TRUNCATION_INTERVAL {
            log.truncate_before(mark);
            (mark, mark_time) = (log.get_mark(), time);
        }
    }
    drop(log);
    let syncs: Vec<_> = receiver.iter().collect();
    let find_sync_time = |ticket| syncs[syncs.partition_point(|&(synced, _)| synced < ticket)].1;
    Ok((appends.iter().map(|&(ticket, time)| find_sync_time(ticket) - time).collect(), syncs.len()))
}

fn main() -> anyhow::Result<()> {
    let arguments = &Arguments::parse();
    let root = tempfile::tempdir_in(&arguments.directory)?;
    let results = std::thread::scope(|scope| {
        let paths = (0..arguments.log_count).map(|index| root.path().join(index.to_string()));
        let threads: Vec<_> = paths.map(|path| scope.spawn(move || run_log(arguments, &path))).collect();
        threads.into_iter().map(|thread| thread.join().expect("no panic")).collect::<anyhow::Result<Vec<_>>>()
    })?;
    let sync_count = results.iter().map(|result| result.1).sum::<usize>() / results.len();
    let mut latencies: Vec<_> = results.into_iter().flat_map(|result| result.0).collect();
    latencies.sort_unstable();
    let [p50, p99, p999, max] =
        [0.5, 0.99, 0.999, 1.0].map(|rank| latencies[((latencies.len() - 1) as f64 * rank) as usize].as_micros());
    let sync_rate = sync_count as u64 / (arguments.duration_s + WARMUP.as_secs());
    println!("rate={} us: p50={p50} p99={p99} p99.9={p999} max={max} syncs/s={sync_rate}", arguments.rate);
    Ok(())
}
