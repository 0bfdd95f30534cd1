//! Divides the builds among the executors, as far as that costs no latency. `journal/batch-path.md` has the measurements.
//!
//! A certificate waits for the farthest voter of the ingress's nearest quorum, so any executor within that distance can
//! replace any other. With two executors in each of two regions, the ingress and both remote ones are as fast as both local
//! ones and one remote. The ingress chooses those that have recently been given the fewest builds.
//!
//! A build counts for more at an executor with a backlog, so a slower one gets fewer. Choosing by the backlogs alone would
//! send every ingress to the same executor until its next heartbeat arrives.

use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT};
use quorate_wire::{Cluster, TieBreaker, View};
use smallvec::SmallVec;

/// A build counts as this time plus its executor's backlog.
const BASE_WEIGHT_US: u64 = 16_000;
/// The sums are halved when one reaches this. A shard takes a few round trips for as many builds.
const MAX_WEIGHT_US: u64 = 8_192 * BASE_WEIGHT_US;

/// The weight of the recent builds of each executor for this shard's batches, from any ingress.
#[derive(Default)]
pub(super) struct BuildShares([u64; MAX_EXECUTOR_COUNT]);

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
        (cluster, view): (&Cluster, &View),
        ingress: ExecutorIndex,
        tie_breaker: TieBreaker,
        member_count: usize,
    ) {
        let get_order = |index| (cluster.get_delay_us(ingress, index), tie_breaker.get_order(index));
        let builders = match tie_breaker.builders & cluster.members {
            ExecutorSet::EMPTY => select_quorum(cluster, cluster.members, get_order),
            builders => builders,
        };
        builders.iter().for_each(|index| {
            self.0[index] +=
                member_count as u64 * (BASE_WEIGHT_US + view.cpu_backlogs_us[index].min(8 * BASE_WEIGHT_US))
        });
        if builders.iter().any(|index| self.0[index] >= MAX_WEIGHT_US) {
            self.0 = self.0.map(|weight_us| weight_us / 2);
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

#[cfg(test)]
mod tests {
    use quorate_types::IntentKey;
    use quorate_wire::ClusterSettings;

    use super::*;

    /// Returns the percentage of the builds of each executor, of which 0 and 1 are 40 ms from 2 and 3, and 4 is far from all.
    fn measure_shares(backlogs_ms: [u64; 5]) -> [usize; 5] {
        let (regions, mut view) = (vec![0, 0, 1, 1, 2], View::default());
        let get_delay_us = |left: usize, right: usize| {
            [[250, 40_000, 75_000], [40_000, 250, 115_000], [75_000, 115_000, 0]][left][right]
        };
        let create_cluster = |own_index| {
            Cluster::new(ClusterSettings {
                own_index,
                peer_delays_us: regions
                    .iter()
                    .map(|&left| regions.iter().map(|&right| get_delay_us(left, right)).collect())
                    .collect(),
                regions: regions.clone(),
                ledger_delays_us: vec![1_000; 5],
                slot_us: 400_000,
                lifetime_slots: 4,
                fence_slots: 8,
                vote_timeout_us: 10_000,
                suspicion_timeout_us: 40_000,
            })
        };
        view.cpu_backlogs_us[..5].copy_from_slice(&backlogs_ms.map(|backlog_ms| 1_000 * backlog_ms));
        let (mut shares, mut counts) = (BuildShares::default(), [0; 5]);
        let ingresses = [0, 1, 0, 1, 0, 1, 0, 1, 0, 1, 2, 3, 2, 3, 2, 3, 4, 4, 4, 4];
        for ingress in ingresses.into_iter().cycle().take(10_000) {
            let (cluster, mut tie_breaker) = (create_cluster(ingress), TieBreaker::from_key(IntentKey([0; 16])));
            tie_breaker.builders = shares.choose_builders(&cluster, ExecutorSet::EMPTY);
            assert!(tie_breaker.builders.len() == 3 && tie_breaker.builders.contains(ingress));
            shares.count_batch((&cluster, &view), ingress, tie_breaker, 20);
            tie_breaker.builders.iter().for_each(|index| counts[index] += 1);
        }
        counts.map(|count| (count + 50) / 100)
    }

    #[test]
    fn shares_are_even_within_the_nearest_delay_and_lower_at_a_backlog() {
        assert_eq!(measure_shares([0; 5]), [70, 70, 70, 70, 20]);
        let shares = measure_shares([0, 0, 4, 4, 0]);
        assert!(shares[0] >= 76 && shares[2] <= 64 && shares[4] == 20, "shares={shares:?}");
    }
}
