//! The ledger. It rejects a duplicate signature and expired bytes, and accepts everything else.

use quorate_protocol::{FeePayerId, Landing, Slot};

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
}

impl Ledger {
    pub(crate) fn new(slot_us: u64, lifetime_slots: u64) -> Self {
        Self { slot_us, lifetime_slots, landings: Vec::new() }
    }

    /// Returns the newest slot whose block is published at `time_us`.
    pub fn get_newest_slot(&self, time_us: u64) -> Slot {
        FIRST_SLOT + time_us / self.slot_us - 1
    }

    /// Returns the time from which bytes that are pinned to `pinned_slot` are rejected.
    pub fn get_expiry_us(&self, pinned_slot: Slot) -> u64 {
        (pinned_slot + self.lifetime_slots + 1).saturating_sub(FIRST_SLOT) * self.slot_us
    }

    /// Returns the slot in which `transaction` has landed, now or earlier.
    pub(crate) fn receive_transaction(&mut self, now_us: u64, transaction: Transaction) -> Option<Slot> {
        if now_us >= self.get_expiry_us(transaction.pinned_slot) {
            return None;
        }
        if let Some(landing) = self.landings.iter().rfind(|landing| landing.transaction == transaction) {
            return Some(landing.slot);
        }
        let slot = self.get_newest_slot(now_us) + 1;
        self.landings.push(LandedTransaction { transaction, slot, arrived_us: now_us });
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
