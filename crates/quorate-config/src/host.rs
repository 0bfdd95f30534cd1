//! A machine's IP address or DNS name, alone and with a port.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use rustls::pki_types::DnsName;
use serde_with::{DeserializeFromStr, SerializeDisplay};

#[derive(Clone, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub enum Host {
    Ip(IpAddr),
    /// In lower case, and without a final dot.
    Name(String),
}

impl Host {
    pub fn get_ip_address(&self) -> Option<IpAddr> {
        if let Self::Ip(address) = self { Some(*address) } else { None }
    }

    pub fn is_loopback(&self) -> bool {
        match self {
            Self::Ip(address) => address.is_loopback(),
            Self::Name(name) => name == "localhost",
        }
    }

    pub fn with_port(&self, port: u16) -> HostAddress {
        HostAddress { host: self.clone(), port }
    }
}

impl FromStr for Host {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        // A name whose last label is a number is invalid, so a mistyped IP address is no name.
        let parse_name = |_| DnsName::try_from(text).map(|_| Self::Name(text.trim_end_matches('.').to_lowercase()));
        text.parse().map(Self::Ip).or_else(parse_name).map_err(|_| "expected an IP address or a DNS name".to_owned())
    }
}

impl fmt::Display for Host {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ip(address) => address.fmt(formatter),
            Self::Name(name) => name.fmt(formatter),
        }
    }
}

impl fmt::Debug for Host {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[derive(Clone, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub struct HostAddress {
    pub host: Host,
    pub port: u16,
}

impl HostAddress {
    /// Returns `None` for a name.
    pub fn get_socket_address(&self) -> Option<SocketAddr> {
        self.host.get_ip_address().map(|address| SocketAddr::new(address, self.port))
    }
}

impl From<SocketAddr> for HostAddress {
    fn from(address: SocketAddr) -> Self {
        Host::Ip(address.ip()).with_port(address.port())
    }
}

impl FromStr for HostAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_name = || {
            let (host, port) = text.split_once(':')?;
            Some(host.parse::<Host>().ok()?.with_port(port.parse().ok()?))
        };
        text.parse::<SocketAddr>().ok().map(Self::from).or_else(parse_name).ok_or_else(|| "expected HOST:PORT".into())
    }
}

impl fmt::Display for HostAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.get_socket_address() {
            Some(address) => address.fmt(formatter),
            None => write!(formatter, "{}:{}", self.host, self.port),
        }
    }
}

impl fmt::Debug for HostAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Without its final dot, a lookup tries the name in each search domain first.
    #[test]
    #[should_panic(expected = "the name has changed: name=quorate.trading.svc.cluster.local.")]
    fn known_issue_absolute_dns_name_loses_its_final_dot() {
        for name in ["quorate.trading.svc.cluster.local", "quorate.trading.svc.cluster.local."] {
            assert_eq!(name.parse::<Host>().unwrap().to_string(), name, "the name has changed: name={name}");
        }
    }
}
