//! Passes an ingress's request on to the peers that may not get it from the ingress in time.

use quorate_types::{ExecutorIndex, ExecutorSet, Request};
use quorate_wire::Message;

use crate::context::Context;

/// Behind this many terminations an expired request is not forwarded, because its holders would start further ones.
const MAX_TERMINATION_BACKLOG_COUNT: usize = 64;
/// A batch of this many expired requests shows a backlog too.
const MIN_BACKLOG_MEMBER_COUNT: usize = 8;

/// Gives a request that has expired on its arrival to the nearest quorum, which records the refusal if this executor fails
/// before its close is synced. Its send does not wait for a disk.
pub fn forward_expired_request(context: &mut Context, request: &Request) {
    let has_backlog = context.shared.termination_queue.len() >= MAX_TERMINATION_BACKLOG_COUNT
        || context.header.count_members() >= MIN_BACKLOG_MEMBER_COUNT;
    if !request.flags.is_dry_run && !has_backlog {
        let cluster = &context.shared.cluster;
        let receivers = cluster.iter_nearest_peers(context.get_reachable_peers()).take(cluster.get_quorum_size() - 1);
        context.send_message(receivers.collect(), Message::Request { request: request.clone(), is_ingress: false });
    }
}

pub fn relay_request(context: &mut Context, ingress: ExecutorIndex, request: &Request) {
    let receivers = find_relay_receivers(context, ingress);
    if !receivers.is_empty() {
        context.send_message(receivers, Message::Request { request: request.clone(), is_ingress: false });
    }
}

/// Returns each peer that suspects `ingress`, if the intent is open and this executor is in that peer's region or is its
/// best relay.
pub fn find_relay_receivers(context: &Context, ingress: ExecutorIndex) -> ExecutorSet {
    let (cluster, view) = (&context.shared.cluster, &context.shared.view);
    let (own_index, regions) = (cluster.get_own_index(), &cluster.settings.regions);
    let suspects = |observer, peer| {
        if observer == own_index { view.suspected } else { view.suspected_at[observer] }.contains(peer)
    };
    let active = (cluster.members - view.inactive).filter(|index| index != ingress);
    let is_best_relay = |receiver: ExecutorIndex| {
        let relays =
            active.iter().filter(|&relay| relay != receiver && !suspects(relay, ingress) && !suspects(receiver, relay));
        let get_order = |&relay: &ExecutorIndex| {
            (
                cluster.get_delay_us(ingress, relay) + cluster.get_delay_us(relay, receiver),
                regions[relay] != regions[ingress],
                context.header.get_tie_order(relay),
            )
        };
        relays.min_by_key(get_order) == Some(own_index)
    };
    let receivers = (active & cluster.peers).filter(|receiver| {
        suspects(receiver, ingress) && (regions[receiver] == regions[own_index] || is_best_relay(receiver))
    });
    if context.is_open() { receivers } else { ExecutorSet::EMPTY }
}
