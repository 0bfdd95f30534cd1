//! Keeps the log short by discarding records that the outcome store or a later record has replaced.

use super::{ControlInput, Driver, Node, ShardInput};
use crate::Slot;

impl<D: Driver> Node<D> {
    /// Runs for the life of the executor.
    pub async fn run_checkpoints(&self) -> ! {
        let mut previous_log_end = None;
        loop {
            self.driver.sleep(self.settings.checkpoint_interval_us).await;
            let log_end = self.driver.get_log_end();
            self.ask_shards(ShardInput::StartLogEpoch).await;
            self.append_spending_counters();
            let outcome_count = self.driver.sync_store().await;
            let retention_floor = self.store_progress(outcome_count, 0).await;
            let truncation_ticket = previous_log_end.replace(log_end);
            // Only the activation counts the logged charges, and it needs both their votes and their copied outcomes.
            if self.is_ready() {
                truncation_ticket.into_iter().for_each(|ticket| self.driver.truncate_log(ticket));
                self.driver.set_retention_floor(retention_floor);
            }
        }
    }

    /// Syncs the progress with at least these values, and returns its retention floor. Every shard then has that floor,
    /// and so cannot take a dropped outcome for one that never was.
    pub(super) async fn store_progress(&self, outcome_count: u64, retention_floor: Slot) -> Slot {
        let create_input = |reply| ControlInput::AppendCheckpoint { outcome_count, retention_floor, reply };
        let retention_floor = self.ask_control(create_input).await;
        self.driver.sync_log().await;
        self.ask_shards(ShardInput::Flush).await;
        retention_floor
    }
}
