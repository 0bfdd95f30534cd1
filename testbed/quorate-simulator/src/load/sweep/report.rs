//! The figures of a sweep.

use std::collections::BTreeMap;
use std::fmt;

use itertools::Itertools;

use super::Run;
use super::measurement::Measurement;
use crate::MS;

pub struct SweepReport {
    pub(super) runs: Vec<Run>,
}

impl SweepReport {
    /// Returns whether there was no violation and no uncontested avoidable miss.
    pub fn is_success(&self) -> bool {
        self.sum_counts(|run| run.violations.len() + run.misses.iter().filter(|miss| !miss.is_contested).count()) == 0
    }

    /// Counts the contested avoidable misses of the scenarios in which one executor has one fault.
    pub fn count_single_fault_collisions(&self) -> usize {
        let runs = self.runs.iter().filter(|run| run.scenario.class == "one");
        runs.flat_map(|run| &run.measurement.misses).filter(|miss| miss.is_contested).count()
    }

    fn sum_counts(&self, get_count: impl Fn(&Measurement) -> usize) -> usize {
        self.runs.iter().map(|run| get_count(&run.measurement)).sum()
    }

    fn write_classes(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let classes: BTreeMap<_, _> =
            self.runs.iter().into_group_map_by(|run| run.scenario.class).into_iter().collect();
        for (class, runs) in classes {
            let misses = runs.iter().flat_map(|run| &run.measurement.misses);
            let contested_count = misses.clone().filter(|miss| miss.is_contested).count();
            writeln!(
                formatter,
                "class={class:<7} scenario_count={:<5} with_miss_count={:<4} uncontested_miss_count={:<6} \
                 contested_miss_count={contested_count}",
                runs.len(),
                runs.iter().filter(|run| !run.measurement.misses.is_empty()).count(),
                misses.count() - contested_count,
            )?;
        }
        Ok(())
    }

    fn write_totals(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let intent_count = self.sum_counts(|run| run.intent_count);
        let compute_mean = |get_count: fn(&Measurement) -> u64| {
            self.sum_counts(|run| get_count(run) as usize) as f64 / intent_count as f64
        };
        let excesses_us = self.runs.iter().map(|run| run.measurement.p99_excess_us).sorted().collect_vec();
        let get_excess_ms =
            |percent| excesses_us.get(excesses_us.len() * percent / 100).map_or(0.0, |&us| us as f64 / 1e3);
        write!(
            formatter,
            "intent_count={intent_count} unavoidable_count={} late_count={} slow_count={} violation_count={} \
             peer_bytes={:.0} copies={:.2} calls={:.2} remote_calls={:.2} shard_us={:.1} \
             p99_excess_ms: median={:.1} p90={:.1}",
            self.sum_counts(|run| run.unavoidable_count),
            self.sum_counts(|run| run.late_count),
            self.sum_counts(|run| run.slow_count),
            self.sum_counts(|run| run.violations.len()),
            compute_mean(|run| run.work.inter_region_bytes),
            compute_mean(|run| run.copy_count as u64),
            compute_mean(|run| run.work.call_count),
            compute_mean(|run| run.work.remote_call_count),
            compute_mean(|run| run.work.shard_ns) / 1e3,
            get_excess_ms(50),
            get_excess_ms(90),
        )
    }
}

/// Writes the misses, the late landings and the violations of `run`, if it has any.
fn write_failures(formatter: &mut fmt::Formatter<'_>, Run { seed, scenario, measurement }: &Run) -> fmt::Result {
    let misses = &measurement.misses;
    if let (Some(first), Some(last)) = (misses.first(), misses.last()) {
        let causes: BTreeMap<_, _> = misses.iter().counts_by(|miss| miss.cause).into_iter().collect();
        let regions: BTreeMap<_, _> = misses.iter().counts_by(|miss| miss.region_index).into_iter().collect();
        writeln!(
            formatter,
            "seed={seed} class={} missed={}/{} contested={} {causes:?} at={}..{} regions={regions:?} floor_ms={} :: {}",
            scenario.class,
            misses.len(),
            measurement.intent_count,
            misses.iter().filter(|miss| miss.is_contested).count(),
            first.time_us / MS,
            last.time_us / MS,
            misses[misses.len() / 2].floor_us / MS,
            scenario.description
        )?;
    }
    if measurement.late_count > 0 {
        writeln!(formatter, "seed={seed} late_count={} :: {}", measurement.late_count, scenario.description)?;
    }
    measurement.violations.iter().try_for_each(|violation| writeln!(formatter, "seed={seed} {violation}"))
}

impl fmt::Display for SweepReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.runs.iter().try_for_each(|run| write_failures(formatter, run))?;
        self.write_classes(formatter)?;
        self.write_totals(formatter)
    }
}
