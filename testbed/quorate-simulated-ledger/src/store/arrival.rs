//! The compact record of one submission that reached the ledger.

use bytes::{Buf, BufMut};
use quorate_ledger::wire::{DecodeError, decode_record, encode_record, take_array};
use quorate_ledger::{Block, BlockEntry, Verdict};
use quorate_transaction::Address;
use quorate_types::{Digest, Execution, IntentKey, RecordEntry, Signature, Slot};

/// The sender index of a transaction that arrived through JSON-RPC.
pub const RPC_SENDER_INDEX: u8 = u8::MAX;

const FEE_PAYER_FLAG: u8 = 1;
const INTENT_KEY_FLAG: u8 = 2;
const REFERENCE_SLOT_FLAG: u8 = 4;
const FEE_FLAG: u8 = 8;
const COSIGNERS_FLAG: u8 = 16;
const RECORD_FLAG: u8 = 32;
const SEND_STALL_FLAG: u8 = 64;
const SLOT_BYTES: usize = 6;

/// One submission, accepted or not. `signature` and `fee_payer` are zero if the transaction did not parse.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// The Unix time at which the kernel received the datagram, before any queue.
    pub arrived_at_ns: u64,
    /// The time for which the sender's system call stalled, if the emulator measured a long one, and otherwise zero.
    pub send_stall_us: u32,
    pub sender_index: u8,
    pub size_bytes: u16,
    pub digest: Digest,
    pub signature: Signature,
    pub fee_payer: Address,
    /// The other signers.
    pub cosigners: Vec<Address>,
    /// The key that the transaction carries in its intent address.
    pub intent_key: Option<IntentKey>,
    /// The slot of the transaction's blockhash, if it was within the age limit.
    pub reference_slot: Option<Slot>,
    pub verdict: Verdict,
    /// Only for a transaction that parsed.
    pub fee_lamports: Option<u64>,
    /// Boxed, because few arrivals have one.
    pub record: Option<Box<RecordEntry>>,
}

impl Arrival {
    pub fn add_to_block(&self, block: &mut Block) {
        block.add_transaction(self.to_block_entry(), &self.cosigners);
        block.records.extend(self.record.as_deref().cloned());
    }

    pub fn to_block_entry(&self) -> BlockEntry {
        BlockEntry {
            signature: self.signature,
            fee_payer: self.fee_payer,
            intent_key: self.intent_key,
            execution: Execution { fee_lamports: self.fee_lamports, ..Execution::default() },
        }
    }

    /// Appends: flags (1 byte), sender (1), time (8), size (2), verdict (7), digest (16), signature (64), and as the
    /// flags say: fee payer (32; omitted if it equals `previous_fee_payer`), intent key (16), reference slot (6),
    /// fee (8), number of cosigners (1) and their addresses (32 each), the epoch record, and the send stall (4).
    pub(crate) fn encode(&self, previous_fee_payer: &Address, output: &mut Vec<u8>) {
        let has_fee_payer = self.fee_payer != *previous_fee_payer;
        output.put_u8(
            u8::from(has_fee_payer) * FEE_PAYER_FLAG
                + u8::from(self.intent_key.is_some()) * INTENT_KEY_FLAG
                + u8::from(self.reference_slot.is_some()) * REFERENCE_SLOT_FLAG
                + u8::from(self.fee_lamports.is_some()) * FEE_FLAG
                + u8::from(!self.cosigners.is_empty()) * COSIGNERS_FLAG
                + u8::from(self.record.is_some()) * RECORD_FLAG
                + u8::from(self.send_stall_us > 0) * SEND_STALL_FLAG,
        );
        output.put_u8(self.sender_index);
        output.put_u64_le(self.arrived_at_ns);
        output.put_u16_le(self.size_bytes);
        self.verdict.encode(output);
        output.put_slice(&self.digest.0);
        output.put_slice(&self.signature.0);
        if has_fee_payer {
            output.put_slice(self.fee_payer.as_ref());
        }
        if let Some(key) = self.intent_key {
            output.put_slice(&key.0);
        }
        if let Some(slot) = self.reference_slot {
            output.put_uint_le(slot, SLOT_BYTES);
        }
        if let Some(fee_lamports) = self.fee_lamports {
            output.put_u64_le(fee_lamports);
        }
        if !self.cosigners.is_empty() {
            output.put_u8(self.cosigners.len() as u8);
            self.cosigners.iter().for_each(|signer| output.put_slice(signer.as_ref()));
        }
        if let Some(record) = &self.record {
            encode_record(record, output);
        }
        if self.send_stall_us > 0 {
            output.put_u32_le(self.send_stall_us);
        }
    }

    pub(crate) fn decode(input: &mut &[u8], previous_fee_payer: &Address) -> Result<Self, DecodeError> {
        let flags = input.try_get_u8()?;
        Ok(Self {
            sender_index: input.try_get_u8()?,
            arrived_at_ns: input.try_get_u64_le()?,
            size_bytes: input.try_get_u16_le()?,
            verdict: Verdict::decode(input)?,
            digest: Digest(take_array(input)?),
            signature: Signature(take_array(input)?),
            fee_payer: match flags & FEE_PAYER_FLAG {
                0 => *previous_fee_payer,
                _ => Address::new_from_array(take_array(input)?),
            },
            intent_key: (flags & INTENT_KEY_FLAG != 0).then(|| take_array(input).map(IntentKey)).transpose()?,
            reference_slot: (flags & REFERENCE_SLOT_FLAG != 0)
                .then(|| input.try_get_uint_le(SLOT_BYTES))
                .transpose()?,
            fee_lamports: (flags & FEE_FLAG != 0).then(|| input.try_get_u64_le()).transpose()?,
            cosigners: (0..if flags & COSIGNERS_FLAG == 0 { 0 } else { input.try_get_u8()? })
                .map(|_| take_array(input).map(Address::new_from_array))
                .collect::<Result<_, _>>()?,
            record: (flags & RECORD_FLAG != 0).then(|| decode_record(input).map(Box::new)).transpose()?,
            send_stall_us: if flags & SEND_STALL_FLAG == 0 { 0 } else { input.try_get_u32_le()? },
        })
    }
}
