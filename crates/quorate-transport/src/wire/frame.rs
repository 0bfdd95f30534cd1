//! The frames inside a data datagram.
//!
//! ```text
//! payload:  0x4000 | length (2), bytes
//! fragment: 0x8000 | length (2), payload id (2), index, count, bytes
//! report:   0xc000 | loss state (2), queue delay (4), received bytes per second (4)
//! ```
//!
//! Zero bytes after the last frame are padding.

use bytes::{Buf, BufMut};

const PAYLOAD: u16 = 0x4000;
const FRAGMENT: u16 = 0x8000;
const REPORT: u16 = 0xc000;
const LENGTH_MASK: u16 = 0x3fff;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FragmentHeader {
    pub payload_id: u16,
    pub index: u8,
    pub count: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LossState {
    #[default]
    Clean = 0,
    /// Datagrams are lost independently of each other, so duplicates help.
    Random = 1,
    /// A lost datagram's copy is lost too, as at a full queue or a policer.
    Correlated = 2,
}

/// What an executor observes of the datagrams that it receives from a peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub loss_state: LossState,
    /// The part of the one-way delay that is spent in queues.
    pub queue_delay_us: u32,
    pub received_bytes_per_s: u32,
}

/// `bytes` has at most 16,383 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    Payload { bytes: &'a [u8] },
    Fragment { header: FragmentHeader, bytes: &'a [u8] },
    Report(Report),
}

impl Frame<'_> {
    pub const PAYLOAD_HEADER_BYTES: usize = 2;
    pub const FRAGMENT_HEADER_BYTES: usize = 6;
    const REPORT_BYTES: usize = 10;

    pub fn get_encoded_length(&self) -> usize {
        match self {
            Self::Payload { bytes } => Self::PAYLOAD_HEADER_BYTES + bytes.len(),
            Self::Fragment { bytes, .. } => Self::FRAGMENT_HEADER_BYTES + bytes.len(),
            Self::Report(_) => Self::REPORT_BYTES,
        }
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        let get_length = |bytes: &[u8]| {
            assert!(bytes.len() <= usize::from(LENGTH_MASK), "frame too long: length={}", bytes.len());
            bytes.len() as u16
        };
        match *self {
            Self::Payload { bytes } => {
                output.put_u16(PAYLOAD | get_length(bytes));
                output.put_slice(bytes);
            }
            Self::Fragment { header: FragmentHeader { payload_id, index, count }, bytes } => {
                output.put_u16(FRAGMENT | get_length(bytes));
                output.put_u16(payload_id);
                output.put_slice(&[index, count]);
                output.put_slice(bytes);
            }
            Self::Report(report) => {
                output.put_u16(REPORT | report.loss_state as u16);
                output.put_u32(report.queue_delay_us);
                output.put_u32(report.received_bytes_per_s);
            }
        }
    }
}

/// Returns the frames of `plaintext` up to the padding or the first malformed frame.
pub fn parse_frames(mut plaintext: &[u8]) -> impl Iterator<Item = Frame<'_>> {
    let parse_next = move || {
        let word = plaintext.try_get_u16().ok()?;
        let value = usize::from(word & LENGTH_MASK);
        match word & !LENGTH_MASK {
            PAYLOAD => Some(Frame::Payload { bytes: plaintext.split_off(..value)? }),
            FRAGMENT => {
                let payload_id = plaintext.try_get_u16().ok()?;
                let [index, count] = plaintext.try_get_u16().ok()?.to_be_bytes();
                Some(Frame::Fragment {
                    header: FragmentHeader { payload_id, index, count },
                    bytes: plaintext.split_off(..value)?,
                })
            }
            REPORT => Some(Frame::Report(Report {
                loss_state: *[LossState::Clean, LossState::Random, LossState::Correlated].get(value)?,
                queue_delay_us: plaintext.try_get_u32().ok()?,
                received_bytes_per_s: plaintext.try_get_u32().ok()?,
            })),
            _ => None,
        }
    };
    std::iter::from_fn(parse_next).fuse()
}
