//! When a starting executor, whose disk may have lost reservations, is *checked*: it may then reserve, and its reports count.
//!
//! - It has copied the used units of all peers, or of a quorum of checked ones. The start's own copies usually suffice.
//!   Otherwise the reports supply the rest, account by account.
//! - Or it passes the **coverage check**: the units that it and enough peers for a quorum have spent, and that none of
//!   them has reserved, number at least the sum of the landed charges. Every quorum then blocks that many units.
//!
//! A period that starts after the expiry of all lost reservations needs no check.

use quorate_types::{Cap, ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT, Slot};
use quorate_wire::{AccountId, AccountPage, SpendingCopy, SpendingRecord};

use crate::Accounts;
use crate::range_set::{ALL_UNITS, RangeSet};

/// The peers whose used units this executor has.
#[derive(Clone, Copy, Default)]
struct Sources {
    all: ExecutorSet,
    checked: ExecutorSet,
}

impl Sources {
    fn add_source(&mut self, peer: ExecutorIndex, is_checked: bool) {
        self.all.insert(peer);
        if is_checked {
            self.checked.insert(peer);
        }
    }

    fn are_sufficient(self, peers: ExecutorSet, quorum_size: usize) -> bool {
        self.all == peers || self.checked.len() >= quorum_size
    }
}

#[derive(Default)]
pub struct StartCheck {
    sources: Sources,
    is_active: bool,
    /// Every lost reservation expires by this slot.
    lost_slot: Slot,
    /// The time of a block from that slot on, once one is verified after the activation.
    lost_time_s: Option<u64>,
}

/// What an unchecked executor has from one peer's reports.
#[derive(Default)]
struct PeerUnits {
    /// The windows of all pages, and of those from after the peer was checked.
    windows: [RangeSet; 2],
    reserved: RangeSet,
    reserved_slot: Slot,
    /// The units that the peer keeps spent for the coverage check, and has not reserved.
    held: RangeSet,
}

#[derive(Default)]
pub struct AccountCheck {
    has_passed: bool,
    peers: [PeerUnits; MAX_EXECUTOR_COUNT],
    /// The unchecked peers whose spent units this executor takes over. It drops no unit meanwhile.
    pub held_for: ExecutorSet,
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
            && (check.sources.are_sufficient(self.peers, self.quorum_size)
                || check.lost_time_s.is_some_and(|time_s| self.min_period_start_s > time_s))
    }

    pub(crate) fn is_checked(&self, id: AccountId) -> bool {
        self.is_start_checked()
            || self.start_check.lost_time_s.is_some_and(|time_s| id.period_start_s > time_s)
            || self.by_id.get(&id).is_some_and(|account| account.check.has_passed)
    }

    /// Returns whether the present account `id` starts among the discarded ones. A longer `period_s` that arrives late causes it.
    fn is_discarded_early(&self, id: AccountId) -> bool {
        (id.period_start_s + 1..=self.verified_time_s).contains(&self.min_period_start_s)
    }

    pub fn has_unchecked_cap(&self) -> bool {
        self.iter_present_accounts().any(|(_, id)| !self.is_checked(id) || self.is_discarded_early(id))
    }

    /// Returns the caps for which only the checks keep the active executors from a quorum.
    pub(crate) fn iter_blocked_caps(&self) -> impl Iterator<Item = &Cap> {
        let is_blocked = |&(_, id): &(&Cap, AccountId)| {
            let unchecked = self.by_id.get(&id).map_or(ExecutorSet::EMPTY, |account| account.check.held_for);
            (self.active_peers - unchecked).len() + usize::from(self.is_checked(id)) < self.quorum_size
                || self.is_discarded_early(id)
        };
        let has_quorum = self.active_peers.len() + 1 >= self.quorum_size;
        self.iter_present_accounts().filter(move |_| has_quorum).filter(is_blocked).map(|(cap, _)| cap)
    }

    /// Returns the state for a starting peer. The caller has stored that peer's incarnation, and has then listed the
    /// reservations of the unfinished intents.
    pub fn create_copy(&self) -> SpendingCopy {
        SpendingCopy {
            is_checked: self.is_start_checked(),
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
        let SpendingCopy { is_checked, verified_slot, mut records } = copy;
        let own = self.sum_position;
        records.retain(|record| match record {
            SpendingRecord::Sums(other, _) => {
                other.slot > own.slot && (own.slot == 0 || other.gap_time_s <= own.gap_time_s)
            }
            _ => true,
        });
        records.iter().for_each(|record| self.apply_record(record));
        self.start_check.sources.add_source(peer, is_checked && is_peer_active);
        self.start_check.lost_slot = self.start_check.lost_slot.max(verified_slot);
        records
    }

    /// Ends the recovery, whose reservations the shards have restored. One beside only two peers has followed the blocks past the
    /// expiry of its lost reservations, through `followed_slot`.
    pub fn activate(&mut self, followed_slot: Slot) {
        self.start_check.lost_slot = self.start_check.lost_slot.max(followed_slot);
        self.start_check.is_active = true;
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
    pub(crate) fn record_page_for_check(&mut self, peer: ExecutorIndex, page: &AccountPage) {
        let own_index = self.own_index;
        let Some(account) = self.by_id.get_mut(&page.spent.account) else { return };
        let units = &mut account.check.peers[peer];
        units.windows[..=usize::from(page.is_checked)].iter_mut().for_each(|set| set.insert(page.window.clone()));
        // The start has copied the reservations of its sources with their intents, which release them.
        let Sources { all, checked } = self.start_check.sources;
        if !if page.is_checked { checked } else { all }.contains(peer) {
            units.reserved.replace_window(page.window.clone(), page.reserved.iter_ranges());
            units.reserved_slot = units.reserved_slot.max(page.reserved_slot);
        }
        if page.held_for.contains(own_index) {
            units.held.replace_window(page.window.clone(), page.spent.ranges.iter_ranges());
            units.held.remove_all(page.reserved.iter_ranges());
        }
    }

    /// Lets the unchecked account `id` pass its check if it can. Returns whether it has.
    pub(crate) fn try_pass_check(&mut self, id: AccountId) -> bool {
        let has_coverage = self.has_coverage(id);
        let Some(account) = self.by_id.get_mut(&id) else { return false };
        let mut sources = self.start_check.sources;
        for peer in self.peers.iter() {
            let [all, checked] = account.check.peers[peer].windows.each_ref().map(|set| *set == ALL_UNITS.into());
            if all {
                sources.add_source(peer, checked);
            }
        }
        if !has_coverage && !sources.are_sufficient(self.peers, self.quorum_size) {
            return false;
        }
        for units in std::mem::take(&mut account.check.peers).into_iter().filter(|_| !has_coverage) {
            account.spend_units(units.reserved.iter(), units.reserved_slot);
        }
        account.check.has_passed = true;
        account.comparison.discard_absences();
        self.round += 1;
        true
    }

    fn has_coverage(&self, id: AccountId) -> bool {
        let Some((account, sum)) = self.by_id.get(&id).zip(self.find_sum(id)) else { return false };
        // A unit of a later landing must not stand in for a lost one.
        let min_slot = account.get_spent_slot().max(self.start_check.lost_slot);
        if self.start_check.lost_time_s.is_none() || sum.slot < min_slot {
            return false;
        }
        let held =
            RangeSet::find_common(account.check.peers.iter().map(|units| &units.held), self.quorum_size - 1, ALL_UNITS);
        let mut covered = RangeSet::find_common([&held, account.get_spent()], 2, ALL_UNITS);
        covered.remove_all(account.reserved.as_set().iter());
        covered.get_unit_count() >= sum.amount
    }
}
