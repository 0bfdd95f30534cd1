//! Moving an executor to another machine.

use super::ClusterDirectory;
use crate::certificates::CertificateAuthority;
use crate::client_config::ClientConfig;
use crate::cluster_file::Machine;
use crate::error::ConfigError;
use crate::executor_config::{ExecutorConfig, Member};
use crate::files::write_toml;
use crate::initialize::ExecutorSecrets;
use crate::ledger::LedgerConfig;

impl ClusterDirectory {
    /// Gives executor `name` a new address, peer key and certificate, so that peers no longer accept the old machine.
    /// `[api_tls]` and any port that `machine` omits stay as they were. No data directory is formatted: the executor starts empty and
    /// copies from its peers.
    pub fn replace_machine(&mut self, name: &str, machine: &Machine) -> Result<(), ConfigError> {
        let topology = &self.configs[0].topology;
        let index = topology.find_executor(name).ok_or_else(|| {
            ConfigError::from_value(
                "executor",
                name,
                format_args!("expected one of {:?}", topology.get_executor_names()),
            )
        })?;
        let previous = self.configs[index].listen;
        let machine = Machine {
            api_port: machine.api_port.or(Some(previous.api.port())),
            peer_port: machine.peer_port.or(Some(previous.peer.port())),
            catch_up_port: machine.catch_up_port.or(Some(previous.catch_up.port())),
            loopback_tls: machine.loopback_tls || self.configs[index].api_tls.is_some(),
            ..machine.clone()
        };
        machine.validate()?;
        self.check_node_change(index, &machine)?;
        let (addresses, api_url) = (machine.get_public_addresses(), machine.get_api_url());
        let authority = CertificateAuthority::load(self.configs[0].cluster_id, &self.layout.get_ca_key_path())?;
        let secrets = ExecutorSecrets::generate(&authority, name, &api_url)?;
        let member = Member {
            name: name.to_owned(),
            peer_address: addresses.peer,
            catch_up_address: addresses.catch_up,
            api_url,
            peer_public_key: secrets.peer_key.get_public_key(),
            certificate_sha256: secrets.certificate.hash,
        };
        let mut configs = self.prepare_configs(|config| {
            config.executors[index] = member.clone();
            if config.name == name {
                config.listen = machine.get_listen_addresses();
                let tls_files = config.api_tls.take().unwrap_or_else(|| config.identity.to_tls_files());
                config.api_tls = member.api_url.starts_with("https:").then_some(tls_files);
            }
        })?;
        machine.update_ledger(&mut configs[index].ledger)?;
        configs[index].validate()?;
        if machine.solana_rpc_url.is_some() {
            configs[index].check_own_nodes(&configs)?;
        }
        secrets.save(&configs[index])?;
        self.save_configs(configs)?;
        self.update_client_configs(&member)
    }

    /// A Solana node that only this executor uses belongs to the old machine, so a move must name the new one's.
    fn check_node_change(&self, index: usize, machine: &Machine) -> Result<(), ConfigError> {
        let get_rpc_url = |config: &ExecutorConfig| match &config.ledger {
            LedgerConfig::Solana(solana) => Some(solana.rpc_url.clone()),
            LedgerConfig::Simulated(_) => None,
        };
        let own = &self.configs[index];
        let user_count = self.configs.iter().filter(|config| get_rpc_url(config) == get_rpc_url(own)).count();
        let has_moved = machine.address != own.executors[index].peer_address.ip();
        if has_moved && user_count == 1 && machine.solana_rpc_url.is_none() {
            let message = format!("{} has a Solana node of its own; name the new one with --solana-rpc-url", own.name);
            return Err(ConfigError::from_message(message));
        }
        Ok(())
    }

    fn update_client_configs(&self, member: &Member) -> Result<(), ConfigError> {
        for path in self.layout.list_client_config_paths() {
            let mut config = ClientConfig::load(&path)?;
            let endpoints = config.endpoints.iter_mut().filter(|endpoint| endpoint.name == member.name);
            endpoints.for_each(|endpoint| endpoint.url = member.api_url.clone());
            write_toml(&path, &config)?;
        }
        Ok(())
    }
}
