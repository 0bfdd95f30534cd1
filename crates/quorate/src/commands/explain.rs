//! `quorate explain`: shows one intent's requests, votes, timeline and outcome.

use std::process::ExitCode;

use crate::reports::MergedExplanation;

use super::client_arguments::ClientArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    intent_id: String,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { client, intent_id }: Arguments) -> anyhow::Result<ExitCode> {
    quorate_api::parse_intent_id(&intent_id)?;
    let cluster = client.discover_groups().await?;
    let executors = cluster.find_executors(cluster.find_owner(&intent_id)).unwrap_or_default();
    let explanation = MergedExplanation::collect(executors, &intent_id).await;
    client.print_result(&explanation, &explanation)?;
    Ok(if explanation.is_known() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
