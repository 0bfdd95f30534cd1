//! Counts and fees of an export's rows, by token, strategy or label.

use std::collections::BTreeMap;
use std::fmt;

use quorate_api::proto::StoredOutcome;
use serde::Serialize;

use super::{format_optional, write_table};

#[derive(Clone, Copy, Debug, clap::ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupKey {
    Token,
    Strategy,
    Label,
}

#[derive(Debug, Default, Serialize)]
struct Totals {
    submitted_count: u64,
    /// The part of `submitted_count` that the ledger executed with an error.
    failed_count: u64,
    refused_count: u64,
    fee_lamports: u64,
    /// By reason.
    refusal_counts: BTreeMap<String, u64>,
}

impl Totals {
    fn add_row(&mut self, row: &StoredOutcome) {
        if let Some(reason) = &row.reason {
            self.refused_count += 1;
            *self.refusal_counts.entry(reason.clone()).or_default() += 1;
        } else {
            self.submitted_count += 1;
            self.failed_count += u64::from(row.has_failed);
            self.fee_lamports += row.fee_lamports.unwrap_or(0);
        }
    }

    fn format_cells(&self) -> String {
        let Self { submitted_count, failed_count, refused_count, fee_lamports, refusal_counts } = self;
        let reasons =
            Vec::from_iter(refusal_counts.iter().map(|(reason, count)| format!("{reason}={count}"))).join(" ");
        format!("{submitted_count}\t{failed_count}\t{fee_lamports}\t{refused_count}\t{reasons}")
    }
}

#[derive(Debug, Serialize)]
pub struct OutcomeSummary {
    by: GroupKey,
    /// Whether the export had every row.
    pub is_complete: bool,
    #[serde(serialize_with = "serialize_groups")]
    groups: BTreeMap<Option<String>, Totals>,
    total: Totals,
}

fn serialize_groups<S: serde::Serializer>(
    groups: &BTreeMap<Option<String>, Totals>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    #[derive(Serialize)]
    struct Group<'a> {
        name: &'a Option<String>,
        #[serde(flatten)]
        totals: &'a Totals,
    }
    serializer.collect_seq(groups.iter().map(|(name, totals)| Group { name, totals }))
}

impl OutcomeSummary {
    pub fn new(by: GroupKey) -> Self {
        Self { by, is_complete: false, groups: BTreeMap::new(), total: Totals::default() }
    }

    pub fn add_row(&mut self, row: &StoredOutcome) {
        let name = match self.by {
            GroupKey::Token => &row.token,
            GroupKey::Strategy => &row.strategy,
            GroupKey::Label => &row.label,
        };
        match self.groups.get_mut(name) {
            Some(totals) => totals.add_row(row),
            None => self.groups.entry(name.clone()).or_default().add_row(row),
        }
        self.total.add_row(row);
    }
}

impl fmt::Display for OutcomeSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Totals { submitted_count, refused_count, fee_lamports, .. } = self.total;
        write!(formatter, "{submitted_count} submitted, {refused_count} refused, {fee_lamports} lamports of fees")?;
        // A label may contain the table's separators.
        let format_name = |name: &Option<String>| format_optional(name.as_deref().map(str::escape_debug));
        let rows = self.groups.iter().map(|(name, totals)| format!("{}\t{}", format_name(name), totals.format_cells()));
        let key = format!("{:?}", self.by).to_uppercase();
        write_table(formatter, &format!("{key}\tSUBMITTED\tFAILED\tFEE_LAMPORTS\tREFUSED\tREASONS"), rows)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn rows_are_summed_by_group_with_one_group_for_null() {
        let landing = StoredOutcome { label: Some("a\tb".into()), fee_lamports: Some(5), ..Default::default() };
        let refusal = StoredOutcome { reason: Some("stale_pin".into()), ..Default::default() };
        let mut summary = OutcomeSummary::new(GroupKey::Label);
        [&landing, &refusal, &StoredOutcome { has_failed: true, ..landing.clone() }]
            .into_iter()
            .for_each(|row| summary.add_row(row));
        let expected = json!([
            {"name": null, "submitted_count": 0, "failed_count": 0, "refused_count": 1, "fee_lamports": 0, "refusal_counts": {"stale_pin": 1}},
            {"name": "a\tb", "submitted_count": 2, "failed_count": 1, "refused_count": 0, "fee_lamports": 10, "refusal_counts": {}},
        ]);
        assert_eq!(serde_json::to_value(&summary).unwrap()["groups"], expected);
        let expected = "2 submitted, 1 refused, 10 lamports of fees\n\n\
            LABEL  SUBMITTED  FAILED  FEE_LAMPORTS  REFUSED  REASONS\n\
            -      0          0       0             1        stale_pin=1\n\
            a\\tb   2          1       10            0";
        assert_eq!(summary.to_string(), expected);
    }
}
