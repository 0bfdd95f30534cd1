//! `quorate migrate`: converts the cluster directory of an earlier release.

use std::process::ExitCode;

use anyhow::ensure;
use quorate_config::ClusterDirectory;
use quorate_migration::{MigratedDirectory, migrate_directory, restore_directory};

use super::cluster_arguments::ClusterArguments;
use super::cluster_snapshot::ClusterSnapshot;
use super::distribution::Distribution;
use super::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Puts the earlier release's files back. Fails if an executor runs with migrated data, which that release cannot read.
    #[arg(long)]
    undo: bool,
}

pub fn run(Arguments { cluster, undo }: Arguments) -> anyhow::Result<ExitCode> {
    let root = cluster.get_root();
    if undo {
        restore_directory(root, check_no_executor_runs)?;
        print_line(format_args!("{} has the files of the earlier release.", root.display()))?;
        return Ok(ExitCode::SUCCESS);
    }
    let MigratedDirectory { configs, previous_directory, notes } = migrate_directory(root)?;
    notes.iter().try_for_each(print_line)?;
    print_line(format_args!("{} has the files of this release. Its cluster.toml has the limits.", root.display()))?;
    let Some(previous_directory) = previous_directory else { return Ok(ExitCode::SUCCESS) };
    print_line(format_args!(
        "1. On Solana, fund the record payer {} with 0.1 SOL.\n\
         2. Stop every executor, copy executors/NAME to its machine, and start all of them with this release.\n\
         3. Give each bot and Prometheus its new clients/NAME/ca.pem.\n\
         4. Once the cluster serves, delete {}, which has the old files and keys.\n\
         `quorate dev` does steps 1 to 3 by itself.",
        configs[0].record_payer.address,
        previous_directory.display(),
    ))?;
    Ok(ExitCode::SUCCESS)
}

/// An executor opens its API only once its data is migrated.
#[tokio::main(flavor = "current_thread")]
async fn check_no_executor_runs(cluster: &ClusterDirectory) -> anyhow::Result<()> {
    let snapshot = ClusterSnapshot::collect(cluster, &mut Distribution::new(cluster)?, |_| true).await?;
    let names = Vec::from_iter(snapshot.replies.iter().map(|reply| reply.target.name.as_str()));
    ensure!(
        names.is_empty(),
        "nothing was undone, because the earlier release cannot read the migrated data of {}. Start the other executors \
         with this release",
        names.join(", ")
    );
    Ok(())
}
