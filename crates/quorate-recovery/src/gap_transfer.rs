//! Opens and fills the [`HistoryGap`](crate::HistoryGap).

use std::io;

use quorate_types::{BlockTime, ExecutorIndex, ExecutorSet, OutcomeFilter, Slot};
use quorate_wire::{Clock, Selection, Store, StorePosition};

use crate::transfer::{Transfer, TransferEnd};
use crate::{CatchUpStream, Host};

const RETRY_INTERVAL_US: u64 = 100_000;
/// The checkpoint of an active member passes the end of a gap well within this time, unless it waits for this executor.
const CHECKPOINT_TIMEOUT_US: u64 = 5_000_000;

/// Leaves the `outcome_count` outcomes before `end` to [`run_gap_transfer`], unless they are few or the start is over. Returns
/// whether a gap is open.
pub(crate) async fn try_open_gap(host: &impl Host, outcome_count: u64, end: Option<BlockTime>) -> bool {
    let state = host.get_recovery_state();
    if let Some(end) = end.filter(|_| state.gap.can_open(outcome_count))
        && let Some(_import_guard) = state.lock_imports().await
    {
        // The log must count the start as incomplete before any copy leaves the gap out.
        host.record_open_gap().await;
        state.gap.open(end);
    }
    state.gap.get_open_end().is_some()
}

/// No peer's checkpoint reaches the end of the gap, as after the loss of the only disk whose checkpoint did. The peers may
/// be waiting for this executor in turn, so the process must exit: a gap exists only in memory, and the next start has none.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "no peer has the history before end_slot={end_slot} any more; start this executor again to complete its recovery"
)]
pub struct LostCheckpoint {
    end_slot: Slot,
}

/// Waits for the end of the start, and fills the gap that it has left. Returns false if there was none.
/// `connect` opens a stream to a peer.
pub async fn run_gap_transfer<S: CatchUpStream>(
    host: &impl Host,
    connect: impl AsyncFn(ExecutorIndex) -> io::Result<S>,
) -> Result<bool, LostCheckpoint> {
    let (driver, state, cluster) = (host.get_driver(), host.get_recovery_state(), host.get_cluster());
    while !host.is_ready() {
        driver.sleep(RETRY_INTERVAL_US).await;
    }
    let Some(end) = state.gap.get_end() else { return Ok(false) };
    let get_start_slot = || state.history.lock().get_complete_block().max(host.get_checkpoint()).slot;
    let deadline_us = driver.get_monotonic_us() + CHECKPOINT_TIMEOUT_US;
    loop {
        let (inactive, mut declined) = (host.get_view().inactive, ExecutorSet::EMPTY);
        for peer in Vec::from_iter(cluster.iter_nearest_peers(cluster.peers - inactive).chain(inactive.iter())) {
            let filter = OutcomeFilter::from_slots(get_start_slot()..=end.slot - 1);
            if filter.slots.is_empty() || !state.history.lock().try_assign_supplier(driver.get_monotonic_us(), peer, 0)
            {
                continue;
            }
            let position = StorePosition::default();
            let transfer =
                Transfer::new(host, peer, Selection::State { filter, verified_slot: 0, position, is_supplier: true });
            let copy = async { transfer.run_or_offer(&mut connect(peer).await?, host.create_request().await).await };
            if let Ok(TransferEnd::History { .. }) = copy.await {
                declined.insert(peer);
            }
            state.history.lock().release_supplier(peer);
        }
        if get_start_slot() >= end.slot {
            break;
        }
        // A peer that has not replied may have the checkpoint.
        if declined == cluster.peers && driver.get_monotonic_us() >= deadline_us {
            return Err(LostCheckpoint { end_slot: end.slot });
        }
        driver.sleep(RETRY_INTERVAL_US).await;
    }
    let outcome_count = driver.sync_store().await;
    state.mark_gap_filled();
    host.record_filled_gap(outcome_count).await;
    Ok(true)
}
