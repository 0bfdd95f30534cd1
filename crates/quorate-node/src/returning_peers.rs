//! Notices the peers that return from a silence. An idle shard does not see every view, so the router does this.

use quorate_types::{ExecutorSet, MAX_EXECUTOR_COUNT};
use quorate_voting::ReturnedPeers;
use quorate_wire::{Cluster, View};

#[derive(Default)]
pub(super) struct ReturnDetector {
    /// The active peers, and those of them that hear this executor.
    heard_peers: ExecutorSet,
    reachable_peers: ExecutorSet,
    /// When each peer last left `reachable_peers`.
    lost_times_us: [u64; MAX_EXECUTOR_COUNT],
}

impl ReturnDetector {
    /// Returns each peer when it is heard again, and once more when it reports that it hears this executor.
    pub fn poll_returned_peers(&mut self, now_us: u64, cluster: &Cluster, view: &View) -> Option<ReturnedPeers> {
        let (heard, reachable) = (cluster.peers - view.inactive, cluster.find_reachable_peers(view));
        (self.reachable_peers - reachable).iter().for_each(|peer| self.lost_times_us[peer] = now_us);
        let peers = (heard - std::mem::replace(&mut self.heard_peers, heard))
            | (reachable - std::mem::replace(&mut self.reachable_peers, reachable));
        // The report of a silence takes a timeout and a crossing, and the last messages before it were still in flight.
        let detection_us = cluster.settings.suspicion_timeout_us + 2 * cluster.max_round_trip_us;
        let silent_from_us = self.lost_times_us.map(|lost_us| lost_us.saturating_sub(detection_us));
        (!peers.is_empty()).then_some(ReturnedPeers { peers, silent_from_us })
    }
}
