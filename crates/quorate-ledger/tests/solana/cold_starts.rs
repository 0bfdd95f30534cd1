//! Which blocks of a long downtime a recovery reads.

mod fee_payer_history;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use quorate_ledger::{Balance, ChainFeed, LedgerError};
use quorate_transaction::{Account, Address, encode_intent_address};
use quorate_types::{IntentKey, Slot};
use serde_json::json;

use crate::fixture::*;
use crate::sending::create_transaction;

const FIRST_HEIGHT: Slot = 100;
const TIP_HEIGHT: Slot = 900;
const LANDING_HEIGHTS: [Slot; 5] = [50, 110, 500, 600, 700];
const AUTHORITY: Address = Address::new_from_array([8; 32]);
const THEFT_HEIGHT: Slot = 800;

/// `WATCHED` pays a fee at each of `LANDING_HEIGHTS`, and `AUTHORITY` signs a stranger's transaction.
fn start_recovery(edit_chain: impl Fn(&mut Chain)) -> Fixture {
    let fixture = Fixture::start_with_chain(|chain| {
        (chain.confirmed_height, chain.finalized_height) = (TIP_HEIGHT, TIP_HEIGHT);
        let mut lamports = 1_000_000;
        for height in LANDING_HEIGHTS {
            let mut entry = create_entry(WATCHED, IntentKey([5; 16]), [3; 64]);
            entry["meta"]["preBalances"] = json!([lamports, 0]);
            lamports -= 5_000;
            entry["meta"]["postBalances"] = json!([lamports, 0]);
            chain.transactions.insert(height, vec![entry]);
        }
        chain.accounts.insert(WATCHED.to_string(), Account { lamports, ..Account::default() });
        chain.accounts.insert(AUTHORITY.to_string(), Account::default());
        let stranger = create_entry(Address::default(), IntentKey([6; 16]), [4; 64]);
        let mut theft = stranger.clone();
        theft["transaction"]["accountKeys"][1]["pubkey"] = AUTHORITY.to_string().into();
        theft["transaction"]["signatures"] = vec![bs58::encode([4; 64]).into_string(); 2].into();
        chain.transactions.insert(THEFT_HEIGHT, vec![stranger, theft]);
        edit_chain(chain);
    });
    fixture.connection.set_recovering(true);
    fixture.connection.set_key_lister(Box::new(|| vec![WATCHED, AUTHORITY]));
    fixture
}

/// Returns the heights through the tip with a transaction that a key has signed, the number of blocks, and an error.
fn scan_blocks(fixture: &Fixture) -> (Vec<Slot>, Slot, Option<LedgerError>) {
    let (mut heights, mut block_count) = (Vec::new(), 0);
    for block in fixture.connection.subscribe_blocks(FIRST_HEIGHT).unwrap().messages {
        let Ok(block) = block else { return (heights, block_count, block.err()) };
        heights.extend(block.find_signed(|signer| [WATCHED, AUTHORITY].contains(signer)).map(|_| block.slot));
        block_count += 1;
        if block.slot == TIP_HEIGHT {
            break;
        }
    }
    (heights, block_count, None)
}

const EXPECTED_HEIGHTS: [Slot; 5] = [110, 500, 600, 700, THEFT_HEIGHT];

#[test]
fn recovery_reads_only_the_first_blocks_and_those_that_name_a_key() {
    let fixture = start_recovery(|_| {});
    let (heights, block_count, error) = scan_blocks(&fixture);
    assert_eq!(heights, EXPECTED_HEIGHTS, "error={error:?}");
    assert_eq!(block_count, 160 + 5);
    let fetched_count = fixture.chain.lock().list_fetched_slots().len();
    assert!(fetched_count < 300, "fetched_count={fetched_count}");
}

#[test]
fn named_block_with_a_wrong_height_ends_the_subscription() {
    let fixture = start_recovery(|chain| chain.misnumbered_height = Some(600));
    let (heights, _, error) = scan_blocks(&fixture);
    assert_eq!(heights, [110, 500]);
    assert!(error.unwrap().to_string().contains("has height 10000600"));
}

#[test]
fn block_after_the_named_ones_follows_without_a_gap() {
    let fixture = start_recovery(|_| {});
    let mut heights =
        fixture.connection.subscribe_blocks(FIRST_HEIGHT).unwrap().messages.map(|block| block.unwrap().slot);
    assert!(heights.any(|height| height == TIP_HEIGHT));
    let mut chain = fixture.chain.lock();
    (chain.confirmed_height, chain.finalized_height) = (TIP_HEIGHT + 3, TIP_HEIGHT + 3);
    drop(chain);
    assert!(heights.take(3).eq(TIP_HEIGHT + 1..=TIP_HEIGHT + 3));
}

#[test]
fn landing_that_the_index_omits_is_read() {
    let cases: [&[Slot]; 5] = [&[500], &[600], &[700], &[50, 110, 500], &LANDING_HEIGHTS];
    for unindexed_heights in cases {
        let (heights, _, error) =
            scan_blocks(&start_recovery(|chain| chain.unindexed_heights = unindexed_heights.into()));
        assert_eq!(heights, EXPECTED_HEIGHTS, "unindexed_heights={unindexed_heights:?}, error={error:?}");
    }
}

#[test]
fn earlier_entry_of_another_key_does_not_vouch_for_the_fee_payers_index() {
    let cases: [&[Slot]; 2] = [&[50, 110, 500], &LANDING_HEIGHTS];
    for unindexed_heights in cases {
        let fixture = start_recovery(|chain| {
            let mut entry = create_entry(AUTHORITY, IntentKey([7; 16]), [5; 64]);
            entry["meta"]["preBalances"] = json!([5_000, 0]);
            entry["meta"]["postBalances"] = json!([0, 0]);
            chain.transactions.insert(40, vec![entry]);
            chain.unindexed_heights = unindexed_heights.into();
        });
        assert_eq!(scan_blocks(&fixture).0, EXPECTED_HEIGHTS, "unindexed_heights={unindexed_heights:?}");
    }
}

#[test]
fn index_takes_no_recovery_past_a_gap() {
    let (heights, _, error) = scan_blocks(&start_recovery(|chain| chain.missing_heights = vec![THEFT_HEIGHT]));
    assert_eq!(heights, EXPECTED_HEIGHTS[..4]);
    assert!(matches!(error, Some(LedgerError::MissingBlock(_))), "error={error:?}");
}

#[test]
fn active_executor_reads_every_block() {
    let fixture = start_recovery(|_| {});
    fixture.connection.set_recovering(false);
    assert_eq!(scan_blocks(&fixture).1, TIP_HEIGHT - FIRST_HEIGHT + 1);
}

#[test]
fn theft_that_the_index_omits_is_in_the_skipped_blocks() {
    let fixture = start_recovery(|chain| chain.unindexed_heights = vec![THEFT_HEIGHT]);
    assert_eq!(scan_blocks(&fixture).0, EXPECTED_HEIGHTS[..4]);
    let blocks = fixture.connection.subscribe_skipped_blocks(THEFT_HEIGHT - 300).unwrap().messages;
    let blocks = Vec::from_iter(blocks.take(301).map(Result::unwrap));
    assert!(blocks.iter().map(|block| block.slot).eq(THEFT_HEIGHT - 300..=THEFT_HEIGHT));
    assert_eq!(blocks[300].find_signed(|signer| *signer == AUTHORITY).count(), 1);
}

/// Returns the number of blocks that a recovery reads if `AUTHORITY` has 1,000,000 lamports, and no transaction that the
/// node keeps. `earlier_balance` has lamports of it, and their height.
fn count_blocks_with_an_idle_key(fee_payers: &'static [Address], earlier_balance: Option<(u64, Slot)>) -> Slot {
    let fixture = start_recovery(|chain| {
        chain.transactions.remove(&THEFT_HEIGHT);
        chain.accounts.insert(AUTHORITY.to_string(), Account { lamports: 1_000_000, ..Account::default() });
    });
    fixture.connection.set_fee_payer_filter(Box::new(move |address| fee_payers.contains(address)));
    let create_balance =
        |(lamports, height)| Balance { address: AUTHORITY, lamports, solana_slot: convert_to_slot(height) };
    fixture.connection.set_earlier_balances(Vec::from_iter(earlier_balance.map(create_balance)));
    scan_blocks(&fixture).1
}

#[test]
fn funded_authority_without_a_listed_transaction_forces_no_full_scan() {
    assert_eq!(count_blocks_with_an_idle_key(&[WATCHED], None), 160 + 4);
}

#[test]
fn funded_fee_payer_without_a_listed_transaction_needs_its_balance_from_before_the_skipped_blocks() {
    let balances = [Some((1_000_000, 90)), Some((1_005_000, 90)), Some((1_000_000, TIP_HEIGHT)), None];
    let block_counts = balances.map(|balance| count_blocks_with_an_idle_key(&[WATCHED, AUTHORITY], balance));
    let full_count = TIP_HEIGHT - FIRST_HEIGHT + 1;
    assert_eq!(block_counts, [160 + 4, full_count, full_count, full_count]);
}

/// Nothing shows that the node has an index at all. See `bug-solana-downtime.md`.
#[test]
#[should_panic(expected = "the recovery has read every block")]
fn known_issue_recovery_without_a_listed_transaction_of_any_fee_payer_needs_no_full_scan() {
    let block_count = count_blocks_with_an_idle_key(&[AUTHORITY], Some((1_000_000, 90)));
    assert!(block_count < TIP_HEIGHT - FIRST_HEIGHT, "the recovery has read every block");
}

#[test]
fn recovery_skips_the_blocks_between_thousands_with_landings() {
    const LAST_HEIGHT: Slot = 9_900;
    let fixture = start_recovery(|chain| {
        (chain.confirmed_height, chain.finalized_height, chain.page_length) = (LAST_HEIGHT, LAST_HEIGHT, Some(1000));
        let mut entry = chain.transactions[&700][0].clone();
        entry["meta"]["preBalances"] = entry["meta"]["postBalances"].clone();
        chain.transactions.extend((5_700..LAST_HEIGHT).map(|height| (height, vec![entry.clone()])));
    });
    let heights = fixture.connection.subscribe_blocks(FIRST_HEIGHT).unwrap().messages.map(|block| block.unwrap().slot);
    assert_eq!(heights.take(160 + 5).last(), Some(5_700));
}

#[test]
fn named_blocks_are_read_concurrently() {
    let fixture = start_recovery(|chain| chain.hanging_slot = Some(convert_to_slot(500)));
    let mut blocks = fixture.connection.subscribe_blocks(FIRST_HEIGHT).unwrap().messages;
    assert_eq!(blocks.by_ref().take(160).count(), 160);
    wait_until(|| fixture.chain.lock().list_fetched_slots().contains(&convert_to_slot(700)));
}

/// `AUTHORITY` is an idle fee payer that pays for a landing, after which a top-up restores its balance exactly.
#[test]
fn landing_before_an_exact_top_up_is_skipped_only_if_the_node_omits_both() {
    let cases: [(&[Slot], _); 4] = [(&[], true), (&[550], true), (&[560], true), (&[550, 560], false)];
    for (unindexed_heights, is_found) in cases {
        let fixture = start_recovery(|chain| {
            let mut landing = create_entry(AUTHORITY, IntentKey([7; 16]), [5; 64]);
            (landing["meta"]["preBalances"], landing["meta"]["postBalances"]) = (json!([9_000]), json!([4_000]));
            let mut top_up = create_entry(Address::default(), IntentKey([8; 16]), [6; 64]);
            top_up["transaction"]["accountKeys"][1]["pubkey"] = AUTHORITY.to_string().into();
            (top_up["meta"]["preBalances"], top_up["meta"]["postBalances"]) = (json!([0, 4_000]), json!([0, 9_000]));
            chain.transactions.remove(&THEFT_HEIGHT);
            chain.transactions.extend([(550, vec![landing]), (560, vec![top_up])]);
            chain.accounts.insert(AUTHORITY.to_string(), Account { lamports: 9_000, ..Account::default() });
            chain.unindexed_heights = unindexed_heights.into();
        });
        let balance = Balance { address: AUTHORITY, lamports: 9_000, solana_slot: convert_to_slot(90) };
        fixture.connection.set_earlier_balances(vec![balance]);
        assert_eq!(scan_blocks(&fixture).0.contains(&550), is_found, "unindexed_heights={unindexed_heights:?}");
    }
}

#[test]
fn only_an_intent_that_the_fee_payer_paid_for_below_the_first_height_is_an_earlier_one() {
    let stranger = Address::new_from_array([7; 32]);
    // The height, the fee payer and whether it is an intent.
    for ((height, fee_payer, is_intent), is_earlier) in [
        ((199, WATCHED, true), true),
        ((20, WATCHED, true), true),
        ((200, WATCHED, true), false),
        ((199, WATCHED, false), false),
        ((199, stranger, true), false),
    ] {
        let fixture = Fixture::start_with(|own| (own.first_block_height, own.unused_fee_payers) = (200, vec![WATCHED]));
        let create_entries = |fee_payer, is_intent| {
            let last_key = if is_intent { encode_intent_address(IntentKey([5; 16])) } else { AUTHORITY };
            let mut bytes = create_transaction(1, last_key, &[]);
            bytes[70..102].copy_from_slice(Address::as_ref(&fee_payer));
            vec![json!({"address": WATCHED.to_string(), "bytes": BASE64_STANDARD.encode(bytes)})]
        };
        let mut chain = fixture.chain.lock();
        chain.transactions.insert(10, fee_payer_history::create_funding(WATCHED, 0));
        chain.transactions.extend((100..110).map(|height| (height, create_entries(WATCHED, false))));
        chain.transactions.extend((250..270).map(|height| (height, create_entries(WATCHED, true))));
        chain.transactions.insert(height, create_entries(fee_payer, is_intent));
        drop(chain);
        match fixture.connection.check_earlier_intents() {
            Err(LedgerError::Unusable(message)) => assert!(is_earlier && message.contains("--forget-ids"), "{message}"),
            result => assert!(!is_earlier && result.is_ok(), "height={height}, result={result:?}"),
        }
    }
}
