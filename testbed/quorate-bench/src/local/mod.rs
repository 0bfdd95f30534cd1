//! `quorate bench`: a workload on a fresh local cluster.

mod caps;
mod cpu_ticks;
mod faults;
mod monitor;
mod pinning;
mod report;
mod run_directory;
mod saturation;
mod sign_time;
mod timeline;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use quorate_cluster::{ClusterOptions, LocalCluster};
use quorate_config::check_range;
use quorate_scheduling::{CpuList, set_background_cpus, set_process_cpus};
use quorate_simulated_ledger::LedgerRecords;
pub use report::BenchReport;

use self::monitor::Measurements;
use self::run_directory::RunDirectory;
use crate::checker::{CheckOptions, Timeline, check_ledger};
use crate::load::clock::{Clock, convert_seconds_to_us};
use crate::load::generator::{DrainPlan, Generator, GeneratorSettings, LocalAddresses, Protocol, RereadWindow, Run};
use crate::load::history::Header;
use crate::load::schedule::SlotGrid;
use crate::load::workload::Workload;
use crate::support::{RESEND_TIMEOUT, register_cancellation, sleep_until, write_json};

const DROPPED_SUBMISSIONS_FILE_NAME: &str = "dropped-submissions";
/// The checker reads no body, and verifies every signature after the run, when the executors no longer need the CPUs.
const LEDGER_ARGUMENTS: [&str; 2] = ["--body-limit-bytes=0", "--verify-signatures=false"];
const READY_TIMEOUT: Duration = Duration::from_secs(120);
/// After the load, an executor gets one more second to become ready for this many intents that it may have to copy.
const MIN_REFILL_RATE: f64 = 100_000.0;
/// Lets the bots measure their round trips and the threads start before the first trigger.
const START_DELAY_US: i64 = 200_000;

#[derive(Clone, Debug, clap::Args)]
pub struct BenchOptions {
    /// How bots send their triggers.
    #[arg(long, value_enum, default_value_t)]
    pub protocol: Protocol,
    /// The number of shard threads per executor.
    #[arg(long)]
    pub shard_count: Option<usize>,
    /// Leaves all threads to the scheduler. By default they are pinned if the machine is idle and has enough cores.
    #[arg(long)]
    pub no_pinning: bool,
    /// Gives each bot an API token of its own. By default all share one.
    #[arg(long)]
    pub token_per_bot: bool,
    /// With `has_caps`: the caps as a multiple of the run's expected fees. Below 1 they refuse intents.
    #[arg(long, default_value_t = 2.0)]
    pub cap_factor: f64,
    /// Runs the executors from this binary.
    #[arg(long, value_name = "FILE")]
    pub executor_binary: Option<PathBuf>,
    /// Passes one more argument to `quorate ledger`, as in --ledger-argument=--verify-signatures=true.
    #[arg(long = "ledger-argument", value_name = "ARGUMENT", allow_hyphen_values = true)]
    pub ledger_arguments: Vec<String>,
    /// The directory in which the run creates its own. It must be on a disk.
    #[arg(long, value_name = "DIR", env = "QUORATE_WORK_DIR", default_value = "/var/tmp")]
    pub work_dir: PathBuf,
    /// Keeps the run's directory: logs, data, the history and the timeline.
    #[arg(long)]
    pub keep: bool,
    /// The most time to spend on reading final answers again [default: a tenth of the duration, at least 2]
    #[arg(long, value_name = "SECONDS")]
    pub reread_s: Option<u64>,
    /// The most time to wait for the cluster and for final answers after the load. Intents without one are still
    /// checked, and count as pending [default: no limit]
    #[arg(long, value_name = "SECONDS")]
    pub drain_s: Option<u64>,
}

/// What the threads of a run share.
struct Session<'a> {
    workload: &'a Workload,
    cluster: &'a LocalCluster,
    machine_cpus: &'a CpuList,
    clock: Clock,
    /// The end of the warm-up.
    origin_us: i64,
    /// Set by a signal, or by an error in any thread.
    is_cancelled: &'a AtomicBool,
}

impl Session<'_> {
    fn to_unix_us(&self, time_s: f64) -> i64 {
        self.origin_us + convert_seconds_to_us(time_s)
    }

    /// Returns true at `time_s` after the warm-up, or false if the run is cancelled.
    fn sleep_until(&self, time_s: f64) -> bool {
        sleep_until(self.clock, self.to_unix_us(time_s), self.is_cancelled)
    }

    fn get_time_s(&self) -> f64 {
        (self.clock.get_time_us() - self.origin_us) as f64 / 1e6
    }

    fn print_progress(&self, message: impl std::fmt::Display) {
        // After a hangup the write fails, and a panic would skip the clean-up.
        let _ = writeln!(std::io::stderr(), "{:7.1} s  {message}", self.get_time_s());
    }

    fn cancel_on_error<T>(&self, result: anyhow::Result<T>) -> anyhow::Result<T> {
        result.inspect_err(|_| self.is_cancelled.store(true, Ordering::Relaxed))
    }
}

/// Runs `workload`, checks every intent and returns the report. Progress goes to standard error.
pub fn run_bench(workload: &Workload, options: &BenchOptions) -> anyhow::Result<BenchReport> {
    let is_cancelled = register_cancellation()?;
    let directory = RunDirectory::create(&options.work_dir, options.keep)?;
    let (history_path, sign_us) = (directory.get_path().join("load.history"), sign_time::measure_sign_us());
    let machine_cpus = CpuList::from_thread()?;
    let cluster_options = create_cluster_options(workload, options, directory.get_path(), &machine_cpus)?;
    let (cpu_plan, dropped_submissions_path) =
        (cluster_options.cpu_plan.clone(), cluster_options.dropped_submissions_path.clone());
    let (topology, pinning) = (workload.topology.get_name(), if cpu_plan.is_some() { "pinned" } else { "unpinned" });
    eprintln!("Starting a cluster on {topology} in {}, with {pinning} threads", directory.get_path().display());
    cpu_plan.iter().for_each(|plan| eprintln!("CPUs: {plan}"));
    let cluster = LocalCluster::start(cluster_options)?;
    if let Some(plan) = cpu_plan {
        set_background_cpus(plan.background.clone());
        set_process_cpus(plan.bots.clone())?;
        // The threads that watch the run start from this one.
        plan.background.confine_thread()?;
    }
    wait_until_ready(&cluster, READY_TIMEOUT, &is_cancelled)?;

    let clock = Clock::start();
    let client_configs = (0..workload.get_region_count()).map(|index| cluster.get_client_config(index).map(Some));
    let client_configs = client_configs.collect::<anyhow::Result<_>>()?;
    let executor_numbers = 0..cluster.get_groups().get_executor_count();
    let needs_relays = workload.has_client_link_faults();
    let local_addresses = Some(LocalAddresses {
        direct: cluster.get_api_addresses().clone(),
        relayed: needs_relays
            .then(|| (0..workload.get_region_count()).map(|index| cluster.list_client_addresses(index)).collect()),
    });
    let generator = Generator::connect(GeneratorSettings {
        workload,
        client_configs,
        bot_tokens: cluster.load_bot_tokens()?,
        local_addresses,
        protocol: options.protocol,
        clock,
    })?;
    let grid = SlotGrid { slot_us: cluster.get_executor_config(0).settings.slot_ms as i64 * 1000, boundary_us: 0 };
    let earliest_origin_us = clock.get_time_us() + START_DELAY_US + convert_seconds_to_us(workload.warmup_s);
    let origin_us = align_to_slot(&cluster, grid.slot_us, earliest_origin_us)?;
    let (run_id, market_seed) = (workload.seed, workload.seed);
    let header = Header {
        run_id,
        origin_us,
        market_seed,
        workload: workload.clone(),
        region_name: None,
        part: Default::default(),
    };
    let run = generator.start_run(header, &history_path)?;
    let session = Session {
        workload,
        cluster: &cluster,
        machine_cpus: &machine_cpus,
        clock,
        origin_us,
        is_cancelled: &is_cancelled,
    };
    let measurements = drive_run(&session, &run, grid, options)?;
    run.finish()?;
    cluster.flush_drops()?;
    cluster.shutdown()?;
    machine_cpus.confine_thread()?;

    let events = cluster.get_timeline();
    let timeline = Timeline {
        faults: timeline::list_faults(&events, cluster.get_groups()),
        restarts: measurements.restarts.clone(),
        dropped_submissions_path,
        ..Timeline::default()
    };
    write_json(&directory.get_path().join("timeline.json"), &timeline)?;
    if !options.keep {
        // The checker's temporary files reuse this space.
        for number in executor_numbers {
            std::fs::remove_dir_all(&cluster.get_executor_config(number).data_dir)?;
        }
    }
    session.print_progress("checking every intent");
    let check_started_at = Instant::now();
    let check_options = CheckOptions {
        history_paths: &[history_path],
        timeline: &timeline,
        temporary_directory: directory.get_path(),
        has_all_requests: true,
        clock_tolerance_ms: 0.0,
    };
    let check = check_ledger(&check_options, &cluster.get_ledger_directory(), cluster.get_executor_config(0))?;
    let facts =
        report::RunFacts { protocol: options.protocol, sign_us, check_duration: check_started_at.elapsed(), origin_us };
    Ok(BenchReport::new(check, measurements, &events, cluster.get_groups(), facts))
}

fn create_cluster_options(
    workload: &Workload,
    options: &BenchOptions,
    directory: &Path,
    cpus: &CpuList,
) -> anyhow::Result<ClusterOptions> {
    let mut cluster = ClusterOptions::new(directory.join("cluster"), workload.topology.clone());
    cluster.dropped_submissions_path = Some(std::path::absolute(directory.join(DROPPED_SUBMISSIONS_FILE_NAME))?);
    cluster.set_group_count(workload.group_count);
    cluster.seed = workload.seed;
    cluster.account_count = workload.load.account_count;
    cluster.input_skew_fraction = workload.load.input_skew_fraction;
    cluster.preloaded_intent_count = workload.load.preloaded_intent_count;
    cluster.load_shim = workload.faults.iter().any(|scheduled| scheduled.fault.kind.needs_shim());
    if options.token_per_bot {
        cluster.bot_token_count = workload.get_region_count() * workload.load.clients_per_region;
    }
    if workload.load.has_caps {
        check_range("--cap-factor", options.cap_factor, 0.001..=1000.0)?;
        cluster.limits = caps::create_capped_limits(workload, &cluster.list_token_names(), options.cap_factor)?;
    }
    cluster.executor_program.clone_from(&options.executor_binary);
    cluster.ledger_arguments = LEDGER_ARGUMENTS.map(str::to_owned).into();
    cluster.ledger_arguments.extend_from_slice(&options.ledger_arguments);
    if !options.no_pinning {
        cluster.cpu_plan = pinning::choose_cpu_plan(workload, cluster.settings.slot_ms, cpus)?;
    }
    let planned_shard_count = cluster.cpu_plan.as_ref().map(|plan| plan.shard_count);
    cluster.settings.shard_count = options.shard_count.or(planned_shard_count).or(cluster.settings.shard_count);
    Ok(cluster)
}

fn wait_until_ready(cluster: &LocalCluster, timeout: Duration, is_cancelled: &AtomicBool) -> anyhow::Result<()> {
    ensure!(cluster.wait_until_ready_or(timeout, || is_cancelled.load(Ordering::Relaxed))?, "interrupted");
    Ok(())
}

/// Returns the first slot boundary from `time_us`. With the origin on a boundary, the seed alone fixes the bursts.
fn align_to_slot(cluster: &LocalCluster, slot_us: i64, time_us: i64) -> anyhow::Result<i64> {
    let end_times_ns = LedgerRecords::open(&cluster.get_ledger_directory())?.read_slot_end_times_ns()?;
    let boundary_us = (end_times_ns.last().context("the ledger has no complete slot")? / 1000) as i64;
    Ok(time_us + (boundary_us - time_us).rem_euclid(slot_us))
}

/// Runs the load, the faults and the drain, while other threads measure.
fn drive_run(session: &Session, run: &Run, grid: SlotGrid, options: &BenchOptions) -> anyhow::Result<Measurements> {
    let (workload, is_finished) = (session.workload, AtomicBool::new(false));
    session.print_progress(format_args!(
        "firing up to {} triggers/s for {} s",
        workload.get_peak_rate(),
        workload.duration_s
    ));
    std::thread::scope(|scope| {
        let monitor = scope.spawn(|| session.cancel_on_error(monitor::measure_run(session, run, &is_finished)));
        let faults = scope.spawn(|| faults::apply_faults(session));
        let load_result = session.cancel_on_error(run.fire_load(grid, session.is_cancelled));
        session.sleep_until(workload.duration_s);
        let result = faults.join().expect("the fault driver does not panic").and(load_result);
        let result = result.and_then(|()| drain_run(session, run, options));
        is_finished.store(true, Ordering::Relaxed);
        let measurements = monitor.join().expect("the monitor does not panic")?;
        result?;
        ensure!(!session.is_cancelled.load(Ordering::Relaxed), "interrupted");
        measurements.context("the run ended before its duration")
    })
}

fn drain_run(session: &Session, run: &Run, options: &BenchOptions) -> anyhow::Result<()> {
    ensure!(!session.is_cancelled.load(Ordering::Relaxed), "interrupted");
    session.print_progress("draining the answers");
    session.cluster.heal(&[])?;
    let workload = session.workload;
    let intent_count = workload.load.preloaded_intent_count as f64 + workload.get_peak_rate() * workload.duration_s;
    let timeout = READY_TIMEOUT + Duration::from_secs_f64(intent_count / MIN_REFILL_RATE);
    let (started_at, drain_timeout) = (Instant::now(), options.drain_s.map_or(Duration::MAX, Duration::from_secs));
    if let Err(error) = wait_until_ready(session.cluster, timeout.min(drain_timeout), session.is_cancelled) {
        // The history is still worth checking; the report shows the restart and any pending intents.
        session.print_progress(format_args!("the cluster has not recovered: {error:#}"));
    }
    let reread_s = options.reread_s.map_or((workload.duration_s / 10.0).max(2.0), |seconds| seconds as f64);
    let plan = DrainPlan {
        reread_windows: RereadWindow::list_for_faults(workload, session.origin_us)?,
        reread_sample_size: 0,
        reread_timeout: Duration::from_secs_f64(reread_s),
        resend_timeout: RESEND_TIMEOUT,
        answer_timeout: drain_timeout.saturating_sub(started_at.elapsed()),
    };
    run.drain_answers(&plan, session.is_cancelled)
}
