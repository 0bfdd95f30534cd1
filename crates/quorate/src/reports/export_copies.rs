//! Merges the executors' copies of one outcome into its row.
//!
//! Each executor has its own time for an outcome, and the token of the first equal request that it saw. The row has
//! the median of all executors' times, and the token of most. A copy that is missing, or that a replaced disk has taken
//! from a peer, leaves a range of values, so every export either assigns the row to the same period and token or has a gap.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use quorate_api::proto::StoredOutcome;
use quorate_api::{UNNAMED_ID_PREFIX, format_unnamed_id};
use quorate_types::TokenId;

/// How far the row's time may be from every copy's, once a majority of the executors has lost its own.
pub const MAX_SPREAD_MS: u64 = 1_000;

/// The time and the token of one executor's copy. An outcome of format version 1 has neither.
struct CopyValues {
    time_ms: u64,
    token: Option<String>,
    /// The executor has lost its own values, and has taken these from a peer.
    is_refilled: bool,
}

pub struct MergedOutcome {
    pub outcome: StoredOutcome,
    copies: Vec<CopyValues>,
}

impl MergedOutcome {
    /// The result has no copy, and so no time, before [`Self::add_copy`] or [`Self::add_time`].
    pub fn new(outcome: StoredOutcome) -> Self {
        Self { outcome, copies: Vec::new() }
    }

    /// Adds a copy that has no other token than that of `outcome`.
    pub fn add_time(&mut self, time_ms: u64, is_refilled: bool) {
        self.copies.push(CopyValues { time_ms, token: None, is_refilled });
    }

    /// Fills in what the earlier copies do not know.
    pub fn add_copy(&mut self, other: &StoredOutcome, is_refilled: bool) {
        let outcome = &mut self.outcome;
        if is_unnamed(&outcome.fee_payer) && other.fee_payer.is_some() {
            outcome.fee_payer.clone_from(&other.fee_payer);
        }
        outcome.fee_lamports = outcome.fee_lamports.or(other.fee_lamports);
        outcome.pinned_slot = outcome.pinned_slot.or(other.pinned_slot);
        if outcome.voters.is_empty() {
            outcome.voters.clone_from(&other.voters);
        }
        self.copies.extend(other.time_ms.map(|time_ms| CopyValues {
            time_ms,
            token: other.token.clone(),
            is_refilled,
        }));
    }

    pub fn get_copy_count(&self) -> usize {
        self.copies.len()
    }

    fn iter_original_copies(&self) -> impl Iterator<Item = &CopyValues> {
        self.copies.iter().filter(|copy| !copy.is_refilled)
    }

    /// Returns the id of each token with the number of its copies that are not refilled, the row's token first.
    fn rank_tokens(&self) -> Vec<(String, usize)> {
        let mut counts = BTreeMap::new();
        for (token, copy) in self.copies.iter().filter_map(|copy| Some((copy.token.as_ref()?, copy))) {
            *counts.entry(format_token_id(token)).or_default() += usize::from(!copy.is_refilled);
        }
        let mut ranking = Vec::from_iter(counts);
        ranking.sort_by_key(|&(_, count)| Reverse(count));
        ranking
    }

    /// Returns whether the copies name several tokens, and those that are missing from `executor_count` or refilled could
    /// give the row to `token` or take it away. So could a copy without a token, which later takes a peer's.
    pub fn has_uncertain_token(&self, token: &str, executor_count: usize) -> bool {
        let ranking = self.rank_tokens();
        let missing_count = executor_count.saturating_sub(ranking.iter().map(|(_, count)| count).sum());
        let [(first_id, first_count), others @ ..] = &ranking[..] else { return false };
        let token_id = format_token_id(token);
        let mut rivals = others.iter().filter(|(id, _)| [id, first_id].contains(&&token_id));
        rivals.any(|(id, count)| (count + missing_count, Reverse(id)) > (*first_count, Reverse(first_id)))
    }

    /// Returns the row's time, and the range of the median of all `executor_count` original times.
    fn estimate_time_ms(&self, executor_count: usize) -> Option<(u64, RangeInclusive<u64>)> {
        let median_index = (executor_count - 1) / 2;
        let mut times_ms = Vec::from_iter(self.iter_original_copies().map(|copy| copy.time_ms));
        let missing_count = executor_count.saturating_sub(times_ms.len());
        if missing_count <= median_index {
            times_ms.sort_unstable();
            let range_ms = times_ms[median_index - missing_count]..=times_ms[median_index];
            return Some((times_ms[(times_ms.len() - 1) / 2], range_ms));
        }
        let margin_ms = if times_ms.len() < self.copies.len() { MAX_SPREAD_MS } else { 0 };
        times_ms = self.copies.iter().map(|copy| copy.time_ms).collect();
        times_ms.sort_unstable();
        let range_ms = times_ms.first()?.saturating_sub(margin_ms)..=times_ms.last()? + margin_ms;
        Some((times_ms[(times_ms.len() - 1) / 2], range_ms))
    }

    /// Returns whether the copies that are missing from `executor_count` or refilled could move the row into or out of
    /// `period_ms`.
    pub fn has_uncertain_period(&self, period_ms: &Range<u64>, executor_count: usize) -> bool {
        let find_side = |&time_ms: &u64| (time_ms < period_ms.start, time_ms < period_ms.end);
        self.estimate_time_ms(executor_count)
            .is_some_and(|(_, range)| find_side(range.start()) != find_side(range.end()))
    }

    pub fn into_row(mut self, executor_count: usize) -> StoredOutcome {
        let time_ms = self.estimate_time_ms(executor_count).map(|(time_ms, _)| time_ms);
        if let Some((token_id, _)) = self.rank_tokens().first() {
            let tokens = self.copies.into_iter().filter_map(|copy| copy.token);
            let names = tokens.filter(|token| format_token_id(token) == *token_id);
            self.outcome.token = names.min_by_key(|token| token.starts_with(UNNAMED_ID_PREFIX));
        }
        StoredOutcome { time_ms, ..self.outcome }
    }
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
        merged.add_copy(&merged.outcome.clone(), false);
        assert!(list_unknown_fields(&merged.outcome).eq(["fee_payer"]));
        merged.add_copy(&create_landing(&format_token_id("bot"), "address"), false);
        assert_eq!(merged.into_row(5), create_landing("bot", "address"));
    }

    #[test]
    fn row_has_the_token_of_most_copies_in_any_order() {
        // A capital letter is a refilled copy, and a hyphen one without a token.
        let merge_copies = |tokens: &str| {
            let mut merged = MergedOutcome::new(StoredOutcome::default());
            for token in tokens.chars() {
                let name = (token != '-').then(|| token.to_ascii_lowercase().into());
                merged.add_copy(
                    &StoredOutcome { token: name, time_ms: Some(1), ..Default::default() },
                    token.is_uppercase(),
                );
            }
            merged
        };
        for (tokens, is_uncertain) in [
            ("abbab", false),
            ("bbbaa", false),
            ("abbb", false),
            ("abb", true),
            ("bbb", false),
            ("bbbAA", false),
            ("abbAA", true),
            ("abb--", true),
            ("abbb-", false),
        ] {
            let merged = merge_copies(tokens);
            let actual = ["a", "b", "c"].map(|token| merged.has_uncertain_token(token, 5));
            assert_eq!(actual, [is_uncertain, is_uncertain, false], "tokens={tokens}");
            assert_eq!(merged.into_row(5).token.unwrap(), "b", "tokens={tokens}");
        }
        assert!(["aabb", "aabbB"].iter().all(|tokens| merge_copies(tokens).has_uncertain_token("a", 5)));
        assert_eq!(merge_copies("aabb").into_row(5), merge_copies("bbaa").into_row(5));
    }

    fn merge_times(original_times_ms: &[u64], refilled_times_ms: &[u64]) -> MergedOutcome {
        let mut merged = MergedOutcome::new(StoredOutcome::default());
        original_times_ms.iter().for_each(|&time_ms| merged.add_time(time_ms, false));
        refilled_times_ms.iter().for_each(|&time_ms| merged.add_time(time_ms, true));
        merged
    }

    /// Returns whether the row precedes `bound_ms`, unless that is uncertain.
    fn find_side(merged: MergedOutcome, bound_ms: u64, executor_count: usize) -> Option<bool> {
        let is_uncertain = merged.has_uncertain_period(&(0..bound_ms), executor_count);
        assert_eq!(merged.has_uncertain_period(&(bound_ms..u64::MAX), executor_count), is_uncertain);
        (!is_uncertain).then(|| merged.into_row(executor_count).time_ms.unwrap() < bound_ms)
    }

    /// Each executor answers, is down or is refilled from any peer, and a majority has its original copy.
    #[test]
    fn no_minority_of_missing_or_refilled_copies_moves_an_outcome_across_a_bound() {
        let cases: [&[u64]; 6] = [
            &[97, 98, 99, 100, 101],
            &[97, 98, 99, 100, 9_000],
            &[97, 98, 99, 8_000, 9_000],
            &[97, 98, 8_000, 8_001, 9_000],
            &[97, 98, 99],
            &[97, 98, 9_000],
        ];
        for times_ms in cases {
            let count = times_ms.len();
            for bound_ms in times_ms.iter().flat_map(|&time_ms| [time_ms, time_ms + 1]) {
                let expected = find_side(merge_times(times_ms, &[]), bound_ms, count).unwrap();
                for mask in (0..1_u32 << count).filter(|mask| mask.count_ones() as usize > count / 2) {
                    let originals =
                        Vec::from_iter((0..count).filter(|index| mask >> index & 1 == 1).map(|index| times_ms[index]));
                    for (source_ms, refilled_count) in
                        times_ms.iter().flat_map(|&ms| (0..=count - originals.len()).map(move |count| (ms, count)))
                    {
                        let actual =
                            find_side(merge_times(&originals, &vec![source_ms; refilled_count]), bound_ms, count);
                        assert_ne!(actual, Some(!expected), "times_ms={times_ms:?} mask={mask:b} bound_ms={bound_ms}");
                    }
                }
            }
        }
    }

    #[test]
    fn row_has_the_median_and_its_period_is_uncertain_only_if_another_copy_could_change_it() {
        let cases: [(&[u64], &[u64], _, _); 10] = [
            (&[9_000, 99, 98, 97, 8_000], &[], 99, false),
            (&[9_000, 8_000, 98, 97], &[8_000], 98, true),
            (&[9_000, 8_000, 8_001, 97, 8_002], &[], 8_001, false),
            (&[9_000, 8_000, 8_001, 97], &[], 8_000, false),
            (&[99, 98, 100, 101, 102], &[], 100, false),
            (&[99, 98, 97, 102], &[102], 98, false),
            (&[99, 98, 100, 101], &[], 99, true),
            (&[99, 100, 101], &[], 100, true),
            (&[100, 101, 102], &[], 101, false),
            (&[101, 102], &[101, 101, 101], 101, true),
        ];
        for (times_ms, refilled_times_ms, expected_ms, is_uncertain) in cases {
            let merge = || merge_times(times_ms, refilled_times_ms);
            assert_eq!(find_side(merge(), 100, 5).is_none(), is_uncertain, "times_ms={times_ms:?}");
            assert_eq!(merge().into_row(5).time_ms, Some(expected_ms), "times_ms={times_ms:?}");
        }
    }

    /// No disk that is left holds a timely copy.
    #[test]
    #[should_panic(expected = "both periods hold the outcome")]
    fn known_issue_three_disks_that_are_refilled_from_a_late_copy_move_an_outcome() {
        let before = find_side(merge_times(&[97, 98, 99, 9_000, 9_000], &[]), 100, 5);
        let after = find_side(merge_times(&[9_000; 2], &[9_000; 3]), 100, 5);
        assert!((before, after) != (Some(true), Some(false)), "both periods hold the outcome");
    }
}
