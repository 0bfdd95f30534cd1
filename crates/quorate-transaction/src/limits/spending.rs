//! The caps per period. Each executor counts every transaction that it signs, and signs none beyond a cap.
//!
//! A landing needs the signatures' digests from a quorum, so with `n` executors and a quorum of `q`, at most `n / q`
//! times a cap lands. `journal/spending-limits.md` has the alternatives.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::{fmt, io};

use parking_lot::Mutex;
use quorate_types::{RefusalReason, Request, TokenId};
use serde::{Deserialize, Serialize};
use solana_address::Address;

use crate::ValidationError;
use crate::recent_map::RecentMap;

const FORMAT_VERSION: u8 = 2;
/// A build waits for the disk once more than this share of a cap is unsaved, so a crash forgets no more.
const UNSAVED_CAP_DIVISOR: u64 = 16;

/// Keeps the counters across a restart.
pub trait SpendingStore: Send + Sync + 'static {
    /// Returns the bytes of the last write, if there was one.
    fn read_counters(&self) -> io::Result<Option<Vec<u8>>>;

    /// Replaces the bytes atomically and durably.
    fn write_counters(&self, bytes: &[u8]) -> io::Result<()>;
}

/// What a cap counts. The order of the variants is part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Resource {
    Fee,
    Transfer,
    Mint(#[serde(with = "AddressBytes")] Address),
}

serde_with::serde_conv!(AddressBytes, Address, |address: &Address| address.to_bytes(), |bytes: [u8; 32]| {
    Ok::<_, Infallible>(Address::new_from_array(bytes))
});

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Spending {
    pub fee_lamports: u64,
    pub transfer_lamports: u64,
    /// It has only the mints that have limits.
    pub mint_amounts: BTreeMap<Address, u64>,
}

impl Spending {
    fn get_amount(&self, resource: Resource) -> u64 {
        match resource {
            Resource::Fee => self.fee_lamports,
            Resource::Transfer => self.transfer_lamports,
            Resource::Mint(mint) => self.mint_amounts.get(&mint).copied().unwrap_or(0),
        }
    }

    /// Raises each amount to that of `other`.
    fn merge_maximums(&mut self, other: &Self) {
        self.fee_lamports = self.fee_lamports.max(other.fee_lamports);
        self.transfer_lamports = self.transfer_lamports.max(other.transfer_lamports);
        for (mint, other_amount) in &other.mint_amounts {
            let amount = self.mint_amounts.entry(*mint).or_default();
            *amount = (*amount).max(*other_amount);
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
    pub resource: Resource,
    pub maximum: u64,
}

impl PeriodCap {
    fn check_amount(&self, counter: &Counter, amount: u64) -> Result<(), ValidationError> {
        let (Self { table_name, maximum, .. }, Counter { spent, period_start_s, .. }) = (self, counter);
        if amount <= maximum.saturating_sub(*spent) {
            return Ok(());
        }
        let (kind, unit, key) = match self.resource {
            Resource::Fee => ("fee", "lamports", "max_fee_lamports_per_period".into()),
            Resource::Transfer => ("transfer", "lamports", "max_transfer_lamports_per_period".into()),
            Resource::Mint(mint) => ("amount", "base units", format!("mint.{mint}.max_amount_per_period")),
        };
        let message = format!(
            "the {kind} of {amount} {unit} and the {spent} signed before exceed {table_name}.{key}={maximum}; \
             the period ends at Unix time {}",
            period_start_s.saturating_add(self.period_s)
        );
        Err(ValidationError::new(RefusalReason::PeriodLimitExceeded, message))
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Counter {
    period_start_s: u64,
    spent: u64,
    #[serde(skip)]
    unsaved: u64,
}

type Counters = BTreeMap<(Option<TokenId>, Resource), Counter>;

/// Version 1 has the start of the period, the fees and the transfers of each token.
fn decode_version_1(bytes: &[u8]) -> postcard::Result<Counters> {
    let mut counters = Counters::new();
    for (token, period_start_s, fees, transfers) in postcard::from_bytes::<Vec<(_, u64, u64, u64)>>(bytes)? {
        for (resource, spent) in [(Resource::Fee, fees), (Resource::Transfer, transfers)] {
            counters.insert((token, resource), Counter { period_start_s, spent, unsaved: 0 });
        }
    }
    Ok(counters)
}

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
            Some([1, bytes @ ..]) => decode_version_1(bytes).map_err(io::Error::other)?,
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
        spending: &Spending,
        caps: &[PeriodCap],
        now_s: u64,
    ) -> Result<(), ValidationError> {
        let mut state = self.state.lock();
        let earlier_charge = state.charges.get(request.key).filter(|(token, _)| *token == request.token);
        let mut charged = earlier_charge.map_or_else(Spending::default, |(_, charged)| charged.clone());
        let get_amount = |resource| spending.get_amount(resource).saturating_sub(charged.get_amount(resource));
        for cap in caps {
            let (counter, period_start_s) =
                (state.counters.entry((cap.token, cap.resource)).or_default(), now_s - now_s % cap.period_s);
            // A clock that steps back does not open a period again.
            if period_start_s > counter.period_start_s {
                (counter.period_start_s, counter.spent) = (period_start_s, 0);
            }
            cap.check_amount(counter, get_amount(cap.resource))?;
        }
        if request.flags.is_dry_run {
            return Ok(());
        }
        let mut needs_save = false;
        for cap in caps {
            let (counter, amount) =
                (state.counters.entry((cap.token, cap.resource)).or_default(), get_amount(cap.resource));
            counter.spent = counter.spent.saturating_add(amount);
            counter.unsaved = counter.unsaved.saturating_add(amount);
            needs_save |= counter.unsaved > cap.maximum / UNSAVED_CAP_DIVISOR;
        }
        charged.merge_maximums(spending);
        state.charges.insert(request.key, (request.token, charged));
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
        if counters.values().all(|counter| counter.unsaved == 0) {
            return Ok(());
        }
        store.write_counters(&postcard::to_extend(&counters, vec![FORMAT_VERSION]).map_err(io::Error::other)?)?;
        let mut state = self.state.lock();
        for (key, saved) in counters {
            let counter = state.counters.entry(key).or_default();
            counter.unsaved = counter.unsaved.saturating_sub(saved.unsaved);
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
        let cap =
            PeriodCap { token: None, table_name: "limits".into(), period_s: 60, resource: Resource::Fee, maximum: 5 };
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
                meter.charge_request(&request, &Spending { fee_lamports: 5, ..Spending::default() }, &caps, now_s);
            assert_eq!(result.is_ok(), expected, "now_s={now_s}");
        }
    }
}
