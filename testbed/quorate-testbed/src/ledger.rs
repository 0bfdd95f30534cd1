//! `quorate ledger`: runs the simulated ledger.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use quorate_simulated_ledger::{ChainOptions, Ledger, LedgerSettings, settings};

#[derive(clap::Args)]
pub struct Arguments {
    /// The ledger's data. It is created if it is missing, and resumed otherwise.
    #[arg(long)]
    data_dir: PathBuf,
    /// The UDP address for submissions, receipts and pings.
    #[arg(long, default_value = "127.0.0.1:8897")]
    submission_address: SocketAddr,
    /// The TCP address for the state and block subscriptions.
    #[arg(long, default_value = "127.0.0.1:8898")]
    feed_address: SocketAddr,
    /// The HTTP address for JSON-RPC.
    #[arg(long, default_value = "127.0.0.1:8899")]
    rpc_address: SocketAddr,
    /// The seed of prices, positions, fees and blockhashes. Fixed at creation [default: 1]
    #[arg(long)]
    seed: Option<u64>,
    /// The number of positions, and of portfolios. Fixed at creation [default: 100000]
    #[arg(long)]
    account_count: Option<u32>,
    /// The greatest age, in slots, of a transaction's blockhash. Fixed at creation [default: 150]
    #[arg(long)]
    max_blockhash_age: Option<u16>,
    /// The length of a slot.
    #[arg(long, default_value_t = settings::DEFAULT_SLOT_MS)]
    slot_ms: u64,
    /// The disk space for the newest transaction bodies. 0 keeps none.
    #[arg(long, default_value_t = settings::DEFAULT_BODY_LIMIT_BYTES, overrides_with = "body_limit_bytes")]
    body_limit_bytes: u64,
    /// The least time between two syncs. More delays receipts and loads the disk less.
    #[arg(long, default_value_t = settings::DEFAULT_SYNC_INTERVAL_US)]
    sync_interval_us: u64,
    /// The number of signature verification threads [default: one per CPU of --cpus, or half of the cores; at most 12]
    #[arg(long, overrides_with = "verifier_count")]
    verifier_count: Option<usize>,
    /// With `false`, any signature is accepted, and only `quorate check` finds a wrong one.
    #[arg(long, default_value_t = true, action = clap::ArgAction::Set, overrides_with = "verify_signatures")]
    verify_signatures: bool,
    /// The address of a `quorate ledger-receiver`, whose checks the ledger then believes. It may be repeated.
    #[arg(long = "receiver-ip", value_name = "IP")]
    receiver_ips: Vec<IpAddr>,
    #[command(flatten, next_help_heading = "Behavior of a real chain, fixed at creation")]
    chain: ChainOptions,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let settings = LedgerSettings {
        data_directory: arguments.data_dir,
        submission_address: arguments.submission_address,
        feed_address: arguments.feed_address,
        rpc_address: arguments.rpc_address,
        seed: arguments.seed,
        chain: arguments.chain,
        account_count: arguments.account_count,
        max_blockhash_age: arguments.max_blockhash_age,
        slot_duration: Duration::from_millis(arguments.slot_ms),
        body_limit_bytes: arguments.body_limit_bytes,
        sync_interval: Duration::from_micros(arguments.sync_interval_us),
        verifier_count: arguments.verifier_count.unwrap_or_else(settings::get_default_verifier_count),
        verifies_signatures: arguments.verify_signatures,
        receiver_ips: arguments.receiver_ips,
    };
    Ledger::start(&settings)?.run_until_signal()?;
    Ok(ExitCode::SUCCESS)
}
