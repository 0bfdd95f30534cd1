//! `quorate settle`: gets the outcome of an id that may or may not have been submitted.

use std::process::ExitCode;

use super::answer::print_answer;
use super::client_arguments::ClientArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    intent_id: String,
    /// How long to wait for a ready executor, and then for a final answer.
    #[arg(long, default_value_t = 30_000)]
    timeout_ms: u32,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let client = arguments.client.connect(arguments.timeout_ms).await?;
    print_answer(&arguments.client, &client, &arguments.intent_id, client.settle(&arguments.intent_id).await)
}
