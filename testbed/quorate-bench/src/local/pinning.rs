//! Decides whether a run pins its threads. `journal/scheduling.md` and `journal/cpu-plan.md` have the measurements.

use std::time::Duration;

use quorate_cluster::{CpuCounts, CpuPlan, PlannedLoad};
use quorate_scheduling::CpuList;

use super::cpu_ticks::CpuTicks;
use crate::load::schedule::compute_burst_rate;
use crate::load::workload::Workload;

/// A lighter workload gets the plan of this rate, which leaves room for recoveries.
const MIN_PLANNED_RATE: f64 = 40_000.0;
/// A pinned thread cannot move away from other programs, so pinning needs CPUs that are this idle.
const MIN_IDLE_FRACTION: f64 = 0.9;
const IDLE_SAMPLE_TIME: Duration = Duration::from_millis(200);
/// The work that follows a burst of another program, such as a build's last writes, ends within this many samples.
const MAX_IDLE_SAMPLE_COUNT: usize = 5;

/// Returns a division of `cpus` if they are idle, free of a quota, and numerous enough.
pub fn choose_cpu_plan(workload: &Workload, slot_ms: u64, cpus: &CpuList) -> anyhow::Result<Option<CpuPlan>> {
    let executor_count = workload.topology.get_executor_count();
    let load = PlannedLoad {
        executor_count,
        bot_count: workload.load.clients_per_region * workload.get_region_count(),
        // Queues absorb a part of a burst.
        rate: compute_burst_rate(workload, slot_ms as i64 * 1000)
            .midpoint(workload.get_peak_rate())
            .max(MIN_PLANNED_RATE),
    };
    let Some(counts) = CpuCounts::choose(cpus.0.len(), load).filter(|_| !cpus.has_quota()) else { return Ok(None) };
    for _ in 0..MAX_IDLE_SAMPLE_COUNT {
        if measure_idle_fraction(cpus)? >= MIN_IDLE_FRACTION {
            return Ok(Some(CpuPlan::from_counts(cpus, load, counts)));
        }
    }
    Ok(None)
}

fn measure_idle_fraction(cpus: &CpuList) -> anyhow::Result<f64> {
    let before = CpuTicks::read(cpus)?;
    std::thread::sleep(IDLE_SAMPLE_TIME);
    Ok(CpuTicks::read(cpus)?.compute_idle_fraction(&before))
}
