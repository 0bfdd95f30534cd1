//! `quorate outcomes`: exports the outcomes for bookkeeping.

use std::collections::HashSet;
use std::io::{BufWriter, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use jiff::Timestamp;
use quorate_api::proto::{StoredOutcome, StreamOutcomesRequest};

use super::client_arguments::ClientArguments;
use crate::reports::{ComparedPages, ExportFormat, ExportSource, OutcomeWriter};

const INCOMPLETE_EXIT_CODE: u8 = 3;
/// An id of `--ids` has no outcome.
const UNUSED_EXIT_CODE: u8 = 4;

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

fn read_ids(path: &Path) -> anyhow::Result<Vec<String>> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read --ids {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').lines().filter(|line| !line.is_empty()).map(str::to_owned).collect())
}

/// Returns the ids that have no outcome.
async fn export_ids(
    mut intent_ids: Vec<String>,
    source: &mut ExportSource,
    writer: &mut OutcomeWriter<impl Write>,
) -> anyhow::Result<Vec<String>> {
    let (mut outcomes, mut outside_retention_ids) = (Vec::new(), Vec::new());
    for executor in [&source.executor].into_iter().chain(&source.quorum_peers) {
        let found = executor.find_retained_outcomes(&intent_ids).await?;
        let found_ids = found.outcomes.iter().flat_map(|outcome| &outcome.intent_id);
        let explained_ids: HashSet<_> = found_ids.chain(&found.outside_retention_ids).collect();
        intent_ids.retain(|intent_id| !explained_ids.contains(intent_id));
        outcomes.extend(found.outcomes);
        outside_retention_ids.extend(found.outside_retention_ids);
    }
    source.complete_outcomes(&mut outcomes, None).await;
    outcomes.iter().try_for_each(|outcome| writer.write_outcome(outcome))?;
    let describe_gap = |intent_id| format!("{intent_id:?} has left the retention, and may have landed");
    source.gaps.extend(outside_retention_ids.iter().map(describe_gap));
    Ok(intent_ids)
}

async fn export_period(
    Arguments { since: since_ms, until: until_ms, token, .. }: Arguments,
    source: &mut ExportSource,
    writer: &mut OutcomeWriter<impl Write>,
) -> anyhow::Result<()> {
    source.check_retention(since_ms)?;
    source.check_version_1_outcomes(since_ms).await?;
    let request = StreamOutcomesRequest { cursor: None, since_ms, until_ms, token: token.clone() };
    let (mut pages, mut row_count) = (ComparedPages::new(&source.executor, &source.quorum_peers, &request), 0);
    let mut write_rows = async |source: &mut ExportSource, mut outcomes: Vec<StoredOutcome>| {
        source.complete_outcomes(&mut outcomes, token.as_deref()).await;
        row_count += outcomes.len();
        outcomes.iter().try_for_each(|outcome| writer.write_outcome(outcome))
    };
    while let Some(outcomes) = pages.read_page().await? {
        write_rows(source, outcomes).await?;
    }
    // The peers' times differ, so only the first peer that has a landing decides its period.
    let period_ms = since_ms.unwrap_or(0)..until_ms.unwrap_or(u64::MAX);
    let mut overlooked = source.find_overlooked_landings(pages.into_unlisted_keys()).await?;
    overlooked.retain(|landing| period_ms.contains(&landing.time_ms.unwrap_or(0)));
    write_rows(source, overlooked).await?;
    if let Some(token) = token.filter(|_| row_count == 0) {
        let names = &source.token_names;
        ensure!(names.contains(&token), "--token: expected one of {names:?}, got {token:?}");
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    if let (Some(since_ms), Some(until_ms)) = (arguments.since, arguments.until) {
        ensure!(since_ms < until_ms, "--since ({since_ms} ms) must precede --until ({until_ms} ms)");
    }
    let intent_ids = arguments.ids.as_deref().map(read_ids).transpose()?;
    let mut source = ExportSource::select(arguments.client.list_executors()?, arguments.executor.as_deref()).await?;
    let mut writer = OutcomeWriter::new(BufWriter::new(std::io::stdout()), arguments.format)?;
    let result = match intent_ids {
        Some(intent_ids) => export_ids(intent_ids, &mut source, &mut writer).await,
        None => export_period(arguments, &mut source, &mut writer).await.map(|()| Vec::new()),
    };
    let unused_ids = match result.and_then(|unused_ids| Ok(writer.flush().map(|()| unused_ids)?)) {
        // The reader, such as `head`, has closed the pipe.
        Err(error) if error.downcast_ref().map(std::io::Error::kind) == Some(ErrorKind::BrokenPipe) => Vec::new(),
        result => result?,
    };
    let (name, gaps) = (source.executor.get_name(), source.list_gaps());
    unused_ids.iter().for_each(|intent_id| eprintln!("{name} has no outcome of {intent_id:?}"));
    gaps.iter().for_each(|gap| eprintln!("the export from {name} is incomplete: {gap}"));
    Ok(match (gaps.is_empty(), unused_ids.is_empty()) {
        (false, _) => INCOMPLETE_EXIT_CODE.into(),
        (true, false) => UNUSED_EXIT_CODE.into(),
        (true, true) => ExitCode::SUCCESS,
    })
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
