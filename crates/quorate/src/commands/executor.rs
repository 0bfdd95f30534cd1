//! `quorate executor`.

use std::path::PathBuf;
use std::process::ExitCode;

use jiff::Timestamp;
use quorate_config::ExecutorConfig;
use quorate_scheduling::{CpuList, set_process_cpus};
use quorate_transaction::StrategyRegistry;

use crate::first_start::format_empty_directory;

#[derive(clap::Args)]
pub struct Arguments {
    /// The executor's configuration file, as `quorate init` writes it.
    #[arg(long)]
    config: PathBuf,
    /// Leaves all threads to the scheduler. By default they are pinned to the machine's CPUs, unless a peer runs on the
    /// same machine or a CPU quota applies.
    #[arg(long, conflicts_with = "cpus")]
    no_pinning: bool,
    /// Until this time, at most an hour ahead, an empty data directory is formatted for a new cluster. It replaces the
    /// directory that `quorate init` prepares. Never renew it for a cluster that has served.
    #[arg(long, value_name = "RFC_3339_TIME")]
    first_start_before: Option<Timestamp>,
}

/// Returns whether no peer has a loopback address or this executor's own.
fn is_only_executor_on_machine(config: &ExecutorConfig) -> bool {
    let hosts = config.executors.iter().map(|member| &member.peer_address.host);
    hosts.filter(|host| host.is_loopback() || **host == config.get_own_member().peer_address.host).count() == 1
}

pub fn run(arguments: Arguments, strategies: StrategyRegistry) -> anyhow::Result<ExitCode> {
    // A supervisor's reload must not end the process, which reads its files every second anyway.
    signal_hook::flag::register(signal_hook::consts::SIGHUP, Default::default())?;
    super::reserve_resources()?;
    let config = ExecutorConfig::load(&arguments.config)?;
    quorate_migration::migrate_data_directory(&config)?;
    if let Some(deadline) = arguments.first_start_before {
        let identity = (config.get_group_key(), config.get_own_index());
        format_empty_directory(&config.data_dir, identity, deadline, Timestamp::now())?;
    }
    let cpus = CpuList::from_thread()?;
    if !arguments.no_pinning && is_only_executor_on_machine(&config) && !cpus.has_quota() {
        // It keeps the list of `--cpus`, if there is one.
        set_process_cpus(cpus)?;
    }
    let ledger = quorate_executor::connect_ledger(&config)?;
    quorate_executor::run_executor(arguments.config, config, strategies, ledger)?;
    Ok(ExitCode::SUCCESS)
}
