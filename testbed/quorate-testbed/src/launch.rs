//! `quorate launch`: runs a process of a local cluster so that it dies with its supervisor.

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long)]
    parent_pid: u32,
    program: PathBuf,
    arguments: Vec<OsString>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    match quorate_cluster::launch_program(arguments.parent_pid, &arguments.program, &arguments.arguments)? {}
}
