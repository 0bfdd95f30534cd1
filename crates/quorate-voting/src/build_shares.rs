//! Divides the builds among the executors, as far as that costs no latency. `journal/batch-path.md` has the measurements.
//!
//! A certificate waits for the farthest voter of the ingress's nearest quorum, so any executor within that distance can
//! replace any other. With two executors in each of two regions, the ingress and both remote ones are as fast as both local
//! ones and one remote. The ingress chooses those that have recently been given the fewest builds.

use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT};
use quorate_wire::{Cluster, TieBreaker};
use smallvec::SmallVec;

/// The counts are halved when one reaches this. A shard takes a few round trips for as many builds.
const MAX_BUILD_COUNT: usize = 16_384;

/// The recent builds of each executor for this shard's batches, from any ingress.
#[derive(Default)]
pub(super) struct BuildShares([usize; MAX_EXECUTOR_COUNT]);

fn select_quorum<K: Ord>(
    cluster: &Cluster,
    candidates: ExecutorSet,
    get_order: impl Fn(ExecutorIndex) -> K,
) -> ExecutorSet {
    let mut indexes: SmallVec<[_; MAX_EXECUTOR_COUNT]> = candidates.iter().collect();
    indexes.sort_unstable_by_key(|&index| get_order(index));
    indexes.into_iter().take(cluster.get_quorum_size()).collect()
}

impl BuildShares {
    /// Counts the builds of a batch of `ingress`.
    pub fn count_batch(
        &mut self,
        cluster: &Cluster,
        ingress: ExecutorIndex,
        tie_breaker: TieBreaker,
        member_count: usize,
    ) {
        let get_order = |index| (cluster.get_delay_us(ingress, index), tie_breaker.get_order(index));
        let builders = match tie_breaker.builders & cluster.members {
            ExecutorSet::EMPTY => select_quorum(cluster, cluster.members, get_order),
            builders => builders,
        };
        builders.iter().for_each(|index| self.0[index] += member_count);
        if builders.iter().any(|index| self.0[index] >= MAX_BUILD_COUNT) {
            self.0 = self.0.map(|count| count / 2);
        }
    }

    /// Returns the builders of a new batch of this executor, which avoid the `impaired` peers, or none to leave the nearest
    /// quorum in place.
    pub fn choose_builders(&self, cluster: &Cluster, impaired: ExecutorSet) -> ExecutorSet {
        let (own_index, Some(max_delay_us)) = (cluster.get_own_index(), cluster.find_quorum_delay_us(impaired)) else {
            return ExecutorSet::EMPTY;
        };
        let peers = (cluster.peers - impaired).filter(|peer| cluster.get_delay_us(own_index, peer) <= max_delay_us);
        // Two remote voters must be in one region, or each vote would travel again.
        let region = cluster.iter_nearest_peers(peers).last().map(|peer| cluster.settings.regions[peer]);
        let is_on_path =
            |peer| [region, Some(cluster.settings.regions[own_index])].contains(&Some(cluster.settings.regions[peer]));
        if peers.filter(is_on_path) != peers {
            return ExecutorSet::EMPTY;
        }
        select_quorum(cluster, peers | ExecutorSet::from_index(own_index), |index| (index != own_index, self.0[index]))
    }
}
