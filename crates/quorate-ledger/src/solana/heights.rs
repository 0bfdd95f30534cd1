//! Decides the height of a bank that a shared node has supplied.
//!
//! Every expiry is counted from that height, and no hash covers it. One node that a quorum shares could otherwise make
//! all of them refuse an intent before its bytes have expired. An executor that starts without an own node therefore
//! takes the heights from three peers, or from two peers and a fallback that agree.

use quorate_types::Slot;

use super::pool::{NodePool, NodeRole};
use super::tip::Bank;
use crate::{HeightAnchor, PeerAnchor};

/// An own node's height counts once this many replies agree on it.
const OWN_REPLY_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct PeerAnchors {
    pub anchors: Vec<PeerAnchor>,
    pub quorum_size: usize,
}

/// Returns the height of `bank` according to the `previous` bank, the own nodes, or a quorum of the peers. A shared node
/// replaces one peer if it is the own node of none of the others.
pub(super) fn find_verified_height(
    bank: &Bank,
    previous: Option<&Bank>,
    pool: &NodePool,
    peers: &PeerAnchors,
) -> Option<Slot> {
    let derive_height = |anchor: &HeightAnchor| Some(anchor.height + bank.find_age(anchor.blockhash)?);
    let list_heights = |role| {
        let anchors = pool.list_anchors(role).into_iter();
        Vec::from_iter(anchors.filter_map(|(index, anchor)| Some((index, derive_height(&anchor)?))))
    };
    let (own_heights, shared_heights) = (list_heights(NodeRole::Own), list_heights(NodeRole::Shared));
    let has_own_replies = |&height: &Slot| own_heights.iter().filter(|own| own.1 == height).count() >= OWN_REPLY_COUNT;
    let has_quorum = |&height: &Slot| {
        let agreeing = Vec::from_iter(peers.anchors.iter().filter(|peer| derive_height(&peer.anchor) == Some(height)));
        let is_independent = |index| agreeing.iter().all(|peer| peer.independent_fallbacks.contains(index));
        let has_fallback = shared_heights.iter().any(|(index, shared)| *shared == height && is_independent(index));
        agreeing.len() + usize::from(has_fallback) >= peers.quorum_size
    };
    previous
        .and_then(|previous| derive_height(&previous.get_anchor()))
        .or_else(|| own_heights.iter().map(|own| own.1).find(has_own_replies))
        .or_else(|| peers.anchors.iter().filter_map(|peer| derive_height(&peer.anchor)).find(has_quorum))
}
