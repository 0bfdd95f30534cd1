//! Reports that combine the views of all executors, for the command line. `Display` gives text and `Serialize` JSON.

mod alarms;
mod cluster_export;
mod explanation;
mod export;
mod export_source;
mod groups;
mod id_variants;
mod status;
mod stop;
mod summary;

use std::fmt;
use std::io::Write;
use std::time::Duration;

pub use alarms::ClearReport;
pub use cluster_export::ClusterExport;
pub use explanation::{MergedEvent, MergedExplanation, MergedMismatch, MergedVote};
pub use export::{ExportFormat, OutcomeWriter};
pub use export_source::ExportFilter;
pub use groups::ClusterGroups;
pub use id_variants::list_id_variants;
use quorate_api::{ApiError, ErrorCode};
use serde::Serialize;
pub use status::ClusterStatus;
pub use stop::{ClusterStop, StopCommand, StopReport, create_command_id};
pub use summary::{GroupKey, OutcomeSummary};

use quorate_client::ExecutorClient;

/// It covers a TLS handshake and a call over the longest link.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// An executor confirms a stop after up to 2 s, if a peer has just become unreachable.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// An executor that gave no answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ExecutorFailure {
    pub executor: String,
    pub code: String,
    pub message: String,
}

async fn call_with_timeout<T>(
    executor: &ExecutorClient,
    timeout: Duration,
    call: impl AsyncFn(&ExecutorClient) -> Result<T, ApiError>,
) -> Result<T, ApiError> {
    let report_timeout = |_| Err(ErrorCode::Unreachable.with_message(format_args!("no answer in {timeout:?}")));
    tokio::time::timeout(timeout, call(executor)).await.unwrap_or_else(report_timeout)
}

pub async fn call_all<T>(
    executors: &[ExecutorClient],
    call: impl AsyncFn(&ExecutorClient) -> Result<T, ApiError>,
) -> (Vec<T>, Vec<ExecutorFailure>) {
    call_all_with_timeout(executors, CALL_TIMEOUT, call).await
}

/// Runs `call` on all executors at once. The timeout starts after the lookup of the host, which takes 5 s for each name
/// server that is silent.
async fn call_all_with_timeout<T>(
    executors: &[ExecutorClient],
    timeout: Duration,
    call: impl AsyncFn(&ExecutorClient) -> Result<T, ApiError>,
) -> (Vec<T>, Vec<ExecutorFailure>) {
    let (mut answers, mut failures) = (Vec::new(), Vec::new());
    let calls =
        executors.iter().map(async |executor| call_with_timeout(&executor.resolve_host().await?, timeout, &call).await);
    for (executor, result) in executors.iter().zip(futures::future::join_all(calls).await) {
        match result {
            Ok(answer) => answers.push(answer),
            Err(ApiError { code, message, .. }) => {
                failures.push(ExecutorFailure { executor: executor.get_name().into(), code: code.into(), message });
            }
        }
    }
    (answers, failures)
}

/// Returns a failure for the executors that the client's endpoints do not reach, if `failures` leaves any unexplained.
fn find_unlisted_executors(
    answered_count: usize,
    failures: &[ExecutorFailure],
    quorum_size: u32,
) -> Option<ExecutorFailure> {
    // A cluster has an odd number of executors.
    let executor_count = (2 * quorum_size as usize).saturating_sub(1);
    let listed_count = answered_count + failures.len();
    (listed_count < executor_count).then(|| ExecutorFailure {
        executor: "the others".to_owned(),
        code: ErrorCode::Unreachable.to_code().to_owned(),
        message: format!("the client's endpoints reach {listed_count} of the cluster's {executor_count} executors"),
    })
}

fn write_failures(formatter: &mut fmt::Formatter<'_>, failures: &[ExecutorFailure]) -> fmt::Result {
    let rows = failures.iter().map(|failure| format!("{}\t{}: {}", failure.executor, failure.code, failure.message));
    write_table(formatter, "NO ANSWER FROM\tERROR", rows)
}

/// Writes an empty line and aligned columns, or nothing if there is no row. Tabs separate the cells.
fn write_table(formatter: &mut fmt::Formatter<'_>, header: &str, rows: impl Iterator<Item = String>) -> fmt::Result {
    let rows: String = rows.map(|row| format!("\n{}", row.trim_end())).collect();
    if rows.is_empty() {
        return Ok(());
    }
    let mut table = tabwriter::TabWriter::new(Vec::new());
    write!(table, "{header}{rows}").map_err(|_| fmt::Error)?;
    write!(formatter, "\n\n{}", String::from_utf8_lossy(&table.into_inner().map_err(|_| fmt::Error)?))
}

fn format_optional(value: Option<impl fmt::Display>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| format!("{value}"))
}
