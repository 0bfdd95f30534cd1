//! Takes the block scanner past blocks that its ledger nodes lack.
//!
//! An executor's followed slot counts toward refusals, so it skips only the blocks that a quorum of peers has followed,
//! as in a recovery. One peer less suffices if the nodes of all other peers lack a block too, because no quorum can then
//! form. A landing is overlooked in that case only if every executor's node omits it or has a gap.

use std::io;

use super::CatchUpStream;
use crate::node::{ControlInput, Driver, Node, ShardInput};
use crate::wire::CatchUpFrame;
use crate::{ExecutorIndex, Phase, Slot};

impl<D: Driver> Node<D> {
    /// Copies the peers' landings, in place of the blocks from `next_slot` on. Returns the last slot that they cover,
    /// after which the scanner goes on, or `None` if too few peers have followed `next_slot`.
    pub async fn skip_blocks<S: CatchUpStream>(
        &self,
        next_slot: Slot,
        connect: impl AsyncFn(ExecutorIndex) -> io::Result<S>,
    ) -> Option<Slot> {
        let (mut followed_slots, mut candidate_count) = (Vec::new(), self.cluster.peers.len());
        for peer in self.cluster.peers.iter() {
            let request = self.ask_control(|reply| ControlInput::CreateGapRequest(peer, next_slot, reply)).await;
            let copy = async {
                let mut stream = connect(peer).await?;
                stream.send_frame(CatchUpFrame::Request(Box::new(request), Vec::new())).await?;
                self.copy_missing_outcomes(peer, &mut stream).await
            };
            let Ok((reply, _)) = copy.await else { continue };
            if reply.phase == Phase::Active && reply.followed_slot >= next_slot {
                followed_slots.push(reply.followed_slot);
            } else if reply.lacks_next_block {
                candidate_count -= 1;
            }
        }
        let quorum_size = self.cluster.get_quorum_size();
        followed_slots.sort_unstable();
        let slot = followed_slots.into_iter().nth_back(candidate_count.clamp(quorum_size - 1, quorum_size) - 1)?;
        self.driver.sync_log().await;
        self.broadcast_input(|| ShardInput::Block { slot });
        Some(slot)
    }
}
