//! Workload files: the load, the network and the faults of a run. `workloads/README.md` describes every key.

mod overrides;
mod random_faults;
#[cfg(test)]
mod tests;
mod validation;

pub use overrides::WorkloadOverrides;
pub use quorate_simulated_ledger::market::ActionKind;
pub use random_faults::generate_random_workload;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Context;
use quorate_cluster::{Groups, ScheduledFault};
use quorate_config::Topology;
use quorate_types::PartitionMap;
use serde::{Deserialize, Serialize};

/// A workload. In a file `topology` is a name or a path; after [`Workload::parse`] it is the topology itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload<T = Topology> {
    #[serde(default)]
    pub name: String,
    #[serde(default)]
    pub seed: u64,
    #[serde(default)]
    pub warmup_s: f64,
    pub duration_s: f64,
    pub topology: T,
    /// Each group has the topology's executors.
    #[serde(default = "get_default_group_count")]
    pub group_count: usize,
    #[serde(default)]
    pub load: Load,
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<ScheduledFault>,
}

fn get_default_group_count() -> usize {
    1
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Load {
    pub window_ms: u32,
    /// The share of triggers by region name. `None` gives equal shares.
    pub regions: Option<BTreeMap<String, f64>>,
    pub kinds: KindShares,
    pub account_count: u32,
    pub zipf_exponent: f64,
    pub clients_per_region: usize,
    pub input_skew_fraction: f64,
    pub retry_fraction: f64,
    pub repin_fraction: f64,
    pub redundant_fraction: f64,
    pub redundant_skew_fraction: f64,
    pub preloaded_intent_count: u64,
    pub has_caps: bool,
    pub high_priority_fraction: f64,
}

impl Default for Load {
    fn default() -> Self {
        Self {
            window_ms: 300,
            regions: None,
            kinds: KindShares { liquidation: 0.6, rebalance: 0.3, instructions: 0.1 },
            account_count: 100_000,
            zipf_exponent: 1.1,
            clients_per_region: 4,
            input_skew_fraction: 0.02,
            retry_fraction: 0.0,
            repin_fraction: 0.0,
            redundant_fraction: 0.0,
            redundant_skew_fraction: 0.0,
            preloaded_intent_count: 0,
            has_caps: false,
            high_priority_fraction: 0.0,
        }
    }
}

/// The share of each action kind. A kind that the table omits has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct KindShares {
    pub liquidation: f64,
    pub rebalance: f64,
    pub instructions: f64,
}

impl KindShares {
    /// The keys, in the order of [`ActionKind::ALL`].
    pub const NAMES: [&'static str; 3] = ["liquidation", "rebalance", "instructions"];

    /// Returns the shares in the order of [`ActionKind::ALL`].
    pub fn to_array(self) -> [f64; 3] {
        [self.liquidation, self.rebalance, self.instructions]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Phase {
    pub start_s: f64,
    /// Distinct intents per second.
    pub rate: f64,
    pub slot_burst_fraction: f64,
    pub slot_burst_ms: f64,
}

impl Default for Phase {
    fn default() -> Self {
        Self { start_s: 0.0, rate: 40_000.0, slot_burst_fraction: 0.0, slot_burst_ms: 100.0 }
    }
}

impl Workload {
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let text = quorate_config::read_text(path)?;
        Self::parse(&text, path.parent().unwrap_or(Path::new(".")))
            .with_context(|| format!("invalid workload {}", path.display()))
    }

    /// Parses and validates a workload. A topology path resolves against `base_directory`.
    pub fn parse(text: &str, base_directory: &Path) -> anyhow::Result<Self> {
        let Workload::<String> { name, seed, warmup_s, duration_s, topology, group_count, load, phases, faults } =
            quorate_config::parse_toml(text)?;
        let topology = Topology::resolve(&topology, base_directory)?;
        let workload = Self { name, seed, warmup_s, duration_s, topology, group_count, load, phases, faults };
        workload.validate()?;
        Ok(workload)
    }

    pub fn to_groups(&self) -> anyhow::Result<Groups> {
        Groups::new(&self.topology, self.group_count)
    }

    /// Returns the map of a new cluster.
    pub fn to_partition_map(&self) -> PartitionMap {
        PartitionMap::from_group_count(self.group_count)
    }

    pub fn get_region_count(&self) -> usize {
        self.topology.get_region_count()
    }

    /// Returns the share of triggers by region index.
    pub fn get_region_shares(&self) -> Vec<f64> {
        let get_share = |name| match &self.load.regions {
            Some(shares) => shares.get(name).copied().unwrap_or(0.0),
            None => 1.0 / self.get_region_count() as f64,
        };
        self.topology.get_region_names().map(get_share).collect()
    }

    pub fn has_client_link_faults(&self) -> bool {
        self.faults.iter().any(|scheduled| scheduled.fault.kind.affects_client_links())
    }

    pub fn get_peak_rate(&self) -> f64 {
        self.phases.iter().map(|phase| phase.rate).fold(0.0, f64::max)
    }

    /// Returns when `fault` is undone: after its duration, or at the end of the load.
    pub fn get_fault_end_s(&self, fault: &ScheduledFault) -> f64 {
        fault.duration_s.map_or(self.duration_s, |duration_s| self.duration_s.min(fault.at_s + duration_s))
    }
}
