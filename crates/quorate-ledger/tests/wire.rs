//! Golden vectors and seeded property tests of the wire formats.

use quorate_ledger::wire::*;
use quorate_ledger::{Block, BlockEntry, LedgerIdentity};
use quorate_transaction::{Account, Address, Hash, MAX_TRANSACTION_BYTES, SlotUpdate, Snapshot};
use quorate_types::RecordEntry;
use quorate_types::{IntentKey, Signature};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn encode_datagram(datagram: &Datagram<'_>) -> Vec<u8> {
    let mut bytes = Vec::new();
    datagram.encode(&mut bytes);
    bytes
}

fn repeat_hex(byte: u8, count: usize) -> String {
    hex::encode(vec![byte; count])
}

#[test]
fn datagrams_match_golden_vectors() {
    let (tag, tag_hex) = (IntentKey([0xaa; 16]), repeat_hex(0xaa, 16));
    let ping = Ping { nonce: 1, sent_at_ns: 2 };
    let identity = LedgerIdentity { genesis_hash: Hash::new_from_array([9; 32]), max_blockhash_age: 150 };
    let hello = Hello { identity, newest_slot: 3, finality_slots: 32, has_receipts: true };
    let receipts = [Verdict::AlreadyProcessed { slot: 0x0102 }, Verdict::Rejected(RejectionCause::BlockhashNotFound)]
        .map(|verdict| Receipt { tag, verdict, time_ms: 9 });
    let cases = [
        (
            Datagram::Submission { sender_index: 3, tag, bytes: &[7, 8] },
            format!("010103{tag_hex}02000708{}", repeat_hex(0, 1234)),
        ),
        (
            Datagram::Receipts(receipts[..].into()),
            format!("010702{tag_hex}01020100000000090000000000{tag_hex}05000000000000090000000000"),
        ),
        (Datagram::Probe { nonce: 1 }, format!("010501{}", repeat_hex(0, 1254))),
        (
            Datagram::ProbeReply { nonce: 1, hello },
            format!("01060100000000000000{}96000000000000000300000000000000200001", repeat_hex(9, 32)),
        ),
        (Datagram::Ping(ping), format!("010301000000000000000200000000000000{}", repeat_hex(0, 16))),
        (
            Datagram::Pong { ping, newest_slot: 3, ledger_time_ns: 4 },
            "01040100000000000000020000000000000003000000000000000400000000000000".into(),
        ),
    ];
    for (datagram, expected_hex) in cases {
        assert_eq!(hex::encode(encode_datagram(&datagram)), expected_hex);
        assert_eq!(Datagram::decode(&hex::decode(expected_hex).unwrap()), Ok(datagram));
    }
}

#[test]
fn send_stall_is_the_time_since_the_send_time_of_a_submission() {
    let mut bytes =
        encode_datagram(&Datagram::Submission { sender_index: 3, tag: IntentKey([1; 16]), bytes: &[7; 1232] });
    assert_eq!(measure_send_stall_us(&bytes, 5_000_000), 0);
    // The field wraps around 1 ms later.
    let sent_ns = ((3 << 32) - 1000) * 1000;
    set_send_time(&mut bytes, sent_ns);
    assert!(matches!(Datagram::decode(&bytes), Ok(Datagram::Submission { bytes, .. }) if bytes == [7; 1232]));
    assert_eq!(measure_send_stall_us(&bytes, sent_ns + 5_000_000), 5_000);
    assert_eq!(measure_send_stall_us(&bytes, sent_ns - 5_000), 0);
    assert_eq!(measure_send_stall_us(&bytes[1..], sent_ns + 5_000_000), 0);
}

#[test]
fn frames_match_golden_vectors() {
    let account = Account { lamports: 5, owner: Address::new_from_array([2; 32]), data: vec![9].into() };
    let accounts = vec![(Address::new_from_array([1; 32]), account)];
    let accounts_hex = format!("01000000{}0500000000000000{}0100000009", repeat_hex(1, 32), repeat_hex(2, 32));
    let (blockhash, blockhash_hex) = (Hash::new_from_array([3; 32]), repeat_hex(3, 32));
    let entry = BlockEntry {
        execution: Default::default(),
        signature: Signature([4; 64]),
        fee_payer: Address::new_from_array([5; 32]),
        intent_key: Some(IntentKey([6; 16])),
    };
    let record =
        RecordEntry { group: 10, signature: entry.signature, fee_payer: entry.fee_payer, memo: vec![11].into() };
    let cases = [
        (FeedFrame::SubscribeState, "020000000101".to_string()),
        (FeedFrame::ResumeState { known_slot: 7 }, "0a00000001070700000000000000".to_string()),
        (FeedFrame::SubscribeBlocks { from_slot: 7 }, "0a00000001020700000000000000".to_string()),
        (
            FeedFrame::Snapshot(Snapshot {
                slot: 7,
                time_ms: 9,
                fee_estimate: 8,
                blockhashes: vec![Hash::new_from_array([3; 32])],
                accounts: accounts.clone(),
            }),
            format!(
                "8f000000010807000000000000000900000000000000080000000000000001000000{blockhash_hex}{accounts_hex}"
            ),
        ),
        (
            FeedFrame::Update(SlotUpdate { slot: 7, time_ms: 9, fee_estimate: 8, blockhash, accounts }),
            format!("8b0000000109070000000000000009000000000000000800000000000000{blockhash_hex}{accounts_hex}"),
        ),
        (
            FeedFrame::Block(Block {
                time_ms: 9,
                records: vec![record],
                ..Block::new(7, vec![entry, BlockEntry { intent_key: None, ..entry }])
            }),
            format!(
                "33010000010a07000000000000000900000000000000010000000a000000{}{signature}01000b0200000003{signature}{}{}00{signature}",
                repeat_hex(5, 32),
                repeat_hex(5, 32),
                repeat_hex(6, 16),
                signature = repeat_hex(4, 64)
            ),
        ),
    ];
    for (frame, expected_hex) in cases {
        assert_eq!(hex::encode(frame.encode()), expected_hex);
        assert_eq!(FeedFrame::decode(&hex::decode(expected_hex).unwrap()), Ok(frame));
    }
}

fn generate_bytes(rng: &mut ChaCha8Rng, max_length: usize) -> Vec<u8> {
    (0..rng.random_range(0..=max_length)).map(|_| rng.random()).collect()
}

fn generate_frame(rng: &mut ChaCha8Rng) -> FeedFrame {
    let accounts = (0..rng.random_range(0..4))
        .map(|_| {
            let owner = Address::new_from_array(rng.random());
            let account = Account { lamports: rng.random(), owner, data: generate_bytes(rng, 40).into() };
            (Address::new_from_array(rng.random()), account)
        })
        .collect();
    let (slot, fee_estimate, blockhash) = (rng.random(), rng.random(), Hash::new_from_array(rng.random()));
    let time_ms = rng.random();
    match rng.random_range(0..3) {
        0 => FeedFrame::Snapshot(Snapshot { slot, time_ms, fee_estimate, blockhashes: vec![blockhash; 3], accounts }),
        1 => FeedFrame::Update(SlotUpdate { slot, time_ms, fee_estimate, blockhash, accounts }),
        _ => {
            let transactions = (0..rng.random_range(0..8)).map(|_| BlockEntry {
                execution: Default::default(),
                signature: Signature(rng.random()),
                fee_payer: Address::new_from_array([rng.random_range(0..3); 32]),
                intent_key: rng.random_bool(0.7).then(|| IntentKey(rng.random())),
            });
            let mut block = Block { time_ms, ..Block::new(slot, transactions.collect()) };
            block.records.extend((0..rng.random_range(0..3)).map(|_| RecordEntry {
                group: rng.random(),
                signature: Signature(rng.random()),
                fee_payer: Address::new_from_array(rng.random()),
                memo: generate_bytes(rng, 40).into(),
            }));
            block
                .cosigners
                .extend((0..block.transactions.len() / 2).map(|index| (index, Address::new_from_array(rng.random()))));
            FeedFrame::Block(block)
        }
    }
}

#[test]
fn frames_round_trip_and_damaged_frames_never_panic() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..5000 {
        let frame = generate_frame(&mut rng);
        let mut bytes = frame.encode();
        assert_eq!(get_frame_length(&bytes), Some(bytes.len()));
        assert_eq!(read_frame(&mut &bytes[..], bytes.len()).unwrap(), frame);
        assert!(read_frame(&mut &bytes[..], bytes.len() - 1).is_err());
        assert!(FeedFrame::decode(&bytes[..rng.random_range(0..bytes.len())]).is_err());
        let index = rng.random_range(0..bytes.len());
        bytes[index] = rng.random();
        if let Ok(decoded) = FeedFrame::decode(&bytes) {
            assert_eq!(FeedFrame::decode(&decoded.encode()), Ok(decoded));
        }
    }
}

#[test]
fn submissions_round_trip_and_arbitrary_datagrams_never_panic() {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    for _ in 0..5000 {
        let bytes = generate_bytes(&mut rng, MAX_TRANSACTION_BYTES);
        let datagram = Datagram::Submission { sender_index: rng.random(), tag: IntentKey(rng.random()), bytes: &bytes };
        let encoded = encode_datagram(&datagram);
        assert_eq!(encoded.len(), SUBMISSION_BYTES);
        assert_eq!(Datagram::decode(&encoded), Ok(datagram));

        let arbitrary = [&[WIRE_VERSION, rng.random_range(0..6)], &generate_bytes(&mut rng, 80)[..]].concat();
        if let Ok(decoded) = Datagram::decode(&arbitrary) {
            assert_eq!(Datagram::decode(&encode_datagram(&decoded)), Ok(decoded));
        }
    }
}
