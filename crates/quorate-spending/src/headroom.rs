//! How near a vote would take this executor to a cap.

use quorate_types::IntentKey;
use quorate_wire::RequestSummary;

use crate::{SpendingMeter, iter_amounts};

/// The headroom is ample while the reservations take at most the inverse of this from what the period has left.
const AMPLE_FACTOR: u64 = 16;
/// It is contended once several reservations take more than the inverse of this.
const CONTENDED_FACTOR: u64 = 3;

/// The worst state of the caps that a charge counts against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Headroom {
    Ample,
    /// The charge fits, but the reservations of other executors may leave too little for it.
    Scarce,
    /// The same, and a burst may be exhausting the cap.
    Contended,
    /// The charge fits only if other reservations are refunded.
    Reserved,
    Spent,
}

impl SpendingMeter {
    pub fn assess_headroom(&self, key: IntentKey, request: &RequestSummary) -> Headroom {
        let state = self.state.lock();
        let assess_amount = |(budget, amount): (_, u64)| {
            let cap = state.settings.caps.iter().find(|cap| cap.budget == budget)?;
            let own_amount = state.reservations.get(&key).and_then(|own| own.amounts.get(&budget).copied());
            let (spent, reserved) = state.get_amounts(budget);
            let remainder = cap.maximum.saturating_sub(spent);
            Some(if amount <= own_amount.unwrap_or(0) {
                Headroom::Ample
            } else if amount > remainder {
                Headroom::Spent
            } else if reserved > 0 && reserved.saturating_add(amount) > remainder / CONTENDED_FACTOR {
                Headroom::Contended
            } else if reserved.saturating_add(amount) > remainder / AMPLE_FACTOR {
                Headroom::Scarce
            } else {
                Headroom::Ample
            })
        };
        match iter_amounts(request).filter_map(assess_amount).max().unwrap_or(Headroom::Ample) {
            Headroom::Scarce | Headroom::Contended if state.check_charge(key, request).is_err() => Headroom::Reserved,
            headroom => headroom,
        }
    }
}
