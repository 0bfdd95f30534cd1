use itertools::Itertools;

use super::Membership::{Inside, Outside, Uncertain};
use super::*;

/// The period of a disk that was replaced after every time in these tests.
const REFILL_MS: Range<u64> = 0..20_000;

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
    merged.add_copy(&merged.outcome.clone(), None);
    assert!(list_unknown_fields(&merged.outcome).eq(["fee_payer"]));
    merged.add_copy(&create_landing(&format_token_id("bot"), "address"), None);
    assert_eq!(merged.into_row(5), create_landing("bot", "address"));
}

/// A capital letter is a refilled copy, and a hyphen one without a token.
fn merge_tokens(tokens: &str) -> MergedOutcome {
    let mut merged = MergedOutcome::new(StoredOutcome::default());
    for token in tokens.chars() {
        let name = (token != '-').then(|| token.to_ascii_lowercase().into());
        let copy = StoredOutcome { token: name, time_ms: Some(1), ..Default::default() };
        merged.add_copy(&copy, token.is_uppercase().then_some(REFILL_MS));
    }
    merged
}

#[test]
fn row_has_the_token_of_most_copies_in_any_order() {
    for (tokens, expected) in [
        ("abbab", [Outside, Inside, Outside]),
        ("bbbaa", [Outside, Inside, Outside]),
        ("abbb", [Outside, Inside, Outside]),
        ("bbb", [Outside, Inside, Outside]),
        ("bbbAA", [Outside, Inside, Outside]),
        ("abbb-", [Outside, Inside, Outside]),
        ("b----", [Outside, Inside, Outside]),
        ("abb--", [Uncertain, Uncertain, Outside]),
        ("bbBBB", [Outside, Inside, Outside]),
        ("BBBBB", [Outside, Inside, Outside]),
        ("bbBBA", [Uncertain, Uncertain, Outside]),
        ("bBBB", [Uncertain; 3]),
        ("bbB", [Uncertain; 3]),
        ("bbBB", [Uncertain; 3]),
        ("bb-", [Uncertain; 3]),
    ] {
        let merged = merge_tokens(tokens);
        assert_eq!(["a", "b", "c"].map(|token| merged.match_token(token, 5)), expected, "tokens={tokens}");
        assert_eq!(merged.into_row(5).token.unwrap(), "b", "tokens={tokens}");
    }
    assert_eq!(merge_tokens("aabb").into_row(5), merge_tokens("bbaa").into_row(5));
}

/// Returns every list of `count` elements of `values` in which they keep their order.
fn list_multisets<T: Clone>(values: &[T], count: usize) -> impl Iterator<Item = Vec<T>> {
    values.iter().cloned().combinations_with_replacement(count)
}

/// Returns each state in which an export can find the copies `originals`: any subset of them, and for any of the others
/// one of `substitutes`.
fn list_states<T: Clone>(originals: &[T], substitutes: &[T]) -> Vec<(Vec<T>, Vec<T>)> {
    let mut states = Vec::new();
    for kept in originals.iter().cloned().powerset() {
        let lists = (0..=originals.len() - kept.len()).flat_map(|count| list_multisets(substitutes, count));
        states.extend(lists.map(|list| (kept.clone(), list)));
    }
    states.retain(|(kept, list)| kept.len() + list.len() > 0);
    states
}

#[test]
fn no_missing_copies_and_no_refilled_minority_give_an_outcome_to_another_token() {
    for executor_count in [1, 3, 5] {
        for originals in list_multisets(&['a', 'b', 'c', 'd'], executor_count) {
            let complete = merge_tokens(&String::from_iter(&originals));
            let expected = merge_tokens(&String::from_iter(&originals)).into_row(executor_count).token.unwrap();
            // A copy without a token has yet to take one from a peer.
            for (kept, substitutes) in list_states(&originals, &['A', 'B', '-']) {
                let is_completable = originals.iter().all(|token| kept.contains(token));
                let refilled_count = substitutes.iter().filter(|token| token.is_uppercase()).count();
                if (substitutes.contains(&'-') && !is_completable) || refilled_count > executor_count / 2 {
                    continue;
                }
                let tokens = String::from_iter(kept.iter().chain(&substitutes));
                let actual = ["a", "b", "c", "d"].map(|token| {
                    let membership = if token == expected { Inside } else { Outside };
                    assert_eq!(complete.match_token(token, executor_count), membership, "originals={originals:?}");
                    let actual = merge_tokens(&tokens).match_token(token, executor_count);
                    assert!([membership, Uncertain].contains(&actual), "originals={originals:?} tokens={tokens}");
                    actual
                });
                let row = merge_tokens(&tokens).into_row(executor_count);
                assert!(!actual.contains(&Inside) || row.token.unwrap() == expected, "tokens={tokens}");
            }
        }
    }
}

fn merge_times(original_times_ms: &[u64], refilled_times_ms: &[u64]) -> MergedOutcome {
    let mut merged = MergedOutcome::new(StoredOutcome::default());
    original_times_ms.iter().for_each(|&time_ms| merged.add_time(time_ms, None));
    refilled_times_ms.iter().for_each(|&time_ms| merged.add_time(time_ms, Some(REFILL_MS)));
    merged
}

#[test]
fn no_missing_copies_and_no_refilled_minority_move_an_outcome_to_another_period() {
    let times_ms = [98, 99, 5_000, 9_000];
    let bounds_ms = [0, 98, 99, 100, 5_000, 5_001, 9_001, REFILL_MS.end, u64::MAX];
    for executor_count in [1, 3, 5] {
        for originals in list_multisets(&times_ms, executor_count) {
            for (kept, refilled) in list_states(&originals, &times_ms) {
                if refilled.len() > executor_count / 2 {
                    continue;
                }
                let merged = merge_times(&kept, &refilled);
                let row_ms = merged.estimate_time_ms(executor_count).unwrap();
                for [since_ms, until_ms] in bounds_ms.into_iter().array_combinations() {
                    let period_ms = since_ms..until_ms;
                    let is_inside = period_ms.contains(&originals[executor_count / 2]);
                    let is_right = match merged.match_period(&period_ms, executor_count) {
                        Inside => is_inside && period_ms.contains(&row_ms),
                        Outside => !is_inside,
                        Uncertain => kept.len() < executor_count,
                    };
                    assert!(is_right, "originals={originals:?} kept={kept:?} refilled={refilled:?} {period_ms:?}");
                }
            }
        }
    }
}

#[test]
fn row_has_the_median_and_its_period_is_uncertain_only_if_another_copy_could_change_it() {
    let cases: [(&[u64], &[u64], _, _); 12] = [
        (&[9_000, 99, 98, 97, 8_000], &[], 99, Inside),
        (&[9_000, 8_000, 98, 97], &[8_000], 98, Uncertain),
        (&[9_000, 8_000, 8_001, 97, 8_002], &[], 8_001, Outside),
        (&[9_000, 8_000, 8_001, 97], &[], 8_000, Outside),
        (&[99, 98, 100, 101, 102], &[], 100, Outside),
        (&[99, 98, 97, 102], &[102], 98, Inside),
        (&[99, 98, 100, 101], &[], 99, Uncertain),
        (&[99, 100, 101], &[], 100, Uncertain),
        (&[100, 101, 102], &[], 101, Outside),
        (&[101, 102], &[101, 101, 101], 101, Uncertain),
        (&[9_000, 9_000], &[9_000], 9_000, Uncertain),
        (&[97], &[], 97, Uncertain),
    ];
    for (times_ms, refilled_times_ms, expected_ms, expected) in cases {
        let merged = merge_times(times_ms, refilled_times_ms);
        assert_eq!(merged.match_period(&(0..100), 5), expected, "times_ms={times_ms:?}");
        assert_eq!(merged.into_row(5).time_ms, Some(expected_ms), "times_ms={times_ms:?}");
    }
    assert_eq!(merge_times(&[], &[97; 5]).match_period(&(0..REFILL_MS.end), 5), Inside);
}

/// Two executors have sent the landing at once, so its copies have two times, and the lost one has decided the period.
#[test]
#[should_panic(expected = "the period is uncertain for good")]
fn known_issue_one_replaced_disk_leaves_a_bound_between_two_shared_times_uncertain() {
    let membership = merge_times(&[99, 99, 120, 120], &[99]).match_period(&(0..100), 5);
    assert!(membership != Uncertain, "the period is uncertain for good");
}

/// No disk that is left holds a timely copy.
#[test]
#[should_panic(expected = "both periods hold the outcome")]
fn known_issue_three_disks_that_are_refilled_from_a_late_copy_move_an_outcome() {
    let before = merge_times(&[97, 98, 99, 9_000, 9_000], &[]).match_period(&(0..100), 5);
    let after = merge_times(&[9_000; 2], &[9_000; 3]).match_period(&(100..u64::MAX), 5);
    assert!((before, after) != (Inside, Inside), "both periods hold the outcome");
}
