use std::collections::VecDeque;

use quorate_types::{ExecutorSet, Priority};

use super::*;

const PATH: QuorumPath = QuorumPath {
    ledger_us: 41_000,
    round_trip_us: 80_000,
    base_round_trip_us: 80_000,
    reported_queue_us: 0,
    predicted_queue_us: 0,
    has_cpu_congestion: false,
    has_load: false,
    has_link_congestion: false,
    has_link_queue: false,
    has_link_overload: false,
    has_ledger_congestion: false,
};
const WINDOW_US: u64 = 300_000;
const CAPACITY_PER_MS: usize = 10;

/// An ingress in front of one bottleneck, whose certificates return after the round trip and `fixed_delay_ms`.
#[derive(Default)]
struct Model {
    admission: PriorityAdmission,
    fixed_delay_ms: u64,
    time_ms: u64,
    offered_count: u64,
    /// By priority: keys and their times of admission. As in a shard, a request past its deadline is dropped without work.
    queues: [VecDeque<(u64, IntentKey)>; Priority::COUNT],
    returning: VecDeque<(u64, IntentKey)>,
    max_queue_ms: usize,
    congested_until_ms: u64,
    /// The heartbeats show the queue.
    reports_backlog: bool,
}

impl Model {
    fn new(fixed_delay_ms: u64) -> Self {
        Self { fixed_delay_ms, ..Self::default() }
    }

    fn count_queued_requests(&self) -> usize {
        self.queues.iter().map(VecDeque::len).sum()
    }

    fn admits_request(&mut self, key: IntentKey, window_us: u64) -> bool {
        self.admits_priority(key, Priority::Normal, window_us)
    }

    fn admits_priority(&mut self, key: IntentKey, priority: Priority, window_us: u64) -> bool {
        let count = (self.count_queued_requests() + self.returning.len()) as u64;
        let counts = UnfinishedCounts { token_count: count, total_count: count, is_light_token: false };
        self.admission.admits_request(self.time_ms * 1000, (key, priority), window_us, counts)
    }

    /// Returns the number of admitted requests.
    fn offer_load(&mut self, rate_per_ms: usize, duration_ms: usize) -> usize {
        self.offer_priorities([0, rate_per_ms, 0], duration_ms)[1]
    }

    /// The rates and the result are in the order of [`Priority::ALL`].
    fn offer_priorities(&mut self, rates_per_ms: [usize; 3], duration_ms: usize) -> [usize; 3] {
        let mut admitted_counts = [0; 3];
        self.max_queue_ms = 0;
        for _ in 0..duration_ms {
            self.time_ms += 1;
            self.start_pass();
            for (index, priority) in Priority::ALL.into_iter().enumerate() {
                for _ in 0..rates_per_ms[index] {
                    self.offered_count += 1;
                    let key = IntentKey::from_intent_id(&self.offered_count.to_string());
                    if self.admits_priority(key, priority, WINDOW_US) {
                        self.admission.record_admission(self.time_ms * 1000, key, priority, WINDOW_US);
                        self.queues[index].push_back((self.time_ms, key));
                        admitted_counts[index] += 1;
                    }
                }
            }
            self.serve_queues();
            self.max_queue_ms = self.max_queue_ms.max(self.count_queued_requests() / CAPACITY_PER_MS);
        }
        admitted_counts
    }

    fn start_pass(&mut self) {
        if self.count_queued_requests() > 20 * CAPACITY_PER_MS {
            self.congested_until_ms = self.time_ms + 200;
        }
        let oldest_ms = self.queues.iter().filter_map(|queue| Some(queue.front()?.0)).min();
        let backlog_us = oldest_ms.map_or(0, |oldest_ms| (self.time_ms - oldest_ms) * 1000);
        let reported_queue_us = if self.reports_backlog { backlog_us } else { 0 };
        let predicted_queue_us = self.admission.predict_build_wait_us(self.count_queued_requests());
        let path = QuorumPath {
            predicted_queue_us,
            has_cpu_congestion: self.time_ms < self.congested_until_ms,
            reported_queue_us,
            ..PATH
        };
        let queue_lengths = self.queues.each_ref().map(VecDeque::len);
        self.admission.start_pass(self.time_ms * 1000, Some(path), backlog_us, queue_lengths);
    }

    fn serve_queues(&mut self) {
        let return_ms = self.time_ms + PATH.round_trip_us / 1000 + self.fixed_delay_ms;
        let mut capacity = CAPACITY_PER_MS;
        for (queue, priority) in self.queues.iter_mut().zip(Priority::ALL).rev() {
            while queue.pop_front_if(|entry| (self.time_ms - entry.0) * 1000 > WINDOW_US).is_some() {}
            for (_, key) in queue.drain(..queue.len().min(capacity)) {
                capacity -= 1;
                self.admission.record_build(priority);
                self.returning.push_back((return_ms, key));
            }
        }
        while let Some((_, key)) = self.returning.pop_front_if(|entry| entry.0 <= self.time_ms) {
            let event = Event::Certified { round: 0, voters: ExecutorSet::EMPTY };
            self.admission.record_events(self.time_ms * 1000, &[(key, event)]);
        }
    }
}

#[test]
fn flood_costs_a_higher_priority_nothing_and_leaves_a_lower_one_nothing() {
    let create_model = || Model { reports_backlog: true, ..Model::new(0) };
    for (rates_per_ms, index) in [([0, 30, 1], 2), ([0, 30, 9], 2), ([30, 1, 0], 1), ([100, 9, 0], 1)] {
        let admitted_counts = create_model().offer_priorities(rates_per_ms, 3_000);
        assert_eq!(admitted_counts[index], 3_000 * rates_per_ms[index], "rates_per_ms={rates_per_ms:?}");
        assert!(admitted_counts.iter().sum::<usize>() > 29_000, "admitted_counts={admitted_counts:?}");
    }
    let mut model = create_model();
    model.offer_priorities([1, 1, 30], 1_000);
    let [low_count, normal_count, high_count] = model.offer_priorities([1, 1, 30], 2_000);
    assert_eq!((low_count, normal_count), (0, 0));
    assert!(high_count.abs_diff(20_000) < 1_500 && model.max_queue_ms < 259, "high_count={high_count}");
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
fn block_from_idle_is_admitted_whenever_it_can_land() {
    // The last request of each block waits up to 250 ms, of a slack of 259.
    for (rate_per_ms, duration_ms) in [(260, 10), (130, 20), (60, 50), (50, 60)] {
        let admitted_count = Model::new(0).offer_load(rate_per_ms, duration_ms);
        assert_eq!(admitted_count, rate_per_ms * duration_ms, "rate_per_ms={rate_per_ms}");
    }
}

#[test]
fn flood_is_rejected_before_its_queue_outgrows_the_window() {
    for rate_per_ms in [15, 25, 30] {
        let mut model = Model::new(0);
        model.offer_load(rate_per_ms, 1_000);
        assert!(model.max_queue_ms < 259, "rate_per_ms={rate_per_ms} max_queue_ms={}", model.max_queue_ms);
    }
}

#[test]
fn stall_is_no_flood() {
    let mut model = Model { congested_until_ms: u64::MAX, ..Model::new(0) };
    model.offer_load(8, 500);
    model.time_ms += 100;
    assert_eq!(model.offer_load(800, 1) + model.offer_load(8, 1_000), 8_800);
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
        (key, Priority::Normal),
        WINDOW_US,
        UnfinishedCounts { token_count: 5, total_count: 5_000, is_light_token: true }
    ));
    model.admission.start_pass(now_us, None, 0, [0; 3]);
    assert!(model.admits_request(key, WINDOW_US));
}

#[test]
fn light_token_keeps_its_whole_slack_during_an_overload() {
    let mut model = Model::new(0);
    model.offer_load(100, 3_000);
    let mut count_admitted_keys = |token_count, is_light_token, window_us| {
        let counts = UnfinishedCounts { token_count, total_count: 2_000, is_light_token };
        let now_us = model.time_ms * 1000;
        (0..=255)
            .filter(|&byte| {
                model.admission.admits_request(now_us, (IntentKey([byte; 16]), Priority::Normal), window_us, counts)
            })
            .count()
    };
    assert_eq!(count_admitted_keys(100, true, 200_000), 256);
    assert_eq!(count_admitted_keys(100, false, 200_000), 0);
    // A request that cannot land is rejected whoever sends it.
    assert_eq!(count_admitted_keys(100, true, 50_000), 0);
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
