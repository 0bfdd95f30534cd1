//! The datagram in which a remote receiver hands checked submissions to the ledger.
//!
//! The format is [`HEADER`], and then per submission: the microseconds since its arrival at the receiver (4 bytes), tag (16),
//! whether it is valid (1), and then its blockhash (32), and the arrival as in the ledger's log. Only the ledger's clock
//! dates an arrival, so the receiver's need not agree with it.

use bytes::{Buf, BufMut};
use quorate_ledger::wire::take_array;
use quorate_transaction::{Address, Hash};
use quorate_types::IntentKey;

use crate::Arrival;
use crate::pipeline::CheckedSubmission;

/// Its first byte is no version of the submission port's own datagrams.
const HEADER: &[u8] = b"\xffcheck1";

pub struct CheckedBatch {
    bytes: Vec<u8>,
    max_bytes: usize,
    previous_fee_payer: Address,
}

impl CheckedBatch {
    pub fn new(max_bytes: usize) -> Self {
        Self { bytes: HEADER.to_vec(), max_bytes, previous_fee_payer: Address::default() }
    }

    /// Appends `submission`, unless that makes a batch of several larger than `max_bytes`. Returns whether it did.
    pub fn try_push(&mut self, tag: IntentKey, submission: &CheckedSubmission, now_ns: u64) -> bool {
        let (CheckedSubmission { arrival, blockhash }, length) = (submission, self.bytes.len());
        let held_us = now_ns.saturating_sub(arrival.arrived_at_ns) / 1000;
        self.bytes.put_u32_le(held_us.try_into().unwrap_or(u32::MAX));
        self.bytes.put_slice(&tag.0);
        self.bytes.put_u8(blockhash.is_some().into());
        blockhash.inspect(|blockhash| self.bytes.put_slice(blockhash.as_ref()));
        arrival.encode(&self.previous_fee_payer, &mut self.bytes);
        let fits = length == HEADER.len() || self.bytes.len() <= self.max_bytes;
        if fits {
            self.previous_fee_payer = arrival.fee_payer;
        } else {
            self.bytes.truncate(length);
        }
        fits
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns each tag and submission up to the first truncated one, or `None` if `bytes` is no batch.
    pub fn decode(bytes: &[u8], received_at_ns: u64) -> Option<impl Iterator<Item = (IntentKey, CheckedSubmission)>> {
        let (mut input, mut previous_fee_payer) = (bytes.strip_prefix(HEADER)?, Address::default());
        Some(std::iter::from_fn(move || {
            let input = &mut input;
            let (held_us, tag) = (input.try_get_u32_le().ok()?, IntentKey(take_array(input).ok()?));
            let is_valid = input.try_get_u8().ok()? != 0;
            let blockhash = is_valid.then(|| take_array(input).map(Hash::new_from_array)).transpose().ok()?;
            let arrival = Arrival::decode(input, &previous_fee_payer).ok()?;
            previous_fee_payer = arrival.fee_payer;
            let arrived_at_ns = received_at_ns.saturating_sub(u64::from(held_us) * 1000);
            Some((tag, CheckedSubmission { arrival: Arrival { arrived_at_ns, ..arrival }, blockhash }))
        }))
    }
}
