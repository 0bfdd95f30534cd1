//! `quorate outcomes`: exports one executor's outcomes for bookkeeping.

use std::collections::HashMap;
use std::io::{BufWriter, ErrorKind};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use jiff::Timestamp;
use quorate_api::proto::{ExecutorStatus, StoredOutcome, StreamOutcomesRequest};
use quorate_client::ExecutorClient;

use super::client_arguments::ClientArguments;
use crate::reports::{ExportFormat, OutcomeWriter};

/// The executor may lack recent outcomes.
const STALE_EXIT_CODE: u8 = 3;
const MAX_LAG_SLOTS: u64 = 8;
/// An id of `--ids` has no outcome.
const MISSING_EXIT_CODE: u8 = 4;
/// An executor sends a page at least every 5 s, and a subscription resumes after a restart.
const PAGE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// Only outcomes from this time on: 2027-01-08 (midnight UTC), 2027-01-08T09:30:00-05:00, or Unix milliseconds.
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    since: Option<u64>,
    /// Only outcomes before this time.
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    until: Option<u64>,
    /// Only outcomes of the API token with this name.
    #[arg(long, value_name = "NAME")]
    token: Option<String>,
    /// Only these intent ids, one per line. Their rows have the id, and ids without an outcome are reported.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["since", "until", "token"])]
    ids: Option<PathBuf>,
    #[arg(long, value_enum, default_value = "json", conflicts_with = "json")]
    format: ExportFormat,
    /// The executor to read. Use the same one for adjacent periods [default: the first that is up to date]
    #[arg(long, value_name = "NAME")]
    executor: Option<String>,
}

fn parse_time_ms(text: &str) -> anyhow::Result<u64> {
    if let Ok(time_ms) = text.parse() {
        ensure!(
            time_ms == 0 || time_ms >= quorate_api::limits::MIN_TRIGGERED_AT_MS,
            "expected Unix time in milliseconds"
        );
        return Ok(time_ms);
    }
    let time: Timestamp = if text.contains(':') { text.parse()? } else { format!("{text}T00:00Z").parse()? };
    Ok(time.as_millisecond().max(0) as u64)
}

/// Returns why the executor may lack outcomes that its peers have.
fn find_staleness(status: &ExecutorStatus) -> Option<String> {
    let reached_count = 1 + status.peers.iter().filter(|peer| peer.health != "unreachable").count();
    let lag_slots = status.ledger.as_ref().map_or(0, |ledger| ledger.follower_lag_slots);
    if reached_count < status.quorum_size as usize {
        Some(format!("it reaches {reached_count} executors, and the quorum is {}", status.quorum_size))
    } else {
        (lag_slots > MAX_LAG_SLOTS).then(|| format!("it is {lag_slots} blocks behind the ledger"))
    }
}

/// Returns the first executor that is up to date, or else the first that is ready and why it is stale.
async fn select_executor(arguments: &Arguments) -> anyhow::Result<(ExecutorClient, Option<String>)> {
    let mut executors = arguments.client.list_executors()?;
    if let Some(name) = &arguments.executor {
        executors.retain(|executor| executor.get_name() == name);
        ensure!(!executors.is_empty(), "--executor {name:?} is not in the cluster");
    }
    let (mut stale, mut failures) = (None, Vec::new());
    for executor in executors {
        match executor.get_status().await {
            Ok(status) if status.is_ready => match find_staleness(&status) {
                None => return Ok((executor, None)),
                cause => _ = stale.get_or_insert((executor, cause)),
            },
            Ok(_) => failures.push(format!("{}: recovering", executor.get_name())),
            Err(error) => failures.push(format!("{}: {error}", executor.get_name())),
        }
    }
    stale.with_context(|| format!("no executor serves its outcomes:\n{}", failures.join("\n")))
}

fn read_ids(path: &Path) -> anyhow::Result<Vec<String>> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read --ids {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').lines().filter(|line| !line.is_empty()).map(str::to_owned).collect())
}

fn is_incomplete(outcome: &StoredOutcome) -> bool {
    let lacks_fee = outcome.signature.is_some() && outcome.fee_lamports.is_none();
    outcome.time_ms.is_some() && (outcome.token.is_none() || lacks_fee)
}

/// An executor that did not get a request lacks its token, and one that did not build it may lack its fee. Fills those in
/// from `peers`, and removes each peer that fails.
async fn complete_outcomes(outcomes: &mut [StoredOutcome], peers: &mut Vec<ExecutorClient>) {
    for peer in peers.clone() {
        let mut incomplete: HashMap<_, _> = outcomes
            .iter_mut()
            .filter(|outcome| is_incomplete(outcome))
            .map(|outcome| (outcome.intent_key.clone(), outcome))
            .collect();
        if incomplete.is_empty() {
            return;
        }
        let Ok(found) = peer.find_outcomes_by_key(&incomplete.keys().cloned().collect::<Vec<_>>()).await else {
            peers.retain(|other| other.get_name() != peer.get_name());
            continue;
        };
        for complete in found.into_iter().filter(|outcome| outcome.token.is_some() && !is_incomplete(outcome)) {
            if let Some(outcome) = incomplete.remove(&complete.intent_key) {
                *outcome = StoredOutcome { time_ms: outcome.time_ms, intent_id: outcome.intent_id.take(), ..complete };
            }
        }
    }
}

/// Returns the ids of `--ids` that have no outcome.
async fn export_outcomes(
    arguments: Arguments,
    executor: &ExecutorClient,
    mut write_outcome: impl FnMut(&StoredOutcome) -> std::io::Result<()>,
) -> anyhow::Result<Vec<String>> {
    let mut peers = arguments.client.list_executors()?;
    peers.retain(|peer| peer.get_name() != executor.get_name());
    if let Some(path) = &arguments.ids {
        let mut intent_ids = read_ids(path)?;
        let mut outcomes = executor.find_outcomes(&intent_ids).await?;
        complete_outcomes(&mut outcomes, &mut peers).await;
        outcomes.iter().try_for_each(write_outcome)?;
        let mut found_ids = outcomes.iter().flat_map(|outcome| &outcome.intent_id).peekable();
        intent_ids.retain(|intent_id| found_ids.next_if_eq(&intent_id).is_none());
        return Ok(intent_ids);
    }
    let Arguments { since: since_ms, until: until_ms, token, .. } = arguments;
    let mut subscription = executor.subscribe_matching_outcomes(StreamOutcomesRequest {
        cursor: None,
        since_ms,
        until_ms,
        token: token.clone(),
    });
    let mut end_position = None;
    loop {
        let page = tokio::time::timeout(PAGE_TIMEOUT, subscription.read_page()).await;
        let mut page =
            page.with_context(|| format!("the export is incomplete: {} sent no page", executor.get_name()))??;
        complete_outcomes(&mut page.outcomes, &mut peers).await;
        page.outcomes.retain(|outcome| token.is_none() || outcome.token.is_none() || outcome.token == token);
        page.outcomes.iter().try_for_each(&mut write_outcome)?;
        if page.position >= *end_position.get_or_insert(page.end_position) {
            return Ok(Vec::new());
        }
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    if let (Some(since_ms), Some(until_ms)) = (arguments.since, arguments.until) {
        ensure!(since_ms < until_ms, "--since ({since_ms} ms) must precede --until ({until_ms} ms)");
    }
    let (executor, staleness) = select_executor(&arguments).await?;
    let mut writer = OutcomeWriter::new(BufWriter::new(std::io::stdout()), arguments.format)?;
    let result = export_outcomes(arguments, &executor, |outcome| writer.write_outcome(outcome)).await;
    let missing_ids = match result.and_then(|missing_ids| Ok(writer.flush().map(|()| missing_ids)?)) {
        // The reader, such as `head`, has had enough.
        Err(error) if error.downcast_ref().map(std::io::Error::kind) == Some(ErrorKind::BrokenPipe) => Vec::new(),
        result => result?,
    };
    missing_ids.iter().for_each(|intent_id| eprintln!("{} has no outcome of {intent_id:?}", executor.get_name()));
    if let Some(cause) = staleness {
        eprintln!("{} may lack recent outcomes: {cause}", executor.get_name());
        return Ok(STALE_EXIT_CODE.into());
    }
    Ok(if missing_ids.is_empty() { ExitCode::SUCCESS } else { MISSING_EXIT_CODE.into() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_needs_an_unambiguous_form() {
        for text in ["2027-01-08", "2027-01-07T19:00:00-05:00", "2027-01-08T00:00Z", "1799366400000"] {
            assert_eq!(parse_time_ms(text).unwrap(), 1_799_366_400_000, "text={text}");
        }
        for text in ["2027-01-08T09:30:00", "1799366400", "20270108", "yesterday"] {
            assert!(parse_time_ms(text).is_err(), "text={text}");
        }
    }
}
