//! The report of a local run: the checker's, plus what the operating system and the emulator measured.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use crate::checker::{CheckReport, Restart, Summary, compute_mean};
use crate::load::generator::Protocol;
use indexmap::IndexMap;
use quorate_client::Statistics;
use quorate_cluster::{Groups, NetworkCounters, ProcessRole, TimelineEvent, TimelineEventKind, TrafficClass};
use serde::Serialize;

use super::monitor::{EmulatorError, Measurements, MemorySample};
use super::saturation::LateFractions;
use crate::support::publish_report;

const FORMAT_VERSION: u32 = 1;
const BYTES_PER_MIB: f64 = (1 << 20) as f64;

pub(super) struct RunFacts {
    pub protocol: Protocol,
    pub sign_us: f64,
    pub check_duration: Duration,
    pub origin_us: i64,
}

/// The report of `quorate bench`. Each `executor_` figure is the largest of any executor, whose CPU time counts per
/// intent of its own group.
#[derive(Debug, Serialize)]
pub struct BenchReport {
    version: u32,
    protocol: Protocol,
    /// All bytes between regions with their headers, except the ledger's.
    inter_region_bytes_per_intent: f64,
    inter_region_peer_bytes_per_intent: f64,
    inter_region_client_bytes_per_intent: f64,
    inter_region_catch_up_bytes_per_intent: f64,
    /// The packets of all links, except those between a bot and its own region.
    packets_per_intent: f64,
    /// The bytes of the ledger's feed to all executors.
    feed_bytes_per_intent: f64,
    /// The copies that the bots' SDK sent beside each call: backups, and resends and hedges.
    backups_per_intent: f64,
    resends_per_intent: f64,
    /// The emulator's losses to faults.
    dropped_packet_count: u64,
    /// The emulator's losses to full queues.
    overflow_packet_count: u64,
    /// How late packets were delivered.
    emulator_error_ms: BTreeMap<TrafficClass, EmulatorError>,
    /// The mean number of virtual CPUs that the host withheld.
    stolen_cpu_count: f64,
    /// The generator, the emulator or the ledger, if over 1% of its work was late: triggers or deliveries by over 3 ms,
    /// or verdicts by over 25 ms. An emulator that overflowed a queue counts too.
    saturated_components: Vec<&'static str>,
    late_fractions: LateFractions,
    /// How many executors signed an intent. Only this figure comes from their metrics.
    signers_per_intent: f64,
    /// The time of one aws-lc-rs signature of 1,150 bytes, measured before the load.
    sign_us: f64,
    executor_cpu_us_per_intent: f64,
    ledger_cpu_us_per_intent: f64,
    emulator_cpu_us_per_intent: f64,
    generator_cpu_us_per_intent: f64,
    executor_max_rss_bytes: u64,
    executor_disk_bytes: u64,
    processes: IndexMap<String, ProcessReport>,
    restarts: Vec<RestartReport>,
    unexpected_exits: Vec<String>,
    check_duration_s: f64,
    #[serde(flatten)]
    pub check: CheckReport,
    memory_samples: Vec<MemorySample>,
}

#[derive(Debug, Serialize)]
struct ProcessReport {
    role: ProcessRole,
    cpu_us_per_intent: f64,
    cpu_cores: f64,
    max_rss_bytes: u64,
    disk_bytes: u64,
}

#[derive(Debug, Serialize)]
struct RestartReport {
    executor: String,
    at_s: f64,
    /// `None` if the process or the run ended first.
    ready_after_s: Option<f64>,
}

impl BenchReport {
    pub(super) fn new(
        mut check: CheckReport,
        measurements: Measurements,
        events: &[TimelineEvent],
        groups: &Groups,
        facts: RunFacts,
    ) -> Self {
        let [at_start, at_end, at_exit] = &measurements.totals;
        let divide_by_intents = |amount: u64| compute_mean(amount as f64, check.intent_count);
        let compute_per_intent = |get_total: fn(&NetworkCounters) -> u64| {
            divide_by_intents(get_total(&at_end.network) - get_total(&at_start.network))
        };
        let compute_copies_per_intent =
            |get_count: fn(&Statistics) -> u64| divide_by_intents(get_count(&at_end.bots) - get_count(&at_start.bots));
        let build_process = |index: usize| {
            let cpu_us = at_end.processes[index].cpu_us.saturating_sub(at_start.processes[index].cpu_us);
            let usage = &at_exit.processes[index];
            let group = (usage.role == ProcessRole::Executor).then(|| &check.groups[groups.split_number(index).0]);
            let process = ProcessReport {
                role: usage.role,
                cpu_us_per_intent: compute_mean(
                    cpu_us as f64,
                    group.map_or(check.intent_count, |group| group.intent_count),
                ),
                cpu_cores: cpu_us as f64 / 1e6 / check.duration_s,
                max_rss_bytes: usage.max_rss_bytes,
                disk_bytes: usage.disk_bytes,
            };
            (usage.name.clone(), process)
        };
        let processes: IndexMap<_, _> = (0..at_exit.processes.len()).map(build_process).collect();
        for (number, process) in processes.values().take(groups.get_executor_count()).enumerate() {
            let cpu_us = check.groups[groups.split_number(number).0].executor_cpu_us_per_intent.get_or_insert(0.0);
            *cpu_us = cpu_us.max(process.cpu_us_per_intent);
        }
        let select_role = |role| processes.values().filter(move |process| process.role == role);
        let find_cpu_us = |role| select_role(role).map(|process| process.cpu_us_per_intent).fold(0.0, f64::max);
        let convert_restart = |restart: Restart| RestartReport {
            at_s: restart.started_at_ms / 1e3 - facts.origin_us as f64 / 1e6,
            ready_after_s: restart.is_ready.then_some((restart.ended_at_ms - restart.started_at_ms) / 1e3),
            executor: restart.executor,
        };
        let describe_exit = |event: &TimelineEvent| match &event.kind {
            TimelineEventKind::Exited { process, status, is_expected: false } => Some(format!("{process}: {status}")),
            _ => None,
        };
        let overflow_packet_count = at_end.network.overflow_packet_count - at_start.network.overflow_packet_count;
        let late_fractions = LateFractions::new(&check, &measurements);
        Self {
            version: FORMAT_VERSION,
            protocol: facts.protocol,
            inter_region_bytes_per_intent: compute_per_intent(|counters| counters.inter_region_bytes),
            inter_region_peer_bytes_per_intent: compute_per_intent(|counters| counters.inter_region_peer_bytes),
            inter_region_client_bytes_per_intent: compute_per_intent(|counters| counters.inter_region_client_bytes),
            inter_region_catch_up_bytes_per_intent: compute_per_intent(|counters| counters.inter_region_catch_up_bytes),
            dropped_packet_count: at_end.network.dropped_packet_count - at_start.network.dropped_packet_count,
            overflow_packet_count,
            backups_per_intent: compute_copies_per_intent(|bots| bots.datagram_backup_count + bots.stream_backup_count),
            resends_per_intent: compute_copies_per_intent(|bots| bots.resend_count + bots.hedge_count),
            packets_per_intent: compute_per_intent(|counters| counters.packet_count),
            feed_bytes_per_intent: compute_per_intent(|counters| counters.feed_bytes),
            emulator_error_ms: measurements.emulator_errors,
            stolen_cpu_count: at_end.cpu_ticks.compute_stolen_cpu_count(&at_start.cpu_ticks, check.duration_s),
            saturated_components: late_fractions.list_saturated_components(overflow_packet_count),
            late_fractions,
            signers_per_intent: divide_by_intents(measurements.vote_count),
            sign_us: facts.sign_us,
            executor_cpu_us_per_intent: find_cpu_us(ProcessRole::Executor),
            ledger_cpu_us_per_intent: find_cpu_us(ProcessRole::Ledger),
            emulator_cpu_us_per_intent: find_cpu_us(ProcessRole::Emulator),
            generator_cpu_us_per_intent: divide_by_intents(at_end.generator_cpu_us - at_start.generator_cpu_us),
            executor_max_rss_bytes: select_role(ProcessRole::Executor)
                .map(|process| process.max_rss_bytes)
                .max()
                .unwrap_or(0),
            executor_disk_bytes: select_role(ProcessRole::Executor)
                .map(|process| process.disk_bytes)
                .max()
                .unwrap_or(0),
            processes,
            restarts: measurements.restarts.into_iter().map(convert_restart).collect(),
            unexpected_exits: events.iter().filter_map(describe_exit).collect(),
            check_duration_s: facts.check_duration.as_secs_f64(),
            check,
            memory_samples: measurements.memory_samples,
        }
    }

    fn list_summary_lines(&self) -> Vec<String> {
        let errors = self.emulator_error_ms.iter().map(|(class, error)| {
            format!("{} {:.2} ({:.1})", format!("{class:?}").to_lowercase(), error.p99_ms, error.max_ms)
        });
        let saturated =
            if self.saturated_components.is_empty() { "none".to_owned() } else { self.saturated_components.join(", ") };
        let mut lines = vec![
            format!("signers per intent: {:.2}", self.signers_per_intent),
            format!(
                "between regions: {:.0} bytes per intent (peers {:.0}, clients {:.0}, catch-up {:.0}), {} packets dropped",
                self.inter_region_bytes_per_intent,
                self.inter_region_peer_bytes_per_intent,
                self.inter_region_client_bytes_per_intent,
                self.inter_region_catch_up_bytes_per_intent,
                self.dropped_packet_count
            ),
            format!(
                "per intent: {:.2} packets, {:.0} bytes of the feed, {:.2} backups and {:.2} resends of the bots",
                self.packets_per_intent, self.feed_bytes_per_intent, self.backups_per_intent, self.resends_per_intent
            ),
            format!(
                "CPU per intent, us: executor {:.1} (one signature {:.1}), ledger {:.1}, emulator {:.1}, generator {:.1}",
                self.executor_cpu_us_per_intent,
                self.sign_us,
                self.ledger_cpu_us_per_intent,
                self.emulator_cpu_us_per_intent,
                self.generator_cpu_us_per_intent
            ),
            format!(
                "largest executor: {:.0} MiB of memory, {:.0} MiB of disk",
                self.executor_max_rss_bytes as f64 / BYTES_PER_MIB,
                self.executor_disk_bytes as f64 / BYTES_PER_MIB
            ),
            format!("emulator error, p99 (max) in ms: {}", errors.collect::<Vec<_>>().join(", ")),
            format!("testbed: {:.2} CPUs stolen by the host; saturated components: {saturated}", self.stolen_cpu_count),
        ];
        if self.overflow_packet_count > 0 {
            lines.push(format!("packets lost because the emulator's queues were full: {}", self.overflow_packet_count));
        }
        if !self.restarts.is_empty() {
            let ready_times_s: Vec<_> = self.restarts.iter().filter_map(|restart| restart.ready_after_s).collect();
            let slowest_s = ready_times_s.iter().copied().fold(0.0, f64::max);
            lines.push(format!(
                "restarts: {} of {} became ready, the slowest in {slowest_s:.2} s",
                ready_times_s.len(),
                self.restarts.len()
            ));
        }
        lines.extend(self.unexpected_exits.iter().map(|exit| format!("UNEXPECTED EXIT of {exit}")));
        lines
    }

    /// Prints the summary, writes the report if `path` is given, and returns success only without violations.
    pub fn publish(&self, path: Option<&Path>) -> anyhow::Result<ExitCode> {
        publish_report(&Summary { report: &self.check, extra_lines: &self.list_summary_lines() }, self, path)
    }
}
