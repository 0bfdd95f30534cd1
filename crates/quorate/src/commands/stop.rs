//! `quorate stop` and `quorate resume`: apply and lift the emergency stop.

use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

use clap::Args;
use quorate_api::proto::SetStoppedRequest;

use super::client_arguments::ClientArguments;
use crate::reports::StopCommand;

/// A majority has confirmed, but a stop is not final, or a resume has missed an executor.
const INCOMPLETE_EXIT_CODE: u8 = 3;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// How long to wait until the stop is final.
    #[arg(long, default_value_t = 60)]
    timeout_s: u64,
}

pub fn create_command(arguments: &ClientArguments, is_stopped: bool) -> anyhow::Result<StopCommand> {
    let executors = arguments.list_executors()?;
    // An unreadable file of previous secrets must not prevent the stop.
    let previous = arguments.list_previous_executors().inspect_err(|error| {
        _ = writeln!(std::io::stderr(), "warning: {error:#}");
    });
    let request = SetStoppedRequest { is_stopped, command_id: Some(rand::random()), forces_recovery: false };
    Ok(StopCommand { executors, fallbacks: previous.unwrap_or_default(), request })
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_stop(Arguments { client, timeout_s }: Arguments) -> anyhow::Result<ExitCode> {
    let command = create_command(&client, true)?;
    let mut report = command.apply().await;
    if !report.is_effective {
        client.print_effect(&report, &report);
        return Ok(ExitCode::FAILURE);
    }
    client.print_progress(&report);
    report.is_final = command.repeat_until(Duration::from_secs(timeout_s), async |_, state| state.is_final).await;
    let verdict = match report.is_final {
        true => "final: every member has stored the stop, and nothing lands any more".to_owned(),
        false => format!(
            "NOT FINAL after {timeout_s} s: a sent transaction may still land, and a rollback of disks could undo the stop. \
             It needs the ledger's blocks, and every member or a funded record payer; see `quorate status`"
        ),
    };
    client.print_effect(&verdict, &report);
    Ok(if report.is_final { ExitCode::SUCCESS } else { INCOMPLETE_EXIT_CODE.into() })
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_resume(arguments: ClientArguments) -> anyhow::Result<ExitCode> {
    let report = create_command(&arguments, false)?.apply().await;
    arguments.print_effect(&report, &report);
    Ok(match (report.is_effective, report.failures.is_empty()) {
        (true, true) => ExitCode::SUCCESS,
        (true, false) => INCOMPLETE_EXIT_CODE.into(),
        (false, _) => ExitCode::FAILURE,
    })
}
