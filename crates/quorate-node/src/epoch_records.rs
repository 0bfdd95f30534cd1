//! The epoch records on the ledger: their memo, which of a block's count, and the sending of an endorsed one.

use quorate_rules::{Epoch, EpochRecord, FeePayerAddress};
use quorate_types::{BlockTime, RecordEntry, Slot};
use quorate_wire::{Ledger, decode_value, encode_value};

use crate::{Driver, Node, RouterInput};

const MEMO_VERSION: u8 = 1;
/// The same bytes are sent again at this interval, so a record that lands pays once.
const RESEND_INTERVAL_US: u64 = 100_000;

/// Tells this cluster's records from any other transaction with the record address. The ledger has verified the signature
/// of `payer`, which only the executors hold.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecordIdentity {
    pub cluster_id: [u8; 16],
    pub payer: FeePayerAddress,
}

impl RecordIdentity {
    pub fn encode_memo(&self, record: &EpochRecord) -> Vec<u8> {
        let mut memo = Vec::new();
        encode_value(&(MEMO_VERSION, self.cluster_id, record), &mut memo);
        memo
    }

    pub fn decode_entry(&self, entry: &RecordEntry) -> Option<EpochRecord> {
        let (version, cluster_id, record): (u8, [u8; 16], _) = decode_value(&mut &entry.memo[..]).ok()?;
        (version == MEMO_VERSION && cluster_id == self.cluster_id && *entry.fee_payer.as_array() == self.payer)
            .then_some(record)
    }
}

impl<D: Driver> Node<D> {
    /// Applies the records of the final block `block`. It must precede [`Node::scan_block`] of that block.
    pub fn scan_records(&self, block: BlockTime, entries: &[RecordEntry]) {
        let records = entries.iter().filter_map(|entry| self.settings.record_identity.decode_entry(entry));
        for record in records {
            self.driver.send_to_router(&mut vec![RouterInput::LandedRecord(Box::new(Epoch { record, block }))]);
        }
    }
}

struct SignedRecord {
    record: EpochRecord,
    bytes: Vec<u8>,
    expiry_slot: Slot,
}

#[derive(Default)]
pub(super) struct RecordSender {
    signed: Option<SignedRecord>,
    next_send_us: u64,
}

impl RecordSender {
    /// Sends `endorsed` if that is due. It is signed anew once the final blocks show that the last bytes have expired.
    pub fn send_record<D: Driver>(&mut self, node: &Node<D>, now_us: u64, endorsed: Option<&EpochRecord>) {
        let Some(&record) = endorsed.filter(|_| now_us >= self.next_send_us) else { return };
        let ledger: &dyn Ledger = &node.driver;
        self.next_send_us = now_us + RESEND_INTERVAL_US;
        if self
            .signed
            .as_ref()
            .is_none_or(|signed| signed.record != record || signed.expiry_slot < ledger.get_final_slot())
        {
            let built = ledger.build_record_transaction(&node.settings.record_identity.encode_memo(&record));
            let lifetime_slots = node.cluster.settings.lifetime_slots;
            self.signed = built.map(|(bytes, pinned_slot)| SignedRecord {
                record,
                bytes,
                expiry_slot: pinned_slot + lifetime_slots,
            });
        }
        self.signed.iter().for_each(|signed| ledger.send_record_transaction(&signed.bytes));
    }
}
