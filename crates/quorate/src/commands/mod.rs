//! One module per subcommand.

mod answer;
mod apply;
mod authority;
mod clear_alarms;
mod client_arguments;
mod cluster_arguments;
mod cluster_snapshot;
mod distribution;
mod document_target;
mod executor;
mod explain;
mod fee_payer;
mod init;
mod key_source;
mod migrate;
mod move_checks;
mod outcomes;
mod output;
mod recover;
mod replace;
mod report;
mod settle;
mod status;
mod stop;
mod submit;
mod temporary_signer;
mod token;
mod upgrade;

use std::process::ExitCode;

use quorate_transaction::StrategyRegistry;

#[derive(clap::Subcommand)]
pub enum Command {
    #[cfg(feature = "testbed")]
    #[command(flatten)]
    Testbed(quorate_testbed::Command),
    /// Fires an intent and waits for its outcome. Exits with 3 if it is refused, 4 if it is pending, 5 if another
    /// action ran under its id, and 6 if the transaction landed and failed.
    Submit(submit::Arguments),
    /// Waits for the outcome of an id without starting it, and refuses an unused id for good. Exits as `submit` does.
    Settle(settle::Arguments),
    /// Shows the cluster's health, its problems and each executor's view. Exits with 0 only if a new intent would land.
    Status(client_arguments::ClientArguments),
    /// Shows one intent's requests, votes, timeline and outcome, from all reachable executors.
    Explain(explain::Arguments),
    /// Prints the address of the key that executors derive for one intent id, and sign with if the action names it.
    TemporarySigner(temporary_signer::Arguments),
    /// Exports outcomes as JSON lines or CSV. Exits with 3 if the export may be incomplete, and with 4 if an id of
    /// --ids has no outcome.
    Outcomes(outcomes::Arguments),
    /// Sums the outcomes of a period by token, strategy or label. Exits with 3 if the sums may be incomplete.
    Report(report::Arguments),
    /// Applies the emergency stop on all executors, and waits until nothing can land. Exits with 3 if that takes too long.
    Stop(stop::Arguments),
    /// Lifts the emergency stop on all executors. Exits with 3 if only a majority confirmed.
    Resume(client_arguments::ClientArguments),
    /// Starts the reachable executors, stopped, although no member with every refusal is left. It can lose refusals.
    Recover(recover::Arguments),
    /// Clears the alarms of all executors. Exits with 1 unless all confirmed.
    ClearAlarms(client_arguments::ClientArguments),
    /// Creates a deployment's configuration, keys and data directories.
    Init(init::Arguments),
    /// Puts the limits, tokens and addresses of the cluster directory's cluster.toml in force. Exits with 3 if a quorum
    /// may still lack them.
    Apply(apply::Arguments),
    /// Converts the cluster directory of a release before 0.5.0. Repeat it after an interruption.
    Migrate(migrate::Arguments),
    /// Completes a rolling upgrade.
    Upgrade(upgrade::Arguments),
    /// Adds, revokes and lists API tokens.
    Token(token::Arguments),
    /// Adds, promotes, retires and lists fee payers.
    FeePayer(fee_payer::Arguments),
    /// Adds, retires and lists the keys that sign beside the fee payer.
    Authority(authority::Arguments),
    /// Moves an executor to another machine, with new keys.
    Replace(replace::Arguments),
    /// Runs one executor.
    Executor(executor::Arguments),
}

impl Command {
    pub fn run(self, strategies: StrategyRegistry) -> anyhow::Result<ExitCode> {
        match self {
            #[cfg(feature = "testbed")]
            Self::Testbed(command) => {
                if command.is_under_load() {
                    reserve_resources()?;
                }
                command.run()
            }
            Self::Submit(arguments) => submit::run(arguments),
            Self::Settle(arguments) => settle::run(arguments),
            Self::Status(arguments) => status::run(arguments),
            Self::Explain(arguments) => explain::run(arguments),
            Self::Outcomes(arguments) => outcomes::run(arguments),
            Self::Report(arguments) => report::run(arguments),
            Self::Stop(arguments) => stop::run_stop(arguments),
            Self::Resume(arguments) => stop::run_resume(arguments),
            Self::Recover(arguments) => recover::run(arguments),
            Self::ClearAlarms(arguments) => clear_alarms::run(arguments),
            Self::Init(arguments) => init::run(arguments),
            Self::Apply(arguments) => apply::run(arguments),
            Self::Migrate(arguments) => migrate::run(arguments),
            Self::Upgrade(arguments) => upgrade::run(arguments),
            Self::Token(arguments) => token::run(arguments),
            Self::FeePayer(arguments) => fee_payer::run(arguments),
            Self::Authority(arguments) => authority::run(arguments),
            Self::TemporarySigner(arguments) => temporary_signer::run(arguments),
            Self::Replace(arguments) => replace::run(arguments),
            Self::Executor(arguments) => executor::run(arguments, strategies),
        }
    }
}

/// Reserves the file descriptors and the memory that a process under load would otherwise wait for.
fn reserve_resources() -> anyhow::Result<()> {
    crate::descriptors::reserve_descriptors()?;
    crate::allocator::prefault_heap()
}
