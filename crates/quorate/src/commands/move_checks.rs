//! Keeps `quorate apply` from moving so many executors that no quorum serves until their restarts.

use std::time::Instant;

use anyhow::{bail, ensure};
use futures::future::join_all;
use quorate_config::{ClusterDocument, Member, PendingChanges};

use super::distribution::{Distribution, POLLING_INTERVAL};

const ADVICE: &str = "To undo a wrong move or to renumber a stopped cluster, pass --allow-outage";

/// Fails unless each group in which `pending` moves an executor keeps a quorum that serves. Waits for that until `deadline`.
/// The executors hold one of `present_documents`, or an ancestor.
pub async fn check_moves(
    distribution: &Distribution,
    pending: &PendingChanges,
    present_documents: &[&ClusterDocument],
    deadline: Instant,
) -> anyhow::Result<()> {
    let present_members = Vec::from_iter(present_documents.iter().flat_map(|document| document.iter_members()));
    let is_moved = |member: &Member| {
        pending.moved_executors.contains(&member.name)
            || present_members.iter().any(|present| present.name == member.name && *present != member)
    };
    for group in &pending.content.groups {
        let (moved, unmoved): (Vec<_>, Vec<_>) = group.executors.iter().partition(|member| is_moved(member));
        if moved.is_empty() {
            continue;
        }
        for Member { name, peer_address, .. } in &moved {
            let mut others = present_members.iter().filter(|present| present.name != *name);
            if let Some(other) = others.find(|other| other.peer_address == *peer_address) {
                bail!(
                    "nothing was applied, because cluster.toml gives {name} the address {peer_address} of {}. The order of \
                     a region's machines determines their names, so restore it. {ADVICE}",
                    other.name
                );
            }
        }
        let (moved_names, quorum_size) = (join_names(&moved), group.topology.get_quorum_size());
        ensure!(
            unmoved.len() >= quorum_size,
            "nothing was applied, because the change moves {moved_names}, which leaves no quorum until their restarts. \
             Move at most {} at a time. {ADVICE}",
            group.executors.len() - quorum_size
        );
        loop {
            let results = join_all(unmoved.iter().map(|member| is_serving(distribution, pending, member))).await;
            let absent =
                unmoved.iter().zip(results).filter_map(|(member, is_serving)| (!is_serving).then_some(*member));
            let absent = Vec::from_iter(absent);
            if unmoved.len() - absent.len() >= quorum_size {
                break;
            }
            ensure!(
                Instant::now() < deadline,
                "nothing was applied, because a move of {moved_names} needs {quorum_size} other members that serve, and \
                 these are unreachable, not ready or not yet restarted after a move: {}. See `quorate status`. {ADVICE}",
                join_names(&absent)
            );
            tokio::time::sleep(POLLING_INTERVAL).await;
        }
    }
    Ok(())
}

/// Returns whether `member` is ready, has the whole history, and runs at its addresses in `pending`.
async fn is_serving(distribution: &Distribution, pending: &PendingChanges, member: &Member) -> bool {
    let Some(target) = distribution.find_target(member) else { return false };
    let Ok(receipt) = target.query_document().await else { return false };
    let has_addresses = receipt.listen.is_none_or(|listen| Some(listen) == pending.find_listen_addresses(&member.name));
    receipt.is_intact_member && has_addresses && target.is_ready().await
}

fn join_names(members: &[&Member]) -> String {
    Vec::from_iter(members.iter().map(|member| member.name.as_str())).join(", ")
}
