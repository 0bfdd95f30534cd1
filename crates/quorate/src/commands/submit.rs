//! `quorate submit`: fires one intent and waits for its outcome.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use quorate_api::limits::DEFAULT_WINDOW_MS;
use quorate_api::{parse_action_json, parse_intent_json};
use quorate_client::{Intent, Priority};

use super::answer::print_answer;
use super::client_arguments::ClientArguments;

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
    example: Option<quorate_testbed::ExampleKind>,
    /// A whole body of POST /v1/intents; /dev/stdin reads standard input.
    #[arg(long, group = "source", conflicts_with_all = ["intent_id", "window_ms", "pinned_slot", "min_solana_slot", "label", "priority"])]
    file: Option<PathBuf>,
    #[arg(long, default_value_t = DEFAULT_WINDOW_MS)]
    window_ms: u32,
    /// [default: the newest slot that the fastest quorum holds]
    #[arg(long)]
    pinned_slot: Option<u64>,
    /// The pin is a block at or after this Solana slot. It excludes a named pin.
    #[arg(long)]
    min_solana_slot: Option<u64>,
    /// Up to 64 bytes of text that the outcome keeps.
    #[arg(long)]
    label: Option<String>,
    /// high, normal or low [default: normal, or the token's lower max_priority]
    #[arg(long)]
    priority: Option<Priority>,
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
        Ok(Intent {
            window_ms: self.window_ms,
            pinned_slot: self.pinned_slot,
            min_solana_slot: self.min_solana_slot,
            label: self.label.clone(),
            priority: self.priority,
            is_dry_run: self.dry_run,
            ..intent
        })
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let intent = arguments.create_intent()?;
    let client = arguments.client.connect(arguments.timeout_ms).await?;
    print_answer(&arguments.client, &client, &intent.intent_id, client.submit(&intent).await)
}
