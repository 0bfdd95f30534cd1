//! `quorate replace`: moves an executor to another machine.

use std::net::IpAddr;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::ensure;
use futures::future::join_all;
use quorate_config::{ClusterDirectory, Host, Machine};

use super::cluster_arguments::ClusterArguments;
use super::cluster_snapshot::ClusterSnapshot;
use super::distribution::{Distribution, INCOMPLETE_EXIT_CODE, POLLING_INTERVAL, Timeout};
use super::document_target::DocumentTarget;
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
    /// The new machine's second Solana node. Without it, a move removes one that no other executor uses.
    #[arg(long, value_name = "URL")]
    solana_fallback_rpc_url: Option<String>,
    /// The new machine's Yellowstone gRPC server. Required if no other executor uses the old machine's.
    #[arg(long, value_name = "URL")]
    solana_geyser_url: Option<String>,
    /// Also waits until the new machine is a member with the whole history.
    #[arg(long, conflicts_with = "offline")]
    wait: bool,
    /// Only signs the change and writes the files, however few other executors are up. `quorate apply` completes it.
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
        solana_fallback_rpc_url: arguments.solana_fallback_rpc_url,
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
        let deadline = timeout.compute_deadline();
        let snapshot = check_other_members(&cluster, &mut distribution, name, arguments.offline, deadline).await?;
        snapshot.share_keys(&mut cluster)?;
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
    // The new machine gets the document in its files, and no token goes to its address, where the old one may still run.
    let exit_code = distribution.distribute_document(cluster.get_document(), timeout).await?;
    if exit_code != ExitCode::SUCCESS {
        return Ok(exit_code);
    }
    if arguments.wait {
        let target =
            DocumentTarget::new(&cluster, cluster.get_configs()[cluster.find_executor(name)?].get_own_member())?;
        // A copy can take hours, for which no revocation must wait.
        drop(cluster);
        let deadline = timeout.compute_deadline();
        while !target.query_document().await.is_ok_and(|receipt| receipt.is_intact_member) {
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

/// Fails if the other executors hold a document or a key that the directory lacks. The old machine may be compromised, so it
/// has no say. Its disk is given up, so a quorum of the group's other members must be intact and serve, unless
/// `is_offline`. Waits for that until `deadline`.
async fn check_other_members(
    cluster: &ClusterDirectory,
    distribution: &mut Distribution,
    name: &str,
    is_offline: bool,
    deadline: Instant,
) -> anyhow::Result<ClusterSnapshot> {
    let topology = &cluster.get_configs()[cluster.find_executor(name)?].topology;
    let (names, quorum_size) = (topology.get_executor_names(), topology.get_quorum_size());
    loop {
        let snapshot = ClusterSnapshot::collect(cluster, distribution, |target| target.name != name).await?;
        ensure!(
            snapshot.list_foreign_documents(cluster.get_document()).is_empty(),
            "nothing was signed, because an executor holds a document of another copy of the cluster directory; run `quorate apply`"
        );
        snapshot.check_keys(cluster)?;
        let serving_names = list_serving_members(cluster, &snapshot, names).await;
        let lacking_names =
            names.iter().map(String::as_str).filter(|other| *other != name && !serving_names.contains(other));
        let mut lacking_names = Vec::from_iter(lacking_names);
        if is_offline || names.len() - 1 - lacking_names.len() >= quorum_size {
            return Ok(snapshot);
        }
        lacking_names.sort_unstable();
        ensure!(
            Instant::now() < deadline,
            "nothing was signed, because a replacement needs {quorum_size} other members with the whole history, and these \
             lack it, or are unreachable, not ready or not yet restarted after a move: {}. See `quorate status`. If the \
             old machine is lost anyway, pass --offline",
            lacking_names.join(", ")
        );
        tokio::time::sleep(POLLING_INTERVAL).await;
    }
}

/// Returns those of `names` that have the whole history, run at their present addresses and are ready. An executor that is cut
/// off from its peers still reports `is_intact_member`. If none is ready, as with a drained fee payer, readiness is not
/// required, because the replacement ends no service.
async fn list_serving_members<'a>(
    cluster: &'a ClusterDirectory,
    snapshot: &ClusterSnapshot,
    names: &[String],
) -> Vec<&'a str> {
    let configs = cluster.get_configs().iter().filter(|config| names.contains(&config.name));
    let calls = configs.filter_map(|config| {
        let reply = snapshot.find_reply(config.get_own_member())?;
        let is_intact =
            reply.receipt.is_intact_member && reply.receipt.listen.is_none_or(|listen| listen == config.listen);
        Some(async move { (config.name.as_str(), is_intact, reply.target.is_ready().await) })
    });
    let states = join_all(calls).await;
    let is_any_ready = states.iter().any(|&(_, _, is_ready)| is_ready);
    states
        .into_iter()
        .filter_map(|(name, is_intact, is_ready)| (is_intact && (is_ready || !is_any_ready)).then_some(name))
        .collect()
}
