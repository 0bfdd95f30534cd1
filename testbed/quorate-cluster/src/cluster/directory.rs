//! The directory of a local cluster: its layout, its creation, and its reuse on other ports.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use quorate_config::{
    ClientConfig, ClusterLayout, ClusterPlan, Endpoint, ExecutorConfig, LedgerConfig, Scope, SolanaConfig, TokenGrant,
    Topology, initialize_cluster, write_toml,
};
use quorate_types::Priority;

use super::ClusterOptions;
use crate::groups::Groups;
use crate::network::NetworkLayout;

pub(super) const TOKEN_NAME: &str = "testbed";
const MAX_TOKEN_RATE_PER_S: u32 = 100_000_000;

/// Extends the layout of `quorate init`.
#[derive(Clone)]
pub struct ClusterDirectory {
    layout: ClusterLayout,
}

impl ClusterDirectory {
    pub fn new(root: &Path) -> Result<Self> {
        Ok(Self { layout: ClusterLayout::new(root)? })
    }

    pub fn get_root(&self) -> &Path {
        &self.layout.root
    }

    pub fn get_description_path(&self) -> PathBuf {
        self.get_root().join("cluster.json")
    }

    pub fn get_executor_config_path(&self, name: &str) -> PathBuf {
        self.layout.get_executor_config_path(name)
    }

    /// Its endpoints reach the executors directly.
    pub fn get_client_config_path(&self) -> PathBuf {
        self.layout.get_client_config_path(TOKEN_NAME)
    }

    /// Its endpoints pass through the emulator with the delays of `region`.
    pub fn get_regional_client_config_path(&self, region: &str) -> PathBuf {
        self.get_client_config_path().with_file_name(format!("client-{region}.toml"))
    }

    pub fn get_ledger_directory(&self) -> PathBuf {
        self.get_root().join("ledger")
    }

    pub fn get_log_path(&self, process_name: &str) -> PathBuf {
        self.get_root().join("logs").join(format!("{process_name}.log"))
    }

    pub fn get_shim_directory(&self, name: &str) -> PathBuf {
        self.get_root().join("shim").join(name)
    }

    pub fn get_snapshots_directory(&self) -> PathBuf {
        self.get_root().join("snapshots")
    }

    /// Creates the directory if it is missing, and keeps other supervisors out until the result is dropped.
    pub fn lock_exclusively(&self) -> Result<File> {
        let root = self.get_root();
        fs::create_dir_all(root.join("logs")).with_context(|| format!("cannot create data_dir={}", root.display()))?;
        let lock = File::open(root)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another cluster is running in data_dir={}", root.display()),
            result => Ok(result.map(|()| lock)?),
        }
    }

    /// Returns the topology and the group count of the cluster in this directory, if there is one.
    pub fn find_topology(&self) -> Result<Option<(Topology, usize)>> {
        if !self.get_client_config_path().exists() {
            return Ok(None);
        }
        let client = ClientConfig::load(&self.get_client_config_path())?;
        let groups = &ExecutorConfig::load(&self.get_executor_config_path(&client.endpoints[0].name))?.document.groups;
        Ok(Some((groups[0].topology.clone(), groups.len())))
    }

    /// Creates the cluster unless it exists, and points its configuration at `network`.
    pub fn provision_cluster(
        &self,
        options: &ClusterOptions,
        groups: &Groups,
        network: &NetworkLayout,
    ) -> Result<Vec<ExecutorConfig>> {
        match self.find_topology()? {
            Some((topology, group_count)) => {
                let root = self.get_root().display();
                ensure!(
                    topology == options.topology,
                    "topology={} differs from the topology {} of the cluster in data_dir={root}",
                    options.topology.get_name(),
                    topology.get_name(),
                );
                ensure!(
                    group_count == options.group_count,
                    "group_count={} differs from the group count {group_count} of the cluster in data_dir={root}",
                    options.group_count,
                );
            }
            None => self.create_cluster(options, network)?,
        }
        let configs = self.update_executor_configs(options, network)?;
        self.update_client_configs(groups, network)?;
        Ok(configs)
    }

    fn create_cluster(&self, options: &ClusterOptions, network: &NetworkLayout) -> Result<()> {
        let mut executors = network.executors.clone();
        if let Some(validator) = &options.validator {
            let ledger = validator.update_config(None, network.get_validator_addresses(), &options.settings);
            executors.iter_mut().for_each(|executor| executor.ledger = ledger.clone());
        }
        let (first_group, other_groups) = executors.split_at(options.topology.get_executor_count());
        let mut plan = ClusterPlan::new(options.topology.clone(), first_group.to_vec());
        other_groups.chunks(first_group.len()).for_each(|members| plan.add_group(&options.topology, members.to_vec()));
        plan.settings = options.settings.clone();
        plan.limits = options.limits.clone();
        if options.validator.is_some() {
            plan.limits.allowed_programs = SolanaConfig::list_default_programs();
        }
        let max_requests_per_s = options.token_rate_per_s.unwrap_or(MAX_TOKEN_RATE_PER_S);
        let create_grant =
            |name| TokenGrant { name, scopes: Scope::ALL.into(), max_requests_per_s, max_priority: Priority::High };
        plan.tokens.extend(options.list_token_names().into_iter().map(create_grant));
        let cluster = initialize_cluster(&plan, self.get_root())?;
        if options.preloaded_intent_count > 0 {
            super::preload::preload_intents(&cluster.configs, options.preloaded_intent_count)?;
        }
        Ok(())
    }

    fn update_executor_configs(
        &self,
        options: &ClusterOptions,
        network: &NetworkLayout,
    ) -> Result<Vec<ExecutorConfig>> {
        let (root, mut cluster) = (self.get_root(), quorate_config::ClusterDirectory::open(self.get_root())?);
        let select_ledger = |(index, existing): (usize, &ExecutorConfig)| match (&existing.ledger, &options.validator) {
            (LedgerConfig::Simulated(_), None) => Ok(network.executors[index].ledger.clone()),
            (LedgerConfig::Solana(solana), Some(validator)) => {
                Ok(validator.update_config(Some(solana), network.node_addresses[index], &existing.settings))
            }
            (LedgerConfig::Simulated(_), Some(_)) => bail!("data_dir={} uses the simulated ledger", root.display()),
            (LedgerConfig::Solana(_), None) => {
                bail!("data_dir={} needs --ledger solana --validator-binary FILE", root.display())
            }
        };
        let ledgers = cluster.get_configs().iter().enumerate().map(select_ledger).collect::<Result<Vec<_>>>()?;
        cluster.set_local_addresses(&network.executors, |index, file| {
            (file.ledger, file.data_dir) = (ledgers[index].clone(), self.layout.get_data_directory(&file.name));
            file.routes.extend(network.list_forwarding_routes(index));
            super::replacement::add_second_routes(&mut file.routes);
        })?;
        Ok(cluster.get_configs().to_vec())
    }

    fn update_client_configs(&self, groups: &Groups, network: &NetworkLayout) -> Result<()> {
        let mut config = ClientConfig::load(&self.get_client_config_path())?;
        let find_number = |endpoint: &Endpoint| {
            groups.find_executor(&endpoint.name).with_context(|| format!("unknown endpoint name={:?}", endpoint.name))
        };
        let numbers = config.endpoints.iter().map(find_number).collect::<Result<Vec<_>>>()?;
        for (endpoint, &number) in config.endpoints.iter_mut().zip(&numbers) {
            endpoint.url.clone_from(&network.executors[number].api_url);
        }
        write_toml(&self.get_client_config_path(), &config)?;
        for (region, addresses) in groups.get_topologies()[0].get_region_names().zip(&network.client_addresses) {
            config.region = Some(region.to_owned());
            for (endpoint, &number) in config.endpoints.iter_mut().zip(&numbers) {
                endpoint.url = format!("http://{}", addresses[number]);
            }
            write_toml(&self.get_regional_client_config_path(region), &config)?;
        }
        Ok(())
    }
}
