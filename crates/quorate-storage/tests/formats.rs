//! Golden vectors and seeded properties of the stored formats. A change of a vector needs a new `FORMAT_VERSION`.

mod common;

use std::fs;

use common::log::*;
use common::*;
use quorate_storage::format::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const FRAME_HEADER: FrameHeader =
    FrameHeader { segment_number: 1, start_position: 2, synced_position: 3, payload_bytes: 4, payload_checksum: 5 };

#[test]
fn headers_match_their_golden_vectors() {
    let control = ControlRecord { magic: *b"QROS", version: 2, update_count: 2, values: [3, 4] }.encode();
    let actual = [
        hex::encode([&control[..32], &control[508..]].concat()),
        hex::encode(FRAME_HEADER.encode(4096)),
        hex::encode(encode_segment_header(7, 9)),
        hex::encode(encode_record(&create_outcome(1).to_bytes(), 1)),
    ];
    let expected = [
        "51524f5302000000020000000000000003000000000000000400000000000000d4d1aa80",
        "010000000000000002000000000000000300000000000000040000000500000000000000e0a01857",
        "51525332070000008266879b",
        "ffd77a2f8cf5251d723b093474b9286dc865e0247eb1fc2fae9e8836b69d46780a93aef0dd54aaf7f19469e01eaab75d4919be6f\
         8374675b6f045c071de87a7d6e9c8af8cfc74daeb00af10a774ec8ff0200000000000100000000000200000000000000070002\
         01505c18a301990cb8eb000000000000000000000000000000000000004787496b",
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
    let expected = ["36b841f28e481ef2", "fb0262cedce274e9", "42911e5dbc9d21b2", "2686c489ba9a21a2"];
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
        let [address, a, b, c, d, e, f, g]: [u64; 8] = random.random();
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
        check_codec(random, &segment_header, (a as u32, RECORD_BYTES), |bytes| {
            decode_segment_header(bytes, address).ok()
        });
        let outcome = create_outcome(a >> 25);
        let record = encode_record(&outcome.to_bytes(), address);
        check_codec(random, &record, outcome, |bytes| decode_record(bytes, address).ok());
        let run = RunHeader {
            segments: a..b,
            entry_count: c,
            home_page_count: d,
            page_count: e,
            filter_block_count: f,
            highest_slot: g,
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
        let results = [
            ControlRecord::<4>::decode(&create_bytes(512, b"TEST"), *b"TEST").is_ok(),
            FrameHeader::decode(&frame, 0, 0).is_ok_and(|header| header.decode_payload(&frame).is_err()),
            take_record(&mut &create_bytes(600, &[])[..]).is_some(),
            decode_segment_header(&create_bytes(SEGMENT_HEADER_BYTES, b"QRSG"), 0).is_ok(),
            decode_record(&create_bytes(RECORD_BYTES, &[]), 0).is_ok(),
            RunHeader::decode(&create_bytes(RUN_HEADER_BYTES, b"QRIX")).is_ok(),
            Page::decode(&create_bytes(PAGE_BYTES, &[]), 0).is_ok_and(|page| page.iterate_from(1).last().is_some()),
        ];
        accepted_counts.iter_mut().zip(results).for_each(|(count, is_accepted)| *count += u32::from(is_accepted));
    }
    assert!(!accepted_counts.contains(&0), "a parser saw only its first check: accepted_counts={accepted_counts:?}");
}
