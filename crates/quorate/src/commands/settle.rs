//! `quorate settle`: gets the outcome of an id that may or may not have been submitted.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{bail, ensure};
use quorate_api::ErrorCode;
use quorate_api::limits::DEFAULT_WAIT_MS;
use quorate_client::{Client, ClientError};

use super::answer::print_answer;
use super::client_arguments::ClientArguments;
use crate::reports::list_id_variants;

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
    check_variants(&arguments.client, &client, &arguments.intent_id).await?;
    print_answer(&arguments.client, &client, &arguments.intent_id, client.settle(&arguments.intent_id).await)
}

/// Fails if `intent_id` is unknown and stands for a known id, because its refusal would be taken for that id's.
async fn check_variants(arguments: &ClientArguments, client: &Client, intent_id: &str) -> anyhow::Result<()> {
    for variant in list_id_variants(intent_id) {
        match find_use(client, &variant.intent_id).await? {
            Some(true) => {
                ensure!(find_use(client, intent_id).await? == Some(true), variant.describe_mismatch(intent_id));
                break;
            }
            Some(false) => {}
            None => arguments.print_progress(&format_args!("settling {intent_id:?}, and not {:?}", variant.intent_id)),
        }
    }
    Ok(())
}

/// Returns whether `intent_id` is or may be in use, or `None` if the token cannot read it.
async fn find_use(client: &Client, intent_id: &str) -> anyhow::Result<Option<bool>> {
    match client.get_intent(intent_id, Duration::from_millis(DEFAULT_WAIT_MS.into())).await {
        Ok(_) => Ok(Some(true)),
        Err(ClientError::Rejected(error)) if error.has_code(ErrorCode::OutsideRetention) => Ok(Some(true)),
        Err(ClientError::Rejected(error)) if error.has_code(ErrorCode::MissingScope) => Ok(None),
        Err(ClientError::Rejected(error)) if matches!(error.http_status, 400 | 404) => Ok(Some(false)),
        Err(error) => bail!("cannot read the id {intent_id:?}: {error}"),
    }
}
