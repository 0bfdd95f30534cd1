//! The subcommands of the `testbed` feature: the local cluster, the simulated ledger and the benchmark.

mod bench;
mod demo;
mod dev;
mod emulator;
mod example_action;
mod fault;
mod heal;
mod launch;
mod ledger;
mod ledger_receiver;
mod ledger_relay;
mod random_workload;

use std::process::ExitCode;

pub use self::example_action::ExampleKind;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Starts a local cluster, fires triggers, kills an executor midway, and prints the checked report.
    Demo(demo::Arguments),
    /// Runs a workload on a fresh local cluster, and checks every intent.
    Bench(bench::Arguments),
    /// Fires one region's share of a workload at a running cluster, and writes a history file.
    Load(quorate_bench::LoadArguments),
    /// Checks history files against the ledger's records.
    Check(quorate_bench::CheckArguments),
    /// Prints a workload with seeded, random, overlapping faults.
    RandomWorkload(random_workload::Arguments),
    /// Runs a local cluster behind a network emulator, until SIGINT or SIGTERM.
    Dev(dev::Arguments),
    /// Applies a fault to the cluster of `dev`.
    Fault(fault::Arguments),
    /// Undoes faults in the cluster of `dev`, and restarts executors that are down.
    Heal(heal::Arguments),
    /// Runs the simulated ledger.
    Ledger(ledger::Arguments),
    /// Runs a submission port of the simulated ledger on another machine.
    LedgerReceiver(ledger_receiver::Arguments),
    /// Runs a feed port of the simulated ledger on another machine.
    LedgerRelay(ledger_relay::Arguments),
    #[command(hide = true)]
    Emulator,
    #[command(hide = true)]
    Launch(launch::Arguments),
}

impl Command {
    /// Returns whether the process carries load, and so should reserve its memory and file descriptors.
    pub fn is_under_load(&self) -> bool {
        matches!(
            self,
            Self::Ledger(_) | Self::LedgerReceiver(_) | Self::Emulator | Self::Bench(_) | Self::Demo(_) | Self::Load(_)
        )
    }

    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Demo(arguments) => demo::run(arguments),
            Self::Bench(arguments) => bench::run(arguments),
            Self::Load(arguments) => quorate_bench::run_load(&arguments).map(|()| ExitCode::SUCCESS),
            Self::Check(arguments) => quorate_bench::run_check(&arguments),
            Self::RandomWorkload(arguments) => random_workload::run(arguments),
            Self::Dev(arguments) => dev::run(arguments),
            Self::Fault(arguments) => fault::run(arguments),
            Self::Heal(arguments) => heal::run(arguments),
            Self::Emulator => emulator::run(),
            Self::Launch(arguments) => launch::run(arguments),
            Self::Ledger(arguments) => ledger::run(arguments),
            Self::LedgerReceiver(arguments) => ledger_receiver::run(&arguments),
            Self::LedgerRelay(arguments) => ledger_relay::run(&arguments),
        }
    }
}
