//! Takes the block scanner past blocks that its ledger nodes do not supply.
//!
//! An executor's followed slot counts toward refusals, so it skips only the blocks whose landings it has from a quorum
//! of different nodes. Those are its peers' nodes and at most one fallback, or the nodes with which one peer has verified them.

use std::io;

use quorate_types::{BlockTime, ExecutorIndex, ExecutorSet, OutcomeFilter, Slot};
use quorate_wire::{Phase, Selection};

use crate::transfer::Transfer;
use crate::{CatchUpStream, Host};

/// Returns the last block that `count` of the `followers` among `peers` have followed.
fn find_common_block(followers: &[(ExecutorIndex, BlockTime)], peers: ExecutorSet, count: usize) -> Option<BlockTime> {
    let mut blocks =
        Vec::from_iter(followers.iter().filter(|(peer, _)| peers.contains(*peer)).map(|&(_, block)| block));
    blocks.sort_unstable();
    blocks.into_iter().nth_back(count - 1)
}

/// Returns a block from `next_slot` on that one fallback and `quorum_size - 1` of its independent peers have covered.
async fn find_block_with_fallback(
    followers: &[(ExecutorIndex, BlockTime)],
    independent_peers: &[ExecutorSet],
    quorum_size: usize,
    next_slot: Slot,
    mut check_fallback: impl AsyncFnMut(usize, Slot) -> bool,
) -> Option<BlockTime> {
    for (fallback_index, &peers) in independent_peers.iter().enumerate() {
        // The block is a peer's, because its time dates refusals and the checkpoint.
        if let Some(block) = find_common_block(followers, peers, quorum_size - 1)
            && block.slot >= next_slot
            && check_fallback(fallback_index, block.slot).await
        {
            return Some(block);
        }
    }
    None
}

/// Copies the peers' landings, in place of the blocks from `next_slot` on. Returns the last slot that they cover, after
/// which the scanner goes on, or `None` if too few nodes have `next_slot`.
///
/// `independent_peers` has, for each shared fallback, the peers that are known not to follow it. `check_fallback` gets the
/// index of one and a slot. It returns whether that fallback's blocks from `next_slot` through the slot hold nothing that
/// this executor lacks.
pub async fn skip_blocks<S: CatchUpStream>(
    host: &impl Host,
    next_slot: Slot,
    independent_peers: &[ExecutorSet],
    check_fallback: impl AsyncFnMut(usize, Slot) -> bool,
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
    let (quorum_size, is_useful) = (cluster.get_quorum_size(), |block: &BlockTime| block.slot >= next_slot);
    let mut covered = find_common_block(&followers, cluster.peers, quorum_size).max(verified).filter(is_useful);
    if covered.is_none() {
        covered = find_block_with_fallback(&followers, independent_peers, quorum_size, next_slot, check_fallback).await;
    }
    let block = covered?;
    blocks.lock().restart_scan(block);
    blocks.lock().raise_verified_block(verified.unwrap_or_default());
    host.pass_block(block);
    Some(block.slot)
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Poll, Waker};

    use super::*;

    /// Each follower is a peer and its slot, and each fallback its last slot and the mask of its independent peers.
    fn find_covered_slot(followers: &[(ExecutorIndex, Slot)], fallbacks: &[(Slot, u8)]) -> Option<Slot> {
        let followers = Vec::from_iter(followers.iter().map(|&(peer, slot)| (peer, BlockTime { slot, time_ms: slot })));
        let independent_peers = Vec::from_iter(fallbacks.iter().map(|&(_, peers)| ExecutorSet(peers)));
        let check_fallback = async |index: usize, slot| slot <= fallbacks[index].0;
        let future = pin!(find_block_with_fallback(&followers, &independent_peers, 3, 20, check_fallback));
        let Poll::Ready(block) = future.poll(&mut Context::from_waker(Waker::noop())) else {
            panic!("check_fallback never waits");
        };
        block.map(|block| block.slot)
    }

    #[test]
    fn fallback_replaces_one_follower_whose_node_differs_from_the_others() {
        let followers = [(1, 50), (2, 40), (3, 10)];
        assert_eq!(find_covered_slot(&followers, &[(60, 0b1110)]), Some(40));
        assert_eq!(find_covered_slot(&followers, &[(30, 0b1110)]), None);
        assert_eq!(find_covered_slot(&followers, &[(60, 0b1010)]), None);
    }

    #[test]
    fn two_fallbacks_replace_only_one_follower() {
        let fallbacks = [(60, 0b0010), (30, 0b0110), (60, 0b0110), (60, 0b0110)];
        assert_eq!(find_covered_slot(&[(1, 50), (2, 40)], &fallbacks), Some(40));
        assert_eq!(find_covered_slot(&[(1, 50)], &fallbacks), None);
        assert_eq!(find_covered_slot(&[(1, 50), (2, 40)], &[(60, 0b0010), (60, 0b0100)]), None);
    }

    #[test]
    fn common_block_counts_only_the_given_peers() {
        let followers = [(1, 50), (2, 40), (3, 10)].map(|(peer, slot)| (peer, BlockTime { slot, time_ms: slot }));
        let find_slot = |peers, count| Some(find_common_block(&followers, ExecutorSet(peers), count)?.slot);
        assert_eq!([find_slot(0b1110, 3), find_slot(0b1110, 2), find_slot(0b1010, 2)], [10, 40, 10].map(Some));
        assert_eq!([find_slot(0b0110, 3), find_slot(0b0010, 2)], [None; 2]);
    }
}
