//! Which group owns which intent keys.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::{IntentKey, PARTITION_COUNT};

/// The cluster document of this many groups of seven executors is within its size limit.
pub const MAX_GROUP_COUNT: usize = 128;

/// The number of a group, which is written as in `g0`. No two groups of a cluster ever have the same.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct GroupId(pub u32);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("group = {0:?}: expected \"g\" and a number, as in \"g1\"")]
pub struct GroupNameError(String);

impl GroupId {
    pub const FIRST: Self = Self(0);

    /// Returns the id that this group's data directories, peer links and epoch records carry, so that no other group accepts
    /// them. That of the first group is the cluster's id.
    pub fn to_key(self, cluster_id: [u8; 16]) -> [u8; 16] {
        (u128::from_be_bytes(cluster_id) ^ u128::from(self.0)).to_be_bytes()
    }

    pub fn is_first(&self) -> bool {
        *self == Self::FIRST
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("g{}", self.0))
    }
}

impl fmt::Debug for GroupId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for GroupId {
    type Err = GroupNameError;

    fn from_str(name: &str) -> Result<Self, GroupNameError> {
        let group = name.strip_prefix('g').and_then(|digits| digits.parse().ok()).map(Self);
        group.filter(|group| group.to_string() == name).ok_or_else(|| GroupNameError(name.to_owned()))
    }
}

impl TryFrom<String> for GroupId {
    type Error = GroupNameError;

    fn try_from(name: String) -> Result<Self, GroupNameError> {
        name.parse()
    }
}

impl From<GroupId> for String {
    fn from(group: GroupId) -> Self {
        group.to_string()
    }
}

/// A set of partitions. See [`IntentKey::to_partition`].
#[derive(Clone, PartialEq, Eq)]
pub struct PartitionSet([u8; Self::BYTE_COUNT]);

impl PartitionSet {
    pub const BYTE_COUNT: usize = PARTITION_COUNT as usize / 8;
    pub const ALL: Self = Self([u8::MAX; Self::BYTE_COUNT]);

    /// Partition `p` is bit `p % 8` of byte `p / 8`.
    pub fn from_bytes(bytes: [u8; Self::BYTE_COUNT]) -> Self {
        Self(bytes)
    }

    pub fn to_bytes(&self) -> [u8; Self::BYTE_COUNT] {
        self.0
    }

    pub fn contains(&self, partition: u16) -> bool {
        self.0[usize::from(partition / 8)] & (1 << (partition % 8)) != 0
    }

    pub fn contains_key(&self, key: IntentKey) -> bool {
        self.contains(key.to_partition())
    }

    pub fn get_count(&self) -> u16 {
        self.0.iter().map(|byte| byte.count_ones() as u16).sum()
    }
}

impl FromIterator<u16> for PartitionSet {
    fn from_iter<I: IntoIterator<Item = u16>>(partitions: I) -> Self {
        let mut bytes = [0; Self::BYTE_COUNT];
        partitions.into_iter().for_each(|partition| bytes[usize::from(partition / 8)] |= 1 << (partition % 8));
        Self(bytes)
    }
}

impl fmt::Debug for PartitionSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} partitions", self.get_count())
    }
}

/// A group with the partitions that it owns. The default is the one group of a cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ownership {
    pub group: GroupId,
    pub partitions: PartitionSet,
}

impl Default for Ownership {
    fn default() -> Self {
        Self { group: GroupId::FIRST, partitions: PartitionSet::ALL }
    }
}

impl Ownership {
    pub fn owns_key(&self, key: IntentKey) -> bool {
        self.partitions.contains_key(key)
    }

    pub fn owns_all_keys(&self) -> bool {
        self.partitions == PartitionSet::ALL
    }

    /// Returns the partitions' share of `total`. It is rounded down, so the shares of all groups never exceed `total`.
    pub fn compute_share(&self, total: u64) -> u64 {
        (u128::from(total) * u128::from(self.partitions.get_count()) / u128::from(PARTITION_COUNT)) as u64
    }
}

/// An entry of the cluster document's partition map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PartitionRange {
    pub partitions: RangeInclusive<u16>,
    pub group: GroupId,
    /// The number of earlier owners.
    pub ownership_number: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("partition_map: expected ascending ranges that cover 0 to 4095 once; partition {0} breaks that")]
pub struct PartitionMapError(usize);

/// The owner of each partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<PartitionRange>", into = "Vec<PartitionRange>")]
pub struct PartitionMap {
    ranges: Vec<PartitionRange>,
}

impl PartitionMap {
    pub fn from_ranges(ranges: Vec<PartitionRange>) -> Result<Self, PartitionMapError> {
        let mut next_partition = 0;
        for PartitionRange { partitions, .. } in &ranges {
            if usize::from(*partitions.start()) != next_partition || partitions.is_empty() {
                return Err(PartitionMapError(next_partition));
            }
            next_partition = usize::from(*partitions.end()) + 1;
        }
        if next_partition == usize::from(PARTITION_COUNT) {
            Ok(Self { ranges })
        } else {
            Err(PartitionMapError(next_partition))
        }
    }

    /// Divides the partitions evenly among `g0`, `g1` and so on.
    ///
    /// # Panics
    /// Unless `group_count` is 1 to [`MAX_GROUP_COUNT`].
    pub fn from_group_count(group_count: usize) -> Self {
        assert!((1..=MAX_GROUP_COUNT).contains(&group_count), "group_count={group_count}");
        let get_first_partition = |index: usize| (index * usize::from(PARTITION_COUNT) / group_count) as u16;
        let create_range = |index| PartitionRange {
            partitions: get_first_partition(index)..=get_first_partition(index + 1) - 1,
            group: GroupId(index as u32),
            ownership_number: 0,
        };
        Self { ranges: (0..group_count).map(create_range).collect() }
    }

    pub fn get_ranges(&self) -> &[PartitionRange] {
        &self.ranges
    }

    pub fn find_owner(&self, key: IntentKey) -> GroupId {
        let partition = key.to_partition();
        self.ranges[self.ranges.partition_point(|range| *range.partitions.end() < partition)].group
    }

    pub fn get_ownership(&self, group: GroupId) -> Ownership {
        let ranges = self.ranges.iter().filter(|range| range.group == group);
        Ownership { group, partitions: ranges.flat_map(|range| range.partitions.clone()).collect() }
    }
}

impl TryFrom<Vec<PartitionRange>> for PartitionMap {
    type Error = PartitionMapError;

    fn try_from(ranges: Vec<PartitionRange>) -> Result<Self, PartitionMapError> {
        Self::from_ranges(ranges)
    }
}

impl From<PartitionMap> for Vec<PartitionRange> {
    fn from(map: PartitionMap) -> Self {
        map.ranges
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_key(partition: u16) -> IntentKey {
        let mut bytes = [0xff; 16];
        bytes[4..6].copy_from_slice(&(partition | 0xf000).to_le_bytes());
        IntentKey(bytes)
    }

    #[test]
    fn each_key_has_one_owner_and_the_shares_never_exceed_the_total() {
        for group_count in [1, 2, 3, 7, 100, MAX_GROUP_COUNT] {
            let map = PartitionMap::from_group_count(group_count);
            assert_eq!(PartitionMap::from_ranges(map.get_ranges().to_vec()).as_ref(), Ok(&map));
            let ownerships = Vec::from_iter((0..group_count as u32).map(|number| map.get_ownership(GroupId(number))));
            for key in (0..PARTITION_COUNT).map(create_key) {
                let owners = ownerships.iter().filter(|ownership| ownership.owns_key(key));
                assert_eq!(Vec::from_iter(owners.map(|ownership| ownership.group)), [map.find_owner(key)]);
            }
            for total in [0, 1, 4_095, 1_000_003, u64::MAX] {
                let sum: u64 = ownerships.iter().map(|ownership| ownership.compute_share(total)).sum();
                assert!(total - sum < group_count as u64, "group_count={group_count}, total={total}, sum={sum}");
            }
        }
    }

    #[test]
    fn map_with_a_gap_or_an_overlap_is_invalid() {
        for bounds in [&[][..], &[(0, 4094)], &[(0, 4096)], &[(0, 9), (11, 4095)], &[(0, 9), (9, 4095)], &[(1, 4095)]] {
            let create_range =
                |&(first, last)| PartitionRange { partitions: first..=last, group: GroupId(0), ownership_number: 0 };
            assert!(PartitionMap::from_ranges(bounds.iter().map(create_range).collect()).is_err(), "{bounds:?}");
        }
    }

    #[test]
    fn group_has_one_name() {
        assert_eq!("g12".parse(), Ok(GroupId(12)));
        for name in ["", "g", "1", "g01", "g+1", "G1", "g1 ", "g99999999999"] {
            assert!(name.parse::<GroupId>().is_err(), "name={name:?}");
        }
    }
}
