use std::collections::HashSet;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::simulation::{Simulation, create_settings};
use crate::MAX_FRAGMENTED_PAYLOAD_BYTES;
use crate::link::session::Session;

#[test]
fn payloads_of_every_size_arrive_once_despite_reordering() {
    let mut settings = create_settings();
    settings[0].max_datagram_bytes = 1280 - 28;
    let mut simulation = Simulation::connect(&settings);
    simulation.paths[0].jitter_ms = 5;
    let mut random = ChaCha8Rng::seed_from_u64(2);
    let limit = simulation.links[0].get_max_payload_bytes();
    let mut lengths = vec![0, 1, limit - 1, limit, limit + 1, MAX_FRAGMENTED_PAYLOAD_BYTES];
    lengths.extend((0..2000).map(|index| random.random_range(0..[100, limit, limit, 8192][index % 4])));
    let mut expected: Vec<Vec<u8>> =
        lengths.iter().map(|&length| (0..length).map(|_| random.random()).collect()).collect();
    for payloads in expected.chunks(10) {
        payloads.iter().for_each(|payload| simulation.send_payload(0, payload));
        simulation.run_idle(1);
    }
    simulation.send_payload(0, &[0; MAX_FRAGMENTED_PAYLOAD_BYTES + 1]);
    simulation.run_idle(100);

    let mut actual: Vec<_> = simulation.delivered[1].drain(..).map(|(_, payload)| payload).collect();
    actual.sort();
    expected.sort();
    assert!(actual == expected, "actual_count={}, expected_count={}", actual.len(), expected.len());
    assert_eq!(simulation.paths[0].sent_datagrams.iter().map(Vec::len).max(), Some(1280 - 28));
    assert_eq!(simulation.get_statistics(0).unsent_payload_count, 1);
    assert_eq!(simulation.get_statistics(1).lost_datagram_count, 0);
}

#[test]
fn a_datagram_adds_25_bytes_and_hides_its_payload() {
    let settings = create_settings();
    let mut simulation = Simulation::connect(&settings);
    let payload = b"a vote that only the peer may read";
    // The first datagram has a report too.
    for _ in 0..2 {
        simulation.send_payload(0, payload);
        simulation.run_idle(1);
    }
    let datagram = simulation.paths[0].sent_datagrams.last().unwrap();
    assert_eq!(datagram.len(), payload.len() + 25);
    assert!(!datagram.windows(8).any(|window| window == &payload[..8]));
}

#[test]
fn datagrams_of_similar_length_share_one_batch() {
    let settings = create_settings();
    let mut simulation = Simulation::connect(&settings);
    for length in [1200, 1300, 1100, 1340, 800, 1300] {
        simulation.send_payload(0, &vec![1; length]);
    }
    let (now_us, mut batches) = (simulation.get_time_us(0), Vec::new());
    simulation.links[0].flush(now_us, |batch| batches.push((batch.segment_bytes, batch.bytes.len())));
    assert_eq!(batches, [(1365, 4 * 1365 + 825), (1325 + 10, 1325 + 10)], "the last datagram has a report too");
}

#[test]
fn replayed_modified_and_random_datagrams_deliver_nothing() {
    let settings = create_settings();
    let mut simulation = Simulation::connect(&settings);
    simulation.run_load(100, 1);
    simulation.run_idle(50);
    let recorded = simulation.paths[0].sent_datagrams.clone();
    simulation.paths[0].loss_fraction = 1.0;
    simulation.send_payload(0, b"authentic");
    simulation.run_idle(1);
    simulation.paths[0].loss_fraction = 0.0;
    let unseen = simulation.paths[0].sent_datagrams.last().unwrap().clone();
    simulation.delivered[1].clear();

    // Bit 0 marks a second copy.
    for bit_index in 1..8 * unseen.len() {
        let mut modified = unseen.clone();
        modified[bit_index / 8] ^= 1 << (bit_index % 8);
        simulation.inject_datagram(1, &modified);
    }
    let mut random = ChaCha8Rng::seed_from_u64(3);
    for original in recorded.iter().cycle().take(5000) {
        let mut garbage = original[..random.random_range(0..original.len())].to_vec();
        garbage.extend((0..random.random_range(0..100)).map(|_| random.random::<u8>()));
        simulation.inject_datagram(1, &garbage);
        simulation.inject_datagram(1, original);
        simulation.inject_datagram(0, original);
    }
    assert_eq!(simulation.delivered[1], []);
    assert!(simulation.get_statistics(1).invalid_datagram_count > 0);
    simulation.inject_datagram(1, &unseen);
    assert_eq!(simulation.delivered[1].pop().unwrap().1, b"authentic");

    simulation.run_load(100, 1);
    simulation.run_idle(50);
    assert_eq!(simulation.delivered[0].iter().map(|(_, payload)| payload).collect::<HashSet<_>>().len(), 200);
    assert_eq!(simulation.delivered.each_ref().map(Vec::len), [200, 100]);
}

/// The expected bytes were computed with Python's `cryptography` package.
#[test]
fn sealed_datagram_matches_the_golden_vector() {
    let mut session = Session::new(0xab, &[1; 32], &[2; 32]);
    session.sent_count = 0x0102_0304;
    let mut datagram = Vec::new();
    session.seal(0x0506, b"\x40\x02hi", 6, &mut datagram);
    assert_eq!(hex::encode(datagram), "80ab02030405062fbe83fa4fdbc2f334e939c9c656d15b524cb34f7d57");
}

#[test]
fn the_advertised_payload_size_arrives_at_every_mtu() {
    let mut settings = create_settings();
    for mtu_bytes in [1280, 1400, 9000] {
        settings[0].max_datagram_bytes = mtu_bytes - 28;
        let mut simulation = Simulation::connect(&settings);
        let payload = vec![7; simulation.links[0].get_max_payload_bytes()];
        simulation.send_payload(0, &payload);
        simulation.run_idle(100);
        assert!(simulation.delivered[1].iter().any(|(_, delivered)| *delivered == payload), "mtu_bytes={mtu_bytes}");
    }
}
