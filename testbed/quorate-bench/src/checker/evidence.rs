//! The two kinds of evidence about an intent, and their encoding in the checker's temporary files.

use bytes::{Buf, BufMut};
use quorate_types::{Digest, IntentKey, Signature, Slot};

use crate::checker::clock_offset::ClockOffset;
use crate::checker::partition::PartitionRecord;
use crate::load::history::{Attempt, RECORD_BYTES, Record};

/// What the ledger did with an arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Accepted,
    /// A duplicate, an expired transaction, or one in an abandoned block.
    Declined,
    /// A wrong format, size or signature.
    Invalid,
    /// The emulator dropped it. Its time is that at which it would have arrived.
    Dropped,
}

/// One transaction that an executor sent to the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    pub key: IntentKey,
    pub time_us: i64,
    /// The time from the start of the sender's system call to the start of the link, or zero if it is short or unknown.
    pub send_stall_us: u32,
    /// An executor number.
    pub sender: u8,
    pub verdict: Verdict,
    pub slot: Slot,
    pub size_bytes: u16,
    pub signature: Signature,
    pub digest: Digest,
}

/// A client's attempt, with the offset from its clock to the ledger's.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Observation {
    pub key: IntentKey,
    pub attempt: Attempt,
    pub clock: ClockOffset,
}

impl Observation {
    pub fn get_scheduled_at_us(&self) -> i64 {
        self.attempt.scheduled_at_us + self.clock.offset_us
    }

    pub fn get_earliest_send_us(&self) -> i64 {
        self.attempt.get_sent_at_us() + self.clock.offset_us - self.clock.uncertainty_us
    }

    pub fn get_latest_answer_us(&self) -> i64 {
        self.attempt.get_answered_at_us() + self.clock.offset_us + self.clock.uncertainty_us
    }

    /// Executors read the deadline on the cluster's clock, which may agree with the generator's or with the ledger's.
    pub fn get_latest_deadline_us(&self) -> i64 {
        self.attempt.deadline_ms as i64 * 1000 + (self.clock.offset_us + self.clock.uncertainty_us).max(0)
    }
}

fn take_array<const N: usize>(input: &mut &[u8]) -> [u8; N] {
    let mut array = [0; N];
    input.copy_to_slice(&mut array);
    array
}

impl PartitionRecord for Arrival {
    const BYTES: usize = 118;

    fn get_key(&self) -> IntentKey {
        self.key
    }

    fn get_time_us(&self) -> i64 {
        self.time_us
    }

    fn encode(&self, output: &mut Vec<u8>) {
        output.put_slice(&self.key.0);
        output.put_i64_le(self.time_us);
        output.put_u32_le(self.send_stall_us);
        output.put_slice(&[self.sender, self.verdict as u8]);
        output.put_uint_le(self.slot, 6);
        output.put_u16_le(self.size_bytes);
        output.put_slice(&self.signature.0);
        output.put_slice(&self.digest.0);
    }

    fn decode(mut input: &[u8]) -> Option<Self> {
        Some(Self {
            key: IntentKey(take_array(&mut input)),
            time_us: input.get_i64_le(),
            send_stall_us: input.get_u32_le(),
            sender: input.get_u8(),
            verdict: *[Verdict::Accepted, Verdict::Declined, Verdict::Invalid, Verdict::Dropped]
                .get(usize::from(input.get_u8()))?,
            slot: input.get_uint_le(6),
            size_bytes: input.get_u16_le(),
            signature: Signature(take_array(&mut input)),
            digest: Digest(take_array(&mut input)),
        })
    }
}

impl PartitionRecord for Observation {
    const BYTES: usize = 32 + RECORD_BYTES;

    fn get_key(&self) -> IntentKey {
        self.key
    }

    fn get_time_us(&self) -> i64 {
        self.get_scheduled_at_us()
    }

    fn encode(&self, output: &mut Vec<u8>) {
        output.put_slice(&self.key.0);
        output.put_i64_le(self.clock.offset_us);
        output.put_i64_le(self.clock.uncertainty_us);
        output.put_slice(&Record::Attempt(self.attempt).to_bytes());
    }

    fn decode(mut input: &[u8]) -> Option<Self> {
        let key = IntentKey(take_array(&mut input));
        let clock = ClockOffset { offset_us: input.get_i64_le(), uncertainty_us: input.get_i64_le() };
        let Ok(Record::Attempt(attempt)) = Record::from_bytes(input.first_chunk()?) else { return None };
        Some(Self { key, attempt, clock })
    }
}
