//! The timestamps and epoch records of blocks, and the sending of a record.

use quorate_ledger::{Block, ChainFeed};
use quorate_transaction::{Account, Address, Hash, SigningKey, build_record_transaction, parse_transaction};
use quorate_types::{IntentKey, RecordEntry, Slot};
use serde_json::{Value, json};

use crate::fixture::*;
use crate::sending::{KEY, create_transaction, offer_copy};

fn get_record_payer() -> SigningKey {
    SigningKey::from_seed([4; 32])
}

/// Returns a block's entry for a record whose memo is `height`, and what a block must show of it.
fn create_record_entry(height: Slot, pre_lamports: u64) -> (Value, RecordEntry) {
    let memo = height.to_le_bytes().repeat(20);
    let built = build_record_transaction(&get_record_payer(), 2, &memo, &Hash::default()).unwrap();
    let keys = parse_transaction(&built.bytes).unwrap().account_keys.iter();
    let keys = Vec::from_iter(keys.map(|address| json!({"pubkey": address.to_string(), "source": "transaction"})));
    let entry = json!({
        "transaction": {"signatures": [bs58::encode(built.signature.0).into_string()], "accountKeys": keys},
        "meta": {"err": null, "fee": 15_000, "preBalances": [pre_lamports], "postBalances": [pre_lamports - 15_000]},
    });
    let fee_payer = get_record_payer().get_address();
    (entry, RecordEntry { group: 2, fee_payer, signature: built.signature, memo: memo.into() })
}

#[test]
fn recovery_finds_every_record_even_if_the_index_omits_one() {
    const RECORD_HEIGHTS: [Slot; 4] = [50, 110, 500, 700];
    const TIP_HEIGHT: Slot = 900;
    let record_payer = get_record_payer().get_address();
    for (unindexed_heights, is_skipping) in [(&[][..], true), (&[500], false), (&[700], false)] {
        let fixture = Fixture::start_with_chain(|chain| {
            (chain.confirmed_height, chain.finalized_height) = (TIP_HEIGHT, TIP_HEIGHT);
            for (height, count) in RECORD_HEIGHTS.into_iter().zip(0..) {
                chain.transactions.insert(height, vec![create_record_entry(height, 1_000_000 - count * 15_000).0]);
            }
            chain.accounts.insert(record_payer.to_string(), Account { lamports: 940_000, ..Account::default() });
            chain.unindexed_heights = unindexed_heights.into();
        });
        fixture.connection.set_recovering(true);
        fixture.connection.set_key_lister(Box::new(move || vec![record_payer]));
        let blocks = fixture.connection.subscribe_blocks(100).unwrap().messages.map(Result::unwrap);
        let blocks = Vec::from_iter(blocks.take_while(|block| block.slot < TIP_HEIGHT));
        assert!(blocks.iter().all(|block| block.time_ms == convert_to_time_s(block.slot) * 1000));
        let expected = RECORD_HEIGHTS[1..].iter().map(|&height| create_record_entry(height, 15_000).1);
        assert_eq!(Vec::from_iter(blocks.iter().flat_map(|block| block.records.clone())), Vec::from_iter(expected));
        assert!(!is_skipping || blocks.len() < 200, "block_count={}", blocks.len());
    }
}

#[test]
fn block_without_a_time_comes_from_another_node_or_not_at_all() {
    let read_block = |fixture: &Fixture| fixture.connection.subscribe_blocks(250).unwrap().messages.next().unwrap();
    let fixture = Fixture::start_with_chain(|chain| chain.undated_heights = vec![250]);
    assert!(read_block(&fixture).unwrap_err().to_string().contains("has no blockTime"));
    let fixture = Fixture::start_with_fallback();
    fixture.chain.lock().undated_heights = vec![250];
    let Block { slot, time_ms, .. } = read_block(&fixture).unwrap();
    assert_eq!((slot, time_ms), (250, convert_to_time_s(250) * 1000));
}

#[test]
fn state_has_the_time_and_rent_of_its_block_or_the_range_of_a_missed_one() {
    // 99 accounts and the sysvars take two calls.
    for watched_count in [1, 99] {
        let addresses = Vec::from_iter((0..watched_count).map(|index| Address::new_from_array([100 + index; 32])));
        let fixture = Fixture::start_with(|settings| settings.watched_accounts = addresses.clone());
        let mut windows = fixture.connection.subscribe_state().unwrap().messages.map(Result::unwrap);
        let mut advance_to_height = |height| {
            fixture.chain.lock().confirmed_height = height;
            windows.find(|window| window.get_newest_slot() == height).unwrap()
        };
        advance_to_height(332);
        let (window, [early_ms, late_ms]) =
            (advance_to_height(336), [332, 336].map(|height| convert_to_time_s(height) * 1000));
        let ranges = [332, 334, 336].map(|height| window.get_pinned_state(height).unwrap().get_time_range_ms());
        assert_eq!(ranges, [early_ms..=early_ms, early_ms..=late_ms, late_ms..=late_ms]);
        assert!(
            addresses.iter().all(|address| window.get_newest_state().get_account(address).unwrap().lamports == 336)
        );
        assert_eq!(window.get_newest_state().get_rent().lamports_per_byte, 6_960);

        fixture.chain.lock().low_rent_height = Some(338);
        let window = advance_to_height(339);
        assert_eq!(window.get_newest_state().get_rent().lamports_per_byte, 696);
        assert!(window.get_pinned_state(338).is_err());
    }
}

#[test]
fn record_goes_to_the_node_during_a_stop_and_without_another_target() {
    let fixture = Fixture::start();
    fixture.connection.set_stopped(true);
    assert!(offer_copy(&fixture, KEY, &create_transaction(1, WATCHED, &[]), 0).is_some());
    let record = build_record_transaction(&get_record_payer(), 0, b"memo", &Hash::default()).unwrap();
    assert_eq!(offer_copy(&fixture, IntentKey([6; 16]), &record.bytes, 0), None);
    wait_until(|| fixture.chain.lock().calls.iter().any(|call| call["method"] == "sendTransaction"));
}
