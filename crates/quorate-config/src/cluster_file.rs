//! The file from which `quorate init` creates a deployment.

use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use indexmap::IndexMap;
use quorate_transaction::Limits;
use rustls::pki_types::DnsName;
use serde::Deserialize;

use crate::error::{ConfigError, WithPath, check_range, check_unique, check_value};
use crate::executor_config::ExecutorAddresses;
use crate::files::{get_directory, parse_toml, read_text};
use crate::initialize::{ClusterPlan, ExecutorPlan};
use crate::ledger::{LedgerConfig, SolanaConfig};
use crate::settings::Settings;
use crate::tokens::{Scope, TokenGrant};
use crate::topology::{Link, Region, Topology, TopologyFile};

const DEFAULT_DATA_ROOT: &str = "/var/lib/quorate";
const DEFAULT_LOCAL_RTT_MS: f64 = 0.5;
const DEFAULT_API_PORT: u16 = 7400;
const DEFAULT_PEER_PORT: u16 = 7401;
const DEFAULT_CATCH_UP_PORT: u16 = 7402;

/// Where one executor runs.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Machine {
    /// The address at which peers and bots reach the machine, and from which peers see its packets.
    pub address: IpAddr,
    /// The local address to bind, if `address` is translated on the way.
    pub listen_address: Option<IpAddr>,
    /// A DNS name that bots use instead of `address`.
    pub api_host: Option<String>,
    /// Serves the API over TLS on a loopback address too. Any other address always has TLS.
    #[serde(default)]
    pub loopback_tls: bool,
    pub api_port: Option<u16>,
    pub peer_port: Option<u16>,
    pub catch_up_port: Option<u16>,
    /// Replaces `ledger.rpc_url` for this machine.
    pub solana_rpc_url: Option<String>,
    /// Replaces `ledger.own_fallback_rpc_url` for this machine.
    pub solana_fallback_rpc_url: Option<String>,
}

impl Machine {
    pub fn from_address(address: IpAddr) -> Self {
        Self {
            address,
            listen_address: None,
            api_host: None,
            loopback_tls: false,
            api_port: None,
            peer_port: None,
            catch_up_port: None,
            solana_rpc_url: None,
            solana_fallback_rpc_url: None,
        }
    }

    pub(crate) fn validate(&self) -> Result<(), ConfigError> {
        let is_unicast = !self.address.is_unspecified() && !self.address.is_multicast();
        check_value(is_unicast, "address", self.address, "expected the IP address of one machine")?;
        if let Some(host) = &self.api_host {
            check_value(DnsName::try_from(host.as_str()).is_ok(), "api_host", host, "expected a DNS name")?;
        }
        let ExecutorAddresses { peer, catch_up, api } = self.get_public_addresses();
        for (key, address) in [("api_port", api), ("peer_port", peer), ("catch_up_port", catch_up)] {
            check_range(format_args!("machine {}: {key}", self.address), address.port(), 1..=u16::MAX)?;
        }
        Ok(())
    }

    /// Points `ledger` at this machine's own nodes, if it names any.
    pub(crate) fn update_ledger(&self, ledger: &mut LedgerConfig) -> Result<(), ConfigError> {
        if self.solana_rpc_url.is_none() && self.solana_fallback_rpc_url.is_none() {
            return Ok(());
        }
        let LedgerConfig::Solana(solana) = ledger else {
            let key = if self.solana_rpc_url.is_some() { "solana_rpc_url" } else { "solana_fallback_rpc_url" };
            return Err(ConfigError::from_message(format_args!("{key} needs ledger.kind = \"solana\"")));
        };
        if let Some(url) = &self.solana_rpc_url {
            solana.rpc_url.clone_from(url);
        }
        solana.own_fallback_rpc_url = self.solana_fallback_rpc_url.clone().or(solana.own_fallback_rpc_url.take());
        Ok(())
    }

    pub(crate) fn get_public_addresses(&self) -> ExecutorAddresses {
        self.get_addresses(self.address)
    }

    pub(crate) fn get_listen_addresses(&self) -> ExecutorAddresses {
        self.get_addresses(self.listen_address.unwrap_or(self.address))
    }

    /// Returns a plain HTTP URL only if the API is confined to loopback.
    pub(crate) fn get_api_url(&self) -> String {
        let (public, listen) = (self.get_public_addresses().api, self.get_listen_addresses().api);
        match &self.api_host {
            Some(host) => format!("https://{host}:{}", public.port()),
            None if !self.loopback_tls && public.ip().is_loopback() && listen.ip().is_loopback() => {
                format!("http://{public}")
            }
            None => format!("https://{public}"),
        }
    }

    fn get_addresses(&self, ip_address: IpAddr) -> ExecutorAddresses {
        ExecutorAddresses {
            peer: SocketAddr::new(ip_address, self.peer_port.unwrap_or(DEFAULT_PEER_PORT)),
            catch_up: SocketAddr::new(ip_address, self.catch_up_port.unwrap_or(DEFAULT_CATCH_UP_PORT)),
            api: SocketAddr::new(ip_address, self.api_port.unwrap_or(DEFAULT_API_PORT)),
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RegionEntry {
    ledger_rtt_ms: f64,
    ledger: Option<LedgerConfig>,
    machines: Vec<Machine>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ClusterFile {
    name: Option<String>,
    local_rtt_ms: Option<f64>,
    data_root: Option<PathBuf>,
    ledger: Option<LedgerConfig>,
    regions: IndexMap<String, RegionEntry>,
    #[serde(default, rename = "link")]
    links: Vec<Link>,
    #[serde(default, rename = "token")]
    tokens: Vec<TokenGrant>,
    #[serde(default)]
    settings: Settings,
    #[serde(default)]
    limits: Limits,
}

impl ClusterPlan {
    /// Reads a cluster file. The plan has one new fee payer.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut plan = Self::parse(&read_text(path)?).with_path(path)?;
        for executor in &mut plan.executors {
            if let LedgerConfig::Solana(solana) = &mut executor.ledger {
                solana.tpu_identity_file = solana.tpu_identity_file.take().map(|file| get_directory(path).join(file));
            }
        }
        Ok(plan)
    }

    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        let mut file: ClusterFile = parse_toml(text)?;
        let mut ledgers = file.regions.values().filter_map(|region| region.ledger.as_ref()).chain(&file.ledger);
        if ledgers.any(|ledger| matches!(ledger, LedgerConfig::Solana(_))) {
            let (table, defaults) = (parse_toml::<toml::Table>(text)?, SolanaConfig::create_default_settings());
            let is_absent = |name, key| table.get(name).and_then(|table| table.get(key)).is_none();
            for (key, value, default) in [
                ("slot_ms", &mut file.settings.slot_ms, defaults.slot_ms),
                ("lifetime_slots", &mut file.settings.lifetime_slots, defaults.lifetime_slots),
                ("max_blockhash_age", &mut file.settings.max_blockhash_age, defaults.max_blockhash_age),
            ] {
                if is_absent("settings", key) {
                    *value = default;
                }
            }
            if is_absent("limits", "allowed_programs") {
                file.limits.allowed_programs = SolanaConfig::list_default_programs();
            }
        }
        file.settings.validate()?;
        let topology = file.build_topology()?;
        let executors = file.build_executor_plans(&topology)?;
        let tokens = if file.tokens.is_empty() { create_default_grants() } else { file.tokens };
        Ok(Self { settings: file.settings, limits: file.limits, tokens, ..Self::new(topology, executors) })
    }
}

impl ClusterFile {
    fn build_topology(&self) -> Result<Topology, ConfigError> {
        let machine_count = self.get_machines().count();
        check_value([3, 5, 7].contains(&machine_count), "number of machines", machine_count, "expected 3, 5 or 7")?;
        let to_region = |(name, entry): (&String, &RegionEntry)| {
            (name.clone(), Region { executor_count: entry.machines.len(), ledger_rtt_ms: entry.ledger_rtt_ms })
        };
        Topology::try_from(TopologyFile {
            name: self.name.clone().unwrap_or_else(|| "cluster".to_owned()),
            local_rtt_ms: self.local_rtt_ms.unwrap_or(DEFAULT_LOCAL_RTT_MS),
            regions: self.regions.iter().map(to_region).collect(),
            links: self.links.clone(),
        })
    }

    fn get_machines(&self) -> impl Iterator<Item = &Machine> {
        self.regions.values().flat_map(|region| &region.machines)
    }

    fn build_executor_plans(&self, topology: &Topology) -> Result<Vec<ExecutorPlan>, ConfigError> {
        self.get_machines().try_for_each(Machine::validate)?;
        let routes: Vec<_> = self.get_machines().map(Machine::get_public_addresses).collect();
        check_unique("address and peer_port", routes.iter().map(|route| route.peer))?;
        check_unique(
            "address and api_port or catch_up_port",
            routes.iter().flat_map(|route| [route.api, route.catch_up]),
        )?;
        let is_local = routes[0].peer.ip().is_loopback();
        let default_data_root = (!is_local).then_some(Path::new(DEFAULT_DATA_ROOT));
        let data_root = self.data_root.as_deref().or(default_data_root);
        if let Some(path) = data_root {
            check_value(path.is_absolute(), "data_root", path, "expected an absolute path")?;
        }
        let build_plan = |(index, machine): (usize, &Machine)| {
            let requirement = "expected loopback addresses for all machines or for none";
            check_value(machine.address.is_loopback() == is_local, "address", machine.address, requirement)?;
            let region_name = topology.get_region_name(topology.get_region_index(index));
            let mut ledger = self.regions[region_name].ledger.clone().or(self.ledger.clone()).ok_or_else(|| {
                ConfigError::from_message(format_args!("missing table [ledger] or [regions.{region_name}.ledger]"))
            })?;
            machine.update_ledger(&mut ledger)?;
            Ok(ExecutorPlan {
                listen: machine.get_listen_addresses(),
                routes: routes.clone(),
                ledger,
                api_url: machine.get_api_url(),
                remote_data_dir: data_root.map(|root| root.join(&topology.get_executor_names()[index])),
            })
        };
        self.get_machines().enumerate().map(build_plan).collect()
    }
}

fn create_default_grants() -> Vec<TokenGrant> {
    let create_grant = |(name, scopes): (&str, Vec<Scope>)| TokenGrant {
        name: name.to_owned(),
        scopes,
        max_requests_per_s: TokenGrant::get_default_rate(),
    };
    [("bot", TokenGrant::get_default_scopes()), ("operator", vec![Scope::Read, Scope::Admin])].map(create_grant).into()
}
