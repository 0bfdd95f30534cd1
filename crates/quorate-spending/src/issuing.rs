//! Whether a charge fits, and the claim for it. Nothing here affects safety.

use quorate_types::{CapId, Charge, Slot};
use quorate_wire::{AccountId, Claim, ClaimedRange};

use crate::account::Account;
use crate::allocator::{Demand, Rank};
use crate::range_set::{RangeSet, count_units};
use crate::{Accounts, Reservations};

/// The worst state of the caps that a charge counts against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Headroom {
    Ample,
    /// The charge exceeds this executor's share of the free units.
    Large,
    /// It also takes a cap past its half.
    Scarce,
    /// The recent charges together exceed that share.
    Contended,
    /// This executor may not reserve yet.
    Unchecked,
    /// The charge fits only if other reservations are released.
    Reserved,
    Spent,
}

fn iter_amounts(charge: &Charge) -> impl Iterator<Item = (AccountId, u64)> {
    charge.amounts.iter().map(|&(cap, amount)| (AccountId { period_start_s: charge.period_start_s, cap }, amount))
}

impl Accounts {
    /// Returns whether no release can make room for `charge`.
    pub fn is_spent(&self, charge: &Charge) -> bool {
        iter_amounts(charge).any(|(id, amount)| {
            let spent = self.by_id.get(&id).map_or(0, Account::count_spent_units);
            amount > self.get_maximum(id.cap).saturating_sub(spent)
        })
    }

    /// Returns whether `charge` would take the spent and the reserved units of a cap past its half.
    pub fn is_past_half(&self, charge: &Charge) -> bool {
        iter_amounts(charge).any(|(id, amount)| {
            let count_units = |account: &Account| {
                account.count_spent_units().saturating_add(account.reserved.as_set().get_unit_count())
            };
            self.by_id.get(&id).map_or(0, count_units).saturating_add(amount) > self.get_maximum(id.cap) / 2
        })
    }

    /// Returns whether this executor may reserve free units for `charge`, of a version that expires at `expiry_slot`.
    pub fn may_reserve_charge(&mut self, charge: &Charge, expiry_slot: Slot) -> bool {
        iter_amounts(charge).all(|(id, _)| self.open_account(id).is_some() && self.may_reserve(id, expiry_slot))
    }

    pub(crate) fn get_rank(&self) -> Rank {
        let active_index = self.active_peers.filter(|peer| peer < self.own_index).len() as u64;
        Rank { index: self.own_index as u64, count: self.peers.len() as u64 + 1, active_index }
    }

    /// Assesses a claim of this executor for `charge`, which with `is_new` counts toward its recent demand.
    pub fn assess_headroom(
        &mut self,
        charge: &Charge,
        expiry_slot: Slot,
        held: &Reservations,
        is_new: bool,
    ) -> Headroom {
        if self.is_spent(charge) {
            return Headroom::Spent;
        }
        self.exclude_reservations(held, |accounts| {
            if is_new {
                accounts.record_demand(charge);
            }
            accounts.find_headroom(charge, expiry_slot, false)
        })
    }

    pub(crate) fn record_demand(&mut self, charge: &Charge) {
        for (id, amount) in iter_amounts(charge) {
            self.open_account(id).into_iter().for_each(|account| account.allocator.record_demand(amount));
        }
    }

    /// With `is_uncounted`, the recent demand does not include `charge`.
    pub(crate) fn find_headroom(&mut self, charge: &Charge, expiry_slot: Slot, is_uncounted: bool) -> Headroom {
        let rank = self.get_rank();
        let assess_amount = |(id, amount): (AccountId, u64)| {
            let (maximum, may_reserve) = (self.get_maximum(id.cap), self.may_reserve(id, expiry_slot));
            let Some(account) = self.open_account(id).filter(|_| may_reserve) else { return Headroom::Unchecked };
            let free_count = account.count_free_units(maximum);
            let is_past_half = (maximum - free_count).saturating_add(amount) > maximum / 2;
            let demand = account.allocator.get_demand().saturating_add(if is_uncounted { amount } else { 0 });
            let share = free_count / rank.count;
            if !account.has_room(amount, maximum) {
                Headroom::Reserved
            } else if !is_past_half && account.allocator.has_room_in_share(rank, amount, maximum) {
                Headroom::Ample
            } else if demand > share.max(amount) {
                Headroom::Contended
            } else if amount <= share {
                Headroom::Ample
            } else if is_past_half {
                Headroom::Scarce
            } else {
                Headroom::Large
            }
        };
        iter_amounts(charge).map(assess_amount).max().unwrap_or(Headroom::Ample)
    }

    /// Notes that intents contend for the scarcest cap of `charge`. Returns since when they have.
    pub fn record_contention(&mut self, charge: &Charge, now_us: u64) -> u64 {
        let count_charges = |&(id, amount): &(AccountId, u64)| {
            self.get_maximum(id.cap).saturating_sub(self.by_id.get(&id).map_or(0, Account::count_spent_units)) / amount
        };
        let id = iter_amounts(charge).min_by_key(count_charges).map(|(id, _)| id);
        id.and_then(|id| self.open_account(id)).map_or(now_us, |account| account.allocator.record_contention(now_us))
    }

    /// Returns whether `charge` fits beside the spent and the reserved units, as a dry run requires.
    pub fn has_room(&self, charge: &Charge) -> bool {
        let has_room = |(id, amount): (AccountId, u64)| {
            self.by_id.get(&id).is_none_or(|account| account.has_room(amount, self.get_maximum(id.cap)))
        };
        !self.is_spent(charge) && iter_amounts(charge).all(has_room)
    }

    /// Returns the values of the cap that has the least room for `charge`.
    pub fn describe_shortage(&self, charge: &Charge) -> String {
        let describe_amount = |(id, amount): (AccountId, u64)| {
            let (cap, account) = (self.find_cap(id.cap)?, self.by_id.get(&id));
            let spent = account.map_or(0, Account::count_spent_units);
            let reserved = account.map_or(0, Account::count_used_units).saturating_sub(spent);
            let text = format!(
                "amount={amount}, spent={spent} and reserved={reserved} exceed {}={}; the period ends at Unix time {}",
                cap.name,
                cap.maximum,
                self.periods.find_period(id.period_start_s).end
            );
            Some((i128::from(cap.maximum) - i128::from(spent) - i128::from(reserved) - i128::from(amount), text))
        };
        iter_amounts(charge).filter_map(describe_amount).min().map(|(_, text)| text).unwrap_or_default()
    }

    /// Returns a claim for `charge` whose units are free here. It reuses those of the intent's `earlier` claims, which other
    /// executors may have reserved.
    pub fn issue_claim<'a>(
        &mut self,
        charge: &Charge,
        attempt: u8,
        earlier: impl Iterator<Item = &'a Claim> + Clone,
        held: &Reservations,
    ) -> Option<Claim> {
        let mut claimed = smallvec::SmallVec::new();
        let rank = self.get_rank();
        self.exclude_reservations(held, |accounts| {
            iter_amounts(charge).enumerate().try_for_each(|(index, (id, amount))| {
                let later_count = 2 * (charge.amounts.len() - index - 1);
                let max_range_count = Claim::MAX_RANGE_COUNT.checked_sub(claimed.len() + later_count)?;
                let (maximum, min_peer_count) = (accounts.get_maximum(id.cap), accounts.quorum_size - 1);
                let account = accounts.open_account(id)?;
                let maximum = account.get_unit_limit(maximum);
                let (allocator, [spent, reserved], comparison) = account.split_allocator();
                let earlier = earlier.clone().flat_map(Claim::iter_ranges).filter(|entry| entry.0 == id);
                let mut reusable = RangeSet::from_iter(earlier.map(|(_, range)| range.start..range.end.min(maximum)));
                for range in reusable.clone().iter() {
                    reusable.remove_all(spent.iter_within(range.clone()).chain(reserved.iter_within(range)));
                }
                let reused = take_units(&reusable, amount, max_range_count / 2);
                let demand = Demand {
                    amount: amount - reused.get_unit_count(),
                    maximum,
                    max_range_count: max_range_count - reused.iter().count(),
                    used: [spent, reserved, &reused],
                };
                // A unit that fewer peers have spent may be one that they are about to drop.
                let ranges =
                    allocator.allocate_units(rank, &demand, || comparison.find_spent_by_peers(min_peer_count))?;
                claimed.extend(reused.iter().chain(ranges).map(|range| to_claimed_range(id.cap, range)));
                Some(())
            })
        })?;
        claimed.sort_unstable();
        Some(Claim::new(attempt, self.find_claimed_period(charge), claimed))
    }
}

fn to_claimed_range(cap: CapId, range: std::ops::Range<u64>) -> ClaimedRange {
    ClaimedRange { cap, start: range.start, length: count_units(&range) }
}

/// Returns the first `max_unit_count` units of the first `max_range_count` ranges of `set`.
fn take_units(set: &RangeSet, max_unit_count: u64, max_range_count: usize) -> RangeSet {
    let mut taken = RangeSet::default();
    for range in set.iter().take(max_range_count) {
        taken.insert(range.start..range.start + count_units(&range).min(max_unit_count - taken.get_unit_count()));
    }
    taken
}
