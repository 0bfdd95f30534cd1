//! The file formats: golden vectors, seeded property tests and the size limit of the bodies.

use std::fs;

use quorate_ledger::{RejectionCause, Verdict};
use quorate_simulated_ledger::store::*;
use quorate_transaction::Address;
use quorate_types::{Digest, IntentKey, RecordEntry, Signature};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

fn create_arrival() -> Arrival {
    Arrival {
        arrived_at_ns: 1,
        send_stall_us: 0,
        sender_index: 2,
        size_bytes: 3,
        digest: Digest([4; 16]),
        signature: Signature([5; 64]),
        fee_payer: Address::new_from_array([6; 32]),
        cosigners: Vec::new(),
        intent_key: Some(IntentKey([7; 16])),
        reference_slot: Some(8),
        fee_lamports: None,
        record: None,
        verdict: Verdict::Accepted { slot: 9 },
    }
}

#[test]
fn files_match_golden_vectors() {
    let frame = LogFrame { slot: 9, slot_ended_at_ns: Some(10), arrivals: vec![create_arrival()] };
    let mut bytes = Vec::new();
    frame.encode(11, &mut bytes);
    let expected_hex = [
        "0b00000000000000b900000009000000000000000a00000000000000",
        "07020100000000000000030000090000000000",
        &"04".repeat(16),
        &"05".repeat(64),
        &"06".repeat(32),
        &"07".repeat(16),
        "080000000000",
        "ce8c533b",
    ];
    assert_eq!(hex::encode(bytes), expected_hex.concat());

    let directory = TempDir::new().unwrap();
    let read_file = |name| fs::read(directory.path().join(name)).unwrap();
    IndexWriter::open(directory.path(), 0).unwrap().append_slot(&[create_arrival().to_block_entry()], 2, 3).unwrap();
    assert_eq!(hex::encode(read_file("slots.index")), "020000000000000001000000000000000300000000000000");
    assert_eq!(hex::encode(read_file("signatures.index")), "05050505");

    Genesis::new(1, 2, 3).save(directory.path()).unwrap();
    let expected_text =
        "{\n  \"format_version\": 1,\n  \"seed\": 1,\n  \"account_count\": 2,\n  \"max_blockhash_age\": 3\n}\n";
    assert_eq!(read_file("genesis.json"), expected_text.as_bytes());

    let mut bodies = BodyWriter::open(directory.path(), MIN_BODY_LIMIT_BYTES, 5).unwrap();
    bodies.append_body(5, b"ab").and_then(|()| bodies.flush_chunks()).unwrap();
    let segment = read_file("bodies/00000000000000000005");
    assert_eq!(hex::encode(&segment[..29]), "0500000000000000010000000d00000028b52ffd200421000002006162");
    assert_eq!(segment.len(), 4096);
}

#[test]
fn log_frames_round_trip_and_any_damage_is_detected() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut bytes = Vec::new();
    for _ in 0..3000 {
        let arrivals = (0..rng.random_range(0..6)).map(|_| Arrival {
            arrived_at_ns: rng.random(),
            send_stall_us: rng.random_range(0..3),
            signature: Signature(rng.random()),
            fee_payer: Address::new_from_array([rng.random_range(0..3); 32]),
            cosigners: (0..rng.random_range(0..3)).map(|_| Address::new_from_array(rng.random())).collect(),
            intent_key: rng.random_bool(0.5).then(|| IntentKey(rng.random())),
            reference_slot: rng.random_bool(0.5).then(|| rng.random_range(0..1 << 48)),
            fee_lamports: rng.random_bool(0.5).then(|| rng.random()),
            verdict: [Verdict::AlreadyProcessed { slot: 1 }, Verdict::Rejected(RejectionCause::Malformed)]
                [rng.random_range(0..2)],
            record: rng.random_bool(0.2).then(|| {
                let (fee_payer, signature) = (Address::new_from_array(rng.random()), Signature(rng.random()));
                Box::new(RecordEntry {
                    group: rng.random(),
                    fee_payer,
                    signature,
                    memo: vec![7; rng.random_range(0..900)].into(),
                })
            }),
            ..create_arrival()
        });
        let frame = LogFrame { arrivals: arrivals.collect(), slot: rng.random(), slot_ended_at_ns: None };
        let offset = rng.random_range(0..1 << 40);
        frame.encode(offset, &mut bytes);
        assert_eq!(LogFrame::decode(&bytes, offset), Ok(frame));
        assert!(LogFrame::decode(&bytes, offset + 1).is_err());
        assert!(LogFrame::decode(&bytes[..rng.random_range(0..bytes.len())], offset).is_err());

        let (index, content_length) = (rng.random_range(0..bytes.len()), bytes.len() - 4);
        bytes[index] ^= 1 << rng.random_range(0..8);
        assert!(LogFrame::decode(&bytes, offset).is_err());
        // With a matching checksum, the damage reaches the decoder of the arrivals.
        let checksum = crc32fast::hash(&bytes[..content_length]);
        bytes[content_length..].copy_from_slice(&checksum.to_le_bytes());
        if let Ok(frame) = LogFrame::decode(&bytes, offset) {
            frame.encode(offset, &mut bytes);
            assert_eq!(LogFrame::decode(&bytes, offset), Ok(frame));
        }
    }
}

fn generate_body(ordinal: u64) -> Vec<u8> {
    let mut rng = ChaCha8Rng::seed_from_u64(ordinal);
    let mut body = vec![0; rng.random_range(1100..=1232)];
    rng.fill(&mut body[..]);
    body
}

#[test]
fn newest_bodies_are_kept_within_the_limit_across_restarts() {
    let directory = TempDir::new().unwrap();
    for ordinals in [0..5000, 5000..5010, 5010..9000] {
        let mut writer = BodyWriter::open(directory.path(), MIN_BODY_LIMIT_BYTES, ordinals.start).unwrap();
        for ordinal in ordinals.filter(|ordinal| ordinal % 700 != 0) {
            writer.append_body(ordinal, &generate_body(ordinal)).unwrap();
        }
        writer.flush_chunks().unwrap();
        let files = fs::read_dir(directory.path().join("bodies")).unwrap();
        assert!(files.map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>() <= MIN_BODY_LIMIT_BYTES);
    }
    let mut reader = BodyReader::open(directory.path()).unwrap();
    for ordinal in (0..5000).chain(7500..9001) {
        let body = generate_body(ordinal);
        let is_expected = (7500..9000).contains(&ordinal) && ordinal % 700 != 0;
        let actual_body = reader.read_body(ordinal, Digest::from_transaction(&body));
        assert_eq!(actual_body, is_expected.then_some(&body[..]), "ordinal={ordinal}");
    }
    assert_eq!(reader.read_body(8999, Digest([0; 16])), None);
}

#[test]
fn damaged_segment_never_yields_a_wrong_body() {
    let directory = TempDir::new().unwrap();
    let mut writer = BodyWriter::open(directory.path(), MIN_BODY_LIMIT_BYTES, 0).unwrap();
    for ordinal in 0..4 {
        writer.append_body(ordinal, &generate_body(ordinal)).and_then(|()| writer.flush_chunks()).unwrap();
    }
    let path = directory.path().join("bodies/00000000000000000000");
    let (content, mut rng) = (fs::read(&path).unwrap(), ChaCha8Rng::seed_from_u64(2));
    for _ in 0..300 {
        let mut damaged = content.clone();
        damaged[4096 * rng.random_range(1..4) + rng.random_range(0..40)] = rng.random();
        fs::write(&path, damaged).unwrap();
        let mut reader = BodyReader::open(directory.path()).unwrap();
        for (ordinal, body) in (0..4).map(|ordinal| (ordinal, generate_body(ordinal))) {
            let actual_body = reader.read_body(ordinal, Digest::from_transaction(&body));
            assert!(actual_body == Some(&body) || (ordinal > 0 && actual_body.is_none()), "ordinal={ordinal}");
        }
    }
}
