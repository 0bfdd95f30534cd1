//! A timeline of triggers and faults, followed by a healthy period and the checkers.

mod batches;
mod cap_changes;
mod episodes;
mod equal_bytes;
mod generator;
mod phases;
mod replacements;
mod short_keys;

use std::panic::{AssertUnwindSafe, catch_unwind};

use quorate_types::{Answer, ExecutorSet, OutcomeStatus, RefusalReason};

use crate::checkers::{CLOCK_ERROR_US, Guarantee, Violation, check_history};
use crate::{CapSettings, Fault, History, MS, SECOND, Settings, Trigger, World};

/// Intent numbers from here on belong to the healthy period.
const PROBE_INTENT_NUMBER: u64 = 1 << 32;

#[derive(Clone, Debug)]
pub enum Step {
    Fire(Trigger),
    TakeSnapshot,
    /// See [`World::apply_document`].
    SignDocument {
        targets: ExecutorSet,
        is_outdated: bool,
    },
    /// See [`World::apply_cap`].
    ChangeCap {
        targets: ExecutorSet,
        cap: CapSettings,
    },
    /// Applies the fault with this index in [`Scenario::faults`].
    Apply(usize),
    Undo(usize),
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub settings: Settings,
    /// Whether the timeline starts after the first recovery, or with the processes.
    pub awaits_readiness: bool,
    /// The cap of a second document, which is in force before the timeline starts.
    pub applied_cap: Option<CapSettings>,
    pub faults: Vec<Fault>,
    /// Steps and their times from the start of the timeline, in any order.
    pub steps: Vec<(u64, Step)>,
}

#[derive(Clone, Debug)]
pub struct RunReport {
    pub violations: Vec<Violation>,
    pub history: History,
    pub simulated_us: u64,
}

/// Generates the scenario of `seed` and runs it.
pub fn run_seed(seed: u64) -> RunReport {
    Scenario::generate(seed).run()
}

impl Scenario {
    pub fn new(settings: Settings) -> Self {
        Self { settings, awaits_readiness: true, applied_cap: None, faults: Vec::new(), steps: Vec::new() }
    }

    pub fn add_fault(&mut self, start_us: u64, duration_us: u64, fault: Fault) {
        self.steps.push((start_us, Step::Apply(self.faults.len())));
        self.steps.push((start_us + duration_us, Step::Undo(self.faults.len())));
        self.faults.push(fault);
    }

    pub fn add_trigger(&mut self, time_us: u64, trigger: Trigger) {
        self.steps.push((time_us, Step::Fire(trigger)));
    }

    pub fn run(&self) -> RunReport {
        let mut world = World::new(self.settings.clone());
        let failure = match catch_unwind(AssertUnwindSafe(|| self.run_periods(&mut world))) {
            Ok(result) => result.err().map(|description| Violation { guarantee: Guarantee::Liveness, description }),
            Err(payload) => {
                let text = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
                Some(Violation { guarantee: Guarantee::NoPanic, description: text.unwrap_or_default().to_owned() })
            }
        };
        let violations = check_history(world.get_history()).into_iter().chain(failure).collect();
        RunReport { violations, history: world.get_history().clone(), simulated_us: world.get_time_us() }
    }

    fn run_periods(&self, world: &mut World) -> Result<(), String> {
        if self.awaits_readiness {
            world.await_quiescence()?;
        }
        let document_timeout_us = 30 * SECOND + 3 * world.get_history().ledger.get_max_settlement_us();
        if let Some(cap) = self.applied_cap {
            world.apply_cap(ExecutorSet::EMPTY, cap);
            world.settle_documents(document_timeout_us)?;
        }
        let mut steps: Vec<&(u64, Step)> = self.steps.iter().collect();
        steps.sort_by_key(|step| step.0);
        let (start_us, mut fault_ids) = (world.get_time_us(), vec![None; self.faults.len()]);
        for (time_us, step) in &steps {
            world.run_until(start_us + time_us);
            match *step {
                Step::Fire(trigger) => _ = world.fire_trigger(&trigger),
                Step::TakeSnapshot => _ = world.take_snapshot(),
                Step::SignDocument { targets, is_outdated } => _ = world.apply_document(targets, is_outdated),
                Step::ChangeCap { targets, cap } => _ = world.apply_cap(targets, cap),
                Step::Apply(index) => fault_ids[index] = Some(world.apply_fault(self.faults[index])),
                Step::Undo(index) => fault_ids[index].into_iter().for_each(|id| world.undo_fault(id)),
            }
        }
        world.settle_documents(document_timeout_us)?;
        world.await_quiescence()?;
        self.probe_cluster(world)?;
        if let Some((time_us, machine)) = world.first_loss_report {
            return Err(format!("machine={machine} has reported the loss of every member's disk at time_us={time_us}"));
        }
        world.drain_cap()?;
        world.probe_later_period()?;
        world.sample_exports();
        Ok(())
    }

    /// Asks one executor for each old intent, by a query or a re-pin, and expects a new intent to land.
    fn probe_cluster(&self, world: &mut World) -> Result<(), String> {
        let (topology, slot_us) = (&self.settings.topology, self.settings.slot_us);
        for (index, (_, step)) in self.steps.iter().enumerate() {
            if let Step::Fire(trigger) = *step {
                let executors = Some(ExecutorSet::from_index(index % topology.get_executor_count()));
                world.fire_trigger(&Trigger { is_query: index % 2 == 0, executors, is_abandoned: false, ..trigger });
            }
        }
        world.environment.history.ledger.is_unreliable = false;
        // A short period ends the wait of an unverifiable cap, and the probe must then land.
        _ = world.wait_until(5 * SECOND, |world| !world.is_cap_unverifiable());
        // Every feed must be current, and slots that arrived with a wrong price too old to be pinned.
        let max_round_trip_us = self.settings.create_cluster(0).max_round_trip_us;
        let get_newest_slot = |world: &World| world.get_history().ledger.get_newest_slot(world.get_time_us());
        let last_slot =
            get_newest_slot(world) + if world.get_history().corrupt_feed_executors.is_empty() { 1 } else { 4 };
        while get_newest_slot(world) < last_slot {
            world.run_for(slot_us);
        }
        world.run_for(max_round_trip_us + 20 * MS);
        let trigger = Trigger { window_ms: 1000, ..Trigger::new(PROBE_INTENT_NUMBER, 0) };
        let is_blocked = world.is_cap_unverifiable();
        let call = world.fire_trigger(&trigger);
        world.await_quiescence()?;
        if !world.wait_until(15 * SECOND, |world| world.find_missing_outcome().is_none()) {
            return Err(format!("a store stays incomplete: {:?}", world.find_missing_outcome()));
        }
        if !world.wait_until(15 * SECOND, |world| world.find_executors_with_gap().is_empty()) {
            return Err(format!("executors={:?} keep a gap", world.find_executors_with_gap()));
        }
        if !world.wait_until(15 * SECOND, |world| world.count_damaged_outcomes() == 0) {
            return Err(format!("damaged_count={} records stay unrepaired", world.count_damaged_outcomes()));
        }
        if world.get_history().slewed_us.iter().any(|&slewed_us| slewed_us > 0) {
            // The longest slew takes 720 ms, and its last heartbeats a one-way delay more.
            world.run_for(SECOND);
        }
        let lag_us = world.find_max_clock_lag_us();
        if lag_us > CLOCK_ERROR_US.cast_signed() && world.get_history().skewed.len() <= 1 {
            return Err(format!("cluster time is behind by lag_us={lag_us} in the healthy period"));
        }
        let slack_us = slot_us * (self.settings.lifetime_slots.min(4) - 1);
        let needed_us = max_round_trip_us + 4 * self.settings.sync_us.end() + 40 * MS;
        match world.get_result(call) {
            Some(Answer::Final { outcome, .. }) if outcome.get_signature().is_some() || slack_us < 2 * needed_us => {
                Ok(())
            }
            // Every executor has rejected the request, and the client has resent it past its window.
            Some(Answer::Final { outcome, .. })
                if is_blocked
                    && outcome.status == (OutcomeStatus::Refused { reason: RefusalReason::WindowPassed })
                    && world.get_history().intents[&call.key].votes.is_empty() =>
            {
                Ok(())
            }
            answer => Err(format!("a trigger in the healthy period got answer={answer:?}")),
        }
    }
}

impl World {
    /// Runs until every executor is ready, every call is answered, and every intent has an outcome. Meanwhile an
    /// operator restarts and resumes the executors.
    pub fn await_quiescence(&mut self) -> Result<(), String> {
        let end_us = self.get_time_us() + 15 * SECOND + 3 * self.get_history().ledger.get_max_settlement_us();
        let is_quiescent = |world: &Self| {
            world.get_open_call_count() == 0
                && world.is_ready()
                && world.get_unfinished_count() == 0
                && world.find_stopped_executors().is_empty()
        };
        while !self.wait_until(SECOND, is_quiescent) {
            self.restart_exited_executors();
            self.set_stopped(self.find_stopped_executors(), false);
            if self.get_time_us() > end_us {
                return Err(format!(
                    "no quiescence: active={:?}, unfinished_count={}, open_call_count={}",
                    self.find_active_executors(),
                    self.get_unfinished_count(),
                    self.get_open_call_count()
                ));
            }
        }
        Ok(())
    }
}
