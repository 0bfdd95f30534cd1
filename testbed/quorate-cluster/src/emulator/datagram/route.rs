//! Where datagrams go, and a group of them on its way.

use std::net::UdpSocket;
use std::sync::Arc;

use socket2::SockAddr;

use crate::emulator::clock::NS_PER_US;
use crate::emulator::path::Path;
use crate::emulator::plan::TrafficClass;

/// Submissions are handed to the ledger at multiples of this. It delays their receipts, but not their arrival times.
const SUBMISSION_INTERVAL_NS: u64 = 500 * NS_PER_US;

/// Where the datagrams that arrive on one port go.
pub struct Route {
    pub class: TrafficClass,
    /// The socket whose address the destination sees as the source.
    pub socket: Arc<UdpSocket>,
    /// `None` if `socket` is connected.
    pub destination: Option<SockAddr>,
    pub path: Arc<Path>,
    /// The destination is the ledger, which takes datagrams in batches with their due times.
    pub carries_submissions: bool,
    /// On a ledger link, the route of pings or pongs.
    pub probe_route: Option<Arc<Route>>,
}

impl Route {
    /// `socket` is connected.
    pub fn new(class: TrafficClass, socket: Arc<UdpSocket>, path: Arc<Path>) -> Self {
        Self { class, socket, destination: None, path, carries_submissions: false, probe_route: None }
    }
}

/// Datagrams that arrived together and are due together. All but the last are `segment_bytes` long.
pub struct Batch {
    pub arrival_ns: u64,
    pub due_ns: u64,
    pub route: Arc<Route>,
    pub segment_bytes: usize,
    pub bytes: Box<[u8]>,
}

impl Batch {
    pub fn get_send_ns(&self) -> u64 {
        if self.route.carries_submissions { self.due_ns.next_multiple_of(SUBMISSION_INTERVAL_NS) } else { self.due_ns }
    }
}

/// Splits a message of the kernel's receive offload. An empty message is one empty datagram.
pub fn split_datagrams(bytes: &[u8], segment_bytes: usize) -> impl Iterator<Item = &[u8]> {
    bytes.chunks(segment_bytes.max(1)).chain(bytes.is_empty().then_some(bytes))
}
