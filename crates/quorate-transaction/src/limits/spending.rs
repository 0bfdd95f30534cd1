//! The caps per period. Each executor counts every transaction that it signs, and signs none beyond a cap.
//!
//! A landing needs the signatures' digests from a quorum, so with `n` executors and a quorum of `q`, at most `n / q`
//! times a cap lands. `journal/spending-limits.md` has the alternatives.

use std::collections::BTreeMap;
use std::{fmt, io};

use parking_lot::Mutex;
use quorate_types::{RefusalReason, Request, TokenId};
use serde::{Deserialize, Serialize};

use crate::ValidationError;
use crate::recent_map::RecentMap;

const FORMAT_VERSION: u8 = 1;
/// A build waits for the disk once more than this share of a cap is unsaved, so a crash forgets no more.
const UNSAVED_CAP_DIVISOR: u64 = 16;

/// Keeps the counters across a restart.
pub trait SpendingStore: Send + Sync + 'static {
    /// Returns the bytes of the last write, if there was one.
    fn read_counters(&self) -> io::Result<Option<Vec<u8>>>;

    /// Replaces the bytes atomically and durably.
    fn write_counters(&self, bytes: &[u8]) -> io::Result<()>;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Spending {
    pub fee_lamports: u64,
    pub transfer_lamports: u64,
}

impl Spending {
    fn combine(self, other: Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            fee_lamports: operation(self.fee_lamports, other.fee_lamports),
            transfer_lamports: operation(self.transfer_lamports, other.transfer_lamports),
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct PeriodCap {
    /// `None` for the cap on all tokens together.
    pub token: Option<TokenId>,
    /// The table of the configuration that sets the cap.
    pub table_name: String,
    pub period_s: u64,
    pub max_fee_lamports: Option<u64>,
    pub max_transfer_lamports: Option<u64>,
}

impl PeriodCap {
    fn check_amount(&self, counter: &Counter, amount: Spending) -> Result<(), ValidationError> {
        let Counter { spent, period_start_s, .. } = counter;
        for (kind, spent_lamports, lamports, maximum) in [
            ("fee", spent.fee_lamports, amount.fee_lamports, self.max_fee_lamports),
            ("transfer", spent.transfer_lamports, amount.transfer_lamports, self.max_transfer_lamports),
        ] {
            if let Some(maximum) = maximum.filter(|maximum| lamports > maximum.saturating_sub(spent_lamports)) {
                let message = format!(
                    "the {kind} of {lamports} lamports and the {spent_lamports} signed before exceed \
                     {}.max_{kind}_lamports_per_period={maximum}; the period ends at Unix time {}",
                    self.table_name,
                    period_start_s.saturating_add(self.period_s)
                );
                return Err(ValidationError::new(RefusalReason::PeriodLimitExceeded, message));
            }
        }
        Ok(())
    }

    fn needs_save(&self, unsaved: Spending) -> bool {
        let is_large =
            |lamports, maximum: Option<u64>| maximum.is_some_and(|maximum| lamports > maximum / UNSAVED_CAP_DIVISOR);
        is_large(unsaved.fee_lamports, self.max_fee_lamports)
            || is_large(unsaved.transfer_lamports, self.max_transfer_lamports)
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Counter {
    period_start_s: u64,
    spent: Spending,
    #[serde(skip)]
    unsaved: Spending,
}

type Counters = BTreeMap<Option<TokenId>, Counter>;

#[derive(Default)]
struct State {
    counters: Counters,
    /// What each recent intent has been charged. At most one of its versions lands, so only the largest counts.
    charges: RecentMap<(Option<TokenId>, Spending)>,
}

#[derive(Default)]
pub(crate) struct SpendingMeter {
    state: Mutex<State>,
    /// The lock orders the writes. It is taken before that of `state`.
    store: Option<Mutex<Box<dyn SpendingStore>>>,
}

impl SpendingMeter {
    pub fn open(store: Box<dyn SpendingStore>) -> io::Result<Self> {
        let counters = match store.read_counters()?.as_deref() {
            None => Counters::new(),
            Some([FORMAT_VERSION, bytes @ ..]) => postcard::from_bytes(bytes).map_err(io::Error::other)?,
            Some(bytes) => {
                let message =
                    format!("the spending counters have version {:?}; expected {FORMAT_VERSION}", bytes.first());
                return Err(io::Error::other(message));
            }
        };
        Ok(Self { state: Mutex::new(State { counters, ..State::default() }), store: Some(Mutex::new(store)) })
    }

    /// Counts `spending` against all of `caps` at Unix time `now_s`, or against none if it exceeds one. A dry run is
    /// checked and not counted.
    pub fn charge_request(
        &self,
        request: &Request,
        spending: Spending,
        caps: &[PeriodCap],
        now_s: u64,
    ) -> Result<(), ValidationError> {
        let mut state = self.state.lock();
        let earlier_charge = state.charges.get(request.key).filter(|(token, _)| *token == request.token);
        let charged = earlier_charge.map_or(Spending::default(), |(_, charged)| *charged);
        let amount = spending.combine(charged, u64::saturating_sub);
        for cap in caps {
            let (counter, period_start_s) =
                (state.counters.entry(cap.token).or_default(), now_s - now_s % cap.period_s);
            // A clock that steps back does not open a period again.
            if period_start_s > counter.period_start_s {
                (counter.period_start_s, counter.spent) = (period_start_s, Spending::default());
            }
            cap.check_amount(counter, amount)?;
        }
        if request.flags.is_dry_run {
            return Ok(());
        }
        state.charges.insert(request.key, (request.token, spending.combine(charged, u64::max)));
        let mut needs_save = false;
        for cap in caps {
            let counter = state.counters.entry(cap.token).or_default();
            counter.spent = counter.spent.combine(amount, u64::saturating_add);
            counter.unsaved = counter.unsaved.combine(amount, u64::saturating_add);
            needs_save |= cap.needs_save(counter.unsaved);
        }
        drop(state);
        if needs_save && let Err(error) = self.save_counters() {
            let message = format!("this executor cannot save its spending counters: {error}");
            return Err(ValidationError::new(RefusalReason::PeriodLimitExceeded, message));
        }
        Ok(())
    }

    /// Writes the counters if they have changed.
    pub fn save_counters(&self) -> io::Result<()> {
        let Some(store) = self.store.as_ref().map(Mutex::lock) else { return Ok(()) };
        let counters = self.state.lock().counters.clone();
        if counters.values().all(|counter| counter.unsaved == Spending::default()) {
            return Ok(());
        }
        store.write_counters(&postcard::to_extend(&counters, vec![FORMAT_VERSION]).map_err(io::Error::other)?)?;
        let mut state = self.state.lock();
        for (token, saved) in counters {
            let counter = state.counters.entry(token).or_default();
            counter.unsaved = counter.unsaved.combine(saved.unsaved, u64::saturating_sub);
        }
        Ok(())
    }
}

impl fmt::Debug for SpendingMeter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SpendingMeter").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::{IntentKey, RequestFlags};

    use super::*;

    #[test]
    fn cap_opens_at_each_later_period_and_not_when_the_clock_steps_back() {
        let cap = PeriodCap {
            token: None,
            table_name: "limits".into(),
            period_s: 60,
            max_fee_lamports: Some(5),
            max_transfer_lamports: None,
        };
        let (meter, caps) = (SpendingMeter::default(), [cap]);
        for (now_s, expected) in [(61, true), (119, false), (120, true), (100, false), (179, false), (600, true)] {
            let key = IntentKey::from_intent_id(&now_s.to_string());
            let request = Request {
                key,
                pinned_slot: 0,
                deadline_ms: 0,
                flags: RequestFlags::default(),
                token: None,
                body: Default::default(),
            };
            let result =
                meter.charge_request(&request, Spending { fee_lamports: 5, transfer_lamports: 0 }, &caps, now_s);
            assert_eq!(result.is_ok(), expected, "now_s={now_s}");
        }
    }
}
