//! The landings that no sum has yet. A sum stops before the first one whose charge is unknown.

use std::collections::{BTreeMap, BTreeSet};

use quorate_types::{Charge, IntentKey, Outcome, Slot, TokenId};
use quorate_wire::AccountId;

/// Bounds the memory of a start that sums a long history.
const MAX_CHARGED_COUNT: usize = 1 << 20;
/// While the sums wait, the amounts of this many of the newest slots stay apart, so that a peer's sum can continue from there.
const UNMERGED_SLOT_COUNT: Slot = 128;

pub type LandingId = (Slot, IntentKey);

fn get_first_id(slot: Slot) -> LandingId {
    (slot, IntentKey([0; 16]))
}

/// A landing without a final charge.
pub(crate) struct UnknownLanding {
    /// No pin of the landing is later.
    pub time_s: u64,
    pub has_failed: bool,
    /// The audit may still find its charge.
    pub is_provisional: bool,
    /// The token and the charge of one request with its bytes. Another token's may be the one that has landed.
    pub candidate: Option<(TokenId, Charge)>,
}

/// The landings beyond [`quorate_wire::SumPosition::slot`] that this executor has read.
#[derive(Default)]
pub struct UnsummedLandings {
    pub(crate) amounts: BTreeMap<(AccountId, Slot), u64>,
    pub(crate) unknown: BTreeMap<LandingId, UnknownLanding>,
    /// The newest of the landings in `amounts`. A repair can append a recent outcome to the store a second time.
    charged: BTreeSet<LandingId>,
    /// Through this slot, `amounts` are exact only just before an unknown landing.
    pub(crate) merged_slot: Slot,
}

impl UnsummedLandings {
    /// Takes each outcome once, and again while it is unknown. A provisional charge may be another token's, so it is unknown.
    pub fn add_outcome(&mut self, outcome: &Outcome) {
        if outcome.get_signature().is_none() {
            return;
        }
        let (landing_id, details) = ((outcome.slot, outcome.key), &outcome.details);
        let (has_failed, is_provisional) = (details.execution.error.is_some(), outcome.is_provisional);
        let Some(charge) = details.charge.as_ref().filter(|_| !is_provisional) else {
            let time_s = details.time_ms.map_or(u64::MAX, |time_ms| time_ms.get() / 1000);
            let candidate = details.token.zip(details.charge.clone());
            self.unknown.insert(landing_id, UnknownLanding { time_s, has_failed, is_provisional, candidate });
            return;
        };
        self.unknown.remove(&landing_id);
        if charge.is_empty() || !self.charged.insert(landing_id) {
            return;
        }
        if self.charged.len() > MAX_CHARGED_COUNT {
            self.charged.pop_first();
        }
        for &(cap, amount) in charge.amounts.iter().filter(|(cap, _)| cap.is_charged(has_failed)) {
            self.add_amount(AccountId { period_start_s: charge.period_start_s, cap }, outcome.slot, amount);
        }
    }

    fn add_amount(&mut self, id: AccountId, slot: Slot, amount: u64) {
        let sum = self.amounts.entry((id, slot)).or_default();
        *sum = sum.saturating_add(amount);
    }

    /// Takes what the store now has for an unknown landing. No audit completes one that it has dropped.
    pub fn update_landing(&mut self, landing_id: LandingId, stored: Option<&Outcome>) {
        match stored {
            Some(outcome) => {
                self.unknown.remove(&landing_id);
                self.add_outcome(outcome);
            }
            None => _ = self.unknown.entry(landing_id).and_modify(|landing| landing.is_provisional = false),
        }
    }

    pub fn count_unknown_landings(&self) -> usize {
        self.unknown.len()
    }

    /// Returns the first unknown landing after `previous`.
    pub fn find_unknown_landing(&self, previous: Option<LandingId>) -> Option<LandingId> {
        let later = self.unknown.range(previous.unwrap_or(get_first_id(0))..);
        later.map(|(&landing_id, _)| landing_id).find(|&landing_id| Some(landing_id) != previous)
    }

    /// Returns whether a landing is final without a charge.
    pub fn has_lost_charge(&self) -> bool {
        self.unknown.values().any(|landing| !landing.is_provisional)
    }

    /// Returns the last slot through `max_slot` to which a sum through `slot` can advance.
    pub(crate) fn find_known_slot(&self, slot: Slot, max_slot: Slot) -> Slot {
        let unknown = self.unknown.range(get_first_id(slot + 1)..).next();
        unknown.map_or(max_slot, |(&(unknown_slot, _), _)| max_slot.min(unknown_slot - 1)).max(slot)
    }

    /// Returns the known amounts of the account `id` after `slot` and through `last_slot`.
    pub(crate) fn sum_amounts(&self, id: AccountId, slot: Slot, last_slot: Slot) -> u64 {
        let amounts = self.amounts.range((id, slot + 1)..(id, last_slot.max(slot) + 1));
        amounts.fold(0, |total, (_, &amount)| total.saturating_add(amount))
    }

    /// Forgets what the sums through `slot` have. Those can wait for hours, so it merges the older amounts before `newest_slot`
    /// up to the slots at which a sum can stop.
    pub(crate) fn discard_through(&mut self, slot: Slot, newest_slot: Slot) {
        self.amounts.retain(|&(_, landing_slot), _| landing_slot > slot);
        self.unknown = self.unknown.split_off(&get_first_id(slot + 1));
        self.charged = self.charged.split_off(&get_first_id(slot + 1));
        if newest_slot > slot.max(self.merged_slot) + 2 * UNMERGED_SLOT_COUNT {
            self.merged_slot = newest_slot - UNMERGED_SLOT_COUNT;
            for ((id, landing_slot), amount) in std::mem::take(&mut self.amounts) {
                self.add_amount(id, self.find_known_slot(landing_slot, self.merged_slot), amount);
            }
        }
    }
}
