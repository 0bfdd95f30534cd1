//! `quorate upgrade`: ends the period in which an upgrade can be rolled back.

use std::process::ExitCode;

use anyhow::{Context, ensure};
use quorate_config::{ClusterDirectory, ClusterVersion};

use super::cluster_arguments::ClusterArguments;
use super::cluster_snapshot::ClusterSnapshot;
use super::distribution::{Distribution, Timeout};
use super::output::print_line;

/// Every executor gets the document well before the first pin whose transaction bytes change.
const BYTES_DELAY_MS: u64 = 60_000;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    timeout: Timeout,
    #[command(subcommand)]
    operation: Operation,
}

#[derive(clap::Subcommand)]
enum Operation {
    /// Make the executors write this release's formats, which the previous release cannot read. Every executor must run
    /// this release. Exits as `apply` does.
    Finalize,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(
    Arguments { cluster, timeout, operation: Operation::Finalize }: Arguments,
) -> anyhow::Result<ExitCode> {
    let mut cluster = cluster.open_directory()?;
    let mut distribution = Distribution::new(&cluster)?;
    let snapshot = ClusterSnapshot::collect(&cluster, &mut distribution, |_| true).await?;
    ensure!(
        snapshot.list_foreign_documents(cluster.get_document()).is_empty(),
        "nothing was finalized, because an executor holds a document of another copy of the cluster directory; run \
         `quorate apply` first"
    );
    let (present, newest) = (cluster.get_document().cluster_version, ClusterVersion::NEWEST);
    if present == newest {
        print_line(format_args!("The directory has cluster_version {}, which is this release's.", newest.0))?;
    } else {
        let newest_slot = check_executors(&cluster, &distribution).await.context("nothing was finalized")?;
        let first_slot = newest_slot + BYTES_DELAY_MS.div_ceil(cluster.get_configs()[0].settings.slot_ms);
        cluster.set_cluster_version(newest, first_slot)?;
        print_line(format_args!(
            "cluster_version: {} -> {}, for transactions from slot {first_slot}",
            present.0, newest.0
        ))?;
    }
    distribution.distribute_document(cluster.get_document(), &timeout).await
}

/// Fails unless every executor has the directory's document and this release. Returns the newest slot.
async fn check_executors(cluster: &ClusterDirectory, distribution: &Distribution) -> anyhow::Result<u64> {
    let mut newest_slot = 0;
    let document = cluster.get_document();
    let targets =
        document.iter_members().map(|member| distribution.find_target(member).expect("each member is a target"));
    let offers = targets.map(async |target| (&target.name, target.offer_document(document).await));
    for (name, receipt) in futures::future::join_all(offers).await {
        let receipt = receipt.with_context(|| format!("every executor must answer, but {name} does not"))?;
        ensure!(receipt.other_document.is_none(), "{name} has another document; run `quorate apply` first");
        let (actual, expected) = (receipt.max_cluster_version, ClusterVersion::NEWEST.0);
        ensure!(actual >= expected, "{name} runs a binary of cluster_version {actual}; expected {expected}");
        newest_slot = newest_slot.max(receipt.newest_slot);
    }
    Ok(newest_slot)
}
