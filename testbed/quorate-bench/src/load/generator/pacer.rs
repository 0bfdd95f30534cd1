//! Fires one thread's share of the schedule.

use std::collections::{BTreeMap, VecDeque};
use std::iter::Peekable;
use std::sync::Arc;

use quorate_client::Intent;
use quorate_simulated_ledger::market::Market;
use quorate_types::{Priority, Slot};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::Run;
use super::bot::Bot;
use super::bot_thread::PreciseTimer;
use crate::load::clock::Clock;
use crate::load::history::{Attempt, Header, Purpose, RequestContent};
use crate::load::schedule::{Schedule, SlotGrid, Trigger, compute_stream_count, draw_preloaded_triggers, find_rate};
use crate::load::workload::ActionKind;

/// A pacer that is behind its schedule lets the bots send and receive after this many calls.
const MAX_PASS_CALL_COUNT: usize = 512;
/// About 80 MB, and 10 s of one thread's triggers in a flood.
const MAX_BACKLOG_LENGTH: usize = 1 << 20;

/// How a call chooses its pinned slot.
#[derive(Clone, Copy)]
enum PinRule {
    /// The SDK's default, less this many slots.
    BehindDefault(Slot),
    /// The SDK's default, but at least this slot.
    AtLeast(Slot),
    Exactly(Slot),
}

/// A call whose time has not come.
#[derive(Clone, Copy)]
struct PlannedCall {
    attempt: Attempt,
    pin_rule: PinRule,
    /// The executor that the call must not try first.
    avoided_executor: Option<usize>,
}

pub(super) struct Pacer {
    header: Arc<Header>,
    market: Arc<Market>,
    clock: Clock,
    /// By region index: the bots on this thread, or all if it has none of them.
    bots: Vec<Vec<Arc<Bot>>>,
    /// The triggers that are due and have not been fired, in the order of their times.
    backlog: VecDeque<Trigger>,
    /// Retries, re-pins, redundant triggers and preloaded ids, by time, intent number and purpose.
    planned: BTreeMap<(i64, u64, Purpose), PlannedCall>,
    /// The buffer of the next call's id.
    intent_id: String,
    random: SmallRng,
    thread_index: usize,
    thread_count: usize,
}

impl Pacer {
    pub fn new(run: &Run, thread_index: usize) -> Self {
        let select_bots = |bots: &Vec<Arc<Bot>>| {
            let own_bots: Vec<_> = bots.iter().filter(|bot| bot.thread_index == thread_index).cloned().collect();
            if own_bots.is_empty() { bots.clone() } else { own_bots }
        };
        Self {
            header: run.header.clone(),
            market: run.market.clone(),
            clock: run.generator.clock,
            bots: run.generator.bots.iter().map(select_bots).collect(),
            backlog: VecDeque::new(),
            planned: BTreeMap::new(),
            intent_id: String::new(),
            random: SmallRng::seed_from_u64(run.header.workload.seed.wrapping_add(thread_index as u64)),
            thread_index,
            thread_count: run.generator.threads.len(),
        }
    }

    pub async fn fire_schedule(mut self, grid: SlotGrid, timer: Arc<PreciseTimer>) {
        let workload = &self.header.clone().workload;
        if self.thread_index == 0 && self.header.part.has_intent(0) {
            for trigger in draw_preloaded_triggers(workload, grid) {
                self.plan_call(self.create_call(&trigger, Purpose::Preloaded, 0));
            }
        }
        // The streams that do not divide evenly among the threads are drawn by all, so that each gets an equal share.
        let (stream_count, thread_count) = (compute_stream_count(workload, grid.slot_us), self.thread_count);
        let (thread_index, first_shared_index) = (self.thread_index, stream_count - stream_count % thread_count);
        let part = self.header.part;
        let create_stream = |index: usize| {
            let is_own = move |trigger: &Trigger| {
                (index < first_shared_index || trigger.intent_number as usize % thread_count == thread_index)
                    && part.has_intent(trigger.intent_number)
            };
            Schedule::new(workload, grid, index).filter(is_own).peekable()
        };
        let indexes = (thread_index..first_shared_index).step_by(thread_count).chain(first_shared_index..stream_count);
        let mut streams: Vec<_> = indexes.map(create_stream).collect();
        while let Some(due_at_us) = self.fire_due_calls(&mut streams) {
            timer.set_rate(find_rate(workload, grid, due_at_us - self.header.origin_us).0);
            timer.sleep_until(self.clock.to_instant(due_at_us)).await;
        }
        timer.set_rate(0.0);
    }

    /// Returns the time of the next call, or `None` at the end of the schedule.
    fn fire_due_calls(&mut self, streams: &mut [Peekable<impl Iterator<Item = Trigger>>]) -> Option<i64> {
        let now_us = self.clock.get_time_us();
        let next_trigger_us = self.take_due_triggers(streams, now_us);
        let mut call_count = 0;
        loop {
            let trigger_us = self.backlog.front().map(|trigger| self.header.origin_us + trigger.time_us);
            let planned_us = self.planned.first_key_value().map(|((time_us, ..), _)| *time_us);
            let due_at_us = trigger_us.into_iter().chain(planned_us).min();
            if due_at_us.is_none_or(|time_us| time_us > now_us) || call_count == MAX_PASS_CALL_COUNT {
                return due_at_us.into_iter().chain(next_trigger_us).min();
            }
            call_count += 1;
            if let Some(trigger) = self.backlog.pop_front_if(|_| trigger_us == due_at_us) {
                self.fire_trigger(&trigger);
            } else if let Some((_, call)) = self.planned.pop_first() {
                self.fire_call(call);
            }
        }
    }

    /// Fires the due triggers with a high priority, which a bot's own backlog must not delay, and adds the others to
    /// `backlog`. Returns the time of the next trigger in `streams`.
    fn take_due_triggers(
        &mut self,
        streams: &mut [Peekable<impl Iterator<Item = Trigger>>],
        now_us: i64,
    ) -> Option<i64> {
        let mut call_count = 0;
        loop {
            let times_us = streams.iter_mut().filter_map(|stream| Some((stream.peek()?.time_us, stream)));
            let (time_us, stream) = times_us.min_by_key(|(time_us, _)| *time_us)?;
            let due_at_us = self.header.origin_us + time_us;
            if due_at_us > now_us || call_count == MAX_PASS_CALL_COUNT || self.backlog.len() == MAX_BACKLOG_LENGTH {
                return Some(due_at_us);
            }
            match stream.next()? {
                trigger if trigger.priority == Priority::High => {
                    call_count += 1;
                    self.fire_trigger(&trigger);
                }
                trigger => self.backlog.push_back(trigger),
            }
        }
    }

    fn create_call(&self, trigger: &Trigger, purpose: Purpose, delay_us: i64) -> PlannedCall {
        let scheduled_at_us = self.header.origin_us + trigger.time_us + delay_us;
        let has_tip = self.header.workload.load.has_caps && trigger.kind == ActionKind::Instructions;
        let attempt = Attempt {
            content: RequestContent {
                kind: trigger.kind,
                account_index: trigger.account_index,
                pinned_slot: 0,
                has_tip,
            },
            priority: trigger.priority,
            deadline_ms: (scheduled_at_us / 1000) as u64 + u64::from(self.header.workload.load.window_ms),
            ..Attempt::new(purpose, trigger.intent_number, trigger.region_index, scheduled_at_us)
        };
        PlannedCall { attempt, pin_rule: PinRule::BehindDefault(0), avoided_executor: None }
    }

    fn plan_call(&mut self, call: PlannedCall) {
        self.planned.insert((call.attempt.scheduled_at_us, call.attempt.intent_number, call.attempt.purpose), call);
    }

    fn fire_trigger(&mut self, trigger: &Trigger) {
        let first = self.create_call(trigger, Purpose::Trigger, 0);
        let fired = self.fire_call(first);
        if let Some(redundant) = trigger.redundant {
            let mut call = self.create_call(trigger, Purpose::Redundant, redundant.delay_us);
            let skew_slots = Slot::from(redundant.is_skewed);
            call.attempt.region_index = redundant.region_index;
            // The first bot's pin is unknown if another generator runs its region.
            call.pin_rule = match fired {
                Some((pinned_slot, _)) => PinRule::Exactly(pinned_slot.saturating_sub(skew_slots)),
                None => PinRule::BehindDefault(skew_slots),
            };
            self.plan_call(call);
        }
        let Some((pinned_slot, executor_index)) = fired else { return };
        if let Some(delay_us) = trigger.retry_delay_us {
            let attempt = self.create_call(trigger, Purpose::Retry, delay_us).attempt;
            let attempt = Attempt { deadline_ms: first.attempt.deadline_ms, ..attempt };
            self.plan_call(PlannedCall {
                attempt,
                pin_rule: PinRule::Exactly(pinned_slot),
                avoided_executor: executor_index,
            });
        }
        if let Some(delay_us) = trigger.repin_delay_us {
            let call = self.create_call(trigger, Purpose::Repin, delay_us);
            self.plan_call(PlannedCall { pin_rule: PinRule::AtLeast(pinned_slot + 1), ..call });
        }
    }

    /// Returns the pinned slot and the first executor, or `None` if another generator runs the call's region.
    fn fire_call(
        &mut self,
        PlannedCall { mut attempt, pin_rule, avoided_executor }: PlannedCall,
    ) -> Option<(Slot, Option<usize>)> {
        let bot = self.bots[usize::from(attempt.region_index)].choose(&mut self.random)?;
        attempt.content.pinned_slot = match pin_rule {
            PinRule::BehindDefault(slot_count) => bot.get_pin_slot().saturating_sub(slot_count),
            PinRule::AtLeast(slot) => bot.get_pin_slot().max(slot),
            PinRule::Exactly(slot) => slot,
        };
        let executor_count = self.header.workload.topology.get_executor_count();
        let first_executor =
            avoided_executor.map(|index| (index + self.random.random_range(1..executor_count)) % executor_count);
        let intent = create_intent(&self.header, &self.market, &attempt, std::mem::take(&mut self.intent_id));
        let executor_index = bot.fire_request(attempt, &intent, first_executor);
        self.intent_id = intent.intent_id;
        Some((attempt.content.pinned_slot, executor_index))
    }
}

/// `intent_id` is a buffer to reuse.
pub(super) fn create_intent(header: &Header, market: &Market, attempt: &Attempt, mut intent_id: String) -> Intent {
    header.write_intent_id(attempt, &mut intent_id);
    let window_ms = header.workload.load.window_ms;
    let action = attempt.content.to_action(market);
    Intent {
        triggered_at_ms: Some(attempt.deadline_ms - u64::from(window_ms)),
        window_ms,
        pinned_slot: Some(attempt.content.pinned_slot),
        priority: Some(attempt.priority).filter(|&priority| priority != Priority::Normal),
        ..Intent::new(intent_id, action)
    }
}
