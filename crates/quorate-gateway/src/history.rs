//! The counters of the last minute, so that the status page has them from the moment that it is opened.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;
use quorate_api::proto::ExecutorStatus;
use quorate_wire::Condition;
use serde::Serialize;

const MAX_SAMPLE_COUNT: usize = 61;
const DELAYING_PROBLEMS: [Condition; 3] = [Condition::LedgerUnreachable, Condition::StaleFeed, Condition::BlocksBehind];

/// The values of `ExecutorStatus` at one time.
#[derive(Clone, Serialize)]
pub(crate) struct Sample {
    time_ms: u64,
    /// The executor learns the cluster's outcomes as they happen. Otherwise it counts them later, or copies them uncounted.
    is_current: bool,
    submitted_count: u64,
    failed_count: u64,
    refusal_counts: BTreeMap<String, u64>,
    error_counts: BTreeMap<String, u64>,
    /// The count of each bucket of `answer_latency`.
    answer_counts: Vec<u64>,
}

#[derive(Default)]
pub(crate) struct History(Mutex<VecDeque<Sample>>);

impl History {
    /// Returns the samples, oldest first.
    pub fn list_samples(&self) -> Vec<Sample> {
        self.0.lock().iter().cloned().collect()
    }

    pub fn record_sample(&self, status: ExecutorStatus) {
        let mut own_problems = status.problems.iter().filter(|problem| problem.executors.contains(&status.name));
        let is_behind = own_problems.any(|problem| DELAYING_PROBLEMS.iter().any(|own| own.to_code() == problem.code));
        let mut samples = self.0.lock();
        if samples.len() == MAX_SAMPLE_COUNT {
            samples.pop_front();
        }
        samples.push_back(Sample {
            time_ms: status.time_ms,
            is_current: status.is_ready && status.has_quorum && !is_behind,
            submitted_count: status.submitted_count,
            failed_count: status.failed_count,
            refusal_counts: status.refusal_counts,
            error_counts: status.error_counts,
            answer_counts: status.answer_latency.iter().map(|bucket| bucket.count).collect(),
        });
    }
}
