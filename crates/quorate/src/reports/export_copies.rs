//! Merges the executors' copies of one outcome into its row.
//!
//! Each executor has its own time for an outcome, and the token of the first equal request that it saw. The row's values
//! do not depend on the order of the copies, so every export assigns it to the same period and token.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use quorate_api::proto::StoredOutcome;
use quorate_api::{UNNAMED_ID_PREFIX, format_unnamed_id};
use quorate_types::TokenId;

/// A copy that trails the earliest ones by more is from an executor that was paused or cut off, or was copied from one.
const MAX_SPREAD_MS: u64 = 1_000;

pub struct MergedOutcome {
    pub outcome: StoredOutcome,
    /// One for each copy that has a time.
    times_ms: Vec<u64>,
    /// One for each copy that has a token. It is empty if `outcome` has the only token.
    tokens: Vec<String>,
}

impl MergedOutcome {
    pub fn new(outcome: StoredOutcome) -> Self {
        let tokens = outcome.token.iter().cloned().collect();
        Self { times_ms: outcome.time_ms.into_iter().collect(), tokens, outcome }
    }

    /// Merges copies that have `times_ms`, and no other token than that of `outcome`.
    pub fn from_times(outcome: StoredOutcome, times_ms: Vec<u64>) -> Self {
        Self { outcome, times_ms, tokens: Vec::new() }
    }

    /// Fills in what the earlier copies do not know.
    pub fn add_copy(&mut self, other: &StoredOutcome) {
        let outcome = &mut self.outcome;
        if is_unnamed(&outcome.fee_payer) && other.fee_payer.is_some() {
            outcome.fee_payer.clone_from(&other.fee_payer);
        }
        outcome.fee_lamports = outcome.fee_lamports.or(other.fee_lamports);
        outcome.pinned_slot = outcome.pinned_slot.or(other.pinned_slot);
        if outcome.voters.is_empty() {
            outcome.voters.clone_from(&other.voters);
        }
        self.times_ms.extend(other.time_ms);
        self.tokens.extend(other.token.clone());
    }

    /// Returns the id and the number of copies of each token, the row's token first.
    fn rank_tokens(&self) -> Vec<(String, usize)> {
        let mut counts = BTreeMap::new();
        self.tokens.iter().for_each(|token| *counts.entry(format_token_id(token)).or_default() += 1);
        let mut ranking = Vec::from_iter(counts);
        ranking.sort_by_key(|&(_, count)| Reverse(count));
        ranking
    }

    /// Returns whether the copies name several tokens, and those that are missing from `executor_count` could give the row
    /// to `token` or take it away.
    pub fn has_uncertain_token(&self, token: &str, executor_count: usize) -> bool {
        let (ranking, missing_count) = (self.rank_tokens(), executor_count.saturating_sub(self.times_ms.len()));
        let [(first_id, first_count), others @ ..] = &ranking[..] else { return false };
        let token_id = format_token_id(token);
        let mut rivals = others.iter().filter(|(id, _)| [id, first_id].contains(&&token_id));
        rivals.any(|(id, count)| (count + missing_count, Reverse(id)) > (*first_count, Reverse(first_id)))
    }

    /// Returns whether the copies that are missing from `executor_count` could move the row into or out of `period_ms`.
    pub fn has_uncertain_period(&self, period_ms: &Range<u64>, executor_count: usize) -> bool {
        let missing_count = executor_count.saturating_sub(self.times_ms.len());
        let find_side = |times_ms: Vec<u64>| {
            choose_time_ms(times_ms, executor_count).map(|time_ms| (time_ms < period_ms.start, time_ms < period_ms.end))
        };
        let changes_side = |&time_ms: &u64| {
            find_side([self.times_ms.clone(), vec![time_ms; missing_count]].concat())
                != find_side(self.times_ms.clone())
        };
        missing_count > 0 && self.times_ms.iter().any(changes_side)
    }

    pub fn into_row(mut self, executor_count: usize) -> StoredOutcome {
        if let Some((token_id, _)) = self.rank_tokens().first() {
            let names = self.tokens.into_iter().filter(|token| format_token_id(token) == *token_id);
            self.outcome.token = names.min_by_key(|token| token.starts_with(UNNAMED_ID_PREFIX));
        }
        StoredOutcome { time_ms: choose_time_ms(self.times_ms, executor_count), ..self.outcome }
    }
}

/// Returns the median of the times that are not late. In a cluster of five or seven, one early time makes none late.
fn choose_time_ms(mut times_ms: Vec<u64>, executor_count: usize) -> Option<u64> {
    times_ms.sort_unstable();
    let max_time_ms = times_ms.get(usize::from(executor_count > 3)).or(times_ms.first())? + MAX_SPREAD_MS;
    times_ms.retain(|&time_ms| time_ms <= max_time_ms);
    Some(times_ms[(times_ms.len() - 1) / 2])
}

/// Returns the form in which `token` appears at an executor that does not know its name.
pub fn format_token_id(token: &str) -> String {
    if token.starts_with(UNNAMED_ID_PREFIX) { token.to_owned() } else { format_unnamed_id(TokenId::from_name(token).0) }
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
        merged.add_copy(&create_landing(&format_token_id("bot"), "address"));
        assert_eq!(merged.into_row(5), create_landing("bot", "address"));
    }

    #[test]
    fn row_has_the_token_of_most_copies_in_any_order() {
        let merge_copies = |tokens: &str| {
            let create_copy =
                |token: char| StoredOutcome { token: Some(token.into()), time_ms: Some(1), ..Default::default() };
            let mut copies = tokens.chars().map(create_copy);
            let mut merged = MergedOutcome::new(copies.next().unwrap());
            copies.for_each(|copy| merged.add_copy(&copy));
            merged
        };
        for (tokens, is_uncertain) in
            [("abbab", false), ("bbbaa", false), ("abbb", false), ("abb", true), ("bbb", false)]
        {
            let merged = merge_copies(tokens);
            let actual = ["a", "b", "c"].map(|token| merged.has_uncertain_token(token, 5));
            assert_eq!(actual, [is_uncertain, is_uncertain, false], "tokens={tokens}");
            assert_eq!(merged.into_row(5).token.unwrap(), "b", "tokens={tokens}");
        }
        assert!(merge_copies("aabb").has_uncertain_token("a", 5));
        assert_eq!(merge_copies("aabb").into_row(5), merge_copies("bbaa").into_row(5));
    }

    /// A replaced disk copies a peer's time, and no copy shows that.
    #[test]
    #[should_panic(expected = "both periods hold the outcome")]
    fn known_issue_replaced_disk_moves_an_outcome_across_a_bound() {
        let is_in_period = |times_ms: [u64; 5], period_ms: Range<u64>| {
            let merged = MergedOutcome::from_times(StoredOutcome::default(), times_ms.into());
            !merged.has_uncertain_period(&period_ms, 5) && period_ms.contains(&merged.into_row(5).time_ms.unwrap())
        };
        let is_in_both =
            is_in_period([97, 98, 99, 100, 101], 0..100) && is_in_period([101, 98, 99, 100, 101], 100..200);
        assert!(!is_in_both, "both periods hold the outcome");
    }

    #[test]
    fn row_has_the_median_of_the_timely_copies_and_missing_ones_can_make_its_period_uncertain() {
        let cases: [(&[u64], _, _); 9] = [
            (&[9_000, 99, 98, 97, 8_000], 98, false),
            (&[9_000, 8_000, 98, 97, 8_000], 97, false),
            (&[9_000, 8_000, 8_001, 97, 8_002], 8_001, false),
            (&[9_000, 8_000, 8_001, 97], 8_000, true),
            (&[99, 98, 100, 101, 102], 100, false),
            (&[99, 98, 97, 102], 98, false),
            (&[99, 98, 100, 101], 99, true),
            (&[99, 100, 101], 100, true),
            (&[100, 101, 102], 101, false),
        ];
        for (times_ms, expected_ms, is_uncertain) in cases {
            let merged = MergedOutcome::from_times(StoredOutcome::default(), times_ms.to_vec());
            for period_ms in [0..100, 100..u64::MAX] {
                assert_eq!(merged.has_uncertain_period(&period_ms, 5), is_uncertain, "times_ms={times_ms:?}");
            }
            assert_eq!(merged.into_row(5).time_ms, Some(expected_ms), "times_ms={times_ms:?}");
        }
    }
}
