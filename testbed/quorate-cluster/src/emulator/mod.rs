//! A network emulator for loopback links.
//!
//! A [`Plan`] lists *paths*, each one direction between two nodes, and the UDP and TCP *links* that use them. The
//! emulator listens on one port per link and relays what arrives after the path's delay. A packet's delay counts from
//! the kernel's receive timestamp, so time spent in the emulator's own socket buffers is part of the delay instead of
//! adding to it. Nothing is ever delivered early. [`Conditions`] change a path while it carries traffic.

mod clock;
mod control;
mod datagram;
mod drop_log;
mod lateness;
mod ledger_traffic;
mod pacing;
mod path;
mod plan;
mod poller;
mod ports;
mod service;
mod socket;
mod stream;
pub mod wire_size;
mod worker;

pub use control::{ControlClient, serve_control};
pub use drop_log::DroppedSubmission;
pub use lateness::Lateness;
pub use path::PathCounters;
pub use plan::{Conditions, LedgerLink, PathIndex, PathPlan, PeerLink, PeerLinkEnd, Plan, StreamLink, TrafficClass};
pub use ports::PortAllocator;
pub use service::Emulator;
