//! `quorate status`: shows the health of a cluster.

use std::process::ExitCode;

use crate::reports::ClusterStatus;

use super::client_arguments::ClientArguments;

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: ClientArguments) -> anyhow::Result<ExitCode> {
    let status = ClusterStatus::collect(&arguments.discover_groups().await?).await;
    arguments.print_result(&status, &status)?;
    Ok(if status.is_serving { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
