//! `quorate temporary-signer`: prints the address of an intent's temporary signer.

use std::process::ExitCode;

use anyhow::Context;

use super::client_arguments::ClientArguments;
use crate::reports::ClusterGroups;

/// They reach at least three groups.
const MAX_CALL_COUNT: usize = 15;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    intent_id: String,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { client, intent_id }: Arguments) -> anyhow::Result<ExitCode> {
    // All groups have the same secret.
    let cluster = ClusterGroups::discover_unchecked(&client.load_options()?).await?;
    let executors = cluster.groups.iter().flat_map(|group| &group.executors).take(MAX_CALL_COUNT);
    let calls = executors.map(|executor| Box::pin(executor.get_temporary_signer(&intent_id)));
    let (address, _) = futures::future::select_ok(calls).await.context("no executor gave the address")?;
    client.print_result(&address, &serde_json::json!({"intent_id": intent_id, "address": address.to_string()}))?;
    Ok(ExitCode::SUCCESS)
}
