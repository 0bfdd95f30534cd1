//! Golden vectors and property tests of the peer port's formats.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quorate_transport::wire::{
    DataHeader, Datagram, Descriptor, FragmentHeader, Frame, LossState, Report, parse_datagram, parse_frames,
};

#[test]
fn datagrams_match_the_golden_vectors() {
    let header = DataHeader { is_copy: true, timestamp: 0x0405, session_tag: 9, truncated_sequence: 0x010203 };
    let message = "11".repeat(48);
    let cases = [
        (Datagram::Initiation { message: &[0x11; 48], descriptor: &[0x22] }, format!("0103{message}22")),
        (
            Datagram::Response { handshake_id: &[0x33; 8], message: &[0x11; 48] },
            format!("02033333333333333333{message}"),
        ),
        (Datagram::Data { header, ciphertext: &[0x11; 48] }, format!("81090102030405{message}")),
        (Datagram::OtherVersion(1), "0101".to_owned()),
    ];
    for (datagram, expected) in cases {
        assert_eq!(hex::encode(datagram.to_bytes()), expected);
        assert_eq!(parse_datagram(&hex::decode(expected).unwrap()), Some(datagram));
    }
}

#[test]
fn frames_match_the_golden_vector() {
    let mut bytes = Vec::new();
    Frame::Payload { bytes: b"ab" }.encode(&mut bytes);
    Frame::Fragment { header: FragmentHeader { payload_id: 0x0102, index: 3, count: 4 }, bytes: b"c" }
        .encode(&mut bytes);
    let report = Report { loss_state: LossState::Correlated, queue_delay_us: 5, received_bytes_per_s: 6 };
    Frame::Report(report).encode(&mut bytes);
    assert_eq!(parse_frames(&bytes).last(), Some(Frame::Report(report)));
    assert_eq!(hex::encode(bytes), "4002616280010102030463c0020000000500000006");
}

#[test]
fn descriptor_matches_the_golden_vector() {
    let descriptor = Descriptor {
        cluster_id: [0xaa; 16],
        executor_count: 5,
        sender_index: 1,
        receiver_index: 2,
        sender_key: [0xbb; 32],
        receiver_key: [0xcc; 32],
        required_values: vec![("a".to_owned(), "8".to_owned())],
    };
    let [id, sender, receiver] = ["aa".repeat(16), "bb".repeat(32), "cc".repeat(32)];
    let expected = format!("{id}050102{sender}{receiver}0101610138");
    assert_eq!(hex::encode(descriptor.to_bytes()), expected);
    assert_eq!(Descriptor::parse(&hex::decode(expected).unwrap()), Some(descriptor));
}

fn generate_bytes(max_length: usize) -> impl Strategy<Value = Vec<u8>> {
    prop::collection::vec(prop_oneof![any::<u8>(), 0..3u8, 0x80..0x88u8, Just(0x40), Just(0xc0)], 0..max_length)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn whatever_parses_encodes_to_the_same_bytes(bytes in generate_bytes(200)) {
        if let Some(datagram) = parse_datagram(&bytes) {
            prop_assert!(bytes.starts_with(&datagram.to_bytes()));
        }
        if let Some(descriptor) = Descriptor::parse(&bytes) {
            prop_assert_eq!(Descriptor::parse(&descriptor.to_bytes()), Some(descriptor));
        }
        let mut encoded = Vec::new();
        parse_frames(&bytes).for_each(|frame| frame.encode(&mut encoded));
        prop_assert!(bytes.starts_with(&encoded));
    }

    #[test]
    fn frames_survive_a_round_trip_with_padding(
        parts in prop::collection::vec((any::<Option<(u16, u8, u8)>>(), generate_bytes(50)), 0..5),
        padding_length in 0..5usize,
    ) {
        let to_header = |(payload_id, index, count)| FragmentHeader { payload_id, index, count };
        let frames: Vec<_> = parts.iter().map(|(fields, bytes)| {
            fields.map_or(Frame::Payload { bytes }, |fields| Frame::Fragment { header: to_header(fields), bytes })
        }).collect();
        let mut encoded = Vec::new();
        frames.iter().for_each(|frame| frame.encode(&mut encoded));
        prop_assert_eq!(encoded.len(), frames.iter().map(Frame::get_encoded_length).sum::<usize>());
        encoded.resize(encoded.len() + padding_length, 0);
        prop_assert_eq!(parse_frames(&encoded).collect::<Vec<_>>(), frames);
    }
}
