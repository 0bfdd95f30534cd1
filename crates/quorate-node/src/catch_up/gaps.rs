//! Takes the block scanner past blocks that its ledger nodes do not supply.
//!
//! An executor's followed slot counts toward refusals, so it skips only the blocks whose landings it has from a quorum
//! of different nodes. Those are its peers' nodes, as in a recovery, and at most one fallback.

use std::io;

use quorate_recovery::CatchUpStream;
use quorate_types::{ExecutorIndex, ExecutorSet, Slot};
use quorate_wire::{CatchUpFrame, CatchUpReply, CatchUpRequest, Phase};

use crate::{Driver, Node, RouterInput, ShardInput};

/// The blocks that this executor has read from a node that others may share.
#[derive(Clone, Copy, Debug, Default)]
pub struct FallbackCoverage {
    /// The landings of every block after the scanner's, through this one, went to [`Node::record_landings`].
    pub slot: Slot,
    /// The peers that are known not to follow that node.
    pub independent_peers: ExecutorSet,
}

/// Returns the last slot that `quorum_size` nodes have covered. `followers` are peers with their followed slots.
fn find_covered_slot(
    followers: &[(ExecutorIndex, Slot)],
    fallbacks: &[FallbackCoverage],
    quorum_size: usize,
) -> Option<Slot> {
    let find_common_slot = |peers: Option<ExecutorSet>, count: usize| {
        let followers = followers.iter().filter(|(peer, _)| peers.is_none_or(|peers| peers.contains(*peer)));
        let mut slots: Vec<_> = followers.map(|&(_, slot)| slot).collect();
        slots.sort_unstable();
        slots.into_iter().nth_back(count - 1)
    };
    let find_slot_with_fallback = |fallback: &FallbackCoverage| {
        find_common_slot(Some(fallback.independent_peers), quorum_size - 1).min(Some(fallback.slot))
    };
    find_common_slot(None, quorum_size).max(fallbacks.iter().filter_map(find_slot_with_fallback).max())
}

impl<D: Driver> Node<D> {
    /// Copies the peers' landings, in place of the blocks from `next_slot` on. Returns the last slot that they cover,
    /// after which the scanner goes on, or `None` if too few peers have followed `next_slot`.
    pub async fn skip_blocks<S: CatchUpStream>(
        &self,
        next_slot: Slot,
        fallbacks: &[FallbackCoverage],
        connect: impl AsyncFn(ExecutorIndex) -> io::Result<S>,
    ) -> Option<Slot> {
        let mut followers = Vec::new();
        for peer in self.cluster.peers.iter() {
            let request = self.query_router(|reply| RouterInput::CreateGapRequest(peer, reply)).await;
            if let Ok(reply) = self.copy_gap(&connect, peer, request).await
                && reply.phase == Phase::Active
            {
                followers.push((peer, reply.followed_slot));
            }
        }
        let slot = find_covered_slot(&followers, fallbacks, self.cluster.get_quorum_size())
            .filter(|&slot| slot >= next_slot)?;
        self.driver.sync_log().await;
        self.broadcast_input(|| ShardInput::Block(quorate_types::BlockTime { slot, time_ms: 0 }));
        Some(slot)
    }

    /// Copies the outcomes that `request` names and this store lacks.
    pub(super) async fn copy_gap<S: CatchUpStream>(
        &self,
        connect: &impl AsyncFn(ExecutorIndex) -> io::Result<S>,
        peer: ExecutorIndex,
        request: CatchUpRequest,
    ) -> io::Result<CatchUpReply> {
        let mut stream = connect(peer).await?;
        stream.send_frame(CatchUpFrame::Request(Box::new(request))).await?;
        Ok(self.copy_missing_outcomes(peer, &mut stream).await?.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fallback_replaces_one_follower_whose_node_differs_from_the_others() {
        let followers = [(1, 50), (2, 40), (3, 10)];
        let find_slot = |slot, peers| {
            find_covered_slot(&followers, &[FallbackCoverage { slot, independent_peers: ExecutorSet(peers) }], 3)
        };
        assert_eq!(find_slot(0, 0b1110), Some(10));
        assert_eq!(find_slot(30, 0b1110), Some(30));
        assert_eq!(find_slot(60, 0b1110), Some(40));
        assert_eq!(find_slot(60, 0b1010), Some(10));
        assert_eq!(find_covered_slot(&followers[..2], &[FallbackCoverage::default()], 3), None);
    }

    #[test]
    fn two_fallbacks_replace_only_one_follower_and_the_furthest_counts() {
        let fallbacks = [(60, 0b0010), (30, 0b0110), (20, 0b0110)]
            .map(|(slot, peers)| FallbackCoverage { slot, independent_peers: ExecutorSet(peers) });
        assert_eq!(find_covered_slot(&[(1, 50), (2, 40)], &fallbacks, 3), Some(30));
        assert_eq!(find_covered_slot(&[(1, 50)], &fallbacks, 3), None);
    }
}
