//! Copies a peer's state, and ends the copying when recovery is complete.

use std::io;
use std::sync::atomic::Ordering;

use super::CatchUpStream;
use crate::node::{ControlInput, Driver, Node, ShardInput};
use crate::wire::CatchUpFrame;
use crate::{CatchUpReply, CatchUpRequest, CatchUpScope, ExecutorIndex};

#[derive(Clone, Copy, Debug, Default)]
pub struct CopyCounts {
    /// The outcomes that were unknown here.
    pub outcome_count: usize,
    pub unfinished_count: usize,
}

impl<D: Driver> Node<D> {
    /// Carries out a [`Task::FetchState`](crate::node::Task::FetchState). Recovery tries again after an error.
    pub async fn fetch_state(
        &self,
        peer: ExecutorIndex,
        request: CatchUpRequest,
        stream: io::Result<impl CatchUpStream>,
    ) -> io::Result<(CatchUpReply, CopyCounts)> {
        let result = async { self.import_state(peer, stream?, request).await }.await;
        let reply = result.as_ref().ok().map(|(reply, _)| Box::new(*reply));
        self.driver.send_to_control(&mut vec![ControlInput::CatchUpResult(peer, reply)]);
        result
    }

    async fn import_state(
        &self,
        peer: ExecutorIndex,
        mut stream: impl CatchUpStream,
        request: CatchUpRequest,
    ) -> io::Result<(CatchUpReply, CopyCounts)> {
        let mut counts = CopyCounts::default();
        stream.send_frame(CatchUpFrame::Request(Box::new(request))).await?;
        if request.scope != CatchUpScope::Recovery {
            return self.copy_refusals(peer, stream).await;
        }
        loop {
            let frame = stream.receive_frame().await?;
            let is_import_allowed = self.is_import_allowed.read().await;
            match frame {
                _ if !*is_import_allowed => return Err(io::Error::other("recovery is already complete")),
                CatchUpFrame::Outcomes(mut outcomes) => {
                    // An outcome that this store has dropped would otherwise appear in its stream a second time.
                    let retention_floor = self.get_view().retention_floor;
                    outcomes.retain(|outcome| outcome.is_retained(retention_floor));
                    outcomes.iter_mut().for_each(|outcome| self.logged_requests.lock().complete_outcome(outcome));
                    counts.outcome_count += self.driver.import_outcomes(&outcomes).await
                }
                CatchUpFrame::Unfinished(intents) => {
                    self.restore_intents(&intents);
                    self.ask_shards(ShardInput::Flush).await;
                    counts.unfinished_count += intents.len();
                }
                CatchUpFrame::Spending(counters) => self.logged_requests.lock().peer_counters.push(counters),
                CatchUpFrame::Reply(reply) => {
                    self.driver.sync_store().await;
                    return Ok((*reply, counts));
                }
                _ => return Err(io::Error::other("unexpected frame in a recovery")),
            }
        }
    }

    /// Abandons the copies in progress, makes what they imported durable, and activates the shards.
    pub async fn activate(&self) {
        *self.is_import_allowed.write().await = false;
        self.driver.sync_store().await;
        self.note_refusal();
        self.recover_spending().await;
        self.ask_shards(ShardInput::Activate).await;
        self.is_ready.store(true, Ordering::Release);
    }
}
