//! The fixed-size records of a history file. Integers are little-endian, and a record's last 4 bytes are the CRC-32 of the
//! rest.
//!
//! | offset | bytes | field of a call |
//! | --- | --- | --- |
//! | 0 | 1 | purpose: 1 trigger, 2 retry, 3 re-pin, 4 redundant, 5 preloaded, 6 resend, 7 reread, 8 a further answer to a hedged call |
//! | 1 | 3 | region index; action kind (0 liquidation, 1 rebalance, 2 instructions), plus 64 for a tip and 128 for the priority `high`; answering executor, or 255 |
//! | 4 | 2 | status: 1 submitted, 2 refused, 3 pending, 4 unknown, 5 rejected, 6 unanswered, 7 invalid; conflict flag or refusal reason |
//! | 6 | 8 | intent number: the id is `load/RUN_ID/NUMBER` in hex, or `preloaded-NUMBER` |
//! | 14 | 4, 6 | account index and pinned slot, which with the kind determine the action |
//! | 24 | 6, 8 | deadline (Unix ms); scheduled time (Unix µs) |
//! | 38 | 4, 4 | µs from the scheduled time to the call, and to the result |
//! | 46 | 8, 6 | the signature's first bytes; landing slot |
//!
//! A record that starts with `0x80` is a clock sample: three `i64` in Unix µs (ping sent, ledger's time, pong received).
//! `0x81` marks the end.

use anyhow::{Context, bail, ensure};
use bytes::{Buf, BufMut};
use quorate_simulated_ledger::market::Market;
use quorate_transaction::Action;
use quorate_types::{Priority, RefusalReason, Signature, Slot};

use crate::load::clock::ClockSample;
use crate::load::workload::ActionKind;

pub const RECORD_BYTES: usize = 64;
const CHECKSUM_OFFSET: usize = RECORD_BYTES - 4;
const SLOT_BYTES: usize = 6;
const MILLISECOND_BYTES: usize = 6;
const NO_EXECUTOR: u8 = u8::MAX;
const TIP_FLAG: u8 = 64;
const HIGH_PRIORITY_FLAG: u8 = 128;
const CLOCK_SAMPLE_TAG: u8 = 0x80;
const END_TAG: u8 = 0x81;

/// Why the generator sent a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// The trigger that starts an intent.
    Trigger = 1,
    /// The unchanged request, sent to another executor.
    Retry = 2,
    /// The same id with a newer slot and a new deadline.
    Repin = 3,
    /// The same id, fired by a bot in another region.
    Redundant = 4,
    /// An id that finished before the run. `intent_number` is its preload index.
    Preloaded = 5,
    /// The unchanged request, sent during the drain because it had no final answer.
    Resend = 6,
    /// A query for an intent that had a final answer. It carries no request.
    Reread = 7,
    /// A final answer that another executor gave to a hedged call after the first. It carries no request.
    ExtraAnswer = 8,
}

impl Purpose {
    const ALL: [Self; 8] = [
        Self::Trigger,
        Self::Retry,
        Self::Repin,
        Self::Redundant,
        Self::Preloaded,
        Self::Resend,
        Self::Reread,
        Self::ExtraAnswer,
    ];
}

/// Everything that determines a request's transaction bytes, apart from the intent id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestContent {
    pub kind: ActionKind,
    pub account_index: u32,
    pub pinned_slot: Slot,
    /// The action ends with a transfer. Only the kind `Instructions` can have one.
    pub has_tip: bool,
}

impl RequestContent {
    pub fn to_action(self, market: &Market) -> Action {
        match self.has_tip {
            true => market.generate_tipped_action(self.account_index as usize, self.pinned_slot),
            false => market.generate_action(self.kind, self.account_index as usize, self.pinned_slot),
        }
    }

    /// Returns the lamports that the action transfers.
    pub fn get_tip_lamports(self, market: &Market) -> u64 {
        if self.has_tip { market.get_tip_lamports(self.account_index as usize, self.pinned_slot) } else { 0 }
    }
}

/// The first 8 bytes of a signature, little-endian.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignaturePrefix(pub u64);

impl SignaturePrefix {
    pub fn from_signature(signature: &Signature) -> Self {
        Self((&signature.0[..]).get_u64_le())
    }
}

impl std::fmt::Display for SignaturePrefix {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:016x}", self.0.swap_bytes())
    }
}

/// What the SDK returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Response {
    Submitted {
        signature: SignaturePrefix,
        slot: Slot,
        is_conflict: bool,
    },
    Refused(RefusalReason),
    Pending,
    /// A quorum has no record of the id.
    Unknown,
    /// Every executor that got the request declined it, so it had no effect.
    Rejected,
    /// No executor answered; the request may have had an effect.
    Unanswered,
    /// An executor reported the request as invalid, so it had no effect.
    Invalid,
}

impl Response {
    pub fn is_final(self) -> bool {
        matches!(self, Self::Submitted { .. } | Self::Refused(_))
    }

    /// Returns whether the request is known to have had no effect.
    pub fn is_declined(self) -> bool {
        matches!(self, Self::Rejected | Self::Invalid)
    }

    pub fn to_code(self) -> &'static str {
        match self {
            Self::Submitted { .. } => "submitted",
            Self::Refused(_) => "refused",
            Self::Pending => "pending",
            Self::Unknown => "unknown",
            Self::Rejected => "rejected",
            Self::Unanswered => "unanswered",
            Self::Invalid => "invalid",
        }
    }
}

/// One call of the SDK and its result. Times are Unix times on the generator's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    pub purpose: Purpose,
    pub intent_number: u64,
    /// The region of the client that made the call.
    pub region_index: u8,
    pub content: RequestContent,
    /// `Normal` or `High`.
    pub priority: Priority,
    pub deadline_ms: u64,
    pub scheduled_at_us: i64,
    /// From `scheduled_at_us` to the call.
    pub lag_us: u32,
    /// From `scheduled_at_us` to the result.
    pub response_delay_us: u32,
    pub response: Response,
    /// The executor that gave `response`, if one did.
    pub executor_index: Option<u8>,
}

impl Attempt {
    /// Returns an attempt that has no request and is not sent yet.
    pub fn new(purpose: Purpose, intent_number: u64, region_index: u8, scheduled_at_us: i64) -> Self {
        Self {
            purpose,
            intent_number,
            region_index,
            content: RequestContent { kind: ActionKind::Liquidation, account_index: 0, pinned_slot: 0, has_tip: false },
            priority: Priority::Normal,
            deadline_ms: 0,
            scheduled_at_us,
            lag_us: 0,
            response_delay_us: 0,
            response: Response::Unanswered,
            executor_index: None,
        }
    }

    /// Returns the time from `scheduled_at_us` to `time_us`, limited to the range of the fields.
    pub fn compute_delay_us(&self, time_us: i64) -> u32 {
        (time_us - self.scheduled_at_us).clamp(0, u32::MAX.into()) as u32
    }

    pub fn get_sent_at_us(&self) -> i64 {
        self.scheduled_at_us + i64::from(self.lag_us)
    }

    pub fn get_answered_at_us(&self) -> i64 {
        self.scheduled_at_us + i64::from(self.response_delay_us)
    }

    pub fn has_request(&self) -> bool {
        !matches!(self.purpose, Purpose::Reread | Purpose::ExtraAnswer)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Record {
    Attempt(Attempt),
    ClockSample(ClockSample),
    /// The generator has recorded every call that it made.
    End,
}

impl Record {
    /// Encodes the record as a tag and little-endian fields, padded with zeros.
    pub fn to_bytes(&self) -> [u8; RECORD_BYTES] {
        let mut bytes = [0; RECORD_BYTES];
        let mut output = &mut bytes[..];
        match self {
            Self::Attempt(attempt) => encode_attempt(attempt, output),
            Self::ClockSample(sample) => {
                output.put_u8(CLOCK_SAMPLE_TAG);
                output.put_i64_le(sample.sent_at_us);
                output.put_i64_le(sample.ledger_time_us);
                output.put_i64_le(sample.received_at_us);
            }
            Self::End => output.put_u8(END_TAG),
        }
        let checksum = crc32fast::hash(&bytes[..CHECKSUM_OFFSET]);
        bytes[CHECKSUM_OFFSET..].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    pub fn from_bytes(bytes: &[u8; RECORD_BYTES]) -> anyhow::Result<Self> {
        let (mut input, mut trailer) = bytes.split_at(CHECKSUM_OFFSET);
        let (expected, actual) = (trailer.get_u32_le(), crc32fast::hash(input));
        ensure!(expected == actual, "checksum mismatch: expected={expected:#010x}, actual={actual:#010x}");
        Ok(match input.get_u8() {
            END_TAG => Self::End,
            CLOCK_SAMPLE_TAG => Self::ClockSample(ClockSample {
                sent_at_us: input.get_i64_le(),
                ledger_time_us: input.get_i64_le(),
                received_at_us: input.get_i64_le(),
            }),
            tag => Self::Attempt(decode_attempt(tag, input)?),
        })
    }
}

fn encode_attempt(attempt: &Attempt, mut output: &mut [u8]) {
    let (status, detail, signature, slot) = match attempt.response {
        Response::Submitted { signature, slot, is_conflict } => (1, u8::from(is_conflict), signature.0, slot),
        Response::Refused(reason) => (2, reason as u8, 0, 0),
        Response::Pending => (3, 0, 0, 0),
        Response::Unknown => (4, 0, 0, 0),
        Response::Rejected => (5, 0, 0, 0),
        Response::Unanswered => (6, 0, 0, 0),
        Response::Invalid => (7, 0, 0, 0),
    };
    let executor_index = attempt.executor_index.unwrap_or(NO_EXECUTOR);
    let flags = u8::from(attempt.content.has_tip) * TIP_FLAG
        + u8::from(attempt.priority == Priority::High) * HIGH_PRIORITY_FLAG;
    output.put_slice(&[attempt.purpose as u8, attempt.region_index, attempt.content.kind as u8 | flags]);
    output.put_slice(&[executor_index, status, detail]);
    output.put_u64_le(attempt.intent_number);
    output.put_u32_le(attempt.content.account_index);
    output.put_uint_le(attempt.content.pinned_slot, SLOT_BYTES);
    output.put_uint_le(attempt.deadline_ms, MILLISECOND_BYTES);
    output.put_i64_le(attempt.scheduled_at_us);
    output.put_u32_le(attempt.lag_us);
    output.put_u32_le(attempt.response_delay_us);
    output.put_u64_le(signature);
    output.put_uint_le(slot, SLOT_BYTES);
}

fn decode_attempt(tag: u8, mut input: &[u8]) -> anyhow::Result<Attempt> {
    let purpose = Purpose::ALL.into_iter().find(|purpose| *purpose as u8 == tag);
    let purpose = purpose.with_context(|| format!("unknown record tag {tag}"))?;
    let [region_index, kind, executor_index, status, detail] = std::array::from_fn(|_| input.get_u8());
    let priority = if kind & HIGH_PRIORITY_FLAG == 0 { Priority::Normal } else { Priority::High };
    let (has_tip, kind) = (kind & TIP_FLAG != 0, kind & !(TIP_FLAG | HIGH_PRIORITY_FLAG));
    let kind = *ActionKind::ALL.get(usize::from(kind)).with_context(|| format!("unknown action kind {kind}"))?;
    let intent_number = input.get_u64_le();
    let content =
        RequestContent { kind, account_index: input.get_u32_le(), pinned_slot: input.get_uint_le(SLOT_BYTES), has_tip };
    let deadline_ms = input.get_uint_le(MILLISECOND_BYTES);
    let (scheduled_at_us, lag_us, response_delay_us) = (input.get_i64_le(), input.get_u32_le(), input.get_u32_le());
    let (signature, slot) = (SignaturePrefix(input.get_u64_le()), input.get_uint_le(SLOT_BYTES));
    let response = match status {
        1 => Response::Submitted { signature, slot, is_conflict: detail != 0 },
        2 => Response::Refused(
            RefusalReason::from_number(detail).with_context(|| format!("unknown refusal reason {detail}"))?,
        ),
        3 => Response::Pending,
        4 => Response::Unknown,
        5 => Response::Rejected,
        6 => Response::Unanswered,
        7 => Response::Invalid,
        _ => bail!("unknown response status {status}"),
    };
    Ok(Attempt {
        purpose,
        intent_number,
        region_index,
        content,
        priority,
        deadline_ms,
        scheduled_at_us,
        lag_us,
        response_delay_us,
        response,
        executor_index: (executor_index != NO_EXECUTOR).then_some(executor_index),
    })
}
