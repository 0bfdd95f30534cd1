//! A ledger that accepts every transaction.

use hashbrown::HashMap;
use quorate_node::BlockEntry;
use quorate_rules::FeePayerAddress;
use quorate_types::{BlockTime, Execution, IntentKey, Signature, Slot};

use crate::clock::SLOT_US;

pub const LEDGER_ROUND_TRIP_US: u64 = 2_000;
/// The time from a send to its receipt: the round trip, the ledger's verification and its sync.
pub const RECEIPT_DELAY_US: u64 = LEDGER_ROUND_TRIP_US + 2_000;

pub struct Ledger {
    fee_payer: FeePayerAddress,
    landing_slots: HashMap<IntentKey, Slot>,
    blocks: HashMap<Slot, Vec<BlockEntry>>,
}

impl Ledger {
    pub fn new(fee_payer: FeePayerAddress) -> Self {
        Self { fee_payer, landing_slots: HashMap::new(), blocks: HashMap::new() }
    }

    /// Returns the slot in which the first copy of the transaction lands.
    pub fn accept_transaction(&mut self, now_us: u64, key: IntentKey, signature: Signature) -> Slot {
        *self.landing_slots.entry(key).or_insert_with(|| {
            let slot = now_us / SLOT_US + 1;
            let landing = BlockEntry { key, signature, fee_payer: self.fee_payer, execution: Execution::default() };
            self.blocks.entry(slot).or_default().push(landing);
            slot
        })
    }

    pub fn list_landings(&self, slot: Slot) -> Vec<BlockEntry> {
        self.blocks.get(&slot).cloned().unwrap_or_default()
    }
}

pub fn to_block_time(slot: Slot) -> BlockTime {
    BlockTime { slot, time_ms: slot * SLOT_US / 1000 }
}
