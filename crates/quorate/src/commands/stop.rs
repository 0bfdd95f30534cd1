//! `quorate stop` and `quorate resume`: apply and lift the emergency stop.

use std::io::Write;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Args;
use quorate_api::proto::SetStoppedRequest;
use quorate_client::{ExecutorClient, ExecutorGroup};

use super::client_arguments::ClientArguments;
use crate::reports::{ClusterGroups, ClusterStop, StopCommand, create_command_id};

/// A majority has confirmed, but a stop is not final, or a resume has missed an executor.
const INCOMPLETE_EXIT_CODE: u8 = 3;
const RETRY_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// How long to keep calling until a majority of each group has confirmed, and how long to wait then until the stop is final.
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
    let create_group_command =
        |ExecutorGroup { name, executors }| StopCommand::new(name, executors, previous_tokens.clone(), request);
    ClusterStop(groups.into_iter().map(create_group_command).collect())
}

pub fn create_request(is_stopped: bool) -> SetStoppedRequest {
    SetStoppedRequest { is_stopped, command_id: Some(create_command_id()), ..SetStoppedRequest::default() }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_stop(Arguments { client, timeout_s }: Arguments) -> anyhow::Result<ExitCode> {
    let (options, request) = (client.load_options()?, create_request(true));
    // The search for the groups waits for a silent endpoint, and the stop of the others must not.
    for seed in ExecutorClient::list_from_options(&options)? {
        tokio::spawn(async move { seed.send_stop_request(request).await });
    }
    let (timeout, start_time, mut last_confirmations) = (Duration::from_secs(timeout_s), Instant::now(), None);
    let (command, mut report) = loop {
        let command = create_command(&client, ClusterGroups::discover_unchecked(&options).await?.groups, request);
        let report = command.apply().await;
        if report.is_effective {
            break (command, report);
        }
        if report.is_unauthorized() || start_time.elapsed() >= timeout {
            client.print_effect(&report, &report);
            return Ok(ExitCode::FAILURE);
        }
        if last_confirmations.replace(report.confirmed_by.clone()).as_ref() != Some(&report.confirmed_by) {
            client.print_progress(&format_args!("{report}\nThe calls are repeated for up to {timeout_s} s."));
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    };
    client.print_progress(&report);
    command.wait_until_final(timeout, &mut report).await;
    let verdict = match report.is_final {
        true => "final: every member has stored the stop, and nothing lands any more".to_owned(),
        false => format!(
            "NOT FINAL after {timeout_s} s: a sent transaction may still land, and a rollback of disks could undo the stop. \
             It needs the ledger's blocks, and every member or a funded record payer; see `quorate status`{}",
            String::from_iter(
                report.failures.iter().map(|failure| format!("\n{}: {}", failure.executor, failure.message))
            )
        ),
    };
    client.print_effect(&verdict, &report);
    Ok(if report.is_final { ExitCode::SUCCESS } else { INCOMPLETE_EXIT_CODE.into() })
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_resume(arguments: ClientArguments) -> anyhow::Result<ExitCode> {
    let issued_at = Instant::now();
    let cluster = ClusterGroups::discover_unchecked(&arguments.load_options()?).await?;
    let mut command = create_command(&arguments, cluster.groups, create_request(false));
    command.0.iter_mut().for_each(|group| group.issued_at = issued_at);
    let report = command.apply().await;
    arguments.print_effect(&report, &report);
    Ok(match (report.is_effective, report.failures.is_empty()) {
        (true, true) => ExitCode::SUCCESS,
        (true, false) => INCOMPLETE_EXIT_CODE.into(),
        (false, _) => ExitCode::FAILURE,
    })
}
