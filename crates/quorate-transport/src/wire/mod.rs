//! The formats of the peer port. Integers are big-endian.

mod datagram;
mod descriptor;
mod frame;

pub use datagram::{DataHeader, Datagram, HandshakeId, WIRE_VERSION, parse_datagram};
pub use descriptor::Descriptor;
pub use frame::{FragmentHeader, Frame, LossState, Report, parse_frames};
