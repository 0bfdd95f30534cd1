//! The caps per period. A vote reserves its transaction's charge, and the outcome replaces that by what was spent.
//!
//! An executor votes only while the spent and the reserved amounts stay within every cap. A landing needs a quorum of
//! votes, so with `n` executors and a quorum of `q`, at most `n / q` times a cap lands in a period.
//!
//! The log holds each charge with its vote, and each counter's value before the outcome that raised it.
//! `journal/spending-limits.md` has the alternatives.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Budget, Cap, IntentKey, Outcome, PeriodCaps, RequestSummary, Resource};

/// What has landed in the period that contains `updated_s`. Each value of one executor is greater than its earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Counter {
    /// Unix time of the last change.
    pub updated_s: u64,
    pub spent: u64,
}

pub type Counters = BTreeMap<Budget, Counter>;

/// One executor's count against a cap in the present period.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CapUsage {
    pub cap: Cap,
    pub spent: u64,
    /// The charges of the votes whose intents have no outcome yet.
    pub reserved: u64,
    pub period_end_s: u64,
}

/// All shards of an executor share it. They call it only for an intent that has a charge.
#[derive(Default)]
pub struct SpendingMeter(Mutex<State>);

#[derive(Default)]
struct State {
    settings: PeriodCaps,
    /// The last Unix time on which a quorum's clocks agreed, so that one wrong clock cannot end a period.
    now_s: u64,
    counters: Counters,
    /// At most one version of an intent lands, so it reserves the largest of their amounts.
    reservations: BTreeMap<IntentKey, BTreeMap<Budget, u64>>,
    /// The sums over `reservations`.
    reserved: BTreeMap<Budget, u128>,
}

/// Returns what `request` counts against the budgets of the cluster and of its token.
fn iter_amounts(request: &RequestSummary) -> impl Iterator<Item = (Budget, u64)> {
    let tokens = [None].into_iter().chain(request.token.map(Some));
    tokens.flat_map(|token| request.charge.iter().map(move |&(resource, amount)| (Budget { token, resource }, amount)))
}

impl SpendingMeter {
    /// Continues from the `counters` of the log.
    pub fn new(counters: Counters) -> Self {
        let now_s = counters.values().map(|counter| counter.updated_s).max().unwrap_or(0);
        Self(Mutex::new(State { now_s, counters, ..State::default() }))
    }

    /// Replaces the caps. The counters and the reservations continue.
    pub fn set_caps(&self, settings: PeriodCaps) {
        self.0.lock().settings = settings;
    }

    /// `now_s` is Unix time on the cluster's clock, if a quorum's clocks bound it.
    pub fn set_time(&self, now_s: Option<u64>) {
        if let Some(now_s) = now_s {
            self.0.lock().now_s = now_s;
        }
    }

    /// Fails with the values of the cap that `request` would exceed.
    pub fn check_charge(&self, key: IntentKey, request: &RequestSummary) -> Result<(), String> {
        self.0.lock().check_charge(key, request)
    }

    /// Reserves the charge of `request` in all of its budgets, or in none if it would exceed a cap.
    pub fn reserve_charge(&self, key: IntentKey, request: &RequestSummary) -> Result<(), String> {
        let mut state = self.0.lock();
        state.check_charge(key, request)?;
        state.reserve_charge(key, request);
        Ok(())
    }

    /// Reserves the charge of a request in the log, whatever the caps are now.
    pub fn restore_charge(&self, key: IntentKey, request: &RequestSummary) {
        self.0.lock().reserve_charge(key, request);
    }

    pub fn has_reservation(&self, key: IntentKey) -> bool {
        self.0.lock().reservations.contains_key(&key)
    }

    /// Counts the reservation of an intent that leaves without an outcome as spent, because it may have landed. Returns
    /// the counters that have changed.
    pub fn spend_reservation(&self, key: IntentKey) -> Counters {
        let mut state = self.0.lock();
        let amounts = state.release_reservation(key);
        amounts.into_iter().map(|(budget, amount)| (budget, state.add_spending(budget, amount))).collect()
    }

    /// Replaces the intent's reservation by what `outcome` has spent, if one of `requests` landed. Returns the counters
    /// that have changed, which the log must get before the outcome.
    pub fn count_outcome(&self, outcome: &Outcome, requests: &[RequestSummary]) -> Counters {
        let mut state = self.0.lock();
        state.release_reservation(outcome.key);
        let landed = requests.iter().filter(|request| request.has_landed(outcome));
        let mut changed = Counters::new();
        for (budget, amount) in landed.flat_map(iter_amounts) {
            // A transaction that fails pays only its fee.
            let is_spent = budget.resource == Resource::Fee || outcome.details.execution.error.is_none();
            if is_spent && amount > 0 {
                changed.entry(budget).or_insert_with(|| state.add_spending(budget, amount));
            }
        }
        changed
    }

    pub fn get_counters(&self) -> Counters {
        self.0.lock().counters.clone()
    }

    /// Raises each counter to a peer's count of the same landings.
    pub fn merge_counters(&self, counters: &Counters) {
        let mut state = self.0.lock();
        for (&budget, other) in counters {
            let own = state.counters.get(&budget).copied().unwrap_or_default();
            let updated_s = own.updated_s.max(other.updated_s);
            let spent = state.get_spent(&own, updated_s).max(state.get_spent(other, updated_s));
            state.counters.insert(budget, Counter { updated_s, spent });
        }
    }

    pub fn list_usage(&self) -> Vec<CapUsage> {
        let state = self.0.lock();
        state.settings.caps.iter().map(|cap| state.get_usage(cap)).collect()
    }
}

impl State {
    fn get_period_start_s(&self, time_s: u64) -> u64 {
        time_s - time_s % self.settings.period_s
    }

    /// Returns the value of `counter` at `time_s`. A clock that steps back does not open a period again.
    fn get_spent(&self, counter: &Counter, time_s: u64) -> u64 {
        if counter.updated_s >= self.get_period_start_s(time_s) { counter.spent } else { 0 }
    }

    /// Returns the amounts that are spent and reserved now.
    fn get_amounts(&self, budget: Budget) -> (u64, u64) {
        let spent = self.counters.get(&budget).map_or(0, |counter| self.get_spent(counter, self.now_s));
        let reserved = self.reserved.get(&budget).map_or(0, |&sum| sum.try_into().unwrap_or(u64::MAX));
        (spent, reserved)
    }

    fn get_usage(&self, cap: &Cap) -> CapUsage {
        let (spent, reserved) = self.get_amounts(cap.budget);
        let period_end_s = self.get_period_start_s(self.now_s).saturating_add(self.settings.period_s);
        CapUsage { cap: cap.clone(), spent, reserved, period_end_s }
    }

    fn check_charge(&self, key: IntentKey, request: &RequestSummary) -> Result<(), String> {
        for (budget, amount) in iter_amounts(request) {
            let Some(cap) = self.settings.caps.iter().find(|cap| cap.budget == budget) else { continue };
            let own_amount = self.reservations.get(&key).and_then(|amounts| amounts.get(&budget)).unwrap_or(&0);
            let (spent, reserved) = self.get_amounts(budget);
            if amount.saturating_sub(*own_amount) > cap.maximum.saturating_sub(spent).saturating_sub(reserved) {
                let (Cap { name, maximum, .. }, period_end_s) = (cap, self.get_usage(cap).period_end_s);
                return Err(format!(
                    "amount={amount}, spent={spent} and reserved={reserved} exceed {name}={maximum}; \
                     the period ends at Unix time {period_end_s}"
                ));
            }
        }
        Ok(())
    }

    fn reserve_charge(&mut self, key: IntentKey, request: &RequestSummary) {
        for (budget, amount) in iter_amounts(request) {
            let own_amount = self.reservations.entry(key).or_default().entry(budget).or_default();
            let increase = amount.saturating_sub(*own_amount);
            *own_amount += increase;
            *self.reserved.entry(budget).or_default() += u128::from(increase);
        }
    }

    /// Returns the amounts that were reserved.
    fn release_reservation(&mut self, key: IntentKey) -> BTreeMap<Budget, u64> {
        let amounts = self.reservations.remove(&key).unwrap_or_default();
        for (&budget, &amount) in &amounts {
            *self.reserved.entry(budget).or_default() -= u128::from(amount);
        }
        amounts
    }

    fn add_spending(&mut self, budget: Budget, amount: u64) -> Counter {
        let (spent, _) = self.get_amounts(budget);
        let counter = self.counters.entry(budget).or_default();
        *counter = Counter { updated_s: counter.updated_s.max(self.now_s), spent: spent.saturating_add(amount) };
        *counter
    }
}
