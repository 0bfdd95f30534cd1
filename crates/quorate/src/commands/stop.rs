//! `quorate stop` and `quorate resume`: apply and lift the emergency stop.

use std::process::ExitCode;

use crate::reports::StopReport;

use super::client_arguments::ClientArguments;

/// A majority confirmed, but not every executor.
const INCOMPLETE_EXIT_CODE: u8 = 3;

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: ClientArguments, is_stopped: bool) -> anyhow::Result<ExitCode> {
    let report = StopReport::apply(&arguments.list_executors()?, is_stopped).await;
    arguments.print_effect(&report, &report);
    Ok(match (report.is_effective, report.failures.is_empty()) {
        (true, true) => ExitCode::SUCCESS,
        (true, false) => INCOMPLETE_EXIT_CODE.into(),
        (false, _) => ExitCode::FAILURE,
    })
}
