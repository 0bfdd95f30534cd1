//! Backups on the stream and in datagrams, and deferred acknowledgements.

use std::net::UdpSocket;
use std::sync::Arc;

use quorate_api::limits::MAX_ACKNOWLEDGEMENT_DELAY_MS;
use quorate_api::proto::{CallBatch, reply};
use quorate_api::{Call, DatagramHeader, DatagramKey, Intent, Operation};
use quorate_client::{BackupTransport, Client, ClientOptions, FireOptions};
use quorate_config::Scope;
use quorate_gateway::{Engine, Rejection, Reply};

use crate::fixture::{Fixture, create_intent, wait_until};
use crate::grpc::{OpenStream, create_call};
use crate::scripted_engine::Script;

fn create_backup(fixture: &Fixture, tag: u64) -> Call {
    let triggered_at_ms = Some(fixture.engine.get_time_ms());
    create_call(tag, &Intent { triggered_at_ms, ..create_intent(&tag.to_string()) })
}

fn send_backups(stream: &OpenStream, backups: Vec<Call>) {
    stream.sender.unbounded_send(CallBatch { backups, ..CallBatch::default() }).unwrap();
}

fn seal_backups(stream: &OpenStream, sequence: u64, backups: Vec<Call>) -> Vec<u8> {
    let (hello, mut datagram) = (stream.first_batch.hello.as_ref().unwrap(), Vec::new());
    let header = DatagramHeader { session_id: hello.datagram_session_id, sequence };
    let batch = CallBatch { backups, ..CallBatch::default() };
    DatagramKey::from_bytes(&hello.datagram_key).unwrap().seal_batch(header, &batch, &mut datagram);
    datagram
}

fn connect_socket(fixture: &Fixture) -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.connect(fixture.address).unwrap();
    socket.set_nonblocking(true).unwrap();
    socket
}

async fn wait_for_backups(fixture: &Fixture, backup_count: usize) {
    wait_until(async || fixture.engine.backups.lock().len() >= backup_count).await;
    assert_eq!(fixture.engine.backups.lock().len(), backup_count);
}

async fn wait_for_metric(fixture: &Fixture, line: &str) {
    wait_until(async || fixture.get("/metrics").await.1.as_str().unwrap().lines().any(|actual| actual == line)).await;
}

/// Returns the tag and the error code of the next reply.
async fn read_error(stream: &mut OpenStream) -> (u64, String) {
    let reply = stream.replies.message().await.unwrap().unwrap().replies.remove(0);
    let Some(reply::Result::Error(error)) = reply.result else { panic!("expected an error, got {reply:?}") };
    (reply.tag, error.code)
}

#[tokio::test]
async fn only_a_promoted_or_rejected_backup_gets_a_reply_and_a_held_one_does_not_keep_its_stream_open() {
    let fixture = Fixture::start();
    let stream = OpenStream::open(&fixture, &fixture.token).await;
    send_backups(&stream, (1..=4).map(|tag| create_backup(&fixture, tag)).collect());
    wait_for_backups(&fixture, 4).await;
    fixture.engine.backups.lock().remove(0);
    fixture.engine.backups.lock().remove(0).waiter.send_reply(Reply::Promoted);
    fixture.engine.backups.lock().remove(0).waiter.send_reply(Reply::Rejected(Rejection::Overloaded));
    let (acknowledged_tags, codes) = stream.finish_with(Vec::new()).await.unwrap();
    assert_eq!((acknowledged_tags, codes), (vec![2], vec!["submitted".into(), "overloaded".into()]));
    assert_eq!(fixture.engine.promote_backups(), 1);
    assert_eq!(fixture.engine.list_requests().len(), 1, "a backup of an ended stream has no effect");
}

#[tokio::test]
async fn call_that_an_overload_rejects_early_does_not_reach_the_engine() {
    let fixture = Fixture::start();
    *fixture.engine.early_rejected_key.lock() = Some(quorate_types::IntentKey::from_intent_id("rejected"));
    let triggered_at_ms = Some(fixture.engine.get_time_ms());
    let calls = [(1, "rejected"), (2, "admitted")]
        .map(|(tag, intent_id)| create_call(tag, &Intent { triggered_at_ms, ..create_intent(intent_id) }));
    let stream = OpenStream::open(&fixture, &fixture.token).await;
    let (_, codes) = stream.finish_with(calls.into()).await.unwrap();
    assert_eq!(codes, ["overloaded", "submitted"]);
    assert_eq!(fixture.engine.list_requests().len(), 1);
}

#[tokio::test]
async fn error_of_a_backup_is_told_from_that_of_a_call() {
    let fixture = Fixture::start();
    let mut stream = OpenStream::open(&fixture, &fixture.token).await;
    let calls = vec![Call { tag: 1, operation: Some(Operation::Submit(vec![0xff; 9].into())), ..Call::default() }];
    let backups = CallBatch { backups: calls.clone(), ..CallBatch::default() };
    for (batch, expected_tags) in [(backups, vec![1]), (CallBatch { calls, ..CallBatch::default() }, vec![])] {
        stream.sender.unbounded_send(batch).unwrap();
        let batch = stream.replies.message().await.unwrap().unwrap();
        assert_eq!((batch.replies.len(), batch.rejected_backup_tags), (1, expected_tags));
    }
}

#[tokio::test]
async fn backup_needs_an_intent_with_a_trigger_time_and_is_validated_when_it_is_promoted() {
    let fixture = Fixture::start();
    let stream = OpenStream::open(&fixture, &fixture.token).await;
    let invalid = Intent { window_ms: 0, triggered_at_ms: Some(fixture.engine.get_time_ms()), ..create_intent("a") };
    let backups = vec![
        create_call(1, &create_intent("without a trigger time")),
        Call { tag: 2, operation: Some(Operation::SettleIntentId("a".into())), ..Call::default() },
        Call { tag: 3, operation: Some(Operation::Submit(vec![0xff; 9].into())), ..Call::default() },
        create_call(4, &invalid),
    ];
    send_backups(&stream, backups);
    wait_for_backups(&fixture, 1).await;
    fixture.engine.promote_backups();
    let (_, codes) = stream.finish_with(Vec::new()).await.unwrap();
    assert_eq!(codes, ["invalid_field", "invalid_field", "malformed_request", "invalid_field"]);
    assert_eq!(fixture.engine.list_requests(), []);
}

#[tokio::test]
async fn backups_have_their_own_rate_and_count_as_calls_once_they_are_promoted() {
    let mut fixture = Fixture::start();
    let token = fixture.issue_token("slow", &[Scope::Submit], 1);
    let stream = OpenStream::open(&fixture, &token).await;
    send_backups(&stream, (1..=9).map(|tag| create_backup(&fixture, tag)).collect());
    wait_for_backups(&fixture, 7).await;
    fixture.engine.promote_backups();
    let (_, codes) = stream.finish_with(Vec::new()).await.unwrap();
    assert_eq!(codes[0], "submitted");
    assert_eq!(codes[1..], ["rate_limited"; 8]);
}

#[tokio::test]
async fn replayed_changed_and_foreign_datagrams_have_no_effect_and_nothing_is_sent_back() {
    let fixture = Fixture::start();
    let (mut stream, socket) = (OpenStream::open(&fixture, &fixture.token).await, connect_socket(&fixture));
    let other_stream = OpenStream::open(&fixture, &fixture.token).await;
    let [first, second, distant, last] =
        [1, 2, 257, 3].map(|sequence| seal_backups(&stream, sequence, vec![create_backup(&fixture, sequence)]));
    let mut changed = last.clone();
    changed[20] ^= 1;
    let mut foreign = seal_backups(&other_stream, 3, vec![create_backup(&fixture, 3)]);
    foreign[..4].copy_from_slice(&last[..4]);
    let oversized = seal_backups(&stream, 4, (0..100).map(|tag| create_backup(&fixture, tag)).collect());
    let accepted = [&second, &first, &distant];
    let discarded = [&first, &second, &distant, &changed, &foreign, &oversized, &Vec::new()];
    accepted.into_iter().chain(discarded).chain([&last]).for_each(|datagram| _ = socket.send(datagram).unwrap());
    wait_for_metric(&fixture, "quorate_api_discarded_datagrams_total 7").await;
    wait_for_backups(&fixture, 4).await;

    stream.send_calls(vec![Call::default()]);
    assert_eq!(stream.replies.message().await.unwrap().unwrap().datagram_sequence, 257);
    fixture.engine.promote_backups();
    let after_the_end = seal_backups(&stream, 300, vec![create_backup(&fixture, 300)]);
    assert_eq!(stream.finish_with(Vec::new()).await.unwrap().0, [1, 2, 3, 257]);
    wait_for_metric(&fixture, "quorate_api_streams 1").await;
    socket.send(&after_the_end).unwrap();
    wait_for_metric(&fixture, "quorate_api_discarded_datagrams_total 8").await;
    assert_eq!(socket.recv(&mut [0; 16]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
}

#[tokio::test]
async fn datagrams_need_the_submit_scope_and_a_token_that_is_not_revoked() {
    let mut fixture = Fixture::start();
    let reader_token = fixture.issue_token("reader", &[Scope::Read], 1_000);
    let (mut reader, socket) = (OpenStream::open(&fixture, &reader_token).await, connect_socket(&fixture));
    socket.send(&seal_backups(&reader, 1, vec![create_backup(&fixture, 1)])).unwrap();
    assert_eq!(read_error(&mut reader).await, (1, "missing_scope".into()));

    let mut stream = OpenStream::open(&fixture, &fixture.token).await;
    socket.send(&seal_backups(&stream, 1, vec![create_backup(&fixture, 2)])).unwrap();
    wait_for_backups(&fixture, 1).await;
    fixture.tokens.records.clear();
    fixture.apply_tokens();
    fixture.engine.promote_backups();
    socket.send(&seal_backups(&stream, 2, vec![create_backup(&fixture, 3)])).unwrap();
    assert_eq!(stream.replies.message().await.unwrap_err().code(), tonic::Code::Unauthenticated);
    socket.send(&seal_backups(&stream, 3, vec![create_backup(&fixture, 4)])).unwrap();
    wait_until(async || {
        let (_, metrics) = fixture.send_request(reqwest::Method::GET, "/metrics", None, Vec::new()).await;
        let count = metrics
            .as_str()
            .unwrap()
            .lines()
            .find_map(|line| line.strip_prefix("quorate_api_discarded_datagrams_total "));
        count.expect("the metric exists") != "0"
    })
    .await;
    assert_eq!((fixture.engine.promote_backups(), fixture.engine.list_requests().len()), (0, 0));
}

#[tokio::test]
async fn deferred_acknowledgement_arrives_without_an_answer() {
    let fixture = Fixture::start();
    *fixture.engine.script.lock() = Script::Reply(Reply::Accepted);
    let mut stream = OpenStream::open(&fixture, &fixture.token).await;
    for tag in 1..=2 {
        let calls = vec![create_backup(&fixture, tag)];
        let sent_at = std::time::Instant::now();
        stream.sender.unbounded_send(CallBatch { calls, defers_acknowledgements: true, backups: Vec::new() }).unwrap();
        assert_eq!(stream.replies.message().await.unwrap().unwrap().acknowledged_tags, [tag]);
        assert!(
            sent_at.elapsed().as_millis() >= MAX_ACKNOWLEDGEMENT_DELAY_MS.into(),
            "the acknowledgement was not deferred"
        );
    }
}

#[tokio::test]
async fn sdk_sends_datagrams_unless_they_are_off_or_blocked() {
    for (backup_transport, is_blocked) in
        [(BackupTransport::Datagram, false), (BackupTransport::Datagram, true), (BackupTransport::Stream, false)]
    {
        let (first, mut second) = (Fixture::start(), Fixture::start());
        second.tokens = first.tokens.clone();
        second.restart(None).unwrap();
        *first.engine.script.lock() = Script::Ignore;
        let options = ClientOptions {
            endpoints: vec![first.get_endpoint(), second.get_endpoint()],
            backup_transport,
            datagram_sender: Some(Arc::new(move |index, _| is_blocked && index == 1)),
            ..first.get_client_options()
        };
        let client = Client::connect(options).await.unwrap();
        let expected_blocked = if is_blocked { vec![1] } else { Vec::new() };
        let uses_datagrams = backup_transport == BackupTransport::Datagram && !is_blocked;
        let intent = Intent { window_ms: 30_000, ..create_intent("a") };
        // Backups go on the stream until a probe has arrived.
        wait_until(async || {
            let answer = client.submit_with(&intent, FireOptions { context: 0, first_endpoint: Some(1) });
            answer.await.unwrap();
            client.list_blocked_endpoints() == expected_blocked
                && (client.get_statistics().datagram_backup_count > 0 || !uses_datagrams)
        })
        .await;
        let answer = client.submit_with(&intent, FireOptions { context: 0, first_endpoint: Some(0) });
        wait_until(async || second.engine.promote_backups() > 0).await;
        assert_eq!(answer.await.unwrap().endpoint_index, 1);
        let statistics = client.get_statistics();
        assert!(uses_datagrams || statistics.stream_backup_count > 0, "{statistics:?}");
        assert!(backup_transport == BackupTransport::Datagram || statistics.datagram_backup_count == 0);
    }
}
