//! `quorate check`: checks history files against the ledger's records.

use std::process::ExitCode;

pub use quorate_bench::CheckArguments as Arguments;

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    quorate_bench::run_check(&arguments)
}
