//! The addresses of the peers that the cluster document names by DNS.
//!
//! A wrong address costs only the link, because peers authenticate each other by their keys.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use quorate_config::{ExecutorConfig, Host, HostAddress};

pub const RESOLVE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Resolution {
    /// The last result. It outlasts a failure, so that an outage of the DNS cuts no link.
    address: Option<IpAddr>,
    has_failed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ResolvedHosts(BTreeMap<String, Resolution>);

impl ResolvedHosts {
    /// Returns `None` for a name that has no address yet.
    pub fn find_address(&self, address: &HostAddress) -> Option<SocketAddr> {
        match &address.host {
            Host::Ip(_) => address.get_socket_address(),
            Host::Name(name) => Some(SocketAddr::new(self.0.get(name)?.address?, address.port)),
        }
    }

    /// `addresses` is empty if the lookup of `name` has failed.
    fn with_result(&self, name: &str, addresses: &[IpAddr]) -> Self {
        let previous = self.0.get(name).and_then(|resolution| resolution.address);
        let has_failed = addresses.is_empty();
        let address = previous.filter(|own| has_failed || addresses.contains(own)).or(addresses.iter().min().copied());
        let mut resolutions = self.0.clone();
        // A platform can give the address of a deleted machine to another one.
        for other in resolutions.values_mut().filter(|other| other.has_failed) {
            other.address.take_if(|address| addresses.contains(address));
        }
        resolutions.insert(name.to_owned(), Resolution { address, has_failed });
        Self(resolutions)
    }
}

#[derive(Default)]
pub struct HostResolver(ArcSwap<ResolvedHosts>);

impl HostResolver {
    pub fn get_hosts(&self) -> Arc<ResolvedHosts> {
        self.0.load_full()
    }

    /// Looks up the name of each peer.
    pub fn resolve_peers(&self, config: &ExecutorConfig) {
        let peers = config.executors.iter().filter(|member| member.name != config.name);
        let hosts = peers.flat_map(|member| [&member.peer_address.host, &member.catch_up_address.host]);
        let names = hosts.filter_map(|host| if let Host::Name(name) = host { Some(name) } else { None });
        // A lookup can block for seconds.
        std::thread::scope(|scope| {
            for name in BTreeSet::from_iter(names) {
                scope.spawn(|| self.resolve_name(name, config.listen.peer.is_ipv4()));
            }
        });
    }

    fn resolve_name(&self, name: &str, is_ipv4: bool) {
        let result = (name, 0).to_socket_addrs().and_then(|results| {
            let addresses = Vec::from_iter(results.map(|own| own.ip()).filter(|own| own.is_ipv4() == is_ipv4));
            let create_error = || io::Error::other("no address has the IP version of listen.peer");
            Some(addresses).filter(|addresses| !addresses.is_empty()).ok_or_else(create_error)
        });
        let previous = self.0.rcu(|hosts| hosts.with_result(name, result.as_deref().unwrap_or_default()));
        if let Some(&Resolution { address, .. }) =
            self.0.load().0.get(name).filter(|&own| previous.0.get(name) != Some(own))
        {
            match result {
                Ok(_) => tracing::info!(name, ?address, "resolved a peer's name"),
                Err(error) => tracing::warn!(name, %error, last_address = ?address, "cannot resolve a peer's name"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_keeps_its_address_until_it_has_another_or_another_name_has_it() {
        let mut hosts = ResolvedHosts::default();
        for (name, results, expected) in [
            ("a", &[][..], [None, None]),
            ("a", &[3, 2], [Some(2), None]),
            ("a", &[1, 2], [Some(2), None]),
            ("a", &[4], [Some(4), None]),
            ("b", &[5], [Some(4), Some(5)]),
            ("a", &[], [Some(4), Some(5)]),
            ("b", &[4], [None, Some(4)]),
        ] {
            let to_address = |byte: u8| IpAddr::from([10, 0, 0, byte]);
            hosts = hosts.with_result(name, &Vec::from_iter(results.iter().copied().map(to_address)));
            let actual = ["a:7", "b:7"].map(|text| hosts.find_address(&text.parse().unwrap()));
            assert_eq!(actual, expected.map(|byte| byte.map(|byte| SocketAddr::new(to_address(byte), 7))));
        }
    }
}
