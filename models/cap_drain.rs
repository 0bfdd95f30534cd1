//! Randomized, timed driver for the liveness of the rule in `cap_floors.rs`. `journal/cap-rebase.md` has the policies.
//!
//! Each run starts when the faults have healed, with dead or fragmented units in one cap. Small intents keep arriving. A large one
//! takes exactly what they leave of the cap, and must be final within `deadline_s` of the final block in which the earlier claims
//! expire. Pages are delayed and lost, and each executor verifies late. A claim reaches all executors in one step.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

use explorer::{draw_number, read_argument};

#[expect(dead_code, reason = "the driver has its own loop")]
mod explorer;

const EXECUTOR_COUNT: usize = 5;
const QUORUM_SIZE: usize = 3;
const MAXIMUM: usize = 20_000;
const MAX_RANGE_COUNT: usize = 256;
const TICKS_PER_SECOND: usize = 10;
const TICKS_PER_SLOT: usize = 4;
const WINDOW_TICKS: usize = 3;
const MAX_ACCEPTED_COUNT: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Policy {
    /// Version 8.
    NoRebase,
    /// A base needs every unit to have expired.
    Idle,
    /// A base is accepted when the floor happens to fit.
    NoDrain,
    /// No claim is issued while a base is needed.
    Pause,
    /// Claims take units below the drain unit whenever the higher ones do not suffice.
    AlwaysFallBack,
    NeverFallBack,
    Drain,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Base {
    slot: usize,
    amount: usize,
}

#[derive(Clone, Default)]
struct Page {
    base: Base,
    floor: usize,
    accepted: BTreeSet<Base>,
    needs_base: bool,
}

#[derive(Clone, Default)]
struct Executor {
    /// The slot by which each spent unit is settled, and zero for the others.
    spent_slots: Vec<usize>,
    is_reserved: Vec<bool>,
    /// Its claims avoid each unit until this tick, because a peer may have it reserved.
    avoided_ticks: Vec<usize>,
    own: Page,
    peer_pages: [Page; EXECUTOR_COUNT],
    lag_ticks: usize,
    sum: Base,
    next_proposal_tick: usize,
    next_unit: usize,
    /// The values of the last refresh.
    has_surplus: bool,
    drain_unit: usize,
    recent_count: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Small,
    Large,
    /// A redundant bot's second claim for an intent.
    Losing,
}

#[derive(Clone, Copy)]
struct Demand {
    rank: usize,
    amount: usize,
    tick: usize,
}

struct Claim {
    units: Vec<usize>,
    holders: Vec<usize>,
    expiry_slot: usize,
    /// The slot of its intent's landing or refusal, once its window has ended or it has a grant.
    settled_slot: Option<usize>,
    last_tick: usize,
    kind: Kind,
    has_landed: bool,
}

#[derive(Clone, Copy)]
struct Settings {
    policy: Policy,
    lifetime_slots: usize,
    finality_slots: usize,
    deadline_ticks: usize,
    /// Whether a landing's units are settled at its slot, and not only at their expiry.
    has_landing_slots: bool,
    /// Whether the cap is healthy and a burst of small intents fills it, without a large one.
    is_burst: bool,
}

impl Settings {
    /// Returns the tick at which the earlier claims have expired in a final block.
    fn get_expired_tick(&self) -> usize {
        (self.lifetime_slots + self.finality_slots) * TICKS_PER_SLOT
    }
}

struct Run {
    settings: Settings,
    seed: usize,
    draw_count: usize,
    tick: usize,
    executors: Vec<Executor>,
    claims: Vec<Claim>,
    pages: Vec<(usize, usize, usize, Page)>,
    /// The slot and the amount of each landing.
    landings: Vec<(usize, usize)>,
    result: RunResult,
}

#[derive(Default)]
struct RunResult {
    /// The tick at which the large intent's block is final.
    final_tick: Option<usize>,
    small_count: usize,
    refused_count: usize,
    max_refusal_ticks: usize,
    /// The first refusal since the last grant of a small intent.
    refusal_tick: Option<usize>,
}

fn list_ranges(units: Range<usize>, is_member: impl Fn(usize) -> bool) -> Vec<Range<usize>> {
    let mut ranges: Vec<Range<usize>> = Vec::new();
    for unit in units.filter(|&unit| is_member(unit)) {
        match ranges.last_mut() {
            Some(last) if last.end == unit => last.end += 1,
            _ => ranges.push(unit..unit + 1),
        }
    }
    ranges
}

impl Executor {
    fn is_free(&self, unit: usize) -> bool {
        unit >= self.own.floor && self.spent_slots[unit] == 0 && !self.is_reserved[unit]
    }

    fn is_recent(&self, unit: usize, slot: usize) -> bool {
        self.is_reserved[unit] || self.spent_slots[unit] > slot
    }

    fn is_draining(&self) -> bool {
        self.own.needs_base || self.peer_pages.iter().any(|page| page.needs_base)
    }

    fn refresh_need(&mut self) {
        let Base { slot, amount } = self.sum;
        let is_expired = |&unit: &usize| unit < self.own.floor || (1..=slot).contains(&self.spent_slots[unit]);
        self.has_surplus = (0..MAXIMUM).filter(is_expired).count() > amount;
        let range_count = list_ranges(self.own.floor..MAXIMUM, |unit| self.spent_slots[unit] > 0).len();
        self.own.needs_base = self.has_surplus || range_count > MAX_RANGE_COUNT / 4;
        self.recent_count = (0..MAXIMUM).filter(|&unit| self.is_recent(unit, slot)).count();
        // The sum cannot pass the drain unit, even if every free unit above it lands.
        let mut max_sum = amount + self.recent_count;
        self.drain_unit = MAXIMUM;
        while self.drain_unit > max_sum + usize::from(self.is_free(self.drain_unit - 1)) {
            self.drain_unit -= 1;
            max_sum += usize::from(self.is_free(self.drain_unit));
        }
    }

    fn try_accept_base(&mut self, base: Base, policy: Policy) -> bool {
        let checked_count = if policy == Policy::Idle { MAXIMUM } else { base.amount };
        let may_accept = (self.own.base.slot + 1..=self.sum.slot).contains(&base.slot)
            && !self.own.accepted.contains(&base)
            && !(0..checked_count).any(|unit| self.is_recent(unit, base.slot));
        if may_accept {
            self.own.floor = self.own.floor.max(base.amount);
            self.own.accepted.insert(base);
            if self.own.accepted.len() > MAX_ACCEPTED_COUNT {
                self.own.accepted.pop_first();
            }
        }
        may_accept
    }

    fn apply_base(&mut self, base: Base) {
        if base > self.own.base {
            (self.own.base, self.own.floor) = (base, self.own.floor.max(base.amount));
            self.own.accepted.retain(|other| other.slot > base.slot);
            self.spent_slots.iter_mut().filter(|slot| **slot <= base.slot).for_each(|slot| *slot = 0);
            self.refresh_need();
        }
    }

    fn advance_bases(&mut self, tick: usize, policy: Policy) {
        let proposed = BTreeSet::from_iter(self.peer_pages.iter().flat_map(|page| page.accepted.iter().copied()));
        let has_accepted = proposed.iter().filter(|&&base| self.try_accept_base(base, policy)).count() > 0;
        if has_accepted
            || self.is_draining() && tick >= self.next_proposal_tick && self.try_accept_base(self.sum, policy)
        {
            self.next_proposal_tick = tick + TICKS_PER_SECOND;
        }
        let iter_pages = || self.peer_pages.iter().chain([&self.own]);
        let is_committed =
            |base: &Base| iter_pages().filter(|page| page.accepted.contains(base)).count() >= QUORUM_SIZE;
        if let Some(base) = proposed.into_iter().rfind(is_committed) {
            self.apply_base(base);
        }
    }

    /// Continues the present run, or else starts one at the rank's offset in the largest free range, as the product does. A claim of
    /// most of the free units takes the highest, because a peer may be raising its floor.
    fn find_units(&self, Demand { rank, amount, tick }: Demand, min_unit: usize) -> Option<Vec<usize>> {
        let is_available = |unit| unit < MAXIMUM && self.is_free(unit) && self.avoided_ticks[unit] <= tick;
        let run = self.next_unit..self.next_unit + amount;
        if run.start >= min_unit && run.clone().all(is_available) && amount <= MAXIMUM / EXECUTOR_COUNT {
            return Some(run.collect());
        }
        let mut ranges = list_ranges(min_unit..MAXIMUM, is_available);
        ranges.sort_by_key(|range| Reverse(range.len()));
        ranges.truncate(MAX_RANGE_COUNT);
        let largest = ranges.first()?;
        if let part_count @ 2.. = (largest.len() / amount).min(EXECUTOR_COUNT + 1) {
            let start = largest.end - largest.len() / part_count * (part_count - (rank + 1) % part_count);
            return Some((start..start + amount).collect());
        }
        ranges.truncate(if largest.len() >= amount { 1 } else { MAX_RANGE_COUNT });
        ranges.sort_by_key(|range| range.start);
        Some(Vec::from_iter(ranges.into_iter().flatten().rev().take(amount))).filter(|units| units.len() == amount)
    }

    /// It takes avoided units if the others do not suffice.
    fn allocate_units(&mut self, demand: Demand, min_unit: usize) -> Option<Vec<usize>> {
        let units = self
            .find_units(demand, min_unit)
            .or_else(|| self.find_units(Demand { tick: usize::MAX, ..demand }, min_unit))?;
        self.next_unit = units.iter().max()? + 1;
        Some(units)
    }

    fn issue_claim(&mut self, demand: Demand, policy: Policy) -> Option<Vec<usize>> {
        let floor = self.peer_pages.iter().map(|page| page.floor).fold(self.own.floor, usize::max);
        if !self.is_draining() || matches!(policy, Policy::NoRebase | Policy::Idle | Policy::NoDrain) {
            return self.allocate_units(demand, floor);
        }
        if policy == Policy::Pause {
            return None;
        }
        self.allocate_units(demand, self.drain_unit.max(floor)).or_else(|| {
            let amount = demand.amount + if self.has_surplus { 0 } else { self.recent_count };
            let is_exhausting = 2 * amount >= (floor..MAXIMUM).filter(|&unit| self.is_free(unit)).count();
            let may_fall_back = policy == Policy::AlwaysFallBack || policy == Policy::Drain && is_exhausting;
            may_fall_back.then(|| self.allocate_units(demand, floor))?
        })
    }
}

impl Run {
    fn draw_number(&mut self, bound: usize) -> usize {
        self.draw_count += 1;
        draw_number(self.seed, self.draw_count, bound)
    }

    fn choose_value(&mut self, values: &[usize]) -> usize {
        values[self.draw_number(values.len())]
    }

    /// Fills each issuer's share to a random height with landings, and with losing claims that are dead or were released.
    fn create_executors(&mut self) {
        let has_restarted = !self.settings.is_burst && self.draw_number(3) > 0;
        let (dead_percent, hole_percent) = match has_restarted {
            true => (self.choose_value(&[1, 10, 45]), self.choose_value(&[0, 30])),
            false => (0, self.choose_value(&[10, 50])),
        };
        let (mut spent_slots, mut sum) = (vec![0; MAXIMUM], 0);
        let share_length = MAXIMUM / EXECUTOR_COUNT;
        for share_start in (0..MAXIMUM).step_by(share_length) {
            let used_count = self.choose_value(&[0, 10, 50, 90, 100, 100]) * share_length / 100;
            for claim in spent_slots[share_start..][..used_count].chunks_mut(4) {
                let percent = self.draw_number(100);
                if percent >= hole_percent {
                    claim.fill(1 + self.draw_number(self.settings.lifetime_slots));
                    sum += if percent < hole_percent + dead_percent { 0 } else { claim.len() };
                }
            }
        }
        self.landings.push((0, sum));
        for index in 0..QUORUM_SIZE + self.draw_number(EXECUTOR_COUNT - QUORUM_SIZE + 1) {
            let lag_ticks = self.choose_value(&[1, 1, 2, 4]);
            self.executors.push(Executor {
                spent_slots: spent_slots.clone(),
                is_reserved: vec![false; MAXIMUM],
                avoided_ticks: vec![0; MAXIMUM],
                lag_ticks,
                next_unit: index * share_length,
                ..Executor::default()
            });
        }
    }

    fn compute_sum(&self, slot: usize) -> usize {
        self.landings.iter().filter(|landing| landing.0 <= slot).map(|landing| landing.1).sum()
    }

    /// Returns whether a random executor has issued a claim, which needs a grant by `last_tick`.
    fn try_submit_claim(&mut self, amount: usize, kind: Kind, last_tick: usize) -> bool {
        let issuer = self.draw_number(self.executors.len());
        let demand = Demand { rank: issuer, amount, tick: self.tick };
        let Some(units) = self.executors[issuer].issue_claim(demand, self.settings.policy) else { return false };
        let expiry_slot = self.tick / TICKS_PER_SLOT + self.settings.lifetime_slots;
        let holders = Vec::new();
        self.claims.push(Claim { units, holders, expiry_slot, settled_slot: None, last_tick, kind, has_landed: false });
        self.advance_claim(self.claims.len() - 1);
        true
    }

    /// Each executor that lacks the claim tries to reserve it. With a grant it lands in the next slot.
    fn advance_claim(&mut self, claim_index: usize) {
        let (claim, next_slot) = (&mut self.claims[claim_index], self.tick / TICKS_PER_SLOT + 1);
        if claim.settled_slot.is_some() {
            return;
        }
        for (index, executor) in self.executors.iter_mut().enumerate() {
            if claim.units.iter().all(|&unit| executor.is_free(unit)) {
                claim.units.iter().for_each(|&unit| executor.is_reserved[unit] = true);
                claim.holders.push(index);
            }
        }
        claim.has_landed = claim.holders.len() >= QUORUM_SIZE && claim.kind != Kind::Losing;
        let has_ended = claim.has_landed || claim.kind == Kind::Losing || self.tick >= claim.last_tick;
        claim.settled_slot = has_ended.then_some(next_slot);
        for executor in &mut self.executors {
            claim.units.iter().for_each(|&unit| executor.avoided_ticks[unit] = self.tick + TICKS_PER_SECOND);
        }
        self.landings.extend(claim.has_landed.then_some((next_slot, claim.units.len())));
        match (claim.kind, claim.has_landed) {
            (Kind::Large, true) => {
                self.result.final_tick = Some((next_slot + self.settings.finality_slots) * TICKS_PER_SLOT)
            }
            (Kind::Small, true) => self.result.refusal_tick = None,
            (Kind::Small, false) if has_ended => self.count_refusal(),
            _ => {}
        }
    }

    /// An executor that has declined a claim issues another for its intent, and reuses the units that it has free.
    fn retry_claim(&mut self, claim_index: usize) {
        let (claim, tick) = (&mut self.claims[claim_index], self.tick);
        let rank = (0..self.executors.len()).find(|index| !claim.holders.contains(index));
        let Some(rank) = rank.filter(|_| claim.settled_slot.is_none()) else { return };
        let issuer = &mut self.executors[rank];
        let (mut units, declined): (Vec<_>, Vec<_>) = claim.units.iter().partition(|&&unit| issuer.is_free(unit));
        units.iter().for_each(|&unit: &usize| issuer.is_reserved[unit] = true);
        let added = issuer.issue_claim(Demand { rank, amount: declined.len(), tick }, self.settings.policy);
        for &index in claim.holders.iter().filter(|_| added.is_some()).chain([&rank]) {
            units.iter().for_each(|&unit| self.executors[index].is_reserved[unit] = false);
        }
        let Some(added) = added else { return };
        units.extend(added);
        let retry = Claim { units, holders: Vec::new(), ..*claim };
        (claim.units, claim.kind, claim.settled_slot) = (declined, Kind::Losing, Some(tick / TICKS_PER_SLOT + 1));
        self.claims.push(retry);
        self.advance_claim(self.claims.len() - 1);
    }

    fn count_refusal(&mut self) {
        let result = &mut self.result;
        result.refused_count += 1;
        result.max_refusal_ticks =
            result.max_refusal_ticks.max(self.tick - *result.refusal_tick.get_or_insert(self.tick));
    }

    fn advance_executor(&mut self, index: usize) {
        let (tick, policy) = (self.tick, self.settings.policy);
        let delay_ticks = self.executors[index].lag_ticks + self.settings.finality_slots * TICKS_PER_SLOT;
        let slot = tick.saturating_sub(delay_ticks) / TICKS_PER_SLOT;
        self.executors[index].sum = Base { slot, amount: self.compute_sum(slot) };
        let executor = &mut self.executors[index];
        // A landing's reservations stay undecided for one more slot.
        for claim in self.claims.iter_mut().filter(|claim| claim.holders.contains(&index)) {
            let Some(landing_slot) = claim.settled_slot.filter(|&settled_slot| settled_slot < slot) else { continue };
            let settled_slot = if self.settings.has_landing_slots { landing_slot } else { claim.expiry_slot };
            claim.holders.retain(|&holder| holder != index);
            for &unit in &claim.units {
                (executor.is_reserved[unit], executor.avoided_ticks[unit]) = (false, tick + TICKS_PER_SECOND);
                if claim.has_landed && settled_slot > executor.own.base.slot {
                    executor.spent_slots[unit] = settled_slot;
                }
            }
        }
        for (_, _, sender, page) in self.pages.extract_if(.., |entry| entry.0 <= tick && entry.1 == index) {
            executor.apply_base(page.base);
            executor.peer_pages[sender] = page;
        }
        let is_periodic = tick == 0 || (tick + 2 * index).is_multiple_of(TICKS_PER_SECOND);
        if is_periodic {
            executor.refresh_need();
        }
        if policy != Policy::NoRebase {
            executor.advance_bases(tick, policy);
        }
        let is_urgent = !executor.own.accepted.is_empty() || tick < executor.next_proposal_tick;
        for receiver in (0..self.executors.len()).filter(|&peer| peer != index && (is_periodic || is_urgent)) {
            let arrival_tick = tick + 1 + (index + receiver) % 2;
            if self.draw_number(10) > 0 {
                self.pages.push((arrival_tick, receiver, index, self.executors[index].own.clone()));
            }
        }
    }

    /// Returns the amounts of the small intents of each tick. All of them fit the cap.
    fn create_workload(&mut self, tick_count: usize) -> Vec<Vec<usize>> {
        let mut remainder = (MAXIMUM - self.compute_sum(0)) / if self.settings.is_burst { 1 } else { 2 };
        let rate_per_s = if self.settings.is_burst { remainder / 40 } else { self.choose_value(&[0, 1, 10, 100]) };
        let max_amount = if self.settings.is_burst { 20 } else { 3 };
        let create_amounts = |_| {
            let count = (rate_per_s + self.draw_number(TICKS_PER_SECOND)) / TICKS_PER_SECOND;
            let amounts = Vec::from_iter((0..count).map(|_| 1 + self.draw_number(max_amount)));
            let fits = |&amount: &usize| remainder.checked_sub(amount).map(|rest| remainder = rest).is_some();
            Vec::from_iter(amounts.into_iter().filter(fits))
        };
        (0..tick_count).map(create_amounts).collect()
    }

    fn run_to_deadline(mut self) -> RunResult {
        self.create_executors();
        let expired_tick = self.settings.get_expired_tick();
        let workload = self.create_workload(expired_tick + self.settings.deadline_ticks);
        let large_amount = MAXIMUM - self.compute_sum(0) - workload.iter().flatten().sum::<usize>();
        let (has_rivals, mut pending) = (self.draw_number(2) == 0, Vec::new());
        for (tick, amounts) in workload.into_iter().enumerate() {
            self.tick = tick;
            (0..self.executors.len()).for_each(|index| self.advance_executor(index));
            for index in 0..self.claims.len() {
                self.advance_claim(index);
                self.retry_claim(index);
            }
            self.claims.retain(|claim| claim.settled_slot.is_none() || !claim.holders.is_empty());
            self.result.small_count += amounts.len();
            pending.extend(amounts.into_iter().map(|amount| (amount, tick + WINDOW_TICKS)));
            for (amount, last_tick) in std::mem::take(&mut pending) {
                if self.try_submit_claim(amount, Kind::Small, last_tick) {
                    _ = has_rivals && self.try_submit_claim(amount, Kind::Losing, last_tick);
                } else if tick < last_tick {
                    pending.push((amount, last_tick));
                } else {
                    self.count_refusal();
                }
            }
            let is_due = !self.settings.is_burst && tick >= expired_tick && tick.is_multiple_of(TICKS_PER_SECOND / 2);
            // Two attempts do not fit together, so the bot waits for the refusal of the previous one.
            if is_due && self.result.final_tick.is_none() && self.claims.iter().all(|claim| claim.kind != Kind::Large) {
                self.try_submit_claim(large_amount, Kind::Large, tick + WINDOW_TICKS);
            }
            assert!(self.compute_sum(usize::MAX) <= MAXIMUM, "seed={} exceeds the cap at tick={tick}", self.seed);
        }
        self.result
    }
}

fn read_settings() -> Settings {
    let policy = match read_argument("policy", String::from("drain")).as_str() {
        "no_rebase" => Policy::NoRebase,
        "idle" => Policy::Idle,
        "no_drain" => Policy::NoDrain,
        "pause" => Policy::Pause,
        "always_fall_back" => Policy::AlwaysFallBack,
        "never_fall_back" => Policy::NeverFallBack,
        "drain" => Policy::Drain,
        other => panic!("invalid value: policy={other}"),
    };
    Settings {
        policy,
        lifetime_slots: read_argument("lifetime_slots", 8),
        finality_slots: read_argument("finality_slots", 2),
        deadline_ticks: read_argument("deadline_s", 10) * TICKS_PER_SECOND,
        has_landing_slots: read_argument("landing_slots", true),
        is_burst: read_argument("burst", false),
    }
}

fn main() {
    let (settings, seed_count, thread_count) =
        (read_settings(), read_argument("seeds", 100), read_argument("threads", 4));
    let first_seed = read_argument("first_seed", 0);
    let run_seed = |seed| {
        let (executors, claims, pages, landings, result) = Default::default();
        Run { settings, seed, draw_count: 0, tick: 0, executors, claims, pages, landings, result }.run_to_deadline()
    };
    let results: Vec<(usize, RunResult)> = std::thread::scope(|scope| {
        let run_seeds = |first| {
            Vec::from_iter(
                (first_seed + first..first_seed + seed_count).step_by(thread_count).map(|seed| (seed, run_seed(seed))),
            )
        };
        let threads = Vec::from_iter((0..thread_count).map(|first| scope.spawn(move || run_seeds(first))));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let get_latency = |result: &RunResult| {
        result
            .final_tick
            .map(|tick| tick - settings.get_expired_tick())
            .filter(|&ticks| ticks <= settings.deadline_ticks)
    };
    let is_miss = |result| if settings.is_burst { false } else { get_latency(result).is_none() };
    let missed_seeds = BTreeSet::from_iter(results.iter().filter(|entry| is_miss(&entry.1)).map(|entry| entry.0));
    let mut latencies = Vec::from_iter(results.iter().filter_map(|entry| get_latency(&entry.1)));
    latencies.sort_unstable();
    let to_seconds = |ticks: Option<&usize>| *ticks.unwrap_or(&0) as f64 / TICKS_PER_SECOND as f64;
    let sum_values =
        |get_value: fn(&RunResult) -> usize| results.iter().map(|entry| get_value(&entry.1)).sum::<usize>();
    println!(
        "{} misses={} of {seed_count} median_s={} max_s={} refused_small={} of {} runs_with_refusals={} max_refusal_s={} first_misses={:?}",
        if missed_seeds.is_empty() { "OK" } else { "VIOLATION" },
        missed_seeds.len(),
        to_seconds(latencies.get(latencies.len() / 2)),
        to_seconds(latencies.last()),
        sum_values(|result| result.refused_count),
        sum_values(|result| result.small_count),
        sum_values(|result| usize::from(result.refused_count > 0)),
        to_seconds(results.iter().map(|entry| &entry.1.max_refusal_ticks).max()),
        Vec::from_iter(missed_seeds.iter().take(5)),
    );
}
