//! The order in which certificate holders send the first copy.
//!
//! It follows from the topology, the ingress, the key and the failure detector, and from no measured delay. Executors
//! that disagree on it cost a duplicate or one bounded wait, never the copy.

use smallvec::SmallVec;

use crate::shard::Host;
use crate::shard::context::Context;
use crate::{Cluster, ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT};

/// The time between two turns. It exceeds the delay of a notice inside a region.
const TURN_US: u64 = 2_000;

#[derive(Clone, Copy)]
pub struct Turn {
    /// The number of peers that precede this executor.
    pub rank: u64,
    /// When this executor sends the first copy, unless a peer has announced one.
    pub send_us: u64,
}

/// The time from a request's ingress to each executor's certificate, kept until the set of voters changes.
#[derive(Default)]
pub struct SubmitterOrder {
    voters: ExecutorSet,
    /// By ingress and holder.
    certificate_times_us: [[u64; MAX_EXECUTOR_COUNT]; MAX_EXECUTOR_COUNT],
}

impl SubmitterOrder {
    fn set_voters(&mut self, cluster: &Cluster, voters: ExecutorSet) {
        if std::mem::replace(&mut self.voters, voters) == voters {
            return;
        }
        for ingress in cluster.members.iter() {
            for holder in cluster.members.iter() {
                let get_vote_us = |voter| cluster.get_delay_us(ingress, voter) + cluster.get_delay_us(voter, holder);
                let mut votes_us: SmallVec<[u64; MAX_EXECUTOR_COUNT]> = voters.iter().map(get_vote_us).collect();
                votes_us.sort_unstable();
                self.certificate_times_us[ingress][holder] = votes_us[cluster.get_quorum_size() - 1];
            }
        }
    }
}

/// Returns the turn of this executor, which has just got the certificate for a request of `ingress`.
pub fn find_turn<H: Host>(context: &mut Context<H>, ingress: ExecutorIndex, mismatched: ExecutorSet) -> Turn {
    let unreliable = context.shared.view.suspected | context.shared.view.lagging | context.get_divergent_peers();
    let (shared, header) = (&mut *context.shared, &*context.header);
    let (cluster, own_index) = (&shared.cluster, shared.cluster.get_own_index());
    let reliable = cluster.members - unreliable;
    let has_quorum = reliable.len() >= cluster.get_quorum_size();
    shared.submitter_order.set_voters(cluster, if has_quorum { reliable } else { cluster.members });
    let times_us = &shared.submitter_order.certificate_times_us[ingress];
    let get_order = |index: ExecutorIndex| {
        (times_us[index] + cluster.settings.ledger_delays_us[index], header.get_tie_order(index))
    };
    let submitters = reliable - shared.view.unable_to_submit - mismatched;
    let earlier = submitters.filter(|peer| get_order(peer) < get_order(own_index));
    let notice_wait_us = earlier.iter().min_by_key(|&peer| get_order(peer)).map_or(0, |first| {
        (times_us[first] + cluster.get_delay_us(first, own_index)).saturating_sub(times_us[own_index])
    });
    // Queues delay a distant peer's certificate independently of this one.
    let queue_margin_us = notice_wait_us.min(shared.view.quorum_excess_us);
    let rank = earlier.len() as u64;
    Turn { rank, send_us: context.now_us + notice_wait_us + queue_margin_us + rank * TURN_US }
}
