//! Serves a recovering peer.

use std::io;

use quorate_recovery::CatchUpStream;
use quorate_types::{ExecutorIndex, IntentKey};
use quorate_wire::{CatchUpFrame, CatchUpReply, CatchUpRequest, CatchUpScope, Phase, StorePosition};

use crate::{Driver, Node, RouterInput, ShardInput};

/// After its reply, the source of the bulk sends its new outcomes at this interval, for at most that time.
const FOLLOW_INTERVAL_US: u64 = 10_000;
const MAX_FOLLOW_TIME_US: u64 = 5_000_000;

fn create_source_error() -> io::Error {
    io::Error::other("this executor has no incarnation yet")
}

impl<D: Driver> Node<D> {
    /// Serves a stream that `peer` has opened. After [`io::ErrorKind::ResourceBusy`] the driver ends the process.
    pub async fn serve_catch_up(&self, peer: ExecutorIndex, stream: &mut impl CatchUpStream) -> io::Result<()> {
        let request = match stream.receive_frame().await? {
            CatchUpFrame::Request(request) => request,
            CatchUpFrame::RepairRequest(hashes) => return self.serve_repair(stream, hashes).await,
            CatchUpFrame::DetailRequest(keys) => return self.serve_details(stream, keys).await,
            CatchUpFrame::DigestRequest { start_slot, end_slot } => {
                return stream.send_frame(self.create_digest_frame(start_slot, end_slot).await).await;
            }
            _ => return Err(io::Error::other("expected a request frame")),
        };
        let first_position = self.query_router(|reply| RouterInput::AcceptCatchUp(request.clone(), reply)).await;
        let mut position = first_position.ok_or_else(create_source_error)?;
        if matches!(request.scope, CatchUpScope::Gap | CatchUpScope::Join) && self.count_inherited_hashes() > 0 {
            return Err(io::Error::other("this executor may lack a landing that awaits its repair"));
        }
        if request.scope == CatchUpScope::Join {
            self.sync_log_for_peer().await?;
        }
        if matches!(request.scope, CatchUpScope::Refusals | CatchUpScope::Gap | CatchUpScope::Join) {
            return self.serve_comparison(stream, position.outcome_count, &request).await;
        }
        self.sync_log_for_peer().await?;
        // An outcome that resolves one of these later is among the pages, or is found by the requester's repair.
        let mut cursor = (self.count_inherited_hashes() > 0).then_some(0);
        while cursor.is_some() {
            let hashes = self.list_inherited_hashes(&mut cursor, CatchUpFrame::MAX_ITEM_COUNT);
            stream.send_frame(CatchUpFrame::DamagedHashes(hashes)).await?;
        }
        // The long part goes first, so that the state below is recent when it arrives.
        self.send_pages(stream, &request, &mut position).await?;
        let reply = self.create_reply().await?;
        // An intent that finishes meanwhile is in this list, among the outcomes that follow, or both.
        let unfinished = self.query_shards(ShardInput::ListUnfinished).await.concat();
        self.send_pages(stream, &request, &mut position).await?;
        for intents in unfinished.chunks(CatchUpFrame::MAX_INTENT_COUNT) {
            stream.send_frame(CatchUpFrame::Unfinished(intents.to_vec())).await?;
        }
        stream.send_frame(CatchUpFrame::Spending(self.export_spending_state())).await?;
        stream.send_frame(CatchUpFrame::Reply(Box::new(reply))).await?;
        // From here on the requester ends the stream as soon as it needs nothing more.
        if request.scope == CatchUpScope::Outcomes {
            _ = self.send_new_outcomes(stream, peer, &request, position).await;
        } else if let Ok(CatchUpFrame::Keys(keys)) = stream.receive_frame().await {
            self.send_requested_outcomes(stream, &keys).await?;
        }
        Ok(())
    }

    pub(super) async fn create_reply(&self) -> io::Result<CatchUpReply> {
        let reply = self.query_router(RouterInput::CreateCatchUpReply).await;
        if reply.phase != Phase::Starting { Ok(reply) } else { Err(create_source_error()) }
    }

    /// Sends the outcomes or their keys from `position` to the store's present end, and advances `position`. It names
    /// each damaged record, since the requester would take that outcome for one that never was.
    async fn send_pages(
        &self,
        stream: &mut impl CatchUpStream,
        request: &CatchUpRequest,
        position: &mut StorePosition,
    ) -> io::Result<()> {
        let end_sequence = self.driver.get_store_status().outcome_count;
        position.outcome_count = position.outcome_count.min(end_sequence);
        while position.outcome_count < end_sequence {
            let (mut outcomes, damaged_hashes);
            (outcomes, position.outcome_count, damaged_hashes) =
                self.scan_past_damage(position.outcome_count, CatchUpFrame::MAX_ITEM_COUNT).await?;
            if !damaged_hashes.is_empty() {
                stream.send_frame(CatchUpFrame::DamagedHashes(damaged_hashes)).await?;
            }
            outcomes.retain(|outcome| request.needs_outcome(outcome));
            let frame = match request.scope {
                CatchUpScope::Outcomes => CatchUpFrame::OutcomePage(outcomes, *position),
                _ => CatchUpFrame::KeyPage(outcomes.iter().map(|outcome| outcome.key).collect(), *position),
            };
            stream.send_frame(frame).await?;
        }
        Ok(())
    }

    /// Keeps the requester's store current while it waits for its other sources. It would otherwise have to request
    /// these outcomes from them, or learn them from blocks, which lack their details.
    async fn send_new_outcomes(
        &self,
        stream: &mut impl CatchUpStream,
        peer: ExecutorIndex,
        request: &CatchUpRequest,
        mut position: StorePosition,
    ) -> io::Result<()> {
        let end_us = self.driver.get_monotonic_us() + MAX_FOLLOW_TIME_US;
        while self.is_ready() && self.get_view().inactive.contains(peer) && self.driver.get_monotonic_us() < end_us {
            self.driver.sleep(FOLLOW_INTERVAL_US).await;
            self.send_pages(stream, request, &mut position).await?;
        }
        Ok(())
    }

    async fn send_requested_outcomes(&self, stream: &mut impl CatchUpStream, keys: &[IntentKey]) -> io::Result<()> {
        for chunk in keys.chunks(CatchUpFrame::MAX_ITEM_COUNT) {
            let mut outcomes = Vec::new();
            for &key in chunk {
                let stored = self.driver.read_outcome(key).await.map_err(io::Error::other)?;
                // The reply's retention watermark may not cover it.
                outcomes.push(stored.ok_or_else(|| io::Error::other(format!("the retention has dropped key={key}")))?);
            }
            stream.send_frame(CatchUpFrame::Outcomes(outcomes)).await?;
        }
        Ok(())
    }
}
