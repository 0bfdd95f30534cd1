//! Opens and fills the [`HistoryGap`](crate::HistoryGap).

use std::io;

use quorate_types::{BlockTime, ExecutorIndex, ExecutorSet, OutcomeFilter};
use quorate_wire::{Clock, Selection, Store, StorePosition};

use crate::transfer::Transfer;
use crate::{CatchUpStream, Host};

const RETRY_INTERVAL_US: u64 = 100_000;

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

/// Waits for the end of the start, and fills the gap that it has left. Returns false if there was none.
/// `connect` opens a stream to a peer.
pub async fn run_gap_transfer<S: CatchUpStream>(
    host: &impl Host,
    connect: impl AsyncFn(ExecutorIndex) -> io::Result<S>,
) -> bool {
    let (driver, state, cluster) = (host.get_driver(), host.get_recovery_state(), host.get_cluster());
    while !host.is_ready() {
        driver.sleep(RETRY_INTERVAL_US).await;
    }
    let Some(end) = state.gap.get_end() else { return false };
    let get_start_slot = || state.history.lock().get_complete_block().max(host.get_checkpoint()).slot;
    // The only disk whose checkpoint had reached the end may be lost. All disks together then have every close, as in a start
    // with every peer, and a quorum that has followed the gap's blocks has every landing. An empty disk counts, because it
    // skips only blocks whose landings it has copied.
    let (mut sources, mut followers) = (ExecutorSet::EMPTY, ExecutorSet::EMPTY);
    let is_complete = |sources: ExecutorSet, followers: ExecutorSet| {
        get_start_slot() >= end.slot || sources == cluster.peers && followers.len() >= cluster.get_quorum_size()
    };
    while !is_complete(sources, followers) {
        let inactive = host.get_view().inactive;
        for peer in Vec::from_iter(cluster.iter_nearest_peers(cluster.peers - inactive).chain(inactive.iter())) {
            let filter = OutcomeFilter::from_slots(get_start_slot()..=end.slot - 1);
            if filter.slots.is_empty() || !state.history.lock().try_assign_supplier(driver.get_monotonic_us(), peer, 0)
            {
                continue;
            }
            let position = StorePosition::default();
            let transfer =
                Transfer::new(host, peer, Selection::State { filter, verified_slot: 0, position, is_supplier: true });
            let result = async { transfer.run(&mut connect(peer).await?, host.create_request().await).await }.await;
            state.history.lock().release_supplier(peer);
            if let Ok(status) = result.map(|result| result.reply.status) {
                sources.insert(peer);
                if status.followed.slot + 1 >= end.slot {
                    followers.insert(peer);
                }
            }
        }
        if !is_complete(sources, followers) {
            driver.sleep(RETRY_INTERVAL_US).await;
        }
    }
    let outcome_count = driver.sync_store().await;
    state.mark_gap_filled();
    host.record_filled_gap(outcome_count).await;
    true
}
