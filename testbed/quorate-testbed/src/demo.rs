//! `quorate demo`: a short checked run in which an executor is killed.

use std::process::ExitCode;

use quorate_bench::{BenchOptions, create_demo_workload, run_bench};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: BenchOptions,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    eprintln!("Bots in three emulated regions fire triggers at five executors. One executor is killed midway.");
    run_bench(&create_demo_workload()?, &arguments.options)?.publish(None)
}
