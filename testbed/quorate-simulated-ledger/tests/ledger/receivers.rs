//! Large datagrams and remote receivers give the verdicts of the ledger's own port.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use quorate_ledger::{
    LedgerAddresses, LedgerReply, RejectionCause, RemoteLedger, Submission, Verdict, get_unix_time_ns,
};
use quorate_simulated_ledger::{FeedRelay, LedgerRecords, RemoteReceiver};
use quorate_types::{GroupId, PartitionMap};

use crate::fixture::*;

/// Returns a client with large datagrams, behind a receiver that runs until the process ends.
fn connect_through_receiver(fixture: &Fixture, receiver_mtu_bytes: u16) -> RemoteLedger {
    let addresses = fixture.ledger.get_addresses();
    let receiver = Arc::new(
        RemoteReceiver::bind(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)), addresses.submission, receiver_mtu_bytes)
            .unwrap(),
    );
    let submission = receiver.get_address().unwrap();
    std::thread::spawn(move || receiver.run(2, true, &AtomicBool::new(false)));
    RemoteLedger::connect_with_mtu(LedgerAddresses { submission, ..addresses }, SENDER_INDEX, 60_000).unwrap()
}

fn wait_for_probe_reply(client: &RemoteLedger) {
    client.send_probe();
    let mut replies = Vec::new();
    client.receive_receipts(TIMEOUT, &mut |reply| replies.push(reply));
    assert!(matches!(replies[..], [LedgerReply::ProbeReply { .. }]), "replies={replies:?}");
}

#[test]
fn every_port_gives_the_same_verdicts_and_records() {
    let fixture = Fixture::start(FROZEN_SLOT_MS);
    let mut fixture = fixture.restart(|settings| settings.receiver_ips = vec![Ipv4Addr::LOCALHOST.into()]);
    let direct_client = RemoteLedger::connect_with_mtu(fixture.ledger.get_addresses(), SENDER_INDEX, 9000).unwrap();
    let clients = [connect_through_receiver(&fixture, 0), connect_through_receiver(&fixture, 9000), direct_client];
    let (valid, slot) =
        (Vec::from_iter((0..100).map(|index| create_transaction(index, INITIAL_SLOT))), INITIAL_SLOT + 1);
    let (mut forged, expired) = (valid[0].clone(), create_transaction(100, 1));
    *forged.last_mut().unwrap() ^= 1;
    let transactions = Vec::from_iter(valid.iter().map(Vec::as_slice).chain([&forged[..], &expired, b"garbage"]));
    let rejections = [RejectionCause::InvalidSignature, RejectionCause::BlockhashNotFound, RejectionCause::Malformed];
    let started_at_ns = get_unix_time_ns();
    for (index, client) in clients.into_iter().enumerate() {
        wait_for_probe_reply(&client);
        fixture.client = client;
        let landing = if index == 0 { Verdict::Accepted { slot } } else { Verdict::AlreadyProcessed { slot } };
        let expected = [&[landing; 100][..], &rejections.map(Verdict::Rejected)].concat();
        assert_eq!(fixture.submit_transactions(&transactions), expected, "client_index={index}");
    }
    let records = LedgerRecords::open(fixture.directory.path()).unwrap();
    let arrivals = Vec::from_iter(records.read_arrivals().unwrap().map(Result::unwrap));
    assert_eq!(arrivals.len(), 3 * transactions.len());
    assert!(arrivals.iter().all(|arrival| (started_at_ns..get_unix_time_ns()).contains(&arrival.arrived_at_ns)));
    for transaction in &valid {
        let copies = arrivals
            .iter()
            .filter(|arrival| arrival.signature == get_signature(transaction) && arrival.reference_slot.is_some());
        let fields = Vec::from_iter(
            copies.map(|copy| (copy.digest, copy.fee_payer, copy.intent_key, copy.fee_lamports, copy.sender_index)),
        );
        assert_eq!(fields, [fields[2]; 3]);
    }
}

#[test]
fn feed_relay_serves_the_same_blocks_from_one_subscription_per_group() {
    let fixture = Fixture::start(200);
    let addresses = fixture.ledger.get_addresses();
    let relay = Arc::new(FeedRelay::bind(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)), addresses.feed).unwrap());
    let client = RemoteLedger::connect(LedgerAddresses { feed: relay.get_address().unwrap(), ..addresses }, 0).unwrap();
    let running_relay = relay.clone();
    std::thread::spawn(move || running_relay.run());
    assert!(client.subscribe_state(TIMEOUT).unwrap().take(3).all(|message| message.is_ok()));

    let transactions = Vec::from_iter((0..20).map(|index| create_transaction(index, fixture.get_newest_slot())));
    fixture.submit_transactions(&Vec::from_iter(transactions.iter().map(Vec::as_slice)));
    let subscribe = |(group_index, from_slot)| {
        let ownership = PartitionMap::from_group_count(2).get_ownership(GroupId(group_index));
        [&client, &fixture.client].map(|client| client.subscribe_owned_blocks(from_slot, &ownership, TIMEOUT).unwrap())
    };
    let subscriptions = [(0, 0), (0, INITIAL_SLOT), (1, INITIAL_SLOT), (1, INITIAL_SLOT - 20), (0, INITIAL_SLOT)];
    let (mut streams, last_slot) = (subscriptions.map(subscribe), fixture.get_newest_slot() + 2);
    for ([relayed, direct], (_, from_slot)) in streams.iter_mut().zip(subscriptions) {
        let [actual, expected] = [relayed, direct].map(|stream| {
            Vec::from_iter(stream.by_ref().take((last_slot + 1 - from_slot) as usize).map(Result::unwrap))
        });
        assert_eq!(actual, expected);
        assert!(actual.iter().any(|block| !block.transactions.is_empty()));
    }
    let started_at = Instant::now();
    while relay.count_upstreams() > 2 {
        assert!(started_at.elapsed() < TIMEOUT, "upstream_count={}", relay.count_upstreams());
        streams.iter_mut().for_each(|[relayed, _]| _ = relayed.next());
    }
}

#[test]
fn ledger_ignores_the_checks_of_a_receiver_that_it_was_not_given() {
    let fixture = Fixture::start(FROZEN_SLOT_MS);
    let (client, transaction) = (connect_through_receiver(&fixture, 0), create_transaction(0, INITIAL_SLOT));
    client.send_transactions(&[Submission { tag: create_key(0), bytes: &transaction, deadline_us: 1 }], &|| 0);
    (0..100).for_each(|_| wait_for_probe_reply(&client));
    fixture.land_transaction(&transaction);
}
