use std::collections::VecDeque;

use quorate_types::ExecutorSet;

use super::*;

const PATH: QuorumPath = QuorumPath {
    ledger_us: 41_000,
    round_trip_us: 80_000,
    reported_queue_us: 0,
    has_cpu_congestion: false,
    has_link_congestion: false,
    has_link_overload: false,
    has_ledger_congestion: false,
};
const WINDOW_US: u64 = 300_000;
const CAPACITY_PER_MS: usize = 10;

/// An ingress in front of one bottleneck, whose certificates return after the round trip and `fixed_delay_ms`.
#[derive(Default)]
struct Model {
    admission: Admission,
    fixed_delay_ms: u64,
    time_ms: u64,
    offered_count: u64,
    /// Keys and their times of admission. As in a shard, a request past its deadline is dropped without work.
    queue: VecDeque<(u64, IntentKey)>,
    returning: VecDeque<(u64, IntentKey)>,
    max_queue_ms: usize,
    congested_until_ms: u64,
}

impl Model {
    fn new(fixed_delay_ms: u64) -> Self {
        Self { fixed_delay_ms, ..Self::default() }
    }

    fn admits_request(&mut self, key: IntentKey, window_us: u64) -> bool {
        let count = (self.queue.len() + self.returning.len()) as u64;
        let counts = UnfinishedCounts { token_count: count, total_count: count, active_token_count: 1 };
        self.admission.admits_request(self.time_ms * 1000, key, window_us, counts)
    }

    /// Returns the number of admitted requests.
    fn offer_load(&mut self, rate_per_ms: usize, duration_ms: usize) -> usize {
        let mut admitted_count = 0;
        self.max_queue_ms = 0;
        for _ in 0..duration_ms {
            self.time_ms += 1;
            if self.queue.len() > 20 * CAPACITY_PER_MS {
                self.congested_until_ms = self.time_ms + 200;
            }
            let path = QuorumPath { has_cpu_congestion: self.time_ms < self.congested_until_ms, ..PATH };
            self.admission.set_path(Some(path));
            for _ in 0..rate_per_ms {
                self.offered_count += 1;
                let key = IntentKey::from_intent_id(&self.offered_count.to_string());
                if self.admits_request(key, WINDOW_US) {
                    self.admission.record_admission(self.time_ms * 1000, key, WINDOW_US);
                    self.queue.push_back((self.time_ms, key));
                    admitted_count += 1;
                }
            }
            while self.queue.pop_front_if(|entry| (self.time_ms - entry.0) * 1000 > WINDOW_US).is_some() {}
            let return_ms = self.time_ms + PATH.round_trip_us / 1000 + self.fixed_delay_ms;
            self.returning
                .extend(self.queue.drain(..self.queue.len().min(CAPACITY_PER_MS)).map(|(_, key)| (return_ms, key)));
            while let Some((_, key)) = self.returning.pop_front_if(|entry| entry.0 <= self.time_ms) {
                let event = Event::Certified { round: 0, voters: ExecutorSet::EMPTY };
                self.admission.record_events(self.time_ms * 1000, &[(key, event)]);
            }
            self.max_queue_ms = self.max_queue_ms.max(self.queue.len() / CAPACITY_PER_MS);
        }
        admitted_count
    }
}

#[test]
fn bursts_that_can_land_are_admitted() {
    let mut model = Model::new(0);
    for _ in 0..5 {
        assert_eq!(model.offer_load(20, 100), 2_000);
        assert_eq!(model.offer_load(4, 300), 1_200);
    }
}

#[test]
fn sustained_overload_fills_the_capacity_inside_the_window_and_ends_with_its_load() {
    for rate_per_ms in [12, 20, 100] {
        let mut model = Model::new(0);
        model.offer_load(rate_per_ms, 3_000);
        let admitted_count = model.offer_load(rate_per_ms, 5_000);
        assert!(admitted_count.abs_diff(50_000) < 2_500, "rate_per_ms={rate_per_ms} admitted_count={admitted_count}");
        assert!(model.max_queue_ms < 259, "rate_per_ms={rate_per_ms} max_queue_ms={}", model.max_queue_ms);
        model.offer_load(8, 500);
        assert_eq!(model.offer_load(8, 1_000), 8_000, "rate_per_ms={rate_per_ms}");
    }
}

#[test]
fn fixed_delay_that_fits_the_window_causes_no_rejection() {
    let mut model = Model::new(0);
    model.offer_load(8, 500);
    model.fixed_delay_ms = 200;
    assert_eq!(model.offer_load(8, 3_000), 24_000);
}

#[test]
fn delay_without_a_backlog_causes_no_rejection_whatever_the_deadline() {
    let mut model = Model::new(280);
    assert_eq!(model.offer_load(8, 1_000), 8_000);
    assert!(model.admits_request(IntentKey([0; 16]), 80_000));
}

#[test]
fn timeouts_of_an_outage_cause_no_rejection_during_or_after_it() {
    let mut model = Model { congested_until_ms: u64::MAX, ..Model::new(0) };
    model.offer_load(8, 500);
    model.fixed_delay_ms = 60_000;
    model.offer_load(8, 1_000);
    assert_eq!(model.offer_load(8, 2_000), 16_000);
    (model.fixed_delay_ms, model.returning) = (0, VecDeque::new());
    assert_eq!(model.offer_load(8, 1_000), 8_000);
}

#[test]
fn each_request_is_judged_by_its_own_deadline_in_an_overload() {
    let mut model = Model::new(0);
    model.offer_load(100, 3_000);
    let key = IntentKey([0; 16]);
    assert_eq!([80_000, 10_000_000].map(|window_us| model.admits_request(key, window_us)), [false, true]);
}

#[test]
fn minority_and_light_tokens_are_not_rejected() {
    let mut model = Model::new(0);
    model.offer_load(100, 400);
    let (now_us, key) = (model.time_ms * 1000, IntentKey([0; 16]));
    assert!(!model.admits_request(key, WINDOW_US));
    assert!(model.admission.admits_request(
        now_us,
        key,
        WINDOW_US,
        UnfinishedCounts { token_count: 5, total_count: 5_000, active_token_count: 2 }
    ));
    model.admission.set_path(None);
    assert!(model.admits_request(key, WINDOW_US));
}

#[test]
fn light_token_keeps_its_whole_slack_during_an_overload() {
    let mut model = Model::new(0);
    model.offer_load(100, 3_000);
    let mut count_admitted_keys = |token_count, active_token_count, window_us| {
        let counts = UnfinishedCounts { token_count, total_count: 2_000, active_token_count };
        let now_us = model.time_ms * 1000;
        (0..=255)
            .filter(|&byte| model.admission.admits_request(now_us, IntentKey([byte; 16]), window_us, counts))
            .count()
    };
    assert_eq!(count_admitted_keys(100, 2, 200_000), 256);
    // One of twenty equal tokens is not light, and a request that cannot land is rejected whoever sends it.
    assert_eq!(count_admitted_keys(100, 20, 200_000), 0);
    assert_eq!(count_admitted_keys(100, 2, 50_000), 0);
}

#[test]
fn overload_ends_whatever_the_interval_of_the_bursts_that_follow() {
    for interval_ms in (170..=230).step_by(10) {
        let mut model = Model::new(0);
        model.offer_load(100, 3_000);
        let admitted_counts = [(); 20].map(|()| model.offer_load(50, 10) + model.offer_load(0, interval_ms - 10));
        assert_eq!(admitted_counts[10..], [500; 10], "interval_ms={interval_ms}");
    }
}
