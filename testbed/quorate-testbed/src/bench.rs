//! `quorate bench`: runs a workload on a fresh local cluster.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use quorate_bench::load::workload::{Workload, WorkloadOverrides};
use quorate_bench::{BenchOptions, run_bench};

#[derive(clap::Args)]
pub struct Arguments {
    /// The workload file.
    #[arg(long, value_name = "FILE")]
    workload: PathBuf,
    /// Writes the report as JSON.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    #[command(flatten)]
    overrides: WorkloadOverrides,
    #[command(flatten)]
    options: BenchOptions,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let workload = arguments.overrides.apply(Workload::read_file(&arguments.workload)?)?;
    if let Some(path) = &arguments.report {
        // A wrong path must fail before the run, and a failed run must not leave an earlier report.
        std::fs::write(path, "").with_context(|| format!("cannot write report={}", path.display()))?;
    }
    run_bench(&workload, &arguments.options)?.publish(arguments.report.as_deref())
}
