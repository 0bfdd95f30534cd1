//! The `quorate` command line, as a library so that a binary with custom strategies can reuse it.

mod allocator;
mod commands;
mod descriptors;
mod first_start;
pub mod reports;

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use clap::{Parser, ValueEnum};
use quorate_executor::{LOG_FLUSH_TIMEOUT, LogWriter, flush_log_output, print_line, start_log_output};
use quorate_scheduling::{CpuList, is_service_thread, mark_service_thread, set_background_cpus, set_process_cpus};
use quorate_transaction::StrategyRegistry;
use tracing_subscriber::EnvFilter;

/// Redundant transaction execution with output voting.
#[derive(Parser)]
#[command(name = "quorate", version)]
struct Arguments {
    /// The format of the log on standard error. RUST_LOG sets the level.
    #[arg(long, global = true, env = "QUORATE_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
    /// Confines the process to these CPUs, as in 0-3,8, and pins its latency-critical threads to them.
    #[arg(long, global = true, value_name = "LIST")]
    cpus: Option<CpuList>,
    /// Runs background writes and copies on these CPUs instead, which other processes may share.
    #[arg(long, global = true, value_name = "LIST", requires = "cpus")]
    background_cpus: Option<CpuList>,
    #[command(subcommand)]
    command: commands::Command,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

/// Parses the process's arguments and runs the command. `quorate executor` builds with `strategies`.
pub fn run_with_strategies(strategies: StrategyRegistry) -> ExitCode {
    let arguments = Arguments::parse();
    arguments.background_cpus.into_iter().for_each(set_background_cpus);
    let placed = arguments.cpus.map_or(Ok(()), set_process_cpus).context("cannot use --cpus");
    start_log_output();
    mark_service_thread();
    // Only a custom strategy can start threads of its own.
    let has_custom_strategies =
        strategies.list_strategies().count() > StrategyRegistry::new().list_strategies().count();
    quorate_transaction::abort_on_panic_outside_strategies(move || !has_custom_strategies || is_service_thread());
    let filter = EnvFilter::builder().with_default_directive(tracing_subscriber::filter::LevelFilter::INFO.into());
    let subscriber =
        tracing_subscriber::fmt().with_env_filter(filter.from_env_lossy()).with_writer(|| LogWriter).with_ansi(false);
    match arguments.log_format {
        LogFormat::Text => subscriber.init(),
        LogFormat::Json => subscriber.json().init(),
    }
    // A supervisor waits for the exit of a server. The output of another command may wait for a pager.
    let flush_timeout = match arguments.command {
        #[cfg(feature = "testbed")]
        commands::Command::Testbed(_) => LOG_FLUSH_TIMEOUT,
        commands::Command::Executor(_) => LOG_FLUSH_TIMEOUT,
        _ => Duration::MAX,
    };
    let exit_code = placed.and_then(|()| arguments.command.run(strategies)).unwrap_or_else(|error| {
        print_line(format!("error: {error:#}"), flush_timeout);
        ExitCode::FAILURE
    });
    flush_log_output(flush_timeout);
    exit_code
}
