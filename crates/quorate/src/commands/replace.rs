//! `quorate replace`: moves an executor to another machine.

use std::net::IpAddr;
use std::process::ExitCode;

use quorate_config::{Host, Machine};

use super::cluster_arguments::ClusterArguments;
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
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { cluster, executor, address, listen_address, api_host, solana_rpc_url, solana_geyser_url } =
        arguments;
    let machine = Machine {
        listen_address,
        api_host,
        solana_rpc_url,
        solana_geyser_url,
        ..Machine::from_address(address.clone())
    };
    cluster.open_directory()?.replace_machine(&executor, &machine)?;
    print_line(format_args!("{executor} has new keys and the address {address}."))?;
    print_line("1. Stop the old machine's executor for good.")?;
    print_line("2. Run `quorate apply`, after which the other executors accept only the new machine.")?;
    print_line(format_args!(
        "3. Copy executors/{executor} to {address} and start it. With an empty data_dir it copies from its peers."
    ))?;
    print_line("4. Give each bot its updated clients/NAME/client.toml and ca.pem, and restart it.")?;
    Ok(ExitCode::SUCCESS)
}
