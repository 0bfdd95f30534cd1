//! The datagrams of the submission port. Each starts with the version and a kind byte.
//!
//! | kind | fields after the kind (bytes) |
//! | --- | --- |
//! | 1 submission | sender index (1), tag (16), length (2), transaction or fragment, zeros up to its size limit, send time (4) |
//! | 3 ping | nonce (8), sender's time (8), zeros (16), so that the pong is no larger |
//! | 4 pong | the ping's nonce and time (16), newest slot (8), ledger's Unix time in nanoseconds (8) |
//! | 5 probe | nonce (8), zeros up to [`SUBMISSION_BYTES`] |
//! | 6 probe reply | the probe's nonce (8), [`Hello`] |
//! | 7 receipts | count (1), then per receipt: tag (16), verdict (7), block's timestamp (6) |
//!
//! On a path with a large MTU, one UDP datagram holds several submissions, and a probe is padded to the same size.

use std::borrow::Cow;

use bytes::{Buf, BufMut};
use quorate_transaction::MAX_TRANSACTION_BYTES;
use quorate_types::{IntentKey, Slot};

use super::{DecodeError, Hello, Verdict, WIRE_VERSION, take_array, take_kind, take_slice};

/// The size of a submission datagram. Segmentation offload requires equal sizes.
pub const SUBMISSION_BYTES: usize = 21 + MAX_TRANSACTION_BYTES + SEND_TIME_BYTES;
/// The most receipts in one datagram, which is then no larger than a submission.
pub const MAX_RECEIPT_COUNT: usize = (SUBMISSION_BYTES - 3) / (16 + Verdict::ENCODED_BYTES + TIME_BYTES);

/// The headers of IPv6 and UDP.
const PACKET_HEADER_BYTES: usize = 48;
const SUBMISSION_KIND: u8 = 1;
const PING_KIND: u8 = 3;
const PONG_KIND: u8 = 4;
const PROBE_KIND: u8 = 5;
const PROBE_REPLY_KIND: u8 = 6;
const RECEIPTS_KIND: u8 = 7;
const TIME_BYTES: usize = 6;
/// The low bits of the sender's `CLOCK_MONOTONIC` in microseconds, or zero for an unknown time.
const SEND_TIME_BYTES: usize = 4;
const PROBE_PADDING_BYTES: usize = SUBMISSION_BYTES - 10;
const PING_PADDING_BYTES: usize = 16;

/// Returns the size of as many submissions as fit an IP packet of `mtu_bytes`, and of at least one.
pub fn compute_datagram_bytes(mtu_bytes: u16) -> usize {
    (usize::from(mtu_bytes).saturating_sub(PACKET_HEADER_BYTES) / SUBMISSION_BYTES).max(1) * SUBMISSION_BYTES
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub tag: IntentKey,
    pub verdict: Verdict,
    /// The timestamp that the block of the verdict's slot has or will have, in Unix milliseconds. Zero for a rejection.
    pub time_ms: u64,
}

/// Values that the ledger echoes without interpreting them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ping {
    pub nonce: u64,
    pub sent_at_ns: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Datagram<'a> {
    Submission {
        sender_index: u8,
        tag: IntentKey,
        bytes: &'a [u8],
    },
    Receipts(Cow<'a, [Receipt]>),
    Ping(Ping),
    Pong {
        ping: Ping,
        newest_slot: Slot,
        ledger_time_ns: u64,
    },
    /// As large as a submission, and lost wherever one is. The ledger records no arrival for it.
    Probe {
        nonce: u64,
    },
    ProbeReply {
        nonce: u64,
        hello: Hello,
    },
}

impl<'a> Datagram<'a> {
    /// Appends the datagram to `output`. Panics on more than [`MAX_RECEIPT_COUNT`] receipts or 65,535 bytes.
    pub fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Submission { sender_index, tag, bytes } => {
                output.put_slice(&[WIRE_VERSION, SUBMISSION_KIND, *sender_index]);
                output.put_slice(&tag.0);
                output.put_u16_le(bytes.len().try_into().expect("a submission has at most 65,535 bytes"));
                output.put_slice(bytes);
                output.put_bytes(0, MAX_TRANSACTION_BYTES.saturating_sub(bytes.len()) + SEND_TIME_BYTES);
            }
            Self::Receipts(receipts) => {
                assert!(receipts.len() <= MAX_RECEIPT_COUNT, "receipt_count={} exceeds the limit", receipts.len());
                output.put_slice(&[WIRE_VERSION, RECEIPTS_KIND, receipts.len() as u8]);
                for receipt in receipts.iter() {
                    output.put_slice(&receipt.tag.0);
                    receipt.verdict.encode(output);
                    output.put_uint_le(receipt.time_ms, TIME_BYTES);
                }
            }
            Self::Ping(ping) => {
                output.put_slice(&[WIRE_VERSION, PING_KIND]);
                ping.encode(output);
                output.put_bytes(0, PING_PADDING_BYTES);
            }
            Self::Pong { ping, newest_slot, ledger_time_ns } => {
                output.put_slice(&[WIRE_VERSION, PONG_KIND]);
                ping.encode(output);
                output.put_u64_le(*newest_slot);
                output.put_u64_le(*ledger_time_ns);
            }
            Self::Probe { nonce } => {
                output.put_slice(&[WIRE_VERSION, PROBE_KIND]);
                output.put_u64_le(*nonce);
                output.put_bytes(0, PROBE_PADDING_BYTES);
            }
            Self::ProbeReply { nonce, hello } => {
                output.put_slice(&[WIRE_VERSION, PROBE_REPLY_KIND]);
                output.put_u64_le(*nonce);
                hello.encode(output);
            }
        }
    }

    /// Decodes one datagram. An oversized submission is returned, so that the ledger can record and reject it.
    pub fn decode(mut input: &'a [u8]) -> Result<Self, DecodeError> {
        let input = &mut input;
        match take_kind(input)? {
            SUBMISSION_KIND => {
                let (sender_index, tag) = (input.try_get_u8()?, IntentKey(take_array(input)?));
                let length = input.try_get_u16_le()?;
                Ok(Self::Submission { sender_index, tag, bytes: take_slice(input, length.into())? })
            }
            RECEIPTS_KIND => (0..input.try_get_u8()?)
                .map(|_| {
                    let (tag, verdict) = (IntentKey(take_array(input)?), Verdict::decode(input)?);
                    Ok(Receipt { tag, verdict, time_ms: input.try_get_uint_le(TIME_BYTES)? })
                })
                .collect::<Result<_, _>>()
                .map(Self::Receipts),
            PING_KIND => {
                let ping = Ping::decode(input)?;
                take_slice(input, PING_PADDING_BYTES)?;
                Ok(Self::Ping(ping))
            }
            PONG_KIND => Ok(Self::Pong {
                ping: Ping::decode(input)?,
                newest_slot: input.try_get_u64_le()?,
                ledger_time_ns: input.try_get_u64_le()?,
            }),
            PROBE_KIND => {
                let nonce = input.try_get_u64_le()?;
                take_slice(input, PROBE_PADDING_BYTES)?;
                Ok(Self::Probe { nonce })
            }
            PROBE_REPLY_KIND => Ok(Self::ProbeReply { nonce: input.try_get_u64_le()?, hello: Hello::decode(input)? }),
            kind => Err(DecodeError::InvalidField { name: "kind", value: kind.into() }),
        }
    }
}

/// Returns the size of the parts of `datagram` that [`Datagram::decode`] takes one by one.
pub fn get_part_bytes(datagram: &[u8]) -> usize {
    if datagram.len().is_multiple_of(SUBMISSION_BYTES) { SUBMISSION_BYTES } else { datagram.len() }
}

/// Sets the send time of each encoded submission in `submissions`. `monotonic_ns` is a reading of `CLOCK_MONOTONIC`.
pub fn set_send_time(submissions: &mut [u8], monotonic_ns: u64) {
    let time_us = ((monotonic_ns / 1000) as u32).max(1);
    for submission in submissions.chunks_exact_mut(SUBMISSION_BYTES) {
        submission[SUBMISSION_BYTES - SEND_TIME_BYTES..].copy_from_slice(&time_us.to_le_bytes());
    }
}

/// Returns the time from a submission's send time to `received_ns` on the same machine's `CLOCK_MONOTONIC`, or zero if
/// `datagram` has no send time. On loopback, that is the time for which the sender's system call stalled.
pub fn measure_send_stall_us(datagram: &[u8], received_ns: u64) -> u32 {
    let is_submission = datagram.len() == SUBMISSION_BYTES && datagram.starts_with(&[WIRE_VERSION, SUBMISSION_KIND]);
    let sent_us = datagram.last_chunk().filter(|_| is_submission).map_or(0, |bytes| u32::from_le_bytes(*bytes));
    let stall_us = ((received_ns / 1000) as u32).wrapping_sub(sent_us).cast_signed();
    if sent_us == 0 { 0 } else { stall_us.max(0).cast_unsigned() }
}

impl Ping {
    fn encode(&self, output: &mut Vec<u8>) {
        output.put_u64_le(self.nonce);
        output.put_u64_le(self.sent_at_ns);
    }

    fn decode(input: &mut &[u8]) -> Result<Self, DecodeError> {
        Ok(Self { nonce: input.try_get_u64_le()?, sent_at_ns: input.try_get_u64_le()? })
    }
}
