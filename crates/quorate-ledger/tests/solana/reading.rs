//! Blocks and state.

use quorate_ledger::{ChainFeed, LedgerConnection, LedgerError};
use quorate_transaction::{Address, Hash, PinnedState, RefusalReason, encode_intent_address};
use quorate_types::IntentKey;
use serde_json::{Value, json};

use crate::fixture::*;

#[test]
fn blocks_start_at_any_height_across_skipped_slots_without_reading_an_earlier_one() {
    let fixture = Fixture::start();
    for height in [2, 101, 102, 298] {
        fixture.chain.lock().missing_heights = (1..height).collect();
        assert_eq!(fixture.read_heights(height, 3).0, [height, height + 1, height + 2]);
    }
}

#[test]
fn block_before_thousands_of_skipped_slots_is_found() {
    let tip_height = LONG_SKIP_HEIGHT + 100;
    let fixture =
        Fixture::start_with_chain(|chain| (chain.confirmed_height, chain.finalized_height) = (tip_height, tip_height));
    for height in [LONG_SKIP_HEIGHT - 20, LONG_SKIP_HEIGHT, LONG_SKIP_HEIGHT + 1] {
        let (heights, error) = fixture.read_heights(height, 1);
        assert_eq!(heights, [height], "error={error:?}");
    }
}

#[test]
fn start_that_waits_for_get_health_names_the_method() {
    let fixture = Fixture::start_with_chain(|chain| chain.lacks_health = true);
    wait_until(|| fixture.connection.find_problem().is_some_and(|problem| problem.contains("getHealth")));
    fixture.chain.lock().lacks_health = false;
    wait_until(|| fixture.poll_link().unwrap().newest_slot.is_some() && fixture.connection.find_problem().is_none());
}

/// Returns the number of polls during 100 calls for the blocks of a recovery.
fn count_recovery_polls(is_voting: bool) -> usize {
    let fixture = Fixture::start_with(|settings| settings.max_requests_per_s = 50);
    fixture.connection.set_recovering(true);
    fixture.connection.set_voting(is_voting);
    let _blocks = fixture.connection.subscribe_blocks(100).unwrap();
    let count_calls = |method: &str| fixture.chain.lock().calls.iter().filter(|call| call["method"] == method).count();
    wait_until(|| !fixture.chain.lock().list_fetched_slots().is_empty());
    fixture.chain.lock().calls.clear();
    wait_until(|| count_calls("getBlock") >= 100);
    count_calls("getMultipleAccounts")
}

#[test]
fn polls_yield_to_the_blocks_of_a_recovery() {
    // At their full rate, the polls outnumber the blocks.
    let poll_count = count_recovery_polls(false);
    assert!(poll_count < 60, "poll_count={poll_count}");
}

#[test]
fn polls_of_an_executor_that_votes_during_its_recovery_keep_up_with_the_blocks() {
    let poll_count = count_recovery_polls(true);
    assert!(poll_count >= 10, "poll_count={poll_count}");
}

#[test]
fn old_block_is_read_before_the_first_probe_has_ended() {
    let fixture = Fixture::start_with_chain(|chain| {
        chain.hanging_method = Some("getEpochInfo");
        let value = json!({"blockhash": chain.get_hash(332).to_string(), "lastValidBlockHeight": 332 + 150});
        let anchor = json!({"result": {"context": {"slot": convert_to_slot(332)}, "value": value}});
        let failure = json!({"error": {"code": -32603, "message": ""}});
        // The confirmed bank is known at once, and the finalized block only after three retries.
        let replies = [&anchor, &anchor, &failure, &failure, &failure];
        chain.scripted_replies = replies.map(|reply| ("getLatestBlockhash", reply.clone())).into();
    });
    assert_eq!(fixture.read_heights(100, 2).0, [100, 101]);
}

#[test]
fn missing_block_is_never_passed_over() {
    let fixture = Fixture::start();
    fixture.chain.lock().missing_heights = vec![102, 103];
    let (heights, error) = fixture.read_heights(100, 5);
    assert_eq!(heights, [100, 101]);
    assert!(matches!(error, Some(LedgerError::MissingBlock(_))), "error={error:?}");
    let (heights, error) = fixture.read_heights(102, 1);
    assert!(heights.is_empty());
    assert!(matches!(error, Some(LedgerError::MissingBlock(cause)) if cause.contains("block of height 102")));
}

#[test]
fn search_before_the_nodes_history_ends_after_few_calls() {
    let fixture = Fixture::start();
    fixture.chain.lock().missing_heights = (1..290).collect();
    let (_, error) = fixture.read_heights(250, 1);
    assert!(matches!(error, Some(LedgerError::MissingBlock(_))), "error={error:?}");
    let call_count = fixture.chain.lock().calls.iter().filter(|call| call["method"] == "getBlock").count();
    assert!(call_count < 50, "call_count={call_count}");
}

#[test]
fn fallback_fills_a_gap_and_replaces_a_node_that_fails() {
    let fixture = Fixture::start_with_fallback();
    fixture.chain.lock().missing_heights = (102..180).collect();
    assert_eq!(fixture.read_heights(100, 100).0, Vec::from_iter(100..200));
    assert_eq!(fixture.read_heights(110, 2).0, [110, 111]);
    fixture.chain.lock().failure_period = Some(1);
    fixture.fallback_chain.lock().confirmed_height = 340;
    wait_until(|| fixture.poll_link().unwrap().newest_slot == Some(340));
    assert_eq!(fixture.read_heights(200, 20).0, Vec::from_iter(200..220));
}

#[test]
fn failed_requests_end_no_subscription_and_are_reported() {
    let fixture = Fixture::start();
    let mut windows = fixture.connection.subscribe_state().unwrap().messages;
    windows.next().unwrap().unwrap();
    assert_eq!(fixture.connection.find_problem(), None);
    fixture.chain.lock().failure_period = Some(20);
    assert_eq!(fixture.read_heights(100, 200).0, Vec::from_iter(100..300));
    for height in 333..353 {
        fixture.chain.lock().confirmed_height = height;
        assert!(windows.next().unwrap().unwrap().get_pinned_state(height - 1).is_ok(), "height={height}");
    }
    wait_until(|| fixture.connection.find_problem().is_some_and(|problem| problem.contains("503")));
    assert!(!fixture.connection.find_problem().unwrap_or_default().contains("secret"));
    fixture.chain.lock().failure_period = None;
    wait_until(|| fixture.connection.find_problem().is_none());
}

#[test]
fn block_is_fetched_once_and_is_final_only_after_it_is_confirmed() {
    let fixture = Fixture::start();
    let confirmed = fixture.connection.subscribe_confirmed_blocks().messages;
    let blocks = fixture.connection.subscribe_blocks(301).unwrap().messages;
    assert!(confirmed.take(32).map(|block| block.unwrap().slot).eq(301..=332));
    fixture.chain.lock().finalized_height = 332;
    assert!(blocks.take(32).map(|block| block.unwrap().slot).eq(301..=332));
    let mut slots = fixture.chain.lock().list_fetched_slots();
    slots.sort_unstable();
    assert_eq!(slots, Vec::from_iter(convert_to_slot(301)..=convert_to_slot(332)));
}

#[test]
fn confirmed_block_of_another_fork_never_becomes_final() {
    let fixture = Fixture::start();
    let mut confirmed = fixture.connection.subscribe_confirmed_blocks().messages;
    let mut blocks = fixture.connection.subscribe_blocks(332).unwrap().messages;
    assert_eq!(confirmed.next().unwrap().unwrap().slot, 332);
    let mut chain = fixture.chain.lock();
    (chain.fork, chain.confirmed_height, chain.finalized_height) = (1, 333, 332);
    drop(chain);
    assert!(blocks.next().unwrap().is_err() && blocks.next().is_none());
}

#[test]
fn block_with_another_parent_ends_the_subscription() {
    let fixture = Fixture::start();
    fixture.chain.lock().finalized_height = 332;
    let mut blocks = fixture.connection.subscribe_blocks(332).unwrap().messages;
    assert_eq!(blocks.next().unwrap().unwrap().slot, 332);
    let mut chain = fixture.chain.lock();
    (chain.fork, chain.confirmed_height, chain.finalized_height) = (1, 333, 333);
    drop(chain);
    assert!(blocks.next().unwrap().unwrap_err().to_string().contains("parent") && blocks.next().is_none());
}

#[test]
fn only_a_watched_fee_payers_transaction_must_be_valid() {
    let fixture = Fixture::start_with_fallback();
    fixture.connection.set_fee_payer_filter(Box::new(|fee_payer| *fee_payer == WATCHED));
    let [own, strangers] = [WATCHED, Address::default()].map(|payer| create_entry(payer, IntentKey([5; 16]), [3; 64]));
    let remove_metadata = |entry: &Value| json!({"transaction": entry["transaction"], "meta": null});
    let of_later_version = json!({"transaction": ["AQID", "base64"], "version": 2});
    let entries = vec![remove_metadata(&strangers), of_later_version, own.clone()];
    fixture.chain.lock().transactions = [(100, entries), (101, vec![remove_metadata(&own)])].into();
    fixture.fallback_chain.lock().transactions.insert(101, vec![own]);

    let mut blocks = fixture.connection.subscribe_blocks(100).unwrap().messages;
    let entries = blocks.next().unwrap().unwrap().transactions;
    assert_eq!(entries.iter().map(|entry| entry.intent_key).collect::<Vec<_>>(), [None, Some(IntentKey([5; 16]))]);
    assert!(blocks.next().unwrap().unwrap_err().to_string().contains("invalid transaction"));
    let block = fixture.connection.subscribe_blocks(101).unwrap().messages.next().unwrap().unwrap();
    assert_eq!(block.transactions.len(), 1, "the next attempt must go to the fallback");
}

#[test]
fn node_that_knows_its_lag_reports_the_clusters_height() {
    let fixture = Fixture::start();
    wait_until(|| fixture.poll_link().unwrap().newest_slot == Some(332));
    fixture.chain.lock().lag_slots = 40;
    wait_until(|| fixture.poll_link().unwrap().newest_slot == Some(372));
}

#[test]
fn calls_stay_inside_the_rate_limit_while_the_reader_catches_up() {
    let started_at = std::time::Instant::now();
    let fixture = Fixture::start_with(|settings| settings.max_requests_per_s = 50);
    assert_eq!(fixture.read_heights(200, 30).0.len(), 30);
    let call_count = fixture.chain.lock().calls.len();
    assert!(call_count as f64 <= 17.0 + 50.0 * started_at.elapsed().as_secs_f64(), "call_count={call_count}");
}

#[test]
fn only_a_new_cluster_skips_to_its_first_block_and_only_once_that_is_due() {
    let fixture = Fixture::start_with(|settings| settings.first_block_height = 200);
    assert_eq!(fixture.read_heights(1, 3).0, [199, 200, 201]);
    assert_eq!(fixture.read_heights(50, 2).0, [50, 51]);
    let (heights, error) =
        Fixture::start_with(|settings| settings.first_block_height = convert_to_slot(200)).read_heights(1, 1);
    assert!(heights.is_empty() && error.unwrap().to_string().contains("first_block_height is 1300"));
}

#[test]
fn intent_key_is_read_from_the_last_static_key_only() {
    let fixture = Fixture::start();
    let key = IntentKey([5; 16]);
    let create_entry = |source: &str| {
        let keys = [(WATCHED, "transaction"), (encode_intent_address(key), source), (WATCHED, "lookupTable")];
        let keys = keys.map(|(address, source)| json!({"pubkey": address.to_string(), "source": source}));
        let transaction = json!({"signatures": [bs58::encode([3; 64]).into_string()], "accountKeys": keys});
        json!({"transaction": transaction, "meta": {"err": "AccountInUse", "fee": 5000}})
    };
    fixture.chain.lock().transactions.insert(100, vec![create_entry("transaction"), create_entry("lookupTable")]);
    let entries = fixture.connection.subscribe_blocks(100).unwrap().messages.next().unwrap().unwrap().transactions;
    assert_eq!(entries.iter().map(|entry| entry.intent_key).collect::<Vec<_>>(), [Some(key), None]);
    assert_eq!(entries[0].execution.error.unwrap().to_string(), r#""AccountInUse""#);
    assert_eq!(entries[0].execution.solana_slot, Some(convert_to_slot(100)));
}

#[test]
fn transaction_is_found_by_each_signer_and_by_no_other_account() {
    let (fixture, stranger) = (Fixture::start(), Address::default());
    let create_entry = |(index, (keys, signer_count)): (usize, ([Address; 3], usize))| {
        let keys = keys.map(|address| json!({"pubkey": address.to_string(), "source": "transaction"}));
        let signatures = vec![bs58::encode([index as u8; 64]).into_string(); signer_count];
        json!({"transaction": {"signatures": signatures, "accountKeys": keys}, "meta": {"err": null, "fee": 5000}})
    };
    let transactions = [
        ([stranger, WATCHED, stranger], 1),
        ([WATCHED, stranger, stranger], 1),
        ([stranger, stranger, WATCHED], 2),
        ([stranger, stranger, WATCHED], 3),
    ];
    let unparsed = json!({"transaction": ["AQID", "base64"], "version": 2});
    let entries = std::iter::once(unparsed).chain(transactions.into_iter().enumerate().map(create_entry));
    let remove_metadata = |entry: Value| json!({"transaction": entry["transaction"], "meta": null, "version": 2});
    fixture.chain.lock().transactions =
        [(100, entries.clone().collect()), (101, entries.map(remove_metadata).collect())].into();
    // `WATCHED` is an authority here, so its transactions need not be valid.
    fixture.connection.set_fee_payer_filter(Box::new(|_| false));
    for block in fixture.connection.subscribe_blocks(100).unwrap().messages.take(2).map(Result::unwrap) {
        let signed = block.find_signed(|signer| *signer == WATCHED);
        assert_eq!(signed.map(|entry| entry.signature.0[0]).collect::<Vec<_>>(), [1, 3], "height={}", block.slot);
    }
}

#[test]
fn node_of_another_cluster_gives_no_block_and_is_unusable() {
    let fixture = Fixture::start();
    assert_eq!(fixture.read_heights(100, 1).0, [100]);
    fixture.chain.lock().genesis_hash = Hash::new_from_array([1; 32]);
    let (heights, error) = fixture.read_heights(101, 1);
    assert!(heights.is_empty());
    assert!(matches!(error, Some(LedgerError::Unusable(cause)) if cause.contains("genesis hash")));
    assert!(matches!(fixture.poll_link(), Err(LedgerError::Unusable(_))));
    assert!(!fixture.connection.get_name().contains("secret"));
}

#[test]
fn finalized_block_of_another_chain_is_never_published() {
    let fixture = Fixture::start();
    wait_until(|| fixture.poll_link().unwrap().final_slot == 300);
    let mut blocks = fixture.connection.subscribe_blocks(301).unwrap().messages;
    let create_reply = |height: u64| {
        let value = json!({"blockhash": Hash::default().to_string(), "lastValidBlockHeight": height + 150});
        ("getLatestBlockhash", json!({"result": {"context": {"slot": convert_to_slot(height)}, "value": value}}))
    };
    fixture.chain.lock().scripted_replies = [320, 1_000_000, 320].map(create_reply).into();
    wait_until(|| {
        assert_eq!(fixture.poll_link().unwrap().final_slot, 300);
        fixture.chain.lock().scripted_replies.is_empty()
    });
    fixture.chain.lock().finalized_height = 301;
    assert_eq!(blocks.next().unwrap().unwrap().slot, 301);
}

#[test]
fn one_reply_with_a_wrong_height_is_never_published() {
    for is_first in [true, false] {
        let fixture = Fixture::start_with_chain(|chain| {
            let create_reply = |height: u64| {
                let value = json!({"blockhash": chain.get_hash(332).to_string(), "lastValidBlockHeight": height + 150});
                ("getLatestBlockhash", json!({"result": {"context": {"slot": convert_to_slot(332)}, "value": value}}))
            };
            chain.scripted_replies = if is_first { [342, 332] } else { [332, 342] }.map(create_reply).into();
        });
        let window = fixture.connection.subscribe_state().unwrap().messages.next().unwrap().unwrap();
        assert_eq!(window.get_newest_slot(), 332, "is_first={is_first}");
    }
}

#[test]
fn pin_is_stale_after_eight_blocks() {
    let fixture = Fixture::start();
    let mut windows = fixture.connection.subscribe_state().unwrap().messages;
    assert_eq!(windows.next().unwrap().unwrap().get_newest_slot(), 332);
    fixture.chain.lock().confirmed_height = 345;
    let window = windows.next().unwrap().unwrap();
    let oldest_state = window.get_pinned_state(337).unwrap();
    assert_eq!(oldest_state.get_blockhash(337 - 149), Some(&fixture.chain.lock().get_hash(337 - 149)));
    assert!(window.get_pinned_state(336).is_err());
}

#[test]
fn block_between_two_polls_has_blockhashes_and_no_accounts() {
    let fixture = Fixture::start();
    let mut windows = fixture.connection.subscribe_state().unwrap().messages;
    assert_eq!(windows.next().unwrap().unwrap().get_newest_slot(), 332);
    fixture.chain.lock().confirmed_height = 334;
    let window = windows.next().unwrap().unwrap();
    let read_lamports = |height, address| {
        let state = window.get_pinned_state(height).unwrap();
        assert_eq!(state.get_blockhash(height - 149), Some(&fixture.chain.lock().get_hash(height - 149)));
        PinnedState::new(state, WATCHED).read_account(&address).map(|account| account.lamports)
    };
    let expected = [Ok(332), Err(RefusalReason::PinUnavailable), Ok(334)];
    assert_eq!([332, 333, 334].map(|height| read_lamports(height, WATCHED)), expected);
    assert_eq!(window.find_incomplete_slots().unpolled, 0b10);
    assert_eq!(read_lamports(333, Address::default()), Err(RefusalReason::AccountNotWatched));

    let mut chain = fixture.chain.lock();
    (chain.confirmed_height, chain.fork) = (335, 1);
    drop(chain);
    assert!(
        windows.next().unwrap().unwrap().get_pinned_state(334).is_err(),
        "a confirmed block of another fork must discard the window"
    );
}

#[test]
fn polls_go_on_after_a_reply_with_a_distant_slot() {
    let fixture = Fixture::start();
    wait_until(|| fixture.poll_link().unwrap().newest_slot == Some(332));
    for (context_error, height) in [(100_000, 333), (0, 334)] {
        let mut chain = fixture.chain.lock();
        (chain.context_error, chain.confirmed_height) = (context_error, height);
        drop(chain);
        wait_until(|| fixture.poll_link().unwrap().newest_slot == Some(height));
    }
}

#[test]
fn block_that_the_node_denies_after_confirming_it_is_requested_again() {
    let fixture = Fixture::start();
    let mut heights = fixture.connection.subscribe_blocks(332).unwrap().messages.map(|block| block.unwrap().slot);
    fixture.chain.lock().finalized_height = 332;
    assert_eq!(heights.next(), Some(332));
    let mut chain = fixture.chain.lock();
    (chain.confirmed_height, chain.finalized_height, chain.missing_heights) = (333, 333, vec![333]);
    drop(chain);
    // No later block exists that could name it as its parent.
    wait_until(|| fixture.chain.lock().list_fetched_slots().contains(&convert_to_slot(333)));
    fixture.chain.lock().missing_heights.clear();
    wait_until(|| {
        fixture.chain.lock().list_fetched_slots().iter().filter(|&&slot| slot == convert_to_slot(333)).count() > 1
    });
    assert_eq!(heights.next(), Some(333));
}
