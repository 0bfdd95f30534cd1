//! Tells whether executors use the same Solana node as their own. One such node could make a quorum refuse a landed
//! intent.

use sha2::{Digest, Sha256};
use url::Url;

use crate::error::ConfigError;
use crate::executor_config::ExecutorConfig;
use crate::host::Host;
use crate::ledger::{LedgerConfig, SolanaConfig};

/// A server as every executor would name it. Another path, key or scheme at one provider is the same server.
#[derive(PartialEq)]
struct NodeAddress {
    /// `None`: the one machine of a cluster on loopback.
    host: Option<String>,
    /// `None`: the scheme's default.
    port: Option<u16>,
}

impl NodeAddress {
    fn compute_hash(&self) -> u32 {
        let digest = Sha256::digest(format!("{}:{}", self.host.as_deref().unwrap_or_default(), self.port.unwrap_or(0)));
        u32::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes")).max(1)
    }

    /// `machine` is that of the executor that uses `text`.
    fn parse(text: &str, machine: &Host) -> Option<Self> {
        let url = Url::parse(text).ok()?;
        let normalize_host = |host: &Host| match host {
            Host::Ip(address) => Host::Ip(address.to_canonical()),
            Host::Name(name) => Host::Name(name.trim_end_matches('.').to_owned()),
        };
        let is_local =
            |host: &Host| host.is_loopback() || host.get_ip_address().is_some_and(|own| own.is_unspecified());
        let host = match url.host()? {
            url::Host::Domain(name) => Host::Name(name.to_owned()),
            url::Host::Ipv4(address) => Host::Ip(address.into()),
            url::Host::Ipv6(address) => Host::Ip(address.into()),
        };
        let host = [&host, machine].map(normalize_host).into_iter().find(|host| !is_local(host));
        Some(Self { host: host.map(|host| host.to_string()), port: url.port() })
    }
}

impl ExecutorConfig {
    fn list_nodes(&self, select_urls: impl Fn(&SolanaConfig) -> Vec<&String>) -> Vec<NodeAddress> {
        let LedgerConfig::Solana(solana) = &self.ledger else { return Vec::new() };
        let machine = &self.get_own_member().peer_address.host;
        select_urls(solana).into_iter().filter_map(|url| NodeAddress::parse(url, machine)).collect()
    }

    fn list_own_nodes(&self) -> Vec<NodeAddress> {
        self.list_nodes(|solana| solana.iter_own_urls().chain(&solana.geyser_url).collect())
    }

    /// Returns a hash of the host and port of each own Solana node and of the stream, and zero for each that is absent.
    pub fn hash_own_nodes(&self) -> [u32; 3] {
        let nodes = self.list_own_nodes();
        std::array::from_fn(|index| nodes.get(index).map_or(0, NodeAddress::compute_hash))
    }

    /// Like [`Self::hash_own_nodes`] for `ledger.fallback_rpc_urls`.
    pub fn hash_fallback_nodes(&self) -> Vec<u32> {
        self.list_nodes(|solana| solana.fallback_rpc_urls.iter().collect())
            .iter()
            .map(NodeAddress::compute_hash)
            .collect()
    }

    /// Fails if a quorum of its group in `configs` has one of this executor's own nodes. A cluster that runs on one machine together
    /// with its node tolerates no fault of that machine anyway, and passes.
    pub(crate) fn check_own_nodes(&self, configs: &[Self]) -> Result<(), ConfigError> {
        for node in self.list_own_nodes() {
            let users = configs.iter().filter(|config| config.ownership.group == self.ownership.group);
            let users = users.filter(|config| config.list_own_nodes().contains(&node));
            let names: Vec<_> = users.map(|config| config.name.as_str()).collect();
            if let Some(host) = node.host.filter(|_| names.len() >= self.topology.get_quorum_size()) {
                return Err(ConfigError::from_message(format_args!(
                    "{} share the Solana node at {host}, which could then make them refuse a landed intent; give each \
                     machine its own solana_rpc_url and solana_geyser_url, and list a shared node in ledger.fallback_rpc_urls",
                    names.join(", ")
                )));
            }
        }
        Ok(())
    }
}
