//! Logs wrong clocks and mismatches.

use std::sync::Arc;

use quorate_config::ExecutorConfig;
use quorate_membership::{CLOCK_TOLERANCE_US, MembershipTracker};
use quorate_types::ExecutorSet;

use crate::clock::measure_wall_offset_us;
use crate::driver::ProcessNode;

/// Mismatches are logged at most this often; the counters in `status` miss none.
const REPORT_INTERVAL_US: u64 = 1_000_000;

pub struct Monitor {
    node: Arc<ProcessNode>,
    config: Arc<ExecutorConfig>,
    skewed: ExecutorSet,
    next_report_us: u64,
    reported_mismatch_counts: [u64; quorate_types::MAX_EXECUTOR_COUNT],
}

impl Monitor {
    pub fn new(node: Arc<ProcessNode>, config: Arc<ExecutorConfig>) -> Self {
        Self {
            node,
            config,
            skewed: ExecutorSet::EMPTY,
            next_report_us: 0,
            reported_mismatch_counts: Default::default(),
        }
    }

    pub fn record_sample(&mut self, tracker: &MembershipTracker, now_us: u64) {
        let (names, wall_offset_us) = (self.config.topology.get_executor_names(), measure_wall_offset_us());
        let (view, cluster) = (tracker.get_view(), self.node.get_cluster());
        for index in cluster.members.iter().filter(|_| view.is_clock_bounded) {
            let own_offset_us = (index == cluster.get_own_index()).then(|| wall_offset_us - view.clock_offset_us);
            let Some(offset_us) = own_offset_us.or(tracker.get_peer_status(index).clock_offset_us) else {
                continue;
            };
            if offset_us.unsigned_abs() <= CLOCK_TOLERANCE_US {
                self.skewed.remove(index);
            } else if !self.skewed.contains(index) {
                self.skewed.insert(index);
                let executor = &names[index];
                tracing::warn!(executor, offset_ms = offset_us / 1000, "a wall clock differs from cluster time");
            }
        }
        if now_us >= self.next_report_us {
            self.next_report_us = now_us + REPORT_INTERVAL_US;
            self.report_mismatches();
        }
    }

    fn report_mismatches(&mut self) {
        let counters = self.node.get_driver().sum_counters();
        for (index, reported_count) in self.reported_mismatch_counts.iter_mut().enumerate() {
            let count =
                counters.mismatch_counts[index] - std::mem::replace(reported_count, counters.mismatch_counts[index]);
            if let Some((_, field)) = counters.last_mismatches[index].filter(|_| count > 0) {
                tracing::warn!(
                    executor = self.config.topology.get_executor_names()[index],
                    field,
                    count,
                    "digest mismatch"
                );
            }
        }
    }
}
