//! `quorate stop` and `quorate resume`: apply and lift the emergency stop.

use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

use clap::Args;
use quorate_api::proto::SetStoppedRequest;
use quorate_client::{ExecutorClient, ExecutorGroup};

use super::client_arguments::ClientArguments;
use crate::reports::{ClusterGroups, ClusterStop, StopCommand};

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

pub fn create_command(
    arguments: &ClientArguments,
    groups: Vec<ExecutorGroup>,
    request: SetStoppedRequest,
) -> ClusterStop {
    // An unreadable file of previous secrets must not prevent the stop.
    let previous_tokens = arguments.load_previous_tokens().unwrap_or_else(|error| {
        _ = writeln!(std::io::stderr(), "warning: {error:#}");
        Vec::new()
    });
    let create_group_command = |ExecutorGroup { name, executors }| StopCommand {
        group: name,
        executors,
        previous_tokens: previous_tokens.clone(),
        request,
    };
    ClusterStop(groups.into_iter().map(create_group_command).collect())
}

pub fn create_request(is_stopped: bool) -> SetStoppedRequest {
    SetStoppedRequest { is_stopped, command_id: Some(rand::random()), forces_recovery: false }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_stop(Arguments { client, timeout_s }: Arguments) -> anyhow::Result<ExitCode> {
    let (options, request) = (client.load_options()?, create_request(true));
    // The search for the groups waits for a silent endpoint, and the stop of the others must not.
    for seed in ExecutorClient::list_from_options(&options)? {
        tokio::spawn(async move { seed.send_stop_request(request).await });
    }
    let command = create_command(&client, ClusterGroups::discover_unchecked(&options).await?.groups, request);
    let mut report = command.apply().await;
    if !report.is_effective {
        client.print_effect(&report, &report);
        return Ok(ExitCode::FAILURE);
    }
    client.print_progress(&report);
    report.is_final = command.wait_until_final(Duration::from_secs(timeout_s)).await;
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
    let cluster = ClusterGroups::discover_unchecked(&arguments.load_options()?).await?;
    let report = create_command(&arguments, cluster.groups, create_request(false)).apply().await;
    arguments.print_effect(&report, &report);
    Ok(match (report.is_effective, report.failures.is_empty()) {
        (true, true) => ExitCode::SUCCESS,
        (true, false) => INCOMPLETE_EXIT_CODE.into(),
        (false, _) => ExitCode::FAILURE,
    })
}
