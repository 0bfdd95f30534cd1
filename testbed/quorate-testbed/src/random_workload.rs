//! `quorate random-workload`: prints a workload with seeded random faults.

use std::process::ExitCode;

use anstream::print;
use quorate_bench::load::workload::generate_random_workload;

#[derive(clap::Args)]
pub struct Arguments {
    /// Fixes the faults, and becomes the workload's seed.
    #[arg(long, default_value_t = 1)]
    seed: u32,
    /// A built-in topology's name, or a topology file.
    #[arg(long, value_name = "NAME_OR_FILE", default_value = "global")]
    topology: String,
    /// Intents per second.
    #[arg(long, default_value_t = 40_000.0)]
    rate: f64,
    /// The length of the run.
    #[arg(long, value_name = "SECONDS", default_value_t = 1800.0)]
    duration_s: f64,
}

pub fn run(Arguments { seed, topology, rate, duration_s }: Arguments) -> anyhow::Result<ExitCode> {
    print!("{}", generate_random_workload(seed.into(), &topology, rate, duration_s)?);
    Ok(ExitCode::SUCCESS)
}
