//! Command-line changes to a workload file.

use std::path::Path;

use anyhow::Context;
use quorate_cluster::FaultKind;
use quorate_config::Topology;

use super::Workload;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct WorkloadOverrides {
    /// Replaces the workload's seed.
    #[arg(long)]
    pub seed: Option<u64>,
    /// Replaces the topology: a built-in name or a file. Region shares and fault targets carry over by position.
    #[arg(long, value_name = "NAME_OR_FILE")]
    pub topology: Option<String>,
    /// Replaces the number of groups. They share the rate.
    #[arg(long, value_name = "N")]
    pub group_count: Option<usize>,
    /// Scales all phases so that the highest has this many intents per second.
    #[arg(long)]
    pub rate: Option<f64>,
    /// Replaces the duration, and drops the phases and faults that would start later.
    #[arg(long, value_name = "SECONDS")]
    pub duration_s: Option<f64>,
    /// Replaces the length of the warm-up.
    #[arg(long, value_name = "SECONDS")]
    pub warmup_s: Option<f64>,
}

impl WorkloadOverrides {
    pub fn apply(&self, mut workload: Workload) -> anyhow::Result<Workload> {
        workload.seed = self.seed.unwrap_or(workload.seed);
        workload.group_count = self.group_count.unwrap_or(workload.group_count);
        workload.warmup_s = self.warmup_s.unwrap_or(workload.warmup_s);
        if let Some(name_or_path) = &self.topology {
            replace_topology(&mut workload, Topology::resolve(name_or_path, Path::new("."))?);
        }
        if let Some(duration_s) = self.duration_s {
            workload.duration_s = duration_s;
            workload.phases.retain(|phase| phase.start_s < duration_s);
            workload.faults.retain(|fault| fault.at_s < duration_s);
        }
        if let Some(rate) = self.rate {
            let peak_rate = workload.get_peak_rate();
            for phase in &mut workload.phases {
                phase.rate = if peak_rate > 0.0 { rate * (phase.rate / peak_rate) } else { rate };
            }
        }
        workload.validate().context("invalid workload after the command-line overrides")?;
        Ok(workload)
    }
}

/// Renames regions and executors to those at the same index in `topology`. Another number of regions gets equal shares.
fn replace_topology(workload: &mut Workload, topology: Topology) {
    let previous = std::mem::replace(&mut workload.topology, topology);
    let topology = &workload.topology;
    let translate_name = |name: &str| {
        let region_name = previous.find_region(name).and_then(|index| topology.get_region_names().nth(index));
        let executor_name = previous.find_executor(name).and_then(|index| topology.get_executor_names().get(index));
        region_name.or(executor_name.map(String::as_str)).unwrap_or(name).to_owned()
    };
    let shares = workload.load.regions.take().filter(|_| previous.get_region_count() == topology.get_region_count());
    workload.load.regions =
        shares.map(|shares| shares.iter().map(|(name, share)| (translate_name(name), *share)).collect());
    for scheduled in &mut workload.faults {
        scheduled.fault.targets.iter_mut().for_each(|name| *name = translate_name(name));
        if let FaultKind::LinkPartition { peers } = &mut scheduled.fault.kind {
            peers.iter_mut().for_each(|name| *name = translate_name(name));
        }
    }
}
