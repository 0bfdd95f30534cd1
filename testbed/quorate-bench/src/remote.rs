//! `quorate load` and `quorate check`: a workload against a cluster on other machines.

use std::io::Write;
use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};
use quorate_config::{ClientConfig, ExecutorConfig, Settings};

use crate::checker::{CheckOptions, Summary, Timeline, check_ledger};
use crate::load::clock::{Clock, convert_seconds_to_us};
use crate::load::generator::{DrainPlan, Generator, GeneratorSettings, Protocol, RereadWindow, Run};
use crate::load::history::{GeneratorPart, Header, HistoryReader, Record};
use crate::load::ledger_probe::LedgerProbe;
use crate::load::schedule::SlotGrid;
use crate::load::workload::{Workload, WorkloadOverrides};
use crate::support::{RESEND_TIMEOUT, publish_report, register_cancellation, sleep_until};

const PROGRESS_INTERVAL_US: i64 = 5_000_000;
const MAX_START_DELAY_US: i64 = 86_400_000_000;

#[derive(clap::Args)]
pub struct LoadArguments {
    /// The workload file. Its faults are not applied, but the answers near them are read again.
    #[arg(long, value_name = "FILE")]
    workload: PathBuf,
    /// The client.toml that `quorate init` wrote.
    #[arg(long, value_name = "FILE")]
    client_config: PathBuf,
    /// The region whose share to fire [default: the client configuration's]
    #[arg(long)]
    region: Option<String>,
    /// Fires only this part of the region's share. Other machines fire the others.
    #[arg(long, value_name = "NUMBER/COUNT", default_value_t)]
    part: GeneratorPart,
    /// The Unix time at which the warm-up starts. It must be the same for all regions, and names the run.
    #[arg(long, value_name = "UNIX_SECONDS")]
    start_at: u32,
    /// The ledger's submission port, which is pinged to measure the clock offset.
    #[arg(long, value_name = "HOST:PORT")]
    ledger_address: String,
    /// The ledger's --seed.
    #[arg(long, default_value_t = quorate_simulated_ledger::settings::DEFAULT_SEED)]
    market_seed: u64,
    /// The history file to create.
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
    /// How bots send their triggers.
    #[arg(long, value_enum, default_value_t)]
    protocol: Protocol,
    /// The most time to spend on reading final answers again.
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    reread_s: u64,
    #[command(flatten)]
    overrides: WorkloadOverrides,
}

/// Fires one region's share of a workload, drains the answers and writes the history.
pub fn run_load(arguments: &LoadArguments) -> anyhow::Result<()> {
    let workload = arguments.overrides.apply(Workload::read_file(&arguments.workload)?)?;
    let config = ClientConfig::load(&arguments.client_config)?;
    let region_name = arguments.region.as_ref().or(config.region.as_ref()).context("--region is missing")?.clone();
    let names: Vec<_> = workload.topology.get_region_names().collect();
    ensure!(names.contains(&region_name.as_str()), "region={region_name:?}: expected one of {names:?}");
    let client_configs = names.iter().map(|name| (*name == region_name).then(|| config.clone())).collect();
    let ledger_address = arguments.ledger_address.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
    let ledger_address =
        ledger_address.with_context(|| format!("cannot resolve ledger_address={:?}", arguments.ledger_address))?;

    let clock = Clock::start();
    let start_at_us = i64::from(arguments.start_at) * 1_000_000;
    let check_start_time = || {
        let delay_us = start_at_us - clock.get_time_us();
        let (start_at, delay_s) = (arguments.start_at, delay_us as f64 / 1e6);
        ensure!(
            (0..MAX_START_DELAY_US).contains(&delay_us),
            "start_at={start_at} is {delay_s:.1} s from now: expected a time within the next day"
        );
        Ok(())
    };
    check_start_time()?;
    let probe = LedgerProbe::connect(ledger_address, clock)?;
    let boundary_us = probe.find_slot_boundary_us()?;
    let generator = Generator::connect(GeneratorSettings {
        workload: &workload,
        client_configs,
        bot_tokens: Vec::new(),
        local_addresses: None,
        protocol: arguments.protocol,
        clock,
    })?;
    check_start_time().context("connecting took too long")?;

    let origin_us = start_at_us + convert_seconds_to_us(workload.warmup_s);
    let grid = SlotGrid { slot_us: Settings::default().slot_ms as i64 * 1000, boundary_us: boundary_us - origin_us };
    let plan = DrainPlan {
        reread_windows: RereadWindow::list_for_faults(&workload, origin_us)?,
        reread_sample_size: usize::MAX,
        reread_timeout: Duration::from_secs(arguments.reread_s),
        resend_timeout: RESEND_TIMEOUT,
        answer_timeout: Duration::MAX,
    };
    let (run_id, market_seed) = (arguments.start_at.into(), arguments.market_seed);
    let header =
        Header { run_id, origin_us, market_seed, workload, region_name: Some(region_name), part: arguments.part };
    let run = generator.start_run(header, &arguments.history)?;
    let (is_cancelled, is_finished) = (register_cancellation()?, AtomicBool::new(false));
    std::thread::scope(|scope| {
        let sampler = scope.spawn(|| probe.record_clock_samples(&run.get_history(), &is_finished));
        scope.spawn(|| print_progress(&run, clock, origin_us, &is_finished));
        let result = run.fire_load(grid, &is_cancelled).and_then(|()| run.drain_answers(&plan, &is_cancelled));
        is_finished.store(true, Ordering::Relaxed);
        result.and(sampler.join().expect("the clock sampler does not panic"))
    })?;
    let progress = run.get_progress();
    run.finish()?;
    println!("calls: {progress}\nhistory: {}", arguments.history.display());
    ensure!(!is_cancelled.load(Ordering::Relaxed), "interrupted; the history holds the calls so far");
    Ok(())
}

fn print_progress(run: &Run, clock: Clock, origin_us: i64, is_finished: &AtomicBool) {
    let mut time_us = origin_us;
    while sleep_until(clock, time_us, is_finished) {
        eprintln!("{:7.1} s  {}", (time_us - origin_us) as f64 / 1e6, run.get_progress());
        time_us += PROGRESS_INTERVAL_US;
    }
}

#[derive(clap::Args)]
pub struct CheckArguments {
    /// The history files of one run.
    #[arg(required = true, value_name = "HISTORY")]
    histories: Vec<PathBuf>,
    /// The ledger's data directory, or a copy of it. The ledger may be running.
    #[arg(long, value_name = "DIR", required_unless_present = "print_history")]
    ledger_dir: Option<PathBuf>,
    /// Any executor's configuration. Its key files are not read.
    #[arg(long, value_name = "FILE", required_unless_present = "print_history")]
    executor_config: Option<PathBuf>,
    /// A JSON file with the faults that were applied.
    #[arg(long, value_name = "FILE")]
    timeline: Option<PathBuf>,
    /// No other client ever used the cluster, so a submission that no history explains is a violation.
    #[arg(long)]
    exclusive: bool,
    /// How far the executors' clocks may be behind both the generators' and the ledger's.
    #[arg(long, default_value_t = 0)]
    clock_tolerance_ms: u32,
    /// Writes the report as JSON.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Prints the histories as JSON lines instead of checking them.
    #[arg(long, conflicts_with_all = ["ledger_dir", "executor_config", "timeline", "report"])]
    print_history: bool,
}

/// Checks the histories, and returns success only without violations.
pub fn run_check(arguments: &CheckArguments) -> anyhow::Result<ExitCode> {
    let (Some(ledger_directory), Some(config_path)) = (&arguments.ledger_dir, &arguments.executor_config) else {
        let is_closed_pipe = |error: &anyhow::Error| {
            error.downcast_ref::<std::io::Error>().is_some_and(|error| error.kind() == std::io::ErrorKind::BrokenPipe)
        };
        return match arguments.histories.iter().try_for_each(|path| print_history(path)) {
            Err(error) if !is_closed_pipe(&error) => Err(error),
            _ => Ok(ExitCode::SUCCESS),
        };
    };
    let options = CheckOptions {
        history_paths: &arguments.histories,
        timeline: &arguments.timeline.as_deref().map(Timeline::read_file).transpose()?.unwrap_or_default(),
        temporary_directory: &std::path::absolute(&arguments.histories[0])?.with_file_name(""),
        has_all_requests: arguments.exclusive,
        clock_tolerance_ms: arguments.clock_tolerance_ms.into(),
    };
    let report = check_ledger(&options, ledger_directory, &ExecutorConfig::load(config_path)?)?;
    publish_report(&Summary { report: &report, extra_lines: &[] }, &report, arguments.report.as_deref())
}

fn print_history(path: &Path) -> anyhow::Result<()> {
    let reader = HistoryReader::open(path)?;
    let (header, mut output) = (reader.header.clone(), std::io::BufWriter::new(std::io::stdout().lock()));
    let (groups, partition_map) = (header.workload.to_groups()?, header.workload.to_partition_map());
    for record in reader {
        if let Record::Attempt(attempt) = record? {
            writeln!(output, "{}", header.format_attempt(&attempt, &groups, &partition_map))?;
        }
    }
    Ok(output.flush()?)
}
