//! What the ledger states of itself, at the start of each subscription and in reply to each probe.

use bytes::{Buf, BufMut};
use quorate_transaction::Hash;
use quorate_types::Slot;

use super::{DecodeError, take_array};
use crate::LedgerIdentity;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    pub identity: LedgerIdentity,
    pub newest_slot: Slot,
    /// A block is final, and enters the block subscription, this many slots after its state.
    pub finality_slots: u16,
    pub has_receipts: bool,
}

impl Hello {
    /// Appends the genesis hash (32 bytes), age limit (8), newest slot (8), finality delay (2) and receipt flag (1).
    pub(super) fn encode(&self, output: &mut Vec<u8>) {
        output.put_slice(self.identity.genesis_hash.as_ref());
        output.put_u64_le(self.identity.max_blockhash_age);
        output.put_u64_le(self.newest_slot);
        output.put_u16_le(self.finality_slots);
        output.put_u8(self.has_receipts.into());
    }

    pub(super) fn decode(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let genesis_hash = Hash::new_from_array(take_array(input)?);
        Ok(Self {
            identity: LedgerIdentity { genesis_hash, max_blockhash_age: input.try_get_u64_le()? },
            newest_slot: input.try_get_u64_le()?,
            finality_slots: input.try_get_u16_le()?,
            has_receipts: input.try_get_u8()? != 0,
        })
    }
}
