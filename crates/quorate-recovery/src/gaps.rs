//! Takes the block scanner past blocks that its ledger nodes do not supply.
//!
//! An executor's followed slot counts toward refusals, so it skips only the blocks whose landings it has from a quorum
//! of different nodes. Those are its peers' nodes and at most one fallback, or the nodes with which one peer has verified them.

use std::io;

use quorate_types::{BlockTime, ExecutorIndex, ExecutorSet, OutcomeFilter, Slot};
use quorate_wire::{Phase, Selection};

use crate::transfer::Transfer;
use crate::{CatchUpStream, Host};

/// The blocks that this executor has read from a node that others may share.
#[derive(Clone, Copy, Debug, Default)]
pub struct FallbackCoverage {
    /// The store has the landings of every block after the scanner's, through this one.
    pub block: BlockTime,
    /// The peers that are known not to follow that node.
    pub independent_peers: ExecutorSet,
}

/// Returns the last block that `quorum_size` nodes have covered. `followers` are peers with their followed blocks.
fn find_covered_block(
    followers: &[(ExecutorIndex, BlockTime)],
    fallbacks: &[FallbackCoverage],
    quorum_size: usize,
) -> Option<BlockTime> {
    let find_common_block = |peers: Option<ExecutorSet>, count: usize| {
        let followers = followers.iter().filter(|(peer, _)| peers.is_none_or(|peers| peers.contains(*peer)));
        let mut blocks: Vec<_> = followers.map(|&(_, block)| block).collect();
        blocks.sort_unstable();
        blocks.into_iter().nth_back(count - 1)
    };
    let find_block_with_fallback = |fallback: &FallbackCoverage| {
        find_common_block(Some(fallback.independent_peers), quorum_size - 1).min(Some(fallback.block))
    };
    find_common_block(None, quorum_size).max(fallbacks.iter().filter_map(find_block_with_fallback).max())
}

/// Copies the peers' landings, in place of the blocks from `next_slot` on. Returns the last slot that they cover, after
/// which the scanner goes on, or `None` if too few peers have followed `next_slot`.
pub async fn skip_blocks<S: CatchUpStream>(
    host: &impl Host,
    next_slot: Slot,
    fallbacks: &[FallbackCoverage],
    connect: impl AsyncFn(ExecutorIndex) -> io::Result<S>,
) -> Option<Slot> {
    let (cluster, blocks) = (host.get_cluster(), &host.get_recovery_state().blocks);
    let (mut followers, mut verified) = (Vec::new(), None);
    for peer in Vec::from_iter(cluster.iter_nearest_peers(cluster.peers - host.get_view().inactive)) {
        let filter = OutcomeFilter::from_slots(blocks.lock().get_verified_block().slot + 1..=Slot::MAX);
        let transfer = Transfer::new(host, peer, Selection::Landings { filter, digest: None });
        let copy = async { transfer.run(&mut connect(peer).await?, host.create_request().await).await };
        if let Ok(result) = copy.await
            && result.reply.status.phase == Phase::Active
        {
            host.merge_reply(result.reply.status).await;
            followers.push((peer, result.reply.status.followed));
            verified = verified.max(Some(result.reply.status.verified));
        }
    }
    let covered = find_covered_block(&followers, fallbacks, cluster.get_quorum_size());
    let block = covered.max(verified).filter(|block| block.slot >= next_slot)?;
    blocks.lock().restart_scan(block);
    blocks.lock().raise_verified_block(verified.unwrap_or_default());
    host.pass_block(block);
    Some(block.slot)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each follower is a peer and its slot, and each fallback a slot and the mask of its independent peers.
    fn find_covered_slot(followers: &[(ExecutorIndex, Slot)], fallbacks: &[(Slot, u8)]) -> Option<Slot> {
        let create_block = |slot| BlockTime { slot, time_ms: slot };
        let followers = Vec::from_iter(followers.iter().map(|&(peer, slot)| (peer, create_block(slot))));
        let create_fallback =
            |&(slot, peers)| FallbackCoverage { block: create_block(slot), independent_peers: ExecutorSet(peers) };
        find_covered_block(&followers, &Vec::from_iter(fallbacks.iter().map(create_fallback)), 3)
            .map(|block| block.slot)
    }

    #[test]
    fn fallback_replaces_one_follower_whose_node_differs_from_the_others() {
        let followers = [(1, 50), (2, 40), (3, 10)];
        assert_eq!(find_covered_slot(&followers, &[(0, 0b1110)]), Some(10));
        assert_eq!(find_covered_slot(&followers, &[(30, 0b1110)]), Some(30));
        assert_eq!(find_covered_slot(&followers, &[(60, 0b1110)]), Some(40));
        assert_eq!(find_covered_slot(&followers, &[(60, 0b1010)]), Some(10));
        assert_eq!(find_covered_slot(&followers[..2], &[(0, 0)]), None);
    }

    #[test]
    fn two_fallbacks_replace_only_one_follower_and_the_furthest_counts() {
        let fallbacks = [(60, 0b0010), (30, 0b0110), (20, 0b0110)];
        assert_eq!(find_covered_slot(&[(1, 50), (2, 40)], &fallbacks), Some(30));
        assert_eq!(find_covered_slot(&[(1, 50)], &fallbacks), None);
    }
}
