//! `quorate recover --force`: starts the reachable executors although none is known to have every refusal.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use clap::Args;
use futures::future::join_all;
use quorate_api::proto::ExecutorStatus;
use quorate_client::ExecutorClient;
use quorate_config::ClusterDirectory;
use quorate_types::GroupId;

use super::client_arguments::ClientArguments;
use super::cluster_snapshot::ClusterSnapshot;
use super::distribution::{Distribution, POLLING_INTERVAL};
use super::stop::{create_command, create_request};
use crate::reports::call_all;

const DOCUMENT_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// Accepts that an id which only the unreachable executors know as refused can land if a bot sends it again, and that
    /// the caps forget what only those have counted in the present period.
    #[arg(long, required = true)]
    force: bool,
    /// The directory that `quorate init` created. Its document replaces the older ones of restored backups.
    #[arg(long, value_name = "DIR", env = "QUORATE_CLUSTER_DIR", default_value = ".")]
    cluster_dir: PathBuf,
    /// Recovers although the cluster directory is lost or outdated. The tokens and limits that a backup has can then return.
    #[arg(long)]
    without_cluster_dir: bool,
    /// The group to recover, if the cluster has several. The others keep serving.
    #[arg(long, value_name = "NAME")]
    group: Option<GroupId>,
    /// How long to wait for the epoch record and the blocks.
    #[arg(long, default_value_t = 120)]
    timeout_s: u64,
}

fn is_synced_member(status: &ExecutorStatus) -> bool {
    status.is_ready && status.synced_members.contains(&status.name)
}

async fn list_statuses(executors: &[ExecutorClient]) -> Vec<ExecutorStatus> {
    call_all(executors, async |executor| executor.get_status().await).await.0
}

/// Offers the document of the cluster directory at `root` until each executor that answers has it, or a successor. A start
/// adopts its sources' documents, so every executor that the override starts then has it.
async fn offer_document(root: &Path, deadline: Instant) -> anyhow::Result<()> {
    let cluster = ClusterDirectory::open(root).context("expected --cluster-dir DIR, or else --without-cluster-dir")?;
    let (mut distribution, document) = (Distribution::new(&cluster)?, cluster.get_document());
    loop {
        let snapshot = ClusterSnapshot::collect(&cluster, &mut distribution, |_| true).await?;
        let lacking = snapshot.replies.iter().filter(|reply| !reply.document.get_lineage().covers(document.get_id()));
        let lacking = Vec::from_iter(lacking.map(|reply| &reply.target));
        if lacking.is_empty() && !snapshot.replies.is_empty() {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "nothing was forced, because the executors lack document {} of {}: {:?}; see `quorate apply`",
            document.get_id(),
            root.display(),
            Vec::from_iter(lacking.iter().map(|target| &target.name))
        );
        join_all(lacking.iter().map(|target| target.offer_document(document))).await;
        tokio::time::sleep(POLLING_INTERVAL).await;
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { client, timeout_s, group, cluster_dir, without_cluster_dir, .. } = arguments;
    // The operator's token may be newer than the backups too.
    if !without_cluster_dir {
        let root = client.get_dev_directory().unwrap_or(&cluster_dir);
        offer_document(root, Instant::now() + Duration::from_secs(timeout_s).min(DOCUMENT_TIMEOUT)).await?;
    }
    let mut groups = client.discover_groups().await?.groups;
    let names = Vec::from_iter(groups.iter().map(|group| group.name));
    groups.retain(|own| group.is_none_or(|name| name == own.name));
    ensure!(groups.len() == 1, "--group: expected one of {names:?}");
    let mut command = create_command(&client, groups, create_request(true)).0.remove(0);
    let statuses = list_statuses(&command.executors).await;
    // A quorum of empty directories waits also beside an active member.
    let waiting_count = statuses.iter().filter(|status| status.recovery_wait().contains("`quorate recover")).count();
    let has_waiting_quorum = statuses.iter().any(|status| waiting_count >= status.quorum_size as usize);
    if let Some(member) = statuses.iter().find(|status| is_synced_member(status) && !has_waiting_quorum) {
        bail!("{} is an active member with every refusal, so the others start without an override", member.name);
    }
    let reachable_count = statuses.len();
    let has_quorum = statuses.first().is_some_and(|status| reachable_count >= status.quorum_size as usize);
    ensure!(
        has_quorum,
        "only {reachable_count} executors answer; start a quorum, on empty data directories if need be"
    );
    command.request.forces_recovery = true;
    command.request.accepts_older_document = without_cluster_dir;
    let has_recovered = async |executor: &ExecutorClient, _| {
        let has_all = |status: ExecutorStatus| is_synced_member(&status) && status.synced_members == status.members;
        executor.get_status().await.is_ok_and(has_all)
    };
    let is_recovered = command.repeat_until(Duration::from_secs(timeout_s), has_recovered).await;
    let statuses = list_statuses(&command.executors).await;
    if !is_recovered {
        let waits = statuses
            .iter()
            .filter_map(|status| Some(format!("\n  {}: {}", status.name, status.recovery_wait.as_ref()?)));
        bail!("the executors are stopped, but have not recovered after {timeout_s} s{}", String::from_iter(waits));
    }
    let members = statuses.into_iter().find(is_synced_member).map(|status| status.members).unwrap_or_default();
    let text = format!(
        "recovered and stopped: {}\nRun `quorate resume` once no bot can resend a refused id.",
        members.join(", ")
    );
    client.print_effect(&text, &serde_json::json!({ "members": members }));
    Ok(ExitCode::SUCCESS)
}
