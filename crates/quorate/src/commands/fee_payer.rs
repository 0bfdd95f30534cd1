//! `quorate fee-payer`: adds, promotes, retires and lists fee payers.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use quorate_api::proto::{Configuration, ExecutorStatus, FeePayerStatus};
use quorate_config::{ExecutorConfig, LedgerConfig, PublicKey};

use super::client_arguments::load_operator_options;
use super::cluster_arguments::ClusterArguments;
use super::key_source::KeySource;
use super::output::print_line;
use crate::reports::{ClusterGroups, ClusterStatus};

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
    Add {
        #[command(flatten)]
        source: KeySource,
        /// Imports a key that an earlier cluster may have used. This cluster would land that one's ids again.
        #[arg(long)]
        forget_ids: bool,
    },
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
        let status = ClusterStatus::collect(&ClusterGroups::discover(&load_operator_options(path)?).await?).await;
        if let Some(failure) = status.failures.first() {
            bail!("every executor must answer, but {} does not: {}", failure.executor, failure.message);
        }
        choose_slot(&status.executors)
    }
}

/// Fails unless each executor has a fee payer for which `is_expected` holds.
fn check_fee_payers(
    statuses: &[ExecutorStatus],
    expected: &str,
    is_expected: impl Fn(&FeePayerStatus) -> bool,
) -> anyhow::Result<()> {
    for status in statuses {
        let Configuration { fee_payers, keys, .. } = status.configuration.clone().unwrap_or_default();
        ensure!(fee_payers.iter().any(&is_expected), "{} lacks {expected}. It has {keys:?}", status.name);
    }
    Ok(())
}

/// Fails unless every executor can pay with the key at `address`.
fn check_new_default(statuses: &[ExecutorStatus], address: &str) -> anyhow::Result<()> {
    let expected = format!("the confirmed key {address}; copy every configuration first");
    check_fee_payers(statuses, &expected, |key| key.address == address && !key.is_pending)?;
    let has_balances =
        statuses.iter().flat_map(|status| &status.ledger).any(|ledger| !ledger.fee_payer_balances.is_empty());
    let expected = format!("a balance of {address} that pays a fee; fund the key first");
    check_fee_payers(statuses, &expected, |key| key.address == address && key.is_funded.unwrap_or(!has_balances))
}

/// Fails if another cluster on Solana may have used the key at `address`. It asks the nodes of the executor of `config`.
fn check_imported_key(config: &ExecutorConfig, address: PublicKey) -> anyhow::Result<()> {
    let LedgerConfig::Solana(solana) = &config.ledger else { return Ok(()) };
    let mut own_keys = Vec::from_iter(config.load_retired_fee_payers()?.into_iter().map(|(key, _)| key));
    own_keys.extend(config.fee_payers.iter().map(|entry| entry.address));
    if solana.forget_ids || own_keys.contains(&address) {
        return Ok(());
    }
    let connection = quorate_executor::connect_ledger(config)?;
    let result = connection.as_solana().expect("the ledger is Solana").check_fee_payer(&address.0.into(), u64::MAX);
    result.context("the key was not added; --forget-ids skips this check")
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut cluster = arguments.cluster.open_directory()?;
    match arguments.operation {
        Operation::Add { source, forget_ids } => {
            let keypair = source.load_or_generate_keypair()?;
            if source.is_imported() && !forget_ids {
                check_imported_key(&cluster.get_configs()[0], keypair.get_public_key())?;
            }
            cluster.add_fee_payer(&keypair)?;
            print_line(format_args!("Added fee payer {}\n{NEXT_STEP}.", keypair.get_public_key()))?;
        }
        Operation::SetDefault { address, slot_source, delay_s } => {
            let current_slot = slot_source.find_slot(|statuses| {
                check_new_default(statuses, &address.to_string())?;
                Ok(statuses.iter().map(|status| status.newest_slot).max().unwrap_or(0))
            })?;
            let delay_slots = (1000 * u64::from(delay_s)).div_ceil(cluster.get_configs()[0].settings.slot_ms);
            let from_slot = current_slot.saturating_add(delay_slots);
            cluster.set_default_fee_payer(address, from_slot)?;
            print_line(format_args!(
                "{address} is the default from slot {from_slot}.\n{NEXT_STEP}. Do that before the slot."
            ))?;
        }
        Operation::Retire { address, slot_source } => {
            let current_slot = slot_source.find_slot(|statuses| {
                for slot in cluster.get_fee_payers().iter().filter_map(|entry| entry.default_from_slot) {
                    let expected = format!("the default of slot {slot}; copy its configuration first");
                    check_fee_payers(statuses, &expected, |key| key.default_from_slot == Some(slot))?;
                }
                Ok(statuses.iter().map(|status| status.followed_slot).min().unwrap_or(0))
            })?;
            let path = cluster.retire_fee_payer(address, current_slot)?;
            print_line(format_args!("Retired {address}; its key is kept in {}.\n{NEXT_STEP}.", path.display()))?;
        }
        Operation::List => {
            for entry in cluster.get_fee_payers() {
                let role = entry.default_from_slot.map(|slot| format!(" default from slot {slot}"));
                print_line(format_args!("{}{}", entry.address, role.unwrap_or_default()))?;
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}

#[cfg(test)]
mod tests {
    use quorate_api::proto::LedgerStatus;

    use super::*;

    #[test]
    fn new_default_must_be_confirmed_and_funded_on_a_ledger_with_balances() {
        let cases = [
            (false, None, false, None),
            (false, Some(true), true, None),
            (true, Some(true), true, Some("copy every configuration")),
            (false, Some(false), true, Some("fund the key")),
            (false, None, true, Some("fund the key")),
        ];
        for (is_pending, is_funded, has_balances, expected_advice) in cases {
            let key = FeePayerStatus { address: "new".into(), is_pending, is_funded, default_from_slot: None };
            let fee_payer_balances = has_balances.then(|| ("old".to_owned(), 1)).into_iter().collect();
            let status = ExecutorStatus {
                configuration: Some(Configuration { fee_payers: vec![key], ..Configuration::default() }),
                ledger: Some(LedgerStatus { fee_payer_balances, ..LedgerStatus::default() }),
                ..ExecutorStatus::default()
            };
            match (check_new_default(&[status], "new"), expected_advice) {
                (Ok(()), None) => {}
                (Err(error), Some(advice)) => assert!(error.to_string().contains(advice), "{error}"),
                (result, _) => panic!("is_pending={is_pending}, is_funded={is_funded:?}: {result:?}"),
            }
        }
    }
}
