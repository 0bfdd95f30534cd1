//! Random workloads with one or two gray faults, and an oracle that decides which misses were avoidable.

mod measurement;
mod oracle;
mod report;
mod scenario;
mod ties;

use itertools::Itertools;
use rayon::prelude::*;

use self::measurement::{Measurement, measure_scenario};
pub use self::report::SweepReport;
use self::scenario::GrayScenario;
use crate::MS;

#[derive(Default, clap::Args)]
pub struct SweepSettings {
    #[arg(long, default_value_t = 0)]
    pub first_seed: u64,
    #[arg(long, default_value_t = 300)]
    pub seed_count: u64,
    /// Limits the rates. An intent takes about 0.2 ms to simulate.
    #[arg(long, default_value_t = 40_000.0)]
    pub max_rate: f64,
    /// Makes two bots fire this share of the intents in every scenario.
    #[arg(long)]
    pub redundant_fraction: Option<f64>,
    /// Skips the scenarios whose faults hit anything else.
    #[arg(long, value_parser = ["one", "two", "region", "ledger"])]
    pub class: Option<String>,
    /// Runs these seeds instead of the range.
    #[arg(long, value_delimiter = ',')]
    pub seeds: Vec<u64>,
    /// Prints the steps of each scenario's avoidable miss at this quantile of time, in percent.
    #[arg(long, value_parser = clap::value_parser!(u8).range(..=100))]
    pub trace: Option<u8>,
    /// Selects the traced miss among those whose cause contains this text.
    #[arg(long, default_value = "")]
    pub cause: String,
}

struct Run {
    seed: u64,
    scenario: GrayScenario,
    measurement: Measurement,
}

pub fn run_sweep(settings: &SweepSettings) -> SweepReport {
    let range = settings.first_seed..settings.first_seed + settings.seed_count;
    let seeds = if settings.seeds.is_empty() { range.collect() } else { settings.seeds.clone() };
    let run_seed = |&seed: &u64| {
        let mut scenario = GrayScenario::generate(seed, settings.max_rate);
        let load = &mut scenario.workload.load;
        load.redundant_fraction = settings.redundant_fraction.unwrap_or(load.redundant_fraction);
        let is_selected = settings.class.as_ref().is_none_or(|class| class == scenario.class);
        is_selected.then(|| Run { seed, measurement: measure_scenario(&scenario, None), scenario })
    };
    let runs: Vec<Run> = seeds.par_iter().with_max_len(1).filter_map(run_seed).collect();
    if let Some(percent) = settings.trace {
        runs.iter().for_each(|run| trace_miss(run, &settings.cause, percent.into()));
    }
    SweepReport { runs }
}

/// Runs the scenario again, and prints the steps of one miss.
fn trace_miss(Run { seed, scenario, measurement }: &Run, cause: &str, percent: usize) {
    let misses = measurement.misses.iter().filter(|miss| miss.cause.contains(cause)).collect_vec();
    let Some(miss) = misses.get(misses.len().saturating_sub(1) * percent / 100) else { return };
    let (topology, executors) = (&scenario.workload.topology, scenario.workload.topology.get_all_executors());
    let list_delays_ms =
        |sender| executors.iter().map(|receiver| topology.get_peer_delay_ms(sender, receiver)).collect_vec();
    println!("seed={seed} delays_ms={:?}", executors.iter().map(list_delays_ms).collect_vec());
    println!(
        "trigger_ms={} at={} region={} floor_ms={} cause={}",
        (measurement.origin_us + miss.time_us) as f64 / 1e3,
        miss.time_us / MS,
        miss.region_index,
        miss.floor_us / MS,
        miss.cause
    );
    measure_scenario(scenario, Some(miss.key));
}
