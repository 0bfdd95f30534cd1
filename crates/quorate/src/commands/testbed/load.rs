//! `quorate load`: fires one region's share of a workload at a running cluster.

use std::process::ExitCode;

pub use quorate_bench::LoadArguments as Arguments;

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    quorate_bench::run_load(&arguments).map(|()| ExitCode::SUCCESS)
}
