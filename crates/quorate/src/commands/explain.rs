//! `quorate explain`: shows one intent's requests, votes, timeline and outcome.

use std::process::ExitCode;

use anyhow::ensure;

use crate::reports::{MergedExplanation, list_id_variants};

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
    let explain = async |intent_id: &str| {
        let executors = cluster.find_executors(cluster.find_owner(intent_id)).unwrap_or_default();
        MergedExplanation::collect(executors, intent_id).await
    };
    let explanation = explain(&intent_id).await;
    if !explanation.is_known() {
        for variant in list_id_variants(&intent_id) {
            ensure!(!explain(&variant.intent_id).await.is_known(), variant.describe_mismatch(&intent_id));
        }
    }
    client.print_result(&explanation, &explanation)?;
    Ok(if explanation.is_known() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
