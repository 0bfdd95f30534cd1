//! A cluster of processes on this machine: the ledger, the network emulator and the executors.

mod clones;
mod cpu_plan;
mod description;
mod directory;
mod http;
mod injection;
mod options;
mod preload;
mod readiness;
mod replacement;
mod rollback;
mod supervisor;
mod usage;
mod validator;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
pub use cpu_plan::{CpuPlan, PlannedLoad};
pub use description::{CloneDescription, ClusterDescription, ExecutorDescription, LedgerDescription};
pub(crate) use directory::ClusterDirectory;
pub use options::ClusterOptions;
use parking_lot::{Mutex, MutexGuard};
use quorate_config::{ClientConfig, ClusterLayout, ExecutorConfig, Token, Topology};
use quorate_shim::ignore_missing;
pub use replacement::ApiAddresses;
use supervisor::{Supervisor, resolve_program};
pub use usage::{ProcessRole, ProcessUsage};
pub use validator::ValidatorOptions;

use crate::active_fault::FaultId;
use crate::emulator::{Lateness, TrafficClass};
use crate::fault::{Fault, FaultKind};
use crate::groups::{ExecutorNumber, ExecutorNumbers, Groups};
use crate::network::{NetworkCounters, NetworkLayout};
use crate::node_proxy::{NodeFault, NodeProxies};
use crate::timeline::TimelineEvent;

const REAPING_INTERVAL: Duration = Duration::from_millis(25);
/// The peak memory of a process that exits by itself is as of the last sample.
const REAPINGS_PER_MEMORY_SAMPLE: u64 = 40;

/// A running cluster. All methods block, and any thread may call them. Dropping it stops every process, and so does
/// the death of the process that owns it. The directory stays.
pub struct LocalCluster {
    supervisor: Arc<Mutex<Supervisor>>,
    directory: ClusterDirectory,
    groups: Groups,
    /// By executor number.
    configs: Vec<ExecutorConfig>,
    /// Present with a validator.
    node_proxies: Option<NodeProxies>,
    api_addresses: ApiAddresses,
    snapshot_lock: Mutex<()>,
    /// One change of the machines runs at a time.
    change_lock: Mutex<()>,
    _directory_lock: File,
}

impl LocalCluster {
    /// Creates or resumes the cluster and starts its processes. The executors are still recovering when it returns.
    pub fn start(options: ClusterOptions) -> Result<Self> {
        let fraction = options.input_skew_fraction;
        ensure!((0.0..=1.0).contains(&fraction), "invalid input_skew_fraction={fraction}, expected 0 to 1");
        let groups = Groups::new(&options.topology, options.group_count)?;
        let directory = ClusterDirectory::new(&options.directory)?;
        let directory_lock = directory.lock_exclusively()?;
        ignore_missing(fs::remove_file(directory.get_description_path()))?;
        let mut network = NetworkLayout::allocate(&groups, directory.get_root(), options.seed)?;
        network.plan.dropped_submissions_path.clone_from(&options.dropped_submissions_path);
        let start_proxies = |_| NodeProxies::start(network.get_validator_addresses(), groups.get_executor_count());
        let node_proxies = options.validator.as_ref().map(start_proxies).transpose()?;
        network.node_addresses = node_proxies.iter().flat_map(NodeProxies::list_addresses).collect();
        let configs = directory.provision_cluster(&options, &groups, &network)?;
        let supervisor =
            Arc::new(Mutex::new(Supervisor::new(options, groups.clone(), directory.clone(), network, &configs)?));
        let cluster = Self {
            supervisor,
            directory,
            groups,
            api_addresses: ApiAddresses::new(&configs),
            change_lock: Mutex::new(()),
            configs,
            node_proxies,
            snapshot_lock: Mutex::new(()),
            _directory_lock: directory_lock,
        };
        cluster.lock_supervisor().start_processes()?;
        let supervisor = Arc::downgrade(&cluster.supervisor);
        std::thread::Builder::new().name("reaper".into()).spawn(move || run_reaper(&supervisor))?;
        Ok(cluster)
    }

    fn lock_supervisor(&self) -> MutexGuard<'_, Supervisor> {
        self.supervisor.lock()
    }

    pub fn get_groups(&self) -> &Groups {
        &self.groups
    }

    /// Returns that of the first group.
    pub fn get_topology(&self) -> &Topology {
        &self.configs[0].topology
    }

    pub fn get_api_addresses(&self) -> &ApiAddresses {
        &self.api_addresses
    }

    /// Returns that of the executor's first machine.
    pub fn get_executor_config(&self, number: ExecutorNumber) -> &ExecutorConfig {
        &self.configs[number]
    }

    pub fn get_ledger_directory(&self) -> PathBuf {
        self.directory.get_ledger_directory()
    }

    /// Returns the configuration of a client in that region. Its endpoints, in executor order, pass the emulator.
    pub fn get_client_config(&self, region_index: usize) -> Result<ClientConfig> {
        let region = self.get_topology().get_region_name(region_index);
        Ok(ClientConfig::load(&self.directory.get_regional_client_config_path(region))?)
    }

    /// Returns where the clients of that region reach each executor through the emulator, by executor number.
    pub fn list_client_addresses(&self, region_index: usize) -> Vec<SocketAddr> {
        self.lock_supervisor().network.client_addresses[region_index].clone()
    }

    /// Returns the tokens that `bot_token_count` has created.
    pub fn load_bot_tokens(&self) -> Result<Vec<Token>> {
        let (layout, names) =
            (ClusterLayout::new(self.directory.get_root())?, self.lock_supervisor().options.list_token_names());
        names[1..]
            .iter()
            .map(|name| Ok(ClientConfig::load(&layout.get_client_config_path(name))?.load_token()?))
            .collect()
    }

    pub fn get_description(&self) -> ClusterDescription {
        self.lock_supervisor().describe_cluster()
    }

    /// Writes `cluster.json`, and keeps it current until the shutdown removes it.
    pub fn publish_description(&self) -> Result<()> {
        let mut supervisor = self.lock_supervisor();
        supervisor.is_description_published = true;
        supervisor.update_description()
    }

    /// Returns once the fault is in effect. A rollback needs an earlier [`Self::take_snapshot`].
    pub fn apply_fault(&self, fault: &Fault) -> Result<FaultId> {
        if fault.kind == FaultKind::Replace {
            return self.replace_machines(fault);
        }
        self.lock_supervisor().apply_fault(fault)
    }

    /// Makes the Solana nodes of `targets` misbehave until [`Self::heal`].
    pub fn apply_node_fault(&self, fault: &NodeFault, targets: &[String]) -> Result<()> {
        let proxies = self.node_proxies.as_ref().context("the faults of a node need --ledger solana")?;
        proxies.apply_fault(fault, &self.resolve_targets(targets)?.context("fault is missing the key `targets`")?)
    }

    /// Restarts the executors that the fault took down, without waiting until they are ready. It does nothing if the
    /// fault is no longer active.
    pub fn undo_fault(&self, id: FaultId) -> Result<()> {
        self.lock_supervisor().undo_fault(id)
    }

    /// Undoes the faults of `targets` and restarts those that are down, whatever the reason. Without targets, it undoes
    /// every fault and restarts the ledger too. It does not wait until they are ready.
    pub fn heal(&self, targets: &[String]) -> Result<()> {
        let targets = self.resolve_targets(targets)?;
        if let Some(proxies) = &self.node_proxies {
            proxies.clear_faults(targets.as_ref().unwrap_or(&self.groups.list_all_executors()));
        }
        self.lock_supervisor().heal_executors(targets)
    }

    /// Sets the program with which `targets`, or all executors, start from now on.
    pub fn set_executor_program(&self, targets: &[String], program: &Path) -> Result<()> {
        let executors = self.resolve_targets(targets)?.unwrap_or(self.groups.list_all_executors());
        let (program, mut supervisor) = (resolve_program(program)?, self.lock_supervisor());
        executors.iter().for_each(|&number| supervisor.executors[number].program.clone_from(&program));
        Ok(())
    }

    fn resolve_targets(&self, targets: &[String]) -> Result<Option<ExecutorNumbers>> {
        (!targets.is_empty()).then(|| self.groups.resolve_names("targets", targets)).transpose()
    }

    /// Returns the events in the order in which they finished.
    pub fn get_timeline(&self) -> Vec<TimelineEvent> {
        self.lock_supervisor().timeline.events.clone()
    }

    /// Returns an error that quotes the emulator's log if it has exited. Nothing restarts it.
    pub fn check_emulator(&self) -> Result<()> {
        let emulator = &self.lock_supervisor().emulator;
        if emulator.is_running() { Ok(()) } else { Err(emulator.create_error("has exited")) }
    }

    /// It fails after the shutdown.
    pub fn get_network_counters(&self) -> Result<NetworkCounters> {
        let mut supervisor = self.lock_supervisor();
        let counters = supervisor.get_emulator_control()?.get_counters()?;
        Ok(NetworkCounters::sum_paths(self.get_topology(), &supervisor.network.roles, &counters))
    }

    /// Returns how late the emulator's deliveries were since the previous call. It fails after the shutdown.
    pub fn take_lateness(&self) -> Result<BTreeMap<TrafficClass, Lateness>> {
        self.lock_supervisor().get_emulator_control()?.take_lateness()
    }

    /// Completes the emulator's file of dropped submissions. It fails after the shutdown.
    pub fn flush_drops(&self) -> Result<()> {
        self.lock_supervisor().get_emulator_control()?.flush_drops()
    }

    /// Stops every process. The ledger's directory is complete afterwards.
    pub fn shutdown(&self) -> Result<()> {
        self.lock_supervisor().stop_processes()
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if let Err(error) = self.shutdown() {
            tracing::error!("cannot shut the cluster down: {error:#}");
        }
    }
}

/// Reaps processes and rotates partitions until the cluster is dropped.
fn run_reaper(supervisor: &Weak<Mutex<Supervisor>>) {
    let mut interval = REAPING_INTERVAL;
    for iteration in 0_u64.. {
        std::thread::sleep(interval);
        let Some(supervisor) = supervisor.upgrade() else { return };
        let mut supervisor = supervisor.lock();
        if let Err(error) = supervisor.reap_processes() {
            tracing::error!("cannot reap processes: {error:#}");
        }
        let rotates_at = supervisor.rotate_partitions().unwrap_or_else(|error| {
            tracing::error!("cannot rotate a partition: {error:#}");
            None
        });
        interval = rotates_at.map_or(REAPING_INTERVAL, |time| REAPING_INTERVAL.min(time - Instant::now()));
        if iteration.is_multiple_of(REAPINGS_PER_MEMORY_SAMPLE) {
            supervisor.sample_processes();
        }
    }
}
