//! The unit of the arrival log: the arrivals of one sync.
//!
//! Layout, little-endian: own offset in the log (8 bytes), total length (4), slot (8), Unix time in nanoseconds at
//! which the slot ended or zero (8), arrivals, CRC-32 of all the preceding bytes (4). The offset lets recovery find an
//! intact frame behind a damaged one.

use bytes::{Buf, BufMut};
use quorate_ledger::wire::{DecodeError, take_slice};
use quorate_transaction::Address;
use quorate_types::Slot;

use super::Arrival;

/// The size of the offset and length fields.
pub(super) const PREFIX_BYTES: usize = 12;
const CHECKSUM_BYTES: usize = 4;
const MIN_FRAME_BYTES: usize = PREFIX_BYTES + 16 + CHECKSUM_BYTES;
const MAX_FRAME_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogFrame {
    /// The slot that was open when these arrivals were judged.
    pub slot: Slot,
    /// Set in the last frame of `slot`.
    pub slot_ended_at_ns: Option<u64>,
    pub arrivals: Vec<Arrival>,
}

impl LogFrame {
    /// Replaces the content of `output` with the frame for position `offset` of the log.
    pub fn encode(&self, offset: u64, output: &mut Vec<u8>) {
        output.clear();
        output.put_u64_le(offset);
        output.put_u32_le(0);
        output.put_u64_le(self.slot);
        output.put_u64_le(self.slot_ended_at_ns.map_or(0, |time_ns| time_ns.max(1)));
        let mut previous_fee_payer = &Address::default();
        for arrival in &self.arrivals {
            arrival.encode(previous_fee_payer, output);
            previous_fee_payer = &arrival.fee_payer;
        }
        let length = output.len() + CHECKSUM_BYTES;
        assert!(length <= MAX_FRAME_BYTES, "log frame too large: length={length}");
        output[8..PREFIX_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
        output.put_u32_le(crc32fast::hash(output));
    }

    /// Returns the length of the frame that starts `input`, if it names `offset` and has a plausible length.
    pub(super) fn decode_length(mut input: &[u8], offset: u64) -> Result<usize, DecodeError> {
        let (actual_offset, length) = (input.try_get_u64_le()?, input.try_get_u32_le()? as usize);
        if actual_offset != offset {
            return Err(DecodeError::InvalidField { name: "offset", value: actual_offset });
        }
        if !(MIN_FRAME_BYTES..=MAX_FRAME_BYTES).contains(&length) {
            return Err(DecodeError::InvalidField { name: "length", value: length as u64 });
        }
        Ok(length)
    }

    /// Decodes the frame that starts `input`, which was read at position `offset` of the log.
    pub fn decode(mut input: &[u8], offset: u64) -> Result<Self, DecodeError> {
        let length = Self::decode_length(input, offset)?;
        let content = take_slice(&mut input, length - CHECKSUM_BYTES)?;
        let checksum = input.try_get_u32_le()?;
        if checksum != crc32fast::hash(content) {
            return Err(DecodeError::InvalidField { name: "checksum", value: checksum.into() });
        }
        let input = &mut &content[PREFIX_BYTES..];
        let (slot, ended_at_ns) = (input.try_get_u64_le()?, input.try_get_u64_le()?);
        let mut arrivals = Vec::with_capacity(input.len() / 120);
        let mut previous_fee_payer = Address::default();
        while !input.is_empty() {
            let arrival = Arrival::decode(input, &previous_fee_payer)?;
            previous_fee_payer = arrival.fee_payer;
            arrivals.push(arrival);
        }
        Ok(Self { slot, slot_ended_at_ns: (ended_at_ns != 0).then_some(ended_at_ns), arrivals })
    }

    pub fn iter_accepted(&self) -> impl Iterator<Item = &Arrival> {
        self.arrivals.iter().filter(|arrival| arrival.verdict.is_accepted())
    }
}
