//! The network of a local cluster: its ports, its emulated paths, and what faults do to them.

mod conditions;
mod layout;

pub use conditions::compute_conditions;
pub use layout::NetworkLayout;
use quorate_config::Topology;
use quorate_types::ExecutorIndex;
use serde::Serialize;

use crate::emulator::PathCounters;

/// An end of a path that may cross regions.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Node {
    Executor(ExecutorIndex),
    /// All clients of the region with this index.
    Clients(usize),
}

impl Node {
    fn get_region_index(self, topology: &Topology) -> usize {
        match self {
            Self::Executor(executor) => topology.get_region_index(executor),
            Self::Clients(region_index) => region_index,
        }
    }
}

/// What travels on a path between an executor and the ledger.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LedgerTraffic {
    Submissions,
    Receipts,
    Pings,
    Pongs,
    Subscriptions,
    Feed,
}

/// The process that opens the connections of a catch-up link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CatchUpClient {
    pub executor: ExecutorIndex,
    pub is_clone: bool,
}

/// What an emulated path stands for, within one group.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PathRole {
    Peer { from: ExecutorIndex, to: ExecutorIndex },
    CatchUp { from: ExecutorIndex, to: ExecutorIndex, client: CatchUpClient },
    Client { from: Node, to: Node },
    Ledger { executor: ExecutorIndex, traffic: LedgerTraffic },
}

impl PathRole {
    /// Returns the sender and the receiver, unless one of them is the ledger.
    fn get_nodes(self) -> Option<[Node; 2]> {
        match self {
            Self::Peer { from, to } | Self::CatchUp { from, to, .. } => Some([from, to].map(Node::Executor)),
            Self::Client { from, to } => Some([from, to]),
            Self::Ledger { .. } => None,
        }
    }

    /// The ledger has an entry point per region, so its links never count as links between regions.
    fn is_inter_region(self, topology: &Topology) -> bool {
        self.get_nodes().is_some_and(|[from, to]| from.get_region_index(topology) != to.get_region_index(topology))
    }
}

/// The emulator's totals since the cluster started. Bytes include IP, UDP and TCP headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct NetworkCounters {
    /// All bytes between regions: the sum of the next three.
    pub inter_region_bytes: u64,
    pub inter_region_peer_bytes: u64,
    pub inter_region_catch_up_bytes: u64,
    pub inter_region_client_bytes: u64,
    pub inter_region_packet_count: u64,
    /// The packets of all links but those that bots emulate themselves.
    pub packet_count: u64,
    /// The bytes of the ledger's feed to all executors.
    pub feed_bytes: u64,
    /// Packets that faults lost, on any link.
    pub dropped_packet_count: u64,
    /// Packets lost because the emulator fell behind. Anything but 0 means that it limited the run.
    pub overflow_packet_count: u64,
}

impl NetworkCounters {
    /// `roles` and `counters` are indexed by path.
    pub(crate) fn sum_paths(topology: &Topology, roles: &[(usize, PathRole)], counters: &[PathCounters]) -> Self {
        let mut total = Self::default();
        for ((_, role), counters) in roles.iter().zip(counters) {
            total.packet_count += counters.packet_count;
            if matches!(role, PathRole::Ledger { traffic: LedgerTraffic::Feed, .. }) {
                total.feed_bytes += counters.byte_count;
            }
            total.dropped_packet_count += counters.dropped_packet_count;
            total.overflow_packet_count += counters.overflow_packet_count;
            if role.is_inter_region(topology) {
                total.inter_region_bytes += counters.byte_count;
                total.inter_region_packet_count += counters.packet_count;
                match role {
                    PathRole::Peer { .. } => total.inter_region_peer_bytes += counters.byte_count,
                    PathRole::CatchUp { .. } => total.inter_region_catch_up_bytes += counters.byte_count,
                    _ => total.inter_region_client_bytes += counters.byte_count,
                }
            }
        }
        total
    }
}
