//! The transactions of epoch records, from an executor to the ledger.

use bytes::Bytes;
use quorate_node::RecordIdentity;
use quorate_rules::{EpochRecord, Incarnation, Incarnations};
use quorate_types::{ExecutorIndex, MAX_EXECUTOR_COUNT, RecordEntry, Signature, Slot};

use crate::Settings;
use crate::environment::{Environment, Event};
use crate::ledger::Reception;

pub const RECORD_IDENTITY: RecordIdentity = RecordIdentity { cluster_id: [7; 16], payer: [0xee; 32] };

impl Settings {
    pub(crate) fn get_record_identity(&self) -> RecordIdentity {
        RecordIdentity { cluster_id: self.group.ownership.group.to_key(RECORD_IDENTITY.cluster_id), ..RECORD_IDENTITY }
    }
}

fn create_entry(payer: [u8; 32], memo: &[u8]) -> RecordEntry {
    RecordEntry { group: 0, fee_payer: payer.into(), signature: Signature([0; 64]), memo: Bytes::copy_from_slice(memo) }
}

fn create_superseding_record() -> EpochRecord {
    let incarnations = Incarnations([Incarnation { slot: 1 << 40, counter: 0, nonce: 0 }; MAX_EXECUTOR_COUNT]);
    EpochRecord { number: 1 << 20, incarnations, ..EpochRecord::default() }
}

/// Returns a record that the record payer has never signed, and that would supersede every executor.
pub(crate) fn create_invented_entry(identity: RecordIdentity) -> RecordEntry {
    create_entry(identity.payer, &identity.encode_memo(&create_superseding_record()))
}

/// Returns the records of a stranger and of another cluster, either of which would supersede every executor.
pub(crate) fn create_foreign_entries() -> [RecordEntry; 2] {
    let record = create_superseding_record();
    let other_cluster = RecordIdentity { cluster_id: [8; 16], ..RECORD_IDENTITY };
    [
        create_entry([0xff; 32], &RECORD_IDENTITY.encode_memo(&record)),
        create_entry(RECORD_IDENTITY.payer, &other_cluster.encode_memo(&record)),
    ]
}

pub(crate) fn encode_transaction(pinned_slot: Slot, memo: &[u8]) -> Vec<u8> {
    [&pinned_slot.to_le_bytes(), memo].concat()
}

impl Environment {
    pub fn send_record(&mut self, executor: ExecutorIndex, bytes: Vec<u8>) {
        let conditions = self.conditions[executor];
        let is_lost = conditions.is_ledger_cut || conditions.has_foreign_ledger || conditions.is_record_payer_unfunded;
        if !is_lost && !self.draw_chance(conditions.submission_loss_fraction) {
            let delay_us = self.get_ledger_delay_us(executor) + conditions.submission_delay_us;
            self.schedule_event(delay_us, Event::Record(bytes));
        }
    }

    pub fn deliver_record(&mut self, bytes: Vec<u8>) {
        let (pin_bytes, memo) = bytes.split_first_chunk().expect("a record starts with its pin");
        let entry = create_entry(RECORD_IDENTITY.payer, memo);
        let record = self.settings.get_record_identity().decode_entry(&entry);
        let reception = self.history.ledger.receive_record(self.now_us, Slot::from_le_bytes(*pin_bytes), entry);
        self.print_trace("ledger", format_args!("{record:?}: {reception:?}"));
        if let Reception::Deferred(delay_us) = reception {
            self.schedule_event(delay_us, Event::Record(bytes));
        }
    }
}
