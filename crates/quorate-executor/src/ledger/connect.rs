//! Creates the connection that the configuration names.

use std::time::Duration;

use anyhow::Context;
use quorate_config::{ExecutorConfig, KeyAlgorithm, Keypair, LedgerConfig, PublicKey, SendEndpoint, SolanaConfig};
use quorate_ledger::{
    EndpointSettings, LedgerAddresses, LedgerConnection, SimulatedConnection, SolanaConnection, SolanaSettings,
};
use quorate_transaction::Hash;

/// Returns the connection that `config` names. The ledger need not be running.
pub fn connect_ledger(config: &ExecutorConfig) -> anyhow::Result<Box<dyn LedgerConnection>> {
    match &config.ledger {
        LedgerConfig::Simulated(ledger) => {
            let addresses = LedgerAddresses { submission: ledger.submission_address, feed: ledger.feed_address };
            let own_index = config.get_own_index();
            let round_trip_us = 2 * (config.topology.get_ledger_delay_ms(own_index) * 1000.0) as u64;
            let slot_duration = Duration::from_millis(config.settings.slot_ms);
            let mtu_bytes = ledger.mtu_bytes.unwrap_or(0);
            // The ledger records this byte with each submission, and takes its largest value for JSON-RPC.
            let earlier_members = config.document.iter_members().take_while(|member| member.name != config.name);
            let sender_index = (earlier_members.count() % usize::from(u8::MAX)) as u8;
            let connection =
                SimulatedConnection::connect(addresses, sender_index, round_trip_us, slot_duration, mtu_bytes);
            Ok(Box::new(connection.context("cannot open the ledger socket")?.with_ownership(config.ownership.clone())))
        }
        LedgerConfig::Solana(solana) => {
            let connection = SolanaConnection::connect(create_solana_settings(config, solana)?);
            Ok(Box::new(connection.context("cannot create the connection to the Solana ledger")?))
        }
    }
}

fn create_solana_settings(config: &ExecutorConfig, solana: &SolanaConfig) -> anyhow::Result<SolanaSettings> {
    let identity = match &solana.tpu_identity_file {
        Some(path) => Keypair::load(KeyAlgorithm::Ed25519, &config.base_directory.join(path))?,
        None => Keypair::generate(KeyAlgorithm::Ed25519),
    };
    let convert_addresses = |keys: &[PublicKey]| keys.iter().map(|key| key.0.into()).collect();
    let convert_endpoint = |SendEndpoint { url, headers, max_requests_per_s, tip_accounts }| EndpointSettings {
        url,
        headers,
        max_requests_per_s,
        tip_accounts: convert_addresses(&tip_accounts),
    };
    Ok(SolanaSettings {
        rpc_urls: solana.iter_own_urls().cloned().collect(),
        shared_rpc_urls: solana.fallback_rpc_urls.clone(),
        geyser_url: solana.geyser_url.clone(),
        rpc_headers: solana.rpc_headers.clone(),
        max_requests_per_s: solana.max_requests_per_s,
        slot_duration: Duration::from_millis(config.settings.slot_ms),
        genesis_hash: Hash::new_from_array(solana.genesis_hash.0),
        first_block_height: solana.first_block_height,
        unused_fee_payers: config
            .fee_payers
            .iter()
            .filter(|_| !solana.forget_ids)
            .map(|each| each.address.0.into())
            .collect(),
        watched_accounts: convert_addresses(&solana.watched_accounts),
        compute_unit_price: solana.compute_unit_price,
        price_percentile: solana.price_percentile,
        price_accounts: convert_addresses(&solana.price_accounts),
        tpu_identity_seed: solana.send_to_leaders.then(|| *identity.expose_secret()),
        send_endpoints: solana.list_send_endpoints().into_iter().map(convert_endpoint).collect(),
    })
}
