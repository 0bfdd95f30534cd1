//! `quorate fee-payer`: adds, promotes, retires and lists fee payers.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use quorate_api::proto::ExecutorStatus;
use quorate_client::{ClientOptions, ExecutorClient};
use quorate_config::PublicKey;

use super::cluster_arguments::ClusterArguments;
use super::key_source::KeySource;
use crate::reports::ClusterStatus;

const NEXT_STEP: &str = "Copy executors/NAME to each machine; it takes effect within a second";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(subcommand)]
    operation: Operation,
}

#[derive(clap::Subcommand)]
enum Operation {
    /// Add a key that pays for the requests that name it.
    Add(KeySource),
    /// Schedule a key to become the default, on all executors at the same pinned slot.
    SetDefault {
        address: PublicKey,
        #[command(flatten)]
        slot_source: SlotSource,
        /// The time until the change. Every executor must get the new file within it.
        #[arg(long, value_name = "SECONDS", default_value_t = 3600, value_parser = clap::value_parser!(u32).range(1..))]
        delay_s: u32,
    },
    /// Remove a key that bots no longer use.
    Retire {
        address: PublicKey,
        #[command(flatten)]
        slot_source: SlotSource,
    },
    /// Print each address, and the slot from which it is the default.
    List,
}

#[derive(clap::Args)]
struct SlotSource {
    /// A client.toml with the read scope. The command asks every executor whether the step is safe now.
    #[arg(long, value_name = "FILE", env = "QUORATE_CLIENT_CONFIG")]
    config: Option<PathBuf>,
    /// The ledger's newest slot, as `quorate status` shows it. With it, no executor is asked.
    #[arg(long, value_name = "SLOT")]
    current_slot: Option<u64>,
}

impl SlotSource {
    /// Returns `--current-slot`, or else `choose_slot` of the statuses of all executors.
    #[tokio::main(flavor = "current_thread")]
    async fn find_slot(
        &self,
        choose_slot: impl FnOnce(&[ExecutorStatus]) -> anyhow::Result<u64>,
    ) -> anyhow::Result<u64> {
        if let Some(slot) = self.current_slot {
            return Ok(slot);
        }
        let path =
            self.config.as_ref().context("expected --config FILE, QUORATE_CLIENT_CONFIG or --current-slot SLOT")?;
        let status = ClusterStatus::collect(&ExecutorClient::list_from_options(&ClientOptions::load(path)?)?).await;
        if let Some(failure) = status.failures.first() {
            bail!("every executor must answer, but {} does not: {}", failure.executor, failure.message);
        }
        choose_slot(&status.executors)
    }
}

/// Fails unless each executor has one of its `configuration.keys` for which `is_expected` holds.
fn check_keys(statuses: &[ExecutorStatus], expected: &str, is_expected: impl Fn(&str) -> bool) -> anyhow::Result<()> {
    for status in statuses {
        let keys = status.configuration.as_ref().map_or(&[][..], |configuration| &configuration.keys);
        ensure!(
            keys.iter().any(|key| is_expected(key)),
            "{} lacks {expected}; copy its configuration first. It has {keys:?}",
            status.name
        );
    }
    Ok(())
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut cluster = arguments.cluster.open_directory()?;
    match arguments.operation {
        Operation::Add(source) => {
            let keypair = source.load_or_generate_keypair()?;
            cluster.add_fee_payer(&keypair)?;
            println!("Added fee payer {}\n{NEXT_STEP}.", keypair.get_public_key());
        }
        Operation::SetDefault { address, slot_source, delay_s } => {
            let current_slot = slot_source.find_slot(|statuses| {
                check_keys(statuses, &format!("the key {address}"), |key| {
                    key.starts_with(&format!("{address} ")) && !key.ends_with("pending")
                })?;
                Ok(statuses.iter().map(|status| status.newest_slot).max().unwrap_or(0))
            })?;
            let delay_slots = (1000 * u64::from(delay_s)).div_ceil(cluster.get_configs()[0].settings.slot_ms);
            let from_slot = current_slot.saturating_add(delay_slots);
            cluster.set_default_fee_payer(address, from_slot)?;
            println!("{address} is the default from slot {from_slot}.\n{NEXT_STEP}. Do that before the slot.");
        }
        Operation::Retire { address, slot_source } => {
            let current_slot = slot_source.find_slot(|statuses| {
                for slot in cluster.get_fee_payers().iter().filter_map(|entry| entry.default_from_slot) {
                    let expected = format!("default from slot {slot})");
                    check_keys(statuses, &format!("the default of slot {slot}"), |key| key.contains(&expected))?;
                }
                Ok(statuses.iter().map(|status| status.followed_slot).min().unwrap_or(0))
            })?;
            let path = cluster.retire_fee_payer(address, current_slot)?;
            println!("Retired {address}; its key is kept in {}.\n{NEXT_STEP}.", path.display());
        }
        Operation::List => {
            for entry in cluster.get_fee_payers() {
                let role = entry.default_from_slot.map(|slot| format!(" default from slot {slot}"));
                println!("{}{}", entry.address, role.unwrap_or_default());
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}
