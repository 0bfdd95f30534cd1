//! `quorate heal`: undoes faults in the cluster of `quorate dev`.

use std::path::PathBuf;
use std::process::ExitCode;

use anstream::println;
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
    let names =
        if arguments.targets.is_empty() { "the whole cluster".to_owned() } else { arguments.targets.join(", ") };
    send_request(&arguments.data_dir, &ControlRequest::Heal { targets: arguments.targets, executor_program })?;
    println!("Healed {names}. Executors that were down are restarting; `quorate status` shows when they are active.");
    Ok(ExitCode::SUCCESS)
}
