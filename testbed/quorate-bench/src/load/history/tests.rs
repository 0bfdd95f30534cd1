use std::path::Path;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quorate_types::{Priority, RefusalReason};

use super::*;
use crate::load::clock::ClockSample;
use crate::load::workload::ActionKind;

const ATTEMPT: Attempt = Attempt {
    purpose: Purpose::Repin,
    intent_number: 0x0807_0605_0403_0201,
    region_index: 2,
    content: RequestContent { kind: ActionKind::Rebalance, account_index: 0x11, pinned_slot: 0x1234, has_tip: false },
    priority: Priority::Normal,
    deadline_ms: 0x01a3_185c_5000,
    scheduled_at_us: 0x0006_6517_2898_8000,
    lag_us: 0x21,
    response_delay_us: 0x01_4000,
    response: Response::Submitted {
        signature: SignaturePrefix(0xa8a7_a6a5_a4a3_a2a1),
        slot: 0x1235,
        is_conflict: true,
    },
    executor_index: Some(4),
};

fn create_header() -> Header {
    let workload = Workload::parse(include_str!("../../../../../workloads/two-executors-fail.toml"), Path::new("."));
    Header {
        run_id: 0xab,
        origin_us: 5,
        market_seed: 6,
        workload: workload.unwrap(),
        region_name: None,
        part: Default::default(),
    }
}

fn write_history(records: &[Record]) -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("test.history");
    let writer = HistoryWriter::create(&path, &create_header()).unwrap();
    records.iter().for_each(|record| writer.get_sender().append(*record));
    writer.get_sender().flush();
    assert_eq!(HistoryReader::open(&path).unwrap().count(), records.len());
    writer.finish().unwrap();
    assert!(HistoryWriter::create(&path, &create_header()).is_err());
    std::fs::read(path).unwrap()
}

fn read_history(bytes: &[u8]) -> anyhow::Result<Vec<Record>> {
    HistoryReader::new(bytes)?.collect()
}

#[test]
fn record_and_id_match_their_golden_vectors() {
    let expected = "030201040101010203040506070811000000341200000000\
                    00505c18a30100809828176506002100000000400100a1a2a3a4a5a6a7a8351200000000";
    assert_eq!(hex::encode(&Record::Attempt(ATTEMPT).to_bytes()[..60]), expected);
    assert_eq!(create_header().to_intent_id(&ATTEMPT), "load/ab/0807060504030201");
}

#[test]
fn file_round_trips_every_response() {
    let responses = [
        ATTEMPT.response,
        Response::Refused(RefusalReason::StalePin),
        Response::Pending,
        Response::Unknown,
        Response::Rejected,
        Response::Unanswered,
        Response::Invalid,
    ];
    let mut records: Vec<_> =
        responses.map(|response| Record::Attempt(Attempt { response, executor_index: None, ..ATTEMPT })).into();
    let content = RequestContent { kind: ActionKind::Instructions, has_tip: true, ..ATTEMPT.content };
    records
        .extend([Attempt { content, ..ATTEMPT }, Attempt { priority: Priority::High, ..ATTEMPT }].map(Record::Attempt));
    records.push(Record::ClockSample(ClockSample { sent_at_us: 1, ledger_time_us: -2, received_at_us: 3 }));
    let bytes = write_history(&records);
    assert!(bytes.starts_with(b"QRTHISTO\x01\0\0\0"));
    assert_eq!(HistoryReader::new(&bytes[..]).unwrap().header, create_header());
    records.push(Record::End);
    assert_eq!(read_history(&bytes).unwrap(), records);
}

#[test]
fn torn_tail_ends_the_file_and_other_damage_is_an_error() {
    let mut bytes = write_history(&[Record::Attempt(ATTEMPT)]);
    assert_eq!(read_history(&bytes[..bytes.len() - 1]).unwrap(), [Record::Attempt(ATTEMPT)]);
    let index = bytes.len() - RECORD_BYTES - 20;
    bytes[index] ^= 1;
    assert!(format!("{:#}", read_history(&bytes).unwrap_err()).contains("record 0: checksum mismatch"));
    bytes[8] = 2;
    assert!(read_history(&bytes).unwrap_err().to_string().contains("expected=1, actual=2"));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn arbitrary_record_is_rejected_or_round_trips(head in prop::array::uniform6(0..8_u8), tail in any::<[u8; 54]>()) {
        let body = [&head[..], &tail].concat();
        let bytes = [&body[..], &crc32fast::hash(&body).to_le_bytes()].concat();
        if let Ok(record) = Record::from_bytes(bytes.first_chunk().unwrap()) {
            prop_assert_eq!(Record::from_bytes(&record.to_bytes()).unwrap(), record);
        }
    }

    #[test]
    fn arbitrary_header_is_an_error(tail in any::<Vec<u8>>()) {
        prop_assert!(read_history(&[b"QRTHISTO\x01\0\0\0", &tail[..]].concat()).is_err());
    }
}
