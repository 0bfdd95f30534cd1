//! The Rust SDK's subscription to the outcomes of a cluster.

use std::num::NonZeroU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use quorate_client::{Client, ClientOptions, ClusterSubscription, Endpoint};
use quorate_types::{BlockTime, IntentKey, Outcome, OutcomeDetails};

use crate::fixture::{Fixture, wait_until};
use crate::held_requests::{open_unread_connection, start_request};
use crate::scripted_engine::create_outcome;

const TIME_MS: u64 = 1_800_000_000_000;

fn add_outcome(fixture: &Fixture, key: IntentKey, time_ms: u64) {
    let mut outcome = create_outcome(key);
    outcome.details.time_ms = NonZeroU64::new(time_ms);
    fixture.engine.add_outcomes([outcome]);
    fixture.engine.state.send_modify(|state| state.checkpoint = BlockTime { slot: 1_003, time_ms: time_ms + 1 });
}

async fn read_first_keys(mut subscription: ClusterSubscription) -> Vec<String> {
    let read_keys = async {
        loop {
            let outcomes = subscription.read_page().await.unwrap().outcomes;
            if !outcomes.is_empty() {
                return Vec::from_iter(outcomes.into_iter().map(|outcome| outcome.intent_key));
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(45), read_keys).await.unwrap()
}

#[tokio::test]
async fn subscription_from_latest_has_the_outcomes_between_its_request_and_its_first_page() {
    let fixture = Fixture::start();
    add_outcome(&fixture, IntentKey([1; 16]), TIME_MS - 3_600_000);
    let client = Client::connect(fixture.get_client_options()).await.unwrap();
    let subscription = client.subscribe_outcomes("latest", None).unwrap();
    add_outcome(&fixture, IntentKey([2; 16]), TIME_MS);
    assert_eq!(read_first_keys(subscription).await, [IntentKey([2; 16]).to_string()]);
}

#[tokio::test]
async fn subscription_leaves_an_executor_whose_reads_hang() {
    let (hanging, mut other) = (Fixture::start(), Fixture::start());
    other.tokens = hanging.tokens.clone();
    other.restart(None).unwrap();
    [&hanging, &other].into_iter().for_each(|fixture| add_outcome(fixture, IntentKey([1; 16]), TIME_MS));
    // Two explanations that do not return take the token's threads for reads.
    hanging.engine.blocks_calls.store(true, Relaxed);
    let (mut connection, mut requests) = (open_unread_connection(&hanging).await, Vec::new());
    for _ in 0..2 {
        requests.push(start_request(&mut connection, "GET", "/v1/explanations/a", Some(&hanging.token)).await);
    }
    wait_until(async || hanging.engine.blocking_call_count.load(Relaxed) == 2).await;
    let endpoints = vec![hanging.get_endpoint(), Endpoint { name: "us-east-2".into(), ..other.get_endpoint() }];
    let client = Client::connect(ClientOptions::new(endpoints, hanging.token.clone())).await.unwrap();
    let cursor = r#"{"g0": {"executor": "us-east-1", "cursor": "earliest", "checkpoint_time_ms": null}}"#;
    let keys = read_first_keys(client.subscribe_outcomes(cursor, None).unwrap()).await;
    hanging.engine.blocks_calls.store(false, Relaxed);
    assert_eq!(keys, [IntentKey([1; 16]).to_string()]);
}

/// An error would tell the bot of the gap.
#[tokio::test]
#[should_panic(expected = "outcomes are skipped without an error: has_retention=true")]
async fn known_issue_subscription_that_resumes_behind_the_retention_skips_outcomes() {
    const OUTCOME_COUNT: usize = 20_000;
    for has_retention in [false, true] {
        let fixture = Fixture::start();
        add_outcome(&fixture, IntentKey([1; 16]), TIME_MS);
        let client = Client::connect(fixture.get_client_options()).await.unwrap();
        let cursor = client.subscribe_outcomes("earliest", None).unwrap().read_page().await.unwrap().next_cursor;
        let store = &fixture.engine.store;
        fixture.engine.add_outcomes((0..OUTCOME_COUNT).map(|index| Outcome {
            is_slot_bound: true,
            details: OutcomeDetails { time_ms: NonZeroU64::new(TIME_MS + 400), ..OutcomeDetails::default() },
            ..create_outcome(IntentKey::from_intent_id(&format!("@1000:{index}")))
        }));
        fixture.engine.state.send_modify(|state| state.checkpoint = BlockTime { slot: 1_004, time_ms: TIME_MS + 800 });
        if has_retention {
            store.set_retention_watermark(1_003);
            wait_until(async || store.scan(0, OUTCOME_COUNT).unwrap().outcomes.len() < OUTCOME_COUNT).await;
        }
        let (mut subscription, mut row_count) = (client.subscribe_outcomes(&cursor, None).unwrap(), 0);
        let has_error = loop {
            let Ok(page) = subscription.read_page().await else { break true };
            row_count += page.outcomes.len();
            if page.checkpoint_time_ms == Some(TIME_MS + 800) {
                break false;
            }
        };
        let is_exact = if has_error { has_retention } else { row_count == OUTCOME_COUNT };
        assert!(is_exact, "outcomes are skipped without an error: has_retention={has_retention} row_count={row_count}");
    }
}
