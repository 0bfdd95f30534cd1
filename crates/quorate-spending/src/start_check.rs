//! When a starting executor, whose disk may have lost reservations, is *checked*: it may then reserve, and its reports count.
//!
//! - It has copied the used units of a quorum of checked peers, or of all peers while a quorum of the disks has no
//!   [`SpendingLoss`] and none has [`SpendingLoss::AnyDisk`]. The start's own copies usually suffice. Otherwise the reports supply the rest, account by account.
//!   They name no intents, so a peer counts only once it has settled the reservations of its first report.
//! - Or it passes the **coverage check**: the units that it and enough peers for a quorum have spent, and that none of
//!   them has reserved, number at least the sum of the landed charges, or its bound. Every quorum then blocks that many units. If no
//!   executor has some of them any more, free ones are spent in their place.
//!
//! A period that starts after the expiry of all lost reservations needs no check.

use quorate_types::{Cap, ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT, Slot};
use quorate_wire::{AccountId, AccountPage, LandedSum, SpendingCopy, SpendingLoss, SpendingRecord};

use crate::Accounts;
use crate::range_set::{ALL_UNITS, RangeSet, count_units};

/// A sum's bound gets free units only after the absent executors have had this long to complete the sum.
const BOUND_DELAY_S: u64 = 5;
/// Those units stay spent, so a bound that needs more than this part of a cap waits instead.
const MAXIMUM_PER_BOUND_SURPLUS: u64 = 100;

/// The peers whose used units this executor has.
#[derive(Clone, Copy, Default)]
struct Sources {
    all: ExecutorSet,
    checked: ExecutorSet,
    /// The unchecked ones that have no loss, and those with [`SpendingLoss::AnyDisk`].
    intact: ExecutorSet,
    unbounded: ExecutorSet,
}

impl Sources {
    fn add_source(&mut self, peer: ExecutorIndex, is_checked: bool, loss: SpendingLoss) {
        self.all.insert(peer);
        match loss {
            _ if is_checked => self.checked.insert(peer),
            SpendingLoss::None => self.intact.insert(peer),
            SpendingLoss::OwnDisk => {}
            SpendingLoss::AnyDisk => self.unbounded.insert(peer),
        }
    }

    fn are_sufficient(self, peers: ExecutorSet, quorum_size: usize, own_loss: SpendingLoss) -> bool {
        let intact_count = (self.intact | self.checked).len() + usize::from(own_loss == SpendingLoss::None);
        let is_unbounded = own_loss == SpendingLoss::AnyDisk || !(self.unbounded - self.checked).is_empty();
        self.checked.len() >= quorum_size || self.all == peers && intact_count >= quorum_size && !is_unbounded
    }
}

#[derive(Default)]
pub struct StartCheck {
    sources: Sources,
    loss: SpendingLoss,
    is_active: bool,
    /// Every lost reservation expires by this slot.
    lost_slot: Slot,
    /// The time of a block from that slot on, once one is verified after the activation.
    lost_time_s: Option<u64>,
}

impl StartCheck {
    pub fn get_lost_time_s(&self) -> Option<u64> {
        self.lost_time_s
    }
}

/// What an unchecked executor has from one peer's reports.
#[derive(Default)]
struct PeerUnits {
    /// The windows of all pages, and of those from after the peer was checked.
    windows: [RangeSet; 2],
    /// The units that the peer has had reserved in every page so far.
    unsettled: RangeSet,
    loss: SpendingLoss,
    /// The units that the peer keeps spent for the coverage check, and has not reserved.
    held: RangeSet,
}

#[derive(Default)]
pub struct AccountCheck {
    has_passed: bool,
    peers: [PeerUnits; MAX_EXECUTOR_COUNT],
    /// The unchecked peers whose spent units this executor takes over. It drops no unit meanwhile.
    pub held_for: ExecutorSet,
    /// A peer's page counts only if its report repeats at least this round, and so is later than the last end of a check.
    pub min_round: u64,
    /// See `sum_bounds.rs`.
    pub sum_bound: Option<LandedSum>,
}

impl AccountCheck {
    pub fn discard_peers(&mut self, peers: ExecutorSet) {
        peers.iter().for_each(|peer| self.peers[peer] = PeerUnits::default());
    }
}

impl Accounts {
    fn is_start_checked(&self) -> bool {
        let check = &self.start_check;
        check.is_active
            && (check.sources.are_sufficient(self.peers, self.quorum_size, check.loss)
                || check.lost_time_s.is_some_and(|time_s| self.periods.get_min_start_s() > time_s))
    }

    pub(crate) fn is_checked(&self, id: AccountId) -> bool {
        self.is_start_checked()
            || self.start_check.lost_time_s.is_some_and(|time_s| id.period_start_s > time_s)
            || self.by_id.get(&id).is_some_and(|account| account.check.has_passed)
    }

    pub fn has_unchecked_cap(&self) -> bool {
        self.iter_present_accounts().any(|(_, id)| !self.is_checked(id))
    }

    pub fn get_loss(&self) -> SpendingLoss {
        self.start_check.loss
    }

    pub(crate) fn set_loss(&mut self, loss: SpendingLoss) {
        self.start_check.loss = loss;
    }

    /// Returns the record that the log must get before the start completes.
    pub fn record_loss(&mut self, loss: SpendingLoss) -> SpendingRecord {
        // An override changes nothing for an executor that has every granted claim.
        if !self.is_checked_everywhere() {
            self.set_loss(self.get_loss().max(loss));
        }
        SpendingRecord::Loss(self.get_loss())
    }

    /// Ends the loss once the checks have made up for it. Returns the record that the log should get then.
    pub fn poll_loss_end(&mut self) -> Option<SpendingRecord> {
        (self.get_loss() != SpendingLoss::None && self.is_checked_everywhere()).then(|| {
            self.set_loss(SpendingLoss::None);
            SpendingRecord::Loss(SpendingLoss::None)
        })
    }

    fn is_checked_everywhere(&self) -> bool {
        self.is_start_checked()
            || self.start_check.lost_time_s.is_some()
                && !self.has_unchecked_cap()
                && self.by_id.keys().all(|&id| self.is_checked(id))
    }

    /// Returns the caps for which only the checks keep the active executors from a quorum.
    pub(crate) fn iter_blocked_caps(&self) -> impl Iterator<Item = &Cap> {
        let is_blocked = |&(_, id): &(&Cap, AccountId)| {
            let unchecked = self.by_id.get(&id).map_or(ExecutorSet::EMPTY, |account| account.check.held_for);
            (self.active_peers - unchecked).len() + usize::from(self.is_checked(id)) < self.quorum_size
        };
        let has_quorum = self.active_peers.len() + 1 >= self.quorum_size;
        self.iter_present_accounts().filter(move |_| has_quorum).filter(is_blocked).map(|(cap, _)| cap)
    }

    /// Returns the state for a starting peer. The caller has stored that peer's incarnation, and has then listed the
    /// reservations of the unfinished intents.
    pub fn create_copy(&self) -> SpendingCopy {
        SpendingCopy {
            is_checked: self.is_start_checked(),
            loss: self.get_loss(),
            verified_slot: self.verified_slot.max(self.start_check.lost_slot),
            records: self.create_records(),
        }
    }

    /// Unites a source's state with this executor's, whose shards have got the source's reservations. Returns the records
    /// that the log must get. After the activation it does nothing.
    pub fn import_copy(
        &mut self,
        peer: ExecutorIndex,
        is_peer_active: bool,
        copy: SpendingCopy,
    ) -> Vec<SpendingRecord> {
        if self.start_check.is_active {
            return Vec::new();
        }
        let SpendingCopy { is_checked, loss, verified_slot, mut records } = copy;
        let own = self.sum_position;
        records.retain(|record| match record {
            SpendingRecord::Sums(other, _) => {
                other.slot > own.slot && (own.slot == 0 || other.gap_time_s <= own.gap_time_s)
            }
            SpendingRecord::Loss(_) => false,
            SpendingRecord::Spent(_) | SpendingRecord::MinPeriod(_) | SpendingRecord::FirstSlot(_) => true,
        });
        records.iter().for_each(|record| self.apply_record(record));
        self.start_check.sources.add_source(peer, is_checked && is_peer_active, loss);
        self.start_check.lost_slot = self.start_check.lost_slot.max(verified_slot);
        records
    }

    /// Ends the recovery, whose reservations the shards have restored. One beside only two peers has followed the blocks past the
    /// expiry of its lost reservations, through `followed_slot`. Returns the record that the log must sync before the start
    /// completes.
    pub fn activate(&mut self, followed_slot: Slot) -> Option<SpendingRecord> {
        self.start_check.lost_slot = self.start_check.lost_slot.max(followed_slot);
        self.start_check.is_active = true;
        self.refresh_periods();
        self.refresh_unit_limits();
        (!self.is_empty() && !self.is_start_checked()).then(|| self.record_loss(SpendingLoss::AnyDisk))
    }

    /// Reports the block through which the active executor has every landing.
    pub fn set_verified_block(&mut self, slot: Slot, time_s: u64) {
        if slot >= self.verified_slot {
            (self.verified_slot, self.verified_time_s) = (slot, time_s);
        }
        let check = &mut self.start_check;
        if check.is_active && check.lost_time_s.is_none() && slot >= check.lost_slot.max(1) {
            (check.lost_slot, check.lost_time_s) = (slot, Some(time_s));
        }
    }

    /// Takes the page of a peer that knows this executor's incarnation toward the check of its account.
    pub(crate) fn record_page_for_check(&mut self, peer: ExecutorIndex, page: &AccountPage, loss: SpendingLoss) {
        let own_index = self.own_index;
        let Some(account) = self.by_id.get_mut(&page.spent.account) else { return };
        let units = &mut account.check.peers[peer];
        let mut settled = RangeSet::from(page.window.clone());
        settled.remove_all(page.reserved.iter_ranges());
        let mut new_units = RangeSet::from_iter(page.reserved.iter_ranges());
        new_units.remove_all(units.windows[0].iter_within(page.window.clone()));
        units.unsettled.remove_all(settled.iter());
        units.unsettled.extend(new_units.iter());
        units.windows[..=usize::from(page.is_checked)].iter_mut().for_each(|set| set.insert(page.window.clone()));
        units.loss = loss;
        if page.held_for.contains(own_index) {
            units.held.replace_window(page.window.clone(), page.spent.ranges.iter_ranges());
            units.held.remove_all(page.reserved.iter_ranges());
        }
    }

    /// Lets the unchecked account `id` pass its check if it can. Returns whether it has.
    pub(crate) fn try_pass_check(&mut self, id: AccountId) -> bool {
        let has_coverage = self.has_coverage(id);
        let Some(account) = self.by_id.get_mut(&id) else { return false };
        let (mut sources, mut reporters) = (self.start_check.sources, ExecutorSet::EMPTY);
        for peer in self.peers.iter() {
            let units = &account.check.peers[peer];
            let [all, checked] = units.windows.each_ref().map(|set| *set == ALL_UNITS.into());
            if all && units.unsettled.is_empty() {
                sources.add_source(peer, checked, units.loss);
                reporters.insert(peer);
            }
        }
        if !has_coverage && !sources.are_sufficient(self.peers, self.quorum_size, self.start_check.loss) {
            if let Some(amount) = self.find_replaced_amount(id, reporters).filter(|_| self.is_period_open(id)) {
                self.replace_lost_units(id, amount);
            }
            return false;
        }
        account.check.peers = Default::default();
        account.check.has_passed = true;
        account.comparison.discard_absences();
        self.round += 1;
        account.check.min_round = self.round;
        true
    }

    /// Returns the amount that the coverage check needs, if `sum` includes every lost and every spent unit's landing.
    fn find_covered_amount(&self, id: AccountId, sum: Option<LandedSum>) -> Option<u64> {
        let (account, sum) = self.by_id.get(&id).zip(sum)?;
        // A unit of a later landing must not stand in for a lost one.
        let min_slot = account.get_spent_slot().max(self.start_check.lost_slot);
        (self.start_check.lost_time_s.is_some() && sum.slot >= min_slot).then_some(sum.amount)
    }

    /// Returns the amount that free units may complete: the sum once all peers are `reporters`, or else its bound, in which
    /// the provisional landings of other tokens have no units.
    fn find_replaced_amount(&self, id: AccountId, reporters: ExecutorSet) -> Option<u64> {
        if let Some(amount) = self.find_covered_amount(id, self.find_sum(id)) {
            return (reporters == self.peers).then_some(amount);
        }
        let account = self.by_id.get(&id).filter(|_| reporters.len() + 1 >= self.quorum_size)?;
        let amount = self.find_covered_amount(id, account.check.sum_bound)?;
        let is_due = self.verified_time_s >= self.start_check.lost_time_s? + BOUND_DELAY_S;
        let max_surplus = self.get_maximum(id.cap) / MAXIMUM_PER_BOUND_SURPLUS;
        (is_due && amount.saturating_sub(account.count_used_units()) <= max_surplus).then_some(amount)
    }

    /// Spends as many free units as `amount` exceeds the used ones. It takes the lowest, so that all unchecked executors
    /// choose the same. The coverage check counts units and not their landings, so it stays sound.
    fn replace_lost_units(&mut self, id: AccountId, amount: u64) {
        let Some(account) = self.by_id.get_mut(&id) else { return };
        let mut missing_count = amount.saturating_sub(account.count_used_units());
        if missing_count == 0 {
            return;
        }
        let mut free = RangeSet::from(ALL_UNITS);
        free.remove_all(account.get_spent().iter().chain(account.reserved.as_set().iter()));
        let take_units = |range: std::ops::Range<u64>| {
            let count = count_units(&range).min(missing_count);
            missing_count -= count;
            (count > 0).then(|| range.start..range.start + count)
        };
        account.spend_units(free.iter().map_while(take_units), 0);
        self.periods.record_spending(id.period_start_s, 0);
    }

    fn has_coverage(&self, id: AccountId) -> bool {
        let Some(account) = self.by_id.get(&id) else { return false };
        let sums = [self.find_sum(id), account.check.sum_bound];
        let Some(amount) = sums.into_iter().find_map(|sum| self.find_covered_amount(id, sum)) else { return false };
        let held =
            RangeSet::find_common(account.check.peers.iter().map(|units| &units.held), self.quorum_size - 1, ALL_UNITS);
        let mut covered = RangeSet::find_common([&held, account.get_spent()], 2, ALL_UNITS);
        covered.remove_all(account.reserved.as_set().iter());
        covered.get_unit_count() >= amount
    }
}
