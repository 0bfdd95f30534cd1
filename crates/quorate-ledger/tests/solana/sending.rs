//! Which endpoint gets which copy.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::{Json, Router};
use parking_lot::Mutex;
use quorate_ledger::{ChainFeed, EndpointSettings, Route, SendFailure, Submission, SubmissionLink};
use quorate_transaction::Address;
use quorate_types::IntentKey;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::fixture::*;
use crate::inputs::{TABLE, store_table};

pub const KEY: IntentKey = IntentKey([5; 16]);
const TIP_ACCOUNT: Address = Address::new_from_array([6; 32]);
const DEADLINE_US: u64 = 60_000_000;

#[derive(Default)]
struct EndpointState {
    /// The next copies get these, and later ones a success.
    responses: VecDeque<(StatusCode, Value)>,
    /// The headers of each copy.
    copies: Vec<HeaderMap>,
}

type SharedState = Arc<Mutex<EndpointState>>;

async fn answer_call(
    State(state): State<SharedState>,
    headers: HeaderMap,
    Json(call): Json<Value>,
) -> (StatusCode, Json<Value>) {
    let (mut state, mut response) = (state.lock(), None);
    if call["method"] == "sendTransaction" {
        state.copies.push(headers);
        response = state.responses.pop_front();
    }
    let (status, body) = response.unwrap_or((StatusCode::OK, json!({"result": ""})));
    (status, Json(body))
}

fn start_endpoint(runtime: &Runtime) -> (EndpointSettings, SharedState) {
    let state = SharedState::default();
    let url = start_server(runtime, Router::new().fallback(answer_call).with_state(Arc::clone(&state)));
    (EndpointSettings { url, ..EndpointSettings::default() }, state)
}

/// Returns a version 0 transaction without instructions, which names `recipient` and loads `table_indexes`.
pub fn create_transaction(signature_byte: u8, recipient: Address, table_indexes: &[u8]) -> Vec<u8> {
    let lookups = match table_indexes.len() as u8 {
        0 => vec![0],
        count => [&[1], TABLE.as_ref(), &[count], table_indexes, &[0]].concat(),
    };
    let (header, blockhash) = ([0x80, 1, 0, 0, 2], [0; 32]);
    [&[1], &[signature_byte; 64][..], &header, WATCHED.as_ref(), recipient.as_ref(), &blockhash, &[0], &lookups]
        .concat()
}

/// Returns why no target has a copy.
pub fn offer_copy(fixture: &Fixture, tag: IntentKey, bytes: &[u8], now_us: u64) -> Option<SendFailure> {
    let report =
        fixture.connection.send_transactions(&[Submission { tag, bytes, deadline_us: DEADLINE_US }], &|| now_us);
    report.unsent.first().map(|(_, failure)| *failure)
}

#[test]
fn copy_is_repeated_after_a_failure_and_never_after_the_deadline() {
    let runtime = create_runtime();
    let (settings, endpoint) = start_endpoint(&runtime);
    endpoint.lock().responses =
        [StatusCode::TOO_MANY_REQUESTS, StatusCode::BAD_GATEWAY].map(|status| (status, json!({}))).into();
    let fixture = Fixture::start_with(|own| own.send_endpoints = vec![settings]);
    let bytes = create_transaction(1, TABLE, &[]);
    assert_eq!(offer_copy(&fixture, KEY, &bytes, DEADLINE_US + 1), Some(SendFailure::DeadlinePassed));
    wait_until(|| offer_copy(&fixture, KEY, &bytes, 0).is_none() && endpoint.lock().copies.len() >= 4);
    assert!(fixture.connection.find_rejection(KEY).unwrap().contains("HTTP 429"));
}

#[test]
fn confirmed_block_ends_the_copies_only_with_the_same_signature() {
    let runtime = create_runtime();
    let (settings, _endpoint) = start_endpoint(&runtime);
    let fixture = Fixture::start_with(|own| own.send_endpoints = vec![settings]);
    let bytes = create_transaction(1, TABLE, &[]);
    for (height, signature_byte) in [(100, 2), (101, 1)] {
        assert_eq!(offer_copy(&fixture, KEY, &bytes, 0), None);
        let entry = create_entry(WATCHED, KEY, [signature_byte; 64]);
        fixture.chain.lock().transactions = [(height, vec![entry])].into();
        fixture.read_heights(height, 1);
        // Only a copy that is due can fail on its deadline.
        let is_due = || offer_copy(&fixture, KEY, &bytes, DEADLINE_US + 1).is_some();
        if signature_byte == 1 {
            std::thread::sleep(std::time::Duration::from_secs(1));
            assert!(!is_due());
        } else {
            wait_until(is_due);
        }
    }
}

#[test]
fn rejection_is_kept_without_secrets_and_leaves_the_endpoint_up() {
    let runtime = create_runtime();
    let (mut settings, endpoint) = start_endpoint(&runtime);
    settings.headers = BTreeMap::from([("x-api-key".into(), "header-key".into())]);
    let rejection = json!({"error": {"code": -32602, "message": "no tip for header-key at /?api-key=secret"}});
    endpoint.lock().responses = vec![(StatusCode::INTERNAL_SERVER_ERROR, rejection); 100].into();
    let fixture = Fixture::start_with(|own| own.send_endpoints = vec![settings]);
    let bytes = create_transaction(1, TABLE, &[]);
    // Five copies span more than the outage after which an endpoint is down.
    wait_until(|| offer_copy(&fixture, KEY, &bytes, 0).is_none() && endpoint.lock().copies.len() >= 5);
    assert!(fixture.poll_link().unwrap().accepts_submissions);
    assert_eq!(endpoint.lock().copies[0]["x-api-key"], "header-key");
    assert!(endpoint.lock().copies[0].contains_key("user-agent"));
    let message = fixture.connection.find_rejection(KEY).unwrap();
    assert!(
        message.contains("HTTP 500: no tip") && !message.contains("header-key") && !message.contains("secret"),
        "{message}"
    );
}

#[test]
fn credentials_of_an_endpoint_url_are_sent_as_a_header() {
    let runtime = create_runtime();
    let (mut settings, endpoint) = start_endpoint(&runtime);
    settings.url = settings.url.replace("//", "//bot:a%40b@");
    let fixture = Fixture::start_with(|own| own.send_endpoints = vec![settings]);
    let bytes = create_transaction(1, TABLE, &[]);
    wait_until(|| offer_copy(&fixture, KEY, &bytes, 0).is_none() && !endpoint.lock().copies.is_empty());
    assert_eq!(endpoint.lock().copies[0]["authorization"], "Basic Ym90OmFAYg==");
}

#[test]
fn tipped_transaction_goes_only_to_its_service_also_through_a_table() {
    let runtime = create_runtime();
    let ((plain_settings, plain), (settings, service)) = (start_endpoint(&runtime), start_endpoint(&runtime));
    let service_settings = EndpointSettings { tip_accounts: vec![TIP_ACCOUNT], ..settings };
    let fixture = Fixture::start_with(|own| own.send_endpoints = vec![plain_settings, service_settings]);
    store_table(&fixture, &[Address::default(), TIP_ACCOUNT], 0, 100);
    let cases: [(_, &[u8], _); 3] = [(TIP_ACCOUNT, &[], [0, 1]), (TABLE, &[1], [0, 2]), (TABLE, &[0], [1, 2])];
    for (index, (recipient, table_indexes, expected_counts)) in (0..).zip(cases) {
        let bytes = create_transaction(index, recipient, table_indexes);
        wait_until(|| offer_copy(&fixture, IntentKey([index; 16]), &bytes, 0).is_none());
        wait_until(|| [&plain, &service].map(|endpoint| endpoint.lock().copies.len()) == expected_counts);
    }
}

#[test]
fn tip_account_counts_also_as_a_read_only_entry_of_a_table() {
    let runtime = create_runtime();
    let service = EndpointSettings { tip_accounts: vec![TIP_ACCOUNT], ..start_endpoint(&runtime).0 };
    let fixture = Fixture::start_with(|own| own.send_endpoints = vec![start_endpoint(&runtime).0, service]);
    store_table(&fixture, &[Address::default(), TIP_ACCOUNT], 0, 100);
    let mut bytes = create_transaction(1, TABLE, &[0]);
    bytes.splice(bytes.len() - 1.., [1, 1]);
    wait_until(|| fixture.connection.find_transaction_route(&bytes) == Some(Route::Tipped));
}

#[test]
fn endpoint_is_a_route_only_for_the_transactions_that_it_gets() {
    let runtime = create_runtime();
    let url = start_server(&runtime, Router::new().fallback(async || StatusCode::SERVICE_UNAVAILABLE));
    let [dead, live] = [EndpointSettings { url, ..EndpointSettings::default() }, start_endpoint(&runtime).0];
    let add_tip =
        |settings: &EndpointSettings| EndpointSettings { tip_accounts: vec![TIP_ACCOUNT], ..settings.clone() };
    let cases = [
        (vec![dead.clone(), add_tip(&live)], (false, Route::Default, Route::Tipped, false)),
        (vec![live.clone(), add_tip(&dead)], (true, Route::Default, Route::Unavailable, true)),
        (vec![add_tip(&live)], (true, Route::Unavailable, Route::Tipped, false)),
    ];
    let fixtures =
        cases.map(|(endpoints, expected)| (Fixture::start_with(|own| own.send_endpoints = endpoints), expected));
    for (fixture, expected) in &fixtures {
        wait_until(|| {
            let [plain, tipped] = [TABLE, TIP_ACCOUNT].map(|address| fixture.connection.find_route(&[address]));
            let has_problem = fixture.connection.find_problem().is_some();
            (fixture.poll_link().unwrap().accepts_submissions, plain, tipped, has_problem) == *expected
        });
    }
}

#[test]
fn endpoint_that_forbids_get_health_is_up() {
    let (runtime, probe_count) = (create_runtime(), Arc::<Mutex<usize>>::default());
    let counter = Arc::clone(&probe_count);
    let answer_call = async move |Json(call): Json<Value>| {
        *counter.lock() += usize::from(call["method"] == "sendTransaction");
        if call["method"] == "getHealth" { StatusCode::FORBIDDEN } else { StatusCode::BAD_REQUEST }
    };
    let url = start_server(&runtime, Router::new().fallback(answer_call));
    let fixture = Fixture::start_with(|own| own.send_endpoints = vec![EndpointSettings { url, ..Default::default() }]);
    let started_at = std::time::Instant::now();
    // An endpoint counts as down after 2 s of failures.
    wait_until(|| {
        *probe_count.lock() > 0
            && started_at.elapsed().as_secs() >= 3
            && fixture.poll_link().unwrap().accepts_submissions
    });
}

/// Returns a connection whose endpoint answers `getHealth` and fails every `sendTransaction`, and the calls to it.
fn start_failing_endpoint(runtime: &Runtime, status: StatusCode) -> (Fixture, Arc<Mutex<Vec<Value>>>) {
    let calls = Arc::<Mutex<Vec<Value>>>::default();
    let recorded = Arc::clone(&calls);
    let answer_call = async move |Json(call): Json<Value>| {
        recorded.lock().push(call.clone());
        if call["method"] == "getHealth" { StatusCode::OK } else { status }
    };
    let url = start_server(runtime, Router::new().fallback(answer_call));
    (Fixture::start_with(|own| own.send_endpoints = vec![EndpointSettings { url, ..Default::default() }]), calls)
}

#[test]
fn endpoint_that_forbids_transactions_is_down_although_it_answers_get_health() {
    let runtime = create_runtime();
    let (fixture, _) = start_failing_endpoint(&runtime, StatusCode::FORBIDDEN);
    wait_until(|| {
        offer_copy(&fixture, KEY, &create_transaction(1, TABLE, &[]), 0);
        !fixture.poll_link().unwrap().accepts_submissions
    });
}

#[test]
fn endpoint_that_throttles_or_fails_every_transaction_is_down_although_it_answers_get_health() {
    let runtime = create_runtime();
    let statuses = [404, 429, 500, 503].map(|code| StatusCode::from_u16(code).unwrap());
    for (fixture, calls) in statuses.map(|status| start_failing_endpoint(&runtime, status)) {
        wait_until(|| {
            offer_copy(&fixture, KEY, &create_transaction(1, TABLE, &[]), 0);
            let has_send_probe =
                calls.lock().iter().any(|call| call["method"] == "sendTransaction" && call["params"] == json!([]));
            has_send_probe && !fixture.poll_link().unwrap().accepts_submissions
        });
    }
}

#[test]
fn endpoint_that_never_answers_a_transaction_gets_new_connections_and_is_down() {
    let (runtime, methods) = (create_runtime(), Arc::<Mutex<Vec<Value>>>::default());
    let recorded = Arc::clone(&methods);
    let answer_call = async move |Json(call): Json<Value>| {
        recorded.lock().push(call["method"].clone());
        if call["method"] == "sendTransaction" {
            std::future::pending::<()>().await;
        }
    };
    let url = start_server(&runtime, Router::new().fallback(answer_call));
    let fixture = Fixture::start_with(|own| own.send_endpoints = vec![EndpointSettings { url, ..Default::default() }]);
    let mut keys = (0_u128..).map(|number| IntentKey(number.to_le_bytes()));
    wait_until(|| {
        offer_copy(&fixture, keys.next().unwrap(), &create_transaction(1, TABLE, &[]), DEADLINE_US - 100_000);
        // The periodic probe comes at most once a second, and would take longer than the timeout for this many.
        let is_replaced = methods.lock().iter().filter(|&method| method == "getHealth").count() >= 70;
        is_replaced && !fixture.poll_link().unwrap().accepts_submissions
    });
}

#[test]
fn route_of_a_built_transaction_follows_from_its_tip() {
    let runtime = create_runtime();
    let url = start_server(&runtime, Router::new().fallback(async || StatusCode::SERVICE_UNAVAILABLE));
    let service = EndpointSettings { url, tip_accounts: vec![TIP_ACCOUNT], ..EndpointSettings::default() };
    let fixture = Fixture::start_with(|own| own.send_endpoints = vec![start_endpoint(&runtime).0, service]);
    wait_until(|| fixture.connection.is_tip_route_down());
    let find_route = |recipient| fixture.connection.find_transaction_route(&create_transaction(0, recipient, &[]));
    assert_eq!([TABLE, TIP_ACCOUNT].map(find_route), [Some(Route::Default), Some(Route::Unavailable)]);
}

#[test]
fn copies_stay_inside_the_rate_limit_of_an_endpoint_and_a_backlog_is_reported() {
    let runtime = create_runtime();
    let settings = EndpointSettings { max_requests_per_s: Some(4), ..start_endpoint(&runtime).0 };
    let fixture = Fixture::start_with(|own| own.send_endpoints = vec![settings]);
    let offer_new_copy =
        |index| offer_copy(&fixture, IntentKey([index; 16]), &create_transaction(index, TABLE, &[]), 0);
    let started_at = std::time::Instant::now();
    let sent_count = (0..100).filter(|&index| offer_new_copy(index).is_none()).count();
    assert!(sent_count as f64 <= 2.0 + 4.0 * started_at.elapsed().as_secs_f64(), "sent_count={sent_count}");
    wait_until(|| (100..200).filter_map(offer_new_copy).count() > 0 && fixture.connection.is_saturated());
    wait_until(|| offer_new_copy(200).is_none());
    wait_until(|| !fixture.connection.is_saturated());
}

/// Offers 20 new transactions to `recipient`, each 300 ms before its deadline.
fn offer_short_burst(fixture: &Fixture, recipient: Address, keys: &mut impl Iterator<Item = IntentKey>) {
    let bytes = create_transaction(1, recipient, &[]);
    keys.take(20).for_each(|key| _ = offer_copy(fixture, key, &bytes, DEADLINE_US - 300_000));
}

#[test]
fn backlog_is_reported_within_a_short_window_and_only_for_its_route() {
    let runtime = create_runtime();
    let plain = EndpointSettings { max_requests_per_s: Some(4), ..start_endpoint(&runtime).0 };
    let service = EndpointSettings { tip_accounts: vec![TIP_ACCOUNT], ..plain.clone() };
    let fixture = Fixture::start_with(|own| own.send_endpoints = vec![plain, service]);
    let mut keys = (0_u128..).map(|number| IntentKey(number.to_le_bytes()));
    let find_tip_route = || fixture.connection.find_route(&[TIP_ACCOUNT]);
    wait_until(|| {
        offer_short_burst(&fixture, TIP_ACCOUNT, &mut keys);
        assert!(!fixture.connection.is_saturated());
        find_tip_route() == Route::Saturated && fixture.connection.is_tip_route_down()
    });
    wait_until(|| find_tip_route() == Route::Tipped);
    wait_until(|| {
        offer_short_burst(&fixture, TABLE, &mut keys);
        assert_ne!(find_tip_route(), Route::Saturated);
        fixture.connection.is_saturated()
    });
}

/// Returns a connection whose endpoint answers only calls without a transaction.
fn start_holding_endpoint(runtime: &Runtime) -> Fixture {
    let answer_call = async |Json(call): Json<Value>| {
        if call["params"][0].is_string() {
            std::future::pending::<()>().await;
        }
    };
    let url = start_server(runtime, Router::new().fallback(answer_call));
    Fixture::start_with(|own| own.send_endpoints = vec![EndpointSettings { url, ..Default::default() }])
}

#[test]
fn endpoint_that_holds_transactions_beyond_a_short_window_is_down_until_one_lands() {
    let runtime = create_runtime();
    let (fixture, bytes) = (start_holding_endpoint(&runtime), create_transaction(1, TABLE, &[]));
    let mut blocks = fixture.connection.subscribe_blocks(300).unwrap().messages;
    let mut add_block = |entries: Vec<Value>| {
        let mut chain = fixture.chain.lock();
        let height = chain.confirmed_height + 1;
        chain.transactions.insert(height, entries);
        (chain.confirmed_height, chain.finalized_height) = (height, height);
        drop(chain);
        assert!(blocks.any(|block| block.unwrap().slot == height));
    };
    let mut keys = (0_u128..).map(|number| IntentKey(number.to_le_bytes()));
    let mut offer_new_copy = || {
        let key = keys.next().unwrap();
        wait_until(|| offer_copy(&fixture, key, &bytes, DEADLINE_US - 300_000).is_none());
        key
    };
    let is_up = || fixture.poll_link().unwrap().accepts_submissions;
    wait_until(|| {
        offer_new_copy();
        add_block(Vec::new());
        !is_up()
    });
    wait_until(|| {
        add_block(vec![create_entry(WATCHED, offer_new_copy(), [1; 64])]);
        is_up()
    });
}

#[test]
fn endpoint_that_holds_transactions_for_over_a_second_is_down_although_it_answers_probes() {
    let runtime = create_runtime();
    let fixture = start_holding_endpoint(&runtime);
    let mut keys = (0_u128..).map(|number| IntentKey(number.to_le_bytes()));
    wait_until(|| {
        offer_copy(&fixture, keys.next().unwrap(), &create_transaction(1, TABLE, &[]), DEADLINE_US - 1_500_000);
        !fixture.poll_link().unwrap().accepts_submissions
    });
}

#[test]
fn request_to_a_slow_endpoint_lasts_while_later_offers_renew_its_deadline() {
    let (runtime, is_forwarded) = (create_runtime(), Arc::<AtomicBool>::default());
    let flag = Arc::clone(&is_forwarded);
    // The server drops this future if the client resets the connection.
    let answer_call = async move |Json(call): Json<Value>| {
        if call["params"][0].is_string() {
            tokio::time::sleep(Duration::from_millis(2_500)).await;
            flag.store(true, Ordering::SeqCst);
        }
    };
    let url = start_server(&runtime, Router::new().fallback(answer_call));
    let fixture = Fixture::start_with(|own| own.send_endpoints = vec![EndpointSettings { url, ..Default::default() }]);
    wait_until(|| {
        offer_copy(&fixture, KEY, &create_transaction(1, TABLE, &[]), DEADLINE_US - 1_700_000);
        is_forwarded.load(Ordering::SeqCst)
    });
}

#[test]
fn endpoint_that_rejects_everything_with_the_status_200_is_down() {
    // An expired key, and a code that describes only one transaction.
    for code in [403, -32602] {
        let runtime = create_runtime();
        let answer_call = async move || Json(json!({"error": {"code": code, "message": "no"}}));
        let url = start_server(&runtime, Router::new().fallback(answer_call));
        let service = EndpointSettings { url, tip_accounts: vec![TIP_ACCOUNT], ..Default::default() };
        let fixture = Fixture::start_with(|own| own.send_endpoints = vec![service]);
        let mut index = 0_u8;
        wait_until(|| {
            index = index.wrapping_add(1);
            offer_copy(&fixture, IntentKey([index; 16]), &create_transaction(index, TIP_ACCOUNT, &[]), 0);
            fixture.connection.find_problem().is_some_and(|problem| problem.contains("is down"))
        });
    }
}

#[test]
fn burst_within_the_limit_of_an_endpoint_is_sent_at_once_and_is_no_backlog() {
    let runtime = create_runtime();
    let settings = EndpointSettings { max_requests_per_s: Some(84), ..start_endpoint(&runtime).0 };
    let fixture = Fixture::start_with(|own| own.send_endpoints = vec![settings]);
    // A quarter of a second has 21 requests, of which a probe may take one.
    for index in 0..20 {
        let bytes = create_transaction(index, TABLE, &[]);
        assert_eq!(offer_copy(&fixture, IntentKey([index; 16]), &bytes, DEADLINE_US - 300_000), None);
    }
    assert!(!fixture.connection.is_saturated());
}

#[test]
fn requests_that_end_without_a_reply_after_their_landing_do_not_count_against_the_endpoint() {
    let runtime = create_runtime();
    let (fixture, bytes) = (start_holding_endpoint(&runtime), create_transaction(1, TABLE, &[]));
    let mut blocks = fixture.connection.subscribe_blocks(333).unwrap().messages;
    let mut advance_to_height = |height, entries| {
        let mut chain = fixture.chain.lock();
        chain.transactions.insert(height, entries);
        (chain.confirmed_height, chain.finalized_height) = (height, height);
        drop(chain);
        assert!(blocks.any(|block| block.unwrap().slot == height));
    };
    // A stop abandons the requests.
    let abandon_requests = || [true, false].map(|is_stopped| fixture.connection.set_stopped(is_stopped));
    let offer_burst = |first_index: u8| {
        let keys = Vec::from_iter((first_index..first_index + 4).map(|index| IntentKey([index; 16])));
        keys.iter().for_each(|&key| assert_eq!(offer_copy(&fixture, key, &bytes, 0), None));
        Vec::from_iter(keys.iter().map(|&key| create_entry(WATCHED, key, [1; 64])))
    };
    advance_to_height(333, offer_burst(0));
    abandon_requests();
    (334..360).for_each(|height| advance_to_height(height, Vec::new()));
    offer_burst(4);
    abandon_requests();
    assert!((0..10).all(|_| fixture.poll_link().unwrap().accepts_submissions));
}
