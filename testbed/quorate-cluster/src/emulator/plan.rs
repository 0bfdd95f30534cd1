//! The description of an emulated network.

use std::net::SocketAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// An index into [`Plan::paths`].
pub type PathIndex = usize;

/// The links of an emulator. It does not change while the emulator runs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Plan {
    /// Seeds packet loss and jitter.
    pub seed: u64,
    pub paths: Vec<PathPlan>,
    pub peer_links: Vec<PeerLink>,
    pub ledger_links: Vec<LedgerLink>,
    pub stream_links: Vec<StreamLink>,
    /// The file that records every submission that the emulator drops.
    pub dropped_submissions_path: Option<PathBuf>,
}

impl Plan {
    pub fn add_path(&mut self, path: PathPlan) -> PathIndex {
        self.paths.push(path);
        self.paths.len() - 1
    }
}

/// One direction between two nodes, for one kind of traffic.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PathPlan {
    pub delay_us: u64,
    /// Identifies the sending node. Paths with one sender share its bandwidth cap.
    pub sender_index: usize,
}

/// UDP between two fixed addresses. Each end sees the other's datagrams come from its own `relay_address`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerLink {
    pub ends: [PeerLinkEnd; 2],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerLinkEnd {
    /// Where this end listens, and the source of what it sends.
    pub node_address: SocketAddr,
    /// The emulator's port, to which this end sends.
    pub relay_address: SocketAddr,
    /// The path of what this end sends.
    pub path: PathIndex,
}

/// UDP from one executor, with any source port, to the ledger's submission port and back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LedgerLink {
    pub relay_address: SocketAddr,
    pub ledger_address: SocketAddr,
    pub submission_path: PathIndex,
    pub receipt_path: PathIndex,
    pub ping_path: PathIndex,
    pub pong_path: PathIndex,
}

/// TCP connections from clients of `relay_address` to `server_address`. A link of [`TrafficClass::Client`] also carries
/// UDP between the same addresses, toward the server only.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamLink {
    pub class: TrafficClass,
    pub relay_address: SocketAddr,
    pub server_address: SocketAddr,
    pub to_server_path: PathIndex,
    pub to_client_path: PathIndex,
}

/// The kinds of links. Lateness is reported per class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TrafficClass {
    /// Datagrams between executors.
    Peer,
    /// Submissions, receipts and pings.
    Ledger,
    /// Streams and datagrams between clients and executors.
    Client,
    /// The ledger's feed.
    Feed,
    /// Catch-up streams between executors.
    CatchUp,
}

/// What faults currently do to one path. A condition applies to packets that enter the path while it holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    /// Datagrams are dropped; a stream's bytes wait in the sender's buffer.
    pub is_blocked: bool,
    pub extra_delay_us: u64,
    /// The upper bound of a uniform random extra delay per packet.
    pub jitter_us: u64,
    /// Per IP packet, from 0 to 1.
    pub loss_probability: f64,
    /// The cap on the sum of this sender's capped paths, headers included.
    pub sender_bits_per_s: Option<f64>,
    /// On a feed: the state frames carry wrong prices.
    pub corrupts_prices: bool,
    /// On a peer link or toward a stream's server: replaces the receiver's address. The link then ignores the datagrams of
    /// the former receiver, and resets its connections.
    pub destination: Option<SocketAddr>,
}
