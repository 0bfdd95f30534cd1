//! The checker's part of the benchmark report. `docs/internals/benchmarking.md` has the method.

use std::collections::BTreeMap;

use crate::load::workload::KindShares;
use indexmap::IndexMap;
use quorate_types::{GroupId, Priority, Slot};
use serde::Serialize;

use crate::checker::caps::PeriodFees;
use crate::checker::clock_offset::ClockSummary;
use crate::checker::intent::RunContext;
use crate::checker::latency::{LatencyDistribution, Percentiles};
use crate::checker::statistics::{Figures, Findings, SecondsTable};
use crate::checker::timeline::Interval;
use crate::checker::violation::{Violation, ViolationKind};

#[derive(Clone, Debug, Serialize)]
pub struct CheckReport {
    pub workload: String,
    pub topology: String,
    pub seed: u64,
    pub duration_s: f64,
    /// The sum of the next three.
    pub intent_count: u64,
    pub submitted_count: u64,
    /// Includes `rejected_count`: neither kind of intent ever lands.
    pub refused_count: u64,
    pub pending_count: u64,
    pub missed_count: u64,
    /// Intents that no executor took.
    pub rejected_count: u64,
    /// Intents that got a 4xx other than 429.
    pub invalid_count: u64,
    pub refusal_counts: BTreeMap<&'static str, u64>,
    pub contested_count: u64,
    /// Misses whose id had two different requests inside its window.
    pub contested_missed_count: u64,
    /// The other misses that no fault excuses.
    pub missed_with_quorum_count: u64,
    pub high_priority_intent_count: u64,
    pub high_priority_missed_count: u64,
    pub violation_count: u64,
    pub violation_counts: BTreeMap<ViolationKind, u64>,
    /// Up to 100 examples of each kind in `violation_counts`.
    pub violations: Vec<Violation>,
    /// Intents whose first accepted copy was a late send.
    pub late_landing_count: u64,
    /// Late sends that a pause interrupted after the deadline check. Up to 1,024 are no violation.
    pub paused_send_count: u64,
    /// Sends whose system call began in time, and which the kernel or the hypervisor held past the deadline.
    pub stalled_send_count: u64,
    pub dropped_send_count: u64,
    pub corrupt_submission_count: u64,
    pub foreign_intent_count: u64,
    pub preloaded_checked_count: u64,
    pub reread_count: u64,
    pub unconfirmed_reread_count: u64,
    pub latency_ms: Percentiles,
    pub answer_latency_ms: Percentiles,
    /// How late triggers were fired.
    pub generator_lag_ms: Percentiles,
    pub late_trigger_count: u64,
    pub regions: IndexMap<String, RegionReport>,
    pub groups: IndexMap<GroupId, GroupReport>,
    pub kinds: IndexMap<&'static str, KindReport>,
    /// The priorities that any trigger had, the highest first.
    pub priorities: IndexMap<&'static str, KindReport>,
    pub ledger_copies_per_intent: f64,
    pub mean_transaction_bytes: f64,
    /// How far the pins trail the ledger's newest slot at the time of their calls.
    pub pin_age_slots: f64,
    /// By generator region. Empty if the generator shared the ledger's clock.
    pub clocks: BTreeMap<String, ClockSummary>,
    /// Histories whose generator did not finish, and which therefore lack its last requests.
    pub incomplete_history_count: usize,
    /// Empty without a cap on the cluster's fees.
    pub period_fees: Vec<PeriodFees>,
    #[serde(skip)]
    pub(crate) transfer_sums: BTreeMap<Slot, u64>,
    pub seconds: Vec<SecondReport>,
}

#[derive(Clone, Debug, Serialize)]
pub struct RegionReport {
    pub floor_ms: Option<f64>,
    pub intent_count: u64,
    pub missed_count: u64,
    pub latency_ms: Percentiles,
    pub answer_latency_ms: Percentiles,
}

#[derive(Clone, Debug, Serialize)]
pub struct GroupReport {
    pub intent_count: u64,
    pub missed_count: u64,
    /// The CPU time of its busiest executor, per intent of this group. Only a local run measures it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub executor_cpu_us_per_intent: Option<f64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct KindReport {
    pub intent_count: u64,
    pub missed_count: u64,
    pub latency_ms: Percentiles,
}

#[derive(Clone, Debug, Serialize)]
pub struct SecondReport {
    pub second: usize,
    pub region: String,
    pub intent_count: u64,
    pub missed_count: u64,
    pub contested_missed_count: u64,
    pub missed_with_quorum_count: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    /// The highest floor of any group under the second's faults; `None` if they left a group no quorum.
    pub floor_ms: Option<f64>,
}

/// Returns the quotient, or zero for a zero `count`.
pub fn compute_mean(sum: f64, count: u64) -> f64 {
    if count == 0 { 0.0 } else { sum / count as f64 }
}

fn merge_distributions(distributions: &[LatencyDistribution]) -> LatencyDistribution {
    let mut total = LatencyDistribution::default();
    distributions.iter().for_each(|distribution| total.merge(distribution));
    total
}

fn build_seconds(run: &RunContext, table: &SecondsTable, origin_us: i64) -> Vec<SecondReport> {
    let topology = run.get_topology();
    let window_us = i64::from(run.header.workload.load.window_ms) * 1000;
    let mut seconds = Vec::new();
    for (second, regions) in table.iter().enumerate() {
        let start_us = origin_us + second as i64 * 1_000_000;
        let interval = Interval { start_us, end_us: start_us + 1_000_000 + window_us };
        for (region_index, figures) in regions.iter().map(|figures| figures.lock()).enumerate() {
            seconds.push(SecondReport {
                second,
                region: topology.get_region_name(region_index).to_owned(),
                intent_count: figures.latency.get_count(),
                missed_count: figures.latency.get_infinite_count(),
                contested_missed_count: figures.contested_missed_count,
                missed_with_quorum_count: figures.missed_with_quorum_count,
                p50_ms: figures.latency.find_percentile_ms(500),
                p99_ms: figures.latency.find_percentile_ms(990),
                floor_ms: run.group_contexts.iter().try_fold(0.0, |floor_ms, group| {
                    Some(group.availability.compute_floor_ms(region_index, interval)?.max(floor_ms))
                }),
            });
        }
    }
    seconds
}

impl CheckReport {
    /// `origin_us` is the end of the warm-up on the ledger's clock.
    pub(crate) fn new(
        run: &RunContext,
        mut findings: Findings,
        figures: &Figures,
        table: &SecondsTable,
        origin_us: i64,
    ) -> Self {
        let (workload, topology) = (&run.header.workload, run.get_topology());
        let (paused_send_count, stalled_send_count) =
            (findings.resolve_paused_sends(), findings.resolve_stalled_sends());
        let latency = merge_distributions(&figures.region_latencies);
        let intent_count = latency.get_count();
        let seconds = build_seconds(run, table, origin_us);
        let build_region = |(index, name): (usize, &str)| {
            let region = RegionReport {
                floor_ms: topology.compute_floor_ms(index, topology.get_all_executors()),
                intent_count: figures.region_latencies[index].get_count(),
                missed_count: figures.region_latencies[index].get_infinite_count(),
                latency_ms: figures.region_latencies[index].to_percentiles(),
                answer_latency_ms: figures.region_answer_latencies[index].to_percentiles(),
            };
            (name.to_owned(), region)
        };
        let build_kind = |latency: &LatencyDistribution| KindReport {
            intent_count: latency.get_count(),
            missed_count: latency.get_infinite_count(),
            latency_ms: latency.to_percentiles(),
        };
        let build_group = |(index, &(intent_count, missed_count)): (u32, &(u64, u64))| {
            (GroupId(index), GroupReport { intent_count, missed_count, executor_cpu_us_per_intent: None })
        };
        let priorities = Priority::ALL.into_iter().zip(&figures.priority_latencies).rev();
        let priorities = priorities.filter(|(_, latency)| latency.get_count() > 0);
        let high_priority_latency = &figures.priority_latencies[Priority::High.to_index()];
        Self {
            workload: workload.name.clone(),
            topology: topology.get_name().to_owned(),
            seed: workload.seed,
            duration_s: workload.duration_s,
            intent_count,
            submitted_count: figures.submitted_count,
            refused_count: figures.refusal_counts.values().sum::<u64>() + figures.rejected_count,
            pending_count: figures.pending_count,
            missed_count: latency.get_infinite_count(),
            rejected_count: figures.rejected_count,
            invalid_count: figures.invalid_count,
            refusal_counts: figures.refusal_counts.iter().map(|(reason, count)| (reason.to_code(), *count)).collect(),
            contested_count: figures.contested_count,
            contested_missed_count: seconds.iter().map(|second| second.contested_missed_count).sum(),
            missed_with_quorum_count: seconds.iter().map(|second| second.missed_with_quorum_count).sum(),
            high_priority_intent_count: high_priority_latency.get_count(),
            high_priority_missed_count: high_priority_latency.get_infinite_count(),
            violation_count: findings.violations.values().map(|(count, _)| count).sum(),
            violation_counts: findings.violations.iter().map(|(kind, (count, _))| (*kind, *count)).collect(),
            violations: findings.violations.into_values().flat_map(|(_, listed)| listed).collect(),
            late_landing_count: findings.late_landing_count,
            paused_send_count,
            stalled_send_count,
            dropped_send_count: figures.dropped_send_count,
            corrupt_submission_count: findings.corrupt_submission_count,
            foreign_intent_count: findings.foreign_intent_count,
            preloaded_checked_count: findings.preloaded_checked_count,
            reread_count: figures.reread_count,
            unconfirmed_reread_count: figures.unconfirmed_reread_count,
            latency_ms: latency.to_percentiles(),
            answer_latency_ms: merge_distributions(&figures.region_answer_latencies).to_percentiles(),
            generator_lag_ms: figures.generator_lag.to_percentiles(),
            late_trigger_count: figures.late_trigger_count,
            regions: topology.get_region_names().enumerate().map(build_region).collect(),
            groups: (0..).zip(&figures.group_counts).map(build_group).collect(),
            kinds: KindShares::NAMES.into_iter().zip(figures.kind_latencies.iter().map(build_kind)).collect(),
            priorities: priorities.map(|(priority, latency)| (priority.to_name(), build_kind(latency))).collect(),
            ledger_copies_per_intent: compute_mean(figures.arrival_count as f64, intent_count),
            mean_transaction_bytes: compute_mean(figures.arrival_bytes as f64, figures.arrival_count),
            pin_age_slots: compute_mean(figures.pin_age_sum_slots as f64, intent_count),
            clocks: BTreeMap::new(),
            incomplete_history_count: 0,
            period_fees: Vec::new(),
            transfer_sums: findings.transfer_sums,
            seconds,
        }
    }

    pub(crate) fn set_period_fees(&mut self, periods: Vec<PeriodFees>) {
        for violation in periods.iter().flat_map(PeriodFees::list_violations) {
            self.violation_count += 1;
            *self.violation_counts.entry(violation.kind).or_default() += 1;
            self.violations.push(violation);
        }
        self.period_fees = periods;
    }
}
