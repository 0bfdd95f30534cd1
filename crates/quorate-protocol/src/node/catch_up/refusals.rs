//! Both ends of the comparison of two active executors' refusals. The peer lists keys, the requester names those that
//! it lacks, and the peer sends their outcomes.

use std::io;

use super::{CatchUpStream, CopyCounts};
use crate::node::{Driver, Node, ShardInput};
use crate::wire::{CatchUpFrame, Message};
use crate::{CatchUpReply, ExecutorIndex, Outcome, Slot};

/// A list of keys is sent after this many pages at the latest, so that the stream does not time out.
const MAX_PAGE_COUNT: usize = 16;
/// The shards take copied refusals when their builds leave time. They get this many intervals for each list.
const STORE_POLL_COUNT: usize = 100;
const STORE_POLL_INTERVAL_US: u64 = 10_000;

fn create_frame_error() -> io::Error {
    io::Error::other("unexpected frame in a comparison of refusals")
}

impl<D: Driver> Node<D> {
    /// Offers the refusals with the sequence numbers from `sequence` to `end_sequence`.
    pub(super) async fn serve_refusals(
        &self,
        stream: &mut impl CatchUpStream,
        mut sequence: u64,
        end_sequence: u64,
        retention_floor: Slot,
    ) -> io::Result<()> {
        let is_offered = |outcome: &Outcome| outcome.get_signature().is_none() && outcome.is_retained(retention_floor);
        while sequence < end_sequence {
            let mut refusals = Vec::new();
            for _ in 0..MAX_PAGE_COUNT {
                let limit =
                    (CatchUpFrame::MAX_ITEM_COUNT - refusals.len()).min(end_sequence.saturating_sub(sequence) as usize);
                if limit > 0 {
                    let outcomes;
                    (outcomes, sequence) =
                        self.driver.scan_outcomes(sequence, limit).await.map_err(io::Error::other)?;
                    refusals.extend(outcomes.into_iter().filter(is_offered));
                }
            }
            stream.send_frame(CatchUpFrame::Keys(refusals.iter().map(|outcome| outcome.key).collect())).await?;
            if refusals.is_empty() {
                continue;
            }
            let CatchUpFrame::Keys(mut missing) = stream.receive_frame().await? else {
                return Err(create_frame_error());
            };
            missing.sort_unstable();
            refusals.retain(|outcome| missing.binary_search(&outcome.key).is_ok());
            if !missing.is_empty() {
                stream.send_frame(CatchUpFrame::Outcomes(refusals)).await?;
            }
        }
        Ok(())
    }

    /// Passes the missing refusals to the shards, which may hold their intents. Returns once all are in the log.
    pub(super) async fn copy_refusals(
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
                    self.store_refusals(peer, outcomes).await?;
                }
                CatchUpFrame::Reply(reply) => {
                    self.ask_shards(ShardInput::Flush).await;
                    return Ok((*reply, counts));
                }
                _ => return Err(create_frame_error()),
            }
        }
    }

    async fn store_refusals(&self, sender: ExecutorIndex, outcomes: Vec<Outcome>) -> io::Result<()> {
        let (mut keys, mut batches) = (Vec::new(), self.create_shard_batches());
        for outcome in outcomes {
            let message = Message::Outcome { outcome: Box::new(outcome), is_synced: false, is_ingress: false };
            batches.push(outcome.key.to_prefix(), ShardInput::Message { sender, message });
            keys.push(outcome.key);
        }
        self.send_to_shards(&mut batches);
        for _ in 0..STORE_POLL_COUNT {
            self.driver.sleep(STORE_POLL_INTERVAL_US).await;
            keys = self.driver.list_unknown_keys(keys).await;
            if keys.is_empty() {
                return Ok(());
            }
        }
        Err(io::Error::other(format!("the shards had no time for missing_count={} refusals", keys.len())))
    }
}
