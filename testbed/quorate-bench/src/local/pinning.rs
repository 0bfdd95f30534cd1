//! Decides whether a run pins its threads. `journal/scheduling.md` and `journal/cpu-plan.md` have the measurements.

use std::time::Duration;

use quorate_cluster::{CpuPlan, PlannedLoad};
use quorate_scheduling::CpuList;

use super::cpu_ticks::CpuTicks;
use crate::load::schedule::compute_burst_rate;
use crate::load::workload::Workload;

/// A pinned thread cannot move away from other programs, so pinning needs CPUs that are this idle.
const MIN_IDLE_FRACTION: f64 = 0.9;
const IDLE_SAMPLE_TIME: Duration = Duration::from_millis(200);
/// The work that follows a burst of another program, such as a build's last writes, ends within this many samples.
const MAX_IDLE_SAMPLE_COUNT: usize = 5;

/// Returns a division of `cpus` if they are idle, free of a quota, and numerous enough. Several groups share all CPUs.
pub fn choose_cpu_plan(workload: &Workload, slot_ms: u64, cpus: &CpuList) -> anyhow::Result<Option<CpuPlan>> {
    if workload.group_count > 1 {
        return Ok(None);
    }
    let load = PlannedLoad {
        topology: &workload.topology,
        region_shares: &workload.get_region_shares(),
        bot_count: workload.load.clients_per_region * workload.get_region_count(),
        rate: workload.get_peak_rate(),
        burst_rate: compute_burst_rate(workload, slot_ms as i64 * 1000),
        has_faults: !workload.faults.is_empty(),
        relays_bots: workload.has_client_link_faults(),
        has_batch_signer: quorate_transaction::check_batch_signer().is_ok(),
    };
    let Some(plan) = CpuPlan::choose(cpus, load).filter(|_| !cpus.has_quota()) else { return Ok(None) };
    for _ in 0..MAX_IDLE_SAMPLE_COUNT {
        if measure_idle_fraction(cpus)? >= MIN_IDLE_FRACTION {
            return Ok(Some(plan));
        }
    }
    Ok(None)
}

fn measure_idle_fraction(cpus: &CpuList) -> anyhow::Result<f64> {
    let before = CpuTicks::read(cpus)?;
    std::thread::sleep(IDLE_SAMPLE_TIME);
    Ok(CpuTicks::read(cpus)?.compute_idle_fraction(&before))
}
