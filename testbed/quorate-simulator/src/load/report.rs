//! The figures of a simulated workload.

use std::collections::HashSet;
use std::fmt;

use quorate_bench::load::workload::Workload;
use quorate_types::{IntentKey, Priority};

use crate::checkers::{Violation, check_history};
use crate::{History, MS, SECOND};

/// The triggers of one region and second, or of several.
#[derive(Clone, Debug, Default)]
pub struct Figures {
    pub intent_count: usize,
    /// The missed triggers that the bot's call reported as rejected, which leaves the id unused.
    pub rejected_count: usize,
    /// The missed triggers whose id was fired with two different requests inside its window.
    pub contested_count: usize,
    /// The missed triggers that landed after their window.
    pub late_count: usize,
    /// The missed triggers with the priority `high`.
    pub high_priority_missed_count: usize,
    /// From the trigger to the ledger, for each trigger that landed inside its window.
    latencies_us: Vec<u64>,
}

impl Figures {
    pub fn get_landed_count(&self) -> usize {
        self.latencies_us.len()
    }

    pub fn get_missed_count(&self) -> usize {
        self.intent_count - self.get_landed_count()
    }

    /// Returns the 99th percentile of the landed triggers' latencies.
    pub fn compute_p99_us(&self) -> u64 {
        let (mut latencies_us, index) = (self.latencies_us.clone(), self.latencies_us.len() * 99 / 100);
        if latencies_us.is_empty() { 0 } else { *latencies_us.select_nth_unstable(index).1 }
    }

    pub fn sum<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        parts.into_iter().fold(Self::default(), |mut sum, part| {
            sum.intent_count += part.intent_count;
            sum.rejected_count += part.rejected_count;
            sum.contested_count += part.contested_count;
            sum.late_count += part.late_count;
            sum.high_priority_missed_count += part.high_priority_missed_count;
            sum.latencies_us.extend(&part.latencies_us);
            sum
        })
    }
}

pub struct LoadReport {
    /// By second after the warm-up, then by region.
    pub seconds: Vec<Vec<Figures>>,
    /// The times after the warm-up at which a restarted executor became ready.
    pub ready_times_us: Vec<u64>,
    /// The times after the warm-up at which the missed triggers fired.
    missed_times_us: Vec<u64>,
    pub inter_region_bytes_per_intent: u64,
    pub ledger_copies_per_intent: f64,
    /// With hedges and retries.
    pub calls_per_intent: f64,
    pub signers_per_intent: f64,
    /// The signatures of the busiest executor per intent.
    pub max_signer_share: f64,
    /// Among the intents with a reserved claim.
    pub claims_per_intent: f64,
    /// The CPU time of all executors' shards, at full scale.
    pub shard_us_per_landing: f64,
    pub violations: Vec<Violation>,
}

impl LoadReport {
    /// `origin_us` is the end of the warm-up, and the costs were divided by `scale`.
    pub(super) fn new(
        workload: &Workload,
        history: &History,
        rejected_keys: &HashSet<IntentKey>,
        origin_us: u64,
        scale: f64,
    ) -> Self {
        let mut seconds =
            vec![vec![Figures::default(); workload.get_region_count()]; workload.duration_s.ceil() as usize];
        let (window_us, mut intent_count, mut copy_count) = (u64::from(workload.load.window_ms) * MS, 0, 0);
        let mut missed_times_us = Vec::new();
        let claim_counts = history.intents.values().map(|intent| intent.reserved_claims.len());
        let claim_counts = Vec::from_iter(claim_counts.filter(|&count| count > 0));
        for (key, intent) in &history.intents {
            let first = &intent.calls[0];
            let Some(time_us) = first.started_us.checked_sub(origin_us) else { continue };
            let figures = &mut seconds[(time_us / SECOND) as usize][first.region_index];
            (intent_count, copy_count) = (intent_count + 1, copy_count + intent.sends.len());
            figures.intent_count += 1;
            let latency_us = history.iter_landings(*key).next().map(|landing| landing.arrived_us - first.started_us);
            figures.late_count += usize::from(latency_us.is_some_and(|latency_us| latency_us > window_us));
            let latency_us = latency_us.filter(|&latency_us| latency_us <= window_us);
            missed_times_us.extend(latency_us.is_none().then_some(time_us));
            let is_high = first.request.flags.priority == Priority::High;
            figures.high_priority_missed_count += usize::from(is_high && latency_us.is_none());
            match latency_us {
                Some(latency_us) => figures.latencies_us.push(latency_us),
                None if rejected_keys.contains(key) => figures.rejected_count += 1,
                None => figures.contested_count += usize::from(intent.is_contested(window_us)),
            }
        }
        let landed_count = Figures::sum(seconds.iter().flatten()).get_landed_count();
        Self {
            seconds,
            ready_times_us: history.ready_times_us.iter().filter_map(|us| us.checked_sub(origin_us)).collect(),
            missed_times_us,
            inter_region_bytes_per_intent: history.work.inter_region_bytes / intent_count.max(1),
            calls_per_intent: history.work.call_count as f64 / intent_count as f64,
            max_signer_share: history.work.signature_counts.into_iter().max().unwrap_or(0) as f64 / intent_count as f64,
            signers_per_intent: history.work.signature_count as f64 / intent_count as f64,
            claims_per_intent: claim_counts.iter().sum::<usize>() as f64 / claim_counts.len().max(1) as f64,
            shard_us_per_landing: history.work.shard_ns as f64 * scale / 1e3 / landed_count as f64,
            ledger_copies_per_intent: copy_count as f64 / intent_count as f64,
            violations: check_history(history),
        }
    }

    pub fn sum_figures(&self) -> Figures {
        Figures::sum(self.seconds.iter().flatten())
    }

    /// Returns the number of missed triggers that fired from `time_us` after the warm-up on.
    pub fn count_misses_from(&self, time_us: u64) -> usize {
        self.missed_times_us.iter().filter(|&&missed_us| missed_us >= time_us).count()
    }

    /// Returns the highest p99 of any second and region.
    pub fn find_worst_p99_us(&self) -> u64 {
        self.seconds.iter().flatten().map(Figures::compute_p99_us).max().unwrap_or(0)
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { intent_count, rejected_count, contested_count, late_count, high_priority_missed_count, .. } = self;
        let (landed_count, lost_count) =
            (self.get_landed_count(), self.get_missed_count() - rejected_count - contested_count);
        write!(
            formatter,
            "offered={intent_count} landed={landed_count} rejected={rejected_count} contested={contested_count} other_missed={lost_count} landed_late={late_count} high_missed={high_priority_missed_count}"
        )
    }
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (second, regions) in self.seconds.iter().enumerate() {
            let p99s_ms: Vec<u64> = regions.iter().map(|figures| figures.compute_p99_us() / MS).collect();
            let missed_counts: Vec<usize> = regions.iter().map(Figures::get_missed_count).collect();
            writeln!(
                formatter,
                "second={second} {} missed={missed_counts:?} p99_ms={p99s_ms:?}",
                Figures::sum(regions)
            )?;
        }
        for &time_us in &self.ready_times_us {
            writeln!(formatter, "ready_ms={} later_missed={}", time_us / MS, self.count_misses_from(time_us))?;
        }
        self.violations.iter().try_for_each(|violation| writeln!(formatter, "{violation}"))?;
        write!(
            formatter,
            "{} worst_p99_ms={}\nper intent: inter_region_bytes={} ledger_copies={:.2} calls={:.2} signers={:.2} max_signer_share={:.2} claims={:.2}; shard_us_per_landing={:.0} violation_count={}",
            self.sum_figures(),
            self.find_worst_p99_us() / MS,
            self.inter_region_bytes_per_intent,
            self.ledger_copies_per_intent,
            self.calls_per_intent,
            self.signers_per_intent,
            self.max_signer_share,
            self.claims_per_intent,
            self.shard_us_per_landing,
            self.violations.len()
        )
    }
}
