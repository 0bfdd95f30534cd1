//! `quorate stop` and `quorate resume`: apply and lift the emergency stop.

use std::io::Write;
use std::process::ExitCode;

use crate::reports::StopReport;

use super::client_arguments::ClientArguments;

/// A majority confirmed, but not every executor.
const INCOMPLETE_EXIT_CODE: u8 = 3;

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: ClientArguments, is_stopped: bool) -> anyhow::Result<ExitCode> {
    let executors = arguments.list_executors()?;
    // An unreadable file of previous secrets must not prevent the stop.
    let previous = arguments.list_previous_executors().inspect_err(|error| {
        _ = writeln!(std::io::stderr(), "warning: {error:#}");
    });
    let report = StopReport::apply(&executors, &previous.unwrap_or_default(), is_stopped).await;
    arguments.print_effect(&report, &report);
    Ok(match (report.is_effective, report.failures.is_empty()) {
        (true, true) => ExitCode::SUCCESS,
        (true, false) => INCOMPLETE_EXIT_CODE.into(),
        (false, _) => ExitCode::FAILURE,
    })
}
