//! `RemoteLedger` against mock sockets.

use std::cell::Cell;
use std::io::Write;
use std::net::{TcpListener, UdpSocket};
use std::time::Duration;

use quorate_ledger::wire::{Datagram, FeedFrame, Hello, Ping, SUBMISSION_BYTES, read_frame};
use quorate_ledger::*;
use quorate_transaction::{SlotUpdate, Snapshot};
use quorate_types::IntentKey;

const TIMEOUT: Duration = Duration::from_secs(10);

fn connect_to_mock() -> (RemoteLedger, UdpSocket, TcpListener) {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let addresses = LedgerAddresses { submission: socket.local_addr().unwrap(), feed: listener.local_addr().unwrap() };
    (RemoteLedger::connect(addresses, 2).unwrap(), socket, listener)
}

fn receive_tag(socket: &UdpSocket) -> u8 {
    let mut buffer = [0; 2048];
    let length = socket.recv(&mut buffer).unwrap();
    assert_eq!(length, SUBMISSION_BYTES);
    match Datagram::decode(&buffer[..length]) {
        Ok(Datagram::Submission { sender_index: 2, tag, bytes: b"bytes" }) => tag.0[0],
        other => panic!("unexpected datagram: {other:?}"),
    }
}

fn create_submission(tag: u8, deadline_us: u64) -> Submission<'static> {
    Submission { tag: IntentKey([tag; 16]), bytes: b"bytes", deadline_us }
}

#[test]
fn deadline_that_passes_during_encoding_withholds_only_that_submission() {
    let (ledger, socket, _) = connect_to_mock();
    let oversized = Submission { bytes: &[0; 4097], ..create_submission(4, 1000) };
    let submissions = [create_submission(1, 99), create_submission(2, 150), create_submission(3, 200), oversized];
    let now_us = Cell::new(100);
    let report = ledger.send_transactions(&submissions, &|| now_us.replace(200));
    let unsent = [(1, SendFailure::DeadlinePassed), (2, SendFailure::DeadlinePassed), (4, SendFailure::TransportError)];
    let unsent = unsent.map(|(tag, failure)| (IntentKey([tag; 16]), failure)).into();
    assert_eq!(report, SendReport { sent_count: 1, unsent, error: None, overrun_us: 0 });
    assert_eq!(receive_tag(&socket), 3);
}

#[test]
fn system_call_that_returns_after_the_deadline_is_reported() {
    let (ledger, socket, _) = connect_to_mock();
    socket.set_nonblocking(true).unwrap();
    let get_time_us = || if socket.peek(&mut [0]).is_ok() { 5_100 } else { 0 };
    let report = ledger.send_transactions(&[create_submission(1, 100)], &get_time_us);
    assert_eq!((report.sent_count, report.overrun_us), (1, 5_000));
}

#[test]
fn batch_larger_than_one_system_call_arrives_as_single_datagrams() {
    let (ledger, socket, _) = connect_to_mock();
    let submissions: Vec<_> = (0..60).map(|tag| create_submission(tag, 1)).collect();
    assert_eq!(ledger.send_transactions(&submissions, &|| 0).sent_count, 60);
    assert!((0..60).all(|tag| receive_tag(&socket) == tag));
}

#[test]
fn large_mtu_gives_datagrams_of_several_submissions_and_probes_of_that_size() {
    let (_, socket, _) = connect_to_mock();
    let address = socket.local_addr().unwrap();
    let ledger =
        RemoteLedger::connect_with_mtu(LedgerAddresses { submission: address, feed: address }, 2, 9000).unwrap();
    let submissions: Vec<_> = (0..10).map(|tag| create_submission(tag, 1)).collect();
    assert_eq!(ledger.send_transactions(&submissions, &|| 0).sent_count, 10);
    ledger.send_probe();
    let lengths = [(); 3].map(|()| socket.recv(&mut [0; 9000]).unwrap());
    assert_eq!(lengths, [7, 3, 7].map(|count| count * SUBMISSION_BYTES));
}

#[test]
fn pong_for_another_connection_is_ignored() {
    let (ledger, socket, _) = connect_to_mock();
    ledger.send_ping();
    let mut buffer = [0; 64];
    let (length, source) = socket.recv_from(&mut buffer).unwrap();
    let Ok(Datagram::Ping(ping)) = Datagram::decode(&buffer[..length]) else { panic!("expected a ping") };
    for (ping, newest_slot) in [(Ping { nonce: !ping.nonce, ..ping }, 1), (ping, 2)] {
        let mut bytes = Vec::new();
        Datagram::Pong { ping, newest_slot, ledger_time_ns: 0 }.encode(&mut bytes);
        socket.send_to(&bytes, source).unwrap();
    }
    let mut replies = Vec::new();
    while replies.is_empty() {
        ledger.receive_receipts(TIMEOUT, &mut |reply| replies.push(reply));
    }
    assert!(matches!(replies[..], [LedgerReply::Pong { newest_slot: 2, .. }]), "replies={replies:?}");
}

/// Answers the subscription from slot 5 with a hello and the blocks of `slots`, each `delay` after the previous frame.
fn serve_blocks(listener: TcpListener, slots: &'static [u64], delay: Duration) {
    std::thread::spawn(move || {
        let (mut stream, _) = listener.accept().unwrap();
        assert_eq!(read_frame(&mut stream, 64).unwrap(), FeedFrame::SubscribeBlocks { from_slot: 5 });
        let identity = LedgerIdentity { genesis_hash: Default::default(), max_blockhash_age: 150 };
        std::thread::sleep(2 * delay);
        let hello = Hello { identity, newest_slot: 8, finality_slots: 0, has_receipts: true };
        stream.write_all(&FeedFrame::Hello(hello).encode()).unwrap();
        for &slot in slots {
            std::thread::sleep(delay);
            stream.write_all(&FeedFrame::Block(Block::new(slot, Vec::new())).encode()).unwrap();
        }
    });
}

#[test]
fn gap_in_the_blocks_ends_the_subscription_with_an_error() {
    let (ledger, _, listener) = connect_to_mock();
    serve_blocks(listener, &[5, 7], Duration::ZERO);
    let mut blocks = ledger.subscribe_blocks(5, TIMEOUT).unwrap();
    assert_eq!(blocks.next().unwrap().unwrap().slot, 5);
    assert!(blocks.next().unwrap().unwrap_err().to_string().contains("expected_slot=6, actual_slot=7"));
    assert!(blocks.next().is_none());
}

#[test]
fn feed_whose_delay_exceeds_the_timeout_is_followed() {
    let (ledger, _, listener) = connect_to_mock();
    serve_blocks(listener, &[5, 6], Duration::from_millis(500));
    let blocks = ledger.subscribe_blocks(5, Duration::from_millis(200)).unwrap();
    assert_eq!(blocks.take(2).map(|block| block.unwrap().slot).collect::<Vec<_>>(), [5, 6]);
}

#[test]
fn trickling_update_ends_the_subscription_but_a_trickling_snapshot_does_not() {
    let (ledger, _, listener) = connect_to_mock();
    std::thread::spawn(move || -> std::io::Result<()> {
        let (mut stream, _) = listener.accept()?;
        stream.set_nodelay(true)?;
        assert_eq!(read_frame(&mut stream, 64)?, FeedFrame::SubscribeState);
        let identity = LedgerIdentity { genesis_hash: Default::default(), max_blockhash_age: 150 };
        let hello = Hello { identity, newest_slot: 8, finality_slots: 0, has_receipts: true };
        stream.write_all(&FeedFrame::Hello(hello).encode())?;
        let snapshot = Snapshot { slot: 7, blockhashes: vec![Default::default()], ..Snapshot::default() };
        let update = SlotUpdate { slot: 8, ..SlotUpdate::default() };
        // Each frame has over 50 bytes, and so takes over 2.5 s.
        for byte in [FeedFrame::Snapshot(snapshot), FeedFrame::Update(update)].iter().flat_map(FeedFrame::encode) {
            std::thread::sleep(Duration::from_millis(50));
            stream.write_all(&[byte])?;
        }
        Ok(())
    });
    let mut messages = ledger.subscribe_state(Duration::from_secs(1)).unwrap();
    assert!(matches!(messages.next(), Some(Ok(StateMessage::Snapshot(_)))));
    assert_eq!(messages.next().unwrap().unwrap_err().kind(), std::io::ErrorKind::TimedOut);
}

#[test]
fn second_state_subscription_continues_the_first() {
    let (_, socket, listener) = connect_to_mock();
    let addresses = LedgerAddresses { submission: socket.local_addr().unwrap(), feed: listener.local_addr().unwrap() };
    let server = std::thread::spawn(move || {
        let snapshot = Snapshot { slot: 7, blockhashes: vec![Default::default()], ..Snapshot::default() };
        let update = SlotUpdate { slot: 8, ..SlotUpdate::default() };
        [FeedFrame::Snapshot(snapshot), FeedFrame::Update(update)].map(|frame| {
            let (mut stream, _) = listener.accept().unwrap();
            let request = read_frame(&mut stream, 64).unwrap();
            let identity = LedgerIdentity { genesis_hash: Default::default(), max_blockhash_age: 150 };
            let hello = Hello { identity, newest_slot: 8, finality_slots: 0, has_receipts: true };
            stream.write_all(&[FeedFrame::Hello(hello).encode(), frame.encode()].concat()).unwrap();
            request
        })
    });
    let connection = SimulatedConnection::connect(addresses, 0, 0, TIMEOUT, 0).unwrap();
    for slot in [7, 8] {
        let window = connection.subscribe_state().unwrap().messages.next().unwrap().unwrap();
        assert_eq!(window.get_newest_slot(), slot);
        assert!(window.get_pinned_state(7).is_ok(), "slot={slot}");
    }
    assert_eq!(server.join().unwrap(), [FeedFrame::SubscribeState, FeedFrame::ResumeState { known_slot: 7 }]);
}
