//! `quorate executor`.

use std::path::PathBuf;
use std::process::ExitCode;

use quorate_config::ExecutorConfig;
use quorate_transaction::StrategyRegistry;

#[derive(clap::Args)]
pub struct Arguments {
    /// The executor's configuration file, as `quorate init` writes it.
    #[arg(long)]
    config: PathBuf,
}

pub fn run(arguments: Arguments, strategies: StrategyRegistry) -> anyhow::Result<ExitCode> {
    // SIGHUP reloads the tokens. The API installs its handler last, and until then the signal would end the process.
    signal_hook::flag::register(signal_hook::consts::SIGHUP, Default::default())?;
    super::reserve_resources()?;
    let config = ExecutorConfig::load(&arguments.config)?;
    let ledger = quorate_executor::connect_ledger(&config)?;
    quorate_executor::run_executor(arguments.config, config, strategies, ledger)?;
    Ok(ExitCode::SUCCESS)
}
