//! Exports of a period from mock executors that hold one refusal.

use std::ops::Range;

use itertools::Itertools;
use quorate_api::proto::{Period, StoredOutcome};

use super::mock_executor::{EXECUTOR_COUNT, MockExecutor};
use super::*;

/// The refill of a disk that was replaced after every time in these tests.
const REPLACEMENT: Period = Period { since_ms: 0, until_ms: 20_000 };

fn create_executors(times_ms: &[u64]) -> Vec<MockExecutor> {
    let executors = Vec::from_iter((0..EXECUTOR_COUNT).map(MockExecutor::new));
    executors.iter().zip(times_ms).for_each(|(executor, &time_ms)| store_copy(executor, time_ms, None));
    executors
}

/// Replaces the executor's copy.
fn store_copy(executor: &MockExecutor, time_ms: u64, refill: Option<Period>) {
    let (intent_key, token) = ("0a".into(), Some("a".into()));
    let mut state = executor.state.lock().unwrap();
    state.outcomes = vec![StoredOutcome { intent_key, time_ms: Some(time_ms), token, ..StoredOutcome::default() }];
    state.refilled_periods.extend(refill);
}

fn repair_copy(executor: &MockExecutor, time_ms: u64) {
    store_copy(executor, time_ms, Some(Period { since_ms: time_ms, until_ms: time_ms + 1 }));
}

async fn select_source(executors: &[MockExecutor]) -> ExportSource {
    ExportSource::select(executors.iter().map(MockExecutor::create_client).collect(), None, None).await.unwrap()
}

/// Returns the number of rows, or the gaps.
async fn run_export(
    mut source: ExportSource,
    period_ms: Range<u64>,
    token: Option<&str>,
) -> Result<usize, Vec<String>> {
    let request = StreamOutcomesRequest {
        since_ms: Some(period_ms.start).filter(|&time_ms| time_ms > 0),
        until_ms: Some(period_ms.end).filter(|&time_ms| time_ms < u64::MAX),
        token: token.map(str::to_owned),
        cursor: None,
    };
    let mut output = Vec::new();
    export_period(request, &mut source, &mut OutcomeWriter::new(&mut output, ExportFormat::Json).unwrap())
        .await
        .unwrap();
    let gaps = source.list_gaps();
    if gaps.is_empty() { Ok(String::from_utf8(output).unwrap().lines().count()) } else { Err(gaps) }
}

async fn count_rows(executors: &[MockExecutor], period_ms: Range<u64>) -> Result<usize, Vec<String>> {
    run_export(select_source(executors).await, period_ms, None).await
}

#[tokio::test]
async fn refill_before_a_failed_last_status_call_is_a_gap() {
    let executors = create_executors(&[9_000, 9_000, 97, 98, 99]);
    let source = select_source(&executors).await;
    store_copy(&executors[4], 9_000, Some(REPLACEMENT));
    executors[4].state.lock().unwrap().status_budget = Some(0);
    assert!(run_export(source, 0..100, None).await.is_err());
}

#[tokio::test]
async fn refill_that_changes_a_token_before_a_failed_last_status_call_is_a_gap() {
    let executors = create_executors(&[99; EXECUTOR_COUNT]);
    let source = select_source(&executors).await;
    // The last of these had the token "a" before its refill.
    executors[2..].iter().for_each(|executor| executor.state.lock().unwrap().outcomes[0].token = Some("b".into()));
    executors[4].state.lock().unwrap().status_budget = Some(0);
    assert!(run_export(source, 0..u64::MAX, Some("a")).await.is_err());
}

#[tokio::test]
async fn executors_that_fail_during_an_export_are_no_gap_if_all_copies_agree() {
    for token in [None, Some("a")] {
        let executors = create_executors(&[95, 96, 97, 98, 99]);
        let source = select_source(&executors).await;
        executors[3..].iter().for_each(|executor| executor.state.lock().unwrap().status_budget = Some(0));
        assert_eq!(run_export(source, 90..100, token).await, Ok(1), "token={token:?}");
    }
}

/// Each request to an executor that hangs costs a timeout.
#[tokio::test]
async fn executor_whose_stream_fails_is_not_read_again() {
    for stream_budget in 0..4 {
        let executors = create_executors(&[99; EXECUTOR_COUNT]);
        store_copy(&executors[4], 99, Some(REPLACEMENT));
        executors[4].state.lock().unwrap().stream_budget = Some(stream_budget);
        assert_eq!(run_export(select_source(&executors).await, 90..100, Some("a")).await, Ok(1));
        let request_count = executors[4].state.lock().unwrap().stream_requests.len();
        assert!(request_count <= stream_budget + 1, "stream_budget={stream_budget} request_count={request_count}");
    }
}

#[tokio::test]
async fn period_between_the_remaining_copies_is_a_gap() {
    let executors = create_executors(&[97, 98, 9_000, 9_000, 5_000]);
    assert_eq!(count_rows(&executors, 4_000..6_000).await, Ok(1));
    assert!(count_rows(&executors[..4], 4_000..6_000).await.is_err());
    for refilled_ms in [97, 9_000] {
        store_copy(&executors[4], refilled_ms, Some(REPLACEMENT));
        assert!(count_rows(&executors, 4_000..6_000).await.is_err(), "refilled_ms={refilled_ms}");
    }
}

#[tokio::test]
async fn repair_from_a_late_copy_is_a_gap_while_two_executors_are_down() {
    let executors = create_executors(&[9_000, 9_000, 99, 98, 97]);
    repair_copy(&executors[2], 9_000);
    for period_ms in [0..100, 100..u64::MAX] {
        assert!(count_rows(&executors[..3], period_ms.clone()).await.is_err(), "period_ms={period_ms:?}");
    }
    assert_eq!(count_rows(&executors[..3], 0..u64::MAX).await, Ok(1));
}

/// Of five copies, at most two are not originals at hand, or two are down and one was repaired.
#[tokio::test]
async fn no_export_without_a_gap_differs_from_that_of_the_original_copies() {
    const TIMES_MS: [u64; 3] = [2_000, 5_000, 9_000];
    let mut results = Vec::new();
    for originals in TIMES_MS.into_iter().combinations_with_replacement(EXECUTOR_COUNT) {
        for lost_ms in originals.iter().copied().permutations(3).unique() {
            let mut times_ms = originals.clone();
            lost_ms.iter().for_each(|time_ms| _ = times_ms.remove(times_ms.binary_search(time_ms).unwrap()));
            times_ms.extend(lost_ms);
            for (answering_count, is_repair) in [(3, true), (4, false), (5, true)] {
                let (executors, peer_ms) = (create_executors(&times_ms), times_ms[0]);
                match is_repair {
                    true => repair_copy(&executors[2], peer_ms),
                    false => store_copy(&executors[2], peer_ms, Some(REPLACEMENT)),
                }
                let expected = usize::from(originals[EXECUTOR_COUNT / 2] == 5_000);
                let result = count_rows(&executors[..answering_count], 4_000..6_000).await.ok();
                assert!(result.is_none_or(|count| count == expected), "times_ms={times_ms:?} of {answering_count}");
                results.push(result);
            }
        }
    }
    assert!([None, Some(0), Some(1)].iter().all(|result| results.contains(result)));
}

#[tokio::test]
async fn export_reads_the_fewest_other_outcomes_that_can_show_a_lacking_copy() {
    let repair = Period { since_ms: 30_000, until_ms: 30_001 };
    // Each case has the outcome's time, its refill, the export's period, and the other period that it reads.
    for (time_ms, refill, period_ms, expected) in [
        (5_000, REPLACEMENT, 30_000..40_000, None),
        (5_000, REPLACEMENT, 8_000..10_000, Some((Some(9_000), None))),
        (15_000, REPLACEMENT, 8_000..10_000, Some((Some(0), Some(9_000)))),
        (30_000, repair, 8_000..10_000, Some((Some(29_000), Some(31_001)))),
    ] {
        let executors = create_executors(&[time_ms; EXECUTOR_COUNT]);
        store_copy(&executors[4], time_ms, Some(refill));
        assert_eq!(count_rows(&executors, period_ms.clone()).await, Ok(0));
        // The first request is for the period itself.
        let requests = executors[1].state.lock().unwrap().stream_requests.split_off(1);
        let actual = Vec::from_iter(requests.iter().map(|request| (request.since_ms, request.until_ms)));
        assert_eq!(actual, Vec::from_iter(expected), "time_ms={time_ms} period_ms={period_ms:?}");
    }
}

#[tokio::test]
async fn outcome_of_another_period_that_most_executors_have_dropped_is_no_gap() {
    let executors = create_executors(&[30_000]);
    repair_copy(&executors[4], 30_000);
    assert_eq!(count_rows(&executors, 40_000..50_000).await, Ok(0));
}

#[tokio::test]
async fn executor_that_is_listed_twice_counts_once() {
    let executors = create_executors(&[9_000, 97, 98]);
    let listed = [0, 1, 2, 2].map(|index| executors[index].clone());
    assert!(count_rows(&listed, 0..100).await.is_err());
}
