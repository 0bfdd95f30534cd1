//! Completes an [unverified store](quorate_membership::MembershipTracker::mark_store_unverified) from the peers that its recovery has not
//! copied. They may have the only copies of an outcome that a partial restore has taken from all the others.

use std::io;

use quorate_recovery::CatchUpStream;
use quorate_types::ExecutorIndex;
use quorate_wire::{CatchUpRequest, StorePosition};

use crate::{Driver, Node, RouterInput};

const POLL_INTERVAL_US: u64 = 100_000;
/// A copy that has failed starts again from the beginning, after this long.
const RETRY_INTERVAL_US: u64 = 5_000_000;

impl<D: Driver> Node<D> {
    /// Follows the activation. Returns once the store has synced every outcome of each peer, or at once if it is verified.
    pub async fn verify_store<S: CatchUpStream>(&self, connect: impl AsyncFn(ExecutorIndex) -> io::Result<S>) {
        let mut missing = self.uncopied_peers.load();
        let connect_with_digests = async |peer| {
            self.update_key_digests().await;
            self.send_key_digests(peer, connect(peer).await?, &connect).await
        };
        while !missing.is_empty() {
            self.driver.sleep(POLL_INTERVAL_US).await;
            for peer in (missing - self.get_view().inactive).iter() {
                let request = self.query_router(|reply| RouterInput::CreateGapRequest(peer, reply)).await;
                let request = CatchUpRequest { position: StorePosition::default(), followed_slot: 0, ..request };
                if self.copy_gap(&connect_with_digests, peer, request).await.is_ok() {
                    self.driver.sync_store().await;
                    missing.remove(peer);
                } else {
                    self.driver.sleep(RETRY_INTERVAL_US).await;
                }
            }
        }
    }
}
