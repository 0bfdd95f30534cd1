//! Measures a ledger under load: receipt latency, CPU, memory, how promptly slots are published, and how much its
//! writes delay the log syncs of executors on the same disk.
//!
//! ```text
//! cargo run --release -p quorate-simulated-ledger --example ledger_load -- --rate 40000 --probe-count 5
//! ```

mod probe;
mod sender;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use quorate_ledger::{LedgerAddresses, RemoteLedger, StateMessage, get_unix_time_ns};
use quorate_simulated_ledger::{Ledger, LedgerRecords, LedgerSettings, RemoteReceiver, settings};
use quorate_types::Slot;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The first part of the run, whose latencies are not recorded: it is dominated by first accesses to memory.
const WARMUP_DURATION: Duration = Duration::from_secs(1);
const RECEIVER_VERIFIER_COUNT: usize = 4;
const FEED_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Parser)]
struct Arguments {
    /// Distinct transactions per second.
    #[arg(long, default_value_t = 40_000)]
    rate: u64,
    /// The share of transactions that are sent a second time, 5 ms later.
    #[arg(long, default_value_t = 0.0)]
    duplicate_fraction: f64,
    #[arg(long, default_value_t = 5)]
    duration_s: u64,
    #[arg(long, default_value_t = 5)]
    sender_count: u8,
    /// Threads that each write and sync 8 KiB every millisecond, as an executor's log does. With probes, the load
    /// alternates between on and off every 250 ms, so that other activity on the machine affects both phases alike.
    #[arg(long, default_value_t = 0)]
    probe_count: usize,
    /// Confines the ledger to this many cores, and the load to the others.
    #[arg(long)]
    core_count: Option<usize>,
    #[arg(long, default_value_t = settings::DEFAULT_SYNC_INTERVAL_US)]
    sync_interval_us: u64,
    #[arg(long, default_value_t = settings::DEFAULT_BODY_LIMIT_BYTES)]
    body_limit_bytes: u64,
    /// Puts this many remote receivers between the senders and the ledger. Their CPU time is not counted.
    #[arg(long, default_value_t = 0)]
    receiver_count: usize,
    /// The senders' largest IP packet.
    #[arg(long, default_value_t = 1500)]
    mtu_bytes: u16,
    /// The parent of the temporary data directory. It must be on a real disk.
    #[arg(long, default_value = ".")]
    directory: PathBuf,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    tracing_subscriber::fmt().with_max_level(tracing::Level::WARN).with_ansi(false).init();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let total_core_count = std::thread::available_parallelism()?.get();
    // Threads inherit the affinity of their creator.
    let core_count = arguments.core_count.filter(|&count| count < total_core_count);
    core_count.inspect(|&count| set_affinity(0..count));
    let mut settings = LedgerSettings::new(directory.path().join("ledger"));
    settings.sync_interval = Duration::from_micros(arguments.sync_interval_us);
    settings.body_limit_bytes = arguments.body_limit_bytes;
    settings.verifier_count = core_count.unwrap_or(settings.verifier_count);
    settings.receiver_ips = vec![settings.submission_address.ip()];
    let ledger = Ledger::start(&settings)?;
    core_count.inspect(|&count| set_affinity(count..total_core_count));

    let ports = start_receivers(ledger.get_addresses(), arguments.receiver_count)?;
    let records = LedgerRecords::open(&settings.data_directory)?;
    let connection = RemoteLedger::connect(ledger.get_addresses(), 0)?;
    let subscribed_at = Instant::now();
    let mut updates = connection.subscribe_state(FEED_TIMEOUT)?;
    let Some(Ok(StateMessage::Snapshot(snapshot))) = updates.next() else { anyhow::bail!("expected a snapshot") };
    println!("snapshot_ms={} account_count={}", subscribed_at.elapsed().as_millis(), snapshot.accounts.len());
    let load = sender::Load::new(&records.genesis, &snapshot)?;
    drop(snapshot);
    let probes: Vec<_> =
        (0..arguments.probe_count).map(|index| probe::Probe::create(directory.path(), index)).collect();
    let first_slot = records.read_slot_end_times_ns()?.len() as Slot + 2;
    let blocks = connection.subscribe_blocks(first_slot, FEED_TIMEOUT)?;

    let initial_cpu_us = read_thread_cpu_us()?;
    let started_at = Instant::now();
    let ends_at = started_at + Duration::from_secs(arguments.duration_s);
    let (reports, sync_latencies, update_times, block_times) = std::thread::scope(|scope| {
        let (load, arguments) = (&load, &arguments);
        let senders: Vec<_> = (0..arguments.sender_count)
            .zip(ports.iter().cycle())
            .map(|(index, &addresses)| {
                scope.spawn(move || load.run_sender(addresses, index, arguments, started_at, ends_at))
            })
            .collect();
        let probes: Vec<_> =
            probes.into_iter().map(|probe| scope.spawn(move || probe?.run(started_at, ends_at))).collect();
        let update_times = scope.spawn(move || {
            let slots = updates.map(|message| match message.expect("the state feed failed") {
                StateMessage::Update(update) => (update.slot, get_unix_time_ns(), update),
                StateMessage::Snapshot(_) => unreachable!("a subscription has one snapshot"),
            });
            let slots = slots.take_while(|_| Instant::now() < ends_at).inspect(|entry| load.apply_update(&entry.2));
            slots.map(|(slot, time_ns, _)| (slot, time_ns)).filter(|entry| entry.0 >= first_slot).collect::<Vec<_>>()
        });
        let block_times = scope.spawn(move || {
            let slots = blocks.map(|block| (block.expect("the block feed failed").slot, get_unix_time_ns()));
            slots.take_while(|_| Instant::now() < ends_at).collect::<Vec<_>>()
        });
        while Instant::now() + Duration::from_secs(60) < ends_at {
            std::thread::sleep(Duration::from_secs(60));
            println!("after {} s: {}", started_at.elapsed().as_secs(), read_memory_line("VmRSS"));
        }
        let reports: Result<Vec<_>> = senders.into_iter().map(|thread| thread.join().unwrap()).collect();
        let latencies: Result<Vec<_>> = probes.into_iter().map(|thread| thread.join().unwrap()).collect();
        (reports, latencies, update_times.join().unwrap(), block_times.join().unwrap())
    });
    let (reports, final_cpu_us) = (reports?, read_thread_cpu_us()?);
    ledger.stop()?;

    let sum_reports = |get_count: fn(&sender::SenderReport) -> u64| reports.iter().map(get_count).sum::<u64>();
    let (sent_count, accepted_count) =
        (sum_reports(|report| report.sent_count), sum_reports(|report| report.accepted_count));
    let mut receipt_latencies = create_histogram();
    reports.iter().for_each(|report| receipt_latencies += &report.latencies_us);
    let lost_count = sent_count - sum_reports(|report| report.receipt_count);
    println!(
        "arrivals_per_s={} accepted_count={accepted_count} lost_count={lost_count}",
        sent_count / arguments.duration_s
    );
    print_percentiles("receipt", &receipt_latencies);
    let sync_latencies = sync_latencies?;
    for (phase_index, name) in ["probe sync with load", "probe sync without load"].into_iter().enumerate() {
        print_percentiles(
            name,
            &sync_latencies.iter().fold(create_histogram(), |total, next| total + &next[phase_index]),
        );
    }
    let end_times_ns = records.read_slot_end_times_ns()?;
    for (name, times) in [("slot end to update", update_times), ("slot end to block", block_times)] {
        let mut delays = create_histogram();
        times.iter().for_each(|&(slot, time_ns)| delays += (time_ns - end_times_ns[slot as usize]) / 1000);
        print_percentiles(name, &delays);
    }
    let cores = final_cpu_us.iter().map(|(name, &cpu_us)| {
        (
            name,
            (cpu_us - initial_cpu_us.get(name).unwrap_or(&0).min(&cpu_us)) as f64 / 1e6 / arguments.duration_s as f64,
        )
    });
    let details: String = cores.clone().map(|(name, cores)| format!(" {name}={cores:.2}")).collect();
    println!("cores: total={:.2}{details}", cores.map(|entry| entry.1).sum::<f64>());
    let body_files = std::fs::read_dir(settings.data_directory.join("bodies"))?;
    let body_bytes: u64 = body_files.map(|file| Ok(file?.metadata()?.len())).sum::<Result<_>>()?;
    let log_bytes = std::fs::metadata(settings.data_directory.join("arrivals.log"))?.len();
    println!("log_bytes={log_bytes} body_bytes={body_bytes}; with the load generator: {}", read_memory_line("VmHWM"));

    let recorded_count: u64 =
        records.read_arrivals()?.map(|arrival| Ok(u64::from(arrival?.verdict.is_accepted()))).sum::<Result<_>>()?;
    ensure!(sum_reports(|report| report.rejected_count) == 0, "the ledger rejected valid transactions");
    ensure!(
        (accepted_count..=accepted_count + lost_count).contains(&recorded_count),
        "the log disagrees with the receipts: recorded_count={recorded_count}"
    );
    let restarted_at = Instant::now();
    let _ledger = Ledger::start(&settings)?;
    println!("restart_ms={}", restarted_at.elapsed().as_millis());
    Ok(())
}

/// Returns the addresses that the senders use in turn. The receivers run until the process ends.
fn start_receivers(ledger: LedgerAddresses, receiver_count: usize) -> Result<Vec<LedgerAddresses>> {
    let start_receiver = |_| {
        let receiver = RemoteReceiver::bind(SocketAddr::new(ledger.submission.ip(), 0), ledger.submission, 0)?;
        let submission = receiver.get_address()?;
        std::thread::spawn(move || receiver.run(RECEIVER_VERIFIER_COUNT, true, &AtomicBool::new(false)));
        Ok(LedgerAddresses { submission, ..ledger })
    };
    if receiver_count == 0 { Ok(vec![ledger]) } else { (0..receiver_count).map(start_receiver).collect() }
}

type Histogram = hdrhistogram::Histogram<u64>;

fn create_histogram() -> Histogram {
    Histogram::new(3).expect("3 significant digits are supported")
}

fn print_percentiles(name: &str, latencies_us: &Histogram) {
    if !latencies_us.is_empty() {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|quantile| latencies_us.value_at_quantile(quantile));
        println!("{name}, us: p50={p50} p99={p99} p999={p999} max={max}");
    }
}

fn set_affinity(core_indexes: std::ops::Range<usize>) {
    // SAFETY: a zeroed `cpu_set_t` is an empty set, and its size is passed with it.
    unsafe {
        let mut cores: libc::cpu_set_t = std::mem::zeroed();
        core_indexes.for_each(|index| libc::CPU_SET(index, &mut cores));
        assert_eq!(libc::sched_setaffinity(0, size_of_val(&cores), &cores), 0, "sched_setaffinity failed");
    }
}

/// Returns the CPU time of the ledger's threads, by stage.
fn read_thread_cpu_us() -> Result<BTreeMap<String, u64>> {
    let mut cpu_us = BTreeMap::new();
    for task in std::fs::read_dir("/proc/self/task")? {
        let path = task?.path();
        let read_file = |name| std::fs::read_to_string(path.join(name)).unwrap_or_default();
        if let Some(stage) = read_file("comm").trim().strip_prefix("ledger-") {
            let cpu_ns: u64 = read_file("schedstat").split(' ').next().unwrap_or_default().parse().unwrap_or(0);
            *cpu_us.entry(stage.to_owned()).or_default() += cpu_ns / 1000;
        }
    }
    Ok(cpu_us)
}

fn read_memory_line(key: &str) -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().filter(|line| line.starts_with(key)).flat_map(str::split_whitespace).collect::<Vec<_>>().join(" ")
}
