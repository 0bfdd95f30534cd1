//! The liveness study: misses, latency and ledger copies by traffic and fault count, with the product's default settings.

use std::collections::BTreeMap;

use quorate_types::ExecutorSet;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::checkers::Violation;
use crate::scenario::Step;
use crate::settings::to_us;
use crate::{
    ActionKind, Fault, FaultKind, Hedging, History, MS, Pin, RollbackScope, SECOND, Scenario, Settings, Trigger,
};

const WINDOW_US: u64 = 300 * MS;
const DURATION_US: u64 = 3 * SECOND;
/// Earlier triggers are not measured. The first fault follows within a slot, so that it meets each phase of one.
const WARMUP_US: u64 = 600 * MS;
const INTENT_COUNT: u64 = 300;
/// A second bot fires this soon after the first.
const MAX_REDUNDANT_DELAY_US: u64 = 5 * MS;
/// A re-pin follows this soon after the first request, so that it can still split the vote.
const MAX_REPIN_DELAY_US: u64 = 100 * MS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    Uncontested,
    /// Two bots in different regions fire each intent with different pins.
    Redundant,
    /// As `Redundant`, but only three intents, around the first fault.
    FirstRedundant,
    /// Each intent is fired again with another pin, in any region.
    Repinned,
}

#[derive(Clone, Copy, Debug)]
pub struct Case<'a> {
    pub topology_name: &'a str,
    pub hedging: Hedging,
    pub traffic: Traffic,
    /// The number of faulty executors. Their faults overlap, and are undone before the triggers end.
    pub fault_count: usize,
}

#[derive(Clone, Debug, Default)]
pub struct Measurement {
    pub intent_count: usize,
    pub copy_count: usize,
    /// For each intent that landed, its latency above the floor of the executors without a fault at its trigger.
    pub excess_latencies_us: Vec<i64>,
    /// The seed and intent number of each miss, by the kinds of the faults.
    pub misses: BTreeMap<String, Vec<(u64, u64)>>,
    pub violations: Vec<Violation>,
}

impl Measurement {
    pub fn merge(mut self, other: Self) -> Self {
        self.intent_count += other.intent_count;
        self.copy_count += other.copy_count;
        self.excess_latencies_us.extend(other.excess_latencies_us);
        other.misses.into_iter().for_each(|(kinds, misses)| self.misses.entry(kinds).or_default().extend(misses));
        self.violations.extend(other.violations);
        self
    }

    pub fn get_miss_count(&self) -> usize {
        self.misses.values().map(Vec::len).sum()
    }
}

fn draw_fault_kind(random: &mut ChaCha8Rng, executor_count: usize) -> FaultKind {
    let delay_us = *[10, 30, 100, 500, 2000].choose(random).expect("the list is not empty") * MS;
    let offset_us = *[-200, 200, -14_400_000, 14_400_000].choose(random).expect("the list is not empty") * 1000;
    match random.random_range(0..17) {
        0 => FaultKind::Kill,
        1 => FaultKind::PowerLoss,
        2 => FaultKind::Wipe,
        3 => FaultKind::Rollback { snapshot_index: 0, scope: RollbackScope::Everything },
        4 => FaultKind::Pause,
        5 => FaultKind::Partition { is_one_way: false },
        6 => FaultKind::Partition { is_one_way: true },
        7 => FaultKind::LinkPartition { peers: ExecutorSet(random.random_range(1..1 << executor_count)) },
        8 => FaultKind::LedgerPartition,
        9 => FaultKind::FeedLag { delay_us },
        10 => FaultKind::CorruptInput,
        11 => FaultKind::PacketLoss { fraction: 0.05 },
        12 => FaultKind::Delay { delay_us, jitter_us: delay_us / 5 },
        13 => FaultKind::Bandwidth { kbit_s: 200 },
        14 => FaultKind::SlowDisk { delay_us },
        15 => FaultKind::DiskFull,
        _ => FaultKind::ClockSkew { offset_us },
    }
}

impl Case<'_> {
    pub fn create_scenario(&self, seed: u64) -> Scenario {
        let mut random = ChaCha8Rng::seed_from_u64(!seed);
        let defaults = Settings::from_built_in(seed, self.topology_name);
        let settings = Settings { hedging: self.hedging, ..defaults };
        let (executor_count, region_count) =
            (settings.topology.get_executor_count(), settings.topology.get_region_count());
        let fault_us = WARMUP_US + 200 * MS + random.random_range(0..settings.slot_us);
        let mut scenario = Scenario::new(settings);
        scenario.steps.push((0, Step::TakeSnapshot));
        for target in rand::seq::index::sample(&mut random, executor_count, self.fault_count) {
            let is_delayed = !scenario.faults.is_empty() && random.random_bool(0.5);
            let start_us = fault_us + if is_delayed { random.random_range(0..300 * MS) } else { 0 };
            // Faults often have one cause.
            let repeated_kind = scenario.faults.first().map(|fault| fault.kind).filter(|_| random.random_bool(0.4));
            let kind = repeated_kind.unwrap_or_else(|| draw_fault_kind(&mut random, executor_count));
            scenario.add_fault(start_us, random.random_range(30 * MS..1200 * MS), kind.with_targets([target]));
        }
        for intent_number in 0..INTENT_COUNT {
            let is_first_collision = self.traffic == Traffic::FirstRedundant && intent_number < 3;
            let time_us = match is_first_collision {
                true => fault_us - 80 * MS + random.random_range(0..200 * MS),
                false => random.random_range(0..DURATION_US),
            };
            let action = if random.random_bool(0.9) { ActionKind::Liquidation } else { ActionKind::Instructions };
            // These intent numbers give distinct key prefixes, as nearly all real ones do.
            let first = Trigger {
                action,
                ..Trigger::new(8 * intent_number + intent_number % 7, random.random_range(0..region_count))
            };
            let (delay_us, region_offset) = match self.traffic {
                Traffic::Repinned => (random.random_range(0..MAX_REPIN_DELAY_US), random.random_range(0..region_count)),
                _ => (random.random_range(0..MAX_REDUNDANT_DELAY_US), random.random_range(1..region_count)),
            };
            if is_first_collision || matches!(self.traffic, Traffic::Redundant | Traffic::Repinned) {
                let is_first_older = self.traffic == Traffic::Repinned || random.random_bool(0.5);
                let get_pin = |is_older: bool| Pin::Default(-i64::from(is_older));
                let region_index = (first.region_index + region_offset) % region_count;
                scenario.add_trigger(time_us, Trigger { pin: get_pin(is_first_older), ..first });
                scenario
                    .add_trigger(time_us + delay_us, Trigger { pin: get_pin(!is_first_older), region_index, ..first });
            } else {
                scenario.add_trigger(time_us, first);
            }
        }
        scenario
    }

    pub fn measure_seed(&self, seed: u64) -> Measurement {
        let scenario = self.create_scenario(seed);
        let report = scenario.run();
        let mut measurement = Measurement { violations: report.violations, ..Measurement::default() };
        let mut triggers: BTreeMap<u64, Vec<(u64, Trigger)>> = BTreeMap::new();
        for (time_us, step) in &scenario.steps {
            if let Step::Fire(trigger) = step {
                triggers.entry(trigger.intent_number).or_default().push((*time_us, *trigger));
            }
        }
        for triggers in triggers.values() {
            if triggers[0].0 >= WARMUP_US && (self.traffic != Traffic::FirstRedundant || triggers.len() > 1) {
                measure_intent(&scenario, &report.history, triggers, &mut measurement);
            }
        }
        measurement
    }
}

/// Measures an intent unless a partition cuts one of its bots off from the healthy executors.
fn measure_intent(scenario: &Scenario, history: &History, triggers: &[(u64, Trigger)], measurement: &mut Measurement) {
    let (topology, (first_us, first)) = (&scenario.settings.topology, triggers[0]);
    let is_cut_off = |fault: &Fault| {
        let is_isolated = |region_index| (topology.get_region_executors(region_index) - fault.targets).is_empty();
        matches!(fault.kind, FaultKind::Partition { .. })
            && triggers.iter().any(|entry| is_isolated(entry.1.region_index))
    };
    if scenario.faults.iter().any(is_cut_off) {
        return;
    }
    let mut healthy = topology.get_all_executors();
    // A fault's undo step follows its apply step.
    for (_, step) in scenario.steps.iter().filter(|step| step.0 <= first_us) {
        match *step {
            Step::Apply(index) => healthy = healthy - scenario.faults[index].targets,
            Step::Undo(index) => healthy |= scenario.faults[index].targets,
            _ => {}
        }
    }
    let get_floor_us = |(time_us, trigger): &(u64, Trigger)| {
        Some(time_us - first_us + to_us(topology.compute_floor_ms(trigger.region_index, healthy)?))
    };
    let floor_us = triggers.iter().filter_map(get_floor_us).min().unwrap_or(0);
    let intent = &history.intents[&first.get_key()];
    let latency_us =
        history.iter_landings(first.get_key()).next().map(|landing| landing.arrived_us - intent.calls[0].started_us);
    measurement.intent_count += 1;
    measurement.copy_count += intent.sends.len();
    measurement.excess_latencies_us.extend(latency_us.map(|us| us.cast_signed() - floor_us.cast_signed()));
    if latency_us.is_none_or(|latency_us| latency_us > WINDOW_US) {
        let get_name = |fault: &Fault| format!("{:?}", fault.kind).split(' ').take(1).collect::<String>();
        let mut names: Vec<String> = scenario.faults.iter().map(get_name).collect();
        names.sort();
        measurement.misses.entry(names.join("+")).or_default().push((scenario.settings.seed, first.intent_number));
    }
}
