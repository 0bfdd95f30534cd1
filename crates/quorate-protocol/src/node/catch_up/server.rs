//! Serves a recovering peer.

use std::io;

use super::CatchUpStream;
use crate::node::{ControlInput, Driver, Node, ShardInput};
use crate::wire::CatchUpFrame;
use crate::{CatchUpScope, ExecutorIndex};

impl<D: Driver> Node<D> {
    /// Serves a stream that `peer` has opened.
    pub async fn serve_catch_up(&self, peer: ExecutorIndex, stream: &mut impl CatchUpStream) -> io::Result<()> {
        let request = match stream.receive_frame().await? {
            CatchUpFrame::Request(request) => request,
            CatchUpFrame::RepairRequest(hashes) => return self.serve_repair(stream, hashes).await,
            _ => return Err(io::Error::other("expected a request frame")),
        };
        let scope = request.scope;
        let create_error = || io::Error::other("this executor's disk is no source");
        let first_sequence = self.ask_control(|reply| ControlInput::AcceptCatchUp(request, reply)).await;
        let first_sequence = first_sequence.ok_or_else(create_error)?;
        if let CatchUpScope::Refusals { retention_floor } = scope {
            let reply = self.ask_control(|reply| ControlInput::CreateCatchUpReply(peer, reply)).await;
            let mut reply = reply.ok_or_else(create_error)?;
            // The refusals that the reply's other positions cover can be anywhere before the present end.
            let end_sequence = self.driver.get_store_status().outcome_count;
            reply.refusal_positions[self.cluster.get_own_index()].outcome_count = end_sequence;
            self.serve_refusals(stream, first_sequence, end_sequence, retention_floor).await?;
            return stream.send_frame(CatchUpFrame::Reply(Box::new(reply))).await;
        }
        self.driver.sync_log().await;
        // The bulk goes first, so that the state below is recent when the stream ends.
        let next_sequence = self.send_outcomes(stream, first_sequence).await?;
        let reply = self.ask_control(|reply| ControlInput::CreateCatchUpReply(peer, reply)).await;
        let reply = reply.ok_or_else(create_error)?;
        let counters = self.spending.get_counters();
        // An intent that finishes meanwhile is in this list, among the outcomes that follow, or both.
        let unfinished = self.ask_shards(ShardInput::ListUnfinished).await.concat();
        self.send_outcomes(stream, next_sequence).await?;
        for intents in unfinished.chunks(CatchUpFrame::MAX_INTENT_COUNT) {
            stream.send_frame(CatchUpFrame::Unfinished(intents.to_vec())).await?;
        }
        stream.send_frame(CatchUpFrame::Spending(counters)).await?;
        stream.send_frame(CatchUpFrame::Reply(Box::new(reply))).await
    }

    /// Sends the outcomes from `sequence` to the store's present end, and returns the sequence number that follows them.
    /// It fails at a damaged record, since the requester would take that outcome for one that never was.
    async fn send_outcomes(&self, stream: &mut impl CatchUpStream, mut sequence: u64) -> io::Result<u64> {
        let end_sequence = self.driver.get_store_status().outcome_count;
        sequence = sequence.min(end_sequence);
        while sequence < end_sequence {
            let outcomes;
            (outcomes, sequence) =
                self.driver.scan_outcomes(sequence, CatchUpFrame::MAX_ITEM_COUNT).await.map_err(io::Error::other)?;
            stream.send_frame(CatchUpFrame::Outcomes(outcomes)).await?;
        }
        Ok(sequence)
    }
}
