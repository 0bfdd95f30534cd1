//! `quorate apply`: puts the cluster directory's `cluster.toml` in force.

use std::process::ExitCode;

use anyhow::ensure;
use quorate_config::{ClusterDirectory, ClusterDocument, Member, PendingChanges, SignedDocument};

use super::cluster_arguments::ClusterArguments;
use super::cluster_snapshot::ClusterSnapshot;
use super::distribution::{Distribution, INCOMPLETE_EXIT_CODE, Timeout};
use super::move_checks::check_moves;
use super::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Permits changes that remove or raise a limit, or add a token or a scope.
    #[arg(long)]
    allow_increase: bool,
    /// Permits replacing a document that another copy of the cluster directory has signed.
    #[arg(long)]
    supersede: bool,
    /// Permits moving executors although no quorum of the others serves, or to another executor's address.
    #[arg(long)]
    allow_outage: bool,
    #[command(flatten)]
    timeout: Timeout,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut cluster = arguments.cluster.open_directory()?;
    let mut pending = cluster.read_pending_changes()?;
    pending.changes.iter().try_for_each(print_line)?;
    check_increases(&pending.increases, arguments.allow_increase)?;

    let (mut distribution, deadline) = (Distribution::new(&cluster)?, arguments.timeout.compute_deadline());
    distribution.add_members(&cluster, &list_fetched_machines(&cluster, &pending))?;
    let snapshot =
        ClusterSnapshot::collect_from_quorums(&cluster, &mut distribution, &pending, arguments.supersede, deadline)
            .await?;
    let foreign_documents = snapshot.list_foreign_documents(cluster.get_document());
    let mut new_machines = Vec::new();
    for foreign in &foreign_documents {
        new_machines.extend(cluster.adopt_irreversible_changes(&mut pending, foreign)?);
    }
    for foreign in &foreign_documents {
        print_line(format_args!("Against document {}, which this directory has not signed:", foreign.get_id()))?;
        foreign.list_changes(&pending.content).iter().try_for_each(|change| print_line(format_args!("  {change}")))?;
        check_superseding(foreign, arguments.supersede)?;
        check_increases(&foreign.list_increases(&pending.content), arguments.allow_increase)?;
    }
    new_machines.iter().try_for_each(|member| check_new_machine(&cluster, &snapshot, &pending, member))?;
    snapshot.check_keys(&cluster)?;
    if !arguments.allow_outage {
        let own_document = foreign_documents.is_empty().then(|| &**cluster.get_document());
        let documents: Vec<&ClusterDocument> = foreign_documents.iter().chain(own_document).map(|own| &**own).collect();
        check_moves(&distribution, &pending, &documents, deadline).await?;
    }
    if foreign_documents.is_empty() {
        print_signed_changes(&cluster, &snapshot, &pending)?;
    }

    for member in cluster.get_document().iter_members().filter(|member| snapshot.find_reply(member).is_some()) {
        cluster.remove_previous_endpoints(&member.name)?;
    }
    let moved_executors = std::mem::take(&mut pending.moved_executors);
    cluster.save_changes(pending, &foreign_documents)?;
    for name in moved_executors {
        print_line(format_args!("Copy executors/{name} to its machine and restart it."))?;
    }
    distribution.add_members(&cluster, cluster.get_document().iter_members())?;
    let exit_code = distribution.distribute_document(cluster.get_document(), &arguments.timeout).await?;
    if arguments.supersede
        && let Err(error) = snapshot.share_keys(&mut cluster)
    {
        print_line(format_args!("NOT COMPLETE: an absent executor's directory has outdated keys: {error:#}"))?;
        return Ok(INCOMPLETE_EXIT_CODE.into());
    }
    Ok(exit_code)
}

fn check_increases(keys: &[String], is_allowed: bool) -> anyhow::Result<()> {
    ensure!(
        keys.is_empty() || is_allowed,
        "nothing was applied, because cluster.toml removes or raises {}; if the file is complete, pass --allow-increase",
        keys.join(", ")
    );
    Ok(())
}

/// Prints the changes that other commands, such as `quorate token`, have signed and that no executor holds yet.
fn print_signed_changes(
    cluster: &ClusterDirectory,
    snapshot: &ClusterSnapshot,
    pending: &PendingChanges,
) -> anyhow::Result<()> {
    let changes = snapshot.find_newest_document().map(|document| document.list_changes(cluster.get_document()));
    let changes = changes.unwrap_or_default();
    if changes.is_empty() && pending.changes.is_empty() {
        print_line("cluster.toml has no changes.")?;
    }
    changes.iter().try_for_each(print_line)
}

/// Returns the machines whose keys are in executors/NAME although this directory's document lacks them, at their addresses
/// in cluster.toml. If another copy of the directory has replaced every machine, only those answer.
fn list_fetched_machines(cluster: &ClusterDirectory, pending: &PendingChanges) -> Vec<Member> {
    let create_member = |member: &Member| {
        let peer_public_key = cluster.read_peer_public_key(&member.name).ok()?;
        (peer_public_key != member.peer_public_key).then(|| Member { peer_public_key, ..member.clone() })
    };
    pending.content.iter_members().filter_map(create_member).collect()
}

/// Fails unless this directory has the address and the files of `member`, which another copy has installed. The files of a
/// machine that does not answer may be lost, and `quorate replace` renews them.
fn check_new_machine(
    cluster: &ClusterDirectory,
    snapshot: &ClusterSnapshot,
    pending: &PendingChanges,
    member: &Member,
) -> anyhow::Result<()> {
    let Member { name, peer_address, api_url, .. } = member;
    let has_files = cluster.read_peer_public_key(name).is_ok_and(|key| key == member.peer_public_key);
    ensure!(
        snapshot.find_reply(member).is_none() || has_files && pending.content.iter_members().any(|own| own == member),
        "nothing was applied, because another copy of the cluster directory has replaced {name}. Fetch the new machine's \
         files into executors/{name}, and enter its addresses {peer_address} and {api_url} in cluster.toml. If \
         those files are lost, stop that executor, repeat the command, and run `quorate replace {name}`"
    );
    Ok(())
}

fn check_superseding(foreign: &SignedDocument, is_allowed: bool) -> anyhow::Result<()> {
    let id = foreign.get_id();
    ensure!(
        is_allowed,
        "nothing was applied, because an executor holds document {id}, which another copy of the cluster directory has \
         signed. Use that copy, or pass --supersede to make the changes above, which can restore revoked tokens"
    );
    Ok(())
}
