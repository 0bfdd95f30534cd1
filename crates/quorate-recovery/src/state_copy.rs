//! Copies a peer's state for a start or a join. The membership tracker decides when, and from whom.

use std::io;

use quorate_types::{ExecutorIndex, OutcomeFilter, Slot};
use quorate_wire::{CatchUpReply, CatchUpRequest, Selection, Store};

use crate::transfer::{Transfer, TransferCounts, TransferResult};
use crate::{CatchUpStream, Host};

/// Returns once this store has synced every outcome that `peer` had before its reply, and the shards have appended their
/// closes of its unfinished intents.
pub async fn copy_state(
    host: &impl Host,
    peer: ExecutorIndex,
    stream: &mut impl CatchUpStream,
    sender: CatchUpRequest,
) -> io::Result<(CatchUpReply, TransferCounts)> {
    let state = host.get_recovery_state();
    let selection = Selection::State {
        filter: OutcomeFilter::from_slots(host.get_checkpoint().slot..=Slot::MAX),
        verified_slot: state.blocks.lock().get_verified_block().slot,
        position: state.positions.lock()[peer],
    };
    let TransferResult { reply, counts, .. } = Transfer::new(host, peer, selection).run(stream, sender).await?;
    host.get_driver().sync_store().await;
    state.blocks.lock().raise_verified_block(reply.status.verified);
    Ok((reply.status, counts))
}
