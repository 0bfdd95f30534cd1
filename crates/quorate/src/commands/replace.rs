//! `quorate replace`: moves an executor to another machine.

use std::net::IpAddr;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{bail, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use quorate_config::{ClusterDirectory, Host, Machine};

use super::cluster_arguments::ClusterArguments;
use super::distribution::{Distribution, INCOMPLETE_EXIT_CODE, POLLING_INTERVAL, Timeout};
use super::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The executor's name.
    executor: String,
    /// The new machine's IP address or DNS name. The old address renews only the keys.
    #[arg(long)]
    address: Host,
    /// The new machine's region, which cluster.toml must have. The executor keeps its name.
    #[arg(long)]
    region: Option<String>,
    /// The local address to bind, if the address is translated on the way.
    #[arg(long)]
    listen_address: Option<IpAddr>,
    /// A DNS name that bots use instead of the address.
    #[arg(long)]
    api_host: Option<String>,
    /// The new machine's Solana node. Required if no other executor uses the old machine's.
    #[arg(long, value_name = "URL")]
    solana_rpc_url: Option<String>,
    /// The new machine's Yellowstone gRPC server. Required if no other executor uses the old machine's.
    #[arg(long, value_name = "URL")]
    solana_geyser_url: Option<String>,
    /// Also waits until the new machine is a member with the whole history.
    #[arg(long, conflicts_with = "offline")]
    wait: bool,
    /// Only signs the change and writes the files, whatever the state of the other executors. `quorate apply` completes it.
    #[arg(long)]
    offline: bool,
    #[command(flatten)]
    timeout: Timeout,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (name, address, timeout) = (&arguments.executor, &arguments.address, &arguments.timeout);
    let machine = Machine {
        region: arguments.region,
        listen_address: arguments.listen_address,
        api_host: arguments.api_host,
        solana_rpc_url: arguments.solana_rpc_url,
        solana_geyser_url: arguments.solana_geyser_url,
        ..Machine::from_address(address.clone())
    };
    let mut cluster = arguments.cluster.open_directory()?;
    // It includes the old machine, which exits when it gets the document.
    let mut distribution = Distribution::new(&cluster)?;
    if cluster.is_replacing(name, &machine)? {
        print_line(format_args!("Resuming the replacement of {name}, whose new keys stay."))?;
    } else {
        cluster.check_replacement(name, &machine)?;
        if !arguments.offline {
            check_other_members(&cluster, &distribution, name, timeout.compute_deadline()).await?;
        }
        cluster.replace_machine(name, &machine)?;
        print_line(format_args!("{name} has new keys and the address {address}."))?;
    }
    print_line(format_args!(
        "Copy executors/{name} to {address} and start it. With an empty data_dir it copies from its peers."
    ))?;
    if arguments.offline {
        cluster.end_replacement(name)?;
        print_line("Run `quorate apply`, after which the other executors accept only the new machine.")?;
        return Ok(ExitCode::SUCCESS);
    }
    distribution.add_members(&cluster)?;
    let exit_code = distribution.distribute_document(cluster.get_document(), timeout).await?;
    if exit_code != ExitCode::SUCCESS {
        return Ok(exit_code);
    }
    if arguments.wait {
        let (distribution, document) = (Distribution::new(&cluster)?, cluster.get_document().clone());
        // A copy can take hours, for which no revocation must wait.
        drop(cluster);
        let deadline = timeout.compute_deadline();
        while !distribution.is_intact_member(name, &document).await {
            if Instant::now() >= deadline {
                print_line(format_args!(
                    "NOT COMPLETE: {name} is not yet a member with the whole history. Repeat the command."
                ))?;
                return Ok(INCOMPLETE_EXIT_CODE.into());
            }
            tokio::time::sleep(POLLING_INTERVAL).await;
        }
        print_line(format_args!("{name} is a member with the whole history."))?;
        cluster = arguments.cluster.open_directory()?;
    }
    cluster.end_replacement(name)?;
    Ok(ExitCode::SUCCESS)
}

/// The old disk is given up, so a quorum of the group's other disks must be intact. Waits for that until `deadline`.
async fn check_other_members(
    cluster: &ClusterDirectory,
    distribution: &Distribution,
    name: &str,
    deadline: Instant,
) -> anyhow::Result<()> {
    let (document, topology) = (cluster.get_document(), &cluster.get_configs()[cluster.find_executor(name)?].topology);
    let (others, quorum_size) =
        (topology.get_executor_names().iter().filter(|other| *other != name), topology.get_quorum_size());
    loop {
        let mut calls = FuturesUnordered::from_iter(
            others.clone().map(async |other| (other.as_str(), distribution.is_intact_member(other, document).await)),
        );
        let (mut intact_count, mut lacking_names) = (0, Vec::new());
        while intact_count < quorum_size
            && let Some((other, is_intact)) = calls.next().await
        {
            intact_count += usize::from(is_intact);
            lacking_names.extend((!is_intact).then_some(other));
        }
        if intact_count >= quorum_size {
            break;
        }
        if Instant::now() >= deadline {
            lacking_names.sort_unstable();
            bail!(
                "nothing was signed, because a replacement needs {quorum_size} other members with the whole history, and these \
                 are unreachable or lack it: {}. See `quorate status`. If the old machine is lost anyway, pass --offline",
                lacking_names.join(", ")
            );
        }
        tokio::time::sleep(POLLING_INTERVAL).await;
    }
    ensure!(
        distribution.list_foreign_documents(document).await.is_empty(),
        "nothing was signed, because an executor holds a document of another copy of the cluster directory; run `quorate apply`"
    );
    Ok(())
}
