//! Claims on the units of caps, and the state of the caps as logs and peers report it.

use std::ops::Range;

use quorate_rules::ClaimNumber;
use quorate_types::{CapId, Charge, ExecutorSet, MAX_EXECUTOR_COUNT, Slot};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{DecodeError, SignatureHead, VoteCheck, check_range};

/// One cap in one period. It has the units from zero to the cap's maximum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AccountId {
    pub period_start_s: u64,
    pub cap: CapId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClaimedRange {
    pub cap: CapId,
    pub start: u64,
    pub length: u64,
}

impl ClaimedRange {
    pub fn to_units(self) -> Range<u64> {
        self.start..self.start + self.length
    }
}

/// The units with which an issuer proposes to pay a charge.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claim {
    /// Its attempt is above that of every claim of the intent that the issuer knew.
    pub number: ClaimNumber,
    pub period_start_s: u64,
    /// The time from that start to the end of the period by the issuer's document, or 1 if that lacks one of the caps.
    pub period_length_s: u64,
    /// Sorted, disjoint and not empty.
    pub ranges: SmallVec<[ClaimedRange; 4]>,
}

fn iter_words(ranges: &[ClaimedRange]) -> impl Iterator<Item = [u8; 8]> {
    ranges.iter().flat_map(|range| [range.cap.0, range.start, range.length]).map(u64::to_le_bytes)
}

fn compute_number(attempt: u8, period: &Range<u64>, words: &[[u8; 8]]) -> ClaimNumber {
    let seed = period.start ^ period.end.rotate_left(32);
    ClaimNumber::new(attempt, xxhash_rust::xxh3::xxh3_64_with_seed(words.as_flattened(), seed))
}

impl Claim {
    /// With this many ranges a claim still fits a fragmented packet.
    pub const MAX_RANGE_COUNT: usize = 256;

    pub fn new(attempt: u8, period: Range<u64>, ranges: SmallVec<[ClaimedRange; 4]>) -> Self {
        let words: SmallVec<[_; 24]> = iter_words(&ranges).collect();
        let number = compute_number(attempt, &period, &words);
        Self { number, period_start_s: period.start, period_length_s: period.end - period.start, ranges }
    }

    pub fn get_period(&self) -> Range<u64> {
        self.period_start_s..self.period_start_s.saturating_add(self.period_length_s)
    }

    /// Gives the `claims` of a batch's members, whose versions are `checks`, one number.
    pub fn share_number(claims: &mut [Self], checks: impl Iterator<Item = VoteCheck>) {
        let Some((attempt, period)) = claims.first().map(|first| (first.number.get_attempt(), first.get_period()))
        else {
            return;
        };
        let mut words = Vec::with_capacity(14 * claims.len());
        for (claim, check) in claims.iter().zip(checks) {
            words.extend([check.to_bytes(), (claim.ranges.len() as u64).to_le_bytes()]);
            words.extend(iter_words(&claim.ranges));
        }
        let number = compute_number(attempt, &period, &words);
        claims.iter_mut().for_each(|claim| claim.number = number);
    }

    pub fn iter_ranges(&self) -> impl Iterator<Item = (AccountId, Range<u64>)> {
        let to_account = |cap| AccountId { period_start_s: self.period_start_s, cap };
        self.ranges.iter().map(move |range| (to_account(range.cap), range.to_units()))
    }

    /// Returns whether the claim has exactly the amounts of `charge`. It may also name caps that `charge` lacks, because
    /// its issuer may have a newer or an older configuration.
    pub fn covers_charge(&self, charge: &Charge) -> bool {
        let count_units =
            |cap| self.ranges.iter().filter(|range| range.cap == cap).map(|range| range.length).sum::<u64>();
        self.period_start_s == charge.period_start_s
            && charge.amounts.iter().all(|&(cap, amount)| amount == count_units(cap))
    }

    /// Returns the charge that the claim covers exactly.
    pub fn to_charge(&self) -> Charge {
        let sum_ranges = |ranges: &[ClaimedRange]| (ranges[0].cap, ranges.iter().map(|range| range.length).sum());
        let amounts = self.ranges.chunk_by(|left, right| left.cap == right.cap).map(sum_ranges).collect();
        Charge { period_start_s: self.period_start_s, amounts }
    }

    pub(super) fn validate(&self) -> Result<(), DecodeError> {
        check_range("range_count", self.ranges.len(), Self::MAX_RANGE_COUNT)?;
        let mut previous_end = (CapId(0), 0);
        for (index, range) in self.ranges.iter().enumerate() {
            let end = range.start.checked_add(range.length).filter(|_| range.length > 0);
            let end = end.filter(|_| (range.cap, range.start) >= previous_end);
            previous_end = (range.cap, end.ok_or(DecodeError::OutOfRange { field: "range_index", value: index })?);
        }
        Ok(())
    }
}

/// A claim whose units an executor holds for one version of an intent.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reservation {
    pub check: VoteCheck,
    pub signature_head: SignatureHead,
    pub expiry_slot: Slot,
    pub claim: Claim,
}

/// Sorted, disjoint ranges of units. Each is encoded as its distance from the previous one and its length.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedRanges(Vec<(u64, u64)>);

impl PackedRanges {
    pub fn iter_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().scan(0_u64, |end, &(distance, length)| {
            let start = end.saturating_add(distance);
            *end = start.saturating_add(length);
            Some(start..*end)
        })
    }

    pub fn count_ranges(&self) -> usize {
        self.0.len()
    }
}

impl FromIterator<Range<u64>> for PackedRanges {
    /// # Panics
    /// If `ranges` are not sorted and disjoint.
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        let pack_range = |end: &mut u64, range: Range<u64>| {
            let distance = range.start.checked_sub(std::mem::replace(end, range.end));
            Some((distance.expect("the ranges are sorted and disjoint"), range.end - range.start))
        };
        Self(ranges.into_iter().scan(0, pack_range).collect())
    }
}

/// Some of the spent units of an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpentUnits {
    pub account: AccountId,
    /// The end of the account's period, or zero if the author knows none.
    pub period_end_s: u64,
    /// The latest expiry of the versions for which they were reserved.
    pub expiry_slot: Slot,
    pub ranges: PackedRanges,
}

/// What the landings through `slot` have charged to an account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LandedSum {
    pub slot: Slot,
    pub amount: u64,
}

/// How far an executor has summed the charges of the landings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SumPosition {
    pub slot: Slot,
    /// The executor has skipped a landing whose period starts before this time.
    pub gap_time_s: u64,
}

/// Why an executor may lack granted claims. It lasts until the executor is checked in every account, also across restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SpendingLoss {
    /// Its disk may still be stale without looking so.
    #[default]
    None,
    /// Its disk was empty or damaged at a start.
    OwnDisk,
    /// Any number of disks may be lost: an operator has overridden its start, or it has completed a start unchecked, after which
    /// the fault model permits the loss of further disks.
    AnyDisk,
}

/// A part of an executor's state of the caps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SpendingRecord {
    /// Adds to the spent units of earlier records.
    Spent(Vec<SpentUnits>),
    /// Replaces earlier sums. `None` stands for a sum with an unknown charge.
    Sums(SumPosition, Vec<(AccountId, Option<LandedSum>)>),
    /// The executor has discarded the accounts of the periods that start before this time, and reserves nothing in them.
    MinPeriod(u64),
    /// The cluster has had no landing through this slot. The least value counts.
    FirstSlot(Slot),
    /// Replaces the earlier value.
    Loss(SpendingLoss),
}

/// What a source gives a starting peer, beside the reservations of its unfinished intents.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpendingCopy {
    /// The source may reserve in every account.
    pub is_checked: bool,
    pub loss: SpendingLoss,
    /// Whatever reservation the source has lost expires by this slot.
    pub verified_slot: Slot,
    pub records: Vec<SpendingRecord>,
}

/// The sender's state of the units in `window` of one account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountPage {
    pub window: Range<u64>,
    pub spent: SpentUnits,
    pub reserved: PackedRanges,
    /// The sender has made up for whatever its disk lost of the account, and may reserve in it.
    pub is_checked: bool,
    /// The unchecked peers for whose coverage checks the sender keeps every spent unit.
    pub held_for: ExecutorSet,
    /// `None` unless the sender knows every charge.
    pub sum: Option<LandedSum>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpendingReport {
    /// The sender no longer reserves for a version that expires by this slot.
    pub verified_slot: Slot,
    pub min_period_start_s: u64,
    pub loss: SpendingLoss,
    /// The sender's round at its own index, and elsewhere the newest round that it has heard from each peer.
    pub rounds: [u64; MAX_EXECUTOR_COUNT],
    pub pages: Vec<AccountPage>,
}
