//! How long a request of this executor travels, and where it meets congestion.

use quorate_membership::{LocalStatus, MembershipTracker, PeerStatus};
use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT};
use quorate_wire::{CONGESTION_DELAY_US, Cluster, LedgerDelay, View};
use smallvec::SmallVec;

use super::{MIN_OVERLOAD_QUEUE_US, OVERLOAD_HOLD_US};

/// A link's overload ends after this long without a queue. The reports of its queue wait in a queue themselves.
const LINK_OVERLOAD_HOLD_US: u64 = 1_000_000;

/// The base delay of a link rises by at most this much in a microsecond.
const MAX_BASE_RISE_NS: u64 = 5;

/// One value per executor.
type Times = [u64; MAX_EXECUTOR_COUNT];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct QuorumPath {
    /// From here to the ledger, over the fastest quorum.
    pub ledger_us: u64,
    /// From here to this executor's own certificate.
    pub round_trip_us: u64,
    /// The same without the recent rise of the round trips, which can be a queue in the network or in a socket.
    pub base_round_trip_us: u64,
    /// What the backlogs in the heartbeats add to `ledger_us`.
    pub reported_queue_us: u64,
    /// The same for the waits that the executors predict for a new build.
    pub predicted_queue_us: u64,
    /// Every quorum has a member whose CPU has lately been congested. All executors then share the work, and no other
    /// ingress is better.
    pub has_cpu_congestion: bool,
    /// Several CPUs are congested. The other executors may stay idle, because they do not repeat those builds.
    pub has_load: bool,
    /// This executor's links to its nearest quorum are congested. Another ingress may then be better.
    pub has_link_congestion: bool,
    /// Every quorum has a member behind a link that has lately had a queue.
    pub has_link_queue: bool,
    /// Every quorum has a member behind a link whose queue has lately outgrown a request's budget.
    pub has_link_overload: bool,
    /// Most of the executors that can submit have lately had a backlog on their link to the ledger.
    pub has_ledger_congestion: bool,
}

/// Derives the path from the heartbeats and the links' queues.
#[derive(Default)]
pub struct PathMonitor {
    /// The monotonic time until which each executor's CPU, and the link to it, count as congested.
    cpu_congested_until_us: Times,
    link_congested_until_us: Times,
    link_overloaded_until_us: Times,
    ledger_congested_until_us: u64,
    /// The one-way delay to each executor. It follows a fall at once, and a rise slowly.
    base_delays_ns: Times,
    updated_us: u64,
}

impl PathMonitor {
    /// Returns the path unless the active peers are too few for a quorum.
    pub fn update_path(
        &mut self,
        now_us: u64,
        (cluster, tracker): (&Cluster, &MembershipTracker),
        local: &LocalStatus,
        get_link_queue_us: impl Fn(ExecutorIndex) -> u64,
    ) -> Option<QuorumPath> {
        let (mut delays_us, mut queues_us) = ([0; MAX_EXECUTOR_COUNT], [0; MAX_EXECUTOR_COUNT]);
        let mut build_waits_us = [u64::from(local.build_wait_ms) * 1000; MAX_EXECUTOR_COUNT];
        let max_rise_ns = now_us.saturating_sub(std::mem::replace(&mut self.updated_us, now_us)) * MAX_BASE_RISE_NS;
        for index in cluster.members.iter() {
            let configured_us = cluster.get_delay_us(cluster.get_own_index(), index);
            let (backlog_us, disk_us, link_queue_us) = if cluster.peers.contains(index) {
                let PeerStatus { heartbeat, round_trip_us, .. } = tracker.get_peer_status(index);
                delays_us[index] = configured_us.max(round_trip_us.unwrap_or(0) / 2);
                build_waits_us[index] = u64::from(heartbeat.get_extension().build_wait_ms) * 1000;
                (heartbeat.backlog_us, heartbeat.disk_backlog_us, get_link_queue_us(index))
            } else {
                (local.backlog_us, local.disk_backlog_us, 0)
            };
            queues_us[index] = backlog_us;
            let base_ns = &mut self.base_delays_ns[index];
            *base_ns =
                (*base_ns + max_rise_ns).clamp(configured_us.min(delays_us[index]) * 1000, delays_us[index] * 1000);
            // No rejection makes a slow disk faster.
            if backlog_us > disk_us + CONGESTION_DELAY_US {
                self.cpu_congested_until_us[index] = now_us + OVERLOAD_HOLD_US;
            }
            if link_queue_us > CONGESTION_DELAY_US {
                self.link_congested_until_us[index] = now_us + OVERLOAD_HOLD_US;
                if link_queue_us > MIN_OVERLOAD_QUEUE_US || now_us < self.link_overloaded_until_us[index] {
                    self.link_overloaded_until_us[index] = now_us + LINK_OVERLOAD_HOLD_US;
                }
            }
            // On an overloaded link, the excess of the round trip is a queue and not a longer route.
            if now_us < self.link_overloaded_until_us[index] {
                queues_us[index] += link_queue_us;
                delays_us[index] = configured_us;
            }
        }
        let view = tracker.get_view();
        let cpus = cluster.members.filter(|index| now_us < self.cpu_congested_until_us[index]);
        let links = cluster.members.filter(|index| now_us < self.link_congested_until_us[index]);
        let overloaded_links = cluster.members.filter(|index| now_us < self.link_overloaded_until_us[index]);
        let is_in_every_quorum = |set| (cluster.members - view.inactive - set).len() < cluster.get_quorum_size();
        let ledger_backlog_us = find_ledger_backlog_us((cluster, tracker), local);
        if ledger_backlog_us > CONGESTION_DELAY_US {
            self.ledger_congested_until_us = now_us + LedgerDelay::CONGESTION_HOLD_US;
        }
        let path = QuorumPath::find(cluster, &view, &delays_us, &queues_us)?;
        let predicted_queue_us = match cpus.is_empty() {
            true => 0,
            false => QuorumPath::find(cluster, &view, &delays_us, &build_waits_us)?.reported_queue_us,
        };
        let base_delays_us = self.base_delays_ns.map(|delay_ns| delay_ns / 1000);
        Some(QuorumPath {
            base_round_trip_us: QuorumPath::find(cluster, &view, &base_delays_us, &queues_us)?.round_trip_us,
            has_link_queue: is_in_every_quorum(links),
            predicted_queue_us: predicted_queue_us.max(build_waits_us[cluster.get_own_index()]),
            // The round trip to a certificate hides this executor's own backlog, and its vote is in the nearest quorum.
            reported_queue_us: path.reported_queue_us.max(local.backlog_us - local.disk_backlog_us) + ledger_backlog_us,
            has_ledger_congestion: now_us < self.ledger_congested_until_us,
            has_cpu_congestion: is_in_every_quorum(cpus),
            has_load: cpus.len() > 1,
            has_link_overload: is_in_every_quorum(overloaded_links),
            has_link_congestion: cluster.find_quorum_delay_us(view.inactive | links)
                != cluster.find_quorum_delay_us(view.inactive),
            ..path
        })
    }
}

/// Returns the backlog that more than half of the executors that can submit have on their links to the ledger.
///
/// The others cover for a minority's bad links. The minimum would miss an overload, because a distant executor sends few
/// copies, and so has no backlog where each sender has a queue of its own.
fn find_ledger_backlog_us((cluster, tracker): (&Cluster, &MembershipTracker), local: &LocalStatus) -> u64 {
    let peers = cluster.peers - tracker.get_view().unable_to_submit;
    let mut backlogs_us: SmallVec<[u64; MAX_EXECUTOR_COUNT]> =
        peers.iter().map(|peer| tracker.get_peer_status(peer).heartbeat.ledger_backlog_us).collect();
    backlogs_us.extend(local.is_ledger_reachable.then_some(local.ledger_backlog_us));
    backlogs_us.sort_unstable();
    backlogs_us.get(backlogs_us.len().saturating_sub(1) / 2).copied().unwrap_or(0)
}

impl QuorumPath {
    /// Returns whether a backlog exists that a rejection would shorten.
    pub fn is_congested(&self) -> bool {
        self.has_cpu_congestion || self.has_load || self.has_ledger_congestion
    }

    /// `delays_us` has the one-way delay to each executor, and `queues_us` how long a request waits on its way to that
    /// executor's vote.
    fn find(cluster: &Cluster, view: &View, delays_us: &Times, queues_us: &Times) -> Option<Self> {
        let (own_index, active) = (cluster.get_own_index(), cluster.members - view.inactive);
        let vote_times_us: Times = std::array::from_fn(|index| delays_us[index] + queues_us[index]);
        let find_last_vote_us = |voters: ExecutorSet, get_time_us: &dyn Fn(ExecutorIndex) -> u64| {
            let mut times_us: SmallVec<[u64; MAX_EXECUTOR_COUNT]> = voters.iter().map(get_time_us).collect();
            times_us.sort_unstable();
            times_us.get(cluster.get_quorum_size() - 1).copied()
        };
        let find_ledger_us = |voters: ExecutorSet, vote_times_us: &Times| {
            let find_arrival_us = |submitter| {
                let get_vote_delay_us = |voter| {
                    if submitter == own_index { delays_us[voter] } else { cluster.get_delay_us(voter, submitter) }
                };
                let vote_us = find_last_vote_us(voters, &|voter| vote_times_us[voter] + get_vote_delay_us(voter))?;
                Some(vote_us.max(vote_times_us[submitter]) + cluster.settings.ledger_delays_us[submitter])
            };
            voters.iter().filter_map(find_arrival_us).min()
        };
        // A way around a slow peer is a longer path, not a queue.
        let unsuspected =
            Some(cluster.members - view.suspected - view.lagging).filter(|set| set.len() >= cluster.get_quorum_size());
        let voters = unsuspected.unwrap_or(active);
        let ledger_us = find_ledger_us(voters, delays_us)?;
        Some(Self {
            ledger_us,
            round_trip_us: 2 * find_last_vote_us(voters, &|voter| delays_us[voter])?,
            reported_queue_us: find_ledger_us(active, &vote_times_us)?.saturating_sub(ledger_us),
            ..Self::default()
        })
    }
}
