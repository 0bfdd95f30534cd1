//! One [`Admission`] for each priority.
//!
//! Executors build higher priorities first, so each priority has a queue of its own, and measures only its own requests.

use quorate_types::{IntentKey, Priority};
use quorate_voting::Event;

use super::build_estimator::BuildEstimator;
use super::{Admission, QuorumPath, UnfinishedCounts};

/// The counts of builds halve at this interval. They must outlast the reports of a backlog that rejections have ended.
const HALF_LIFE_US: u64 = 100_000;
/// The heartbeats' backlogs do not apply to a priority while more than one in this many of the recent or the
/// waiting builds has a lower one.
const BUILDS_PER_LOWER_BUILD: usize = 5;

#[derive(Default)]
pub struct PriorityAdmission {
    /// By [`Priority::to_index`], as the next.
    admissions: [Admission; Priority::COUNT],
    /// The shard's recent builds, from all ingresses.
    build_counts: [usize; Priority::COUNT],
    next_decay_us: u64,
    build_estimator: BuildEstimator,
}

impl PriorityAdmission {
    /// `backlog_us` is the wait of the shard's oldest build, and `queue_lengths` has its waiting builds by priority.
    pub fn start_pass(
        &mut self,
        now_us: u64,
        path: Option<QuorumPath>,
        backlog_us: u64,
        queue_lengths: [usize; Priority::COUNT],
    ) {
        self.build_estimator.start_pass(now_us, backlog_us);
        if now_us >= self.next_decay_us {
            self.next_decay_us = now_us + HALF_LIFE_US;
            self.build_counts.iter_mut().for_each(|count| *count /= 2);
        }
        let has_lower_share = |counts: &[usize], index: usize| {
            counts[..index].iter().sum::<usize>() * BUILDS_PER_LOWER_BUILD > counts.iter().sum()
        };
        for (index, admission) in self.admissions.iter_mut().enumerate() {
            let overtakes_backlog =
                has_lower_share(&self.build_counts, index) || has_lower_share(&queue_lengths, index);
            // A link serves all priorities in the order of their arrival.
            let shortened_path = path.filter(|path| overtakes_backlog && !path.has_link_overload);
            let remove_backlog = |path| QuorumPath { reported_queue_us: 0, predicted_queue_us: 0, ..path };
            admission.set_path(shortened_path.map(remove_backlog).or(path));
        }
    }

    /// See [`Admission::record_admission`].
    pub fn record_admission(&mut self, now_us: u64, key: IntentKey, priority: Priority, remaining_us: u64) {
        self.admissions[priority.to_index()].record_admission(now_us, key, remaining_us);
    }

    /// Reports that a build, which may be of any ingress, has left the queue.
    pub fn record_build(&mut self, priority: Priority) {
        self.build_counts[priority.to_index()] += 1;
        self.build_estimator.record_build();
    }

    /// See [`BuildEstimator::predict_wait_us`].
    pub fn predict_build_wait_us(&self, queue_length: usize) -> u64 {
        self.build_estimator.predict_wait_us(queue_length)
    }

    pub fn record_events(&mut self, now_us: u64, events: &[(IntentKey, Event)]) {
        self.admissions.iter_mut().for_each(|admission| admission.record_events(now_us, events));
    }

    /// Returns whether an overload of `priority` or above rejects requests of a token with `counts`.
    pub fn is_rejecting(&self, now_us: u64, priority: Priority, counts: UnfinishedCounts) -> bool {
        self.admissions[priority.to_index()..].iter().any(|admission| admission.has_standing_queue(now_us))
            && !counts.is_light_token
    }

    /// See [`Admission::admits_request`]. Behind the standing queue of a higher priority a request would never be built.
    pub fn admits_request(
        &mut self,
        now_us: u64,
        (key, priority): (IntentKey, Priority),
        remaining_us: u64,
        counts: UnfinishedCounts,
    ) -> bool {
        let (admission, higher) =
            self.admissions[priority.to_index()..].split_first_mut().expect("the index is below the count");
        !higher.iter().any(|admission| admission.has_standing_queue(now_us))
            && admission.admits_request(now_us, key, remaining_us, counts)
    }
}
