//! Compares a history that one supplier has sent with a second peer's, so that an outcome which one disk has lost without a sign
//! does not vanish from each disk that copies it.

use std::io;
use std::time::Duration;

use quorate_types::{Backoff, ExecutorIndex, ExecutorSet, OutcomeFilter};
use quorate_wire::{Clock, Phase, Selection, StorePosition};

use crate::transfer::Transfer;
use crate::{CatchUpStream, Host};

/// The history then rests on this many disks.
const PEER_COUNT: usize = 2;
/// Each attempt reads the whole history.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(600));

/// Runs after [`run_gap_transfer`](crate::run_gap_transfer). Returns the number of outcomes that the store lacked, or `None` if no
/// supplier has sent a history. `connect` opens a stream to a peer.
pub async fn compare_history<S: CatchUpStream>(
    host: &impl Host,
    connect: impl AsyncFn(ExecutorIndex) -> io::Result<S>,
) -> Option<usize> {
    let (driver, cluster) = (host.get_driver(), host.get_cluster());
    let (slots, supplier) = host.get_recovery_state().history.lock().find_supplied_slots()?;
    let (mut compared, mut outcome_count) = (ExecutorSet::from_iter(supplier), 0);
    for failure_count in 0.. {
        for peer in Vec::from_iter(cluster.iter_nearest_peers(cluster.peers - compared - host.get_view().inactive)) {
            let comparison = async {
                let (mut stream, filter) = (connect(peer).await?, OutcomeFilter::from_slots(slots.clone()));
                let selections = [
                    Selection::Landings { filter: filter.clone(), digest: None },
                    Selection::Refusals { filter, position: StorePosition::default() },
                ];
                for selection in selections {
                    let result =
                        Transfer::new(host, peer, selection).run(&mut stream, host.create_request().await).await?;
                    outcome_count += result.counts.outcome_count;
                    if result.reply.status.phase != Phase::Active || result.reply.status.followed.slot < *slots.end() {
                        return Err(io::Error::other(format!("peer={peer} has not followed slots={slots:?}")));
                    }
                }
                Ok(())
            };
            if comparison.await.is_ok() {
                compared.insert(peer);
            }
            if compared.len() >= PEER_COUNT {
                return Some(outcome_count);
            }
        }
        driver.sleep(RETRY_BACKOFF.compute_delay_us(failure_count)).await;
    }
    None
}
