//! A `solana-test-validator` in the place of the simulated ledger.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use quorate_config::{LedgerConfig, PublicKey, Settings, SolanaConfig};
use serde_json::json;

use super::http::{call_method, call_method_with_parameters};
use super::readiness::POLLING_INTERVAL;
use super::supervisor::{Supervisor, resolve_program};
use crate::node_proxy::NodeAddresses;

const START_TIMEOUT: Duration = Duration::from_secs(180);
/// Slots then lead block heights, so that a program that confuses them fails here as it would on a public cluster.
const WARP_SLOT: u64 = 1000;
/// The validator has 160 ticks per second.
const TICK_US: u64 = 6_250;
const RECORD_PAYER_LAMPORTS: u64 = 1_000_000_000;
/// The genesis hash in the configuration of a cluster whose validator has not run yet.
const UNKNOWN_GENESIS_HASH: PublicKey = PublicKey([0; 32]);

#[derive(Clone, Debug)]
pub struct ValidatorOptions {
    pub program: PathBuf,
    /// Replaces `ledger.watched_accounts`, unless it is empty.
    pub watched_accounts: Vec<PublicKey>,
    /// The library of a Yellowstone gRPC plugin.
    pub geyser_plugin: Option<PathBuf>,
}

impl ValidatorOptions {
    /// Returns `existing`, or else a new table, for the validator at `addresses`.
    pub(super) fn update_config(
        &self,
        existing: Option<&SolanaConfig>,
        addresses: NodeAddresses,
        settings: &Settings,
    ) -> LedgerConfig {
        let mut config = existing.cloned().unwrap_or_else(|| {
            let mut config = SolanaConfig::new(String::new(), UNKNOWN_GENESIS_HASH, 0);
            // Shorter slots than the default's need more requests in proportion.
            let speedup = SolanaConfig::create_default_settings().slot_ms.div_ceil(settings.slot_ms);
            config.max_requests_per_s *= speedup as u32;
            config
        });
        config.rpc_url = format!("http://{}", addresses.rpc);
        config.geyser_url = self.geyser_plugin.as_ref().map(|_| format!("http://{}", addresses.geyser));
        if !self.watched_accounts.is_empty() {
            config.watched_accounts.clone_from(&self.watched_accounts);
        }
        config.into()
    }
}

impl Supervisor {
    /// Returns once the validator has finalized a block of its own. A new one gives its mint to the default fee payer.
    pub(super) fn start_validator(&mut self, options: &ValidatorOptions) -> Result<()> {
        let (directory, config) = (self.directory.get_ledger_directory(), &self.executors[0].config);
        let (network, is_new) = (&self.network, !directory.join("genesis.bin").exists());
        let mut command = self.launcher.create_command(&resolve_program(&options.program)?);
        command.args(["--log", "--bind-address=127.0.0.1", "--ledger"]).arg(&directory).args([
            format!("--rpc-port={}", network.ledger_rpc_address.port()),
            format!("--gossip-port={}", network.ledger.submission_address.port()),
            format!("--faucet-port={}", network.ledger.feed_address.port()),
            // The default keeps only the last minutes, and an executor that was down needs every block since.
            "--limit-ledger-size=50000000".to_owned(),
        ]);
        if is_new {
            command.args([
                format!("--mint={}", config.fee_payers[0].address),
                format!("--warp-slot={WARP_SLOT}"),
                format!("--ticks-per-slot={}", (config.settings.slot_ms * 1000 / TICK_US).max(2)),
            ]);
        }
        if let Some(library) = &options.geyser_plugin {
            let library = library.canonicalize().with_context(|| format!("geyser_plugin={}", library.display()))?;
            let path = self.directory.get_root().join("geyser-plugin.json");
            std::fs::write(
                &path,
                json!({"libpath": library, "grpc": {"address": network.geyser_address}}).to_string(),
            )?;
            command.arg("--geyser-plugin-config").arg(path);
        }
        command.args(&self.options.ledger_arguments).stdout(self.ledger.open_log()?);
        // With this variable the validator would report to a metrics server.
        command.env_remove("SOLANA_METRICS_CONFIG").env("RUST_LOG", "error");
        // Some of its services ignore `--bind-address`.
        quorate_shim::confine_to_loopback(&mut command, &self.directory.get_shim_directory("validator"))?;
        self.ledger.start(&self.launcher, command, &mut self.timeline)?;
        let deadline = Instant::now() + START_TIMEOUT;
        let (genesis_hash, height) = loop {
            if let Ok(chain) = read_chain(self.network.ledger_rpc_address) {
                break chain;
            }
            if self.ledger.poll_exit(&mut self.timeline)? || Instant::now() >= deadline {
                return Err(self.ledger.create_error("failed to start"));
            }
            std::thread::sleep(POLLING_INTERVAL);
        };
        for executor in &mut self.executors {
            if let LedgerConfig::Solana(solana) = &mut executor.config.ledger
                && solana.genesis_hash == UNKNOWN_GENESIS_HASH
            {
                // The node cannot serve the first block after the warp, whose parent it lacks.
                (solana.genesis_hash, solana.first_block_height) = (genesis_hash, height + 1);
                // A new ledger has had no earlier cluster, but no node can show that for the mint across the warp.
                solana.forget_ids = true;
                executor.config.save(&self.directory.get_executor_config_path(&executor.config.name))?;
            }
        }
        let record_payer = self.executors[0].config.record_payer.address;
        fund_account(self.network.ledger_rpc_address, record_payer, deadline).context("cannot fund the record payer")
    }
}

/// Returns once `account` has a confirmed balance. An empty one gets an airdrop.
fn fund_account(address: SocketAddr, account: PublicKey, deadline: Instant) -> Result<()> {
    let mut is_requested = false;
    loop {
        let balance =
            call_method_with_parameters(address, "getBalance", json!([account, {"commitment": "confirmed"}]))?;
        if balance["value"].as_u64() > Some(0) {
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "the airdrop to {account} has not landed; is_requested={is_requested}");
        if !is_requested {
            let parameters = json!([account, RECORD_PAYER_LAMPORTS, {"commitment": "confirmed"}]);
            is_requested = call_method_with_parameters(address, "requestAirdrop", parameters)?.is_string();
        }
        std::thread::sleep(POLLING_INTERVAL);
    }
}

/// Returns the genesis hash and the finalized height.
fn read_chain(address: SocketAddr) -> Result<(PublicKey, u64)> {
    let epoch = call_method(address, "getEpochInfo")?;
    let height = epoch["blockHeight"].as_u64().filter(|_| epoch["absoluteSlot"].as_u64() > Some(WARP_SLOT));
    let genesis_hash = serde_json::from_value(call_method(address, "getGenesisHash")?)?;
    Ok((genesis_hash, height.context("no block after the warp is final")?))
}
