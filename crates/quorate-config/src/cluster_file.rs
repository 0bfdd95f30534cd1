//! The cluster file, from which `quorate init` creates a deployment and `quorate apply` changes it.

use std::path::{Path, PathBuf};

use indexmap::IndexMap;
use quorate_transaction::Limits;
use quorate_types::{GroupId, MAX_GROUP_COUNT};
use serde::{Deserialize, Serialize};

use crate::error::{ConfigError, WithPath, check_range, check_unique, check_value};
use crate::executor_config::ExecutorConfig;
use crate::files::{get_directory, parse_toml, read_text};
use crate::initialize::{ClusterPlan, ExecutorPlan, GroupPlan};
use crate::ledger::{LedgerConfig, LedgerTable, SolanaConfig};
use crate::machine::Machine;
use crate::settings::Settings;
use crate::tokens::{Scope, TokenGrant};
use crate::topology::{Link, Region, Topology, TopologyFile};

const DEFAULT_DATA_ROOT: &str = "/var/lib/quorate";
const DEFAULT_LOCAL_RTT_MS: f64 = 0.5;
const HEADER: &str =
    "# Edit this file, and then run `quorate apply`. docs/reference/configuration.md describes every key.\n\n";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RegionEntry {
    ledger_rtt_ms: f64,
    ledger: Option<LedgerConfig>,
    machines: Vec<Machine>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ClusterFile {
    name: Option<String>,
    local_rtt_ms: Option<f64>,
    data_root: Option<PathBuf>,
    #[serde(default, skip_serializing_if = "LedgerTable::is_empty")]
    pub ledger: LedgerTable,
    regions: IndexMap<String, RegionEntry>,
    #[serde(default, rename = "link", skip_serializing_if = "Vec::is_empty")]
    links: Vec<Link>,
    #[serde(default, rename = "token", skip_serializing_if = "Vec::is_empty")]
    pub tokens: Vec<TokenGrant>,
    #[serde(default, skip_serializing)]
    settings: Settings,
    #[serde(default)]
    pub limits: Limits,
}

/// Returns whether only `quorate init` reads the dotted `key`, whose value is then in the executors' own files.
pub(crate) fn is_initial_key(key: &str) -> bool {
    let mut names = key.split('.');
    match names.next() {
        Some("data_root" | "settings") => true,
        Some("ledger") => names.next().is_some_and(|name| name != "watch"),
        Some("regions") => names.skip(1).any(|name| name == "ledger" || name.starts_with("solana_")),
        _ => false,
    }
}

impl ClusterPlan {
    /// Reads a cluster file. The plan has one new fee payer.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut plan = Self::parse(&read_text(path)?).with_path(path)?;
        for executor in plan.iter_executors_mut() {
            if let LedgerConfig::Solana(solana) = &mut executor.ledger {
                solana.tpu_identity_file = solana.tpu_identity_file.take().map(|file| get_directory(path).join(file));
            }
        }
        Ok(plan)
    }

    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        let file = ClusterFile::parse(text, false)?;
        file.settings.validate()?;
        let create_group =
            |topology: Topology| Ok(GroupPlan { executors: file.build_executor_plans(&topology)?, topology });
        let groups = file.build_topologies()?.into_iter().map(create_group).collect::<Result<Vec<_>, ConfigError>>()?;
        let defaults = Self::new(groups[0].topology.clone(), Vec::new());
        let tokens = file.list_grants();
        let ClusterFile { settings, limits, ledger: LedgerTable { watch: watch_rules, .. }, .. } = file;
        Ok(Self { groups, settings, limits, tokens, watch_rules, source_text: Some(text.to_owned()), ..defaults })
    }
}

impl ClusterFile {
    /// The defaults are Solana's if `is_solana` is true or the file names that ledger.
    pub fn parse(text: &str, is_solana: bool) -> Result<Self, ConfigError> {
        let mut file: Self = parse_toml(text)?;
        let mut ledgers = file.regions.values().filter_map(|region| region.ledger.as_ref()).chain(&file.ledger.config);
        if is_solana || ledgers.any(|ledger| matches!(ledger, LedgerConfig::Solana(_))) {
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
        file.validate_machines()?;
        Ok(file)
    }

    /// Returns the `[[token]]` entries, or the default ones if there is none.
    pub fn list_grants(&self) -> Vec<TokenGrant> {
        if self.tokens.is_empty() { create_default_grants() } else { self.tokens.clone() }
    }

    /// Returns the file that `quorate apply` finds equal to the document of `configs`.
    pub fn format_text(configs: &[ExecutorConfig]) -> Result<String, ConfigError> {
        let (document, topology) = (&configs[0].document, TopologyFile::from(configs[0].topology.clone()));
        let create_entry = |(name, region): (String, Region)| {
            let configs =
                configs.iter().filter(|config| config.topology.find_listing(config.get_own_index()).0 == name);
            let machines = configs.map(ExecutorConfig::describe_machine).collect();
            (name, RegionEntry { ledger_rtt_ms: region.ledger_rtt_ms, ledger: None, machines })
        };
        let file = Self {
            name: Some(topology.name),
            local_rtt_ms: Some(topology.local_rtt_ms),
            data_root: None,
            ledger: LedgerTable { config: None, watch: document.watch_rules.clone() },
            regions: topology.regions.into_iter().map(create_entry).collect(),
            links: topology.links,
            tokens: document.tokens.list_grants(),
            settings: Settings::default(),
            limits: document.limits.clone(),
        };
        Ok(HEADER.to_owned() + &toml::to_string(&file).map_err(ConfigError::from_message)?)
    }

    /// Returns those of `g0`, `g1` and so on.
    pub fn build_topologies(&self) -> Result<Vec<Topology>, ConfigError> {
        self.iter_groups().map(|group| Ok(self.build_topology(group)?.with_group(group))).collect()
    }

    fn iter_groups(&self) -> impl Iterator<Item = GroupId> {
        (0..=self.get_all_machines().map(|machine| machine.group.0).max().unwrap_or(0)).map(GroupId)
    }

    fn build_topology(&self, group: GroupId) -> Result<Topology, ConfigError> {
        let to_region = |(name, entry): (&String, &RegionEntry)| {
            let executor_count = entry.machines.iter().filter(|machine| machine.group == group).count();
            (name.clone(), Region { executor_count, ledger_rtt_ms: entry.ledger_rtt_ms })
        };
        let topology = Topology::try_from(TopologyFile {
            name: self.name.clone().unwrap_or_else(|| "cluster".to_owned()),
            local_rtt_ms: self.local_rtt_ms.unwrap_or(DEFAULT_LOCAL_RTT_MS),
            regions: self.regions.iter().map(to_region).collect(),
            links: self.links.clone(),
            moves: Vec::new(),
        })?;
        let mut regions =
            (0..).zip(self.get_machines(group)).filter_map(|(index, own)| Some((index, own.region.as_ref()?)));
        regions.try_fold(topology, |topology, (index, region)| topology.move_executor(index, region))
    }

    /// Returns the machines of `group` by executor index.
    pub fn get_machines(&self, group: GroupId) -> impl Iterator<Item = &Machine> {
        self.get_all_machines().filter(move |machine| machine.group == group)
    }

    fn get_all_machines(&self) -> impl Iterator<Item = &Machine> {
        self.regions.values().flat_map(|region| &region.machines)
    }

    fn validate_machines(&self) -> Result<(), ConfigError> {
        for machine in self.get_all_machines() {
            check_range("the number in a machine's group", machine.group.0 as usize, 0..=MAX_GROUP_COUNT - 1)?;
        }
        let has_one_group = self.iter_groups().count() == 1;
        for group in self.iter_groups() {
            let key = if has_one_group {
                "number of machines".into()
            } else {
                format!("number of machines in group {group}")
            };
            let machine_count = self.get_machines(group).count();
            check_value([3, 5, 7].contains(&machine_count), key, machine_count, "expected 3, 5 or 7")?;
        }
        self.get_all_machines().try_for_each(Machine::validate)?;
        let addresses: Vec<_> = self.get_all_machines().map(Machine::get_public_addresses).collect();
        check_unique("address and peer_port", addresses.iter().map(|[peer, ..]| peer))?;
        let tcp_addresses = addresses.iter().flat_map(|[_, catch_up, api]| [api, catch_up]);
        check_unique("address and api_port or catch_up_port", tcp_addresses)
    }

    fn build_executor_plans(&self, topology: &Topology) -> Result<Vec<ExecutorPlan>, ConfigError> {
        // All plans have the same routes, so no executor gets a `[[route]]`.
        let routes: Vec<_> = self.get_machines(topology.get_group()).map(Machine::get_listen_addresses).collect();
        let is_local = self.get_all_machines().take(1).all(|machine| machine.address.is_loopback());
        let default_data_root = (!is_local).then_some(Path::new(DEFAULT_DATA_ROOT));
        let data_root = self.data_root.as_deref().or(default_data_root);
        if let Some(path) = data_root {
            check_value(path.is_absolute(), "data_root", path, "expected an absolute path")?;
        }
        let build_plan = |(index, machine): (usize, &Machine)| {
            let requirement = "expected loopback addresses for all machines or for none";
            check_value(machine.address.is_loopback() == is_local, "address", &machine.address, requirement)?;
            let region_name = topology.get_region_name(topology.get_region_index(index));
            let mut ledger =
                self.regions[region_name].ledger.clone().or(self.ledger.config.clone()).ok_or_else(|| {
                    ConfigError::from_message(format_args!("missing table [ledger] or [regions.{region_name}.ledger]"))
                })?;
            machine.update_ledger(&mut ledger)?;
            Ok(ExecutorPlan {
                listen: machine.get_listen_addresses(),
                routes: routes.clone(),
                host: Some(machine.address.clone()),
                ledger,
                api_url: machine.get_api_url(),
                remote_data_dir: data_root.map(|root| root.join(&topology.get_executor_names()[index])),
            })
        };
        self.get_machines(topology.get_group()).enumerate().map(build_plan).collect()
    }
}

fn create_default_grants() -> Vec<TokenGrant> {
    let create_grant =
        |(name, scopes): (&str, Vec<Scope>)| TokenGrant::new(name, scopes, TokenGrant::get_default_rate());
    [("bot", TokenGrant::get_default_scopes()), ("operator", vec![Scope::Read, Scope::Admin])].map(create_grant).into()
}

impl ExecutorConfig {
    /// Returns this executor's entry in the cluster file.
    pub(crate) fn describe_machine(&self) -> Machine {
        let member = self.document.iter_members().find(|member| member.name == self.name);
        let addresses = member.expect("new() found the name").get_addresses();
        let (index, group) = (self.get_own_index(), self.ownership.group);
        let region = Some(self.get_region_name(index)).filter(|&name| name != self.topology.find_listing(index).0);
        Machine {
            group,
            region: region.map(str::to_owned),
            ..Machine::from_addresses(&addresses, self.listen.peer.ip())
        }
    }
}
