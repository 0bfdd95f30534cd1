//! Sends real traffic through an emulator. Times are checked only from below; `examples/accuracy.rs` measures the rest.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use quorate_cluster::emulator::{
    Conditions, DroppedSubmission, Emulator, LedgerLink, PathPlan, PeerLink, PeerLinkEnd, Plan, PortAllocator,
    StreamLink, TrafficClass,
};
use quorate_ledger::wire::{Datagram, Ping};
use quorate_ledger::{LedgerAddresses, RemoteLedger, Submission, get_unix_time_ns};
use quorate_simulated_ledger::{ArrivalTime, RelayBatch};
use quorate_types::{Digest, IntentKey};

const DELAY: Duration = Duration::from_millis(20);
const TIMEOUT: Duration = Duration::from_secs(20);
/// How long a test waits to see that nothing arrives.
const SILENCE: Duration = Duration::from_millis(150);

/// One link of each kind. They share path 0 one way and path 1 back; pings and pongs take path 2.
struct Network {
    emulator: Emulator,
    peers: [UdpSocket; 2],
    peer_relays: [SocketAddr; 2],
    ledger: UdpSocket,
    ledger_relay: SocketAddr,
    server: TcpListener,
    stream_relay: SocketAddr,
    drops_file: tempfile::NamedTempFile,
    _ports: PortAllocator,
}

fn bind_socket() -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
}

fn receive_datagram(socket: &UdpSocket) -> (Vec<u8>, SocketAddr) {
    let mut buffer = vec![0; 1 << 16];
    let (length, source) = socket.recv_from(&mut buffer).unwrap();
    (buffer[..length].to_vec(), source)
}

impl Network {
    fn start() -> Self {
        let mut ports = PortAllocator::new(std::thread::current().id());
        let [first_relay, second_relay, ledger_relay, stream_relay] =
            [(); 4].map(|()| ports.allocate_address().unwrap());
        let (peers, peer_relays, ledger) = ([bind_socket(), bind_socket()], [first_relay, second_relay], bind_socket());
        let server = TcpListener::bind(ports.allocate_address().unwrap()).unwrap();
        let create_end = |path: usize| PeerLinkEnd {
            node_address: peers[path].local_addr().unwrap(),
            relay_address: peer_relays[path],
            path,
        };
        let drops_file = tempfile::NamedTempFile::new().unwrap();
        let plan = Plan {
            dropped_submissions_path: Some(drops_file.path().to_owned()),
            seed: 1,
            paths: (0..3).map(|sender_index| PathPlan { delay_us: DELAY.as_micros() as u64, sender_index }).collect(),
            peer_links: vec![PeerLink { ends: [0, 1].map(create_end) }],
            ledger_links: vec![LedgerLink {
                relay_address: ledger_relay,
                ledger_address: ledger.local_addr().unwrap(),
                submission_path: 0,
                receipt_path: 1,
                ping_path: 2,
                pong_path: 2,
            }],
            stream_links: vec![StreamLink {
                class: TrafficClass::Client,
                relay_address: stream_relay,
                server_address: server.local_addr().unwrap(),
                to_server_path: 0,
                to_client_path: 1,
            }],
        };
        let emulator = Emulator::start(&plan).unwrap();
        Self { emulator, peers, peer_relays, ledger, ledger_relay, server, stream_relay, drops_file, _ports: ports }
    }

    fn set_forward_conditions(&self, conditions: Conditions) {
        self.emulator.set_conditions(&[conditions, Conditions::default(), Conditions::default()]).unwrap();
    }

    /// Waits until the emulator has read `packet_count` packets on path 0.
    fn wait_for_packets(&self, packet_count: u64) {
        let start = Instant::now();
        while self.emulator.get_counters()[0].packet_count < packet_count {
            assert!(start.elapsed() < TIMEOUT, "counters={:?}", self.emulator.get_counters());
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    fn connect_stream(&self) -> [TcpStream; 2] {
        let streams = [TcpStream::connect(self.stream_relay).unwrap(), self.server.accept().unwrap().0];
        streams.iter().for_each(|stream| stream.set_read_timeout(Some(TIMEOUT)).unwrap());
        streams
    }
}

#[test]
fn peer_datagrams_arrive_in_order_after_the_delay_from_the_relay_address() {
    let network = Network::start();
    let payloads = [vec![1; 1000], vec![2; 1000], vec![3; 10], Vec::new(), vec![5; 2000]];
    for (from, to) in [(0, 1), (1, 0)] {
        let start = Instant::now();
        for payload in &payloads {
            network.peers[from].send_to(payload, network.peer_relays[from]).unwrap();
        }
        for payload in &payloads {
            assert_eq!(receive_datagram(&network.peers[to]), (payload.clone(), network.peer_relays[to]));
            assert!(start.elapsed() >= DELAY);
        }
        // The last datagram takes two fragments.
        let counters = network.emulator.get_counters()[from];
        assert_eq!((counters.packet_count, counters.byte_count), (6, 4010 + 5 * 28 + 20));
    }
}

#[test]
fn peer_link_works_again_after_its_destination_was_closed() {
    let network = Network::start();
    // A socket that is connected elsewhere refuses datagrams as a closed port does, and keeps the port reserved.
    network.peers[1].connect(network.ledger.local_addr().unwrap()).unwrap();
    for _ in 0..3 {
        network.peers[0].send_to(b"refused", network.peer_relays[0]).unwrap();
    }
    let start = Instant::now();
    let mut delivery_count = 0;
    while delivery_count < 3 {
        assert!(start.elapsed() < TIMEOUT, "delivery_count={delivery_count}");
        std::thread::sleep(Duration::from_millis(1));
        delivery_count += network.emulator.take_lateness().values().map(|class| class.delivery_count).sum::<u64>();
    }
    network.peers[1].connect(network.peer_relays[1]).unwrap();
    for (from, to) in [(0, 1), (1, 0)] {
        network.peers[from].send_to(b"delivered", network.peer_relays[from]).unwrap();
        assert_eq!(receive_datagram(&network.peers[to]).0, b"delivered");
    }
    assert_eq!(network.emulator.get_counters()[0].overflow_packet_count, 0);
}

#[test]
fn lost_datagrams_are_counted_and_the_others_arrive() {
    let network = Network::start();
    network.set_forward_conditions(Conditions { loss_probability: 0.3, jitter_us: 50_000, ..Conditions::default() });
    for index in 0..150_u8 {
        network.peers[0].send_to(&[index], network.peer_relays[0]).unwrap();
    }
    network.wait_for_packets(150);
    std::thread::sleep(SILENCE);
    let dropped_count = network.emulator.get_counters()[0].dropped_packet_count;
    assert!((20..70).contains(&dropped_count), "dropped_count={dropped_count}");
    let indexes: Vec<_> = (dropped_count..150).map(|_| receive_datagram(&network.peers[1]).0[0]).collect();
    assert!(!indexes.is_sorted(), "jitter must reorder datagrams");
    network.peers[1].set_read_timeout(Some(SILENCE)).unwrap();
    assert_eq!(network.peers[1].recv(&mut [0; 8]).unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[test]
fn bandwidth_cap_spaces_datagrams_and_drops_beyond_its_queue() {
    let network = Network::start();
    // One datagram of 1,000 bytes with headers takes 10 ms, so the queue of 100 ms holds about 11.
    network.set_forward_conditions(Conditions { sender_bits_per_s: Some(800_000.0), ..Conditions::default() });
    let start = Instant::now();
    for _ in 0..60 {
        network.peers[0].send_to(&[0; 972], network.peer_relays[0]).unwrap();
    }
    for count in 1..=10 {
        receive_datagram(&network.peers[1]);
        assert!(start.elapsed() >= DELAY + count * Duration::from_millis(10), "count={count}");
    }
    assert!(network.emulator.get_counters()[0].dropped_packet_count > 0);
}

#[test]
fn ledger_link_answers_each_source_and_spares_pings() {
    let network = Network::start();
    let senders = [bind_socket(), bind_socket()];
    for (index, sender) in senders.iter().enumerate() {
        sender.send_to(&[index as u8], network.ledger_relay).unwrap();
    }
    for _ in &senders {
        let (payload, source) = receive_datagram(&network.ledger);
        let (_, submission) = RelayBatch::decode(&payload).unwrap().next().unwrap();
        network.ledger.send_to(submission, source).unwrap();
    }
    for (index, sender) in senders.iter().enumerate() {
        assert_eq!(receive_datagram(sender), (vec![index as u8], network.ledger_relay));
    }

    network.set_forward_conditions(Conditions { loss_probability: 1.0, ..Conditions::default() });
    let mut ping = Vec::new();
    Datagram::Ping(Ping { nonce: 1, sent_at_ns: 2 }).encode(&mut ping);
    senders[0].send_to(b"submission", network.ledger_relay).unwrap();
    senders[0].send_to(&ping, network.ledger_relay).unwrap();
    assert_eq!(receive_datagram(&network.ledger).0, ping);
}

#[test]
fn submissions_reach_the_ledger_in_order_with_the_times_at_which_they_were_due() {
    let (network, sender) = (Network::start(), bind_socket());
    // The two clocks are read up to 20 us apart, twice.
    let (delay_ns, tolerance_ns) = (DELAY.as_nanos() as u64, 40_000);
    let send_submission = |index: u8| {
        let started_at_ns = get_unix_time_ns();
        sender.send_to(&[index; 1253], network.ledger_relay).unwrap();
        started_at_ns + delay_ns - tolerance_ns..get_unix_time_ns() + delay_ns + tolerance_ns
    };
    // The kernel starts to take timestamps a moment after the first socket asks for them.
    send_submission(0);
    receive_datagram(&network.ledger);
    let due_times_ns: Vec<_> = (0..60).map(send_submission).collect();
    let mut index = 0;
    while index < due_times_ns.len() {
        for (ArrivalTime { arrived_at_ns, .. }, bytes) in
            RelayBatch::decode(&receive_datagram(&network.ledger).0).unwrap()
        {
            assert_eq!(bytes, [index as u8; 1253]);
            assert!(due_times_ns[index].contains(&arrived_at_ns), "index={index}, arrived_at_ns={arrived_at_ns}");
            assert!(get_unix_time_ns() >= due_times_ns[index].start, "index={index}");
            index += 1;
        }
    }
}

#[test]
fn stall_after_the_deadline_check_is_measured_and_the_send_time_precedes_the_check() {
    let network = Network::start();
    let addresses = LedgerAddresses { submission: network.ledger_relay, feed: network.ledger_relay };
    let ledger = RemoteLedger::connect(addresses, 0).unwrap();
    // Each reading of the deadline's clock takes 1 ms without a system call, as if the host had stopped the CPU.
    let read_clock = || {
        let started_at = Instant::now();
        while started_at.elapsed() < Duration::from_millis(1) {}
        0
    };
    let started_at = Instant::now();
    ledger
        .send_transactions(&[Submission { tag: IntentKey([9; 16]), bytes: b"bytes", deadline_us: 1 }; 2], &read_clock);
    let mut stalls_us = Vec::new();
    while stalls_us.len() < 2 {
        let (payload, _) = receive_datagram(&network.ledger);
        stalls_us.extend(RelayBatch::decode(&payload).unwrap().map(|(time, _)| u128::from(time.send_stall_us)));
    }
    // The first reading selects the submissions, and precedes the send time.
    let expected_us = 1000..started_at.elapsed().as_micros() - 1000;
    assert!(stalls_us.iter().all(|stall_us| expected_us.contains(stall_us)), "stalls_us={stalls_us:?}");
}

#[test]
fn dropped_submissions_are_recorded_with_their_send_time() {
    let (network, sender) = (Network::start(), bind_socket());
    let (blocked, lossy) = (
        Conditions { is_blocked: true, ..Conditions::default() },
        Conditions { loss_probability: 1.0, ..Conditions::default() },
    );
    let started_at_ns = get_unix_time_ns();
    for (sender_index, conditions) in (0..).zip([blocked, lossy, Conditions::default()]) {
        network.set_forward_conditions(conditions);
        let mut datagram = Vec::new();
        Datagram::Submission { sender_index, tag: IntentKey([9; 16]), bytes: b"bytes" }.encode(&mut datagram);
        sender.send_to(&datagram, network.ledger_relay).unwrap();
        network.wait_for_packets(u64::from(sender_index) + 1);
    }
    receive_datagram(&network.ledger);
    network.emulator.flush_drops().unwrap();
    let drops: Vec<_> = DroppedSubmission::read_file(network.drops_file.path()).unwrap().map(Result::unwrap).collect();
    assert_eq!(drops.iter().map(|dropped| dropped.sender_index).collect::<Vec<_>>(), [0, 1]);
    assert_eq!((drops[1].key, drops[1].digest), (IntentKey([9; 16]), Digest::from_transaction(b"bytes")));
    assert!((started_at_ns - 100_000..get_unix_time_ns()).contains(&drops[0].sent_at_ns));
}

#[test]
fn first_request_pays_for_the_handshake_and_close_follows_the_data() {
    let network = Network::start();
    let start = Instant::now();
    let mut client = TcpStream::connect(network.stream_relay).unwrap();
    client.write_all(b"request").unwrap();
    client.shutdown(Shutdown::Write).unwrap();
    let (mut server, mut text) = (network.server.accept().unwrap().0, String::new());
    server.read_to_string(&mut text).unwrap();
    assert!(start.elapsed() >= 3 * DELAY);
    server.write_all(b" response").unwrap();
    drop(server);
    client.read_to_string(&mut text).unwrap();
    assert!(start.elapsed() >= 4 * DELAY);
    assert_eq!(text, "request response");
}

#[test]
fn client_link_carries_datagrams_under_the_conditions_of_its_streams() {
    let network = Network::start();
    let server = UdpSocket::bind(network.server.local_addr().unwrap()).unwrap();
    server.set_read_timeout(Some(TIMEOUT)).unwrap();
    network.set_forward_conditions(Conditions { is_blocked: true, ..Conditions::default() });
    bind_socket().send_to(b"blocked", network.stream_relay).unwrap();
    network.wait_for_packets(1);
    network.set_forward_conditions(Conditions::default());
    let start = Instant::now();
    bind_socket().send_to(b"backup", network.stream_relay).unwrap();
    assert_eq!(receive_datagram(&server).0, b"backup");
    assert!(start.elapsed() >= DELAY);
    let counters = network.emulator.get_counters()[0];
    assert_eq!((counters.byte_count, counters.dropped_packet_count), (13 + 2 * 28, 1));
}

#[test]
fn connection_to_a_closed_port_is_reset_after_one_round_trip() {
    let network = Network::start();
    drop(network.server);
    let start = Instant::now();
    let result = TcpStream::connect(network.stream_relay).and_then(|mut client| client.read(&mut [0]));
    assert_eq!(result.unwrap_err().kind(), ErrorKind::ConnectionReset);
    assert!(start.elapsed() >= 2 * DELAY);
}

#[test]
fn partition_holds_stream_bytes_and_drops_datagrams() {
    let network = Network::start();
    let [mut client, mut server] = network.connect_stream();
    network.set_forward_conditions(Conditions { is_blocked: true, ..Conditions::default() });
    network.peers[0].send_to(b"lost", network.peer_relays[0]).unwrap();
    client.write_all(b"held").unwrap();
    server.write_all(b"!").unwrap();
    client.read_exact(&mut [0]).unwrap();
    drop(client);
    server.set_read_timeout(Some(SILENCE)).unwrap();
    assert_eq!(server.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);

    let healed_at = Instant::now();
    network.set_forward_conditions(Conditions::default());
    server.set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(std::io::read_to_string(&server).unwrap(), "held");
    assert!(healed_at.elapsed() >= DELAY);
    network.peers[0].send_to(b"delivered", network.peer_relays[0]).unwrap();
    assert_eq!(receive_datagram(&network.peers[1]).0, b"delivered");
}

#[test]
fn large_transfer_survives_loss_and_a_stalled_reader_with_bounded_buffers() {
    const BYTE_COUNT: usize = 48 << 20;
    let network = Network::start();
    let [mut client, mut server] = network.connect_stream();
    network.set_forward_conditions(Conditions { loss_probability: 0.001, ..Conditions::default() });
    let expected: Vec<u8> = (0..BYTE_COUNT as u32 / 4).flat_map(u32::to_le_bytes).collect();
    std::thread::scope(|scope| {
        scope.spawn(|| client.write_all(&expected).and_then(|()| client.shutdown(Shutdown::Write)).unwrap());
        std::thread::sleep(5 * SILENCE);
        let admitted_bytes = network.emulator.get_counters()[0].byte_count;
        let mut received = Vec::new();
        server.read_to_end(&mut received).unwrap();
        assert!(received == expected);
        assert!(admitted_bytes < 24 << 20, "admitted_bytes={admitted_bytes}");
    });
    let [forward, reverse, _] = network.emulator.get_counters()[..] else { unreachable!() };
    let least_packet_count = (BYTE_COUNT / 1448) as u64;
    assert!((least_packet_count..least_packet_count * 11 / 10).contains(&forward.packet_count), "forward={forward:?}");
    assert!(forward.byte_count > least_packet_count * 1500 && forward.dropped_packet_count > 5, "forward={forward:?}");
    assert!(reverse.packet_count >= least_packet_count / 2, "reverse={reverse:?}");
}

#[test]
fn bandwidth_cap_slows_a_stream() {
    let network = Network::start();
    let [mut client, mut server] = network.connect_stream();
    network.set_forward_conditions(Conditions { sender_bits_per_s: Some(8e6), ..Conditions::default() });
    let start = Instant::now();
    let writer = std::thread::spawn(move || client.write_all(&[7; 300_000]).unwrap());
    assert_eq!(server.read_to_end(&mut Vec::new()).unwrap(), 300_000);
    assert!(start.elapsed() >= Duration::from_millis(300));
    writer.join().unwrap();
}
