//! Authenticated datagrams and streams between executors.
//!
//! [`PeerLinks`] carries the protocol's frames as unreliable, prioritized, congestion-controlled datagrams under Noise.
//! It has no socket, clock or entropy of its own, so a simulator can run it; [`PeerSocket`] connects it to UDP.
//! [`StreamEndpoint`] carries catch-up traffic over mutual TLS. `docs/internals/architecture.md` describes the behavior.

mod error;
mod link;
mod links;
mod mtu_probe;
mod settings;
mod socket;
mod statistics;
mod stream;
mod stream_clock;
mod stream_handshakes;
mod stream_members;
mod stream_pacer;
pub mod wire;

pub use error::TransportError;
pub use link::{MAX_FRAGMENTED_PAYLOAD_BYTES, PeerLink, SegmentBatch};
pub use links::{Packet, PeerLinks};
pub use settings::{LinkSettings, PeerSettings, Redundancy, StreamSettings};
pub use socket::PeerSocket;
pub use statistics::{LinkStatistics, PortStatistics};
pub use stream::{IncomingStream, PeerStream, StreamEndpoint, StreamListener};
pub use stream_pacer::{LinkLoad, SharedLinkLoads, StreamPacer};
