//! The accounts in the log and in a peer's copy. Reservations are recorded with their intents instead.

use itertools::Itertools;
use quorate_types::{Budget, CapId, Slot};
use quorate_wire::{AccountId, LandedSum, LogRecord, SpendingLoss, SpendingRecord, SpentUnits, SumPosition};

use crate::range_set::{ALL_UNITS, RangeSet, Units};
use crate::{Accounts, sums};

/// A range takes at most 20 bytes, and the rest of its [`SpentUnits`] 42.
const MAX_RECORD_RANGE_COUNT: usize = 2_048;
/// Further sums are recorded as unknown, and a start takes them from the peers.
const MAX_RECORD_SUM_COUNT: usize = 4_096;

/// Returns the records of a log in which the first units of each cap are spent. `sums` are those of the landings through
/// `slot`, in the period from `period_start_s`.
pub fn create_initial_records(
    slot: Slot,
    period_start_s: u64,
    sums: impl IntoIterator<Item = (Budget, u64)>,
) -> Vec<LogRecord> {
    let mut accounts = Accounts::new(0, 3);
    accounts.sum_position = SumPosition { slot, gap_time_s: period_start_s };
    accounts.raise_min_period(period_start_s);
    for (budget, amount) in sums {
        if let Some(account) = accounts.open_account(AccountId { period_start_s, cap: budget.to_cap_id() }) {
            account.spend_units(std::iter::once(0..amount), slot);
            account.sum = Some(LandedSum { slot, amount });
        }
    }
    accounts.create_records().into_iter().map(LogRecord::Spending).collect()
}

impl Accounts {
    /// `ranges` are sorted and disjoint within each account, and come with the expiry of their versions.
    pub(crate) fn create_spent_records(
        &self,
        ranges: impl Iterator<Item = (AccountId, Slot, Units)>,
    ) -> Vec<SpendingRecord> {
        let ranges = ranges.collect_vec();
        let to_units = |ranges: &[(AccountId, Slot, Units)]| SpentUnits {
            account: ranges[0].0,
            period_end_s: self.periods.get_end_s(ranges[0].0.period_start_s),
            expiry_slot: ranges[0].1,
            ranges: ranges.iter().map(|(_, _, range)| range.clone()).collect(),
        };
        let to_record = |chunk: &[(AccountId, Slot, Units)]| {
            SpendingRecord::Spent(chunk.chunk_by(|left, right| left.0 == right.0).map(to_units).collect())
        };
        ranges.chunks(MAX_RECORD_RANGE_COUNT).map(to_record).collect()
    }

    /// Returns a record without units, which has only the end of the period of `account`.
    pub(crate) fn create_end_record(&self, account: AccountId) -> SpendingRecord {
        let period_end_s = self.periods.get_end_s(account.period_start_s);
        SpendingRecord::Spent(vec![SpentUnits { account, period_end_s, expiry_slot: 0, ranges: Default::default() }])
    }

    /// Returns records that depend on no earlier one.
    pub fn create_records(&self) -> Vec<SpendingRecord> {
        let spent = self.by_id.iter().flat_map(|(&id, account)| {
            let undecided = account.undecided.as_set();
            let slot = account.get_spent_slot().max(if undecided.is_empty() { 0 } else { account.reserved_slot });
            let units = RangeSet::find_common([account.get_spent(), undecided], 1, ALL_UNITS);
            units.iter().map(|range| (id, slot, range)).collect_vec()
        });
        let mut records = self.create_spent_records(spent);
        let find_account = |period_start_s| {
            let first = self.by_id.range(AccountId { period_start_s, cap: CapId(0) }..).next();
            first.map(|(&id, _)| id).filter(|id| id.period_start_s == period_start_s)
        };
        let unclaimed = self.periods.iter_unclaimed_starts().filter_map(find_account);
        records.extend(unclaimed.map(|id| self.create_end_record(id)));
        records.push(SpendingRecord::MinPeriod(self.periods.get_min_start_s()));
        // These records may reach the log after a later loss, so they end none.
        records.extend(Some(self.get_loss()).filter(|&loss| loss != SpendingLoss::None).map(SpendingRecord::Loss));
        records.extend(self.first_slot.map(SpendingRecord::FirstSlot));
        records.push(self.create_sums_record());
        records
    }

    /// Omits the sums that their position implies.
    fn create_sums_record(&self) -> SpendingRecord {
        let mut position = self.sum_position;
        let is_listed = |&(id, sum): &(AccountId, Option<LandedSum>)| {
            sum.map(|sum| sum.amount) != sums::create_empty_sum(position, id).map(|sum| sum.amount)
        };
        let mut sums = self.by_id.iter().map(|(&id, account)| (id, account.sum)).filter(is_listed).collect_vec();
        if let Some((newest, _)) = sums.last().filter(|_| sums.len() > MAX_RECORD_SUM_COUNT) {
            position.gap_time_s = position.gap_time_s.max(newest.period_start_s + 1);
            sums.drain(..sums.len() - MAX_RECORD_SUM_COUNT);
        }
        SpendingRecord::Sums(position, sums)
    }

    /// A replay may restore units that were dropped just before, which the comparison then drops again.
    pub fn apply_record(&mut self, record: &SpendingRecord) {
        match record {
            SpendingRecord::Spent(list) => list.iter().for_each(|units| self.adopt_units(units)),
            SpendingRecord::MinPeriod(start_s) => self.raise_min_period(*start_s),
            SpendingRecord::FirstSlot(slot) => self.first_slot = Some(self.first_slot.unwrap_or(*slot).min(*slot)),
            SpendingRecord::Loss(loss) => self.set_loss(*loss),
            SpendingRecord::Sums(position, sums) => {
                self.sum_position = *position;
                self.by_id.iter_mut().for_each(|(&id, account)| account.sum = sums::create_empty_sum(*position, id));
                for &(id, sum) in sums {
                    self.open_account(id).into_iter().for_each(|account| account.sum = sum);
                }
            }
        }
    }

    fn adopt_units(&mut self, units: &SpentUnits) {
        if let Some(account) = self.open_account(units.account) {
            account.spend_units(units.ranges.iter_ranges(), units.expiry_slot);
            self.periods.restore_period(units);
        }
    }
}
