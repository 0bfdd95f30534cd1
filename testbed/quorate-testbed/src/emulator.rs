//! `quorate emulator`: the network emulator of a local cluster, controlled through standard input and output.

use std::process::ExitCode;

pub fn run() -> anyhow::Result<ExitCode> {
    quorate_cluster::emulator::serve_control(std::io::stdin().lock(), std::io::stdout().lock())?;
    Ok(ExitCode::SUCCESS)
}
