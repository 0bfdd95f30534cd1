//! Moving an executor to another machine.

use std::collections::BTreeSet;
use std::net::IpAddr;

use super::ClusterDirectory;
use crate::certificates::{CertificateAuthority, format_machine_name};
use crate::client_config::{ClientConfig, parse_api_host};
use crate::cluster_file::Machine;
use crate::error::ConfigError;
use crate::executor_config::{ExecutorConfig, TlsFiles};
use crate::files::{write_text, write_toml};
use crate::initialize::ExecutorSecrets;
use crate::ledger::LedgerConfig;

impl ClusterDirectory {
    /// Gives executor `name` a new address, peer key and certificate, so that peers and bots no longer accept the old machine.
    /// `[api_tls]` and any port that `machine` omits stay as they were, and at the old address everything that it omits.
    /// No data directory is formatted: the executor starts empty and copies from its peers.
    ///
    /// Returns the executors whose API certificates keep bots from rejecting a replaced machine, because they share its host.
    pub fn replace_machine(&mut self, name: &str, machine: &Machine) -> Result<BTreeSet<String>, ConfigError> {
        let topology = &self.configs[0].topology;
        let index = topology.find_executor(name).ok_or_else(|| {
            ConfigError::from_value(
                "executor",
                name,
                format_args!("expected one of {:?}", topology.get_executor_names()),
            )
        })?;
        let previous = &self.configs[index];
        let has_moved = machine.address != previous.executors[index].peer_address.ip();
        let names_no_port = [machine.api_port, machine.peer_port, machine.catch_up_port] == [None; 3];
        let keeps_routes = !has_moved && names_no_port;
        let keeps_listen = keeps_routes && machine.listen_address.is_none();
        let keeps_api_url = keeps_listen && machine.api_host.is_none() && !machine.loopback_tls;
        let previous_host = parse_api_host("api_url", &previous.executors[index].api_url)?;
        let has_host_name = !has_moved && previous_host.parse::<IpAddr>().is_err();
        let machine = Machine {
            listen_address: machine.listen_address.or((!has_moved).then(|| previous.listen.peer.ip())),
            api_host: machine.api_host.clone().or(has_host_name.then_some(previous_host)),
            api_port: machine.api_port.or(Some(previous.listen.api.port())),
            peer_port: machine.peer_port.or(Some(previous.listen.peer.port())),
            catch_up_port: machine.catch_up_port.or(Some(previous.listen.catch_up.port())),
            loopback_tls: machine.loopback_tls || previous.api_tls.is_some(),
            ..machine.clone()
        };
        machine.validate()?;
        self.check_node_change(index, &machine)?;
        let addresses = machine.get_public_addresses();
        let api_url = if keeps_api_url { previous.executors[index].api_url.clone() } else { machine.get_api_url() };
        let authority = CertificateAuthority::load(self.configs[0].cluster_id, &self.layout.get_ca_key_path())?;
        let mut secrets = ExecutorSecrets::generate(&authority, name, &api_url)?;
        let mut configs = self.prepare_configs(|config| {
            let member = &mut config.executors[index];
            member.api_url.clone_from(&api_url);
            member.peer_public_key = secrets.peer_key.get_public_key();
            member.certificate_sha256 = secrets.certificate.hash;
            if !keeps_routes {
                (member.peer_address, member.catch_up_address) = (addresses.peer, addresses.catch_up);
            }
            if config.name == name {
                config.listen = if keeps_listen { config.listen } else { machine.get_listen_addresses() };
                let tls_files = config.api_tls.take().unwrap_or_default();
                config.api_tls = api_url.starts_with("https:").then_some(tls_files);
            }
        })?;
        machine.update_ledger(&mut configs[index].ledger)?;
        configs[index].validate()?;
        if machine.solana_rpc_url.is_some() {
            configs[index].check_own_nodes(&configs)?;
        }
        // The executor's own configuration decides whether it has moved, so a repetition needs the others to precede it.
        if api_url != previous.executors[index].api_url {
            self.update_client_configs(name, &api_url)?;
        }
        self.save_retired_fee_payers()?;
        let (replaced_hosts, host) = (self.add_replaced_host(previous)?, parse_api_host("api_url", &api_url)?);
        let mut api_ca_pem = String::new();
        if replaced_hosts.contains(&host) {
            let hosts = [host, format_machine_name(secrets.peer_key.get_public_key())];
            (secrets.api_certificate, api_ca_pem) = authority.issue_through_new_authority(name, &hosts)?;
            // Earlier releases gave the API the peers' certificate, which the cluster's authority issues.
            let ExecutorConfig { api_tls, identity, .. } = &mut configs[index];
            let shared_files = api_tls.iter_mut().filter(|files| files.certificate_file == identity.certificate_file);
            shared_files.for_each(|files| *files = TlsFiles::default());
        }
        write_text(&self.layout.get_api_ca_path(name), &api_ca_pem)?;
        let save_config = |config: &ExecutorConfig| config.save(&self.layout.get_executor_config_path(&config.name));
        configs.iter().filter(|config| config.name != name).try_for_each(save_config)?;
        secrets.save(&configs[index], &self.layout.get_ca_certificate_path())?;
        let dependent_names = self.update_client_authorities(&authority, &configs, &replaced_hosts)?;
        save_config(&configs[index])?;
        self.configs = configs;
        Ok(dependent_names)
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

    fn update_client_configs(&self, name: &str, api_url: &str) -> Result<(), ConfigError> {
        for path in self.layout.list_client_config_paths() {
            let mut config = ClientConfig::load(&path)?;
            let endpoints = config.endpoints.iter_mut().filter(|endpoint| endpoint.name == name);
            endpoints.for_each(|endpoint| endpoint.url = api_url.to_owned());
            write_toml(&path, &config)?;
        }
        Ok(())
    }
}
