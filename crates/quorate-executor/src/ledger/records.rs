//! Signs and sends the transactions of epoch records.

use quorate_config::ExecutorConfig;
use quorate_ledger::Submission;
use quorate_transaction::{Address, SigningKey, build_record_transaction};
use quorate_types::{GroupId, IntentKey, Signature, Slot};

use super::LedgerState;

pub struct RecordSigner {
    payer: SigningKey,
    group: GroupId,
    /// How far a blockhash precedes the pin, so that the transaction expires with the intents of that pin.
    blockhash_offset_slots: Slot,
}

impl RecordSigner {
    pub fn new(config: &ExecutorConfig) -> anyhow::Result<Self> {
        let blockhash_offset_slots = config.settings.max_blockhash_age - config.settings.lifetime_slots;
        Ok(Self { payer: config.load_record_payer()?, group: config.ownership.group, blockhash_offset_slots })
    }

    pub fn get_address(&self) -> Address {
        self.payer.get_address()
    }

    /// Returns the transaction, pinned to the newest slot, with that slot.
    pub fn build_transaction(&self, ledger: &LedgerState, memo: &[u8]) -> Option<(Vec<u8>, Slot)> {
        let feed = ledger.feed.load_full()?;
        let pinned_slot = feed.window.get_newest_slot();
        let state = feed.window.get_newest_state();
        let blockhash = state.get_blockhash(pinned_slot.checked_sub(self.blockhash_offset_slots)?)?;
        let built =
            build_record_transaction(&self.payer, self.group.0, memo, blockhash).expect("a record's memo is short");
        Some((built.bytes, pinned_slot))
    }
}

impl LedgerState {
    /// Sends a record once. It has no deadline, and the core repeats it until a block has it.
    pub fn send_record(&self, bytes: &[u8]) {
        // The receipt names the start of the signature, which is the key of no intent.
        let tag = IntentKey(*Signature::from_transaction(bytes).0.first_chunk().expect("a signature has 64 bytes"));
        self.send_transactions(&[Submission { tag, bytes, deadline_us: u64::MAX }], &|| 0);
    }
}
