//! The pin and the key of a dry run.

use quorate_api::Intent;
use quorate_gateway::Engine;

use crate::fixture::{Fixture, create_intent};

#[tokio::test]
async fn dry_run_without_a_pin_waits_for_the_default_pin_and_shares_no_key() {
    for pinned_slot in [None, Some(1_000)] {
        let fixture = Fixture::start();
        let triggered_at_ms = Some(fixture.engine.get_time_ms());
        let intent = Intent { is_dry_run: true, pinned_slot, triggered_at_ms, ..create_intent("a") };
        for _ in 0..2 {
            assert_eq!(fixture.submit(&intent).await.1["status"], "certified");
        }
        let calls = fixture.engine.requests.lock();
        assert_eq!(calls[0].1.has_default_pin, pinned_slot.is_none());
        assert_eq!(calls[0].0.key == calls[1].0.key, pinned_slot.is_some());
    }
}
