//! Decides whether a run pins its threads. `journal/scheduling.md` and `journal/cpu-plan.md` have the measurements.

use std::time::Duration;

use crate::load::schedule::compute_burst_rate;
use crate::load::workload::Workload;
use anyhow::Context;
use quorate_cluster::CpuPlan;
use quorate_scheduling::CpuList;

/// Above this rate per shard, the shards need the CPUs that the plan for latency gives to other processes.
const MAX_LATENCY_PLAN_SHARD_RATE: f64 = 22_000.0;
/// Above this rate per shard, the emulator's share of the plan for throughput limits a run.
const MAX_THROUGHPUT_PLAN_SHARD_RATE: f64 = 27_000.0;
/// A pinned thread cannot move away from other programs, so pinning needs a machine that is this idle.
const MIN_IDLE_FRACTION: f64 = 0.9;
const IDLE_SAMPLE_TIME: Duration = Duration::from_millis(200);

/// Returns a division of `cpus` if they are idle and suffice for `workload`.
pub fn choose_cpu_plan(workload: &Workload, slot_ms: u64, cpus: &CpuList) -> anyhow::Result<Option<CpuPlan>> {
    let burst_rate = compute_burst_rate(workload, slot_ms as i64 * 1000);
    let executor_count = workload.topology.get_executor_count();
    let candidates = [
        (CpuPlan::for_latency(cpus, executor_count), MAX_LATENCY_PLAN_SHARD_RATE),
        (CpuPlan::for_throughput(cpus, executor_count), MAX_THROUGHPUT_PLAN_SHARD_RATE),
    ];
    let plan = candidates
        .into_iter()
        .find_map(|(plan, shard_rate)| plan.filter(|plan| burst_rate <= shard_rate * plan.get_shard_count() as f64));
    Ok(if plan.is_some() && measure_idle_fraction()? >= MIN_IDLE_FRACTION { plan } else { None })
}

fn measure_idle_fraction() -> anyhow::Result<f64> {
    let (idle_before, total_before) = read_cpu_ticks()?;
    std::thread::sleep(IDLE_SAMPLE_TIME);
    let (idle_after, total_after) = read_cpu_ticks()?;
    Ok((idle_after - idle_before) / (total_after - total_before))
}

/// Returns the machine's idle ticks and all of its ticks.
fn read_cpu_ticks() -> anyhow::Result<(f64, f64)> {
    let text = std::fs::read_to_string("/proc/stat")?;
    let ticks: Vec<f64> = text.split_whitespace().skip(1).map_while(|field| field.parse().ok()).collect();
    let &[user, nice, system, idle, io_wait] = ticks.first_chunk().context("/proc/stat has no line of CPU times")?;
    Ok((idle + io_wait, user + nice + system + idle + io_wait))
}
