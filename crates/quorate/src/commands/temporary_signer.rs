//! `quorate temporary-signer`: prints the address of an intent's temporary signer.

use std::process::ExitCode;

use anyhow::Context;

use super::client_arguments::ClientArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    intent_id: String,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { client, intent_id }: Arguments) -> anyhow::Result<ExitCode> {
    let executors = client.list_executors()?;
    anyhow::ensure!(!executors.is_empty(), "the client configuration has no endpoint");
    let calls = executors.iter().map(|executor| Box::pin(executor.get_temporary_signer(&intent_id)));
    let (address, _) = futures::future::select_ok(calls).await.context("no executor gave the address")?;
    client.print_result(&address, &serde_json::json!({"intent_id": intent_id, "address": address.to_string()}))?;
    Ok(ExitCode::SUCCESS)
}
