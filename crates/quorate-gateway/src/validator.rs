//! The checks that an intent passes before it can consume its id.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_api::limits::{MAX_PIN_LEAD_SLOTS, MAX_TRIGGER_LEAD_MS, MAX_WINDOW_MS, MIN_TRIGGERED_AT_MS};
use quorate_api::{ApiError, ErrorCode, Intent, parse_intent_id};
use quorate_storage::{OutcomeStore, Probe};
use quorate_transaction::{ActionValidator, ErrorClass, encode_body};
use quorate_types::{IntentKey, MAX_LABEL_BYTES, Request, RequestFlags, RequestMetadata, Slot};
use quorate_wire::MAX_FEED_LAG_SLOTS;
use tokio::sync::watch;

use crate::engine::{NodeState, Rejection};
use crate::tokens::Caller;

/// Estimates how far the ledger may be ahead of the newest slot that the engine has reported.
pub(crate) struct SlotClock {
    slot_duration: Duration,
    newest: Mutex<SlotReport>,
}

struct SlotReport {
    slot: Slot,
    time: Instant,
    /// The slots that the engine had not caught up with at `time`.
    lag_slots: f64,
}

impl SlotClock {
    pub fn new(slot_duration: Duration) -> Self {
        Self { slot_duration, newest: Mutex::new(SlotReport { slot: 0, time: Instant::now(), lag_slots: 0.0 }) }
    }

    pub async fn follow_continuously(&self, mut engine_state: watch::Receiver<NodeState>) {
        while let Ok(state) = engine_state.wait_for(|state| state.newest_slot != self.newest.lock().slot).await {
            self.record_slot(state.newest_slot, Instant::now());
        }
    }

    /// After a pause the engine reports old slots first, so a report ends only as much lag as it advances. A ledger that
    /// was slow or down never makes up the rest, which halves with each slot of steady reports.
    fn record_slot(&self, slot: Slot, time: Instant) {
        let mut newest = self.newest.lock();
        let elapsed_slots = (time - newest.time).div_duration_f64(self.slot_duration);
        let lag_slots = newest.lag_slots * 0.5_f64.powf(elapsed_slots.min(1.0)) + elapsed_slots
            - slot.saturating_sub(newest.slot) as f64;
        *newest = SlotReport { slot, time, lag_slots: lag_slots.max(0.0) };
    }

    /// Returns the highest slot that the ledger can have reached at `time`.
    fn estimate_ledger_slot(&self, time: Instant) -> Slot {
        let newest = self.newest.lock();
        newest.slot + (newest.lag_slots + (time - newest.time).div_duration_f64(self.slot_duration)) as u64
    }
}

/// The state against which one batch of calls is checked.
pub(crate) struct RequestValidator<'a> {
    pub actions: Arc<ActionValidator>,
    pub state: NodeState,
    pub is_overloaded: bool,
    pub time_ms: u64,
    /// How far `time_ms` may be ahead of the cluster's clock.
    pub max_time_lead_ms: u64,
    /// How far it may be behind.
    pub max_time_lag_ms: u64,
    pub slot_clock: &'a SlotClock,
    pub store: &'a OutcomeStore,
}

impl RequestValidator<'_> {
    /// Applies every check that depends on the token, the configuration, the time or the slots to an intent that has passed
    /// [`validate_form`]. An earlier copy may have passed them, so the caller must read the id before it gives an error.
    pub fn validate_intent(&self, intent: &Intent, names_pin: bool, caller: &Caller) -> Result<Request, ApiError> {
        let (token, priority) = (caller.usage.token_id, caller.resolve_priority(intent.priority)?);
        let body = match self.actions.validate_request(&intent.action, &intent.options, &intent.intent_id, token) {
            // An expired request is refused without a build. A 503 would leave a client's earlier copy in doubt.
            Err(error) if error.class == ErrorClass::StrategyDisabled && self.has_expired(intent) => {
                encode_body(&intent.action, &intent.options)?
            }
            result => result?,
        };
        self.check_cluster_time()?;
        let bound_slot = parse_intent_id(&intent.intent_id)?;
        self.check_bound_slot(&intent.intent_id, bound_slot)?;
        let triggered_at_ms = intent.triggered_at_ms.unwrap_or(self.time_ms.saturating_sub(self.max_time_lead_ms));
        self.check_trigger_lead(triggered_at_ms)?;
        let pinned_slot = intent.pinned_slot.or(bound_slot).unwrap_or(self.state.pin_slot);
        self.check_pin_lead("pinned_slot", pinned_slot)?;
        let key = if intent.is_dry_run {
            // The engine may raise a default pin, so such a dry run must not share the result of another.
            let pin = if names_pin || bound_slot.is_some() { pinned_slot } else { rand::random() };
            let parameters = [triggered_at_ms, pin, intent.window_ms.into(), token.0.get().into()];
            IntentKey::from_dry_run(&intent.intent_id, parameters, &body)
        } else {
            IntentKey::from_intent_id(&intent.intent_id)
        };
        let body = if intent.is_dry_run { self.actions.adapt_dry_run_body(body, &intent.intent_id, key) } else { body };
        Ok(Request {
            key,
            pinned_slot,
            deadline_ms: triggered_at_ms.min(self.time_ms + self.max_time_lag_ms) + u64::from(intent.window_ms),
            flags: RequestFlags { is_slot_bound: bound_slot.is_some(), is_dry_run: intent.is_dry_run, priority },
            token: Some(token),
            metadata: RequestMetadata::from_action(&intent.intent_id, intent.label.as_deref(), &intent.action),
            body,
        })
    }

    fn has_expired(&self, intent: &Intent) -> bool {
        intent.triggered_at_ms.is_some_and(|time_ms| time_ms.saturating_add(intent.window_ms.into()) < self.time_ms)
    }

    /// Permits a read of the id. Returns the slot of a slot-bound one.
    pub fn validate_intent_id(&self, intent_id: &str) -> Result<Option<Slot>, ApiError> {
        let bound_slot = parse_intent_id(intent_id)?;
        check_ready(&self.state)?;
        // The newest slot falls behind a stored outcome if the ledger's nodes restart from snapshots.
        if let Some(slot) = bound_slot
            && let Err(error) = self.check_pin_lead("the slot of intent_id", slot)
            && self.store.probe(IntentKey::from_intent_id(intent_id)) == Probe::Absent
        {
            return Err(error);
        }
        Ok(bound_slot)
    }

    /// Fails if an id with `bound_slot` cannot be started or settled now. Its outcome may still be stored.
    pub fn check_bound_slot(&self, intent_id: &str, bound_slot: Option<Slot>) -> Result<(), ApiError> {
        let Some(slot) = bound_slot else { return Ok(()) };
        let oldest_slot = self.state.retention_watermark;
        if slot < oldest_slot {
            let message = format_args!("intent_id {intent_id:?} is older than the oldest retained slot, {oldest_slot}");
            return Err(ErrorCode::OutsideRetention.with_message(message));
        }
        self.check_pin_lead("the slot of intent_id", slot)
    }

    /// Fails while `time_ms` is from a clock that may be wrong, and would give a request a wrong deadline.
    fn check_cluster_time(&self) -> Result<(), ApiError> {
        check_ready(&self.state)?;
        self.check_clocks()
    }

    fn check_clocks(&self) -> Result<(), ApiError> {
        let message = "this executor has not yet measured a quorum of clocks that agree";
        if self.state.has_cluster_time { Ok(()) } else { Err(ErrorCode::Recovering.with_message(message)) }
    }

    /// It needs no completed recovery, because the intent may be another group's.
    pub fn get_default_trigger_time_ms(&self) -> Result<u64, ApiError> {
        self.check_clocks().map(|()| self.time_ms.saturating_sub(self.max_time_lead_ms))
    }

    fn check_trigger_lead(&self, triggered_at_ms: u64) -> Result<(), ApiError> {
        let time_ms = self.time_ms + self.max_time_lag_ms;
        if triggered_at_ms > time_ms + MAX_TRIGGER_LEAD_MS {
            return Err(ErrorCode::InvalidTimestamp.with_message(format_args!(
                "triggered_at_ms: expected at most {MAX_TRIGGER_LEAD_MS} ms after the cluster's time {time_ms}, \
                 got {triggered_at_ms}"
            )));
        }
        Ok(())
    }

    fn check_pin_lead(&self, field: &str, slot: Slot) -> Result<(), ApiError> {
        let newest_slot = self.state.newest_slot;
        let lead = slot.saturating_sub(newest_slot);
        // An executor that was paused, or is cut off from the ledger and its peers, must not call a correct pin invalid.
        if lead > MAX_PIN_LEAD_SLOTS && slot - MAX_PIN_LEAD_SLOTS > self.slot_clock.estimate_ledger_slot(Instant::now())
        {
            return Err(ErrorCode::InvalidPin.with_message(format_args!(
                "{field}: expected at most {MAX_PIN_LEAD_SLOTS} slots after the newest slot {newest_slot}, got {slot}"
            )));
        }
        Ok(())
    }
}

/// Applies the checks that no executor's state affects, so no copy of `intent` can have passed them. Returns the slot of a
/// slot-bound id. `names_pin` says whether the client set `pinned_slot`.
pub(crate) fn validate_form(intent: &Intent, names_pin: bool) -> Result<Option<Slot>, ApiError> {
    validate_window(intent)?;
    validate_label(intent)?;
    validate_min_solana_slot(intent, names_pin)?;
    let bound_slot = parse_intent_id(&intent.intent_id)?;
    // Seconds are a thousand times smaller than the present, and microseconds a thousand times larger.
    let has_other_unit = |time_ms: &u64| !(MIN_TRIGGERED_AT_MS..MIN_TRIGGERED_AT_MS * 100).contains(time_ms);
    if let Some(time_ms) = intent.triggered_at_ms.filter(has_other_unit) {
        return Err(ErrorCode::InvalidTimestamp.with_message(format_args!(
            "triggered_at_ms: expected Unix time in milliseconds, which has 13 digits, got {time_ms}"
        )));
    }
    if let Some((bound_slot, pinned_slot)) = bound_slot.zip(intent.pinned_slot).filter(|(bound, pin)| bound != pin) {
        let message = format_args!("pinned_slot: expected {bound_slot}, the slot of the id, got {pinned_slot}");
        return Err(ErrorCode::InvalidPin.with_message(message));
    }
    Ok(bound_slot)
}

fn validate_window(intent: &Intent) -> Result<(), ApiError> {
    match intent.window_ms {
        1..=MAX_WINDOW_MS => Ok(()),
        window_ms => Err(ApiError::from_field("window_ms", window_ms, format_args!("1 to {MAX_WINDOW_MS}"))),
    }
}

fn validate_min_solana_slot(intent: &Intent, names_pin: bool) -> Result<(), ApiError> {
    match intent.min_solana_slot {
        Some(slot) if names_pin || intent.intent_id.starts_with('@') => {
            Err(ApiError::from_field("min_solana_slot", slot, "none with a pinned_slot or a slot-bound id"))
        }
        _ => Ok(()),
    }
}

fn validate_label(intent: &Intent) -> Result<(), ApiError> {
    match intent.label.as_ref().map_or(0, String::len) {
        0..=MAX_LABEL_BYTES => Ok(()),
        length => Err(ApiError::from_field(
            "label",
            format_args!("{length} bytes"),
            format_args!("at most {MAX_LABEL_BYTES} bytes"),
        )),
    }
}

/// Permits a read of the store itself, in which an absent outcome counts as none.
pub(crate) fn check_history(state: &NodeState) -> Result<(), ApiError> {
    check_ready(state)?;
    let message = "the executor is still copying the history; ask another executor";
    if state.has_history_gap { Err(ErrorCode::Recovering.with_message(message)) } else { Ok(()) }
}

pub(crate) fn check_ready(state: &NodeState) -> Result<(), ApiError> {
    if state.is_ready { Ok(()) } else { Err(convert_rejection(Rejection::Recovering)) }
}

pub fn convert_rejection(rejection: Rejection) -> ApiError {
    match rejection {
        Rejection::Overloaded => ErrorCode::Overloaded.with_message("this executor is overloaded"),
        Rejection::Recovering => ErrorCode::Recovering.with_message("this executor is recovering"),
        Rejection::CapUnchecked => {
            ErrorCode::Recovering.with_message("too few executors know what a cap has left; start a further one")
        }
        Rejection::NoQuorum => {
            ErrorCode::NoQuorum.with_message("this executor reaches no quorum, and has not started the intent")
        }
        Rejection::Damaged => ErrorCode::Damaged.with_message("this executor's copy of the outcome is damaged"),
        Rejection::StaleFeed => ErrorCode::StaleFeed
            .with_message(format_args!("the default pin is more than {MAX_FEED_LAG_SLOTS} slots behind the ledger, is before min_solana_slot, or on Solana may precede the newest confirmed block or an answered landing, or no quorum has the accounts that the action reads")),
        Rejection::LedgerUnavailable => ErrorCode::LedgerUnavailable
            .with_message("the executors cannot reach the ledger, so the intent would not land"),
        Rejection::TableUnavailable => ErrorCode::LookupTableUnavailable.with_message(
            "lookup_tables: a table cannot be read, or the transaction is too large with the finalized entries",
        ),
        Rejection::OtherGroup => ErrorCode::Internal.with_message("another group owns the intent's key"),
        Rejection::Stopped => ErrorCode::Stopped.with_message("the emergency stop is applied on this executor"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOT_DURATION: Duration = Duration::from_millis(400);

    #[test]
    fn old_slots_after_a_pause_do_not_lower_the_estimate_until_reports_are_steady() {
        let clock = SlotClock::new(SLOT_DURATION);
        let start = Instant::now();
        clock.record_slot(300, start);
        let resumed = start + 25 * SLOT_DURATION;
        for slot in 301..305 {
            clock.record_slot(slot, resumed);
            assert_eq!(clock.estimate_ledger_slot(resumed), 325);
        }
        (1..=5).for_each(|count| clock.record_slot(304 + u64::from(count), resumed + count * SLOT_DURATION));
        assert_eq!(clock.estimate_ledger_slot(resumed + 5 * SLOT_DURATION), 309);
    }
}
