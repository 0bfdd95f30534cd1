//! The fixed description of a cluster, as one executor sees it.

use quorate_rules::Quorums;
use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT, Ownership};

use crate::View;

/// A CPU, a link between executors or the link to the ledger is *congested* while work waits there for longer than this.
pub const CONGESTION_DELAY_US: u64 = 20_000;

#[derive(Clone, Debug)]
pub struct ClusterSettings {
    pub own_index: ExecutorIndex,
    /// The region index of each executor.
    pub regions: Vec<usize>,
    /// One-way delays, by sender and receiver. They order submitters and set timeouts; safety does not use them.
    pub peer_delays_us: Vec<Vec<u64>>,
    /// The one-way delay from each executor to the ledger.
    pub ledger_delays_us: Vec<u64>,
    pub slot_us: u64,
    pub lifetime_slots: u64,
    /// An executor votes on no pin that is further ahead of the epoch records that it can know.
    pub fence_slots: u64,
    pub vote_timeout_us: u64,
    pub suspicion_timeout_us: u64,
}

/// [`ClusterSettings`] with the values that follow from them.
#[derive(Clone, Debug)]
pub struct Cluster {
    pub settings: ClusterSettings,
    /// The keys on which these executors vote. It is every key unless the cluster has further groups.
    pub ownership: Ownership,
    pub quorums: Quorums,
    pub members: ExecutorSet,
    pub peers: ExecutorSet,
    /// The executors with the lowest total delay to their peers: two of three or five, three of seven.
    pub preferred_set: ExecutorSet,
    /// The executor with the highest total delay to its peers.
    pub remote_index: ExecutorIndex,
    /// The longest round trip between two executors.
    pub max_round_trip_us: u64,
    pub min_ledger_delay_us: u64,
    /// By ingress, see [`Cluster::get_remaining_delay_us`].
    remaining_delays_us: Vec<u64>,
    /// By ingress, see [`Cluster::find_report_delay_us`].
    report_delays_us: Vec<Option<u64>>,
    /// By ingress, see [`Cluster::get_spare_executors`].
    spare_executors: Vec<ExecutorSet>,
    /// The peers, nearest first.
    peers_by_delay: Vec<ExecutorIndex>,
    /// All executors, by their total delay to their peers.
    by_total_delay: Vec<ExecutorIndex>,
}

impl Cluster {
    /// # Panics
    /// If the executor count is not 3, 5 or 7.
    pub fn new(settings: ClusterSettings) -> Self {
        let executor_count = settings.regions.len();
        assert!(
            executor_count % 2 == 1 && (3..=MAX_EXECUTOR_COUNT).contains(&executor_count),
            "executor_count={executor_count}, expected 3, 5 or 7"
        );
        let quorums = Quorums::new(executor_count);
        let members = ExecutorSet::from_count(executor_count);
        let peers = members - ExecutorSet::from_index(settings.own_index);
        let mut by_total_delay: Vec<ExecutorIndex> = members.iter().collect();
        by_total_delay.sort_by_key(|&index| settings.peer_delays_us[index].iter().sum::<u64>());
        let mut peers_by_delay: Vec<ExecutorIndex> = peers.iter().collect();
        peers_by_delay.sort_by_key(|&index| settings.peer_delays_us[settings.own_index][index]);
        let remote = ExecutorSet::from_index(by_total_delay[executor_count - 1]);
        let compute_quorum_delay_us = |ingress: ExecutorIndex, voters: ExecutorSet| {
            let mut delays_us: Vec<u64> = voters.iter().map(|voter| settings.peer_delays_us[ingress][voter]).collect();
            delays_us.sort_unstable();
            delays_us[quorums.get_size() - 1]
        };
        let compute_remaining_delay_us = |ingress: ExecutorIndex| {
            compute_quorum_delay_us(ingress, members)
                .saturating_sub(settings.peer_delays_us[ingress][settings.own_index])
        };
        let find_spare_executors = |ingress: ExecutorIndex| {
            let is_spare =
                compute_quorum_delay_us(ingress, members - remote) == compute_quorum_delay_us(ingress, members);
            remote.filter(|index| index != ingress && is_spare && executor_count > quorums.get_size() + 1)
        };
        Self {
            report_delays_us: members.iter().map(|ingress| compute_report_delay_us(&settings, ingress)).collect(),
            remaining_delays_us: members.iter().map(compute_remaining_delay_us).collect(),
            spare_executors: members.iter().map(find_spare_executors).collect(),
            min_ledger_delay_us: settings.ledger_delays_us.iter().min().copied().unwrap_or(0),
            preferred_set: by_total_delay.iter().copied().take((quorums.get_size() - 1).max(2)).collect(),
            remote_index: by_total_delay[executor_count - 1],
            max_round_trip_us: 2 * settings.peer_delays_us.iter().flatten().max().copied().unwrap_or(0),
            settings,
            ownership: Ownership::default(),
            quorums,
            members,
            peers,
            peers_by_delay,
            by_total_delay,
        }
    }

    pub fn get_own_index(&self) -> ExecutorIndex {
        self.settings.own_index
    }

    pub fn get_quorum_size(&self) -> usize {
        self.quorums.get_size()
    }

    pub fn get_delay_us(&self, sender: ExecutorIndex, receiver: ExecutorIndex) -> u64 {
        self.settings.peer_delays_us[sender][receiver]
    }

    /// Returns how much later than this executor the nearest quorum of `ingress` has a request, and so at least how long
    /// this executor's vote travels to the first certificate.
    pub fn get_remaining_delay_us(&self, ingress: ExecutorIndex) -> u64 {
        self.remaining_delays_us[ingress]
    }

    /// Returns the time on the links from the arrival of a request of `ingress` to that of the report of its landing,
    /// unless this executor's copy would reach the ledger before any other.
    pub fn find_report_delay_us(&self, ingress: ExecutorIndex) -> Option<u64> {
        self.report_delays_us[ingress]
    }

    /// Returns the most remote executor if the requests of `ingress` reach a quorum as soon without it. Three
    /// executors have none, because the other two would be the only quorum.
    pub fn get_spare_executors(&self, ingress: ExecutorIndex) -> ExecutorSet {
        self.spare_executors[ingress]
    }

    /// Returns the executor with the lowest total delay to its peers, other than the peers in `ignored`.
    pub fn find_central_executor(&self, ignored: ExecutorSet) -> ExecutorIndex {
        self.by_total_delay.iter().copied().find(|&index| !ignored.contains(index)).unwrap_or(self.get_own_index())
    }

    /// Returns the active peers that hear this executor.
    pub fn find_reachable_peers(&self, view: &View) -> ExecutorSet {
        (self.peers - view.inactive).filter(|peer| !view.silent_at[peer].contains(self.get_own_index()))
    }

    /// Returns the peers in `candidates`, nearest first.
    pub fn iter_nearest_peers(&self, candidates: ExecutorSet) -> impl Iterator<Item = ExecutorIndex> {
        self.peers_by_delay.iter().copied().filter(move |&index| candidates.contains(index))
    }

    /// Returns the one-way delay to the farthest member of the nearest quorum that avoids `unavailable`.
    pub fn find_quorum_delay_us(&self, unavailable: ExecutorSet) -> Option<u64> {
        let farthest = self.iter_nearest_peers(self.peers - unavailable).nth(self.get_quorum_size() - 2)?;
        Some(self.get_delay_us(self.get_own_index(), farthest))
    }
}

fn compute_report_delay_us(settings: &ClusterSettings, ingress: ExecutorIndex) -> Option<u64> {
    let (delays_us, own_index, executor_count) = (&settings.peer_delays_us, settings.own_index, settings.regions.len());
    let compute_landing_us = |holder: ExecutorIndex| {
        let get_vote_us = |voter: ExecutorIndex| delays_us[ingress][voter] + delays_us[voter][holder];
        let mut votes_us: Vec<u64> = (0..executor_count).map(get_vote_us).collect();
        votes_us.sort_unstable();
        votes_us[Quorums::new(executor_count).get_size() - 1] + settings.ledger_delays_us[holder]
    };
    let peers = (0..executor_count).filter(|&index| index != own_index);
    let submitter = peers.min_by_key(|&peer| compute_landing_us(peer))?;
    let landing_us = compute_landing_us(submitter);
    let report_us = landing_us + settings.ledger_delays_us[submitter] + delays_us[submitter][own_index];
    (landing_us <= compute_landing_us(own_index)).then(|| report_us.saturating_sub(delays_us[ingress][own_index]))
}
