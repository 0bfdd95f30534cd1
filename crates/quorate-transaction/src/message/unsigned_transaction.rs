//! A built message that awaits its signature.

use quorate_types::{BuiltTransaction, Digest, FeePayerId, Fingerprint, Signature, Slot};

use super::MESSAGE_OFFSET;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnsignedTransaction {
    /// The transaction with a zero signature.
    pub(super) bytes: Vec<u8>,
    pub(super) fingerprint: Fingerprint,
    pub(super) fee_payer: FeePayerId,
    pub(super) fee_lamports: u64,
    /// The signer's index among the configured fee payers.
    pub fee_payer_index: usize,
    /// The last slot in which the ledger accepts the transaction.
    pub expiry_slot: Slot,
}

impl UnsignedTransaction {
    /// Returns the bytes that the fee payer signs.
    pub fn get_message(&self) -> &[u8] {
        &self.bytes[MESSAGE_OFFSET..]
    }

    /// Completes the transaction without verifying `signature`. A checker passes the signature that landed, and
    /// compares digests.
    pub fn attach_signature(self, signature: Signature) -> BuiltTransaction {
        let Self { mut bytes, mut fingerprint, expiry_slot, fee_payer, fee_lamports, .. } = self;
        bytes[1..MESSAGE_OFFSET].copy_from_slice(&signature.0);
        let [.., signature_field] = &mut fingerprint.0;
        *signature_field = u16::from_le_bytes([signature.0[0], signature.0[1]]);
        let digest = Digest::from_transaction(&bytes);
        BuiltTransaction { bytes: bytes.into(), signature, digest, expiry_slot, fingerprint, fee_payer, fee_lamports }
    }
}
