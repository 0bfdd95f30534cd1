//! Golden vectors and seeded properties of the stored formats. A change of a vector needs a new `FORMAT_VERSION`.

mod common;

use std::fs;

use common::log::*;
use common::*;
use quorate_storage::format::*;
use quorate_types::{BlockTime, Execution, ExecutionError, FeePayerId, Outcome, RefusalReason, RequestMetadata};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const FRAME_HEADER: FrameHeader =
    FrameHeader { segment_number: 1, start_position: 2, synced_position: 3, payload_bytes: 4, payload_checksum: 5 };

/// Returns a record and its request data.
fn encode_record(outcome: &Outcome, sequence: u64) -> Vec<u8> {
    let mut encoder = RecordEncoder { data_offset: RECORD_BYTES as u64, ..RecordEncoder::default() };
    encoder.add_outcome(sequence, outcome);
    [encoder.records, encoder.request_data].concat()
}

fn decode_record(bytes: &[u8], sequence: u64) -> Option<Outcome> {
    VerifiedRecord::decode(bytes, sequence).ok()?.to_outcome(bytes, 0).ok()
}

#[test]
fn every_field_of_an_outcome_round_trips() {
    let mut outcome = Outcome { is_slot_bound: true, is_migrated: true, ..create_outcome(1) };
    outcome.details.metadata = RequestMetadata::new(&"i".repeat(128), Some(&"l".repeat(64)), Some(&"s".repeat(64)));
    outcome.details.charge = Some(Default::default());
    outcome.details.fee_payer = Some(FeePayerId::from_address(&[3; 32]));
    outcome.details.execution =
        Execution { error: Some(ExecutionError::UNKNOWN), fee_lamports: Some(5000), solana_slot: Some(1 << 30) };
    let refusal = Outcome::from_refusal(outcome.key, RefusalReason::Stopped, BlockTime { slot: 1 << 40, time_ms: 7 });
    let mut repaired = Outcome { is_provisional: true, ..outcome.clone() };
    repaired.details.unknown_voters = quorate_types::ExecutorSet(0b101);
    repaired.details.has_rival = true;
    repaired.details.earlier_voters = quorate_types::ExecutorSet(0b10);
    for outcome in [outcome, refusal, repaired] {
        assert_eq!(decode_record(&encode_record(&outcome, 9), 9), Some(outcome));
    }
}

#[test]
fn headers_match_their_golden_vectors() {
    let control = ControlRecord { magic: *b"QROS", version: 2, update_count: 2, values: [3, 4] }.encode();
    let segment_header = encode_segment_header(7, 9);
    let actual = [
        hex::encode([&control[..32], &control[508..]].concat()),
        hex::encode(FRAME_HEADER.encode(4096)),
        hex::encode([&segment_header[..8], &segment_header[124..]].concat()),
        hex::encode(encode_record(&create_outcome(1), 1)),
    ];
    let expected = [
        "51524f5302000000020000000000000003000000000000000400000000000000d4d1aa80",
        "010000000000000002000000000000000300000000000000040000000500000000000000e0a01857",
        "5152533307000000fc531f62",
        "ffd77a2f8cf5251d723b093474b9286dc865e0247eb1fc2fae9e8836b69d46780a93aef0dd54aaf7f19469e01eaab75d4919be6f8374\
         675b6f045c071de87a7d6e9c8af8cfc74daeb00af10a774ec8ff01000000000001505c18a30100000700000000000000000000000000\
         000000000000800000002300ad753d38267e40af0101010200000000000000019999e0dd0e0f0b7072656c6f616465642d3102c3a900\
         00",
    ];
    assert_eq!(actual, expected);
}

/// Covers what the headers do not: the key hash, the filter bits, the page layout and the record framing.
#[test]
fn files_match_their_golden_checksums() {
    let root = tempfile::tempdir().unwrap();
    let store = open_store(root.path()).unwrap();
    insert_outcomes(&store, 0..SEGMENT_CAPACITY);
    wait_until(|| store.get_statistics().run_count == 1);
    drop(store);
    append_record(&open_log(root.path()).unwrap().log, 1);
    let names =
        ["identity", "log/000000000001.segment", "outcomes/0000000000.segment", "outcomes/0000000000-0000000001.index"];
    let actual =
        names.map(|name| format!("{:016x}", xxhash_rust::xxh3::xxh3_64(&fs::read(root.path().join(name)).unwrap())));
    let expected = ["a2b7f855717ad27f", "fb0262cedce274e9", "7d4f9c95e2dc7957", "abc0dd19acacdd5f"];
    assert_eq!(actual, expected);
}

/// Asserts that `bytes` decode to `expected`, and that a truncation or a flipped bit is rejected.
fn check_codec<T: PartialEq + std::fmt::Debug>(
    random: &mut ChaCha8Rng,
    bytes: &[u8],
    expected: T,
    decode: impl Fn(&[u8]) -> Option<T>,
) {
    assert_eq!(decode(bytes), Some(expected));
    assert_eq!(decode(&bytes[..random.random_range(0..bytes.len())]), None);
    let mut flipped = bytes.to_vec();
    flipped[random.random_range(0..bytes.len())] ^= 1 << random.random_range(0..8);
    assert_eq!(decode(&flipped), None);
}

#[test]
fn values_round_trip_and_damage_is_rejected() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    for _ in 0..2000 {
        let [address, a, b, c, d, e, f]: [u64; 7] = random.random();
        let control = ControlRecord { magic: *b"TEST", version: a as u32, update_count: b, values: [c, d] };
        check_codec(random, &control.encode(), control, |bytes| ControlRecord::decode(bytes, *b"TEST").ok());
        let frame = FrameHeader {
            segment_number: a,
            start_position: b,
            synced_position: c,
            payload_bytes: d as u32,
            payload_checksum: e,
        };
        check_codec(random, &frame.encode(address), frame, |bytes| FrameHeader::decode(bytes, a, address).ok());
        let segment_header = encode_segment_header(a as u32, address);
        check_codec(random, &segment_header, a as u32, |bytes| decode_segment_header(bytes, address).ok());
        let outcome = create_outcome(a >> 25);
        let record = encode_record(&outcome, address);
        check_codec(random, &record, outcome, |bytes| decode_record(bytes, address));
        let run = RunHeader {
            segments: a..b,
            entry_count: c,
            home_page_count: d,
            page_count: e,
            filter_block_count: f,
            filter_checksum: address as u32,
        };
        check_codec(random, &run.encode(), run, |bytes| RunHeader::decode(bytes).ok());
        let offset_bits = random.random_range(8..=32);
        let hashes = a >> 25..(a >> 25) + (1 << (64 - offset_bits).min(HASH_BITS - 1));
        let mut entries: Vec<_> = (0..random.random_range(0..=PAGE_CAPACITY))
            .map(|_| IndexEntry {
                hash: random.random_range(hashes.clone()),
                offset: random.random_range(0..1 << offset_bits),
            })
            .collect();
        entries.sort();
        check_codec(random, &encode_page(&entries, offset_bits, b % 2 == 0, address), (entries, b % 2 == 0), |bytes| {
            Page::decode(bytes, address).ok().map(|page| (page.iterate_from(0).collect(), page.has_overflow))
        });
    }
}

#[test]
fn arbitrary_bytes_with_a_valid_checksum_never_panic() {
    let random = &mut ChaCha8Rng::seed_from_u64(2);
    let mut accepted_counts = [0; 7];
    for _ in 0..3000 {
        let byte_limit = [2, 255][random.random_range(0..2)];
        let mut create_bytes = |length: usize, prefix: &[u8]| {
            let mut bytes = prefix.to_vec();
            bytes.resize_with(length - 4, || random.random_range(0..=byte_limit) * u8::from(random.random_bool(0.7)));
            bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
            bytes
        };
        let frame = create_bytes(FRAME_HEADER_BYTES, &[0; 8]);
        let mut record = create_bytes(RECORD_BYTES, &[]);
        let (content, checksum) = record.split_last_chunk_mut().unwrap();
        *checksum = (xxhash_rust::xxh3::xxh3_64(content) as u32).to_le_bytes();
        let results = [
            ControlRecord::<4>::decode(&create_bytes(512, b"TEST"), *b"TEST").is_ok(),
            FrameHeader::decode(&frame, 0, 0).is_ok_and(|header| header.decode_payload(&frame).is_err()),
            take_record(&mut &create_bytes(600, &[])[..]).is_some(),
            decode_segment_header(&create_bytes(SEGMENT_HEADER_BYTES, b"QRS3"), 0).is_ok(),
            VerifiedRecord::decode(&record, 0).is_ok_and(|record| record.to_outcome(&frame, 0).is_err()),
            RunHeader::decode(&create_bytes(RUN_HEADER_BYTES, b"QRIX")).is_ok(),
            Page::decode(&create_bytes(PAGE_BYTES, &[]), 0).is_ok_and(|page| page.iterate_from(1).last().is_some()),
        ];
        accepted_counts.iter_mut().zip(results).for_each(|(count, is_accepted)| *count += u32::from(is_accepted));
    }
    assert!(!accepted_counts.contains(&0), "a parser saw only its first check: accepted_counts={accepted_counts:?}");
}
