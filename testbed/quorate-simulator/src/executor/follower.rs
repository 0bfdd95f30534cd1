//! The two ledger subscriptions: slot state and blocks.

use quorate_protocol::{ExecutorIndex, Landing, Shard, Slot};

use super::{Input, Process};
use crate::MS;
use crate::environment::Environment;

/// How long beyond the longest round trip the follower holds a fresh block, so that receipts and peers come first.
const BLOCK_HOLD_MARGIN_US: u64 = 20 * MS;
/// The ledger counts as unreachable after this long without a pong.
const PONG_TIMEOUT_US: u64 = 100 * MS;
/// A follower that is behind applies this many blocks per millisecond.
const BLOCK_BATCH_COUNT: u64 = 8;

#[derive(Default)]
pub(super) struct Follower {
    /// The last block applied, once the follower has started.
    followed_slot: Option<Slot>,
    /// The newest block that may be applied.
    available_slot: Slot,
    pong_us: u64,
}

impl Follower {
    pub fn is_ledger_reachable(&mut self, environment: &Environment, index: ExecutorIndex) -> bool {
        if !environment.conditions[index].is_ledger_cut {
            self.pong_us = environment.now_us;
        }
        environment.now_us - self.pong_us < PONG_TIMEOUT_US
    }
}

impl Process {
    pub(super) fn subscribe_state(&self, environment: &mut Environment) {
        self.send_newest_slot(environment, 2 * environment.get_ledger_delay_us(self.index));
    }

    /// Puts the ledger's newest slot on both subscriptions, `extra_delay_us` from now.
    pub fn send_newest_slot(&self, environment: &mut Environment, extra_delay_us: u64) {
        let conditions = environment.conditions[self.index];
        if conditions.is_ledger_cut {
            return;
        }
        let slot = environment.history.ledger.get_newest_slot(environment.now_us);
        let delay_us = extra_delay_us + environment.get_ledger_delay_us(self.index) + conditions.feed_lag_us;
        self.schedule_input(environment, delay_us, Input::SlotState(slot));
        let hold_us = environment.clusters[self.index].max_round_trip_us + BLOCK_HOLD_MARGIN_US;
        self.schedule_input(environment, delay_us + hold_us + conditions.block_lag_us, Input::Block(slot));
    }

    pub(super) fn handle_slot_state(&mut self, environment: &mut Environment, slot: Slot) {
        let mut resources = self.resources.borrow_mut();
        let inputs = &mut resources.build_inputs;
        if inputs.newest_slot >= Some(slot) {
            return;
        }
        if environment.conditions[self.index].has_corrupt_input {
            environment.history.misinformed.insert(self.index);
            inputs.corrupt_slots.push(slot);
        }
        inputs.newest_slot = Some(slot);
        drop(resources);
        self.shards.iter_mut().for_each(Shard::handle_new_slot);
    }

    pub(super) fn start_follower(&mut self, environment: &mut Environment, followed_slot: Slot) {
        self.shards.iter_mut().for_each(|shard| shard.handle_block(followed_slot));
        // The ledger's history before the run is empty.
        self.follower.followed_slot = Some(followed_slot.max(environment.history.ledger.get_newest_slot(0) - 1));
        let conditions = &environment.conditions[self.index];
        let delay_us = 2 * environment.get_ledger_delay_us(self.index) + conditions.block_lag_us;
        self.schedule_input(environment, delay_us, Input::Block(0));
    }

    pub(super) fn handle_block(&mut self, environment: &mut Environment, available_slot: Slot) {
        self.follower.available_slot = self.follower.available_slot.max(available_slot);
        let Some(followed_slot) = self.follower.followed_slot else { return };
        let last_slot = self.follower.available_slot.min(followed_slot + BLOCK_BATCH_COUNT);
        let shard_count = self.shards.len();
        for slot in followed_slot + 1..=last_slot {
            for (shard_index, shard) in self.shards.iter_mut().enumerate() {
                // The driver may omit a landing that the store holds; a quarter of the keys exercise the other case.
                let is_passed = |landing: &Landing| {
                    landing.key.to_prefix().to_shard_index(shard_count) == shard_index
                        && (environment.settings.checks_ledger_identity
                            || !environment.conditions[self.index].has_foreign_ledger)
                        && (landing.key.0[15] < 64
                            || self.resources.borrow().disk.store.find_outcome(landing.key).is_none())
                };
                let landings: Vec<Landing> = environment.history.ledger.read_block(slot).filter(is_passed).collect();
                shard.handle_landings(slot, &landings);
                shard.handle_block(slot);
            }
            self.follower.followed_slot = Some(slot);
        }
        if last_slot < self.follower.available_slot {
            self.schedule_input(environment, MS, Input::Block(0));
        }
    }
}
