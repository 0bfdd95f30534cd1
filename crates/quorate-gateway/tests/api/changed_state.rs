//! A known id gets its outcome, whichever of the present token, time and slots rejects its request.

use quorate_api::Intent;
use quorate_api::proto::CallBatch;
use quorate_gateway::Engine;
use quorate_types::{IntentKey, Priority};

use crate::fixture::{Fixture, create_intent, get_error, wait_until};
use crate::grpc::{OpenStream, create_call};
use crate::scripted_engine::create_outcome;

#[tokio::test]
async fn only_an_unused_id_gets_an_error_that_depends_on_the_present_state() {
    let fixture = Fixture::start();
    let triggered_at_ms = Some(fixture.engine.get_time_ms() + 3_600_000);
    let cases = [
        (Intent { priority: Some(Priority::High), ..create_intent("priority") }, (403, "missing_scope")),
        (Intent { pinned_slot: Some(2_000), ..create_intent("pin") }, (400, "invalid_pin")),
        (create_intent("@2000:slot"), (400, "invalid_pin")),
        (Intent { triggered_at_ms, ..create_intent("time") }, (400, "invalid_timestamp")),
    ];
    for (intent, expected_error) in cases {
        assert_eq!(get_error(&fixture.submit(&intent).await), expected_error);
        fixture.engine.add_outcomes([create_outcome(IntentKey::from_intent_id(&intent.intent_id))]);
        let responses = [
            fixture.submit(&intent).await,
            fixture.get(&format!("/v1/intents/{}", intent.intent_id)).await,
            fixture.post(&format!("/v1/settlements/{}", intent.intent_id), "").await,
        ];
        for (status, body) in responses {
            assert_eq!((status, body["status"].as_str()), (200, Some("submitted")), "{}: {body}", intent.intent_id);
        }
    }
    assert_eq!(fixture.engine.list_requests(), []);
}

#[tokio::test]
async fn backup_above_the_max_priority_gets_the_outcome_of_a_known_id() {
    let fixture = Fixture::start();
    fixture.engine.add_outcomes([create_outcome(IntentKey::from_intent_id("landed"))]);
    let (priority, triggered_at_ms) = (Some(Priority::High), Some(fixture.engine.get_time_ms()));
    let backups = [(1, "landed"), (2, "unused")]
        .map(|(tag, intent_id)| create_call(tag, &Intent { priority, triggered_at_ms, ..create_intent(intent_id) }));
    let stream = OpenStream::open(&fixture, &fixture.token).await;
    stream.sender.unbounded_send(CallBatch { backups: backups.into(), ..CallBatch::default() }).unwrap();
    wait_until(async || fixture.engine.backups.lock().len() == 2).await;
    assert!(fixture.engine.backups.lock().iter().all(|backup| backup.priority == Priority::Normal));
    fixture.engine.promote_backups();
    assert_eq!(stream.finish_with(Vec::new()).await.unwrap().1, ["submitted", "missing_scope"]);
    assert_eq!(fixture.engine.list_requests(), []);
}
