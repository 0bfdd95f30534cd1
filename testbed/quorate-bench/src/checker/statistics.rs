//! Accumulates violations and figures over the intents of a run.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use quorate_types::{Priority, RefusalReason, Slot};

use crate::checker::deadline::MAX_PAUSED_SEND_COUNT;
use crate::checker::evidence::{Observation, Verdict};
use crate::checker::intent::Intent;
use crate::checker::latency::LatencyDistribution;
use crate::checker::stalls::StalledCalls;
use crate::checker::timeline::Interval;
use crate::checker::violation::{Violation, ViolationKind};
use crate::load::history::{Purpose, Response};
use crate::load::workload::Workload;

const MAX_LISTED_VIOLATIONS_PER_KIND: usize = 100;
/// A trigger that reaches the SDK later shows that the generator has fallen behind.
const MAX_TIMELY_LAG_US: i64 = 3_000;

/// A pause's index in the timeline, and the paused executor.
type PauseKey = (usize, u8);

/// The results of the safety checks, which cover the warm-up too.
#[derive(Default)]
pub(crate) struct Findings {
    /// By kind, the count and the first violations by id, which do not depend on the order of checking.
    pub violations: BTreeMap<ViolationKind, (u64, BTreeSet<Violation>)>,
    paused_sends: BTreeMap<PauseKey, (usize, Violation)>,
    pub stalled_calls: StalledCalls,
    /// The lamports that the landed transactions transfer, by their pinned slot.
    pub transfer_sums: BTreeMap<Slot, u64>,
    /// It leaves out the warm-up.
    pub late_landing_count: u64,
    pub corrupt_submission_count: u64,
    pub foreign_intent_count: u64,
    pub preloaded_checked_count: u64,
}

impl Findings {
    pub fn add_violation(&mut self, violation: Violation) {
        self.add_violations(violation.kind, 1, [violation]);
    }

    fn add_violations(&mut self, kind: ViolationKind, count: u64, examples: impl IntoIterator<Item = Violation>) {
        let (total_count, listed) = self.violations.entry(kind).or_default();
        *total_count += count;
        listed.extend(examples);
        while listed.len() > MAX_LISTED_VIOLATIONS_PER_KIND {
            listed.pop_last();
        }
    }

    pub fn add_paused_sends(&mut self, pause: PauseKey, count: usize, example: Violation) {
        self.paused_sends.entry(pause).or_insert((0, example)).0 += count;
    }

    pub fn merge(&mut self, other: Self) {
        other.violations.into_iter().for_each(|(kind, (count, listed))| self.add_violations(kind, count, listed));
        other
            .paused_sends
            .into_iter()
            .for_each(|(pause, (count, example))| self.add_paused_sends(pause, count, example));
        self.stalled_calls.merge(other.stalled_calls);
        other.transfer_sums.into_iter().for_each(|(slot, sum)| *self.transfer_sums.entry(slot).or_default() += sum);
        self.late_landing_count += other.late_landing_count;
        self.corrupt_submission_count += other.corrupt_submission_count;
        self.foreign_intent_count += other.foreign_intent_count;
        self.preloaded_checked_count += other.preloaded_checked_count;
    }

    /// Returns the number of sends that stalled in a system call, and turns those that were queued into violations.
    pub fn resolve_stalled_sends(&mut self) -> u64 {
        let (stalled_count, queued) = std::mem::take(&mut self.stalled_calls).resolve_calls();
        queued.into_iter().for_each(|(count, example)| self.add_violations(example.kind, count, [example]));
        stalled_count
    }

    /// Returns the number of sends that a pause interrupted, and turns those that must have been queued into violations.
    pub fn resolve_paused_sends(&mut self) -> u64 {
        let mut paused_send_count = 0;
        for (count, mut example) in std::mem::take(&mut self.paused_sends).into_values() {
            if count <= MAX_PAUSED_SEND_COUNT {
                paused_send_count += count as u64;
            } else {
                example.detail += &format!("; {count} late sends followed one pause, too many for writes in progress");
                self.add_violations(example.kind, count as u64, [example]);
            }
        }
        paused_send_count
    }
}

/// The figures of one second and region.
pub(crate) struct SecondFigures {
    pub latency: LatencyDistribution,
    pub contested_missed_count: u64,
    pub missed_with_quorum_count: u64,
}

/// Indexed by second, then by region. All threads share it, because a long run has thousands of entries.
pub(crate) type SecondsTable = Vec<Vec<Mutex<SecondFigures>>>;

pub(crate) fn create_seconds_table(workload: &Workload) -> SecondsTable {
    let create_entry = |_| {
        let latency = LatencyDistribution::new_coarse();
        Mutex::new(SecondFigures { latency, contested_missed_count: 0, missed_with_quorum_count: 0 })
    };
    (0..workload.duration_s.ceil() as usize)
        .map(|_| (0..workload.get_region_count()).map(create_entry).collect())
        .collect()
}

/// The figures of the intents that were scheduled after the warm-up.
#[derive(Default)]
pub(crate) struct Figures {
    pub submitted_count: u64,
    pub pending_count: u64,
    pub rejected_count: u64,
    pub invalid_count: u64,
    pub refusal_counts: BTreeMap<RefusalReason, u64>,
    pub contested_count: u64,
    pub reread_count: u64,
    pub unconfirmed_reread_count: u64,
    pub arrival_count: u64,
    pub arrival_bytes: u64,
    pub dropped_send_count: u64,
    pub pin_age_sum_slots: i64,
    pub region_latencies: Vec<LatencyDistribution>,
    pub region_answer_latencies: Vec<LatencyDistribution>,
    /// The counts of intents and of misses, by group index.
    pub group_counts: Vec<(u64, u64)>,
    pub kind_latencies: [LatencyDistribution; 3],
    pub priority_latencies: [LatencyDistribution; Priority::COUNT],
    pub generator_lag: LatencyDistribution,
    pub late_trigger_count: u64,
}

impl Figures {
    pub fn new(workload: &Workload) -> Self {
        let distributions = vec![LatencyDistribution::default(); workload.get_region_count()];
        Self {
            region_latencies: distributions.clone(),
            region_answer_latencies: distributions,
            group_counts: vec![(0, 0); workload.group_count],
            ..Self::default()
        }
    }

    pub fn add_intent(&mut self, intent: &Intent, seconds: &SecondsTable) {
        for reread in intent.observations.iter().filter(|observation| observation.attempt.purpose == Purpose::Reread) {
            self.reread_count += 1;
            self.unconfirmed_reread_count += u64::from(!reread.attempt.response.is_final());
        }
        let Some((trigger, second)) = intent.find_timed_trigger() else { return };
        let (header, region_index) = (intent.run.header, usize::from(trigger.attempt.region_index));
        let Some(second) = seconds.get(second) else { return };

        let start_us = trigger.get_scheduled_at_us();
        let window = Interval { start_us, end_us: start_us + i64::from(header.workload.load.window_ms) * 1000 };
        let landed_at_us = intent.find_landing().map(|landing| landing.time_us);
        let latency_us = landed_at_us.filter(|&time_us| time_us <= window.end_us).map(|time_us| time_us - start_us);
        let is_contested = intent.get_requests().any(|request| {
            request.attempt.content != trigger.attempt.content && request.get_scheduled_at_us() <= window.end_us
        });
        let get_answered_at_us = |answer: &Observation| answer.attempt.get_answered_at_us() + answer.clock.offset_us;
        let first_answer = intent.get_final_answers().min_by_key(|answer| get_answered_at_us(answer));

        self.count_status(intent, first_answer);
        self.contested_count += u64::from(is_contested);
        for arrival in intent.arrivals {
            if arrival.verdict == Verdict::Dropped {
                self.dropped_send_count += 1;
            } else {
                self.arrival_count += 1;
                self.arrival_bytes += u64::from(arrival.size_bytes);
            }
        }
        let newest_slot = intent.run.expected.find_newest_slot(start_us + i64::from(trigger.attempt.lag_us));
        self.pin_age_sum_slots += newest_slot as i64 - trigger.attempt.content.pinned_slot as i64;
        self.region_latencies[region_index].record(latency_us);
        self.region_answer_latencies[region_index]
            .record(first_answer.map(|answer| get_answered_at_us(answer) - start_us));
        self.group_counts[intent.group_index].0 += 1;
        self.group_counts[intent.group_index].1 += u64::from(latency_us.is_none());
        self.kind_latencies[trigger.attempt.content.kind as usize].record(latency_us);
        self.priority_latencies[trigger.attempt.priority.to_index()].record(latency_us);
        self.generator_lag.record(Some(trigger.attempt.lag_us.into()));
        self.late_trigger_count += u64::from(i64::from(trigger.attempt.lag_us) > MAX_TIMELY_LAG_US);

        let is_missed_with_quorum = latency_us.is_none() && {
            let floor_ms = intent.get_group().availability.compute_floor_ms(region_index, window);
            floor_ms.is_some_and(|floor_ms| floor_ms < header.workload.load.window_ms.into())
        };
        let mut second = second[region_index].lock();
        second.latency.record(latency_us);
        second.contested_missed_count += u64::from(latency_us.is_none() && is_contested);
        second.missed_with_quorum_count += u64::from(is_missed_with_quorum && !is_contested);
    }

    fn count_status(&mut self, intent: &Intent, first_answer: Option<&Observation>) {
        let responses = intent.get_requests().map(|request| request.attempt.response);
        match first_answer.map(|answer| answer.attempt.response) {
            Some(Response::Refused(reason)) => *self.refusal_counts.entry(reason).or_default() += 1,
            Some(_) => self.submitted_count += 1,
            None if responses.clone().all(Response::is_declined) => self.rejected_count += 1,
            None => self.pending_count += 1,
        }
        self.invalid_count += u64::from(responses.clone().any(|response| response == Response::Invalid));
    }

    pub fn merge(&mut self, other: &Self) {
        self.submitted_count += other.submitted_count;
        self.pending_count += other.pending_count;
        self.rejected_count += other.rejected_count;
        self.invalid_count += other.invalid_count;
        other
            .refusal_counts
            .iter()
            .for_each(|(reason, count)| *self.refusal_counts.entry(*reason).or_default() += count);
        self.contested_count += other.contested_count;
        self.reread_count += other.reread_count;
        self.unconfirmed_reread_count += other.unconfirmed_reread_count;
        self.arrival_count += other.arrival_count;
        self.dropped_send_count += other.dropped_send_count;
        self.arrival_bytes += other.arrival_bytes;
        self.pin_age_sum_slots += other.pin_age_sum_slots;
        let merge_all = |own: &mut [LatencyDistribution], others: &[LatencyDistribution]| {
            own.iter_mut().zip(others).for_each(|(own, other)| own.merge(other));
        };
        merge_all(&mut self.region_latencies, &other.region_latencies);
        merge_all(&mut self.region_answer_latencies, &other.region_answer_latencies);
        merge_all(&mut self.kind_latencies, &other.kind_latencies);
        merge_all(&mut self.priority_latencies, &other.priority_latencies);
        for (own, other) in self.group_counts.iter_mut().zip(&other.group_counts) {
            *own = (own.0 + other.0, own.1 + other.1);
        }
        self.generator_lag.merge(&other.generator_lag);
        self.late_trigger_count += other.late_trigger_count;
    }
}
