//! How long a request of this executor travels when no work waits ahead of it.

use std::sync::atomic::{AtomicU64, Ordering};

use smallvec::SmallVec;

use crate::{Cluster, ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct QuorumPath {
    /// From here to the ledger, over the fastest quorum.
    pub ledger_us: u64,
    /// From here to this executor's own certificate.
    pub round_trip_us: u64,
    /// What the send queues of the links add to `ledger_us`.
    pub link_queue_us: u64,
}

impl QuorumPath {
    /// Returns the path over `peers`, unless they are too few for a quorum. `get_delay_us` is the measured one-way
    /// delay to a peer, and `get_queue_us` the wait in the send queue to it.
    pub fn find(
        cluster: &Cluster,
        peers: ExecutorSet,
        get_delay_us: impl Fn(ExecutorIndex) -> u64,
        get_queue_us: impl Fn(ExecutorIndex) -> u64,
    ) -> Option<Self> {
        let own_index = cluster.get_own_index();
        let voters = peers | ExecutorSet::from_index(own_index);
        let find_last_vote_us = |get_time_us: &dyn Fn(ExecutorIndex) -> u64| {
            let mut times_us: SmallVec<[u64; MAX_EXECUTOR_COUNT]> = voters.iter().map(get_time_us).collect();
            times_us.sort_unstable();
            times_us.get(cluster.get_quorum_size() - 1).copied()
        };
        let (mut delays_us, mut queued_delays_us) = ([0; MAX_EXECUTOR_COUNT], [0; MAX_EXECUTOR_COUNT]);
        for peer in peers.iter() {
            delays_us[peer] = get_delay_us(peer).max(cluster.get_delay_us(own_index, peer));
            queued_delays_us[peer] = delays_us[peer] + get_queue_us(peer);
        }
        let find_ledger_us = |request_delays_us: &[u64; MAX_EXECUTOR_COUNT]| {
            let find_arrival_us = |submitter| {
                let get_vote_delay_us = |voter| {
                    if submitter == own_index { delays_us[voter] } else { cluster.get_delay_us(voter, submitter) }
                };
                let vote_us = find_last_vote_us(&|voter| request_delays_us[voter] + get_vote_delay_us(voter))?;
                Some(vote_us.max(request_delays_us[submitter]) + cluster.settings.ledger_delays_us[submitter])
            };
            voters.iter().filter_map(find_arrival_us).min()
        };
        let ledger_us = find_ledger_us(&delays_us)?;
        Some(Self {
            ledger_us,
            round_trip_us: 2 * find_last_vote_us(&|voter| delays_us[voter])?,
            link_queue_us: find_ledger_us(&queued_delays_us)? - ledger_us,
        })
    }
}

/// The control's newest path, for the shards. A reader may mix two successive values.
#[derive(Default)]
pub struct SharedPath([AtomicU64; 3]);

impl SharedPath {
    pub fn store(&self, path: Option<QuorumPath>) {
        let values = path.map_or([0; 3], |path| [path.ledger_us.max(1), path.round_trip_us, path.link_queue_us]);
        self.0.iter().zip(values).for_each(|(shared, value)| shared.store(value, Ordering::Relaxed));
    }

    /// Returns `None` while this executor has no quorum.
    pub fn load(&self) -> Option<QuorumPath> {
        let [ledger_us, round_trip_us, link_queue_us] = self.0.each_ref().map(|shared| shared.load(Ordering::Relaxed));
        (ledger_us > 0).then_some(QuorumPath { ledger_us, round_trip_us, link_queue_us })
    }
}
