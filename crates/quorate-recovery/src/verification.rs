//! Compares each new block's landings with the peers, and copies those that this executor's scanner has overlooked,
//! because its ledger node omitted them or it did not watch their fee payer. An executor outside the in-sync set
//! also copies the new refusals of the nearest member.

use std::io;

use quorate_types::{BlockTime, ExecutorIndex, OutcomeFilter, Slot};
use quorate_wire::{Clock, Phase, Selection, StorePosition};

use crate::transfer::Transfer;
use crate::{CatchUpStream, Host};

const POLL_INTERVAL_US: u64 = 25_000;
const RETRY_INTERVAL_US: u64 = 500_000;

/// Runs for the life of the executor, once for each peer, so that a silent one delays no other. `connect` opens a stream to
/// `peer`.
pub async fn run_comparisons<S: CatchUpStream>(
    host: &impl Host,
    peer: ExecutorIndex,
    connect: impl AsyncFn() -> io::Result<S>,
) -> ! {
    let (driver, blocks) = (host.get_driver(), &host.get_recovery_state().blocks);
    let (mut open_stream, mut last_block) = (None, BlockTime::default());
    let mut refusal_position = StorePosition::default();
    loop {
        driver.sleep(POLL_INTERVAL_US).await;
        if !host.is_ready() || host.get_view().inactive.contains(peer) {
            open_stream = None;
            continue;
        }
        let (first_slot, followed) = {
            let blocks = blocks.lock();
            (blocks.get_first_uncompared_slot(peer), blocks.get_followed_block())
        };
        // The end stays until the peer has reached it, however far its scanner lags.
        if last_block.slot < first_slot {
            last_block = followed;
        }
        if last_block.slot < first_slot {
            continue;
        }
        let comparison = async {
            let mut stream = if let Some(stream) = open_stream.take() { stream } else { connect().await? };
            let slots = first_slot..=last_block.slot;
            let digest = blocks.lock().compute_digest(&slots);
            let selection = Selection::Landings { filter: OutcomeFilter::from_slots(slots), digest };
            let result = Transfer::new(host, peer, selection).run(&mut stream, host.create_request().await).await?;
            io::Result::Ok((stream, result.reply))
        };
        let Ok((mut stream, reply)) = comparison.await else {
            driver.sleep(RETRY_INTERVAL_US).await;
            continue;
        };
        // A superseded process must learn that before its checkpoint passes the block.
        host.merge_reply(reply.status).await;
        if reply.status.phase == Phase::Active && reply.status.followed.slot >= last_block.slot {
            if !reply.has_equal_digest {
                let watermark = reply.status.retention_watermark.max(host.get_view().retention_watermark);
                blocks.lock().raise_hidden_slot(last_block.slot.min(watermark.saturating_sub(1)));
            }
            blocks.lock().record_comparison(peer, last_block, host.get_cluster().get_quorum_size());
        }
        open_stream = copy_refusals(host, peer, &mut stream, &mut refusal_position).await.is_ok().then_some(stream);
    }
}

/// Nothing else repeats a refusal that an executor outside the in-sync set has missed, and its join can be minutes away.
async fn copy_refusals(
    host: &impl Host,
    peer: ExecutorIndex,
    stream: &mut impl CatchUpStream,
    position: &mut StorePosition,
) -> io::Result<()> {
    let (cluster, view) = (host.get_cluster(), host.get_view());
    let mut sources = cluster.iter_nearest_peers((view.synced_members & cluster.peers) - view.suspected);
    if !view.members.contains(cluster.get_own_index()) && sources.next() == Some(peer) {
        let filter = OutcomeFilter::from_slots(host.get_checkpoint().slot..=Slot::MAX);
        let transfer = Transfer::new(host, peer, Selection::Refusals { filter, position: *position });
        *position = transfer.run(stream, host.create_request().await).await?.position;
    }
    Ok(())
}
