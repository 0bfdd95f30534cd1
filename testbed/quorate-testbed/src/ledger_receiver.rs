//! `quorate ledger-receiver`: runs a submission port of the simulated ledger on another machine.

use std::net::SocketAddr;
use std::num::NonZeroU8;
use std::process::ExitCode;
use std::sync::atomic::AtomicBool;

use quorate_simulated_ledger::{RemoteReceiver, settings};

#[derive(clap::Args)]
pub struct Arguments {
    /// The UDP address to which executors send.
    #[arg(long)]
    submission_address: SocketAddr,
    /// The ledger's --submission-address. The ledger needs this machine's address as a --receiver-ip.
    #[arg(long)]
    ledger_address: SocketAddr,
    /// The largest IP packet to the ledger. The path must carry it unfragmented.
    #[arg(long, default_value_t = 1400)]
    mtu_bytes: u16,
    /// The number of signature verification threads [default: half of the cores; at most 12]
    #[arg(long)]
    verifier_count: Option<NonZeroU8>,
    /// With `false`, any signature is accepted, and only `quorate check` finds a wrong one.
    #[arg(long, default_value_t = true, action = clap::ArgAction::Set)]
    verify_signatures: bool,
}

/// It keeps no state, so any signal may end it.
pub fn run(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let verifier_count =
        arguments.verifier_count.map_or_else(settings::get_default_verifier_count, |count| count.get().into());
    RemoteReceiver::bind(arguments.submission_address, arguments.ledger_address, arguments.mtu_bytes)?.run(
        verifier_count,
        arguments.verify_signatures,
        &AtomicBool::new(false),
    )?;
    Ok(ExitCode::SUCCESS)
}
