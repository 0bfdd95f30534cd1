//! The ledger. It rejects a duplicate signature and expired bytes, and accepts everything else.

use std::collections::HashMap;

use quorate_protocol::{FeePayerId, IntentKey, Landing, Slot};

use crate::transaction::Transaction;

/// The slot that is open at time zero.
const FIRST_SLOT: Slot = 300;

#[derive(Clone, Copy, Debug)]
pub struct LandedTransaction {
    pub transaction: Transaction,
    pub slot: Slot,
    pub arrived_us: u64,
}

#[derive(Clone, Debug)]
pub struct Ledger {
    slot_us: u64,
    lifetime_slots: u64,
    /// In order of arrival.
    pub landings: Vec<LandedTransaction>,
    /// The indexes of each intent's landings.
    indexes: HashMap<IntentKey, Vec<usize>>,
}

impl Ledger {
    pub(crate) fn new(slot_us: u64, lifetime_slots: u64) -> Self {
        Self { slot_us, lifetime_slots, landings: Vec::new(), indexes: HashMap::new() }
    }

    /// Returns the newest slot whose block is published at `time_us`.
    pub fn get_newest_slot(&self, time_us: u64) -> Slot {
        FIRST_SLOT + time_us / self.slot_us - 1
    }

    /// Returns the time from which bytes that are pinned to `pinned_slot` are rejected.
    pub fn get_expiry_us(&self, pinned_slot: Slot) -> u64 {
        (pinned_slot + self.lifetime_slots + 1).saturating_sub(FIRST_SLOT) * self.slot_us
    }

    pub fn iter_landings(&self, key: IntentKey) -> impl Iterator<Item = &LandedTransaction> {
        self.indexes.get(&key).into_iter().flatten().map(|&index| &self.landings[index])
    }

    pub fn add_landing(&mut self, landing: LandedTransaction) {
        self.indexes.entry(landing.transaction.key).or_default().push(self.landings.len());
        self.landings.push(landing);
    }

    /// Returns the slot in which `transaction` has landed, now or earlier.
    pub(crate) fn receive_transaction(&mut self, now_us: u64, transaction: Transaction) -> Option<Slot> {
        if now_us >= self.get_expiry_us(transaction.pinned_slot) {
            return None;
        }
        if let Some(landing) = self.iter_landings(transaction.key).find(|landing| landing.transaction == transaction) {
            return Some(landing.slot);
        }
        let slot = self.get_newest_slot(now_us) + 1;
        self.add_landing(LandedTransaction { transaction, slot, arrived_us: now_us });
        Some(slot)
    }

    pub(crate) fn read_block(&self, slot: Slot) -> impl Iterator<Item = Landing> {
        let start = self.landings.partition_point(|landing| landing.slot < slot);
        let block = self.landings[start..].iter().take_while(move |landing| landing.slot == slot);
        block.map(|landing| Landing {
            key: landing.transaction.key,
            signature: landing.transaction.to_signature(),
            fee_payer: FeePayerId::from_address(&[1; 32]),
            execution: Default::default(),
        })
    }
}
