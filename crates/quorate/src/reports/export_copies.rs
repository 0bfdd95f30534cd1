//! Merges the executors' copies of one outcome into its row.
//!
//! Each executor has its own time for an outcome, which is late if it was paused or cut off. A row has the median, so
//! its period does not depend on the executor that an export reads.

use std::ops::Range;

use quorate_api::UNNAMED_ID_PREFIX;
use quorate_api::proto::StoredOutcome;

pub struct MergedOutcome {
    pub outcome: StoredOutcome,
    /// One for each copy that has a time.
    pub times_ms: Vec<u64>,
}

impl MergedOutcome {
    pub fn new(outcome: StoredOutcome) -> Self {
        Self { times_ms: outcome.time_ms.into_iter().collect(), outcome }
    }

    /// Fills in what the earlier copies do not know.
    pub fn add_copy(&mut self, other: &StoredOutcome) {
        let outcome = &mut self.outcome;
        for (name, other_name) in [(&mut outcome.token, &other.token), (&mut outcome.fee_payer, &other.fee_payer)] {
            if is_unnamed(name) && other_name.is_some() {
                name.clone_from(other_name);
            }
        }
        outcome.fee_lamports = outcome.fee_lamports.or(other.fee_lamports);
        outcome.pinned_slot = outcome.pinned_slot.or(other.pinned_slot);
        if outcome.voters.is_empty() {
            outcome.voters.clone_from(&other.voters);
        }
        self.times_ms.extend(other.time_ms);
    }

    /// Returns whether the copies that are missing from `executor_count` could move the row into or out of `period_ms`.
    pub fn has_uncertain_period(&mut self, period_ms: &Range<u64>, executor_count: usize) -> bool {
        self.times_ms.sort_unstable();
        let Some(last_index) = self.times_ms.len().checked_sub(1) else { return false };
        let (median_index, missing_count) = (executor_count / 2, executor_count.saturating_sub(self.times_ms.len()));
        let earliest_ms = self.times_ms[median_index.saturating_sub(missing_count)];
        let latest_ms = self.times_ms[median_index.min(last_index)];
        [period_ms.start, period_ms.end].iter().any(|&bound_ms| earliest_ms < bound_ms && bound_ms <= latest_ms)
    }

    pub fn into_row(mut self) -> StoredOutcome {
        self.times_ms.sort_unstable();
        let time_ms = self.times_ms.get(self.times_ms.len().saturating_sub(1) / 2).copied();
        StoredOutcome { time_ms, ..self.outcome }
    }
}

fn is_unnamed(name: &Option<String>) -> bool {
    name.as_ref().is_none_or(|name| name.starts_with(UNNAMED_ID_PREFIX))
}

/// An outcome without a time is of format version 1, which had none of these fields.
pub fn list_unknown_fields(outcome: &StoredOutcome) -> impl Iterator<Item = &'static str> + use<> {
    let (has_time, has_landed) = (outcome.time_ms.is_some(), outcome.signature.is_some());
    let fields = [
        ("token", is_unnamed(&outcome.token)),
        ("fee_payer", has_landed && is_unnamed(&outcome.fee_payer)),
        ("fee_lamports", has_landed && outcome.fee_lamports.is_none()),
    ];
    fields.into_iter().filter_map(move |(field, is_unknown)| (has_time && is_unknown).then_some(field))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peer_supplies_the_name_behind_an_id_and_replaces_no_known_name() {
        let create_landing = |token: &str, fee_payer: &str| StoredOutcome {
            signature: Some("signature".into()),
            time_ms: Some(1),
            fee_lamports: Some(5_000),
            token: Some(token.into()),
            fee_payer: Some(fee_payer.into()),
            ..StoredOutcome::default()
        };
        let mut merged = MergedOutcome::new(create_landing("bot", "#eafdafd4"));
        assert!(list_unknown_fields(&merged.outcome).eq(["fee_payer"]));
        merged.add_copy(&create_landing("#00000001", "address"));
        assert_eq!(merged.into_row(), create_landing("bot", "address"));
    }

    /// A replaced disk copies a peer's time, and no copy shows that.
    #[test]
    #[should_panic(expected = "both periods hold the outcome")]
    fn known_issue_replaced_disk_moves_an_outcome_across_a_bound() {
        let is_in_period = |times_ms: [u64; 5], period_ms: Range<u64>| {
            let mut merged = MergedOutcome { outcome: StoredOutcome::default(), times_ms: times_ms.into() };
            !merged.has_uncertain_period(&period_ms, 5) && period_ms.contains(&merged.into_row().time_ms.unwrap())
        };
        let is_in_both =
            is_in_period([97, 98, 99, 100, 101], 0..100) && is_in_period([101, 98, 99, 100, 101], 100..200);
        assert!(!is_in_both, "both periods hold the outcome");
    }

    #[test]
    fn row_has_the_median_time_and_missing_copies_can_make_its_period_uncertain() {
        let cases: [(&[u64], _, _); 6] = [
            (&[9_000, 99, 98, 97, 8_000], 99, false),
            (&[99, 98, 100, 101, 102], 100, false),
            (&[99, 98, 97, 102], 98, false),
            (&[99, 98, 100, 101], 99, true),
            (&[99, 100, 101], 100, true),
            (&[100, 101, 102], 101, false),
        ];
        for (times_ms, expected_ms, is_uncertain) in cases {
            let mut merged = MergedOutcome { outcome: StoredOutcome::default(), times_ms: times_ms.to_vec() };
            for period_ms in [0..100, 100..u64::MAX] {
                assert_eq!(merged.has_uncertain_period(&period_ms, 5), is_uncertain, "times_ms={times_ms:?}");
            }
            assert_eq!(merged.into_row().time_ms, Some(expected_ms));
        }
    }
}
