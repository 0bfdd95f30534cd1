//! The formats of the submission port and of the feed. Integers are little-endian.

mod datagram;
mod feed;
mod fragments;
mod hello;
mod record;
mod verdict;

use bytes::Buf;

pub use datagram::{
    Datagram, MAX_RECEIPT_COUNT, Ping, Receipt, SUBMISSION_BYTES, compute_datagram_bytes, get_part_bytes,
    measure_send_stall_us, set_send_time,
};
pub use feed::{FRAME_HEADER_BYTES, FeedFrame, MAX_FRAME_BYTES, get_frame_length, read_frame, read_frame_bytes};
pub use fragments::{FragmentAssembler, count_fragments, split_transaction};
pub use hello::Hello;
pub use record::{decode_record, encode_record};
pub use verdict::{RejectionCause, Verdict};

pub const WIRE_VERSION: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("truncated message: expected {requested} more bytes, found {available}")]
    Truncated { requested: usize, available: usize },
    #[error("invalid field: {name}={value}")]
    InvalidField { name: &'static str, value: u64 },
}

impl From<bytes::TryGetError> for DecodeError {
    fn from(error: bytes::TryGetError) -> Self {
        Self::Truncated { requested: error.requested, available: error.available }
    }
}

impl From<DecodeError> for std::io::Error {
    fn from(error: DecodeError) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, error)
    }
}

/// Consumes `length` bytes of `input`.
pub fn take_slice<'a>(input: &mut &'a [u8], length: usize) -> Result<&'a [u8], DecodeError> {
    let available = input.len();
    input.split_off(..length).ok_or(DecodeError::Truncated { requested: length, available })
}

/// Consumes `N` bytes of `input`.
pub fn take_array<const N: usize>(input: &mut &[u8]) -> Result<[u8; N], DecodeError> {
    Ok(take_slice(input, N)?.try_into().expect("the slice has N bytes"))
}

/// Consumes the version and kind bytes that start every message, and returns the kind.
fn take_kind(input: &mut &[u8]) -> Result<u8, DecodeError> {
    match input.try_get_u8()? {
        WIRE_VERSION => Ok(input.try_get_u8()?),
        version => Err(DecodeError::InvalidField { name: "version", value: version.into() }),
    }
}
