//! Logs wrong clocks and mismatches, and raises alarms.

use std::sync::Arc;

use quorate_config::ExecutorConfig;
use quorate_protocol::{CLOCK_TOLERANCE_US, Coordinator, Event, ExecutorSet, IntentKey, Phase};

use super::stable_period::StablePeriod;
use crate::alarms::AlarmCause;
use crate::clock::{get_monotonic_us, measure_wall_offset_us};
use crate::driver::ProcessNode;

/// A longer gap between two observations means that the process was paused and may have lost packets.
const MAX_GAP_US: u64 = 100_000;
/// Mismatches are logged at most this often; the counters in `status` miss none.
const REPORT_INTERVAL_US: u64 = 1_000_000;

pub struct Monitor {
    node: Arc<ProcessNode>,
    config: Arc<ExecutorConfig>,
    inactive: ExecutorSet,
    skewed: ExecutorSet,
    observed_us: u64,
    stable_period: StablePeriod,
    next_report_us: u64,
    reported_mismatch_counts: [u64; quorate_protocol::MAX_EXECUTOR_COUNT],
}

impl Monitor {
    pub fn new(node: Arc<ProcessNode>, config: Arc<ExecutorConfig>) -> Self {
        Self {
            node,
            config,
            inactive: ExecutorSet::EMPTY,
            skewed: ExecutorSet::EMPTY,
            observed_us: 0,
            stable_period: StablePeriod::default(),
            next_report_us: 0,
            reported_mismatch_counts: Default::default(),
        }
    }

    pub fn record_sample(&mut self, coordinator: &Coordinator, now_us: u64, lost_datagram_count: u64) {
        let (names, wall_offset_us) = (self.config.topology.get_executor_names(), measure_wall_offset_us());
        let (view, cluster) = (coordinator.get_view(), self.node.get_cluster());
        let was_paused = now_us - std::mem::replace(&mut self.observed_us, now_us) > MAX_GAP_US;
        let has_quorum =
            coordinator.get_phase() == Phase::Active && cluster.find_quorum_delay_us(view.inactive).is_some();
        let is_interrupted = was_paused || !has_quorum || view.inactive != self.inactive;
        self.stable_period.record_sample(
            now_us,
            self.node.get_driver().ledger.get_ledger_slot(),
            is_interrupted,
            lost_datagram_count,
        );
        self.inactive = view.inactive;
        for index in cluster.members.iter().filter(|_| view.is_clock_bounded) {
            let own_offset_us = (index == cluster.get_own_index()).then(|| wall_offset_us - view.clock_offset_us);
            let Some(offset_us) = own_offset_us.or(coordinator.get_peer_status(index).clock_offset_us) else {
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

    /// Raises an alarm for a contradiction, and for an unknown landing if this executor would have heard a vote of any
    /// quorum that produced it.
    pub fn check_event(&self, key: IntentKey, event: Event) {
        let lifetime_slots = self.node.get_cluster().settings.lifetime_slots;
        let alarms = &self.node.get_driver().alarms;
        // The first events after a pause precede the sample that ends the stable period.
        let was_paused = get_monotonic_us() - self.observed_us > MAX_GAP_US;
        match event {
            Event::UnknownLanding { slot }
                if !was_paused && self.stable_period.covers_landing(slot, lifetime_slots) =>
            {
                alarms.raise_for_intent(AlarmCause::NoVotes, key);
            }
            Event::Contradiction => {
                alarms.raise_for_intent(AlarmCause::Contradiction, key);
            }
            _ => {}
        }
    }
}
