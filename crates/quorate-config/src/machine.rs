//! An entry of a region's `machines` in the cluster file.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use quorate_types::GroupId;
use rustls::pki_types::DnsName;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::document::MemberAddresses;
use crate::error::{ConfigError, check_range, check_value};
use crate::executor_file::ExecutorAddresses;
use crate::host::{Host, HostAddress};
use crate::ledger::LedgerConfig;

const DEFAULT_API_PORT: u16 = 7400;
const DEFAULT_PEER_PORT: u16 = 7401;
const DEFAULT_CATCH_UP_PORT: u16 = 7402;

/// Where one executor runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Machine {
    /// The address at which peers and bots reach the machine, and from which peers see its packets.
    pub address: Host,
    #[serde(default, skip_serializing_if = "GroupId::is_first")]
    pub group: GroupId,
    /// The region in which the machine runs, if that is not the one that lists it.
    pub region: Option<String>,
    /// The local address to bind, if `address` is translated on the way.
    pub listen_address: Option<IpAddr>,
    /// A DNS name that bots use instead of `address`.
    pub api_host: Option<String>,
    /// Serves the API over TLS on a loopback address too. Any other address always has TLS.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub loopback_tls: bool,
    pub api_port: Option<u16>,
    pub peer_port: Option<u16>,
    pub catch_up_port: Option<u16>,
    /// Replaces `ledger.rpc_url` for this machine.
    pub solana_rpc_url: Option<String>,
    /// Replaces `ledger.own_fallback_rpc_url` for this machine.
    pub solana_fallback_rpc_url: Option<String>,
    /// Replaces `ledger.geyser_url` for this machine.
    pub solana_geyser_url: Option<String>,
}

impl Machine {
    pub fn from_address(address: Host) -> Self {
        Self {
            address,
            group: GroupId::FIRST,
            region: None,
            listen_address: None,
            api_host: None,
            loopback_tls: false,
            api_port: None,
            peer_port: None,
            catch_up_port: None,
            solana_rpc_url: None,
            solana_fallback_rpc_url: None,
            solana_geyser_url: None,
        }
    }

    /// Returns the shortest entry for an executor that is reached at `addresses` and binds `listen_address`.
    pub(crate) fn from_addresses(addresses: &MemberAddresses, listen_address: IpAddr) -> Self {
        let (entry, url) =
            (Self::from_address(addresses.peer_address.host.clone()), Url::parse(&addresses.api_url).ok());
        let has_tls = addresses.api_url.starts_with("https:");
        let api_name = url.as_ref().and_then(Url::domain).filter(|_| has_tls);
        let api_port = url.as_ref().and_then(Url::port_or_known_default);
        Self {
            listen_address: Some(listen_address).filter(|_| listen_address != entry.get_default_listen_address()),
            loopback_tls: has_tls && api_name.is_none() && entry.address.is_loopback(),
            api_host: api_name.map(str::to_owned).filter(|name| *name != entry.address.to_string()),
            api_port: api_port.filter(|&port| port != DEFAULT_API_PORT),
            peer_port: Some(addresses.peer_address.port).filter(|&port| port != DEFAULT_PEER_PORT),
            catch_up_port: Some(addresses.catch_up_address.port).filter(|&port| port != DEFAULT_CATCH_UP_PORT),
            ..entry
        }
    }

    pub(crate) fn get_member_addresses(&self) -> MemberAddresses {
        let [peer_address, catch_up_address, _] = self.get_public_addresses();
        MemberAddresses { peer_address, catch_up_address, api_url: self.get_api_url() }
    }

    pub(crate) fn validate(&self) -> Result<(), ConfigError> {
        let is_unicast = self.address.get_ip_address().is_none_or(|own| !own.is_unspecified() && !own.is_multicast());
        check_value(is_unicast, "address", &self.address, "expected the IP address of one machine")?;
        if let Some(host) = &self.api_host {
            check_value(DnsName::try_from(host.as_str()).is_ok(), "api_host", host, "expected a DNS name")?;
        }
        let [peer, catch_up, api] = self.get_public_addresses();
        for (key, address) in [("api_port", api), ("peer_port", peer), ("catch_up_port", catch_up)] {
            check_range(format_args!("machine {}: {key}", self.address), address.port, 1..=u16::MAX)?;
        }
        Ok(())
    }

    /// Points `ledger` at this machine's own nodes, if it names any.
    pub(crate) fn update_ledger(&self, ledger: &mut LedgerConfig) -> Result<(), ConfigError> {
        let urls = [
            ("solana_rpc_url", &self.solana_rpc_url),
            ("solana_fallback_rpc_url", &self.solana_fallback_rpc_url),
            ("solana_geyser_url", &self.solana_geyser_url),
        ];
        let Some((key, _)) = urls.into_iter().find(|(_, url)| url.is_some()) else { return Ok(()) };
        let LedgerConfig::Solana(solana) = ledger else {
            return Err(ConfigError::from_message(format_args!("{key} needs ledger.kind = \"solana\"")));
        };
        if let Some(url) = &self.solana_rpc_url {
            solana.rpc_url.clone_from(url);
        }
        solana.own_fallback_rpc_url = self.solana_fallback_rpc_url.clone().or(solana.own_fallback_rpc_url.take());
        solana.geyser_url = self.solana_geyser_url.clone().or(solana.geyser_url.take());
        Ok(())
    }

    /// Returns the addresses for packets, for catch-up streams and for the API.
    pub(crate) fn get_public_addresses(&self) -> [HostAddress; 3] {
        let ExecutorAddresses { peer, catch_up, api } = self.get_listen_addresses();
        [peer, catch_up, api].map(|address| self.address.with_port(address.port()))
    }

    pub(crate) fn get_listen_addresses(&self) -> ExecutorAddresses {
        self.get_addresses(self.listen_address.unwrap_or(self.get_default_listen_address()))
    }

    /// Returns a plain HTTP URL only if the API is confined to a loopback IP address.
    pub(crate) fn get_api_url(&self) -> String {
        let ([_, _, public], listen) = (self.get_public_addresses(), self.get_listen_addresses().api);
        let is_confined =
            self.address.get_ip_address().is_some_and(|own| own.is_loopback()) && listen.ip().is_loopback();
        match &self.api_host {
            Some(host) => format!("https://{host}:{}", public.port),
            None if !self.loopback_tls && is_confined => format!("http://{public}"),
            None => format!("https://{public}"),
        }
    }

    fn get_default_listen_address(&self) -> IpAddr {
        let named = if self.address.is_loopback() { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
        self.address.get_ip_address().unwrap_or(named.into())
    }

    fn get_addresses(&self, ip_address: IpAddr) -> ExecutorAddresses {
        ExecutorAddresses {
            peer: SocketAddr::new(ip_address, self.peer_port.unwrap_or(DEFAULT_PEER_PORT)),
            catch_up: SocketAddr::new(ip_address, self.catch_up_port.unwrap_or(DEFAULT_CATCH_UP_PORT)),
            api: SocketAddr::new(ip_address, self.api_port.unwrap_or(DEFAULT_API_PORT)),
        }
    }
}
