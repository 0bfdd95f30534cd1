//! Sends the accounts to the peers every second, page by page, and applies the peers' pages.

use itertools::Itertools;
use quorate_rules::Incarnations;
use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT};
use quorate_wire::{AccountId, AccountPage, SpendingRecord, SpendingReport, SpentUnits};

use crate::Accounts;
use crate::range_set::ALL_UNITS;

const PASS_INTERVAL_US: u64 = 1_000_000;
/// The interval while an account is unchecked here or at a peer, and after a peer's return.
const URGENT_PASS_INTERVAL_US: u64 = 50_000;
const REPORT_INTERVAL_US: u64 = 2_000;
/// A caller that polls less often gets the reports of at most this time at once.
const MAX_REPORT_LAG_US: u64 = 32_000;
const BURST_INTERVAL_US: u64 = 250_000;
const REFRESH_INTERVAL_US: u64 = 1_000_000;
/// A report has about this many ranges, and so fits one packet. A page counts as [`PAGE_RANGE_COUNT`] more.
const MAX_REPORT_RANGE_COUNT: usize = 96;
const PAGE_RANGE_COUNT: usize = 6;

/// The part of the spending state that only the thread with the peers' links uses.
pub struct SpendingReporter {
    /// Tells this process's rounds from those of any other.
    nonce: u64,
    incarnations: Incarnations,
    peer_rounds: [u64; MAX_EXECUTOR_COUNT],
    /// The first unit of the next page, while a pass runs.
    cursor: Option<(AccountId, u64)>,
    reported_us: u64,
    is_urgent: bool,
    next_burst_us: u64,
    next_refresh_us: u64,
}

impl SpendingReporter {
    pub fn new(nonce: u64) -> Self {
        Self {
            nonce,
            incarnations: Incarnations::default(),
            peer_rounds: Default::default(),
            cursor: None,
            reported_us: 0,
            is_urgent: true,
            next_burst_us: 0,
            next_refresh_us: 0,
        }
    }

    /// Does the periodic work of the active executor. Returns the next report that is due for `active_peers`.
    pub fn poll_report(
        &mut self,
        accounts: &mut Accounts,
        now_us: u64,
        active_peers: ExecutorSet,
    ) -> Option<SpendingReport> {
        self.is_urgent |= !(active_peers - std::mem::replace(&mut accounts.active_peers, active_peers)).is_empty();
        if now_us >= self.next_burst_us {
            self.next_burst_us = now_us + BURST_INTERVAL_US;
            accounts.by_id.values_mut().for_each(|account| account.allocator.start_burst_interval());
            self.is_urgent |= accounts.open_unchecked_accounts();
        }
        if now_us >= self.next_refresh_us {
            self.next_refresh_us = now_us + REFRESH_INTERVAL_US;
            for account in accounts.by_id.values_mut() {
                account.comparison.discard_spent_units(accounts.peers - active_peers);
                account.refresh_holes();
                account.refresh_candidates(accounts.verified_slot);
            }
            accounts.refresh_periods();
            accounts.refresh_unit_limits();
        }
        let interval_us = match self.cursor {
            Some(_) => REPORT_INTERVAL_US,
            None if self.is_urgent => URGENT_PASS_INTERVAL_US,
            None => PASS_INTERVAL_US,
        };
        if now_us < self.reported_us + interval_us {
            return None;
        }
        let cursor = self.cursor.or(accounts.by_id.keys().next().map(|&id| (id, 0)))?;
        self.is_urgent &= self.cursor.is_some();
        let due_us = self.cursor.map_or(now_us, |_| self.reported_us + REPORT_INTERVAL_US);
        let pages;
        (pages, self.cursor) = accounts.create_pages(cursor);
        self.is_urgent |= pages.iter().any(|page| !page.is_checked);
        self.reported_us = due_us.max(now_us.saturating_sub(MAX_REPORT_LAG_US));
        let mut rounds = self.peer_rounds;
        rounds[accounts.own_index] = self.nonce.wrapping_add(accounts.round);
        let (verified_slot, min_period_start_s) = (accounts.verified_slot, accounts.periods.get_min_start_s());
        Some(SpendingReport { verified_slot, min_period_start_s, loss: accounts.get_loss(), rounds, pages })
    }

    /// Applies the report of the current incarnation of `peer`, whose packet had `incarnations`, to the active executor.
    /// Returns the records that the log must get.
    pub fn handle_report(
        &mut self,
        accounts: &mut Accounts,
        peer: ExecutorIndex,
        incarnations: &Incarnations,
        report: &SpendingReport,
    ) -> Vec<SpendingRecord> {
        let superseded = self.incarnations.merge(incarnations);
        if !superseded.is_empty() {
            accounts.by_id.values_mut().for_each(|account| account.check.discard_peers(superseded));
        }
        self.peer_rounds[peer] = report.rounds[peer];
        accounts.raise_min_period(report.min_period_start_s);
        let mut records = Vec::new();
        let round =
            Some(report.rounds[accounts.own_index].wrapping_sub(self.nonce)).filter(|&round| round <= accounts.round);
        for page in &report.pages {
            self.is_urgent |= !page.is_checked;
            records.extend(accounts.apply_page(peer, report, page, round));
        }
        records
    }
}

impl Accounts {
    /// Opens the unchecked accounts of the present period, so that their checks precede the first intent, and those without a
    /// sum, which a peer then reports. Returns whether one is unchecked.
    fn open_unchecked_accounts(&mut self) -> bool {
        let ids = self.iter_present_accounts().map(|(_, id)| id);
        let ids = ids.filter(|&id| !self.is_checked(id) || self.find_sum(id).is_none()).collect_vec();
        ids.iter().filter(|&&id| self.open_account(id).is_some() && !self.is_checked(id)).count() > 0
    }

    /// Returns the pages of one report from `cursor` on, and the cursor of the next unless they end the pass.
    fn create_pages(&self, (first_id, first_unit): (AccountId, u64)) -> (Vec<AccountPage>, Option<(AccountId, u64)>) {
        let (mut pages, mut free_count) = (Vec::new(), MAX_REPORT_RANGE_COUNT);
        for (&id, account) in self.by_id.range(first_id..) {
            let mut window = if id == first_id { first_unit..ALL_UNITS.end } else { ALL_UNITS };
            if free_count <= 2 * PAGE_RANGE_COUNT {
                return (pages, Some((id, window.start)));
            }
            let sets = [account.get_spent(), account.reserved.as_set()];
            let starts = sets.map(|set| set.iter_within(window.clone()).map(|range| range.start));
            window.end = starts.into_iter().kmerge().nth(free_count - PAGE_RANGE_COUNT).unwrap_or(window.end);
            let [spent, reserved]: [quorate_wire::PackedRanges; 2] =
                sets.map(|set| set.iter_within(window.clone()).collect());
            free_count = free_count.saturating_sub(spent.count_ranges() + reserved.count_ranges() + PAGE_RANGE_COUNT);
            pages.push(AccountPage {
                window: window.clone(),
                spent: SpentUnits {
                    account: id,
                    period_end_s: self.periods.get_end_s(id.period_start_s),
                    expiry_slot: account.get_spent_slot(),
                    ranges: spent,
                },
                reserved,
                is_checked: self.is_checked(id),
                held_for: account.check.held_for,
                sum: self.find_sum(id),
            });
            if window.end < ALL_UNITS.end {
                return (pages, Some((id, window.end)));
            }
        }
        (pages, None)
    }

    /// `round` is the one of this process that `report` repeats, unless the peer has heard none.
    fn apply_page(
        &mut self,
        peer: ExecutorIndex,
        report: &SpendingReport,
        page: &AccountPage,
        round: Option<u64>,
    ) -> Vec<SpendingRecord> {
        let (id, quorum_size, next_round) = (page.spent.account, self.quorum_size, self.round + 1);
        let (is_checked, maximum) = (self.is_checked(id), self.get_maximum(id.cap));
        let Some(account) = self.open_account(id) else { return Vec::new() };
        let is_recent = round.is_some_and(|round| round >= account.check.min_round);
        account.avoid_spent_units(page.spent.ranges.iter_ranges(), page.window.clone());
        page.reserved.iter_ranges().for_each(|range| account.allocator.avoid_range(range));
        let common = account.comparison.record_spent_units(peer, page, quorum_size);
        let adopted = if is_checked && page.is_checked { common } else { page.spent.ranges.iter_ranges().collect() };
        let mut new_units = account.adopt_units(&adopted, page.window.clone(), page.spent.expiry_slot);
        if page.spent.ranges.iter_ranges().any(|range| range.end > maximum) {
            account.refresh_unit_limit(maximum);
        }
        let has_ended_check = page.is_checked && account.check.held_for.contains(peer);
        if has_ended_check {
            account.check.held_for.remove(peer);
            account.comparison.discard_absences();
            account.check.min_round = next_round;
            self.round = next_round;
        } else if !page.is_checked {
            account.check.held_for.insert(peer);
        } else if is_checked && is_recent && account.check.held_for.is_empty() {
            let dropped = account.comparison.count_absences(peer, report.verified_slot, page, quorum_size);
            account.drop_units(&dropped);
        }
        let has_landing = page.sum.is_some_and(|sum| sum.amount > 0);
        let has_later_end = (has_landing || page.spent.ranges.count_ranges() > 0)
            && self.periods.record_end(id.period_start_s, page.spent.period_end_s);
        if !adopted.is_empty() {
            self.periods.record_spending(id.period_start_s, page.spent.period_end_s);
        }
        if has_landing {
            self.periods.record_landing(id.period_start_s);
        }
        page.sum.into_iter().for_each(|sum| self.adopt_sum(id, sum));
        if !is_checked && is_recent {
            self.record_page_for_check(peer, page, report.loss);
            if self.try_pass_check(id) {
                new_units = self.by_id[&id].get_spent().clone();
            }
        }
        let expiry_slot = self.by_id[&id].get_spent_slot();
        let mut records = self.create_spent_records(new_units.iter().map(|range| (id, expiry_slot, range)));
        records.extend(has_later_end.then(|| self.create_end_record(id)));
        records
    }
}
