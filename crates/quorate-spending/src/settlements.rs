//! The changes that a shard collects during a pass, and applies under one lock.

use itertools::Itertools;
use quorate_types::Slot;
use quorate_wire::{AccountId, Claim, SpendingRecord};

use crate::SpendingMeter;
use crate::range_set::Units;

/// A change is merged with an adjacent one among this many of the newest. The members of a batch alternate between its caps.
const MERGE_DISTANCE: usize = 8;

/// The changes of one pass are applied in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Change {
    /// A peer has claimed the units.
    Avoid,
    /// The reserved units become undecided, or stop being so.
    Defer,
    Decide,
    Spend,
    /// A landing has spent units that this executor has not reserved.
    Adopt,
    Release,
}

#[derive(Default)]
pub struct Settlements {
    changes: Vec<(Change, AccountId, Units)>,
    /// The latest expiry of the versions whose units are spent or deferred.
    expiry_slot: Slot,
}

impl Settlements {
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    /// Keeps this executor's claims off the units of a peer's.
    pub fn avoid_claim(&mut self, claim: &Claim) {
        claim.iter_ranges().for_each(|(id, range)| self.add_change(Change::Avoid, id, range, 0));
    }

    /// Spends the units of the only known claim of a landing that this executor has not reserved, so that they leave no gap in
    /// its spent set. The comparison drops them if another claim had the grant.
    pub fn adopt_claim(&mut self, claim: &Claim, has_failed: bool, expiry_slot: Slot) {
        for (id, range) in claim.iter_ranges().filter(|(id, _)| id.cap.is_charged(has_failed)) {
            self.add_change(Change::Adopt, id, range, expiry_slot);
        }
    }

    pub(crate) fn add_change(&mut self, change: Change, id: AccountId, range: Units, expiry_slot: Slot) {
        let mut newest = self.changes.iter_mut().rev().take(MERGE_DISTANCE);
        match newest.find(|other| other.2.end == range.start && (other.0, other.1) == (change, id)) {
            Some(other) => other.2.end = range.end,
            None => self.changes.push((change, id, range)),
        }
        self.expiry_slot = self.expiry_slot.max(expiry_slot);
    }

    /// Applies the changes. Returns the records that the log must get before the outcomes that have caused them.
    pub fn apply_changes(&mut self, meter: &SpendingMeter) -> Vec<SpendingRecord> {
        let expiry_slot = std::mem::take(&mut self.expiry_slot);
        self.changes.sort_unstable_by_key(|(change, id, range)| (*change, *id, range.start));
        self.changes.dedup_by(|(change, id, range), (first_change, first_id, first_range)| {
            let is_adjacent = (*change, *id, range.start) == (*first_change, *first_id, first_range.end);
            if is_adjacent {
                first_range.end = range.end;
            }
            is_adjacent
        });
        let mut accounts = meter.lock_accounts();
        for (change, id, range) in self.changes.iter().cloned() {
            let Some(account) = accounts.open_account(id) else { continue };
            match change {
                Change::Avoid => account.allocator.avoid_range(range),
                Change::Defer => account.undecided.insert(range),
                Change::Decide => account.undecided.remove(range),
                Change::Spend | Change::Adopt => {
                    if change == Change::Spend {
                        account.reserved.remove(range.clone());
                    }
                    account.spend_units([range], expiry_slot);
                    accounts.periods.record_spending(id.period_start_s, id.period_start_s + 1);
                }
                Change::Release => {
                    // The peers may release them a round trip later.
                    account.reserved.remove(range.clone());
                    account.allocator.avoid_range(range);
                }
            }
        }
        self.changes.retain(|change| matches!(change.0, Change::Defer | Change::Spend | Change::Adopt));
        self.changes.sort_unstable_by_key(|(_, id, range)| (*id, range.start));
        let ranges = self.changes.drain(..).map(|(_, id, range)| (id, expiry_slot, range));
        accounts.create_spent_records(ranges.coalesce(|left, right| {
            match left.0 == right.0 && left.2.end >= right.2.start {
                true => Ok((left.0, expiry_slot, left.2.start..left.2.end.max(right.2.end))),
                false => Err((left, right)),
            }
        }))
    }
}
