//! Both ends of the comparison of two executors' refusals, or of all their outcomes after a gap in the blocks. The peer
//! lists keys, the requester names those that it lacks, and the peer sends their outcomes.

use std::io;

use quorate_recovery::CatchUpStream;
use quorate_types::{ExecutorIndex, Outcome};
use quorate_wire::{CatchUpFrame, CatchUpReply, CatchUpRequest, CatchUpScope, Message, StorePosition};

use super::CopyCounts;
use crate::{Driver, Node, RouterInput, ShardInput};

/// A list of keys is sent after this many pages at the latest, so that the stream does not time out.
const MAX_PAGE_COUNT: usize = 16;
/// A comparison of refusals replies after this long with the position that it has reached, so that a failure loses little.
const MAX_DURATION_US: u64 = 2_000_000;
/// The shards take copied outcomes when their builds leave time. They get this many intervals for each list.
const STORE_POLL_COUNT: usize = 100;
const STORE_POLL_INTERVAL_US: u64 = 10_000;

fn create_frame_error() -> io::Error {
    io::Error::other("unexpected frame in a comparison of outcomes")
}

impl<D: Driver> Node<D> {
    /// Offers what `request` needs of the outcomes from the sequence number `sequence` on, and sends the reply.
    pub(super) async fn serve_comparison(
        &self,
        stream: &mut impl CatchUpStream,
        mut sequence: u64,
        request: &CatchUpRequest,
    ) -> io::Result<()> {
        let mut reply = self.create_reply().await?;
        if request.scope == CatchUpScope::Join {
            // An intent that finishes meanwhile is in this list, among the outcomes that follow, or both.
            let mut closed = self.query_shards(ShardInput::ListUnfinished).await.concat();
            closed.retain(|intent| intent.close.is_some());
            for intents in closed.chunks(CatchUpFrame::MAX_INTENT_COUNT) {
                stream.send_frame(CatchUpFrame::Unfinished(intents.to_vec())).await?;
            }
        }
        let end_sequence = self.driver.get_store_status().outcome_count;
        let is_gap = request.scope != CatchUpScope::Refusals;
        let end_us = if is_gap { u64::MAX } else { self.driver.get_monotonic_us() + MAX_DURATION_US };
        let is_offered =
            |outcome: &Outcome| (is_gap || outcome.get_signature().is_none()) && request.needs_outcome(outcome);
        while sequence < end_sequence && self.driver.get_monotonic_us() < end_us {
            let mut offered = Vec::new();
            for _ in 0..MAX_PAGE_COUNT {
                let limit =
                    (CatchUpFrame::MAX_ITEM_COUNT - offered.len()).min(end_sequence.saturating_sub(sequence) as usize);
                if limit > 0 {
                    let outcomes;
                    (outcomes, sequence) =
                        self.driver.scan_outcomes(sequence, limit).await.map_err(io::Error::other)?;
                    offered.extend(outcomes.into_iter().filter(is_offered));
                }
            }
            stream.send_frame(CatchUpFrame::Keys(offered.iter().map(|outcome| outcome.key).collect())).await?;
            if offered.is_empty() {
                continue;
            }
            let CatchUpFrame::Keys(mut missing) = stream.receive_frame().await? else {
                return Err(create_frame_error());
            };
            missing.sort_unstable();
            offered.retain(|outcome| missing.binary_search(&outcome.key).is_ok());
            if !missing.is_empty() {
                stream.send_frame(CatchUpFrame::Outcomes(offered)).await?;
            }
        }
        reply.refusal_positions[self.cluster.get_own_index()].outcome_count = sequence.min(end_sequence);
        // The refusals that the other positions cover can be anywhere before `end_sequence`.
        if sequence < end_sequence {
            self.cluster.peers.iter().for_each(|other| reply.refusal_positions[other] = StorePosition::default());
        }
        stream.send_frame(CatchUpFrame::Reply(Box::new(reply))).await
    }

    /// Passes the missing outcomes to the shards, which may hold their intents. Returns once all are in the log.
    pub(super) async fn copy_missing_outcomes(
        &self,
        peer: ExecutorIndex,
        stream: &mut impl CatchUpStream,
    ) -> io::Result<(CatchUpReply, CopyCounts)> {
        let mut counts = CopyCounts::default();
        loop {
            match stream.receive_frame().await? {
                CatchUpFrame::Keys(keys) if keys.is_empty() => {}
                CatchUpFrame::Keys(keys) => {
                    stream.send_frame(CatchUpFrame::Keys(self.driver.list_unknown_keys(keys).await)).await?
                }
                CatchUpFrame::Outcomes(outcomes) => {
                    counts.outcome_count += outcomes.len();
                    self.store_outcomes(peer, outcomes).await?;
                }
                CatchUpFrame::Unfinished(intents) => self.restore_intents(&intents),
                CatchUpFrame::Reply(reply) => {
                    self.driver.send_to_router(&mut vec![RouterInput::MergeEpochs(Box::new(reply.epochs))]);
                    self.query_shards(ShardInput::Flush).await;
                    return Ok((*reply, counts));
                }
                _ => return Err(create_frame_error()),
            }
        }
    }

    async fn store_outcomes(&self, sender: ExecutorIndex, outcomes: Vec<Outcome>) -> io::Result<()> {
        let (mut keys, mut batches) = (Vec::new(), self.create_shard_batches());
        for outcome in outcomes {
            keys.push(outcome.key);
            let message = Message::Outcome { outcome: Box::new(outcome), is_synced: false, is_ingress: false };
            batches.push(message.get_prefix(), ShardInput::Message { sender, message });
        }
        self.send_to_shards(&mut batches);
        for _ in 0..STORE_POLL_COUNT {
            self.driver.sleep(STORE_POLL_INTERVAL_US).await;
            keys = self.driver.list_unknown_keys(keys).await;
            if keys.is_empty() {
                return Ok(());
            }
        }
        Err(io::Error::other(format!("the shards had no time for missing_count={} outcomes", keys.len())))
    }
}
