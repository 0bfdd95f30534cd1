//! `quorate outcomes`: exports the outcomes for bookkeeping.

use std::collections::HashSet;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use jiff::Timestamp;
use quorate_api::limits::MIN_TRIGGERED_AT_MS;
use quorate_api::parse_intent_id;

use super::client_arguments::ClientArguments;
use crate::reports::{ClusterExport, ExportFilter, ExportFormat, OutcomeWriter};

const INCOMPLETE_EXIT_CODE: u8 = 3;
/// An id of `--ids` has no outcome.
const UNUSED_EXIT_CODE: u8 = 4;
const PIPE_BYTES: usize = 1 << 20;

#[derive(clap::Args)]
pub struct PeriodArguments {
    /// Only outcomes from this time on: 2027-01-08 (midnight UTC), 2027-01-08T09:30:00-05:00, or Unix milliseconds.
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    since: Option<u64>,
    /// Only outcomes before this time.
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    until: Option<u64>,
    /// Only outcomes of the API token with this name.
    #[arg(long, value_name = "NAME")]
    token: Option<String>,
    /// The executor to read of its group. All have the same rows, in their own order [default: the first that is up to date]
    #[arg(long, value_name = "NAME")]
    executor: Option<String>,
}

impl PeriodArguments {
    pub async fn select_source(
        self,
        client: &ClientArguments,
        intent_ids: Option<&[String]>,
    ) -> anyhow::Result<ClusterExport> {
        let Self { since: since_ms, until: until_ms, token, executor } = self;
        if let (Some(since_ms), Some(until_ms)) = (since_ms, until_ms) {
            ensure!(since_ms < until_ms, "--since ({since_ms} ms) must precede --until ({until_ms} ms)");
        }
        let filter = ExportFilter { since_ms, until_ms, token };
        ClusterExport::select(client.discover_groups().await?, executor.as_deref(), filter, intent_ids).await
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    period: PeriodArguments,
    /// Only these intent ids, one per line. Ids without an outcome are reported.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["since", "until", "token"])]
    ids: Option<PathBuf>,
    #[arg(long, value_enum, default_value = "json", conflicts_with = "json")]
    format: ExportFormat,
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
            ensure!(
                !intent_id.contains('\r'),
                "line {line_number} has a bare carriage return; end lines with LF or CRLF"
            );
            parse_intent_id(intent_id).with_context(|| format!("line {line_number}"))?;
            intent_ids.push(intent_id.to_owned());
        }
    }
    Ok(intent_ids)
}

/// Prints the gaps of `source` and the notes on `unused_ids`, and returns the exit code for them.
pub fn report_gaps(source: &ClusterExport, unused_ids: &[String]) -> ExitCode {
    let gaps = source.list_gaps();
    // The exit code reports the result also if standard error is closed.
    _ = unused_ids.iter().chain(&gaps).try_for_each(|note| writeln!(std::io::stderr(), "{note}"));
    match (gaps.is_empty(), unused_ids.is_empty()) {
        (false, _) => INCOMPLETE_EXIT_CODE.into(),
        (true, false) => UNUSED_EXIT_CODE.into(),
        (true, true) => ExitCode::SUCCESS,
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { client, period, ids, format }: Arguments) -> anyhow::Result<ExitCode> {
    let intent_ids = ids.as_deref().map(read_ids).transpose()?;
    let mut source = period.select_source(&client, intent_ids.as_deref()).await?;
    // It fails unless the output is a pipe, whose default size costs two context switches per 140 rows.
    _ = rustix::pipe::fcntl_setpipe_size(std::io::stdout(), PIPE_BYTES);
    let mut writer = OutcomeWriter::new(std::io::stdout(), format)?;
    let result = match intent_ids {
        Some(intent_ids) => source.read_ids(&intent_ids, &mut |row| writer.write_outcome(row)).await,
        None => source.read_period(&mut |row| writer.write_outcome(row)).await.map(|()| Vec::new()),
    };
    // The rows before an error are true.
    let flushed = writer.finish();
    let unused_ids = match result.and_then(|unused_ids| Ok(flushed.map(|_| unused_ids)?)) {
        // The reader, such as `head`, has closed the pipe.
        Err(error) if error.downcast_ref().map(std::io::Error::kind) == Some(ErrorKind::BrokenPipe) => {
            source.add_gap("its reader has closed the pipe");
            Vec::new()
        }
        result => result?,
    };
    Ok(report_gaps(&source, &unused_ids))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_are_read_once_and_without_byte_order_marks_or_blank_lines() {
        let text = "\u{feff}first\r\n  \n\u{feff}second\nfirst\n\na b \n";
        assert_eq!(parse_ids(text).unwrap(), ["first", "second", "a b "]);
        assert_eq!(parse_ids("first\n\n@bad\n").unwrap_err().to_string(), "line 3");
        assert!(parse_ids("first\rsecond\r").unwrap_err().to_string().contains("carriage return"));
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
