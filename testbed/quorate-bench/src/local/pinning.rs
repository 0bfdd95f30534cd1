//! Decides whether a run pins its threads. `journal/scheduling.md` and `journal/cpu-plan.md` have the measurements.

use std::time::Duration;

use anyhow::Context;
use quorate_cluster::{CpuCounts, CpuPlan, PlannedLoad};
use quorate_scheduling::CpuList;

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
    let (idle_before, total_before) = read_cpu_ticks(cpus)?;
    std::thread::sleep(IDLE_SAMPLE_TIME);
    let (idle_after, total_after) = read_cpu_ticks(cpus)?;
    Ok((idle_after - idle_before) / (total_after - total_before))
}

/// Returns the idle ticks and all ticks of `cpus`.
fn read_cpu_ticks(cpus: &CpuList) -> anyhow::Result<(f64, f64)> {
    let text = std::fs::read_to_string("/proc/stat")?;
    cpus.0.iter().try_fold((0.0, 0.0), |(idle_sum, total_sum), cpu| {
        let line = text.lines().find_map(|line| line.strip_prefix(&format!("cpu{cpu} "))).unwrap_or_default();
        let ticks: Vec<f64> = line.split_whitespace().map_while(|field| field.parse().ok()).collect();
        let &[user, nice, system, idle, io_wait] =
            ticks.first_chunk().with_context(|| format!("/proc/stat has no times of cpu={cpu}"))?;
        Ok((idle_sum + idle + io_wait, total_sum + user + nice + system + idle + io_wait))
    })
}
