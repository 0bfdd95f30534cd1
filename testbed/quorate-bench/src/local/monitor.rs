//! Measures the processes and the emulator from outside, while the load runs.

use std::collections::BTreeMap;
use std::mem::MaybeUninit;
use std::sync::atomic::AtomicBool;

use quorate_client::Statistics;
use quorate_cluster::{NetworkCounters, ProcessUsage, TimelineEventKind, TrafficClass};
use quorate_simulated_ledger::VerdictCounts;
use serde::Serialize;

use super::Session;
use super::cpu_ticks::CpuTicks;
use super::timeline::convert_ns_to_ms;
use crate::checker::{Restart, compute_mean};
use crate::load::generator::Run;
use crate::support::sleep_until;

const READINESS_INTERVAL_US: i64 = 20_000;
const LATENESS_INTERVAL_US: i64 = 250_000;
/// A killed executor's votes of up to this long are not counted.
const VOTE_COUNT_INTERVAL_S: f64 = 1.0;
const MAX_SAMPLE_COUNT: f64 = 200.0;
const MAX_PROGRESS_LINE_COUNT: f64 = 10.0;

/// Totals since the start of the cluster.
pub(super) struct Totals {
    pub processes: Vec<ProcessUsage>,
    pub network: NetworkCounters,
    pub bots: Statistics,
    pub verdicts: VerdictCounts,
    pub cpu_ticks: CpuTicks,
    pub generator_cpu_us: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct MemorySample {
    pub second: f64,
    /// By process name. Zero while a process is down.
    pub rss_bytes: BTreeMap<String, u64>,
}

/// The emulator's error on one class of traffic.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct EmulatorError {
    /// The median over the run's 250 ms intervals of each interval's p99.
    pub p99_ms: f64,
    pub max_ms: f64,
    pub late_fraction: f64,
    /// A delivery is one send of its sender, or one read of a stream.
    pub deliveries_per_s: f64,
}

pub(super) struct Measurements {
    /// At the end of the warm-up, at the end of the load, and after the drain.
    pub totals: [Totals; 3],
    /// The votes of all executors during the timed load.
    pub vote_count: u64,
    pub memory_samples: Vec<MemorySample>,
    pub restarts: Vec<Restart>,
    pub emulator_errors: BTreeMap<TrafficClass, EmulatorError>,
}

/// Measures until `is_finished` is set. Returns `None` if that happens before the end of the load.
pub(super) fn measure_run(
    session: &Session,
    run: &Run,
    is_finished: &AtomicBool,
) -> anyhow::Result<Option<Measurements>> {
    std::thread::scope(|scope| {
        let restarts = scope.spawn(|| watch_restarts(session, is_finished));
        let emulator = scope.spawn(|| session.cancel_on_error(watch_emulator(session, is_finished)));
        let executor_numbers = 0..session.cluster.get_groups().get_executor_count();
        let votes: Vec<_> = executor_numbers.map(|number| scope.spawn(move || count_votes(session, number))).collect();
        let usage = session.cancel_on_error(sample_usage(session, run));
        let restarts = restarts.join().expect("the restart watcher does not panic");
        let emulator_errors = emulator.join().expect("the emulator watcher does not panic")?;
        let vote_count = votes.into_iter().map(|votes| votes.join().expect("a vote counter does not panic")).sum();
        let Some((at_start, at_end, memory_samples)) = usage? else { return Ok(None) };
        let totals = [at_start, at_end, read_totals(session, run)?];
        Ok(Some(Measurements { totals, vote_count, memory_samples, restarts, emulator_errors }))
    })
}

fn read_totals(session: &Session, run: &Run) -> anyhow::Result<Totals> {
    let mut usage = MaybeUninit::<libc::rusage>::zeroed();
    // SAFETY: `usage` has the size of the structure that the call writes, and zero bytes are a valid value of it.
    let usage = unsafe {
        libc::getrusage(libc::RUSAGE_SELF, usage.as_mut_ptr());
        usage.assume_init()
    };
    let generator_cpu_us =
        [usage.ru_utime, usage.ru_stime].iter().map(|time| (time.tv_sec * 1_000_000 + time.tv_usec) as u64).sum();
    let mut network = session.cluster.get_network_counters()?;
    run.add_traffic(&mut network);
    Ok(Totals {
        network,
        bots: run.sum_statistics(),
        processes: session.cluster.get_process_usage()?,
        verdicts: session.cluster.get_verdict_counts()?,
        cpu_ticks: CpuTicks::read(session.machine_cpus)?,
        generator_cpu_us,
    })
}

/// Returns the votes that the executor casts during the timed load. Its counter restarts with its process.
fn count_votes(session: &Session, executor_number: usize) -> u64 {
    let duration_s = session.workload.duration_s;
    let times_s = (0..).map(|index| f64::from(index) * VOTE_COUNT_INTERVAL_S).take_while(|time_s| *time_s < duration_s);
    let times_s = times_s.chain([duration_s]).take_while(|time_s| session.sleep_until(*time_s));
    let counts: Vec<_> = times_s.filter_map(|_| session.cluster.get_vote_count(executor_number)).collect();
    counts.array_windows().map(|&[previous, count]| count.checked_sub(previous).unwrap_or(count)).sum()
}

/// Returns the totals at the start and at the end of the timed load, and the samples between them.
fn sample_usage(session: &Session, run: &Run) -> anyhow::Result<Option<(Totals, Totals, Vec<MemorySample>)>> {
    let duration_s = session.workload.duration_s;
    let sample_interval_s = (duration_s / MAX_SAMPLE_COUNT).ceil();
    let progress_interval_s = (duration_s / MAX_PROGRESS_LINE_COUNT).min(30.0);
    let (mut second, mut next_progress_s) = (0.0, progress_interval_s);
    let (mut at_start, mut samples) = (None, Vec::new());
    while session.sleep_until(second) {
        let totals = read_totals(session, run)?;
        let rss_bytes = totals.processes.iter().map(|process| (process.name.clone(), process.rss_bytes)).collect();
        samples.push(MemorySample { second, rss_bytes });
        if second >= next_progress_s {
            session.print_progress(run.get_progress());
            next_progress_s += progress_interval_s;
        }
        if second >= duration_s {
            return Ok(at_start.map(|at_start| (at_start, totals, samples)));
        }
        at_start.get_or_insert(totals);
        second = (second + sample_interval_s).min(duration_s);
    }
    Ok(None)
}

fn watch_emulator(
    session: &Session,
    is_finished: &AtomicBool,
) -> anyhow::Result<BTreeMap<TrafficClass, EmulatorError>> {
    let mut samples = BTreeMap::<_, Vec<_>>::new();
    let mut start_us = session.clock.get_time_us();
    loop {
        let is_running = sleep_until(session.clock, start_us + LATENESS_INTERVAL_US, is_finished);
        session.cluster.check_emulator()?;
        let next_start_us = session.clock.get_time_us();
        for (class, lateness) in session.cluster.take_lateness()? {
            if lateness.delivery_count > 0
                && (session.origin_us..session.to_unix_us(session.workload.duration_s)).contains(&start_us)
            {
                samples.entry(class).or_default().push(lateness);
            }
        }
        start_us = next_start_us;
        if !is_running {
            break;
        }
    }
    let errors = samples.into_iter().map(|(class, mut samples)| {
        samples.sort_by_key(|lateness| lateness.p99_us);
        let max_us = samples.iter().map(|lateness| lateness.max_us).max().unwrap_or(0);
        let late_count: u64 = samples.iter().map(|lateness| lateness.late_delivery_count).sum();
        let delivery_count = samples.iter().map(|lateness| lateness.delivery_count).sum();
        let error = EmulatorError {
            deliveries_per_s: delivery_count as f64 / session.workload.duration_s,
            p99_ms: samples[samples.len() / 2].p99_us as f64 / 1e3,
            max_ms: max_us as f64 / 1e3,
            late_fraction: compute_mean(late_count as f64, delivery_count),
        };
        (class, error)
    });
    Ok(errors.collect())
}

/// Polls `/readyz` of every restarted executor until it succeeds or the process exits.
fn watch_restarts(session: &Session, is_finished: &AtomicBool) -> Vec<Restart> {
    let (cluster, groups) = (session.cluster, session.cluster.get_groups());
    let mut seen_event_count = cluster.get_timeline().len();
    let (mut restarts, mut recovering) = (Vec::new(), BTreeMap::new());
    let get_time_ms = || session.clock.get_time_us() as f64 / 1e3;
    let mut end_restart = |index: usize, started_at_ms, ended_at_ms, is_ready| {
        let executor = cluster.get_executor_config(index).name.clone();
        restarts.push(Restart { executor, started_at_ms, ended_at_ms, is_ready });
    };
    let mut is_running = true;
    while is_running {
        is_running = sleep_until(session.clock, session.clock.get_time_us() + READINESS_INTERVAL_US, is_finished);
        let events = cluster.get_timeline();
        for event in &events[std::mem::replace(&mut seen_event_count, events.len())..] {
            let (TimelineEventKind::Started { process, .. } | TimelineEventKind::Exited { process, .. }) = &event.kind
            else {
                continue;
            };
            if let TimelineEventKind::Exited { status, is_expected: false, .. } = &event.kind {
                session.print_progress(format_args!("{process} exited unexpectedly: {status}"));
            }
            let Some(index) = groups.find_executor(process) else { continue };
            let time_ms = convert_ns_to_ms(event.started_at_ns);
            if let Some(started_at_ms) = recovering.remove(&index) {
                end_restart(index, started_at_ms, time_ms, false);
            }
            if matches!(event.kind, TimelineEventKind::Started { .. }) {
                recovering.insert(index, time_ms);
            }
        }
        for (index, started_at_ms) in recovering.extract_if(.., |index, _| cluster.is_executor_ready(*index)) {
            let (name, ready_at_ms) = (&cluster.get_executor_config(index).name, get_time_ms());
            session.print_progress(format_args!(
                "{name} is ready {:.2} s after its restart",
                (ready_at_ms - started_at_ms) / 1e3
            ));
            end_restart(index, started_at_ms, ready_at_ms, true);
        }
    }
    recovering.into_iter().for_each(|(index, started_at_ms)| end_restart(index, started_at_ms, get_time_ms(), false));
    restarts
}
