//! Outcomes as JSON lines or CSV.

use std::io::{self, Write};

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

pub enum OutcomeWriter<W: Write> {
    Json(W),
    Csv(Box<csv::Writer<W>>),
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

/// Keeps the kind of an I/O error, which the library's conversion loses.
fn convert_csv_error(error: csv::Error) -> io::Error {
    match error.kind() {
        csv::ErrorKind::Io(cause) => io::Error::new(cause.kind(), error),
        _ => error.into(),
    }
}

impl<W: Write> OutcomeWriter<W> {
    pub fn new(output: W, format: ExportFormat) -> io::Result<Self> {
        let ExportFormat::Csv = format else { return Ok(Self::Json(output)) };
        let mut writer = csv::Writer::from_writer(output);
        writer.write_record(CSV_COLUMNS)?;
        Ok(Self::Csv(Box::new(writer)))
    }

    pub fn write_outcome(&mut self, outcome: &StoredOutcome) -> io::Result<()> {
        match self {
            Self::Json(output) => {
                serde_json::to_writer(&mut *output, outcome)?;
                output.write_all(b"\n")
            }
            Self::Csv(writer) => writer.write_record(format_row(outcome)).map_err(convert_csv_error),
        }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        match self {
            Self::Json(output) => output.flush(),
            Self::Csv(writer) => writer.flush(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
            let mut bytes = Vec::new();
            let outcome = StoredOutcome { intent_id: Some(intent_id.into()), ..StoredOutcome::default() };
            OutcomeWriter::new(&mut bytes, ExportFormat::Csv).unwrap().write_outcome(&outcome).unwrap();
            let rows: Vec<_> = csv::Reader::from_reader(&bytes[..]).records().map(Result::unwrap).collect();
            assert_eq!(rows.iter().map(|row| &row[3]).collect::<Vec<_>>(), [expected]);
        }
    }
}
