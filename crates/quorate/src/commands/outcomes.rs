//! `quorate outcomes`: exports the outcomes for bookkeeping.

use std::collections::HashSet;
use std::io::{BufWriter, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use jiff::Timestamp;
use quorate_api::limits::{MAX_OUTCOME_PAGE_LENGTH, MIN_TRIGGERED_AT_MS};
use quorate_api::parse_intent_id;
use quorate_api::proto::StreamOutcomesRequest;
use quorate_types::IntentKey;

use super::client_arguments::ClientArguments;
use crate::reports::{ComparedPages, ExportFormat, ExportSource, OutcomeWriter, check_unlisted_outcomes};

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
    /// The executor whose order the rows have. It must be up to date [default: the first that is up to date]
    #[arg(long, value_name = "NAME")]
    executor: Option<String>,
}

fn parse_time_ms(text: &str) -> anyhow::Result<u64> {
    if let Ok(time_ms) = text.parse() {
        // Seconds are a thousand times smaller than the present, and microseconds a thousand times larger.
        let is_plausible = (MIN_TRIGGERED_AT_MS..MIN_TRIGGERED_AT_MS * 100).contains(&time_ms);
        ensure!(time_ms == 0 || is_plausible, "expected Unix time in milliseconds");
        return Ok(time_ms);
    }
    let time: Timestamp = if text.contains(':') { text.parse()? } else { format!("{text}T00:00Z").parse()? };
    Ok(time.as_millisecond().max(0) as u64)
}

fn read_ids(path: &Path) -> anyhow::Result<Vec<String>> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read --ids {}", path.display()))?;
    parse_ids(&text).with_context(|| format!("--ids {}", path.display()))
}

/// Returns each id once. Files that were concatenated may have a byte order mark on any line.
fn parse_ids(text: &str) -> anyhow::Result<Vec<String>> {
    let (mut intent_ids, mut seen_ids) = (Vec::new(), HashSet::new());
    for (line_number, line) in (1..).zip(text.lines()) {
        let intent_id = line.trim_start_matches('\u{feff}');
        if !intent_id.trim().is_empty() && seen_ids.insert(intent_id) {
            parse_intent_id(intent_id).with_context(|| format!("line {line_number}"))?;
            intent_ids.push(intent_id.to_owned());
        }
    }
    Ok(intent_ids)
}

/// Returns the ids that have no outcome.
async fn export_ids(
    intent_ids: Vec<String>,
    source: &mut ExportSource,
    writer: &mut OutcomeWriter<impl Write>,
) -> anyhow::Result<Vec<String>> {
    let mut unused_ids = Vec::new();
    for intent_ids in intent_ids.chunks(MAX_OUTCOME_PAGE_LENGTH) {
        let mut found = source.find_outcomes_by_id(intent_ids).await;
        for intent_id in intent_ids {
            let Some(merged) = found.remove(intent_id) else {
                unused_ids.push(intent_id.clone());
                continue;
            };
            let row = merged.and_then(|merged| source.select_row(merged, &(0..u64::MAX), None));
            row.iter().try_for_each(|row| writer.write_outcome(row))?;
        }
    }
    check_white_space(&unused_ids, source).await?;
    Ok(unused_ids)
}

/// White space may be part of an id. Fails if one of `unused_ids` has an outcome without it.
async fn check_white_space(unused_ids: &[String], source: &mut ExportSource) -> anyhow::Result<()> {
    let padded_ids = unused_ids.iter().filter(|intent_id| intent_id.trim() != *intent_id);
    let keys: Vec<_> = padded_ids.clone().map(|id| IntentKey::from_intent_id(id.trim()).to_string()).collect();
    let found = source.find_outcomes_by_key(&keys).await;
    if let Some((intent_id, _)) = padded_ids.zip(&keys).find(|(_, key)| found.contains_key(*key)) {
        bail!(
            "--ids: the line {intent_id:?} has no outcome, but {:?} has one; remove the white space",
            intent_id.trim()
        );
    }
    Ok(())
}

async fn export_period(
    request: StreamOutcomesRequest,
    source: &mut ExportSource,
    writer: &mut OutcomeWriter<impl Write>,
) -> anyhow::Result<()> {
    let StreamOutcomesRequest { since_ms, until_ms, token, .. } = request.clone();
    source.check_version_1_outcomes(since_ms).await;
    let (mut pages, mut row_count) = (ComparedPages::new(source, &request), 0);
    let period_ms = since_ms.unwrap_or(0)..until_ms.unwrap_or(u64::MAX);
    while let Some(outcomes) = pages.read_page(source).await {
        for row in outcomes.into_iter().filter_map(|merged| source.select_row(merged, &period_ms, token.as_deref())) {
            writer.write_outcome(&row)?;
            row_count += 1;
        }
    }
    check_unlisted_outcomes(source, &period_ms, token.as_deref()).await?;
    source.check_retention(&period_ms).await?;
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
    let mut source =
        ExportSource::select(arguments.client.list_executors()?, arguments.executor.as_deref(), arguments.until)
            .await?;
    let mut writer = OutcomeWriter::new(BufWriter::new(std::io::stdout()), arguments.format)?;
    let Arguments { since: since_ms, until: until_ms, token, .. } = arguments;
    let request = StreamOutcomesRequest { cursor: None, since_ms, until_ms, token };
    let result = match intent_ids {
        Some(intent_ids) => export_ids(intent_ids, &mut source, &mut writer).await,
        None => export_period(request, &mut source, &mut writer).await.map(|()| Vec::new()),
    };
    let unused_ids = match result.and_then(|unused_ids| Ok(writer.flush().map(|()| unused_ids)?)) {
        // The reader, such as `head`, has closed the pipe.
        Err(error) if error.downcast_ref().map(std::io::Error::kind) == Some(ErrorKind::BrokenPipe) => {
            source.gaps.push("its reader has closed the pipe".to_owned());
            Vec::new()
        }
        result => result?,
    };
    let (name, gaps) = (source.get_executors()[0].get_name(), source.list_gaps());
    let notes = unused_ids.iter().map(|intent_id| format!("{name} has no outcome of {intent_id:?}"));
    let mut notes = notes.chain(gaps.iter().map(|gap| format!("the export from {name} is incomplete: {gap}")));
    // The exit code reports the result also if standard error is closed.
    _ = notes.try_for_each(|note| writeln!(std::io::stderr(), "{note}"));
    Ok(match (gaps.is_empty(), unused_ids.is_empty()) {
        (false, _) => INCOMPLETE_EXIT_CODE.into(),
        (true, false) => UNUSED_EXIT_CODE.into(),
        (true, true) => ExitCode::SUCCESS,
    })
}

#[cfg(test)]
mod mock_executor;
#[cfg(test)]
mod period_tests;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_are_read_once_and_without_byte_order_marks_or_blank_lines() {
        let text = "\u{feff}first\r\n  \n\u{feff}second\nfirst\n\na b \n";
        assert_eq!(parse_ids(text).unwrap(), ["first", "second", "a b "]);
        assert_eq!(parse_ids("first\n\n@bad\n").unwrap_err().to_string(), "line 3");
    }

    #[test]
    fn time_needs_an_unambiguous_form() {
        for text in ["2027-01-08", "2027-01-07T19:00:00-05:00", "2027-01-08T00:00Z", "1799366400000"] {
            assert_eq!(parse_time_ms(text).unwrap(), 1_799_366_400_000, "text={text}");
        }
        for text in ["2027-01-08T09:30:00", "1799366400", "1799366400000000", "20270108", "yesterday"] {
            assert!(parse_time_ms(text).is_err(), "text={text}");
        }
    }
}
