//! Runs one scenario, and finds its avoidable misses.

use std::collections::BTreeMap;

use itertools::Itertools;
use quorate_types::{ExecutorSet, IntentKey};

use super::oracle::{COST_FACTOR, WINDOW_US};
use super::scenario::GrayScenario;
use crate::checkers::{Violation, check_history};
use crate::history::Work;
use crate::load::faults::FaultSchedule;
use crate::load::{LoadSettings, run_world};
use crate::{IntentHistory, MS};

/// A miss is avoidable if the floor plus this margin fits the window.
const MARGIN_US: u64 = 15 * MS;
const PROMISED_LATENCY_US: u64 = 150 * MS;
const LATE_TOLERANCE_US: u64 = 2 * MS;

pub struct Miss {
    /// The trigger's time after the warm-up.
    pub time_us: u64,
    pub key: IntentKey,
    pub region_index: usize,
    pub floor_us: u64,
    /// Whether the id was fired with two different requests inside its window.
    pub is_contested: bool,
    pub cause: &'static str,
}

#[derive(Default)]
pub struct Measurement {
    /// The avoidable ones, in the order of time.
    pub misses: Vec<Miss>,
    pub unavoidable_count: usize,
    /// Landings after the deadline.
    pub late_count: usize,
    /// Intents above the promised latency whose floor permits it.
    pub slow_count: usize,
    pub intent_count: usize,
    pub copy_count: usize,
    pub violations: Vec<Violation>,
    /// The 99th percentile of the landed intents' latency above their floor.
    pub p99_excess_us: u64,
    /// The end of the warm-up.
    pub origin_us: u64,
    pub work: Work,
}

/// Runs `scenario`, and prints the steps of the intent with `traced_key`.
pub fn measure_scenario(scenario: &GrayScenario, traced_key: Option<IntentKey>) -> Measurement {
    let settings = LoadSettings { scale: 1.0, cost_factor: COST_FACTOR, ..LoadSettings::default() };
    let create_faults = |origin_us| FaultSchedule::from_intervals(&scenario.faults, origin_us);
    let (world, bots, origin_us) = run_world(&scenario.workload, settings, traced_key, create_faults);
    let history = world.get_history();
    let mut measurement =
        Measurement { violations: check_history(history), origin_us, work: history.work, ..Measurement::default() };
    let (mut floors_us, mut excesses_us) = (BTreeMap::new(), Vec::new());
    for (&key, intent) in &history.intents {
        let (started_us, region_index) = (intent.calls[0].started_us, intent.calls[0].region_index);
        let Some(time_us) = started_us.checked_sub(origin_us) else { continue };
        // The triggers of one millisecond share a floor.
        let floor_us = *floors_us.entry((region_index, time_us / MS)).or_insert_with(|| {
            let start_us = time_us / MS * MS;
            scenario
                .compute_floor_us(region_index, start_us)
                .max(scenario.compute_floor_us(region_index, start_us + MS))
        });
        let latency_us = history.iter_landings(key).next().map(|landing| landing.arrived_us - started_us);
        let is_late = latency_us.is_some_and(|latency_us| latency_us > WINDOW_US + LATE_TOLERANCE_US);
        let is_slow = latency_us.is_none_or(|latency_us| latency_us > PROMISED_LATENCY_US);
        measurement.intent_count += 1;
        measurement.copy_count += intent.sends.len();
        measurement.late_count += usize::from(is_late);
        measurement.slow_count += usize::from(is_slow && floor_us + MARGIN_US <= PROMISED_LATENCY_US);
        if let Some(latency_us) = latency_us.filter(|&latency_us| latency_us <= WINDOW_US) {
            excesses_us.push(latency_us.saturating_sub(floor_us));
        } else if floor_us + MARGIN_US <= WINDOW_US {
            let cause = scenario
                .classify_tie(intent, origin_us)
                .unwrap_or_else(|| classify_miss(intent, history.quorum_size, bots.rejected_keys.contains(&key)));
            let is_contested = intent.is_contested(WINDOW_US);
            measurement.misses.push(Miss { time_us, key, region_index, floor_us, is_contested, cause });
        } else {
            measurement.unavoidable_count += 1;
        }
    }
    measurement.misses.sort_by_key(|miss| (miss.time_us, miss.key));
    excesses_us.sort_unstable();
    measurement.p99_excess_us = excesses_us.get(excesses_us.len() * 99 / 100).copied().unwrap_or(0);
    measurement
}

/// Names the first step that did not happen.
fn classify_miss(intent: &IntentHistory, quorum_size: usize, is_rejected: bool) -> &'static str {
    let first = &intent.calls[0];
    let first_votes = intent.votes.iter().unique_by(|vote| vote.voter).take(quorum_size).collect_vec();
    let voters: ExecutorSet = first_votes.iter().map(|vote| vote.voter).collect();
    if is_rejected && intent.votes.is_empty() {
        "rejected"
    } else if !intent.sends.is_empty() {
        "copy_late_or_lost"
    } else if intent.certified_us.is_some_and(|time_us| time_us + 10 * MS < first.started_us + WINDOW_US) {
        "certified_not_sent"
    } else if intent.is_contested(WINDOW_US) {
        "contested"
    } else if first_votes.len() < quorum_size
        || first_votes[quorum_size - 1].time_us > first.started_us + WINDOW_US - 45 * MS
    {
        "request_late"
    } else if first_votes.iter().any(|vote| vote.round > 0 || !(vote.excluded & voters).is_empty()) {
        "exclusion"
    } else {
        "votes_late"
    }
}
