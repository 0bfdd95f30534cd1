//! An upper bound for a sum that waits for provisional landings. Only the coverage check uses it, and no peer gets it.
//!
//! Requests with equal bytes have equal amounts. So one request's charge gives the landing's amount of each resource that
//! its token has a cap for, and that amount counts against the caps of all tokens.

use std::collections::{BTreeMap, BTreeSet};

use quorate_types::{Budget, Resource, Slot, TokenId};
use quorate_wire::{AccountId, LandedSum};

use crate::{Accounts, UnsummedLandings};

/// The provisional landings that can belong to one period.
#[derive(Default)]
struct Candidates {
    amounts: BTreeMap<Resource, u64>,
    tokens: BTreeSet<TokenId>,
}

impl Accounts {
    /// Bounds each unchecked account's sum through `slot`, through which `landings` are complete.
    pub(crate) fn refresh_sum_bounds(&mut self, landings: &UnsummedLandings, slot: Slot) {
        let ids = Vec::from_iter(self.by_id.keys().copied().filter(|&id| !self.is_checked(id)));
        for ids in ids.chunk_by(|left, right| left.period_start_s == right.period_start_s) {
            let Some(candidates) = self.sum_candidates(landings, ids[0].period_start_s, slot) else { continue };
            for &id in ids {
                let bound = self.compute_bound(id, &candidates, landings, slot);
                self.by_id.entry(id).and_modify(|account| account.check.sum_bound = bound);
            }
        }
    }

    /// Equal bytes can have two pins, so any landing from `period_start_s` on counts. Returns `None` if one has no charge.
    fn sum_candidates(&self, landings: &UnsummedLandings, period_start_s: u64, slot: Slot) -> Option<Candidates> {
        let mut candidates = Candidates::default();
        let unknown = landings.unknown.iter().take_while(|((landing_slot, _), _)| *landing_slot <= slot);
        for landing in unknown.map(|(_, landing)| landing).filter(|landing| landing.time_s >= period_start_s) {
            let ((token, charge), mut amounts) = (landing.candidate.as_ref()?, BTreeMap::new());
            for &(cap, amount) in charge.amounts.iter().filter(|(cap, _)| cap.is_charged(landing.has_failed)) {
                amounts.insert(self.find_cap(cap)?.budget.resource, amount);
            }
            candidates.tokens.insert(*token);
            for (resource, amount) in amounts {
                let sum = candidates.amounts.entry(resource).or_default();
                *sum = sum.saturating_add(amount);
            }
        }
        Some(candidates)
    }

    fn compute_bound(
        &self,
        id: AccountId,
        candidates: &Candidates,
        landings: &UnsummedLandings,
        slot: Slot,
    ) -> Option<LandedSum> {
        let (sum, resource) = (self.find_sum(id)?, self.find_cap(id.cap)?.budget.resource);
        let has_cap = |token| self.caps.contains_key(&Budget { token, resource }.to_cap_id());
        let is_named = has_cap(None) || candidates.tokens.iter().all(|&token| has_cap(Some(token)));
        let amounts =
            [landings.sum_amounts(id, sum.slot, slot), candidates.amounts.get(&resource).copied().unwrap_or(0)];
        is_named.then(|| LandedSum { slot, amount: amounts.into_iter().fold(sum.amount, u64::saturating_add) })
    }
}
