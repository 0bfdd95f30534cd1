//! One intent's reservations, from the claim to the spent set.
//!
//! A reservation is released if the intent is refused, if another version is certified or lands, if a higher claim of its version has a
//! grant, if a quorum has spent another claim of its version, if it has expired without a landing, or if no executor can have counted it.
//! Otherwise its units are spent.

use quorate_rules::{ClaimNumber, GrantTally, Quorums};
use quorate_types::{ExecutorIndex, ExecutorSet, Outcome};
use quorate_wire::{Reservation, SignatureHead, VoteCheck};
use smallvec::SmallVec;

use crate::settlements::Change;
use crate::{Accounts, Settlements};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// The value is the number of reservations that the intent had made before.
    Unsynced(u32),
    Synced,
    /// From the log or from a source. It may overlap another intent's, so it blocks its units but counts toward no grant.
    Restored,
}

#[derive(Clone)]
struct Entry {
    reservation: Reservation,
    number: ClaimNumber,
    stage: Stage,
}

#[derive(Clone, Default)]
pub struct Reservations {
    entries: SmallVec<[Entry; 1]>,
    total_count: u32,
    tally: GrantTally<VoteCheck>,
    /// The executors that have spent each claim. Only a landing with rival claims has it.
    spent_tally: Option<Box<GrantTally<VoteCheck>>>,
    /// The intent has landed, and `entries` are undecided.
    is_deferred: bool,
}

impl Reservations {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Reservation> {
        self.entries.iter().map(|entry| &entry.reservation)
    }

    /// Returns how many reservations the intent has made or restored, released ones included.
    pub fn get_total_count(&self) -> u32 {
        self.total_count
    }

    pub fn get_tally(&self) -> &GrantTally<VoteCheck> {
        &self.tally
    }

    /// Returns the claims that `author` is known to have reserved and synced.
    pub fn list_claims(&self, author: ExecutorIndex) -> Vec<(VoteCheck, ClaimNumber)> {
        self.tally.iter_reservations().filter(|row| row.2.contains(author)).map(|row| (row.0, row.1)).collect()
    }

    /// Returns the claims of the version `check` that this process has reserved, and whether each is synced.
    pub fn iter_own_claims(&self, check: VoteCheck) -> impl Iterator<Item = (ClaimNumber, bool)> {
        let own = self.entries.iter().filter(move |entry| entry.reservation.check == check);
        own.filter(|entry| entry.stage != Stage::Restored).map(|entry| (entry.number, entry.stage == Stage::Synced))
    }

    /// Returns whether `accounts` had the units free. The caller has checked that they cover the version's charge.
    pub fn try_reserve(&mut self, accounts: &mut Accounts, reservation: Reservation, number: ClaimNumber) -> bool {
        let is_reserved = accounts.try_reserve(&reservation.claim, reservation.expiry_slot, self);
        if is_reserved {
            self.add_reserved(reservation, number);
        }
        is_reserved
    }

    /// Keeps a reservation whose units the accounts have just reserved.
    pub fn add_reserved(&mut self, reservation: Reservation, number: ClaimNumber) {
        self.add_entry(Entry { reservation, number, stage: Stage::Unsynced(self.total_count) });
    }

    /// Given those of a batch's representative, returns the reservations of the member with the version `check` and the claim
    /// `number`. `reservation` is the member's, which exists if the representative has one.
    pub fn copy_for_member(&self, check: VoteCheck, number: ClaimNumber, reservation: Option<Reservation>) -> Self {
        let mut tally = self.tally.clone();
        tally.replace_claim(check, number);
        let to_entry = |(entry, reservation): (&Entry, _)| Entry { reservation, number, stage: entry.stage };
        let entries: SmallVec<_> = self.entries.iter().zip(reservation).map(to_entry).collect();
        assert_eq!(entries.len(), self.entries.len(), "the members of a batch differ in their reservations");
        Self { entries, tally, spent_tally: None, ..*self }
    }

    /// Blocks the units of a reservation from the log or from a source.
    pub fn restore_reservation(&mut self, accounts: &mut Accounts, reservation: &Reservation) {
        if !self.entries.iter().any(|entry| entry.stage == Stage::Restored && entry.reservation == *reservation) {
            accounts.add_reservation(
                reservation.claim.get_period(),
                &reservation.claim.ranges,
                reservation.expiry_slot,
            );
            let number = reservation.claim.number;
            self.add_entry(Entry { reservation: reservation.clone(), number, stage: Stage::Restored });
        }
    }

    fn add_entry(&mut self, entry: Entry) {
        self.entries.push(entry);
        self.total_count += 1;
    }

    /// Counts those of the first `total_count` reservations that were not synced before. Returns their number.
    pub fn count_synced(&mut self, quorums: &Quorums, own_index: ExecutorIndex, total_count: u32) -> usize {
        let is_new = |entry: &&mut Entry| matches!(entry.stage, Stage::Unsynced(index) if index < total_count);
        let count_entry = |entry: &mut Entry| {
            entry.stage = Stage::Synced;
            self.tally.count_reservation(quorums, own_index, entry.reservation.check, entry.number);
        };
        self.entries.iter_mut().filter(is_new).map(count_entry).count()
    }

    /// Counts a synced reservation of the current incarnation of the peer `author`.
    pub fn count_peer(&mut self, quorums: &Quorums, author: ExecutorIndex, check: VoteCheck, number: ClaimNumber) {
        self.tally.count_reservation(quorums, author, check, number);
    }

    pub fn discard_authors(&mut self, authors: ExecutorSet) {
        self.tally.discard_authors(authors);
        self.spent_tally.iter_mut().for_each(|tally| tally.discard_authors(authors));
    }

    /// Releases the reservations of the versions that cannot be the certified one.
    pub fn release_versions(&mut self, settlements: &mut Settlements, is_excluded: impl Fn(VoteCheck) -> bool) {
        self.remove_entries(settlements, false, |entry| is_excluded(entry.reservation.check));
    }

    pub fn release_superseded(&mut self, settlements: &mut Settlements) {
        let tally = std::mem::take(&mut self.tally);
        self.remove_entries(settlements, false, |entry| tally.is_superseded(entry.reservation.check, entry.number));
        self.tally = tally;
    }

    /// Spends this process's reservation of a landing's highest known grant, if a higher claim is reserved without one.
    /// Returns that granted claim, which the caller reports to the peers. The landing must be synced.
    ///
    /// The higher claim may have a grant that only others know, so its holders need a quorum's reports to release it.
    pub fn spend_granted_claim(&mut self, settlements: &mut Settlements) -> Option<(VoteCheck, ClaimNumber)> {
        let is_contested_grant = |&(check, number): &(VoteCheck, ClaimNumber)| {
            self.tally.find_grant(check) == Some(number)
                && self.tally.iter_reservations().any(|row| row.0 == check && row.1 > number)
        };
        let synced = self.entries.iter().filter(|entry| entry.stage == Stage::Synced);
        let granted = synced.map(|entry| (entry.reservation.check, entry.number)).find(is_contested_grant)?;
        self.remove_entries(settlements, true, |entry| (entry.reservation.check, entry.number) == granted);
        Some(granted)
    }

    /// Counts the report of [`Self::spend_granted_claim`] by the current incarnation of `author`. A claim that a quorum has
    /// spent covers the landing for good, so the version's other claims are then released.
    pub fn count_spent_claim(
        &mut self,
        settlements: &mut Settlements,
        quorums: &Quorums,
        author: ExecutorIndex,
        (check, number): (VoteCheck, ClaimNumber),
    ) {
        let tally = self.spent_tally.get_or_insert_default();
        tally.count_reservation(quorums, author, check, number);
        if let Some(spent_number) = tally.find_grant(check) {
            let is_other = |entry: &Entry| entry.reservation.check == check && entry.number != spent_number;
            self.remove_entries(settlements, false, is_other);
        }
    }

    /// Returns whether one of the reservations has no known grant, and a lower claim of its version is reserved.
    pub fn has_ungranted_higher_claim(&self) -> bool {
        self.entries.iter().any(|&Entry { reservation: Reservation { check, .. }, number, .. }| {
            self.tally.find_grant(check) != Some(number)
                && self.tally.iter_reservations().any(|row| row.0 == check && row.1 < number)
        })
    }

    /// Releases the reservations that this process has never reported as synced, and that no grant can therefore include. The
    /// intent must not count or send a reservation afterwards.
    pub fn release_unsynced(&mut self, settlements: &mut Settlements) {
        self.remove_entries(settlements, false, |entry| matches!(entry.stage, Stage::Unsynced(_)));
    }

    /// Settles the reservations by the intent's `outcome`. If `has_rival_claims`, those with the landing's signature stay
    /// undecided until [`Self::spend_all`], because the grant of a higher claim or the landed request may still become known.
    pub fn apply_outcome(&mut self, settlements: &mut Settlements, outcome: &Outcome, has_rival_claims: bool) {
        let landed_head = outcome.get_signature().map(SignatureHead::from);
        self.release_superseded(settlements);
        self.remove_entries(settlements, false, |entry| {
            Some(entry.reservation.signature_head) != landed_head || matches!(entry.stage, Stage::Unsynced(_))
        });
        let has_failed = outcome.details.execution.error.is_some();
        for entry in &mut self.entries {
            let claim = &mut entry.reservation.claim;
            for (id, range) in claim.iter_ranges() {
                match id.cap.is_charged(has_failed) {
                    false => settlements.add_change(Change::Release, id, range, 0),
                    true if has_rival_claims => {
                        settlements.add_change(Change::Defer, id, range, entry.reservation.expiry_slot);
                    }
                    true => {}
                }
            }
            claim.ranges.retain(|range| range.cap.is_charged(has_failed));
        }
        self.is_deferred = has_rival_claims;
        if !has_rival_claims {
            self.spend_all(settlements);
        }
    }

    /// Spends the remaining reservations: those of the landing, or all if the retention hides the outcome.
    pub fn spend_all(&mut self, settlements: &mut Settlements) {
        self.remove_entries(settlements, true, |_| true);
    }

    fn remove_entries(&mut self, settlements: &mut Settlements, is_spent: bool, is_removed: impl Fn(&Entry) -> bool) {
        self.entries.retain(|entry| {
            if !is_removed(entry) {
                return true;
            }
            for (id, range) in entry.reservation.claim.iter_ranges() {
                if self.is_deferred {
                    settlements.add_change(Change::Decide, id, range.clone(), 0);
                }
                match is_spent {
                    true => settlements.add_change(Change::Spend, id, range, entry.reservation.expiry_slot),
                    false => settlements.add_change(Change::Release, id, range, 0),
                }
            }
            false
        });
    }
}
