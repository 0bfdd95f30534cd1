//! What a fallback may decide, and what its faults may cost.

use std::task::Poll;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use quorate_ledger::{Block, ChainFeed, LedgerError};
use quorate_transaction::{Address, TableSource};
use quorate_types::{IntentKey, Slot};
use serde_json::{Value, json};

use crate::fixture::*;
use crate::inputs::{TABLE, store_table};

#[test]
fn shared_fallback_never_supplies_a_block_to_the_scanner() {
    let fixture = Fixture::start_with_shared_fallback();
    let mut chain = fixture.chain.lock();
    chain.transactions.insert(100, vec![create_entry(WATCHED, IntentKey([5; 16]), [3; 64])]);
    chain.scripted_replies = vec![("getBlock", json!({"error": {"code": -32014, "message": "not yet"}})); 4].into();
    chain.missing_heights = vec![102];
    drop(chain);
    let mut blocks = fixture.connection.subscribe_blocks(100).unwrap().messages;
    assert_eq!(blocks.next().unwrap().unwrap().transactions.len(), 1);
    assert_eq!(blocks.next().unwrap().unwrap().slot, 101);
    assert!(matches!(blocks.next(), Some(Err(LedgerError::MissingBlock(_)))));
    fixture.chain.lock().failure_period = Some(1);
    assert!(fixture.read_heights(103, 1).0.is_empty());
    assert!(fixture.fallback_chain.lock().calls.iter().all(|call| call["method"] != "getBlock"));
}

/// Returns the first method of each request to the fallback that is no probe.
fn list_fallback_requests(fixture: &Fixture) -> Vec<Value> {
    fixture.fallback_chain.lock().first_methods.iter().filter(|&method| method != "getEpochInfo").cloned().collect()
}

/// Uses every function that calls a node, once the fallback's probes have been applied.
fn use_connection(fixture: &Fixture) {
    wait_for_probes(fixture);
    fixture.connection.get_table_cache().find_entries(&TABLE, 1);
    let (sender, receiver) = std::sync::mpsc::channel();
    fixture.connection.start_simulation(
        vec![0],
        Instant::now() + TIMEOUT,
        Box::new(move |result| _ = sender.send(result)),
    );
    let _ = (fixture.connection.read_balances(&[WATCHED]), receiver.recv());
    wait_for_probes(fixture);
}

#[test]
fn shared_fallback_gets_only_probes_while_the_own_node_fails() {
    let fixture = Fixture::start_with_two_chains(|_| {}, |_| {});
    wait_until(|| fixture.poll_link().unwrap().newest_slot == Some(332));
    fixture.chain.lock().failure_period = Some(1);
    let mut fallback = fixture.fallback_chain.lock();
    (fallback.confirmed_height, fallback.finalized_height) = (340, 338);
    drop(fallback);
    use_connection(&fixture);
    assert_eq!(list_fallback_requests(&fixture), [Value::Null; 0]);
    wait_until(|| fixture.poll_link().unwrap().round_trip_us.is_none());
    let link = fixture.poll_link().unwrap();
    assert_eq!((link.newest_slot, link.final_slot), (Some(332), 300));
}

#[test]
fn shared_fallback_that_is_ahead_takes_no_call_from_an_own_node_that_has_throttled() {
    let fixture = Fixture::start_with_two_chains(
        |_| {},
        |shared| (shared.confirmed_height, shared.finalized_height) = (372, 372),
    );
    wait_until(|| fixture.poll_link().unwrap().newest_slot == Some(332));
    throttle_next_request(&fixture);
    use_connection(&fixture);
    assert_eq!(list_fallback_requests(&fixture), [Value::Null; 0]);
    fixture.chain.lock().confirmed_height = 333;
    wait_until(|| fixture.poll_link().is_ok_and(|link| (link.newest_slot, link.final_slot) == (Some(333), 300)));
}

/// Returns the block of a fallback's `message`, or `None` if the read has timed out.
fn get_ready_block(message: Result<Poll<Block>, LedgerError>) -> Option<Block> {
    match message.unwrap() {
        Poll::Ready(block) => Some(block),
        Poll::Pending => None,
    }
}

/// Reads the shared fallback on another thread, so that a read without a timeout fails the test.
fn start_fallback_reader(fixture: &Fixture, from_slot: Slot) -> impl Fn() -> Poll<Slot> + use<> {
    let (sender, receiver) = std::sync::mpsc::sync_channel(0);
    let mut messages = fixture.connection.subscribe_fallback_blocks(0, from_slot).messages;
    std::thread::spawn(move || messages.try_for_each(|message| sender.send(message).ok()));
    move || receiver.recv_timeout(TIMEOUT).unwrap().unwrap().map(|block| block.slot)
}

#[test]
fn search_through_the_gap_of_a_slow_fallback_times_out() {
    let fixture = Fixture::start_with_two_chains(
        |_| {},
        |shared| (shared.delay, shared.missing_heights) = (Duration::from_millis(800), (100..290).collect()),
    );
    assert_eq!(start_fallback_reader(&fixture, 280)(), Poll::Pending);
}

#[test]
fn read_of_a_fallback_block_that_is_not_final_times_out_and_omits_no_block() {
    let fixture = Fixture::start_with_two_chains(|_| {}, |shared| shared.finalized_height = 332);
    let read_slot = start_fallback_reader(&fixture, 301);
    assert_eq!(read_slot(), Poll::Pending);
    fixture.chain.lock().finalized_height = 302;
    let slots = std::iter::repeat_with(read_slot).take(12).filter(Poll::is_ready).take(2);
    assert_eq!(Vec::from_iter(slots), [301, 302].map(Poll::Ready));
}

#[test]
fn block_of_a_shared_fallback_is_not_reported_as_confirmed() {
    let fixture = Fixture::start_with_shared_fallback();
    fixture.fallback_chain.lock().transactions.insert(290, vec![create_entry(WATCHED, IntentKey([5; 16]), [3; 64])]);
    let mut confirmed = fixture.connection.subscribe_confirmed_blocks().messages;
    let block = fixture.connection.subscribe_fallback_blocks(0, 290).messages.find_map(get_ready_block).unwrap();
    assert_eq!((block.slot, block.transactions.len()), (290, 1));
    let _blocks = fixture.connection.subscribe_blocks(280).unwrap();
    assert_eq!(confirmed.next().unwrap().unwrap().slot, 280);
}

#[test]
fn shared_fallback_that_keeps_failing_is_a_problem() {
    let fixture = Fixture::start_with_shared_fallback();
    fixture.fallback_chain.lock().failure_period = Some(1);
    wait_until(|| fixture.connection.find_problem().is_some_and(|problem| problem.contains("HTTP 503")));
    fixture.fallback_chain.lock().failure_period = None;
    wait_until(|| fixture.connection.find_problem().is_none());
}

#[test]
fn response_of_a_shared_fallback_is_read_only_up_to_a_limit() {
    let runtime = create_runtime();
    let url = start_server(&runtime, axum::Router::new().fallback(async || vec![b' '; (64 << 20) + 1]));
    let fixture = Fixture::start_with(|settings| settings.shared_rpc_urls = vec![url]);
    wait_until(|| fixture.connection.find_problem().is_some_and(|problem| problem.contains("max_response_bytes")));
}

#[test]
fn correct_reply_replaces_the_cached_entries_of_a_table() {
    let (fixture, other) = (Fixture::start(), Address::new_from_array([1; 32]));
    let cache = fixture.connection.get_table_cache();
    // A longer length than the table's makes the cache read it again.
    let read_entries =
        || cache.find_entries(&TABLE, 9).or(cache.find_entries(&TABLE, 1)).map(|entries| entries.to_vec());
    for entries in [vec![other, WATCHED, other], vec![WATCHED, other]] {
        store_table(&fixture, &entries, 0, 100);
        wait_until(|| read_entries().as_ref() == Some(&entries));
    }
}

fn throttle_next_request(fixture: &Fixture) {
    let mut chain = fixture.chain.lock();
    let failed_count = chain.request_count + 1;
    (chain.failed_request, chain.failure_status) = (Some(failed_count), Some(StatusCode::TOO_MANY_REQUESTS));
    drop(chain);
    wait_until(|| fixture.chain.lock().request_count >= failed_count);
}

/// Returns the height of the first reading that was polled after this call.
fn read_tip_height(fixture: &Fixture) -> Slot {
    let (started_at, mut reading) = (Instant::now(), None);
    wait_until(|| {
        reading = fixture.connection.get_tip_reading().filter(|reading| reading.sent_at >= started_at);
        reading.is_some()
    });
    reading.unwrap().height
}

#[test]
fn tip_reading_has_the_block_of_the_first_node_while_the_second_gets_the_polls() {
    let fixture = Fixture::start_with_fallback();
    assert_eq!(read_tip_height(&fixture), 332);
    throttle_next_request(&fixture);
    wait_until(|| count_polls(&fixture.fallback_chain.lock()) > 0);
    fixture.chain.lock().confirmed_height = 333;
    assert_eq!(read_tip_height(&fixture), 333);

    // A first node that is down costs no reading.
    fixture.chain.lock().failure_period = Some(1);
    fixture.fallback_chain.lock().confirmed_height = 334;
    wait_until(|| read_tip_height(&fixture) == 334);
}

#[test]
fn tip_reading_does_not_wait_for_the_previous_call_to_a_slow_first_node() {
    const DELAY: Duration = Duration::from_millis(600);
    let fixture = Fixture::start_with_fallback();
    assert_eq!(read_tip_height(&fixture), 332);
    throttle_next_request(&fixture);
    wait_until(|| count_polls(&fixture.fallback_chain.lock()) > 0);
    let mut chain = fixture.chain.lock();
    (chain.delay, chain.confirmed_height) = (DELAY, 333);
    drop(chain);
    // With serial calls, the polls of any three readings span at least `DELAY`.
    let mut poll_times = Vec::new();
    wait_until(|| {
        let reading = fixture.connection.get_tip_reading().filter(|reading| reading.height == 333);
        poll_times.extend(reading.map(|reading| reading.sent_at));
        poll_times.dedup();
        poll_times.windows(3).any(|times| times[2] - times[0] < DELAY)
    });
}

#[test]
fn node_that_trails_by_three_blocks_loses_the_polls_but_still_supplies_its_blocks() {
    let fixture = Fixture::start_with_fallback();
    wait_until(|| fixture.poll_link().unwrap().newest_slot == Some(332));
    let set_heights = |chain: &mut Chain| (chain.confirmed_height, chain.finalized_height) = (335, 335);
    set_heights(&mut fixture.fallback_chain.lock());
    wait_until(|| fixture.poll_link().unwrap().newest_slot == Some(335));
    fixture.fallback_chain.lock().missing_heights = vec![335];
    let blocks = fixture.connection.subscribe_blocks(331).unwrap().messages;
    wait_until(|| fixture.chain.lock().list_fetched_slots().contains(&convert_to_slot(335)));
    // Only a child shows that the second node is wrong to call the slot skipped.
    [&fixture.chain, &fixture.fallback_chain].iter().for_each(|chain| chain.lock().confirmed_height = 336);
    fixture.chain.lock().finalized_height = 336;
    assert!(blocks.take(5).map(|block| block.unwrap().slot).eq(331..=335));
}

#[test]
fn throttled_fallback_delays_no_block() {
    let fixture = Fixture::start_with_fallback();
    let mut fallback = fixture.fallback_chain.lock();
    (fallback.failure_period, fallback.failure_status) = (Some(1), Some(StatusCode::TOO_MANY_REQUESTS));
    drop(fallback);
    // Each pause is twice as long as the one before, and the later ones last until the next probe.
    fixture.chain.lock().failure_period = Some(5);
    let (sender, receiver) = std::sync::mpsc::channel();
    wait_until(|| fixture.fallback_chain.lock().request_count >= 7);
    fixture.chain.lock().failure_period = None;
    fixture.chain.lock().scripted_replies = [("getBlock", json!({"error": {"code": -32603, "message": ""}}))].into();
    let blocks = fixture.connection.subscribe_blocks(100).unwrap().messages;
    std::thread::spawn(move || sender.send(blocks.take(20).map(|block| block.unwrap().slot).collect::<Vec<_>>()));
    assert_eq!(receiver.recv_timeout(TIMEOUT).unwrap(), Vec::from_iter(100..120));
}

/// Waits until the results of two probes of the fallback have been applied.
fn wait_for_probes(fixture: &Fixture) {
    fixture.fallback_chain.lock().calls.clear();
    let count_probes =
        || fixture.fallback_chain.lock().calls.iter().filter(|call| call["method"] == "getHealth").count();
    wait_until(|| count_probes() >= 3);
}

#[test]
fn fallback_that_is_slow_or_has_a_wrong_height_takes_no_poll() {
    // The chain advances by four blocks during the slow node's delay.
    let faults: [fn(&mut Chain); 2] = [
        |chain| (chain.delay, chain.confirmed_height) = (Duration::from_millis(800), 336),
        |chain| chain.height_error = 10,
    ];
    for apply_fault in faults {
        let fixture = Fixture::start_with_fallback();
        wait_until(|| fixture.poll_link().unwrap().newest_slot == Some(332));
        apply_fault(&mut fixture.fallback_chain.lock());
        wait_for_probes(&fixture);
        // A demotion lasts 10 s, and the next probe would renew it.
        fixture.chain.lock().calls.clear();
        wait_until(|| fixture.chain.lock().calls.iter().any(|call| call["method"] == "getMultipleAccounts"));
    }
}

#[test]
fn finalized_block_advances_although_the_first_node_reports_an_old_or_wrong_one() {
    for height_error in [0, 10] {
        let fixture = Fixture::start_with_fallback();
        wait_until(|| fixture.poll_link().unwrap().final_slot == 300);
        fixture.chain.lock().height_error = height_error;
        fixture.fallback_chain.lock().finalized_height = 305;
        wait_until(|| fixture.poll_link().unwrap().final_slot == 305);
    }
}

#[test]
fn block_is_not_followed_while_the_confirmed_chain_has_other_heights() {
    let fixture = Fixture::start_with_chain(|chain| chain.height_error = 10);
    wait_until(|| fixture.poll_link().unwrap().final_slot == 310);
    let (heights, error) = fixture.read_heights(250, 1);
    assert!(heights.is_empty() && error.is_some(), "heights={heights:?}");
}

/// Returns the first slot of the state feed, which later slots and expiries are counted from.
fn read_first_slot(fixture: &Fixture) -> Slot {
    fixture.connection.subscribe_state().unwrap().messages.next().unwrap().unwrap().get_newest_slot()
}

#[test]
fn wrong_heights_of_a_shared_fallback_are_never_published_before_the_own_node_answers() {
    for height_error in [-150, 1_000_000] {
        let fixture = Fixture::start_without_own_node(height_error);
        wait_for_probes(&fixture);
        assert_eq!((fixture.connection.get_height_anchor(), fixture.poll_link().unwrap().newest_slot), (None, None));
        fixture.chain.lock().failure_period = None;
        assert_eq!(read_first_slot(&fixture), 332);
        wait_until(|| fixture.poll_link().unwrap().newest_slot == Some(332));
    }
}

#[test]
fn fallback_that_reports_a_distant_processed_block_delays_no_start_and_chooses_no_leader() {
    let fixture = Fixture::start_with_two_chains(
        |_| {},
        |shared| (shared.height_error, shared.slot_error) = (100_000, 1_000_000),
    );
    wait_until(|| fixture.poll_link().unwrap().newest_slot == Some(332));
    let has_schedule_call = |chain: &Chain| chain.calls.iter().any(|call| call["method"] == "getSlotLeaders");
    wait_until(|| has_schedule_call(&fixture.chain.lock()) || has_schedule_call(&fixture.fallback_chain.lock()));
    let earlier_calls = fixture.fallback_chain.lock().calls.clone();
    fixture.chain.lock().failure_period = Some(1);
    wait_for_probes(&fixture);
    let calls = [&fixture.chain, &fixture.fallback_chain].map(|chain| chain.lock().calls.clone()).concat();
    let mut schedule_calls = calls.iter().chain(&earlier_calls).filter(|call| call["method"] == "getSlotLeaders");
    assert!(schedule_calls.all(|call| call["params"][0].as_u64() < Some(1_000_000)));
}

/// Returns the number of polls that `chain` has answered.
fn count_polls(chain: &Chain) -> usize {
    let is_poll = |call: &&Value| call["method"] == "getMultipleAccounts" && call["params"][0][1].is_string();
    chain.calls.iter().filter(is_poll).count()
}

#[test]
fn node_that_keeps_failing_loses_its_calls() {
    let fixture = Fixture::start_with_fallback();
    wait_until(|| fixture.poll_link().unwrap().newest_slot == Some(332));
    fixture.chain.lock().failure_period = Some(1);
    let request_count = fixture.chain.lock().request_count;
    // Without a demotion, each of the fallback's polls follows a failed one.
    wait_until(|| {
        count_polls(&fixture.fallback_chain.lock()) > fixture.chain.lock().request_count - request_count + 20
    });
}

#[test]
fn node_that_has_throttled_once_precedes_a_fallback_that_is_dead_or_frozen() {
    let faults: [fn(&mut Chain); 2] =
        [|chain| chain.delay = TIMEOUT, |chain| (chain.confirmed_height, chain.finalized_height) = (200, 200)];
    for apply_fault in faults {
        let fixture = Fixture::start_with_fallback();
        apply_fault(&mut fixture.fallback_chain.lock());
        wait_until(|| fixture.chain.lock().calls.iter().filter(|call| call["method"] == "getHealth").count() >= 5);
        let mut chain = fixture.chain.lock();
        let failed_count = chain.request_count + 1;
        (chain.failed_request, chain.failure_status) = (Some(failed_count), Some(StatusCode::TOO_MANY_REQUESTS));
        fixture.fallback_chain.lock().first_methods.clear();
        drop(chain);
        wait_until(|| fixture.chain.lock().request_count > failed_count + 20);
        assert!(!fixture.fallback_chain.lock().first_methods.contains(&"getMultipleAccounts".into()));
    }
}

#[test]
fn confirmed_block_that_only_a_shared_fallback_calls_final_is_not_followed() {
    let fixture = Fixture::start_with_shared_fallback();
    wait_for_probes(&fixture);
    let mut confirmed = fixture.connection.subscribe_confirmed_blocks().messages;
    let mut blocks = fixture.connection.subscribe_blocks(301).unwrap().messages;
    assert_eq!(confirmed.next().unwrap().unwrap().slot, 301);
    fixture.fallback_chain.lock().finalized_height = 305;
    let reader = std::thread::spawn(move || blocks.next().unwrap());
    wait_for_probes(&fixture);
    assert_eq!((fixture.poll_link().unwrap().final_slot, reader.is_finished()), (300, false));

    // The cluster abandons the block, and its replacement holds a landing.
    for chain in [&fixture.chain, &fixture.fallback_chain] {
        let mut chain = chain.lock();
        chain.transactions.insert(301, vec![create_entry(WATCHED, IntentKey([5; 16]), [3; 64])]);
        (chain.fork, chain.confirmed_height, chain.finalized_height) = (1, 340, 308);
    }
    wait_until(|| fixture.poll_link().unwrap().final_slot == 308);
    assert!(reader.join().unwrap().is_err());
    let block = fixture.connection.subscribe_blocks(301).unwrap().messages.next().unwrap().unwrap();
    assert_eq!(block.transactions.len(), 1);
}

#[test]
fn second_own_node_replaces_one_that_reports_an_old_finalized_block() {
    let fixture = Fixture::start_with_fallback();
    fixture.chain.lock().reported_final_height = Some(200);
    [&fixture.chain, &fixture.fallback_chain].iter().for_each(|chain| chain.lock().finalized_height = 303);
    assert_eq!(fixture.read_heights(301, 3).0, [301, 302, 303]);
}

#[test]
fn shared_fallback_that_calls_confirmed_blocks_final_supplies_none_early() {
    let fixture = Fixture::start_with_two_chains(|_| {}, |shared| shared.finalized_height = 332);
    wait_for_probes(&fixture);
    let (sender, receiver) = std::sync::mpsc::channel();
    let blocks = fixture.connection.subscribe_fallback_blocks(0, 301).messages;
    std::thread::spawn(move || {
        blocks.filter_map(get_ready_block).take(1).for_each(|block| _ = sender.send(block.slot))
    });
    wait_until(|| fixture.fallback_chain.lock().list_fetched_slots().contains(&convert_to_slot(301)));
    wait_for_probes(&fixture);
    assert_eq!((fixture.poll_link().unwrap().final_slot, receiver.try_recv().ok()), (300, None));
    fixture.chain.lock().finalized_height = 301;
    assert_eq!(receiver.recv_timeout(TIMEOUT).unwrap(), 301);
}

#[test]
fn own_node_that_hangs_ends_the_block_subscription_after_one_timeout() {
    let fixture = Fixture::start_with_two_chains(|own| own.hanging_method = Some("getBlock"), |_| {});
    assert!(fixture.read_heights(100, 1).1.unwrap().to_string().contains("no reply"));
    assert_eq!(fixture.chain.lock().first_methods.iter().filter(|&method| method == "getBlock").count(), 1);
}
