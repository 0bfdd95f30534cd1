//! Copies the landings that this executor's scanner has overlooked, because its ledger node omitted them or it did not
//! watch their fee payer. No rule depends on this; it completes the outcome stream.
//!
//! Executors compare a digest of the landings that their scanners saw in a range of slots. Only a difference costs a
//! comparison of keys. A quorum includes an executor that overlooked nothing, so each range is compared with that many.
//! For a range that began before this process's scan, the digest is that of the stored landings.

use std::collections::VecDeque;
use std::io;
use std::ops::ControlFlow;

use quorate_recovery::CatchUpStream;
use quorate_types::{ExecutorIndex, IntentKey, Outcome, Slot};
use quorate_wire::{CatchUpFrame, CatchUpRequest, Checkpoint};

use crate::{Driver, Node, RouterInput};

const COMPARISON_INTERVAL_US: u64 = 5_000_000;
/// The peers' scanners get this long to reach the end of a range.
const SCANNER_MARGIN_US: u64 = 1_000_000;
/// A peer's request for a digest reads the store for at most this long, so that its stream does not time out.
const MAX_READ_TIME_US: u64 = 2_000_000;
/// The digests of this many blocks with a landing are kept, which is at least 29 hours on Solana.
const MAX_BLOCK_COUNT: usize = 1 << 18;

/// The sums of the keys that this process's scanner has seen.
#[derive(Default)]
pub(crate) struct LandingDigests {
    /// Each slot with the sum through it, in order. The first is the scan's start, or the oldest that is kept.
    sums: VecDeque<(Slot, u64)>,
    scanned_slot: Slot,
    /// The progress at the last comparison of an earlier process, or else at the scan's start.
    first_range_start: Option<Checkpoint>,
}

impl LandingDigests {
    pub fn hash_key(key: IntentKey) -> u64 {
        u128::from_le_bytes(key.0) as u64
    }

    pub fn start_scan(&mut self, slot: Slot, first_range_start: Checkpoint) {
        *self = Self { sums: [(slot, 0)].into(), scanned_slot: slot, first_range_start: Some(first_range_start) };
    }

    /// `digest` is the wrapping sum of [`Self::hash_key`] over the landings in the block of `slot`.
    pub fn add_block(&mut self, slot: Slot, digest: u64) {
        self.scanned_slot = slot;
        if let Some(&(_, sum)) = self.sums.back().filter(|_| digest != 0) {
            self.sums.push_back((slot, sum.wrapping_add(digest)));
        }
        if self.sums.len() > MAX_BLOCK_COUNT {
            self.sums.pop_front();
        }
    }

    /// Returns the digest of the blocks after `start_slot` through `end_slot`, unless the first of those is unknown.
    fn compute_digest(&self, start_slot: Slot, end_slot: Slot) -> Option<u64> {
        let find_sum = |slot| Some(self.sums[self.sums.partition_point(|entry| entry.0 <= slot).checked_sub(1)?].1);
        Some(find_sum(end_slot)?.wrapping_sub(find_sum(start_slot)?))
    }
}

impl<D: Driver> Node<D> {
    /// Runs for the life of the executor. `connect` opens a stream to a peer.
    pub async fn run_landing_comparisons<S: CatchUpStream>(
        &self,
        connect: impl AsyncFn(ExecutorIndex) -> io::Result<S>,
    ) -> ! {
        let (mut range_start, mut was_ready) = (None, false);
        loop {
            self.driver.sleep(COMPARISON_INTERVAL_US - SCANNER_MARGIN_US).await;
            // The first round waits for a whole interval of service.
            if !std::mem::replace(&mut was_ready, self.is_ready()) {
                continue;
            }
            let end = self.query_router(RouterInput::CreateCheckpoint).await;
            let start = range_start.or(self.landing_digests.lock().first_range_start).unwrap_or(end);
            self.driver.sleep(SCANNER_MARGIN_US).await;
            let is_complete = self.compare_landings(&connect, &start, end.followed_slot).await;
            if is_complete {
                range_start = Some(end);
                self.driver.send_to_router(&mut vec![RouterInput::UncomparedLandings(Box::new(end))]);
            }
        }
    }

    /// Returns whether this store now has every landing that a quorum saw after `start` through `end_slot`.
    async fn compare_landings<S: CatchUpStream>(
        &self,
        connect: &impl AsyncFn(ExecutorIndex) -> io::Result<S>,
        start: &Checkpoint,
        end_slot: Slot,
    ) -> bool {
        let (start_slot, required_count) = (start.followed_slot, self.cluster.get_quorum_size() - 1);
        if end_slot <= start_slot {
            return true;
        }
        let peers = self.cluster.peers - self.get_view().inactive;
        if peers.len() < required_count {
            return false;
        }
        let own_digest = self.find_digest(start_slot, end_slot, u64::MAX).await;
        let (mut compared_count, mut differing_peers) = (0, Vec::new());
        for peer in Vec::from_iter(self.cluster.iter_nearest_peers(peers)) {
            let exchange = async {
                let mut stream = connect(peer).await?;
                stream.send_frame(CatchUpFrame::DigestRequest { start_slot, end_slot }).await?;
                stream.receive_frame().await
            };
            match exchange.await {
                Ok(CatchUpFrame::Digest { scanned_slot, .. }) if scanned_slot < end_slot => {}
                Ok(CatchUpFrame::Digest { digest, .. }) if digest.is_some() && digest == own_digest => {
                    compared_count += 1
                }
                Ok(CatchUpFrame::Digest { .. }) => differing_peers.push(peer),
                _ => {}
            }
            if compared_count == required_count {
                return true;
            }
        }
        // The range grows until enough peers reply, so a copy from fewer would be repeated in every round.
        if compared_count + differing_peers.len() < required_count {
            return false;
        }
        for peer in differing_peers {
            let request = self.query_router(|reply| RouterInput::CreateGapRequest(peer, reply)).await;
            let (position, followed_slot) = (start.copy_positions[peer], start_slot);
            let request = CatchUpRequest { position, followed_slot, ..request };
            compared_count += usize::from(self.copy_gap(connect, peer, request).await.is_ok());
            if compared_count == required_count {
                return true;
            }
        }
        false
    }

    /// Returns the digest of the landings after `start_slot` through `end_slot`, unless reading them lasts until `end_us`.
    async fn find_digest(&self, start_slot: Slot, end_slot: Slot, end_us: u64) -> Option<u64> {
        let scanned_digest = self.landing_digests.lock().compute_digest(start_slot, end_slot);
        if scanned_digest.is_some() {
            return scanned_digest;
        }
        let mut digest = 0_u64;
        let add_landing = |outcome: &Outcome, slot: Slot, _| {
            if slot <= end_slot {
                digest = digest.wrapping_add(LandingDigests::hash_key(outcome.key));
            }
            if self.driver.get_monotonic_us() < end_us { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        self.visit_recent_landings(start_slot, add_landing).await.map(|()| digest)
    }

    pub(super) async fn create_digest_frame(&self, start_slot: Slot, end_slot: Slot) -> CatchUpFrame {
        let scanned_slot = self.landing_digests.lock().scanned_slot;
        let end_us = self.driver.get_monotonic_us() + MAX_READ_TIME_US;
        let digest = if scanned_slot < end_slot { None } else { self.find_digest(start_slot, end_slot, end_us).await };
        CatchUpFrame::Digest { scanned_slot, digest }
    }
}
