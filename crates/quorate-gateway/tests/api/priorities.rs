//! An intent's `priority` and its token's `max_priority`.

use quorate_api::Intent;
use quorate_types::Priority::{High, Low, Normal};

use crate::fixture::{Fixture, create_intent, get_error};

#[tokio::test]
async fn max_priority_rejects_a_higher_priority_and_lowers_the_default() {
    let mut fixture = Fixture::start();
    let cases = [
        (Normal, None, Some(Normal)),
        (Normal, Some(Low), Some(Low)),
        (Normal, Some(High), None),
        (High, None, Some(Normal)),
        (High, Some(High), Some(High)),
        (Low, None, Some(Low)),
        (Low, Some(Normal), None),
    ];
    let mut request_hashes = Vec::new();
    for (max_priority, priority, expected_priority) in cases {
        fixture.tokens.records[0].max_priority = max_priority;
        fixture.apply_tokens();
        let intent_id = if expected_priority.is_some() { "a" } else { "unused" };
        let response = fixture.submit(&Intent { priority, ..create_intent(intent_id) }).await;
        let request = fixture.engine.requests.lock().pop().map(|(request, _)| request);
        assert_eq!(request.as_ref().map(|request| request.flags.priority), expected_priority, "{response:?}");
        assert_eq!(get_error(&response), if request.is_some() { (200, "") } else { (403, "missing_scope") });
        request_hashes.extend(request.map(|request| request.compute_hashes()));
    }
    request_hashes.dedup();
    assert_eq!(request_hashes.len(), 1, "a priority is no part of a version");
}

#[tokio::test]
async fn unknown_priority_is_named_in_the_error() {
    let mut json = quorate_api::format_intent_json(&create_intent("a"));
    json["priority"] = "urgent".into();
    let (status, body) = Fixture::start().post("/v1/intents", json.to_string()).await;
    let message = "priority: expected \"high\", \"normal\" or \"low\", got \"urgent\"";
    assert_eq!((status, body["error"]["message"].as_str()), (400, Some(message)));
}
