//! Outcomes as JSON lines or CSV.

use std::io::{self, Write};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;

use jiff::Timestamp;
use quorate_api::proto::StoredOutcome;

const CSV_COLUMNS: [&str; 18] = [
    "time",
    "time_ms",
    "token",
    "intent_id",
    "intent_key",
    "status",
    "reason",
    "has_failed",
    "execution_error",
    "signature",
    "fee_payer",
    "fee_lamports",
    "slot",
    "solana_slot",
    "pinned_slot",
    "voters",
    "label",
    "strategy",
];

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum ExportFormat {
    /// One JSON object per line.
    Json,
    Csv,
}

/// The rows that one thread formats.
const BATCH_ROW_COUNT: usize = 4096;
/// Formatting takes longer than receiving, so this many batches are formatted at once.
const MAX_PENDING_BATCH_COUNT: usize = 4;

/// Formats the rows on other threads, and writes them in their order on a further one.
pub struct OutcomeWriter<W> {
    format: ExportFormat,
    rows: Vec<StoredOutcome>,
    pending_batches: SyncSender<JoinHandle<io::Result<Vec<u8>>>>,
    /// `None` once its error has been returned.
    output_thread: Option<JoinHandle<io::Result<W>>>,
}

/// Puts an apostrophe before text that a spreadsheet would read as a formula, a number, a date or a truth value. Text
/// that starts with an apostrophe gets one too, so removing the first always restores the text.
fn protect_text(text: &str) -> String {
    let is_plain = text.starts_with(char::is_alphabetic) && !["true", "false"].contains(&&*text.to_lowercase());
    if is_plain || text.is_empty() { text.to_owned() } else { format!("'{text}") }
}

fn format_row(outcome: &StoredOutcome) -> [String; CSV_COLUMNS.len()] {
    let format_text = |text: &Option<String>| text.clone().unwrap_or_default();
    let format_number = |number: Option<u64>| number.map(|number| number.to_string()).unwrap_or_default();
    let time = outcome.time_ms.and_then(|time_ms| Timestamp::from_millisecond(time_ms.try_into().ok()?).ok());
    [
        time.map(|time| format!("{time:.3}")).unwrap_or_default(),
        format_number(outcome.time_ms),
        protect_text(&format_text(&outcome.token)),
        protect_text(&format_text(&outcome.intent_id)),
        outcome.intent_key.clone(),
        outcome.status.clone(),
        format_text(&outcome.reason),
        outcome.has_failed.to_string(),
        format_text(&outcome.execution_error),
        format_text(&outcome.signature),
        format_text(&outcome.fee_payer),
        format_number(outcome.fee_lamports),
        format_number(outcome.slot),
        format_number(outcome.solana_slot),
        format_number(outcome.pinned_slot),
        protect_text(&outcome.voters.join(" ")),
        protect_text(&format_text(&outcome.label)),
        protect_text(&format_text(&outcome.strategy)),
    ]
}

fn format_batch(rows: Vec<StoredOutcome>, format: ExportFormat) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(rows.len() * 512);
    match format {
        ExportFormat::Json => {
            for row in rows {
                serde_json::to_writer(&mut bytes, &row)?;
                bytes.push(b'\n');
            }
        }
        ExportFormat::Csv => {
            let mut writer = csv::Writer::from_writer(&mut bytes);
            rows.into_iter().try_for_each(|row| writer.write_record(format_row(&row)))?;
            writer.flush()?;
        }
    }
    Ok(bytes)
}

impl<W: Write + Send + 'static> OutcomeWriter<W> {
    pub fn new(mut output: W, format: ExportFormat) -> io::Result<Self> {
        let (pending_batches, batches) = sync_channel::<JoinHandle<io::Result<Vec<u8>>>>(MAX_PENDING_BATCH_COUNT);
        let output_thread = std::thread::Builder::new().spawn(move || {
            if let ExportFormat::Csv = format {
                writeln!(output, "{}", CSV_COLUMNS.join(","))?;
            }
            for thread in batches {
                output.write_all(&thread.join().expect("formatting does not panic")?)?;
            }
            output.flush().map(|()| output)
        })?;
        Ok(Self { format, rows: Vec::new(), pending_batches, output_thread: Some(output_thread) })
    }

    /// Fails some batches after a write has failed.
    pub fn write_outcome(&mut self, outcome: StoredOutcome) -> io::Result<()> {
        self.rows.push(outcome);
        if self.rows.len() < BATCH_ROW_COUNT { Ok(()) } else { self.start_batch() }
    }

    /// Writes the remaining rows, and returns the output.
    pub fn finish(mut self) -> io::Result<W> {
        self.start_batch()?;
        drop(self.pending_batches);
        join_output_thread(self.output_thread)
    }

    fn start_batch(&mut self) -> io::Result<()> {
        let (rows, format) = (std::mem::replace(&mut self.rows, Vec::with_capacity(BATCH_ROW_COUNT)), self.format);
        let thread = std::thread::Builder::new().spawn(move || format_batch(rows, format))?;
        self.pending_batches.send(thread).or_else(|_| join_output_thread(self.output_thread.take()).map(drop))
    }
}

fn join_output_thread<W>(thread: Option<JoinHandle<io::Result<W>>>) -> io::Result<W> {
    thread.ok_or_else(|| io::Error::other("an earlier write has failed"))?.join().expect("writing does not panic")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_of_many_batches_keep_their_order() {
        let row_count = (MAX_PENDING_BATCH_COUNT + 2) * BATCH_ROW_COUNT + 1;
        let mut writer = OutcomeWriter::new(Vec::new(), ExportFormat::Json).unwrap();
        for slot in 0..row_count as u64 {
            writer.write_outcome(StoredOutcome { slot: Some(slot), ..StoredOutcome::default() }).unwrap();
        }
        let bytes = writer.finish().unwrap();
        let rows = serde_json::Deserializer::from_slice(&bytes).into_iter::<serde_json::Value>();
        assert!(rows.map(|row| row.unwrap()["slot"].as_u64().unwrap()).eq(0..row_count as u64));
    }

    #[test]
    fn closed_pipe_fails_a_later_row_or_the_finish() {
        for row_count in [1, (MAX_PENDING_BATCH_COUNT + 3) * BATCH_ROW_COUNT] {
            let (input, output) = io::pipe().unwrap();
            drop(input);
            let mut writer = OutcomeWriter::new(output, ExportFormat::Json).unwrap();
            let result = (0..row_count).try_for_each(|_| writer.write_outcome(StoredOutcome::default()));
            assert_eq!(result.is_ok(), row_count == 1, "row_count={row_count}");
            assert_eq!(result.and(writer.finish()).unwrap_err().kind(), io::ErrorKind::BrokenPipe);
        }
    }

    #[test]
    fn ids_stay_text_in_csv() {
        let cases = [
            ("liquidate/\"a\",\n7", "liquidate/\"a\",\n7"),
            ("=1+1", "'=1+1"),
            ("@5:a", "'@5:a"),
            ("\t-2", "'\t-2"),
            ("007", "'007"),
            ("TRUE", "'TRUE"),
            ("'a", "''a"),
        ];
        for (intent_id, expected) in cases {
            let outcome = StoredOutcome { intent_id: Some(intent_id.into()), ..StoredOutcome::default() };
            let mut writer = OutcomeWriter::new(Vec::new(), ExportFormat::Csv).unwrap();
            writer.write_outcome(outcome).unwrap();
            let bytes = writer.finish().unwrap();
            let rows: Vec<_> = csv::Reader::from_reader(&bytes[..]).records().map(Result::unwrap).collect();
            assert_eq!(rows.iter().map(|row| &row[3]).collect::<Vec<_>>(), [expected]);
        }
    }

    /// Spreadsheets also split at semicolons and tabs outside of quotes.
    #[test]
    #[should_panic(expected = "the id is split: separator=';'")]
    fn known_issue_semicolon_or_tab_in_an_id_splits_its_csv_cell() {
        for separator in [',', ';', '\t'] {
            let outcome = StoredOutcome { intent_id: Some(format!("desk{separator}=1+1")), ..StoredOutcome::default() };
            let row = String::from_utf8(format_batch(vec![outcome], ExportFormat::Csv).unwrap()).unwrap();
            let separator_count = String::from_iter(row.split('"').step_by(2)).matches([',', ';', '\t']).count();
            assert_eq!(separator_count + 1, CSV_COLUMNS.len(), "the id is split: separator={separator:?}");
        }
    }
}
