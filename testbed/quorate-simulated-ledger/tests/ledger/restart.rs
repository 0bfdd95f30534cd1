//! Restarts, with the damage that a power loss or a bad disk leaves.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use quorate_ledger::{StateMessage, Verdict};
use quorate_simulated_ledger::store::FrameReader;
use quorate_simulated_ledger::{Ledger, LedgerRecords, LedgerSettings};
use quorate_transaction::{SigningKey, build_record_transaction, encode_intent_address};
use quorate_types::RecordEntry;
use serde_json::json;

use crate::fixture::*;

fn find_log_end(directory: &Path) -> u64 {
    let mut frames = FrameReader::open(directory, 0).unwrap();
    while frames.read_frame().unwrap().is_some() {}
    frames.get_offset()
}

fn overwrite_bytes(path: &Path, offset: u64, bytes: &[u8]) {
    File::options().write(true).open(path).unwrap().write_all_at(bytes, offset).unwrap();
}

fn get_start_error(settings: &LedgerSettings) -> String {
    format!("{:#}", Ledger::start(settings).err().expect("the start must fail"))
}

fn freeze_slots(settings: &mut LedgerSettings) {
    settings.slot_duration = Duration::from_millis(FROZEN_SLOT_MS);
}

#[test]
fn restart_resumes_in_the_open_slot_and_remembers_duplicates() {
    let (first, second) = (create_transaction(0, INITIAL_SLOT), create_transaction(1, INITIAL_SLOT));
    let fixture = Fixture::start(FROZEN_SLOT_MS);
    let slot = fixture.land_transaction(&first);
    let fixture = fixture.restart(|_| {});
    let verdicts = fixture.submit_transactions(&[&first, &second]);
    assert_eq!(verdicts, [Verdict::AlreadyProcessed { slot }, Verdict::Accepted { slot }]);

    let fixture = fixture.restart(|settings| settings.slot_duration = Duration::from_millis(50));
    let blocks = fixture.read_blocks(slot, slot + 8);
    let signatures: Vec<_> = blocks[0].transactions.iter().map(|entry| entry.signature).collect();
    assert_eq!(signatures, [get_signature(&first), get_signature(&second)]);

    let fixture = fixture.restart(freeze_slots);
    assert_eq!(fixture.read_blocks(slot, slot + 8), blocks);
    assert_eq!(fixture.submit_transactions(&[&second]), [Verdict::AlreadyProcessed { slot }]);
}

#[test]
fn records_keep_their_order_and_every_interface_gives_one_timestamp() {
    let record_payer = SigningKey::from_seed([9; 32]);
    let create_record = |group, memo: &'static [u8], reference_slot| {
        let blockhash = create_market().get_blockhash(reference_slot);
        let built = build_record_transaction(&record_payer, group, memo, &blockhash).unwrap();
        let fee_payer = record_payer.get_address();
        (built.bytes, RecordEntry { group, fee_payer, signature: built.signature, memo: memo.into() })
    };
    let first = create_record(2, b"z", INITIAL_SLOT);
    let second = create_record(1, &[0xff; 900], INITIAL_SLOT);
    let third = create_record(2, b"", INITIAL_SLOT);
    let fixture = Fixture::start(FROZEN_SLOT_MS);
    let slot = fixture.land_transaction(&first.0);
    let fixture = fixture.restart(|_| {});
    let (expired, intent) = (create_record(2, b"expired", 0).0, create_transaction(0, INITIAL_SLOT));
    let receipts = fixture.collect_receipts(&[&second.0, &first.0, &expired, &intent, &third.0]);

    let started_at_ms = quorate_ledger::get_unix_time_ns() / 1_000_000;
    let fixture = fixture.restart(|settings| settings.slot_duration = Duration::from_millis(50));
    let updates = fixture.client.resume_state(slot - 1, TIMEOUT).unwrap();
    let blocks = fixture.read_blocks(slot, slot + 8);
    assert_eq!(blocks[0].records, [first.1, second.1, third.1]);
    assert!(blocks[1].time_ms >= started_at_ms && blocks.is_sorted_by(|left, right| left.time_ms < right.time_ms));
    let time_ms = blocks[0].time_ms;
    assert_eq!(Vec::from_iter(receipts.iter().map(|receipt| receipt.time_ms)), [time_ms, time_ms, 0, time_ms, time_ms]);
    assert_eq!(fixture.collect_receipts(&[&intent])[0].time_ms, time_ms);
    for (block, message) in blocks.iter().zip(updates) {
        assert!(matches!(message.unwrap(), StateMessage::Update(update) if update.time_ms == block.time_ms));
    }

    let fixture = fixture.restart(freeze_slots);
    assert_eq!(fixture.read_blocks(slot, slot + 8), blocks);
    assert_eq!(fixture.call_method("getBlock", json!([slot]))["result"]["blockTime"], time_ms / 1000);
    assert_eq!(fixture.collect_receipts(&[&intent])[0].time_ms, time_ms);
}

#[test]
fn landing_survives_the_loss_of_everything_that_is_written_behind() {
    let damages: [fn(&Path); 4] = [
        |directory| fs::remove_file(directory.join("slots.index")).unwrap(),
        |directory| fs::remove_file(directory.join("signatures.index")).unwrap(),
        |directory| {
            let path = directory.join("slots.index");
            overwrite_bytes(&path, fs::metadata(&path).unwrap().len() - 96, &[0xff; 96]);
        },
        |directory| fs::remove_dir_all(directory.join("bodies")).unwrap(),
    ];
    let mut fixture = Fixture::start(50);
    let transaction = create_transaction(0, INITIAL_SLOT);
    let signature = bs58::encode(get_signature(&transaction).0).into_string();
    let slot = fixture.land_transaction(&transaction);
    let blocks = fixture.read_blocks(slot, slot + 1);
    for damage_directory in damages {
        fixture = fixture.restart(|settings| {
            freeze_slots(settings);
            damage_directory(&settings.data_directory);
        });
        assert_eq!(fixture.read_blocks(slot, slot + 1), blocks);
        assert_eq!(fixture.submit_transactions(&[&transaction]), [Verdict::AlreadyProcessed { slot }]);
        assert_eq!(
            fixture.call_method("getSignatureStatuses", json!([[signature]]))["result"]["value"][0]["slot"],
            slot
        );
    }
    // A missing body is never reported as a missing landing.
    assert_eq!(fixture.call_method("getTransaction", json!([signature]))["error"]["code"], -32011);
    assert_eq!(fixture.call_method("getBlock", json!([slot]))["error"]["code"], -32001);
    let addresses = [create_fee_payer().get_address(), encode_intent_address(create_key(0))];
    for address in addresses {
        let history = fixture.call_method("getSignaturesForAddress", json!([address.to_string()]));
        assert_eq!(history["result"][0]["signature"], json!(signature), "address={address}");
    }
    let other_address = encode_intent_address(create_key(1)).to_string();
    assert_eq!(fixture.call_method("getSignaturesForAddress", json!([other_address]))["result"], json!([]));
}

#[test]
fn torn_final_frame_is_discarded() {
    let (first, second) = (create_transaction(0, INITIAL_SLOT), create_transaction(1, INITIAL_SLOT));
    let fixture = Fixture::start(FROZEN_SLOT_MS);
    let slot = fixture.land_transaction(&first);
    fixture.land_transaction(&second);
    let fixture = fixture.restart(|settings| {
        let directory = &settings.data_directory;
        overwrite_bytes(&directory.join("arrivals.log"), find_log_end(directory) - 50, &[0; 50]);
    });
    let verdicts = fixture.submit_transactions(&[&first, &second]);
    assert_eq!(verdicts, [Verdict::AlreadyProcessed { slot }, Verdict::Accepted { slot }]);
}

#[test]
fn damage_before_the_final_frame_is_reported_and_nothing_is_truncated() {
    let fixture = Fixture::start(FROZEN_SLOT_MS);
    let frame_offset = find_log_end(fixture.directory.path());
    fixture.land_transaction(&create_transaction(0, INITIAL_SLOT));
    fixture.land_transaction(&create_transaction(1, INITIAL_SLOT));
    let (settings, directory) = fixture.stop();
    let path = directory.path().join("arrivals.log");
    overwrite_bytes(&path, frame_offset + 9, &[0xee]);
    let content = fs::read(&path).unwrap();

    let error = get_start_error(&settings);
    assert!(error.contains("arrivals.log") && error.contains(&format!("offset={frame_offset}")), "{error}");
    assert_eq!(fs::read(&path).unwrap(), content);
    let mut arrivals = LedgerRecords::open(directory.path()).unwrap().read_arrivals().unwrap();
    assert!(arrivals.next().unwrap().is_err() && arrivals.next().is_none());
}

#[test]
fn start_names_the_reason_for_refusing_a_directory() {
    let fixture = Fixture::start(FROZEN_SLOT_MS);
    assert!(get_start_error(&fixture.settings).contains("another ledger is using"));
    let (settings, directory) = fixture.stop();
    let error = get_start_error(&LedgerSettings { seed: Some(8), ..settings.clone() });
    assert!(error.contains("seed=8") && error.contains("seed=7"), "{error}");
    assert!(get_start_error(&LedgerSettings { verifier_count: 0, ..settings.clone() }).contains("verifier_count=0"));

    File::options().write(true).open(directory.path().join("arrivals.log")).unwrap().set_len(0).unwrap();
    assert!(get_start_error(&settings).contains("truncated"));
    fs::remove_file(directory.path().join("genesis.json")).unwrap();
    assert!(get_start_error(&settings).contains("without genesis.json"));
}
