//! The exact sum of each account: the charges in the outcomes of the verified blocks. It is the same at every executor, so
//! one that lacks a charge takes a peer's sum. Only the coverage check and the status need it.

use quorate_types::{Cap, Slot};
use quorate_wire::{AccountId, LandedSum, SumPosition};

use crate::account::Account;
use crate::{Accounts, UnsummedLandings};

/// An account is kept until a landing's period starts this long after its end.
const ACCOUNT_RETENTION_S: u64 = 60;

/// One cap in the period of the verified block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CapUsage {
    pub cap: Cap,
    /// The sum of the charges of the landings that this executor has or, if one is unknown, the number of spent units.
    pub spent: u64,
    /// The slot through which that sum is complete.
    pub sum_slot: Option<Slot>,
    /// The further units that this executor cannot reserve.
    pub reserved: u64,
    pub period_end_s: u64,
}

/// Returns the sum of an account that no summed landing has charged.
pub fn create_empty_sum(position: SumPosition, id: AccountId) -> Option<LandedSum> {
    (id.period_start_s >= position.gap_time_s).then_some(LandedSum::default())
}

impl Accounts {
    /// Returns the slots after which and through which the landings are to be summed next, unless there is no cap or the
    /// executor is not active.
    pub fn poll_unsummed_slots(&mut self) -> Option<(Slot, Slot)> {
        if self.is_empty() {
            self.sum_position.slot = self.sum_position.slot.max(self.verified_slot);
        }
        (!self.is_empty() && self.verified_slot > 0).then_some((self.sum_position.slot, self.verified_slot))
    }

    /// Returns the slot after which the sums need every landing.
    pub fn get_summed_slot(&self) -> Slot {
        self.sum_position.slot.max(self.first_slot.unwrap_or(0))
    }

    /// Advances each sum toward `slot`, through which `landings` are complete, as far as their charges are known. An account
    /// that has a peer's sum past an unknown charge continues from there. Returns whether all charges were known.
    pub fn add_landings(&mut self, landings: &mut UnsummedLandings, slot: Slot) -> bool {
        landings.amounts.keys().for_each(|&(id, _)| _ = self.open_account(id));
        for (&id, account) in &mut self.by_id {
            let Some(sum) = &mut account.sum else { continue };
            let start_slot = sum.slot.max(self.sum_position.slot);
            sum.slot = landings.find_known_slot(start_slot, slot);
            sum.amount = sum.amount.saturating_add(landings.sum_amounts(id, start_slot, sum.slot));
        }
        self.sum_position.slot = landings.find_known_slot(self.sum_position.slot, slot);
        // A quorum has agreed on the period of a landing, whereas one wrong block time would discard the present account.
        let newest_start_s = landings.amounts.last_key_value().map_or(0, |((id, _), _)| id.period_start_s);
        let starts_s = self.by_id.keys().map(|id| id.period_start_s);
        let start_s = starts_s.take_while(|start_s| start_s + ACCOUNT_RETENTION_S <= newest_start_s).last();
        self.raise_min_period(start_s.unwrap_or(0));
        landings.amounts.retain(|(id, _), _| id.period_start_s >= self.periods.get_min_start_s());
        landings.discard_through(self.sum_position.slot, slot);
        self.merged_slot = landings.merged_slot;
        if self.sum_position.slot < slot {
            self.refresh_sum_bounds(landings, slot);
        }
        self.sum_position.slot == slot
    }

    /// Gives up on the unknown landings from before the present period, so that its sums need not wait for them.
    pub fn skip_earlier_landings(&mut self, landings: &mut UnsummedLandings) {
        let start_s = self.periods.find_period(self.verified_time_s).start;
        while let Some(entry) = landings.unknown.first_entry().filter(|entry| entry.get().time_s < start_s) {
            let ((slot, _), landing) = entry.remove_entry();
            self.sum_position.gap_time_s = self.sum_position.gap_time_s.max(landing.time_s + 1);
            for (_, account) in self.by_id.iter_mut().take_while(|(id, _)| id.period_start_s <= landing.time_s) {
                account.sum.take_if(|sum| sum.slot < slot);
            }
        }
    }

    /// Gives up on the landings through `slot`, which is verified. Their periods' sums are unknown until a peer has them.
    pub fn skip_landings(&mut self, landings: &mut UnsummedLandings, slot: Slot) {
        landings.discard_through(slot, slot);
        self.sum_position = SumPosition { slot, gap_time_s: self.verified_time_s + 1 };
        for (_, account) in self.by_id.iter_mut().filter(|(id, _)| id.period_start_s <= self.verified_time_s) {
            account.sum.take_if(|sum| sum.slot < slot);
        }
    }

    /// Keeps the charges in `landings` that no sum has yet, for the status.
    pub fn publish_unsummed(&mut self, landings: &UnsummedLandings) {
        self.unsummed_amounts.clone_from(&landings.amounts);
    }

    pub(crate) fn raise_min_period(&mut self, start_s: u64) {
        if self.periods.raise_min_start(start_s) {
            self.by_id.retain(|id, _| id.period_start_s >= start_s);
        }
    }

    pub(crate) fn find_sum(&self, id: AccountId) -> Option<LandedSum> {
        let sum = self.by_id.get(&id).map_or(create_empty_sum(self.sum_position, id), |account| account.sum)?;
        Some(LandedSum { slot: sum.slot.max(self.sum_position.slot), ..sum })
    }

    /// Takes a peer's sum if it reaches at least as far as this executor's, and is no lower. While a cap is added or
    /// removed, the executors can disagree on whether it applies to a landing.
    pub(crate) fn adopt_sum(&mut self, id: AccountId, sum: LandedSum) {
        let own = self.find_sum(id).unwrap_or(LandedSum { slot: self.sum_position.slot, amount: 0 });
        let is_further = sum.slot >= own.slot.max(self.merged_slot) && sum.amount >= own.amount;
        if let Some(account) = self.by_id.get_mut(&id).filter(|_| is_further) {
            account.sum = Some(sum);
        }
    }

    pub fn list_usage(&self) -> Vec<CapUsage> {
        let period = self.periods.find_period(self.verified_time_s);
        let to_usage = |cap: &Cap| {
            let id = AccountId { period_start_s: period.start, cap: cap.budget.to_cap_id() };
            let (account, sum) = (self.by_id.get(&id), self.find_sum(id));
            let add_unsummed = |sum: LandedSum| {
                let amounts = self.unsummed_amounts.range((id, sum.slot + 1)..=(id, Slot::MAX));
                amounts.fold(sum.amount, |total, (_, &amount)| total.saturating_add(amount))
            };
            let spent = sum.map(add_unsummed).or(account.map(Account::count_spent_units)).unwrap_or(0);
            let reserved = account.map_or(0, Account::count_used_units).saturating_sub(spent);
            CapUsage { cap: cap.clone(), spent, sum_slot: sum.map(|sum| sum.slot), reserved, period_end_s: period.end }
        };
        let mut usage = Vec::from_iter(self.caps.values().map(to_usage));
        usage.sort_by(|left, right| left.cap.name.cmp(&right.cap.name));
        usage
    }
}
