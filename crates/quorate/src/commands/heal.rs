//! `quorate heal`: undoes faults in the cluster of `quorate dev`.

use std::path::PathBuf;
use std::process::ExitCode;

use quorate_cluster::dev::{ControlRequest, send_request};

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of the running cluster.
    #[arg(long)]
    data_dir: PathBuf,
    /// Executor or region names [default: the whole cluster]
    #[arg(value_name = "TARGET")]
    targets: Vec<String>,
    /// Starts the targets from this binary from now on. Those that are running keep running.
    #[arg(long, value_name = "FILE")]
    executor_binary: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let executor_program = arguments.executor_binary.map(std::path::absolute).transpose()?;
    send_request(&arguments.data_dir, &ControlRequest::Heal { targets: arguments.targets, executor_program })?;
    Ok(ExitCode::SUCCESS)
}
