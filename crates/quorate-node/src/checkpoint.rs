//! Keeps the log short by discarding records that the outcome store or a later record has replaced.

use std::sync::atomic::Ordering;

use quorate_types::Slot;
use quorate_wire::Checkpoint;

use crate::{Driver, Node, RouterInput, ShardInput};

/// A recovery cannot truncate the log, so its checkpoints are at least this fraction of its duration apart. The log then
/// grows with the logarithm of the wait, and a restart repeats at most that fraction of a block scan.
const RECOVERY_INTERVAL_DIVISOR: u64 = 16;

impl<D: Driver> Node<D> {
    /// Runs for the life of the executor.
    pub async fn run_checkpoints(&self) -> ! {
        let (started_us, mut next_us) = (self.driver.get_monotonic_us(), 0);
        let mut previous_log_end = None;
        loop {
            self.driver.sleep(self.settings.checkpoint_interval_us).await;
            // The logged requests complete the outcomes that the recovery copies.
            if !self.is_ready() {
                previous_log_end = None;
                let now_us = self.driver.get_monotonic_us();
                if now_us >= next_us {
                    next_us = now_us + (now_us - started_us) / RECOVERY_INTERVAL_DIVISOR;
                    self.store_checkpoint().await;
                }
                continue;
            }
            let log_end = self.driver.get_log_end();
            self.query_shards(ShardInput::StartLogEpoch).await;
            self.append_spending_checkpoint();
            let deletion_floor = self.store_checkpoint().await;
            previous_log_end.replace(log_end).into_iter().for_each(|ticket| self.driver.truncate_log(ticket));
            self.driver.set_retention_watermark(deletion_floor);
        }
    }

    /// Returns the retention watermark as far as this executor's own setting accounts for it. Outcomes between this slot and
    /// the view's floor are kept, but an absent one proves nothing.
    pub(super) fn get_own_retention_watermark(&self) -> Slot {
        let own_floor = self.settings.compute_retention_watermark(self.feed_slot.load(Ordering::Relaxed));
        self.view.load().retention_watermark.min(own_floor)
    }

    /// Syncs the store and the progress. Returns the slot below which the store may then drop outcomes. The progress may
    /// have a higher floor from a peer, which says only that outcomes may be missing.
    async fn store_checkpoint(&self) -> Slot {
        let checkpoint = self.query_router(RouterInput::CreateCheckpoint).await;
        let outcome_count = self.driver.sync_store().await;
        let retention_watermark = self.store_progress(Some((Box::new(checkpoint), outcome_count)), 0).await;
        retention_watermark.min(self.settings.compute_retention_watermark(checkpoint.followed_slot))
    }

    /// Syncs the progress with at least these values, and returns its retention watermark. Every shard then has that floor,
    /// and so cannot take a dropped outcome for one that never was.
    pub(super) async fn store_progress(
        &self,
        synced: Option<(Box<Checkpoint>, u64)>,
        retention_watermark: Slot,
    ) -> Slot {
        let create_input = |reply| RouterInput::AppendCheckpoint { synced, retention_watermark, reply };
        let retention_watermark = self.query_router(create_input).await;
        self.driver.sync_log().await;
        self.query_shards(ShardInput::Flush).await;
        retention_watermark
    }
}
