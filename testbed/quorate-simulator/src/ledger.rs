//! The ledger. It rejects a duplicate signature and expired bytes. With [`ChainSettings`] it behaves like a real chain.

use std::collections::HashMap;

use quorate_node::BlockEntry;
use quorate_types::{BlockTime, Execution, ExecutionError, IntentKey, RecordEntry, Slot};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::Settings;
use crate::history::EPOCH_US;
use crate::transaction::Transaction;

/// The block that is open at time zero.
const FIRST_SLOT: Slot = 300;
/// The durations of blocks repeat after this many.
const SCHEDULE_BLOCK_COUNT: usize = 64;
/// A leader's turn has four slots.
const MAX_SKIPPED_SLOT_COUNT: u64 = 4;

/// A chain without receipts. As on Solana, a [`Slot`] is then a block height, and a block can take several intervals.
#[derive(Clone, Copy, Debug)]
pub struct ChainSettings {
    /// The share of blocks that follow skipped intervals.
    pub skip_fraction: f64,
    /// The share of those gaps that start with a block that is later abandoned.
    pub fork_fraction: f64,
    /// A block is final once this many follow it.
    pub finality_block_count: u64,
    /// The share of copies that wait in a leader's queue, for up to twice their lifetime.
    pub queued_fraction: f64,
    /// The share of executions that fail.
    pub failure_fraction: f64,
    /// Whether executors scan only final blocks, as the product does.
    pub awaits_finality: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct LandedTransaction {
    pub transaction: Transaction,
    pub slot: Slot,
    pub arrived_us: u64,
    pub execution: Execution,
}

impl LandedTransaction {
    pub(crate) fn to_block_entry(self) -> BlockEntry {
        let Self { transaction, execution, .. } = self;
        BlockEntry {
            key: transaction.key,
            signature: transaction.to_signature(),
            fee_payer: transaction.get_fee_payer(),
            execution,
        }
    }
}

#[derive(Clone, Debug)]
pub struct LandedRecord {
    pub record: RecordEntry,
    pub pinned_slot: Slot,
    pub slot: Slot,
}

/// What becomes of a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reception {
    /// It has landed in this slot, now or earlier.
    Landed(Slot),
    /// It arrives again after this many microseconds.
    Deferred(u64),
    Dropped,
}

#[derive(Clone, Copy, Debug)]
struct ScheduledBlock {
    /// The number of intervals from the start of the schedule to the end of the block.
    end_interval: u64,
    /// The first of the block's intervals belongs to an abandoned block of the same height.
    has_fork: bool,
}

#[derive(Clone, Debug)]
pub struct Ledger {
    slot_us: u64,
    lifetime_slots: u64,
    chain: Option<ChainSettings>,
    schedule: Vec<ScheduledBlock>,
    random: ChaCha8Rng,
    /// Whether leaders queue copies and put them into abandoned blocks.
    pub(crate) is_unreliable: bool,
    /// In order of arrival.
    pub landings: Vec<LandedTransaction>,
    /// The executions in abandoned blocks, in order of arrival.
    pub abandoned: Vec<LandedTransaction>,
    /// The epoch records, in order of arrival.
    pub records: Vec<LandedRecord>,
    /// The indexes of each intent's landings.
    indexes: HashMap<IntentKey, Vec<usize>>,
}

impl Ledger {
    pub(crate) fn new(&Settings { seed, slot_us, lifetime_slots, chain, .. }: &Settings) -> Self {
        let (mut random, mut end_interval) = (ChaCha8Rng::seed_from_u64(seed.rotate_left(32)), 0);
        let draw_block = |_| {
            let gap = chain.filter(|chain| random.random_bool(chain.skip_fraction));
            end_interval += 1 + gap.map_or(0, |_| random.random_range(1..=MAX_SKIPPED_SLOT_COUNT));
            ScheduledBlock { end_interval, has_fork: gap.is_some_and(|chain| random.random_bool(chain.fork_fraction)) }
        };
        let schedule = (0..SCHEDULE_BLOCK_COUNT).map(draw_block).collect();
        let (landings, abandoned, indexes) = Default::default();
        Self {
            slot_us,
            lifetime_slots,
            chain,
            schedule,
            random,
            is_unreliable: true,
            landings,
            abandoned,
            records: Vec::new(),
            indexes,
        }
    }

    pub fn has_receipts(&self) -> bool {
        self.chain.is_none()
    }

    /// Returns the newest slot whose block is published at `time_us`.
    pub fn get_newest_slot(&self, time_us: u64) -> Slot {
        let (interval, period) = (time_us / self.slot_us, self.schedule[SCHEDULE_BLOCK_COUNT - 1].end_interval);
        let block_count = self.schedule.partition_point(|block| block.end_interval <= interval % period);
        FIRST_SLOT + interval / period * SCHEDULE_BLOCK_COUNT as u64 + block_count as u64 - 1
    }

    /// Returns the newest block that executors scan once `newest_slot` is published.
    pub(crate) fn get_scanned_slot(&self, newest_slot: Slot) -> Slot {
        newest_slot - self.chain.filter(|chain| chain.awaits_finality).map_or(0, |chain| chain.finality_block_count)
    }

    /// Returns the time at which the block of `slot` is published.
    fn get_end_us(&self, slot: Slot) -> u64 {
        let Some(index) = slot.checked_sub(FIRST_SLOT) else { return 0 };
        let period_count = index / SCHEDULE_BLOCK_COUNT as u64;
        let period = self.schedule[SCHEDULE_BLOCK_COUNT - 1].end_interval;
        (period_count * period + self.get_scheduled_block(slot).end_interval) * self.slot_us
    }

    pub fn get_block_time(&self, slot: Slot) -> BlockTime {
        BlockTime { slot, time_ms: self.get_time_ms(slot) }
    }

    /// Returns the timestamp of the block of `slot`, which is its start, in Unix milliseconds.
    pub fn get_time_ms(&self, slot: Slot) -> u64 {
        (EPOCH_US + self.get_end_us(slot.saturating_sub(1)) - FIRST_SLOT.saturating_sub(slot) * self.slot_us) / 1000
    }

    fn get_scheduled_block(&self, slot: Slot) -> ScheduledBlock {
        self.schedule[(slot - FIRST_SLOT) as usize % SCHEDULE_BLOCK_COUNT]
    }

    /// Returns the time from which `transaction` is rejected.
    pub fn get_expiry_us(&self, transaction: Transaction) -> u64 {
        self.get_end_us(transaction.get_expiry_slot(self.lifetime_slots))
    }

    /// Returns the time from which `landing` can no longer be undone.
    pub fn get_finality_us(&self, landing: &LandedTransaction) -> u64 {
        self.chain.map_or(landing.arrived_us, |chain| self.get_end_us(landing.slot + chain.finality_block_count))
    }

    /// Returns an upper bound on the time from a pin until its expiry is final, with a margin of four blocks.
    pub fn get_max_settlement_us(&self) -> u64 {
        let block_count = self.lifetime_slots + 4 + self.chain.map_or(0, |chain| chain.finality_block_count);
        let first_slots = FIRST_SLOT..FIRST_SLOT + SCHEDULE_BLOCK_COUNT as u64;
        first_slots.map(|slot| self.get_end_us(slot + block_count) - self.get_end_us(slot)).max().unwrap_or(0)
    }

    pub fn iter_landings(&self, key: IntentKey) -> impl Iterator<Item = &LandedTransaction> {
        self.indexes.get(&key).into_iter().flatten().map(|&index| &self.landings[index])
    }

    pub fn add_landing(&mut self, landing: LandedTransaction) {
        self.indexes.entry(landing.transaction.key).or_default().push(self.landings.len());
        self.landings.push(landing);
    }

    pub(crate) fn receive_transaction(&mut self, now_us: u64, transaction: Transaction) -> Reception {
        if now_us >= self.get_expiry_us(transaction) {
            return Reception::Dropped;
        }
        if let Some(landing) = self.iter_landings(transaction.key).find(|landing| landing.transaction == transaction) {
            return Reception::Landed(landing.slot);
        }
        let slot = self.get_newest_slot(now_us) + 1;
        let execution = Execution { fee_lamports: Some(crate::transaction::FEE_LAMPORTS), ..Execution::default() };
        let mut landing = LandedTransaction { transaction, slot, arrived_us: now_us, execution };
        if let Some(chain) = self.chain {
            // The result depends on the block's state, so it can differ between two forks.
            landing.execution.error =
                self.random.random_bool(chain.failure_fraction).then_some(ExecutionError::UNKNOWN);
            landing.execution.solana_slot = Some(FIRST_SLOT + self.get_end_us(slot) / self.slot_us);
            let fork_end_us = self.get_end_us(slot - 1) + self.slot_us;
            if self.is_unreliable && self.random.random_bool(chain.queued_fraction) {
                return Reception::Deferred(self.random.random_range(0..2 * self.lifetime_slots * self.slot_us));
            }
            if self.is_unreliable && self.get_scheduled_block(slot).has_fork && now_us < fork_end_us {
                self.abandoned.push(landing);
                let delay_us = fork_end_us - now_us + self.random.random_range(0..4 * self.slot_us);
                return if self.random.random_bool(0.5) { Reception::Deferred(delay_us) } else { Reception::Dropped };
            }
        }
        self.add_landing(landing);
        Reception::Landed(slot)
    }

    /// Like [`Self::receive_transaction`] for an epoch record with the blockhash of `pinned_slot`.
    pub fn receive_record(&mut self, now_us: u64, pinned_slot: Slot, record: RecordEntry) -> Reception {
        if now_us >= self.get_end_us(pinned_slot + self.lifetime_slots) {
            return Reception::Dropped;
        }
        let is_duplicate = |landed: &&LandedRecord| landed.pinned_slot == pinned_slot && landed.record == record;
        if let Some(landed) = self.records.iter().find(is_duplicate) {
            return Reception::Landed(landed.slot);
        }
        let slot = self.get_newest_slot(now_us) + 1;
        if let Some(chain) = self.chain.filter(|_| self.is_unreliable) {
            if self.random.random_bool(chain.queued_fraction) {
                return Reception::Deferred(self.random.random_range(0..2 * self.lifetime_slots * self.slot_us));
            }
            if self.get_scheduled_block(slot).has_fork && now_us < self.get_end_us(slot - 1) + self.slot_us {
                return Reception::Dropped;
            }
        }
        self.records.push(LandedRecord { record, pinned_slot, slot });
        Reception::Landed(slot)
    }

    /// Returns the epoch records of the block of `slot`, in block order.
    pub fn read_records(&self, slot: Slot) -> impl Iterator<Item = &RecordEntry> {
        self.records.iter().filter(move |landed| landed.slot == slot).map(|landed| &landed.record)
    }

    /// Returns the block of `slot` as executors scan it. One that does not await finality takes an abandoned block.
    pub(crate) fn read_block(&self, slot: Slot) -> impl Iterator<Item = BlockEntry> {
        let reads_fork = self.chain.is_some_and(|chain| !chain.awaits_finality)
            && self.abandoned.iter().any(|landing| landing.slot == slot);
        let landings = if reads_fork { &self.abandoned } else { &self.landings };
        let start = landings.partition_point(|landing| landing.slot < slot);
        let block = landings[start..].iter().take_while(move |landing| landing.slot == slot);
        block.map(|landing| landing.to_block_entry())
    }
}
