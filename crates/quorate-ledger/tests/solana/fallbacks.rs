//! What a fallback may decide, and what its faults may cost.

use std::time::Duration;

use axum::http::StatusCode;
use quorate_ledger::{ChainFeed, HeightAnchor, LedgerError, PeerAnchor};
use quorate_types::{IntentKey, Slot};
use serde_json::{Value, json};

use crate::fixture::*;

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

#[test]
fn shared_fallback_supplies_state_and_landings_while_the_own_node_fails() {
    let fixture = Fixture::start_with_shared_fallback();
    wait_until(|| fixture.poll_link().unwrap().newest_slot == Some(332));
    fixture.chain.lock().failure_period = Some(1);
    let mut fallback = fixture.fallback_chain.lock();
    fallback.transactions.insert(335, vec![create_entry(WATCHED, IntentKey([5; 16]), [3; 64])]);
    (fallback.confirmed_height, fallback.finalized_height) = (340, 338);
    drop(fallback);
    wait_until(|| fixture.poll_link().unwrap().newest_slot == Some(340));
    let block = fixture.connection.subscribe_fallback_blocks(None, 335).unwrap().messages.next().unwrap().unwrap();
    assert_eq!((block.slot, block.transactions.len()), (335, 1));
}

#[test]
fn node_that_trails_by_three_blocks_loses_the_polls_but_still_supplies_its_blocks() {
    let fixture = Fixture::start_with_shared_fallback();
    wait_until(|| fixture.poll_link().unwrap().newest_slot == Some(332));
    let set_heights = |chain: &mut Chain| (chain.confirmed_height, chain.finalized_height) = (335, 335);
    set_heights(&mut fixture.fallback_chain.lock());
    wait_until(|| fixture.poll_link().unwrap().newest_slot == Some(335));
    let blocks = fixture.connection.subscribe_blocks(331).unwrap().messages;
    wait_until(|| fixture.chain.lock().list_fetched_slots().contains(&convert_to_slot(335)));
    set_heights(&mut fixture.chain.lock());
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
    let faults: [fn(&mut Chain); 3] = [
        |chain| (chain.delay, chain.confirmed_height) = (Duration::from_millis(800), 336),
        |chain| chain.height_error = 10,
        |chain| (chain.height_error, chain.slot_error, chain.context_error) = (1_000, 1_000, 1_000),
    ];
    for apply_fault in faults {
        let fixture = Fixture::start_with_shared_fallback();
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
        let fixture = Fixture::start_with_shared_fallback();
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

/// Waits until the connection has rejected the fallback's bank twice more.
fn expect_unverified_heights(fixture: &Fixture) {
    fixture.fallback_chain.lock().calls.clear();
    wait_until(|| count_polls(&fixture.fallback_chain.lock()) >= 3);
    assert_eq!((fixture.connection.get_height_anchor(), fixture.poll_link().unwrap().newest_slot), (None, None));
    assert!(fixture.connection.needs_peer_anchors());
    assert!(fixture.connection.find_problem().unwrap().contains("heights"));
}

fn create_peer_anchor(fixture: &Fixture, height_error: i64, independent_fallbacks: &[usize]) -> PeerAnchor {
    let anchor = HeightAnchor {
        height: 300_u64.saturating_add_signed(height_error),
        blockhash: fixture.chain.lock().get_hash(300),
    };
    PeerAnchor { anchor, independent_fallbacks: independent_fallbacks.to_vec() }
}

#[test]
fn wrong_heights_of_a_shared_fallback_are_never_published_before_the_own_node_answers() {
    for height_error in [-150, 1_000_000] {
        let fixture = Fixture::start_without_own_node(height_error);
        expect_unverified_heights(&fixture);
        fixture.chain.lock().failure_period = None;
        assert_eq!(read_first_slot(&fixture), 332);
        wait_until(|| fixture.poll_link().unwrap().newest_slot == Some(332));
    }
}

#[test]
fn three_peers_replace_the_wrong_heights_of_a_shared_fallback() {
    let fixture = Fixture::start_without_own_node(-40);
    let [right, wrong] = [0, -40].map(|height_error| create_peer_anchor(&fixture, height_error, &[0]));
    fixture.connection.set_peer_anchors(vec![wrong.clone(), right.clone(), right.clone()], 3);
    expect_unverified_heights(&fixture);
    fixture.connection.set_peer_anchors(vec![wrong, right.clone(), right.clone(), right.clone()], 3);
    assert_eq!(read_first_slot(&fixture), 332);
    wait_until(|| fixture.poll_link().is_ok_and(|link| (link.newest_slot, link.final_slot) == (Some(332), 300)));
    assert_eq!(fixture.connection.get_height_anchor(), Some(right.anchor));
    assert!(!fixture.connection.needs_peer_anchors());
}

#[test]
fn two_peers_verify_a_shared_fallback_that_is_the_own_node_of_neither() {
    let fixture = Fixture::start_without_own_node(0);
    let [independent, dependent] = [&[0][..], &[]].map(|indexes| create_peer_anchor(&fixture, 0, indexes));
    fixture.connection.set_peer_anchors(vec![independent.clone(), dependent], 3);
    expect_unverified_heights(&fixture);
    fixture.connection.set_peer_anchors(vec![independent; 2], 3);
    assert_eq!(read_first_slot(&fixture), 332);
}

#[test]
fn chain_that_is_read_anew_from_a_shared_fallback_keeps_its_heights() {
    let fixture = Fixture::start_with_shared_fallback();
    wait_until(|| fixture.poll_link().unwrap().newest_slot == Some(332));
    let mut fallback = fixture.fallback_chain.lock();
    (fallback.height_error, fallback.confirmed_height, fallback.fork) = (-40, 340, 1);
    drop(fallback);
    fixture.chain.lock().failure_period = Some(1);
    wait_until(|| fixture.connection.needs_peer_anchors());
    fixture.fallback_chain.lock().fork = 0;
    wait_until(|| fixture.poll_link().unwrap().newest_slot == Some(340));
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
    let fixture = Fixture::start_with_shared_fallback();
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
        let fixture = Fixture::start_with_two_chains(|_| {}, apply_fault);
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
    // The claim is too close to the own node's to be contradicted.
    fixture.fallback_chain.lock().finalized_height = 305;
    wait_until(|| fixture.poll_link().unwrap().final_slot == 305);
    assert!(blocks.next().unwrap().unwrap_err().to_string().contains("no own node"));

    // The cluster abandons the block, and its replacement holds a landing.
    for chain in [&fixture.chain, &fixture.fallback_chain] {
        let mut chain = chain.lock();
        chain.transactions.insert(301, vec![create_entry(WATCHED, IntentKey([5; 16]), [3; 64])]);
        (chain.fork, chain.confirmed_height, chain.finalized_height) = (1, 340, 308);
    }
    wait_until(|| fixture.poll_link().unwrap().final_slot == 308);
    let block = fixture.connection.subscribe_blocks(301).unwrap().messages.next().unwrap().unwrap();
    assert_eq!(block.transactions.len(), 1);
}

#[test]
fn own_node_that_reports_an_old_finalized_block_proves_finality_with_the_block_itself() {
    let fixture = Fixture::start_with_two_chains(|own| own.reported_final_height = Some(200), |_| {});
    assert_eq!(fixture.read_heights(298, 3).0, [298, 299, 300]);
}

#[test]
fn shared_fallback_that_calls_confirmed_blocks_final_answers_no_landing_early() {
    let fixture = Fixture::start_with_two_chains(|_| {}, |shared| shared.finalized_height = 332);
    wait_for_probes(&fixture);
    let (sender, receiver) = std::sync::mpsc::channel();
    let blocks = fixture.connection.subscribe_fallback_blocks(None, 301).unwrap().messages;
    std::thread::spawn(move || blocks.take(1).for_each(|block| _ = sender.send(block.unwrap().slot)));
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
