//! Copies a peer's state for a start or a join. The membership tracker decides when, and from whom.

use std::io;

use quorate_types::{BlockTime, ExecutorIndex, OutcomeFilter, Slot};
use quorate_wire::{CatchUpReply, CatchUpRequest, Clock, Selection, Store};

use crate::gap_transfer::try_open_gap;
use crate::transfer::{Transfer, TransferCounts, TransferEnd, TransferResult};
use crate::{CatchUpStream, Host};

const SUPPLIER_POLL_COUNT: usize = 200;
const SUPPLIER_POLL_INTERVAL_US: u64 = 10_000;

/// Returns once this store has synced every outcome that `peer` had before its reply, and the shards have appended their
/// closes of its unfinished intents.
pub async fn transfer_state(
    host: &impl Host,
    peer: ExecutorIndex,
    stream: &mut impl CatchUpStream,
    sender: CatchUpRequest,
) -> io::Result<(CatchUpReply, TransferCounts)> {
    let (driver, state) = (host.get_driver(), host.get_recovery_state());
    let (was_ready, mut has_offered) = (host.is_ready(), false);
    let TransferResult { reply, counts, .. } = loop {
        let (complete_block, is_supplier) = {
            let history = state.history.lock();
            (history.get_complete_block().max(host.get_checkpoint()), history.is_supplier(peer))
        };
        let gap_end = state.gap.get_open_end();
        let selection = Selection::State {
            filter: OutcomeFilter::from_slots(complete_block.max(gap_end.unwrap_or_default()).slot..=Slot::MAX),
            verified_slot: state.blocks.lock().get_verified_block().slot,
            position: state.positions.lock()[peer],
            is_supplier: is_supplier || has_offered,
        };
        let result = Transfer::new(host, peer, selection).run_or_offer(stream, sender).await;
        if is_supplier {
            state.history.lock().release_supplier(peer);
        }
        match result? {
            TransferEnd::Complete(result) => break *result,
            // A gap never grows, so a long history after its end comes at once.
            TransferEnd::History { .. } if gap_end.is_some() => has_offered = true,
            TransferEnd::History { outcome_count, checkpoint } => {
                if !try_open_gap(host, outcome_count, checkpoint).await {
                    await_supplier(host, peer, outcome_count, complete_block).await;
                }
            }
        }
        if host.is_ready() != was_ready {
            return Err(io::Error::other("the start is already complete"));
        }
    };
    driver.sync_store().await;
    state.blocks.lock().raise_verified_block(reply.status.verified);
    Ok((reply.status, counts))
}

/// Returns once `peer` is the supplier, another has finished beyond `asked_block`, or the stream needs a request to stay open.
async fn await_supplier(host: &impl Host, peer: ExecutorIndex, outcome_count: u64, asked_block: BlockTime) {
    let (driver, history) = (host.get_driver(), &host.get_recovery_state().history);
    for _ in 0..SUPPLIER_POLL_COUNT {
        {
            let mut history = history.lock();
            let has_finished = history.get_progress().is_none() && history.get_complete_block() > asked_block;
            let has_gap = host.get_recovery_state().gap.get_open_end().is_some();
            if has_finished || has_gap || history.try_assign_supplier(driver.get_monotonic_us(), peer, outcome_count) {
                return;
            }
        }
        driver.sleep(SUPPLIER_POLL_INTERVAL_US).await;
    }
}
