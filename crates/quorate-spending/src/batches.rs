//! The claims of a batch of intents. Each member has an ordinary claim, and these functions only save the work of treating
//! them one by one.

use quorate_types::{CapId, Charge, Slot};
use quorate_wire::{Claim, ClaimedRange};
use smallvec::SmallVec;

use crate::{Accounts, Headroom, Reservations};

/// A batch with a cap on two resources, for the cluster and for a few tokens, needs no allocation.
type RangeList = SmallVec<[ClaimedRange; 16]>;

/// Returns the sum of `charges`, sorted by cap, unless they are of several periods or it overflows.
fn sum_charges(charges: &[&Charge]) -> Option<Charge> {
    let mut sum = Charge::default();
    for charge in charges.iter().filter(|charge| !charge.is_empty()) {
        if !sum.is_empty() && sum.period_start_s != charge.period_start_s {
            return None;
        }
        sum.period_start_s = charge.period_start_s;
        for &(cap, amount) in &charge.amounts {
            match sum.amounts.iter_mut().find(|total| total.0 == cap) {
                Some(total) => total.1 = total.1.checked_add(amount)?,
                None => sum.amounts.push((cap, amount)),
            }
        }
    }
    sum.amounts.sort_unstable();
    Some(sum)
}

/// Moves the first `amount` units of `cap` from `source`, which is sorted and has them, to `claim`.
fn take_units(source: &mut [ClaimedRange], (cap, mut amount): (CapId, u64), claim: &mut Claim) {
    let first_index = source.partition_point(|range| (range.cap, range.length > 0) < (cap, true));
    for range in &mut source[first_index..] {
        let length = range.length.min(amount);
        claim.ranges.push(ClaimedRange { length, ..*range });
        (range.start, range.length, amount) = (range.start + length, range.length - length, amount - length);
        if amount == 0 {
            return;
        }
    }
}

/// Returns the ranges of `claims` with the adjacent ones merged, or `None` if two overlap.
fn merge_ranges(claims: &[&Claim]) -> Option<RangeList> {
    let mut merged = RangeList::new();
    for range in claims.iter().flat_map(|claim| &claim.ranges) {
        match merged.iter_mut().rfind(|last| last.cap == range.cap) {
            Some(last) if last.to_units().end == range.start => last.length += range.length,
            _ => merged.push(*range),
        }
    }
    merged.sort_unstable();
    let is_before =
        |left: &ClaimedRange, right: &ClaimedRange| (left.cap, left.to_units().end) <= (right.cap, right.start);
    merged.is_sorted_by(is_before).then_some(merged)
}

impl Accounts {
    /// Returns a claim for each of `charges`, or `None` unless their sum has [`Headroom::Ample`]. It reserves nothing, and the
    /// caller completes the claims with [`Claim::share_number`].
    pub fn issue_batch_claims(&mut self, charges: &[&Charge], expiry_slot: Slot) -> Option<Vec<Claim>> {
        let (sum, held) = (sum_charges(charges)?, Reservations::default());
        // Otherwise the members count toward the demand one by one.
        if self.find_headroom(&sum, expiry_slot, true) != Headroom::Ample {
            return None;
        }
        self.record_demand(&sum);
        let mut whole = self.issue_claim(&sum, 0, std::iter::empty(), &held)?;
        let create_claim = |charge: &&Charge| {
            let mut claim = Claim { ranges: SmallVec::new(), ..whole };
            charge.amounts.iter().for_each(|&amount| take_units(&mut whole.ranges, amount, &mut claim));
            claim
        };
        Some(charges.iter().map(create_claim).collect())
    }

    /// Reserves all of `claims` or none, as if they were of different intents that have no reservation yet. The caller adds
    /// each to its intent's [`Reservations`].
    pub fn try_reserve_batch(&mut self, claims: &[&Claim], expiry_slot: Slot) -> bool {
        let mut periods = claims.iter().filter(|claim| !claim.ranges.is_empty()).map(|claim| claim.get_period());
        let Some(period) = periods.next() else { return true };
        periods.all(|other| other == period)
            && merge_ranges(claims).is_some_and(|ranges| self.try_reserve_ranges(period, &ranges, expiry_slot))
    }
}
