//! `quorate clear-alarms`: acknowledges the alarms of all executors.

use std::process::ExitCode;

use super::client_arguments::ClientArguments;
use crate::reports::ClearReport;

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: ClientArguments) -> anyhow::Result<ExitCode> {
    let report = ClearReport::apply(&arguments.discover_groups().await?).await;
    arguments.print_effect(&report, &report);
    Ok(if report.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
