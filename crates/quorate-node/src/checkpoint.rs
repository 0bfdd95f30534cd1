//! Stores how far the outcome store is complete, and keeps the log short
//! by discarding records that the outcome store or a later record has replaced.

use std::collections::VecDeque;

use quorate_types::{BlockTime, Slot};
use quorate_wire::Coverage;

use crate::{Driver, Node, RouterInput, ShardInput};

/// A recovery cannot truncate the log, so its checkpoints are at least this fraction of its duration apart. The log then
/// grows with the logarithm of the wait, and a restart repeats at most that fraction of a block scan.
const RECOVERY_INTERVAL_DIVISOR: u64 = 16;

impl<D: Driver> Node<D> {
    /// Runs for the life of the executor.
    pub async fn run_checkpoints(&self) -> ! {
        let (started_us, mut next_us) = (self.driver.get_monotonic_us(), 0);
        // The end of the log at the start of each epoch that a shard may still need.
        let mut epoch_starts = VecDeque::new();
        loop {
            self.driver.sleep(self.settings.checkpoint_interval_us).await;
            // The logged requests complete the outcomes that the recovery copies.
            if !self.is_ready() {
                epoch_starts.clear();
                let now_us = self.driver.get_monotonic_us();
                if now_us >= next_us {
                    next_us = now_us + (now_us - started_us) / RECOVERY_INTERVAL_DIVISOR;
                    self.store_checkpoint().await;
                }
                continue;
            }
            epoch_starts.push_back(self.driver.get_log_end());
            let old_epoch_count = self.query_shards(ShardInput::StartLogEpoch).await.into_iter().max().unwrap_or(0);
            self.append_spending_checkpoint().await;
            let deletion_floor = self.store_checkpoint().await;
            if let Some(unneeded_count) = epoch_starts.len().checked_sub(old_epoch_count + 2) {
                epoch_starts.drain(..unneeded_count);
                self.driver.truncate_log(epoch_starts[0]);
            }
            self.driver.set_retention_watermark(deletion_floor);
        }
    }

    /// Syncs the store and the persistent state. Returns the slot below which the store may then drop outcomes. The persistent state may
    /// have a higher floor from a peer, which says only that outcomes may be missing.
    async fn store_checkpoint(&self) -> Slot {
        let coverage = self.create_coverage().await;
        let outcome_count = self.driver.sync_store().await;
        // A comparison would bring back a dropped landing of a block that is not verified.
        let view = self.get_view();
        let verified_watermark = view.retention_watermark.min(view.verified_slot + 1);
        self.store_persistent_state(Some((coverage, outcome_count)), 0).await;
        self.checkpoint.store(self.get_checkpoint().max(coverage.checkpoint));
        verified_watermark.min(self.settings.compute_retention_watermark(coverage.followed.slot))
    }

    /// Returns the block before which the store has synced every outcome, except for those that the retention drops.
    pub fn get_checkpoint(&self) -> BlockTime {
        self.checkpoint.load()
    }

    /// Returns what the store will hold after its next sync.
    async fn create_coverage(&self) -> Coverage {
        let was_filled = self.recovery.gap.is_filled();
        let positions = *self.recovery.positions.lock();
        let (followed, verified) = {
            let blocks = self.recovery.blocks.lock();
            (blocks.get_followed_block(), blocks.get_verified_block())
        };
        let copied = self.recovery.history.lock().get_complete_block();
        let checkpoint = self.find_checkpoint(verified).await.unwrap_or_default().max(copied);
        // An inherited hash may stand for an outcome of any slot.
        if self.count_inherited_hashes() > 0 {
            Coverage::default()
        } else if self.recovery.gap.get_end().is_some() && !was_filled {
            Coverage { checkpoint: copied, ..Coverage::default() }
        } else {
            Coverage { followed, verified, checkpoint, positions }
        }
    }

    /// A refusal needs the close of every member, and its slot is at least that of each close and of its epoch's record. So a
    /// synced member has the refusals before `verified`, unless it has an undecided close before it.
    async fn find_checkpoint(&self, verified: BlockTime) -> Option<BlockTime> {
        let is_ready = self.is_ready();
        let decided_slot =
            self.call_tracker(|tracker, _| tracker.is_active_synced_member().then(|| tracker.get_decided_slot())).await;
        let block = self.recovery.blocks.lock().find_block(decided_slot.filter(|_| is_ready)?)?.min(verified);
        // Each shard has then published the closes that preceded the tracker's reply.
        self.query_shards(ShardInput::Flush).await;
        let block = self.find_earliest_close_time().map_or(block, |close_block| close_block.min(block));
        // A member that has been removed meanwhile discards its closes past the retention.
        self.get_view().members.contains(self.cluster.get_own_index()).then_some(block)
    }

    /// Syncs the persistent state with at least these values. Every shard then has its retention watermark,
    /// and so cannot take a dropped outcome for one that never was.
    pub(super) async fn store_persistent_state(&self, synced: Option<(Coverage, u64)>, retention_watermark: Slot) {
        let create_input = |reply| RouterInput::AppendCheckpoint { synced, retention_watermark, reply };
        self.query_router(create_input).await;
        self.driver.sync_log().await;
        self.query_shards(ShardInput::Flush).await;
    }
}
