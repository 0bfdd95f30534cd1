//! `quorate apply`: puts the cluster directory's `cluster.toml` in force.

use std::process::ExitCode;

use anyhow::{bail, ensure};
use quorate_config::{ClusterDirectory, SignedDocument};

use super::cluster_arguments::ClusterArguments;
use super::distribution::{Distribution, Timeout};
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
    #[command(flatten)]
    timeout: Timeout,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut cluster = arguments.cluster.open_directory()?;
    let mut pending = cluster.read_pending_changes()?;
    pending.changes.iter().try_for_each(print_line)?;
    check_increases(&pending.increases, arguments.allow_increase)?;

    // An executor whose address changes may still run at the old one.
    let mut distribution = Distribution::new(&cluster)?;
    let foreign_documents = distribution.list_foreign_documents(cluster.get_document()).await;
    for foreign in &foreign_documents {
        print_line(format_args!("Against document {}, which this directory has not signed:", foreign.get_id()))?;
        foreign.list_changes(&pending.content).iter().try_for_each(|change| print_line(format_args!("  {change}")))?;
        check_superseding(&cluster, foreign, arguments.supersede)?;
        check_increases(&foreign.list_increases(&pending.content), arguments.allow_increase)?;
    }
    if pending.changes.is_empty() && foreign_documents.is_empty() {
        print_line("cluster.toml has no changes.")?;
    }
    let moved_executors = std::mem::take(&mut pending.moved_executors);
    cluster.save_changes(pending, &foreign_documents)?;
    for name in moved_executors {
        print_line(format_args!("Copy executors/{name} to its machine and restart it."))?;
    }
    distribution.add_members(&cluster)?;
    let exit_code = distribution.distribute_document(cluster.get_document(), &arguments.timeout).await?;
    if exit_code == ExitCode::SUCCESS {
        cluster.get_configs().iter().try_for_each(|config| cluster.end_replacement(&config.name))?;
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

fn check_superseding(cluster: &ClusterDirectory, foreign: &SignedDocument, is_allowed: bool) -> anyhow::Result<()> {
    let (id, own_version) = (foreign.get_id(), cluster.get_document().cluster_version);
    if foreign.cluster_version > own_version {
        bail!("nothing was applied, because document {id} has finalized an upgrade; use the directory that signed it");
    }
    ensure!(
        is_allowed,
        "nothing was applied, because an executor holds document {id}, which another copy of the cluster directory has \
         signed. Use that copy, or pass --supersede to make the changes above, which can restore revoked tokens and machines"
    );
    Ok(())
}
