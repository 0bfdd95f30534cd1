//! The epoch records and the markers on the ledger: their memos, which of a block's count, and their sending.

use quorate_rules::{DocumentId, Epoch, EpochRecord, FeePayerAddress, Marker};
use quorate_types::{BlockTime, RecordEntry, Slot};
use quorate_wire::{Ledger, decode_value, encode_value};

use crate::{Driver, Node, RouterInput};

const MEMO_VERSION: u8 = 1;
/// Release 0.5.0 ignores a memo of this version.
const MARKER_MEMO_VERSION: u8 = 2;
/// A marker is given up after this many transactions, because a ledger node may hide their landings from this executor.
const MAX_MARKER_TRANSACTION_COUNT: u32 = 8;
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

    fn encode_marker(&self, marker: &Marker) -> Vec<u8> {
        let mut memo = Vec::new();
        encode_value(&(MARKER_MEMO_VERSION, self.cluster_id, marker), &mut memo);
        memo
    }

    pub fn decode_marker(&self, entry: &RecordEntry) -> Option<Marker> {
        let (version, cluster_id, marker): (u8, [u8; 16], _) = decode_value(&mut &entry.memo[..]).ok()?;
        let is_own = (cluster_id, *entry.fee_payer.as_array()) == (self.cluster_id, self.payer);
        (version == MARKER_MEMO_VERSION && is_own).then_some(marker)
    }
}

impl<D: Driver> Node<D> {
    /// Applies the records of the final block `block`. It must precede [`Node::scan_block`] of that block.
    pub fn scan_records(&self, block: BlockTime, entries: &[RecordEntry]) {
        let records = entries.iter().filter_map(|entry| self.settings.record_identity.decode_entry(entry));
        for record in records {
            self.driver.send_to_router(&mut vec![RouterInput::LandedRecord(Box::new(Epoch { record, block }))]);
        }
        for marker in entries.iter().filter_map(|entry| self.settings.record_identity.decode_marker(entry)) {
            self.driver.send_to_router(&mut vec![RouterInput::LandedMarker(Box::new(marker))]);
        }
    }
}

struct SignedMemo {
    memo: Vec<u8>,
    bytes: Vec<u8>,
    expiry_slot: Slot,
}

#[derive(Default)]
struct MemoSender {
    signed: Option<SignedMemo>,
    signature_count: u32,
    next_send_us: u64,
}

impl MemoSender {
    /// Sends the memo if that is due. It is signed anew once the final blocks show that the last bytes have expired.
    fn send_memo<D: Driver>(&mut self, node: &Node<D>, now_us: u64, encode_memo: impl FnOnce() -> Vec<u8>) {
        if now_us < self.next_send_us {
            return;
        }
        let (ledger, memo): (&dyn Ledger, _) = (&node.driver, encode_memo());
        self.next_send_us = now_us + RESEND_INTERVAL_US;
        if self.signed.as_ref().is_none_or(|signed| signed.memo != memo || signed.expiry_slot < ledger.get_final_slot())
        {
            let (built, lifetime_slots) =
                (ledger.build_record_transaction(&memo), node.cluster.settings.lifetime_slots);
            self.signed =
                built.map(|(bytes, pinned_slot)| SignedMemo { memo, bytes, expiry_slot: pinned_slot + lifetime_slots });
            self.signature_count += u32::from(self.signed.is_some());
        }
        self.signed.iter().for_each(|signed| ledger.send_record_transaction(&signed.bytes));
    }
}

#[derive(Default)]
pub(super) struct RecordSender {
    epoch_sender: MemoSender,
    /// The markers that no block has shown yet.
    pending_markers: Vec<(Marker, MemoSender)>,
    /// The last applied document that has got a marker. `quorate apply` repeats its call.
    marked_document: Option<DocumentId>,
}

impl RecordSender {
    pub fn add_marker(&mut self, marker: Marker) {
        if let Marker::AppliedDocument(id) = marker
            && self.marked_document.replace(id) == Some(id)
        {
            return;
        }
        self.pending_markers.push((marker, MemoSender::default()));
    }

    pub fn handle_landed_marker(&mut self, landed: &Marker) {
        self.pending_markers.retain(|(marker, _)| marker != landed);
        if let Marker::AppliedDocument(id) = *landed {
            self.marked_document = Some(id);
        }
    }

    /// Sends `endorsed` and the pending markers, as far as they are due.
    pub fn send_records<D: Driver>(&mut self, node: &Node<D>, now_us: u64, endorsed: Option<&EpochRecord>) {
        let identity = &node.settings.record_identity;
        if let Some(record) = endorsed {
            self.epoch_sender.send_memo(node, now_us, || identity.encode_memo(record));
        }
        self.pending_markers.retain_mut(|(marker, sender)| {
            sender.send_memo(node, now_us, || identity.encode_marker(marker));
            sender.signature_count < MAX_MARKER_TRANSACTION_COUNT
        });
    }
}
