//! `quorate submit`: fires one intent and waits for its outcome.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use quorate_api::limits::DEFAULT_WINDOW_MS;
use quorate_api::{list_names, parse_action_json, parse_intent_json};
use quorate_client::{Client, ClientError, ClientOptions, Intent, IntentStatus, format_signature};

use super::client_arguments::ClientArguments;

const REFUSED_EXIT_CODE: u8 = 3;
const PENDING_EXIT_CODE: u8 = 4;
const CONFLICT_EXIT_CODE: u8 = 5;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("source").required(true)))]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    #[arg(required_unless_present = "file")]
    intent_id: Option<String>,
    /// The "action" object of POST /v1/intents.
    #[arg(long, value_name = "JSON", group = "source")]
    action: Option<String>,
    /// An action on an account of the simulated ledger.
    #[cfg(feature = "testbed")]
    #[arg(long, value_name = "KIND", group = "source")]
    example: Option<super::testbed::ExampleKind>,
    /// A whole body of POST /v1/intents; /dev/stdin reads standard input.
    #[arg(long, group = "source", conflicts_with_all = ["intent_id", "window_ms", "pinned_slot"])]
    file: Option<PathBuf>,
    #[arg(long, default_value_t = DEFAULT_WINDOW_MS)]
    window_ms: u32,
    /// [default: the newest slot that the fastest quorum holds]
    #[arg(long)]
    pinned_slot: Option<u64>,
    /// Executors vote and never send. The id stays unused.
    #[arg(long)]
    dry_run: bool,
    /// How long to wait for a ready executor, and then for a final answer.
    #[arg(long, default_value_t = 30_000)]
    timeout_ms: u32,
}

impl Arguments {
    fn create_intent(&self) -> anyhow::Result<Intent> {
        if let Some(path) = &self.file {
            let text = quorate_config::read_text(path)?;
            let intent = parse_intent_json(text.as_bytes()).with_context(|| path.display().to_string())?;
            return Ok(Intent { is_dry_run: intent.is_dry_run || self.dry_run, ..intent });
        }
        let action = match &self.action {
            Some(json) => parse_action_json(json.as_bytes())?,
            #[cfg(feature = "testbed")]
            None => self.example.expect("clap requires a source").generate_action(),
            #[cfg(not(feature = "testbed"))]
            None => unreachable!("clap requires a source"),
        };
        let intent = Intent::new(self.intent_id.clone().expect("clap requires it without --file"), action);
        Ok(Intent { window_ms: self.window_ms, pinned_slot: self.pinned_slot, is_dry_run: self.dry_run, ..intent })
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let intent = arguments.create_intent()?;
    let timeout = Duration::from_millis(arguments.timeout_ms.into());
    arguments.client.wait_for_dev_cluster(timeout);
    let client = Client::connect(ClientOptions { timeout, ..arguments.client.load_options()? }).await?;
    let status = match client.submit(&intent).await {
        Ok(answer) => answer.status,
        Err(ClientError::InDoubt { reason }) => IntentStatus::Pending { reason: reason.into() },
        Err(error) => return Err(error.into()),
    };
    let names = client.get_executor_names();
    let (text, exit_code) = match &status {
        IntentStatus::Submitted { signature, slot, voters, is_conflict, execution_error, .. } => {
            let failure = execution_error.as_ref().map_or_else(String::new, |error| format!(", and failed: {error}"));
            let (signature, voters) = (format_signature(signature), list_names(*voters, names).join(", "));
            let (conflict, exit_code) = match is_conflict {
                true => ("\nconflict: another action ran under this id", CONFLICT_EXIT_CODE),
                false => ("", 0),
            };
            (
                format!("submitted in slot {slot}{failure}\nsignature: {signature}\nvoters: {voters}{conflict}"),
                exit_code,
            )
        }
        IntentStatus::Certified { pinned_slot, voters, simulation } => {
            let simulation = simulation.as_ref().map_or_else(String::new, |simulation| {
                let result = simulation.execution_error.as_deref().unwrap_or("success");
                let logs: String = simulation.logs.iter().map(|line| format!("\n  {}", line.escape_debug())).collect();
                format!("\nsimulation: {result}, {} compute units{logs}", simulation.compute_units)
            });
            let voters = list_names(*voters, names).join(", ");
            (format!("certified at pinned slot {pinned_slot}, and not sent\nvoters: {voters}{simulation}"), 0)
        }
        IntentStatus::Refused { reason, detail: Some(detail) } => {
            (format!("refused: {reason}: {detail}"), REFUSED_EXIT_CODE)
        }
        IntentStatus::Refused { reason, detail: None } => (format!("refused: {reason}"), REFUSED_EXIT_CODE),
        IntentStatus::Pending { reason } => {
            (format!("pending: {reason}\nThe intent may have landed. Submit the same id again."), PENDING_EXIT_CODE)
        }
    };
    arguments.client.print_result(&text, &status.to_json(&intent.intent_id, names))?;
    Ok(exit_code.into())
}
