//! When a polling network thread sends its open packets. `journal/scheduling.md` has the measurements.
//!
//! Each packet costs its headers and two system calls, so a frame waits for others unless a certificate waits for it.

use quorate_protocol::wire::{Frame, Message};
use quorate_protocol::{Cluster, ExecutorSet};

/// Lets the votes that all shards release after one sync share a packet.
const VOTE_DELAY_US: u64 = 40;
/// The wait of a request whose own region's votes, which follow one sync later, complete the certificate.
const REQUEST_DELAY_US: u64 = 300;
/// The longest wait of any frame or reply.
const MAX_DELAY_US: u64 = 600;

/// Peers whose packets are sent together, and with those of all earlier tiers.
struct Tier {
    peers: ExecutorSet,
    vote_delay_us: u64,
    request_delay_us: u64,
    due_us: u64,
}

/// The tiers are this region, the other peers on the fastest path to the ledger, and the rest.
pub struct FlushSchedule([Tier; 3]);

impl FlushSchedule {
    pub fn new(cluster: &Cluster) -> Self {
        let (own_index, settings) = (cluster.get_own_index(), &cluster.settings);
        let local = cluster.peers.filter(|peer| settings.regions[peer] == settings.regions[own_index]);
        let radius_us = cluster.find_quorum_delay_us(ExecutorSet::EMPTY).unwrap_or(u64::MAX);
        let quorum = cluster.peers.filter(|peer| cluster.get_delay_us(own_index, peer) <= radius_us);
        let get_arrival_us =
            |peer| cluster.get_delay_us(own_index, peer).max(radius_us) + settings.ledger_delays_us[peer];
        let arrival_us = quorum.iter().map(get_arrival_us).min().unwrap_or(u64::MAX);
        let near = (quorum | cluster.peers.filter(|peer| get_arrival_us(peer) <= arrival_us)) - local;
        // Otherwise the certificate needs two remote votes, which wait for the request alone.
        let needs_one_remote_vote = local.len() + 2 >= cluster.get_quorum_size();
        let create_tier =
            |peers, vote_delay_us, request_delay_us| Tier { peers, vote_delay_us, request_delay_us, due_us: u64::MAX };
        Self([
            create_tier(local, 0, 0),
            create_tier(near, VOTE_DELAY_US, if needs_one_remote_vote { REQUEST_DELAY_US } else { VOTE_DELAY_US }),
            create_tier(cluster.peers - local - near, MAX_DELAY_US, MAX_DELAY_US),
        ])
    }

    pub fn add_frame(&mut self, now_us: u64, receivers: ExecutorSet, frame: &Frame) {
        for tier in self.0.iter_mut().filter(|tier| !(tier.peers & receivers).is_empty()) {
            let delay_us = match frame {
                // A heartbeat's wait would count as clock error.
                Frame::Heartbeat(_) | Frame::FeePayers(_) => 0,
                Frame::Message(Message::CompactVote { .. } | Message::Record { .. }) => tier.vote_delay_us,
                Frame::Message(Message::Request { .. }) => tier.request_delay_us,
                Frame::Message(_) => MAX_DELAY_US,
            };
            tier.due_us = tier.due_us.min(now_us + delay_us);
        }
    }

    /// Schedules a reply to a client, which must follow the packets to all peers.
    pub fn add_reply(&mut self, now_us: u64) {
        let [.., last] = &mut self.0;
        last.due_us = last.due_us.min(now_us + MAX_DELAY_US);
    }

    /// Returns the peers whose packets are due at `now_us`, and counts them as sent.
    pub fn take_due_peers(&mut self, now_us: u64) -> ExecutorSet {
        let due_count = self.0.iter().rposition(|tier| now_us >= tier.due_us).map_or(0, |index| index + 1);
        self.0[..due_count].iter_mut().fold(ExecutorSet::EMPTY, |peers, tier| {
            tier.due_us = u64::MAX;
            peers | tier.peers
        })
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::{ClusterSettings, IntentKey, Request};

    use super::*;

    /// Returns the peers that a request of `own_index` has reached after each delay, on three regions of 2, 2 and 1.
    fn list_reached_peers(own_index: usize, ledger_delays_us: [u64; 5]) -> [Vec<usize>; 4] {
        let regions = [0, 0, 1, 1, 2];
        let delays_us = [[250, 40_000, 75_000], [40_000, 250, 115_000], [75_000, 115_000, 250]];
        let cluster = Cluster::new(ClusterSettings {
            own_index,
            regions: regions.into(),
            peer_delays_us: regions.map(|from| regions.map(|to| delays_us[from][to]).into()).into(),
            ledger_delays_us: ledger_delays_us.into(),
            lifetime_slots: 8,
            vote_timeout_us: 15_000,
            suspicion_timeout_us: 50_000,
        });
        let request = Request {
            key: IntentKey([0; 16]),
            pinned_slot: 0,
            deadline_ms: 0,
            flags: Default::default(),
            token: None,
            body: Default::default(),
        };
        let mut schedule = FlushSchedule::new(&cluster);
        schedule.add_frame(0, cluster.peers, &Frame::Message(Message::Request { request, is_ingress: true }));
        [0, VOTE_DELAY_US, REQUEST_DELAY_US, MAX_DELAY_US]
            .map(|now_us| schedule.take_due_peers(now_us).iter().collect())
    }

    #[test]
    fn request_waits_only_where_no_certificate_waits_for_it() {
        assert_eq!(list_reached_peers(0, [1_000; 5]), [vec![1], vec![], vec![1, 2, 3], vec![1, 2, 3, 4]]);
        assert_eq!(list_reached_peers(4, [1_000; 5]), [vec![], vec![0, 1], vec![], vec![0, 1, 2, 3]]);
    }

    #[test]
    fn distant_peer_beside_the_only_ledger_is_on_the_fastest_path() {
        let reached = list_reached_peers(0, [75_000, 75_000, 115_000, 115_000, 1_000]);
        assert_eq!(reached, [vec![1], vec![], vec![1, 2, 3, 4], vec![]]);
    }
}
