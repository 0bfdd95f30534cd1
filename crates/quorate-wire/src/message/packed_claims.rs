//! The encoding of a batch's claims. They share their number and period, and each range usually continues the previous
//! member's range of its cap, so it takes only an index and a length.

use quorate_rules::ClaimNumber;
use quorate_types::{CapId, IntentKey};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::{Claim, ClaimedRange, VoteCheck};

type Member = (IntentKey, VoteCheck, Claim);
/// The index of a run, and the number of its next units.
type PackedRange = (usize, u64);

#[derive(Serialize, Deserialize)]
struct PackedClaims {
    number: ClaimNumber,
    period_start_s: u64,
    period_length_s: u64,
    /// The cap and the first unit of each run of adjacent ranges.
    runs: Vec<(CapId, u64)>,
    members: Vec<(IntentKey, VoteCheck, SmallVec<[PackedRange; 4]>)>,
}

/// # Panics
/// If there is no member, or the claims differ in their number or period.
pub fn serialize<S: Serializer>(members: &[Member], serializer: S) -> Result<S::Ok, S::Error> {
    let Claim { number, period_start_s, period_length_s, .. } = members[0].2;
    let (mut runs, mut ends) = (Vec::new(), SmallVec::<[_; 16]>::new());
    let mut pack_range = |range: &ClaimedRange| {
        let index = ends.iter().position(|&end| end == (range.cap, range.start)).unwrap_or_else(|| {
            runs.push((range.cap, range.start));
            ends.push((range.cap, range.start));
            ends.len() - 1
        });
        ends[index].1 += range.length;
        (index, range.length)
    };
    let pack_member = |(key, check, claim): &Member| {
        assert_eq!((claim.number, claim.period_start_s), (number, period_start_s), "the claims are of two batches");
        (*key, *check, claim.ranges.iter().map(&mut pack_range).collect())
    };
    let members = members.iter().map(pack_member).collect();
    PackedClaims { number, period_start_s, period_length_s, runs, members }.serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Member>, D::Error> {
    let PackedClaims { number, period_start_s, period_length_s, mut runs, members } =
        PackedClaims::deserialize(deserializer)?;
    let mut unpacked = Vec::with_capacity(members.len());
    for (key, check, ranges) in members {
        let mut claim = Claim { number, period_start_s, period_length_s, ranges: SmallVec::new() };
        for (index, length) in ranges {
            let (cap, start) = runs.get_mut(index).ok_or_else(|| Error::custom("a range names no run"))?;
            claim.ranges.push(ClaimedRange { cap: *cap, start: *start, length });
            *start = start.saturating_add(length);
        }
        unpacked.push((key, check, claim));
    }
    Ok(unpacked)
}
