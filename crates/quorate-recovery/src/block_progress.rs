//! How far an executor has followed and verified the blocks, and the digests of the landings that its scanner saw.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use quorate_types::{BlockTime, ExecutorIndex, IntentKey, MAX_EXECUTOR_COUNT, Slot};
use quorate_wire::Coverage;

/// A comparison of older blocks exchanges keys.
const MAX_BLOCK_COUNT: usize = 1 << 14;

/// The wrapping sum of the keys of some landings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LandingDigest(pub u64);

impl LandingDigest {
    pub fn add_key(&mut self, key: IntentKey) {
        self.0 = self.0.wrapping_add(u128::from_le_bytes(key.0) as u64);
    }
}

pub struct BlockProgress {
    /// Each scanned block with the sum of the digests through it. The first entry is the block after which the scan began.
    sums: VecDeque<(BlockTime, u64)>,
    /// The store has every landing that the scanner saw through this block.
    followed: BlockTime,
    /// The store has every landing through this block.
    verified: BlockTime,
    /// The store has every landing that each peer's scanner saw through these blocks.
    compared: [BlockTime; MAX_EXECUTOR_COUNT],
    /// See [`Self::get_hidden_slot`].
    hidden_slot: Slot,
}

impl BlockProgress {
    pub fn new(Coverage { followed, verified, .. }: Coverage) -> Self {
        Self { sums: VecDeque::new(), followed, verified, compared: Default::default(), hidden_slot: followed.slot }
    }

    pub fn get_followed_block(&self) -> BlockTime {
        self.followed
    }

    /// Returns the block through which the store has every landing, and which the shards have followed.
    pub fn get_verified_block(&self) -> BlockTime {
        self.verified.min(self.followed)
    }

    /// Returns the last slot with a landing that the retention may have kept from the shards of this process. They have got
    /// every landing of the verified blocks after it.
    pub fn get_hidden_slot(&self) -> Slot {
        self.hidden_slot
    }

    /// Reports that the landings of slot-bound ids through `slot` may be missing from a comparison or a copy.
    pub(crate) fn raise_hidden_slot(&mut self, slot: Slot) {
        if slot > self.verified.slot {
            self.hidden_slot = self.hidden_slot.max(slot);
        }
    }

    /// Reports that the scanner continues after `block`, without reading the blocks before it.
    pub fn restart_scan(&mut self, block: BlockTime) {
        self.sums = [(block, 0)].into();
        self.hidden_slot = self.hidden_slot.max(block.slot);
    }

    pub fn add_block(&mut self, block: BlockTime, digest: LandingDigest) {
        let sum = self.sums.back().map_or(0, |&(_, sum)| sum);
        self.sums.push_back((block, sum.wrapping_add(digest.0)));
        if self.sums.len() > MAX_BLOCK_COUNT {
            self.sums.pop_front();
        }
    }

    /// Reports that every shard has stored its landings through `slot`.
    pub fn set_followed_slot(&mut self, slot: Slot) {
        self.followed = self.followed.max(self.find_block(slot).unwrap_or_default());
    }

    /// Returns the last scanned block through `slot`.
    pub fn find_block(&self, slot: Slot) -> Option<BlockTime> {
        self.find_entry(slot).map(|(block, _)| block)
    }

    fn find_entry(&self, slot: Slot) -> Option<(BlockTime, u64)> {
        Some(self.sums[self.sums.partition_point(|(block, _)| block.slot <= slot).checked_sub(1)?])
    }

    /// Returns the digest of `slots`, which are followed, unless the scanner has not read all of them.
    pub(crate) fn compute_digest(&self, slots: &RangeInclusive<Slot>) -> Option<u64> {
        Some(self.find_entry(*slots.end())?.1.wrapping_sub(self.find_entry(slots.start().checked_sub(1)?)?.1))
    }

    /// Returns the first slot that a comparison with `peer` would add to the verified ones.
    pub(crate) fn get_first_uncompared_slot(&self, peer: ExecutorIndex) -> Slot {
        self.compared[peer].max(self.verified).slot + 1
    }

    /// Reports that the store has the landings that `peer` has followed through `block`. A minority of the ledger nodes may
    /// omit a landing, so a block is verified once a quorum, with this executor, has followed it.
    pub(crate) fn record_comparison(&mut self, peer: ExecutorIndex, block: BlockTime, quorum_size: usize) {
        self.compared[peer] = self.compared[peer].max(block);
        let mut blocks = self.compared;
        blocks.sort_unstable();
        self.verified = self.verified.max(blocks[MAX_EXECUTOR_COUNT - (quorum_size - 1)]);
    }

    /// Reports that the store has the landings of a peer that has verified `block`.
    pub(crate) fn raise_verified_block(&mut self, block: BlockTime) {
        self.raise_hidden_slot(block.slot);
        self.verified = self.verified.max(block);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_block(slot: Slot) -> BlockTime {
        BlockTime { slot, time_ms: 400 * slot }
    }

    /// The scan began after slot 10, and each later block has its slot as its digest.
    fn create_progress() -> BlockProgress {
        let mut progress = BlockProgress::new(Coverage::default());
        progress.restart_scan(create_block(10));
        [11, 12, 15, 16].into_iter().for_each(|slot| progress.add_block(create_block(slot), LandingDigest(slot)));
        progress
    }

    #[test]
    fn digest_covers_only_scanned_blocks() {
        let mut progress = create_progress();
        let digests = [11..=11, 12..=15, 13..=14, 10..=12].map(|slots| progress.compute_digest(&slots));
        assert_eq!(digests, [Some(11), Some(27), Some(0), None]);
        progress.restart_scan(create_block(20));
        assert_eq!(progress.compute_digest(&(16..=20)), None);
    }

    #[test]
    fn block_is_verified_once_two_peers_and_the_shards_have_followed_it() {
        let mut progress = create_progress();
        progress.set_followed_slot(15);
        progress.record_comparison(1, create_block(15), 3);
        assert_eq!(progress.get_verified_block().slot, 0);
        progress.record_comparison(4, create_block(12), 3);
        assert_eq!(progress.get_verified_block(), create_block(12));
        assert_eq!([1, 2].map(|peer| progress.get_first_uncompared_slot(peer)), [16, 13]);
        progress.raise_verified_block(create_block(16));
        assert_eq!(progress.get_verified_block(), create_block(15));
    }

    #[test]
    fn blocks_that_are_skipped_or_verified_by_a_copy_may_hide_landings() {
        let mut progress = create_progress();
        [1, 2].into_iter().for_each(|peer| progress.record_comparison(peer, create_block(12), 3));
        progress.raise_verified_block(create_block(11));
        assert_eq!(progress.get_hidden_slot(), 10);
        progress.raise_verified_block(create_block(15));
        assert_eq!(progress.get_hidden_slot(), 15);
        progress.restart_scan(create_block(20));
        assert_eq!(progress.get_hidden_slot(), 20);
    }
}
