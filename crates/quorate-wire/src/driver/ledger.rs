//! The ledger connection of an executor.

use quorate_rules::{CertifiedTransaction, GenesisHash};
use quorate_types::{BlockTime, Execution, FeePayerId, IncompleteSlots, IntentKey, Outcome, Signature, Slot};

/// A transaction of one of the cluster's fee payers in a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Landing {
    pub key: IntentKey,
    pub signature: Signature,
    pub fee_payer: FeePayerId,
    pub execution: Execution,
}

impl Landing {
    /// Returns what `block` shows of the outcome.
    pub fn to_outcome(self, block: BlockTime) -> Outcome {
        let mut outcome = Outcome::from_landing(self.key, self.signature, block);
        (outcome.details.fee_payer, outcome.details.execution) = (Some(self.fee_payer), self.execution);
        outcome
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct LedgerStatus {
    /// The newest slot on the state feed, once one has arrived that the ledger completed or reported after the start.
    pub newest_slot: Option<Slot>,
    /// The constant distance from the newest slot to the final one, or zero if the ledger states none. It is known with `newest_slot`.
    pub finality_slots: u64,
    /// The stored genesis hash, or else the one that the ledger has stated.
    pub genesis_hash: Option<GenesisHash>,
    pub incomplete_slots: IncompleteSlots,
    pub is_reachable: bool,
}

/// The delay of the link to the ledger, as the connection measures it with pings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LedgerDelay {
    /// The round trip with empty queues.
    pub round_trip_us: u64,
    /// The time by which the round trip of a packet that leaves now is predicted to exceed `round_trip_us`.
    pub queue_us: u64,
    /// The recent maximum of `queue_us`.
    pub peak_queue_us: u64,
    /// A queue has built up gradually within the last `CONGESTION_HOLD_US`, which neither a longer route nor a single
    /// stall does.
    pub is_congested: bool,
    /// Only a block shows a landing.
    pub lacks_receipts: bool,
}

impl LedgerDelay {
    /// A full link's queue empties for moments, and its load takes several windows to respond.
    pub const CONGESTION_HOLD_US: u64 = 1_000_000;

    /// Returns the queue delay if fewer copies would shorten it, and otherwise zero.
    pub fn get_backlog_us(&self) -> u64 {
        if self.is_congested { self.queue_us } else { 0 }
    }
}

/// Sends transactions, and reports the state of the connection.
pub trait Ledger {
    /// Sends each transaction once, unless the monotonic clock plus `clock_offset_us` is past its last send time.
    /// Returns the keys of those that were not sent, each with a code for the cause.
    fn send_transactions(
        &self,
        transactions: &[CertifiedTransaction],
        clock_offset_us: i64,
    ) -> Vec<(IntentKey, &'static str)>;

    /// Returns the signed transaction of an epoch record with `memo` and its pin, unless the state feed has no slot.
    fn build_record_transaction(&self, memo: &[u8]) -> Option<(Vec<u8>, Slot)>;

    /// Sends the bytes of [`Ledger::build_record_transaction`] once, also during an emergency stop.
    fn send_record_transaction(&self, bytes: &[u8]);

    fn get_ledger_status(&self) -> LedgerStatus;

    /// Returns the newest final slot, or the newest slot until the ledger has reported a final one.
    fn get_final_slot(&self) -> Slot;

    fn get_ledger_delay(&self) -> LedgerDelay;

    /// Returns how long ago the state of `slot` arrived, or zero if it has not.
    fn get_slot_age_us(&self, slot: Slot) -> u64;
}
