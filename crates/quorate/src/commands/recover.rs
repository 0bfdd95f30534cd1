//! `quorate recover --force`: starts the reachable executors although none is known to have every refusal.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{bail, ensure};
use clap::Args;
use quorate_api::proto::ExecutorStatus;
use quorate_client::ExecutorClient;
use quorate_types::GroupId;

use super::client_arguments::ClientArguments;
use super::stop::{create_command, create_request};
use crate::reports::call_all;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// Accepts that an id which only the unreachable executors know as refused can land if a bot sends it again, and that
    /// the caps forget what only those have counted in the present period.
    #[arg(long, required = true)]
    force: bool,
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

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { client, timeout_s, group, .. }: Arguments) -> anyhow::Result<ExitCode> {
    let mut groups = client.discover_groups().await?.groups;
    let names = Vec::from_iter(groups.iter().map(|group| group.name));
    groups.retain(|own| group.is_none_or(|name| name == own.name));
    ensure!(groups.len() == 1, "--group: expected one of {names:?}");
    let mut command = create_command(&client, groups, create_request(true)).0.remove(0);
    let statuses = list_statuses(&command.executors).await;
    if let Some(member) = statuses.iter().find(|status| is_synced_member(status)) {
        bail!("{} is an active member with every refusal, so the others start without an override", member.name);
    }
    let reachable_count = statuses.len();
    let has_quorum = statuses.first().is_some_and(|status| reachable_count >= status.quorum_size as usize);
    ensure!(
        has_quorum,
        "only {reachable_count} executors answer; start a quorum, on empty data directories if need be"
    );
    command.request.forces_recovery = true;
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
