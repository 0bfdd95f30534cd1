//! The submission port and the feed.

use std::collections::BTreeMap;
use std::net::UdpSocket;

use quorate_ledger::RejectionCause::*;
use quorate_ledger::wire::Datagram;
use quorate_ledger::{BlockEntry, LedgerReply, StateMessage, Verdict, get_unix_time_ns};
use quorate_simulated_ledger::LedgerRecords;
use quorate_transaction::{SlotUpdate, Snapshot};
use quorate_types::{Digest, GroupId, PartitionMap, Slot};

use crate::fixture::*;

#[test]
fn relayed_copies_are_judged_in_the_order_of_their_arrival_times() {
    let (fixture, transaction) = (Fixture::start(FROZEN_SLOT_MS), create_transaction(0, INITIAL_SLOT));
    let mut batch = quorate_simulated_ledger::RelayBatch::default();
    for (sender_index, arrived_at_ns) in [(1, 2000), (2, 1000)] {
        let mut datagram = Vec::new();
        Datagram::Submission { sender_index, tag: create_key(0), bytes: &transaction }.encode(&mut datagram);
        batch.push_datagram(quorate_simulated_ledger::ArrivalTime { arrived_at_ns, send_stall_us: 700 }, &datagram);
    }
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket.send_to(batch.as_bytes(), fixture.ledger.get_addresses().submission).unwrap();
    socket.recv(&mut [0; 2048]).unwrap();
    let arrivals = LedgerRecords::open(fixture.directory.path()).unwrap().read_arrivals().unwrap().map(Result::unwrap);
    let arrivals = arrivals.inspect(|arrival| assert_eq!(arrival.send_stall_us, 700));
    let arrivals = arrivals.map(|arrival| (arrival.sender_index, arrival.arrived_at_ns, arrival.verdict.is_accepted()));
    assert_eq!(arrivals.collect::<Vec<_>>(), [(2, 1000, true), (1, 2000, false)]);
}

#[test]
fn each_arrival_gets_its_verdict_and_is_recorded() {
    let fixture = Fixture::start(FROZEN_SLOT_MS);
    let slot = INITIAL_SLOT + 1;
    let valid = create_transaction(0, INITIAL_SLOT);
    let mut forged = valid.clone();
    *forged.last_mut().unwrap() ^= 1;
    let cases = [
        (valid.clone(), Verdict::Accepted { slot }),
        (valid.clone(), Verdict::AlreadyProcessed { slot }),
        // The signature of a landed transaction on other bytes is no duplicate.
        (forged, Verdict::Rejected(InvalidSignature)),
        // A second version of one intent lands.
        (create_transaction(0, slot - 150), Verdict::Accepted { slot }),
        (create_transaction(1, slot - 151), Verdict::Rejected(BlockhashNotFound)),
        (create_transaction(2, slot), Verdict::Rejected(BlockhashNotFound)),
        (valid[..100].to_vec(), Verdict::Rejected(Malformed)),
        (Vec::new(), Verdict::Rejected(Malformed)),
    ];
    let sent_at_ns = get_unix_time_ns();
    let verdicts = fixture.submit_transactions(&cases.iter().map(|case| &case.0[..]).collect::<Vec<_>>());
    let received_at_ns = get_unix_time_ns();
    assert_eq!(verdicts, cases.iter().map(|case| case.1).collect::<Vec<_>>());

    let records = LedgerRecords::open(fixture.directory.path()).unwrap();
    assert_eq!((records.genesis.seed, records.genesis.account_count), (SEED, ACCOUNT_COUNT));
    assert_eq!(records.read_slot_end_times_ns().unwrap().len() as u64, slot);
    let arrivals: Vec<_> = records.read_arrivals().unwrap().map(Result::unwrap).collect();
    assert_eq!(arrivals.len(), cases.len());
    for (arrival, (bytes, verdict)) in arrivals.iter().zip(&cases) {
        assert_eq!((arrival.verdict, arrival.digest), (*verdict, Digest::from_transaction(bytes)));
        assert_eq!((arrival.sender_index, usize::from(arrival.size_bytes)), (SENDER_INDEX, bytes.len()));
        assert!((sent_at_ns..=received_at_ns).contains(&arrival.arrived_at_ns));
    }
    assert_eq!((arrivals[3].intent_key, arrivals[3].reference_slot), (Some(create_key(0)), Some(slot - 150)));
}

#[test]
fn garbage_is_ignored_and_a_receipt_goes_only_to_its_sender() {
    let fixture = Fixture::start(FROZEN_SLOT_MS);
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.connect(fixture.ledger.get_addresses().submission).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut oversized = Vec::new();
    Datagram::Submission { sender_index: 0, tag: create_key(9), bytes: &[1; 1233] }.encode(&mut oversized);
    for datagram in [&[][..], &[9; 40], &oversized[..30], &oversized] {
        socket.send(datagram).unwrap();
    }
    let mut buffer = [0; 2048];
    let length = socket.recv(&mut buffer).unwrap();
    let Ok(Datagram::Receipts(receipts)) = Datagram::decode(&buffer[..length]) else { panic!("expected receipts") };
    assert_eq!((receipts.len(), receipts[0].verdict), (1, Verdict::Rejected(TooLarge)));

    fixture.client.send_ping();
    let mut replies = Vec::new();
    fixture.client.receive_receipts(TIMEOUT, &mut |reply| replies.push(reply));
    assert!(matches!(replies[..], [LedgerReply::Pong { newest_slot: INITIAL_SLOT, .. }]), "replies={replies:?}");
}

#[test]
fn blocks_hold_exactly_the_receipts_of_their_slot_for_live_and_late_subscribers() {
    let fixture = Fixture::start(5);
    let live_blocks = fixture.client.subscribe_blocks(INITIAL_SLOT, TIMEOUT).unwrap();
    let mut expected_blocks = BTreeMap::<_, Vec<_>>::new();
    let mut indexes = 0..;
    while expected_blocks.len() < 20 {
        let reference_slot = fixture.get_newest_slot();
        let batch: Vec<_> =
            indexes.by_ref().take(70).map(|index| (index, create_transaction(index, reference_slot))).collect();
        let verdicts = fixture.submit_transactions(&batch.iter().map(|entry| &entry.1[..]).collect::<Vec<_>>());
        for ((index, bytes), verdict) in batch.iter().zip(verdicts) {
            if let Verdict::Accepted { slot } = verdict {
                expected_blocks.entry(slot).or_default().push(BlockEntry {
                    execution: quorate_types::Execution { fee_lamports: Some(5_000), ..Default::default() },
                    signature: get_signature(bytes),
                    fee_payer: create_fee_payer().get_address(),
                    intent_key: Some(create_key(*index)),
                });
            }
        }
    }
    let last_slot = expected_blocks.last_key_value().unwrap().0 + 2;
    let live_blocks: Vec<_> = live_blocks.map(Result::unwrap).take_while(|block| block.slot <= last_slot).collect();
    for block in &live_blocks {
        assert_eq!(block.transactions, expected_blocks.remove(&block.slot).unwrap_or_default(), "slot={}", block.slot);
    }
    assert!(expected_blocks.is_empty());
    assert_eq!(fixture.read_blocks(0, last_slot)[INITIAL_SLOT as usize..], live_blocks);
}

#[test]
fn each_group_gets_only_its_part_of_live_and_old_blocks() {
    let fixture = Fixture::start(5);
    let ownerships = [0, 1, 2].map(|index| PartitionMap::from_group_count(3).get_ownership(GroupId(index)));
    let subscribe = |ownership| fixture.client.subscribe_owned_blocks(INITIAL_SLOT, ownership, TIMEOUT).unwrap();
    let live_streams = ownerships.each_ref().map(subscribe);
    let land_transaction = |index| {
        // The blockhash can expire during a stall of this thread.
        let submit = || fixture.submit_transactions(&[&create_transaction(index, fixture.get_newest_slot())])[0];
        std::iter::repeat_with(submit).find_map(Verdict::get_landing_slot).unwrap()
    };
    let last_slot = (0..30).map(land_transaction).max().unwrap();
    for (ownership, live_stream) in ownerships.iter().zip(live_streams) {
        let expected = Vec::from_iter((0..30).map(create_key).filter(|key| ownership.owns_key(*key)));
        assert!(!expected.is_empty());
        for stream in [live_stream, subscribe(ownership)] {
            let blocks = stream.map(Result::unwrap).take_while(|block| block.slot <= last_slot);
            let keys = blocks.flat_map(|block| block.transactions).map(|entry| entry.intent_key.unwrap());
            assert_eq!(Vec::from_iter(keys), expected, "group={}", ownership.group);
        }
    }
}

fn get_expected_snapshot(fixture: &Fixture, slot: Slot) -> StateMessage {
    let time_ms = fixture.read_blocks(slot, slot)[0].time_ms;
    StateMessage::Snapshot(Snapshot { time_ms, ..create_market().get_snapshot(slot) })
}

fn get_expected_update(fixture: &Fixture, slot: Slot) -> StateMessage {
    let time_ms = fixture.read_blocks(slot, slot)[0].time_ms;
    StateMessage::Update(SlotUpdate { time_ms, ..create_market().get_update(slot) })
}

#[test]
fn state_subscription_starts_four_slots_back_and_follows_the_market() {
    let fixture = Fixture::start(FROZEN_SLOT_MS);
    let mut messages = fixture.client.subscribe_state(TIMEOUT).unwrap().map(Result::unwrap);
    assert_eq!(messages.next(), Some(get_expected_snapshot(&fixture, INITIAL_SLOT - 4)));
    for slot in INITIAL_SLOT - 3..=INITIAL_SLOT {
        assert_eq!(messages.next(), Some(get_expected_update(&fixture, slot)));
    }

    let fixture = Fixture::start(5);
    let mut messages = fixture.client.subscribe_state(TIMEOUT).unwrap().map(Result::unwrap);
    let Some(StateMessage::Snapshot(snapshot)) = messages.next() else { panic!("expected a snapshot") };
    for slot in snapshot.slot + 1..snapshot.slot + 20 {
        assert_eq!(messages.next(), Some(get_expected_update(&fixture, slot)));
    }
}

#[test]
fn resumed_state_subscription_needs_a_snapshot_only_after_an_old_or_unknown_slot() {
    let fixture = Fixture::start(FROZEN_SLOT_MS);
    let read_first_message =
        |known_slot| fixture.client.resume_state(known_slot, TIMEOUT).unwrap().next().unwrap().unwrap();
    assert_eq!(read_first_message(INITIAL_SLOT - 200), get_expected_update(&fixture, INITIAL_SLOT - 199));
    for known_slot in [INITIAL_SLOT - 201, INITIAL_SLOT + 1] {
        assert_eq!(read_first_message(known_slot), get_expected_snapshot(&fixture, INITIAL_SLOT - 4));
    }
}
