//! The caps per period. A vote reserves its transaction's charge, and the outcome replaces that by what was spent.
//!
//! An executor votes only while the spent and the reserved amounts stay within every cap. A landing needs a quorum of
//! votes, so with `n` executors and a quorum of `q`, at most `n / q` times a cap lands in a period.
//!
//! The sender of a transaction announces its charge to the executors that have not voted for it. A peer that returns from a
//! silence gets those notices again, and [`reports`] supplies what an executor has missed nevertheless.
//!
//! The log holds each charge with its vote, and each counter's value before the outcome that raised it.
//! `journal/spending-limits.md` has the alternatives.

mod headroom;
mod logged;
mod periods;
mod presumed;
mod reports;
mod shared_counters;

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use quorate_types::{Budget, Cap, IntentKey, MAX_WINDOW_MS, Outcome, OutcomeStatus, PeriodCaps, Resource, Slot};
use quorate_wire::{Counter, Counters, LogRecord, RequestSummary, UnfinishedIntent};

pub use self::headroom::Headroom;
pub use self::logged::{LoggedSpending, split_counters};
use self::presumed::PresumedSpending;

/// Past this many counters, a mint without a cap gets none of its own. Every checkpoint writes all of them.
const MAX_COUNTER_COUNT: usize = 32_768;
/// The amounts of this many slots are kept apart for the reports.
const RECENT_SLOT_COUNT: usize = 64;

/// One executor's count against a cap in the present period.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CapUsage {
    pub cap: Cap,
    pub spent: u64,
    /// The part of `spent` for intents that left the retention without an outcome here, until all peers have reported.
    pub presumed: u64,
    /// The charges of the votes and the announced transactions whose intents have no outcome yet.
    pub reserved: u64,
    pub period_end_s: u64,
}

/// All shards of an executor share it. They call it only for an intent that has a charge.
#[derive(Default)]
pub struct SpendingMeter {
    state: Mutex<State>,
    /// Held from taking the queued records until they are appended.
    append_lock: Mutex<()>,
}

#[derive(Default)]
struct State {
    settings: PeriodCaps,
    capped_budgets: BTreeSet<Budget>,
    /// The last Unix time on which a quorum's clocks agreed, so that one wrong clock cannot end a period.
    now_s: u64,
    /// Whether they still agree. After a start, `now_s` is otherwise that of the last logged landing, or zero.
    is_time_known: bool,
    /// The first value of `now_s` after its last step.
    steady_from_s: Option<u64>,
    counters: Counters,
    /// The parts of `counters` that may have landed in an earlier period. No peer adopts them.
    unconfirmed: Counters,
    presumed: PresumedSpending,
    /// The `period_s` with which `counters` were summed. A log before version 5 does not name it.
    counted_period_s: Option<u64>,
    /// The longest earlier `period_s` whose sums may be in `unconfirmed`.
    carried_period_s: Option<u64>,
    /// See [`LoggedSpending::is_counted`].
    counted_keys: BTreeSet<IntentKey>,
    /// The times of the reservations in the log.
    reserved_times_s: BTreeMap<IntentKey, u64>,
    /// The charges of this executor's votes.
    reservations: BTreeMap<IntentKey, Reservation>,
    /// The charges that peers have announced for the intents without such a vote. They are not logged.
    announcements: BTreeMap<IntentKey, Reservation>,
    /// The sums over both that are not zero.
    reserved: BTreeMap<Budget, u128>,
    /// What the landings of the newest slots have added to `counters`.
    recent_amounts: BTreeMap<Slot, BTreeMap<Budget, u64>>,
    /// `counters` may include any landing through this slot, except those that were reserved at the adoption.
    adopted_slot: Slot,
    /// Every counted landing after this slot is in `recent_amounts`.
    min_report_slot: Slot,
    queued_records: Vec<LogRecord>,
}

struct Reservation {
    /// At most one version of an intent lands, so it reserves the largest of their amounts.
    amounts: BTreeMap<Budget, u64>,
    /// The oldest pin of those versions.
    pinned_slot: Slot,
    /// Unix time of the first reservation. The log holds it only near the start of a period, and else a lower bound.
    reserved_s: u64,
    /// Unix time at which the intent has left the retention.
    expired_s: Option<u64>,
    /// [`State::adopted_slot`] at each increase of `amounts`, and their values before it. An adoption through that slot
    /// has subtracted no more than these.
    earlier_amounts: Vec<(Slot, BTreeMap<Budget, u64>)>,
}

impl Reservation {
    /// Returns the most of a landing in `slot` that an adopted report can have left uncounted, if one includes that slot.
    fn find_withheld_amounts(mut self, slot: Slot, adopted_slot: Slot) -> Option<BTreeMap<Budget, u64>> {
        // A report that ends before the pin subtracts nothing, and a rival request can have landed by then.
        if slot < self.pinned_slot {
            return (slot <= adopted_slot).then(BTreeMap::new);
        }
        self.earlier_amounts.push((adopted_slot, self.amounts));
        self.earlier_amounts.into_iter().find(|entry| slot <= entry.0).map(|(_, amounts)| amounts)
    }
}

/// Returns what `request` counts against the budgets of the cluster and of its token.
fn iter_amounts(request: &RequestSummary) -> impl Iterator<Item = (Budget, u64)> {
    let tokens = [None].into_iter().chain(request.token.map(Some));
    tokens.flat_map(|token| request.charge.iter().map(move |&(resource, amount)| (Budget { token, resource }, amount)))
}

/// Returns what `outcome` has spent, if one of `requests` has landed.
fn compute_spent_amounts(outcome: &Outcome, requests: &[RequestSummary]) -> BTreeMap<Budget, u64> {
    let landed = requests.iter().filter(|request| request.has_landed(outcome));
    // A transaction that fails pays only its fee.
    let is_spent = |budget: &Budget| budget.resource == Resource::Fee || outcome.details.execution.error.is_none();
    landed.flat_map(iter_amounts).filter(|(budget, _)| is_spent(budget)).collect()
}

/// Returns the earliest Unix time of a landing with `deadline_ms`. Its outcome can be learned any time later.
fn compute_window_start_s(deadline_ms: u64) -> u64 {
    deadline_ms.saturating_sub(MAX_WINDOW_MS.into()) / 1000
}

impl SpendingMeter {
    pub fn new(logged: LoggedSpending) -> Self {
        let state = State {
            now_s: logged.counters.values().map(|counter| counter.updated_s).max().unwrap_or(0),
            counters: logged.counters,
            unconfirmed: logged.unconfirmed,
            presumed: logged.presumed,
            counted_period_s: logged.counted_period_s,
            carried_period_s: logged.carried_period_s,
            counted_keys: logged.counted_keys,
            reserved_times_s: logged.reserved_times_s,
            ..State::default()
        };
        Self { state: Mutex::new(state), append_lock: Mutex::default() }
    }

    /// Replaces the caps. The counters and the reservations continue.
    pub fn set_caps(&self, settings: PeriodCaps) {
        let mut state = self.state.lock();
        state.capped_budgets = settings.caps.iter().map(|cap| cap.budget).collect();
        settings.caps.iter().for_each(|cap| _ = state.open_counter(cap.budget));
        state.change_period(settings.period_s);
        state.settings = settings;
    }

    /// `now_s` is Unix time on the cluster's clock, if a quorum's clocks bound it.
    pub fn set_time(&self, now_s: Option<u64>) {
        let mut state = self.state.lock();
        now_s.into_iter().for_each(|now_s| state.record_time(now_s));
        (state.now_s, state.is_time_known) = (now_s.unwrap_or(state.now_s), now_s.is_some());
    }

    /// Fails with the values of the cap that `request` would exceed.
    pub fn check_charge(&self, key: IntentKey, request: &RequestSummary) -> Result<(), String> {
        self.state.lock().check_charge(key, request)
    }

    /// Reserves the charge of `request` in all of its budgets, or in none if it would exceed a cap.
    pub fn reserve_charge(&self, key: IntentKey, request: &RequestSummary) -> Result<(), String> {
        let mut state = self.state.lock();
        state.check_charge(key, request)?;
        let now_s = state.now_s;
        state.reserve_charge(key, request, now_s);
        Ok(())
    }

    /// Reserves the charge of a request in the log, whatever the caps are now.
    pub fn restore_charge(&self, key: IntentKey, request: &RequestSummary, deadline_ms: u64) {
        if !request.charge.is_empty() {
            let mut state = self.state.lock();
            let reserved_s = state.reserved_times_s.remove(&key).unwrap_or(compute_window_start_s(deadline_ms));
            state.reserve_charge(key, request, reserved_s);
        }
    }

    /// Reserves the charge of a transaction that a peer has sent, whatever the caps are, unless the intent has a
    /// reservation.
    pub fn reserve_announced_charge(&self, key: IntentKey, request: &RequestSummary) {
        let mut state = self.state.lock();
        if !state.reservations.contains_key(&key) && !state.announcements.contains_key(&key) {
            let now_s = state.now_s;
            let reservation = state.extend_reservation(None, request, now_s);
            state.announcements.insert(key, reservation);
        }
    }

    /// Shortens the charge of `request` to `max_count` resources, of which those with a cap come first.
    pub fn truncate_charge(&self, request: &mut RequestSummary, max_count: usize) {
        if request.charge.len() > max_count {
            let (state, tokens) = (self.state.lock(), [None, request.token]);
            let has_cap =
                |resource| tokens.iter().any(|&token| state.capped_budgets.contains(&Budget { token, resource }));
            request.charge.sort_by_key(|&(resource, _)| !has_cap(resource));
            request.charge.truncate(max_count);
        }
    }

    /// Returns whether a vote of this executor has reserved a charge for the intent.
    pub fn has_reservation(&self, key: IntentKey) -> bool {
        self.state.lock().reservations.contains_key(&key)
    }

    /// Returns the Unix time at which a vote of this executor has reserved the intent's charge.
    pub fn find_reserved_s(&self, key: IntentKey) -> Option<u64> {
        Some(self.state.lock().reservations.get(&key)?.reserved_s)
    }

    /// Releases the reservation of an intent whose votes by this executor are in no certificate.
    pub fn refund_reservation(&self, key: IntentKey) {
        self.state.lock().release_reservation(key);
    }

    /// Replaces the intent's reservation by what `outcome` has spent, if one of `requests` landed. The log must get the
    /// queued records before the outcome. `deadline_ms` dates a landing without a vote of this executor. Returns whether it
    /// is a landing of the present period.
    pub fn count_outcome(&self, outcome: &Outcome, requests: &[RequestSummary], deadline_ms: u64) -> bool {
        let mut state = self.state.lock();
        let has_vote = state.reservations.contains_key(&outcome.key);
        let reservation = state.release_reservation(outcome.key);
        let (OutcomeStatus::Submitted { .. }, slot) = (outcome.status, outcome.slot) else { return false };
        let is_counted = state.counted_keys.remove(&outcome.key);
        let mut amounts = compute_spent_amounts(outcome, if is_counted { &[] } else { requests });
        let window_start_s = compute_window_start_s(deadline_ms);
        let earliest_s = match &reservation {
            // The window was open at the vote. A settlement or an expired copy can have lowered the deadline since.
            Some(reservation) if has_vote => reservation.reserved_s,
            Some(announcement) => announcement.reserved_s.min(deadline_ms / 1000),
            None => window_start_s,
        };
        let withheld = match reservation {
            Some(reservation) => reservation.find_withheld_amounts(slot, state.adopted_slot),
            None => (slot <= state.adopted_slot).then(BTreeMap::new),
        };
        if let Some(withheld) = withheld {
            for (budget, amount) in &mut amounts {
                *amount = withheld.get(budget).map_or(0, |&withheld_amount| withheld_amount.min(*amount));
            }
        }
        if !state.is_time_known {
            state.now_s = state.now_s.max(window_start_s);
        }
        let is_confirmed = earliest_s >= state.get_period_start_s(state.now_s);
        state.count_amounts(outcome.key, amounts, is_confirmed.then_some(slot));
        is_confirmed
    }

    /// Returns the counters that a recovering peer adopts.
    pub fn get_counters(&self) -> Counters {
        let state = self.state.lock();
        let to_confirmed = |(&budget, counter): (&Budget, &Counter)| {
            let unconfirmed = state.unconfirmed.get(&budget).map_or(0, |part| state.get_spent(part, counter.updated_s));
            (budget, Counter { spent: counter.spent.saturating_sub(unconfirmed), ..*counter })
        };
        state.counters.iter().map(to_confirmed).collect()
    }

    /// Adds what `outcome` has spent to the `counters` of a peer that had only reserved `intent`, if it is certainly a
    /// landing of the present period.
    pub fn add_peer_landing(&self, counters: &mut Counters, outcome: &Outcome, intent: &UnfinishedIntent) {
        let (state, deadline_ms) = (self.state.lock(), intent.terms.deadline_ms);
        let earliest_s = intent.reserved_s.unwrap_or(compute_window_start_s(deadline_ms));
        for (budget, amount) in compute_spent_amounts(outcome, &intent.requests) {
            let counter = counters.get(&budget).copied().unwrap_or_default();
            let updated_s = counter.updated_s.max(state.now_s).max(earliest_s);
            if earliest_s >= state.get_period_start_s(updated_s) && !state.is_optional(budget) {
                let spent = state.get_spent(&counter, updated_s).saturating_add(amount);
                counters.insert(budget, Counter { updated_s, spent });
            }
        }
    }

    /// Raises each counter to a peer's count of the same landings.
    pub fn merge_counters(&self, counters: &Counters) {
        let mut state = self.state.lock();
        for (&budget, other) in counters {
            let own = state.counters.get(&budget).copied().unwrap_or_default();
            let updated_s = own.updated_s.max(other.updated_s);
            let spent = state.get_spent(&own, updated_s).max(state.get_spent(other, updated_s));
            let earlier_amount = state.get_counted(budget);
            state.counters.insert(budget, Counter { updated_s, spent });
            let adopted_amount = state.get_counted(budget).saturating_sub(earlier_amount);
            state.reduce_presumed(budget, adopted_amount);
        }
    }

    pub fn list_usage(&self) -> Vec<CapUsage> {
        let state = self.state.lock();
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

    /// Returns the amount that is known to have landed.
    fn get_counted(&self, budget: Budget) -> u64 {
        self.counters.get(&budget).map_or(0, |counter| self.get_spent(counter, self.now_s))
    }

    /// Returns the amounts that are spent and reserved now.
    fn get_amounts(&self, budget: Budget) -> (u64, u64) {
        let spent = self.get_counted(budget).saturating_add(self.get_presumed(budget));
        let reserved = self.reserved.get(&budget).map_or(0, |&sum| sum.try_into().unwrap_or(u64::MAX));
        (spent, reserved)
    }

    fn get_unconfirmed(&self, budget: Budget) -> u64 {
        self.unconfirmed.get(&budget).map_or(0, |counter| self.get_spent(counter, self.now_s))
    }

    fn get_usage(&self, cap: &Cap) -> CapUsage {
        let (spent, reserved) = self.get_amounts(cap.budget);
        let period_end_s = self.get_period_start_s(self.now_s).saturating_add(self.settings.period_s);
        CapUsage { cap: cap.clone(), spent, presumed: self.get_presumed(cap.budget), reserved, period_end_s }
    }

    fn check_charge(&self, key: IntentKey, request: &RequestSummary) -> Result<(), String> {
        for (budget, amount) in iter_amounts(request) {
            let Some(cap) = self.settings.caps.iter().find(|cap| cap.budget == budget) else { continue };
            let get_amount = |reservations: &BTreeMap<IntentKey, Reservation>| {
                reservations.get(&key).and_then(|reservation| reservation.amounts.get(&budget)).copied().unwrap_or(0)
            };
            let (own_amount, (spent, reserved)) = (get_amount(&self.reservations), self.get_amounts(budget));
            // No cap has checked an announced charge, so a vote replaces it.
            let reserved = reserved.saturating_sub(get_amount(&self.announcements));
            if amount.saturating_sub(own_amount) > cap.maximum.saturating_sub(spent).saturating_sub(reserved) {
                let (Cap { name, maximum, .. }, period_end_s) = (cap, self.get_usage(cap).period_end_s);
                return Err(format!(
                    "amount={amount}, spent={spent} and reserved={reserved} exceed {name}={maximum}; \
                     the period ends at Unix time {period_end_s}"
                ));
            }
        }
        Ok(())
    }

    fn reserve_charge(&mut self, key: IntentKey, request: &RequestSummary, reserved_s: u64) {
        let earlier = self.reservations.remove(&key);
        self.release_reservation(key);
        let reservation = self.extend_reservation(earlier, request, reserved_s);
        self.reservations.insert(key, reservation);
    }

    /// Raises the amounts of `earlier`, or else of a new reservation, to those of `request`.
    fn extend_reservation(
        &mut self,
        earlier: Option<Reservation>,
        request: &RequestSummary,
        reserved_s: u64,
    ) -> Reservation {
        let (pinned_slot, (amounts, earlier_amounts)) = (request.pinned_slot, Default::default());
        let mut reservation =
            earlier.unwrap_or(Reservation { amounts, pinned_slot, reserved_s, expired_s: None, earlier_amounts });
        // No report that ends before the earlier pins has subtracted their amounts.
        if pinned_slot < reservation.pinned_slot {
            let slot = self.adopted_slot.min(reservation.pinned_slot - 1);
            reservation.earlier_amounts.insert(0, (slot, BTreeMap::new()));
        }
        reservation.earlier_amounts.push((self.adopted_slot, reservation.amounts.clone()));
        reservation.pinned_slot = reservation.pinned_slot.min(pinned_slot);
        for (budget, amount) in iter_amounts(request).filter(|&(_, amount)| amount > 0) {
            let own_amount = reservation.amounts.entry(budget).or_default();
            let increase = amount.saturating_sub(*own_amount);
            *own_amount += increase;
            *self.reserved.entry(budget).or_default() += u128::from(increase);
        }
        reservation
    }

    fn release_reservation(&mut self, key: IntentKey) -> Option<Reservation> {
        let reservation = self.reservations.remove(&key).or_else(|| self.announcements.remove(&key))?;
        for (budget, &amount) in &reservation.amounts {
            let sum = self.reserved.get_mut(budget).expect("each reserved amount is in its sum");
            *sum -= u128::from(amount);
            if *sum == 0 {
                self.reserved.remove(budget);
            }
        }
        Some(reservation)
    }

    /// Adds the `amounts` of an intent, and queues its records. `slot` is that of a landing in the present period.
    fn count_amounts(&mut self, key: IntentKey, amounts: BTreeMap<Budget, u64>, slot: Option<Slot>) {
        let (mut changed, mut unconfirmed) = (Counters::new(), Counters::new());
        for (budget, amount) in amounts.into_iter().filter(|&(_, amount)| amount > 0) {
            let (budget, counter) = self.add_spending(budget, amount);
            changed.insert(budget, counter);
            if let Some(slot) = slot {
                let sum = self.recent_amounts.entry(slot).or_default().entry(budget).or_default();
                *sum = sum.saturating_add(amount);
            } else {
                unconfirmed
                    .insert(budget, Counter { spent: self.get_unconfirmed(budget).saturating_add(amount), ..counter });
            }
        }
        if self.recent_amounts.len() > RECENT_SLOT_COUNT
            && let Some((oldest_slot, _)) = self.recent_amounts.pop_first()
        {
            self.min_report_slot = self.min_report_slot.max(oldest_slot);
        }
        if !unconfirmed.is_empty() {
            self.unconfirmed.extend(&unconfirmed);
            self.queued_records.push(LogRecord::UnconfirmedSpending(unconfirmed));
        }
        self.queued_records.push(LogRecord::Charge(key, changed));
    }

    /// Returns the counter that has got `amount`, and the budget under which it is kept.
    fn add_spending(&mut self, budget: Budget, amount: u64) -> (Budget, Counter) {
        let budget = self.open_counter(budget);
        let spent = self.get_counted(budget);
        if spent == 0 {
            self.recent_amounts.values_mut().for_each(|amounts| _ = amounts.remove(&budget));
        }
        let counter = self.counters.entry(budget).or_default();
        *counter = Counter { updated_s: counter.updated_s.max(self.now_s), spent: spent.saturating_add(amount) };
        (budget, *counter)
    }
}
