//! Takes the block scanner past blocks that its ledger nodes lack.
//!
//! An executor vouches for every block through its followed slot. It may skip to a slot once it has every landing of
//! all but one member of a quorum that had followed that slot. Its own node is then at fault, so an overlooked landing
//! still needs a quorum of faulty nodes.

use std::io;

use super::CatchUpStream;
use crate::node::{ControlInput, Driver, Node, ShardInput};
use crate::wire::CatchUpFrame;
use crate::{ExecutorIndex, Phase, Slot};

impl<D: Driver> Node<D> {
    /// Copies the active peers' landings, in place of the blocks from `next_slot` on. Returns the last slot that they
    /// cover, after which the scanner goes on, or `None` if too few peers have followed `next_slot`.
    pub async fn skip_blocks<S: CatchUpStream>(
        &self,
        next_slot: Slot,
        connect: impl AsyncFn(ExecutorIndex) -> io::Result<S>,
    ) -> Option<Slot> {
        let mut followed_slots = Vec::new();
        for peer in (self.cluster.peers - self.get_view().inactive).iter() {
            let copy = async { self.copy_landings(peer, connect(peer).await?).await };
            followed_slots.extend(copy.await.ok());
        }
        followed_slots.sort_unstable();
        let slot = followed_slots.into_iter().nth_back(self.cluster.get_quorum_size() - 2)?;
        if slot < next_slot {
            return None;
        }
        self.driver.sync_log().await;
        self.broadcast_input(|| ShardInput::Block { slot });
        Some(slot)
    }

    /// Returns the slot that `peer` had followed before it listed its outcomes.
    async fn copy_landings(&self, peer: ExecutorIndex, mut stream: impl CatchUpStream) -> io::Result<Slot> {
        let request = self.ask_control(|reply| ControlInput::CreateGapRequest(peer, reply)).await;
        stream.send_frame(CatchUpFrame::Request(Box::new(request))).await?;
        let (reply, _) = self.copy_missing_outcomes(peer, &mut stream).await?;
        if reply.phase == Phase::Active {
            Ok(reply.followed_slot)
        } else {
            Err(io::Error::other("the peer is recovering"))
        }
    }
}
