//! Recognizes an `executor.toml` that a copy has cut short within a line.
//!
//! A generated file ends with its topology, so a cut in any earlier table leaves no valid file. Only appended tables can vanish.

use quorate_transaction::Limits;
use serde_json::Value;

use crate::error::ConfigError;

/// Returns whether `text` ends within a line that follows the topology.
fn ends_after_topology(text: &str) -> bool {
    let last_header = text.lines().map(str::trim_start).rfind(|line| line.starts_with('[')).unwrap_or_default();
    let last_line = text.lines().next_back().unwrap_or_default().trim_start();
    !last_header.trim_start_matches(['[', ' ']).starts_with("topology")
        || last_line.is_empty()
        || last_line.starts_with('#')
}

/// Returns whether `newer` lacks a value of `older`, or has only the first digits of one as `last_value`. A value that is
/// missing from a file equals its `default`.
fn has_cut_value(older: &Value, newer: &Value, default: &Value, last_value: &str) -> bool {
    match older {
        _ if older == newer || older.is_null() => false,
        _ if newer == default => true,
        Value::Object(table) => {
            table.iter().any(|(key, value)| has_cut_value(value, &newer[key], &default[key], last_value))
        }
        _ => newer.as_u64() == last_value.parse().ok() && older.is_u64() && older.to_string().starts_with(last_value),
    }
}

/// Fails if `text`, whose limits are `newer`, has no final line break and may have lost a part of the limits `older`.
pub(crate) fn check_truncation(text: &str, older: &Limits, newer: &Limits) -> Result<(), ConfigError> {
    if text.ends_with('\n') {
        return Ok(());
    }
    let count_lines = |limits: &Limits| toml::to_string(limits).map_or(0, |text| text.lines().count());
    let last_value = text.rsplit('=').next().unwrap_or_default().trim().replace('_', "");
    let [older_value, newer_value, default] =
        [older, newer, &Limits::default()].map(|limits| serde_json::to_value(limits).expect("limits are JSON"));
    let is_cut = count_lines(newer) < count_lines(older)
        || ends_after_topology(text) && has_cut_value(&older_value, &newer_value, &default, &last_value);
    if is_cut {
        return Err(ConfigError::from_message(
            "the file has lost a limit or its last digits and has no final line break, so it may be cut short; if it is \
             complete, end it with a line break",
        ));
    }
    Ok(())
}
