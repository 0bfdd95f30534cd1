//! When a polling network thread sends its open packets. `journal/scheduling.md` has the measurements.
//!
//! Packets inside a region cost no traffic between regions, so requests and votes go there at once. Packets to other
//! regions go with the votes of each log sync, because a request is of no use there before its first votes.

use quorate_protocol::wire::{Frame, Message};
use quorate_protocol::{Cluster, ExecutorSet};

/// Lets the votes that all shards release after one sync share a packet.
const REMOTE_VOTE_DELAY_US: u64 = 40;
/// The longest wait of any frame or reply.
const MAX_DELAY_US: u64 = 300;

pub struct FlushSchedule {
    local_peers: ExecutorSet,
    remote_peers: ExecutorSet,
    local_due_us: u64,
    /// When everything is sent.
    remote_due_us: u64,
}

impl FlushSchedule {
    pub fn new(cluster: &Cluster) -> Self {
        let regions = &cluster.settings.regions;
        let local_peers = cluster.peers.filter(|peer| regions[peer] == regions[cluster.get_own_index()]);
        Self { local_peers, remote_peers: cluster.peers - local_peers, local_due_us: u64::MAX, remote_due_us: u64::MAX }
    }

    pub fn add_frame(&mut self, now_us: u64, receivers: ExecutorSet, frame: &Frame) {
        let (local_delay_us, remote_delay_us) = match frame {
            // A heartbeat's wait would count as clock error.
            Frame::Heartbeat(_) => (0, 0),
            Frame::Message(Message::CompactVote { .. } | Message::Record { .. }) => (0, REMOTE_VOTE_DELAY_US),
            Frame::Message(Message::Request { .. }) => (0, MAX_DELAY_US),
            Frame::Message(_) => (MAX_DELAY_US, MAX_DELAY_US),
        };
        if !(receivers & self.local_peers).is_empty() {
            self.local_due_us = self.local_due_us.min(now_us + local_delay_us);
        }
        if !(receivers & self.remote_peers).is_empty() {
            self.remote_due_us = self.remote_due_us.min(now_us + remote_delay_us);
        }
    }

    /// Schedules a reply to a client, which must follow the packets to all peers.
    pub fn add_reply(&mut self, now_us: u64) {
        self.remote_due_us = self.remote_due_us.min(now_us + MAX_DELAY_US);
    }

    /// Returns the peers whose packets are due at `now_us`, and counts them as sent.
    pub fn take_due_peers(&mut self, now_us: u64) -> ExecutorSet {
        if now_us >= self.remote_due_us {
            (self.local_due_us, self.remote_due_us) = (u64::MAX, u64::MAX);
            self.local_peers | self.remote_peers
        } else if now_us >= self.local_due_us {
            self.local_due_us = u64::MAX;
            self.local_peers
        } else {
            ExecutorSet::EMPTY
        }
    }
}
