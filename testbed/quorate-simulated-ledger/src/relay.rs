//! The datagram in which the network emulator hands several submissions to the ledger.
//!
//! Each comes with the exact time at which its link delivers it. The emulator's own wake-ups therefore add nothing to a
//! measured latency, and it needs one system call for many submissions. The ledger believes these times only from a
//! loopback address.
//!
//! The format is [`HEADER`], and then per submission: Unix time in nanoseconds (8 bytes), send stall in microseconds (4),
//! length (2), datagram.

use bytes::{Buf, BufMut};
use quorate_ledger::wire::take_slice;

/// Its first byte is no version of the submission port's own datagrams.
const HEADER: &[u8] = b"\xffrelay2";
const ENTRY_HEADER_BYTES: usize = 14;
/// The limit of UDP over IPv4.
const MAX_BYTES: usize = 65_507;

/// When a submission arrived. See [`crate::Arrival`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ArrivalTime {
    pub arrived_at_ns: u64,
    pub send_stall_us: u32,
}

pub struct RelayBatch(Vec<u8>);

impl Default for RelayBatch {
    fn default() -> Self {
        Self(HEADER.to_vec())
    }
}

impl RelayBatch {
    pub fn has_room_for(&self, datagram: &[u8]) -> bool {
        self.0.len() + ENTRY_HEADER_BYTES + datagram.len() <= MAX_BYTES
    }

    pub fn push_datagram(&mut self, time: ArrivalTime, datagram: &[u8]) {
        self.0.put_u64_le(time.arrived_at_ns);
        self.0.put_u32_le(time.send_stall_us);
        self.0.put_u16_le(datagram.len() as u16);
        self.0.put_slice(datagram);
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn clear(&mut self) {
        self.0.truncate(HEADER.len());
    }

    /// Returns each arrival time and datagram up to the first truncated one, or `None` if `bytes` is no batch.
    pub fn decode(bytes: &[u8]) -> Option<impl Iterator<Item = (ArrivalTime, &[u8])>> {
        let mut input = bytes.strip_prefix(HEADER)?;
        Some(std::iter::from_fn(move || {
            let (arrived_at_ns, send_stall_us) = (input.try_get_u64_le().ok()?, input.try_get_u32_le().ok()?);
            let length = input.try_get_u16_le().ok()?;
            Some((ArrivalTime { arrived_at_ns, send_stall_us }, take_slice(&mut input, length.into()).ok()?))
        }))
    }
}
