//! `quorate ledger-relay`: runs a feed port of the simulated ledger on another machine.

use std::net::SocketAddr;
use std::process::ExitCode;

use quorate_simulated_ledger::FeedRelay;

#[derive(clap::Args)]
pub struct Arguments {
    /// The TCP address at which executors subscribe.
    #[arg(long)]
    feed_address: SocketAddr,
    /// The ledger's --feed-address.
    #[arg(long)]
    ledger_address: SocketAddr,
}

/// It keeps no state, so any signal may end it.
pub fn run(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    FeedRelay::bind(arguments.feed_address, arguments.ledger_address)?.run()
}
