//! The conditions of a path as a function of the active faults.

use quorate_config::Topology;
use quorate_types::{ExecutorIndex, ExecutorSet};

use super::{LedgerTraffic, Node, PathRole};
use crate::active_fault::ActiveFault;
use crate::emulator::Conditions;
use crate::fault::FaultKind;

fn convert_to_us(duration_ms: f64) -> u64 {
    (duration_ms * 1000.0).round() as u64
}

/// `faults` are those of the path's group. Overlapping faults combine: delays add, losses are independent, and the lowest cap holds.
///
/// `input_skew_ms` delays the feeds of the executors with an odd index. They are a minority, and one of every region
/// that has two, so the executors of one region disagree too.
pub fn compute_conditions(
    topology: &Topology,
    role: PathRole,
    faults: &[ActiveFault],
    input_skew_ms: f64,
) -> Conditions {
    let mut conditions = Conditions::default();
    if let PathRole::Ledger { executor, traffic: LedgerTraffic::Feed } = role
        && executor % 2 == 1
    {
        conditions.extra_delay_us = convert_to_us(input_skew_ms);
    }
    if let PathRole::CatchUp { from, to, client } = role {
        let server = if from == client.executor { to } else { from };
        conditions.is_blocked = client.is_clone != reaches_clone(faults, server, client.executor);
    }
    for fault in faults {
        match (role, role.get_nodes()) {
            (PathRole::Ledger { executor, traffic }, _) if fault.executors.contains(executor) => {
                apply_to_ledger_path(&fault.fault.kind, traffic, &mut conditions);
            }
            (PathRole::Client { .. }, _) if !fault.fault.kind.affects_client_links() => {}
            (_, Some(nodes)) => {
                apply_to_node_path(topology, fault, nodes, role.is_inter_region(topology), &mut conditions)
            }
            _ => {}
        }
    }
    conditions
}

/// Returns whether `peer` exchanges packets with the clone of `executor`, and so not with the original.
pub fn reaches_clone(faults: &[ActiveFault], peer: ExecutorIndex, executor: ExecutorIndex) -> bool {
    let mut clones = faults.iter().filter(|active| matches!(active.fault.kind, FaultKind::Clone { .. }));
    clones.any(|active| active.executors.contains(executor) && active.peers.contains(peer))
}

fn add_loss(conditions: &mut Conditions, loss_percent: f64) {
    conditions.loss_probability += (1.0 - conditions.loss_probability) * loss_percent / 100.0;
}

fn apply_to_ledger_path(kind: &FaultKind, traffic: LedgerTraffic, conditions: &mut Conditions) {
    match (kind, traffic) {
        (FaultKind::LedgerPartition, _) => conditions.is_blocked = true,
        (FaultKind::CorruptInput, LedgerTraffic::Feed) => conditions.corrupts_prices = true,
        (FaultKind::FeedLag { delay_ms }, LedgerTraffic::Feed)
        | (FaultKind::LedgerDelay { delay_ms }, LedgerTraffic::Submissions) => {
            conditions.extra_delay_us += convert_to_us(*delay_ms);
        }
        (FaultKind::LedgerLoss { submission_loss_percent: loss_percent, .. }, LedgerTraffic::Submissions)
        | (FaultKind::LedgerLoss { receipt_loss_percent: loss_percent, .. }, LedgerTraffic::Receipts) => {
            add_loss(conditions, *loss_percent);
        }
        _ => {}
    }
}

/// A region's clients share the fate of its executors if all of those are targets.
fn is_region_targeted(topology: &Topology, region_index: usize, targets: ExecutorSet) -> bool {
    let executors = topology.get_region_executors(region_index);
    !executors.is_empty() && (executors - targets).is_empty()
}

fn apply_to_node_path(
    topology: &Topology,
    fault: &ActiveFault,
    nodes: [Node; 2],
    is_inter_region: bool,
    conditions: &mut Conditions,
) {
    let is_region_target = |node: Node| is_region_targeted(topology, node.get_region_index(topology), fault.executors);
    let is_target = |node: Node| match node {
        Node::Executor(executor) => fault.executors.contains(executor),
        Node::Clients(_) => is_region_target(node),
    };
    let is_affected = is_inter_region && nodes.into_iter().any(is_target);
    match (&fault.fault.kind, nodes) {
        (FaultKind::Partition { one_way }, [from, to]) => {
            let [is_sender_inside, is_receiver_inside] = match nodes {
                [Node::Executor(_), Node::Executor(_)] => nodes.map(is_target),
                // Clients lose a link only if a whole region at one of its ends is cut off.
                _ if is_region_target(from) || is_region_target(to) => nodes.map(is_target),
                _ => return,
            };
            conditions.is_blocked |= is_sender_inside != is_receiver_inside && (is_sender_inside || !one_way);
        }
        (FaultKind::LinkPartition { .. }, [Node::Executor(from), Node::Executor(to)]) => {
            let is_cut = |target, peer| fault.executors.contains(target) && fault.peers.contains(peer);
            conditions.is_blocked |= is_cut(from, to) || is_cut(to, from);
        }
        (FaultKind::RotatingPartition { .. }, [Node::Executor(from), Node::Executor(to)]) => {
            conditions.is_blocked |= fault.peers.contains(from) != fault.peers.contains(to);
        }
        (FaultKind::PacketLoss { loss_percent }, _) if is_affected => add_loss(conditions, *loss_percent),
        (FaultKind::Delay { delay_ms, jitter_ms }, _) if is_affected => {
            conditions.extra_delay_us += convert_to_us(*delay_ms);
            conditions.jitter_us += convert_to_us(*jitter_ms);
        }
        (FaultKind::Bandwidth { mbit_s }, [from @ Node::Executor(_), _]) if is_inter_region && is_target(from) => {
            conditions.sender_bits_per_s = Some((mbit_s * 1e6).min(conditions.sender_bits_per_s.unwrap_or(f64::MAX)));
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::time::Instant;

    use rand::SeedableRng;
    use rand::rngs::SmallRng;
    use serde_json::{Value, json};

    use super::*;
    use crate::active_fault::FaultId;
    use crate::groups::Groups;
    use crate::network::CatchUpClient;

    fn resolve_fault(topology: &Topology, value: &Value) -> ActiveFault {
        let (groups, fault) = (Groups::new(topology, 1).unwrap(), serde_json::from_value(value.clone()).unwrap());
        ActiveFault::resolve(&groups, &fault, FaultId(0)).unwrap().remove(0)
    }

    // On `global`, executors 0 and 1 are in region 0, executors 2 and 3 in region 1, and executor 4 in region 2.
    fn compute_for(faults: &[Value], role: PathRole) -> Conditions {
        let topology = Topology::find_built_in("global").unwrap();
        let faults = Vec::from_iter(faults.iter().map(|value| resolve_fault(&topology, value)));
        compute_conditions(&topology, role, &faults, 8.0)
    }

    fn create_peer_role(from: usize, to: usize) -> PathRole {
        PathRole::Peer { from, to }
    }

    fn create_catch_up_role(from: usize, to: usize, is_clone: bool) -> PathRole {
        PathRole::CatchUp { from, to, client: CatchUpClient { executor: from, is_clone } }
    }

    fn create_request_role(region_index: usize, executor: usize) -> PathRole {
        PathRole::Client { from: Node::Clients(region_index), to: Node::Executor(executor) }
    }

    fn create_reply_role(executor: usize, region_index: usize) -> PathRole {
        PathRole::Client { from: Node::Executor(executor), to: Node::Clients(region_index) }
    }

    fn create_ledger_role(executor: usize, traffic: LedgerTraffic) -> PathRole {
        PathRole::Ledger { executor, traffic }
    }

    #[test]
    fn partitions_block_exactly_their_paths() {
        let single = json!({"kind": "partition", "targets": ["us-east-1"]});
        let region = json!({"kind": "partition", "targets": ["us-east"]});
        let one_way = json!({"kind": "partition", "targets": ["us-east"], "one_way": true});
        let link = json!({"kind": "link_partition", "targets": ["us-east-1"], "peers": ["eu-central"]});
        let ledger = json!({"kind": "ledger_partition", "targets": ["us-east-1"]});
        let clone = json!({"kind": "clone", "targets": ["us-east-1"], "peers": ["eu-central"]});
        let cases = [
            (&single, create_peer_role(0, 1), true),
            (&single, create_catch_up_role(4, 0, false), true),
            (&clone, create_catch_up_role(0, 2, false), true),
            (&clone, create_catch_up_role(0, 2, true), false),
            (&clone, create_catch_up_role(0, 4, false), false),
            (&clone, create_catch_up_role(0, 4, true), true),
            (&clone, create_catch_up_role(2, 0, false), false),
            (&single, create_peer_role(1, 2), false),
            (&single, create_request_role(0, 0), false),
            (&single, create_request_role(0, 2), false),
            (&single, create_request_role(1, 0), false),
            (&region, create_peer_role(0, 1), false),
            (&region, create_request_role(0, 1), false),
            (&region, create_request_role(0, 2), true),
            (&region, create_request_role(1, 0), true),
            (&region, create_request_role(1, 4), false),
            (&region, create_ledger_role(0, LedgerTraffic::Submissions), false),
            (&one_way, create_peer_role(0, 2), true),
            (&one_way, create_peer_role(2, 0), false),
            (&one_way, create_request_role(0, 2), true),
            (&one_way, create_reply_role(2, 0), false),
            (&link, create_peer_role(3, 0), true),
            (&link, create_peer_role(0, 2), true),
            (&link, create_peer_role(0, 4), false),
            (&link, create_peer_role(1, 2), false),
            (&ledger, create_ledger_role(0, LedgerTraffic::Pongs), true),
            (&ledger, create_ledger_role(1, LedgerTraffic::Feed), false),
            (&ledger, create_peer_role(0, 1), false),
        ];
        for (fault, role, expected) in cases {
            assert_eq!(
                compute_for(std::slice::from_ref(fault), role).is_blocked,
                expected,
                "fault={fault}, role={role:?}"
            );
        }
    }

    #[test]
    fn each_partition_adds_a_side() {
        let faults = ["us-east", "eu-central"].map(|region| json!({"kind": "partition", "targets": [region]}));
        for (from, to, expected) in [(0, 2, true), (2, 4, true), (4, 0, true), (0, 1, false), (2, 3, false)] {
            assert_eq!(compute_for(&faults, create_peer_role(from, to)).is_blocked, expected, "from={from}, to={to}");
        }
    }

    #[test]
    fn rotating_partition_always_leaves_a_quorum_and_reaches_every_one() {
        let (topology, mut random) = (Topology::find_built_in("global").unwrap(), SmallRng::seed_from_u64(1));
        let fault =
            json!({"kind": "rotating_partition", "targets": topology.get_executor_names(), "period_ms": 600_000});
        let mut faults = [resolve_fault(&topology, &fault)];
        let mut quorums = HashSet::new();
        for _ in 0..200 {
            faults[0].rotates_at = Some(Instant::now());
            assert!(
                faults[0].rotate_if_due(&topology, &mut random) && !faults[0].rotate_if_due(&topology, &mut random)
            );
            let is_open =
                |from, to| !compute_conditions(&topology, create_peer_role(from, to), &faults, 0.0).is_blocked;
            let sides = (0..5).map(|from| Vec::from_iter((0..5).filter(|&to| is_open(from, to))));
            quorums.insert(sides.max_by_key(Vec::len).unwrap());
        }
        assert!(quorums.len() == 10 && quorums.iter().all(|quorum| quorum.len() == 3), "quorums={quorums:?}");
    }

    #[test]
    fn loss_applies_once_to_each_link_between_regions() {
        let faults = [json!({"kind": "packet_loss", "targets": ["us-east", "eu-central"], "loss_percent": 1})];
        for role in [create_peer_role(0, 2), create_peer_role(4, 3), create_request_role(0, 4), create_reply_role(0, 2)]
        {
            assert_eq!(compute_for(&faults, role).loss_probability, 0.01, "role={role:?}");
        }
        for role in [create_peer_role(0, 1), create_request_role(0, 0), create_ledger_role(0, LedgerTraffic::Feed)] {
            assert_eq!(compute_for(&faults, role).loss_probability, 0.0, "role={role:?}");
        }
    }

    #[test]
    fn overlapping_faults_combine() {
        let faults = [
            json!({"kind": "delay", "targets": ["us-east-1"], "delay_ms": 5, "jitter_ms": 1}),
            json!({"kind": "delay", "targets": ["eu-central"], "delay_ms": 2}),
            json!({"kind": "bandwidth", "targets": ["us-east-1"], "mbit_s": 10}),
            json!({"kind": "bandwidth", "targets": ["us-east"], "mbit_s": 50}),
            json!({"kind": "feed_lag", "targets": ["us-east"], "delay_ms": 600}),
            json!({"kind": "corrupt_input", "targets": ["us-east-2"]}),
            json!({"kind": "ledger_delay", "delay_ms": 30}),
            json!({"kind": "ledger_loss", "receipt_loss_percent": 50}),
        ];
        let clean = Conditions::default();
        let delayed = Conditions { extra_delay_us: 7000, jitter_us: 1000, ..clean };
        let cases = [
            (create_peer_role(0, 2), Conditions { sender_bits_per_s: Some(10e6), ..delayed }),
            (create_peer_role(2, 0), delayed),
            (create_peer_role(0, 1), clean),
            (create_ledger_role(0, LedgerTraffic::Feed), Conditions { extra_delay_us: 600_000, ..clean }),
            (
                create_ledger_role(1, LedgerTraffic::Feed),
                Conditions { extra_delay_us: 608_000, corrupts_prices: true, ..clean },
            ),
            (create_ledger_role(4, LedgerTraffic::Submissions), Conditions { extra_delay_us: 30_000, ..clean }),
            (create_ledger_role(4, LedgerTraffic::Receipts), Conditions { loss_probability: 0.5, ..clean }),
            (create_ledger_role(4, LedgerTraffic::Pongs), clean),
        ];
        for (role, expected) in cases {
            assert_eq!(compute_for(&faults, role), expected, "role={role:?}");
        }
    }
}
