//! The seeded arrival process of a workload.
//!
//! The schedule is split into independent Poisson streams, whose sum has the workload's rate.
//! Every stream covers all regions, so a generator that runs one region's share also knows the other regions' triggers
//! that it must fire redundantly.

use std::ops::RangeInclusive;

use quorate_types::Priority;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, Zipf};

use crate::load::clock::{convert_ms_to_us, convert_seconds_to_us};
use crate::load::workload::{ActionKind, Phase, Workload};

/// Changing it changes the schedule of every seed.
const MAX_STREAM_RATE: f64 = 15_000.0;
const MAX_RETRY_DELAY_US: i64 = 2_000_000;
const MAX_REPIN_DELAY_US: i64 = 5_000_000;
const MAX_REDUNDANT_DELAY_US: i64 = 5_000;
const PRELOADED_CHECK_COUNT: u64 = 10_000;
const PRELOADED_RANDOM_STREAM: u64 = u64::MAX;

/// The ledger's slot boundaries on the schedule's time axis.
#[derive(Clone, Copy, Debug)]
pub struct SlotGrid {
    pub slot_us: i64,
    /// The time of any one boundary.
    pub boundary_us: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RedundantTrigger {
    pub delay_us: i64,
    pub region_index: u8,
    pub is_skewed: bool,
}

/// One distinct intent, and the further calls that follow it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trigger {
    /// Time since the end of the warm-up; negative during it.
    pub time_us: i64,
    /// Below 2^56.
    pub intent_number: u64,
    pub region_index: u8,
    pub kind: ActionKind,
    pub account_index: u32,
    pub retry_delay_us: Option<i64>,
    pub repin_delay_us: Option<i64>,
    pub redundant: Option<RedundantTrigger>,
    /// Of all its calls.
    pub priority: Priority,
}

/// Returns the number of streams. It depends on the workload alone, so that a seed gives one schedule on any machine.
pub fn compute_stream_count(workload: &Workload, slot_us: i64) -> usize {
    ((compute_burst_rate(workload, slot_us) / MAX_STREAM_RATE).ceil() as usize).min(32)
}

/// Returns the highest rate per second in any part of a slot.
pub fn compute_burst_rate(workload: &Workload, slot_us: i64) -> f64 {
    compute_burst_rate_between(workload, slot_us, f64::MIN..=f64::MAX)
}

/// As [`compute_burst_rate`], for the phases that overlap `times_s`.
pub fn compute_burst_rate_between(workload: &Workload, slot_us: i64, times_s: RangeInclusive<f64>) -> f64 {
    let find_index = |time_s: &f64| workload.phases.partition_point(|phase| phase.start_s <= *time_s).saturating_sub(1);
    let phases = &workload.phases[find_index(times_s.start())..=find_index(times_s.end())];
    phases.iter().map(|phase| compute_rates(phase, slot_us).0).fold(1.0, f64::max)
}

/// Returns the rates per second inside and after a slot's burst. A burst is never less dense than the rest of the slot.
fn compute_rates(phase: &Phase, slot_us: i64) -> (f64, f64) {
    let time_share = convert_ms_to_us(phase.slot_burst_ms) as f64 / slot_us as f64;
    if phase.slot_burst_fraction <= time_share {
        return (phase.rate, phase.rate);
    }
    let trigger_share = phase.slot_burst_fraction;
    (phase.rate * trigger_share / time_share, phase.rate * (1.0 - trigger_share) / (1.0 - time_share))
}

/// Returns the rate per second of all streams at `time_us`, and the time at which it may next change.
pub fn find_rate(workload: &Workload, grid: SlotGrid, time_us: i64) -> (f64, i64) {
    let phases = &workload.phases;
    let index = phases.partition_point(|phase| convert_seconds_to_us(phase.start_s) <= time_us).saturating_sub(1);
    let phase_end_s = phases.get(index + 1).map_or(workload.duration_s, |phase| phase.start_s);
    let (burst_rate, remaining_rate) = compute_rates(&phases[index], grid.slot_us);
    let burst_us = convert_ms_to_us(phases[index].slot_burst_ms);
    let offset_us = (time_us - grid.boundary_us).rem_euclid(grid.slot_us);
    let (rate, end_offset_us) =
        if offset_us < burst_us { (burst_rate, burst_us) } else { (remaining_rate, grid.slot_us) };
    (rate, (time_us - offset_us + end_offset_us).min(convert_seconds_to_us(phase_end_s)))
}

/// One stream of triggers in the order of time.
pub struct Schedule<'a> {
    workload: &'a Workload,
    grid: SlotGrid,
    stream_count: usize,
    next_index: u64,
    time_us: f64,
    random: ChaCha8Rng,
    regions: WeightedIndex<f64>,
    kinds: WeightedIndex<f64>,
    accounts: Zipf<f64>,
}

impl<'a> Schedule<'a> {
    /// `workload` must have passed [`Workload::validate`].
    pub fn new(workload: &'a Workload, grid: SlotGrid, stream_index: usize) -> Self {
        let load = &workload.load;
        let mut random = ChaCha8Rng::seed_from_u64(workload.seed);
        random.set_stream(stream_index as u64);
        Self {
            workload,
            grid,
            stream_count: compute_stream_count(workload, grid.slot_us),
            next_index: stream_index as u64,
            time_us: -convert_seconds_to_us(workload.warmup_s) as f64,
            random,
            regions: WeightedIndex::new(workload.get_region_shares()).expect("validated region shares"),
            kinds: WeightedIndex::new(load.kinds.to_array()).expect("validated kind shares"),
            accounts: Zipf::new(f64::from(load.account_count), load.zipf_exponent).expect("validated Zipf parameters"),
        }
    }

    /// Advances to the next arrival by inverting the cumulative rate. Returns `None` at the end of the load.
    fn advance_time(&mut self) -> Option<i64> {
        let mut remaining_count: f64 = self.random.sample(Exp1);
        while (self.time_us.floor() as i64) < convert_seconds_to_us(self.workload.duration_s) {
            let (total_rate, end_us) = find_rate(self.workload, self.grid, self.time_us.floor() as i64);
            let rate = total_rate / 1e6 / self.stream_count as f64;
            let expected_count = rate * (end_us as f64 - self.time_us);
            if remaining_count < expected_count {
                self.time_us += remaining_count / rate;
                return Some(self.time_us.floor() as i64);
            }
            remaining_count -= expected_count;
            self.time_us = end_us as f64;
        }
        None
    }

    fn draw_delay(&mut self, probability: f64, max_delay_us: i64) -> Option<i64> {
        self.random.random_bool(probability).then(|| self.random.random_range(0..=max_delay_us))
    }

    /// Without a fraction it draws nothing, so that the key does not change the schedule of a workload without it.
    fn draw_priority(&mut self) -> Priority {
        let fraction = self.workload.load.high_priority_fraction;
        if fraction > 0.0 && self.random.random_bool(fraction) { Priority::High } else { Priority::Normal }
    }

    fn draw_redundant(&mut self, first_region_index: usize) -> Option<RedundantTrigger> {
        let delay_us = self.draw_delay(self.workload.load.redundant_fraction, MAX_REDUNDANT_DELAY_US)?;
        let region_count = self.workload.get_region_count();
        let offset = self.random.random_range(1..region_count.max(2));
        Some(RedundantTrigger {
            delay_us,
            region_index: ((first_region_index + offset) % region_count) as u8,
            is_skewed: self.random.random_bool(self.workload.load.redundant_skew_fraction),
        })
    }
}

impl Iterator for Schedule<'_> {
    type Item = Trigger;

    fn next(&mut self) -> Option<Trigger> {
        let time_us = self.advance_time()?;
        let intent_number = permute_index(self.next_index, self.workload.seed);
        self.next_index += self.stream_count as u64;
        let region_index = self.regions.sample(&mut self.random);
        Some(Trigger {
            time_us,
            intent_number,
            region_index: region_index as u8,
            kind: ActionKind::ALL[self.kinds.sample(&mut self.random)],
            account_index: self.accounts.sample(&mut self.random) as u32 - 1,
            retry_delay_us: self.draw_delay(self.workload.load.retry_fraction, MAX_RETRY_DELAY_US),
            repin_delay_us: self.draw_delay(self.workload.load.repin_fraction, MAX_REPIN_DELAY_US),
            redundant: self.draw_redundant(region_index),
            priority: self.draw_priority(),
        })
    }
}

/// Returns triggers for distinct random preloaded ids. Each `intent_number` is a preload index.
pub fn draw_preloaded_triggers(workload: &Workload, grid: SlotGrid) -> Vec<Trigger> {
    let preloaded_count = workload.load.preloaded_intent_count;
    let Schedule { mut random, regions, .. } = Schedule::new(workload, grid, 0);
    random.set_stream(PRELOADED_RANDOM_STREAM);
    let check_count = preloaded_count.min(PRELOADED_CHECK_COUNT);
    let indexes = rand::seq::index::sample(&mut random, preloaded_count as usize, check_count as usize);
    let draw_trigger = |index| Trigger {
        time_us: random.random_range(0..=convert_seconds_to_us(workload.duration_s)),
        intent_number: index as u64,
        region_index: regions.sample(&mut random) as u8,
        kind: ActionKind::Instructions,
        account_index: 0,
        retry_delay_us: None,
        repin_delay_us: None,
        redundant: None,
        priority: Priority::Normal,
    };
    indexes.into_iter().map(draw_trigger).collect()
}

/// A seeded bijection of 56-bit numbers (odd multiplications and xor-shifts), which makes ids distinct and unordered.
fn permute_index(index: u64, seed: u64) -> u64 {
    const MASK: u64 = (1 << 56) - 1;
    let mix = |value: u64| (value ^ value >> 28).wrapping_mul(0x9e37_79b9_7f4a_7c15) & MASK;
    mix(mix(mix(index) ^ seed & MASK))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    const GRID: SlotGrid = SlotGrid { slot_us: 400_000, boundary_us: 30_000 };

    fn parse_workload(tables: &str) -> Workload {
        Workload::parse(
            &format!("warmup_s = 1\nduration_s = 4\ntopology = 'global'\n{tables}"),
            std::path::Path::new("."),
        )
        .unwrap()
    }

    fn collect_triggers(workload: &Workload) -> Vec<Trigger> {
        (0..compute_stream_count(workload, GRID.slot_us))
            .flat_map(|index| Schedule::new(workload, GRID, index))
            .collect()
    }

    fn assert_share(triggers: &[Trigger], expected_share: f64, predicate: impl Fn(&Trigger) -> bool) {
        let share = triggers.iter().filter(|trigger| predicate(trigger)).count() as f64 / triggers.len() as f64;
        assert!((share - expected_share).abs() < 0.01, "share={share}, expected_share={expected_share}");
    }

    #[test]
    fn seed_fixes_the_schedule() {
        let mut workload = parse_workload("[[phase]]\nrate = 1000");
        let triggers = collect_triggers(&workload);
        assert_eq!(triggers, collect_triggers(&workload));
        assert!(triggers.is_sorted_by_key(|trigger| trigger.time_us));
        workload.seed += 1;
        assert_ne!(triggers[0].intent_number, collect_triggers(&workload)[0].intent_number);
    }

    #[test]
    fn streams_sum_to_the_rate_of_each_phase_with_distinct_ids() {
        let phases =
            "[[phase]]\nrate = 10000\n[[phase]]\nstart_s = 1\nrate = 0\n[[phase]]\nstart_s = 3.5\nrate = 120000";
        let triggers = collect_triggers(&parse_workload(phases));
        assert!((79_000..81_000).contains(&triggers.len()), "trigger_count={}", triggers.len());
        assert_share(&triggers, 0.125, |trigger| trigger.time_us < 0);
        assert_share(&triggers, 0.75, |trigger| (3_500_000..4_000_000).contains(&trigger.time_us));
        assert!(!triggers.iter().any(|trigger| (1_000_000..3_500_000).contains(&trigger.time_us)));
        assert_eq!(triggers.iter().map(|trigger| trigger.intent_number).collect::<HashSet<_>>().len(), triggers.len());
    }

    #[test]
    fn burst_holds_its_share_of_each_slot() {
        let workload = parse_workload("[[phase]]\nrate = 10000\nslot_burst_fraction = 0.5\nslot_burst_ms = 80");
        let mut triggers = collect_triggers(&workload);
        triggers.retain(|trigger| trigger.time_us >= 0);
        assert!((39_000..41_000).contains(&triggers.len()), "trigger_count={}", triggers.len());
        assert_share(&triggers, 0.5, |trigger| (trigger.time_us - GRID.boundary_us).rem_euclid(GRID.slot_us) < 80_000);
    }

    #[test]
    fn contents_follow_the_configured_shares() {
        let triggers = collect_triggers(&parse_workload(
            "[load]\nregions = { us-east = 0.7, ap-northeast = 0.3 }\naccount_count = 2\nzipf_exponent = 2\n\
             retry_fraction = 0.1\nrepin_fraction = 0.2\nredundant_fraction = 0.5\nredundant_skew_fraction = 0.3\n\
             high_priority_fraction = 0.05\n[[phase]]\nrate = 10000",
        ));
        assert_share(&triggers, 0.3, |trigger| trigger.region_index == 2);
        assert_share(&triggers, 0.3, |trigger| trigger.kind == ActionKind::Rebalance);
        assert_share(&triggers, 0.05, |trigger| trigger.priority == Priority::High);
        assert_share(&triggers, 0.8, |trigger| trigger.account_index == 0);
        assert_share(&triggers, 0.1, |trigger| trigger.retry_delay_us.is_some());
        assert_share(&triggers, 0.1, |trigger| trigger.repin_delay_us.is_some_and(|delay_us| delay_us > 2_500_000));
        assert_share(&triggers, 0.15, |trigger| trigger.redundant.is_some_and(|redundant| redundant.is_skewed));
        assert_share(&triggers, 0.5, |trigger| {
            trigger.redundant.is_some_and(|redundant| redundant.region_index != trigger.region_index)
        });
    }

    #[test]
    fn preloaded_ids_are_distinct_and_limited_in_number() {
        for (preloaded_count, expected_count) in [(0, 0), (50, 50), (100_000_000, 10_000)] {
            let workload = parse_workload(&format!("[load]\npreloaded_intent_count = {preloaded_count}\n[[phase]]"));
            let indexes: HashSet<u64> =
                draw_preloaded_triggers(&workload, GRID).iter().map(|trigger| trigger.intent_number).collect();
            assert_eq!(indexes.len(), expected_count);
            assert!(indexes.iter().all(|&index| index < preloaded_count));
        }
    }
}
