//! Starts, watches and stops the processes of a cluster.

use std::io::BufReader;
use std::net::TcpStream;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use quorate_config::{ClientConfig, ExecutorConfig};
use quorate_shim::{Shim, ignore_missing};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::clones::ExecutorClone;
use super::directory::ClusterDirectory;
use super::readiness::POLLING_INTERVAL;
use super::{ClusterDescription, ClusterOptions, ExecutorDescription, LedgerDescription};
use crate::active_fault::{ActiveFault, list_targets};
use crate::emulator::ControlClient;
use crate::fault::FaultKind;
use crate::groups::{ExecutorNumber, ExecutorNumbers, Groups};
use crate::network::NetworkLayout;
use crate::process::{Launcher, ManagedProcess};
use crate::timeline::Timeline;

const LEDGER_START_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a process gets between SIGTERM and SIGKILL. The ledger has its arrival record to write out.
const EXECUTOR_EXIT_TIMEOUT: Duration = Duration::from_secs(2);
const LEDGER_EXIT_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Executor {
    pub process: ManagedProcess,
    pub config: ExecutorConfig,
    pub program: PathBuf,
    pub shim: Option<Arc<Shim>>,
    /// Whether the supervisor has sent SIGSTOP to the current incarnation.
    pub is_paused: bool,
    /// Its files may already be those of a new machine, so it must not start.
    pub is_being_replaced: bool,
    /// Counts the changes to the data directory that the supervisor made, and that the shim therefore did not see.
    pub disk_change_count: u64,
    pub clone: Option<ExecutorClone>,
}

impl Executor {
    fn iter_processes(&mut self) -> impl Iterator<Item = &mut ManagedProcess> {
        [&mut self.process].into_iter().chain(self.clone.as_mut().map(|clone| &mut clone.process))
    }
}

/// The mutable state of a cluster. `injection.rs` adds the faults.
pub struct Supervisor {
    pub options: ClusterOptions,
    pub groups: Groups,
    pub directory: ClusterDirectory,
    pub network: NetworkLayout,
    /// By executor number.
    pub executors: Vec<Executor>,
    pub ledger: ManagedProcess,
    pub emulator: ManagedProcess,
    pub faults: Vec<ActiveFault>,
    pub applied_fault_count: u64,
    pub random: SmallRng,
    pub timeline: Timeline,
    /// Whether `cluster.json` exists and follows each change.
    pub is_description_published: bool,
    emulator_control: Option<ControlClient>,
    api_token: String,
    program: PathBuf,
    pub launcher: Launcher,
}

/// Executors run in another working directory, so their program needs an absolute path.
pub fn resolve_program(path: &Path) -> Result<PathBuf> {
    ensure!(path.is_file(), "no such file: program={}", path.display());
    Ok(std::path::absolute(path)?)
}

impl Supervisor {
    /// Starts no process yet.
    pub fn new(
        options: ClusterOptions,
        groups: Groups,
        directory: ClusterDirectory,
        network: NetworkLayout,
        configs: &[ExecutorConfig],
    ) -> Result<Self> {
        let program = resolve_program(&options.program.clone().map_or_else(std::env::current_exe, Ok)?)?;
        let executor_program = resolve_program(options.executor_program.as_ref().unwrap_or(&program))?;
        let create_process = |name: &str| ManagedProcess::new(name, directory.get_log_path(name));
        let create_executor = |config: &ExecutorConfig| -> Result<Executor> {
            // The shim's journals hold hard links to the executor's files.
            let get_device = |path: &Path| path.metadata().map(|metadata| metadata.dev()).ok();
            let is_mount = get_device(&config.data_dir).is_some_and(|id| Some(id) != get_device(directory.get_root()));
            let create_shim = || Shim::create(&config.data_dir, &directory.get_shim_directory(&config.name));
            let shim = (options.load_shim && !is_mount).then(create_shim);
            Ok(Executor {
                process: create_process(&config.name),
                config: config.clone(),
                program: executor_program.clone(),
                shim: shim.transpose().context("cannot install the fault injection shim")?.map(Arc::new),
                is_paused: false,
                is_being_replaced: false,
                disk_change_count: 0,
                clone: None,
            })
        };
        Ok(Self {
            executors: configs.iter().map(create_executor).collect::<Result<_>>()?,
            ledger: create_process("ledger"),
            emulator: create_process("emulator"),
            faults: Vec::new(),
            applied_fault_count: 0,
            random: SmallRng::seed_from_u64(options.seed),
            timeline: Timeline::default(),
            is_description_published: false,
            emulator_control: None,
            api_token: ClientConfig::load(&directory.get_client_config_path())?
                .load_token()?
                .expose_secret()
                .to_owned(),
            launcher: Launcher::start(&program)?,
            program,
            options,
            groups,
            directory,
            network,
        })
    }

    pub fn start_processes(&mut self) -> Result<()> {
        self.start_emulator()?;
        self.start_ledger()?;
        (0..self.executors.len()).try_for_each(|number| self.start_executor(number))
    }

    fn start_emulator(&mut self) -> Result<()> {
        let mut command = self.launcher.create_command(&self.program);
        command.arg("emulator").stdin(Stdio::piped()).stdout(Stdio::piped());
        command.args(self.options.cpu_plan.as_ref().map(|plan| format!("--cpus={}", plan.emulator)));
        let child = self.emulator.start(&self.launcher, command, &mut self.timeline)?;
        let (requests, responses) = child.stdin.take().zip(child.stdout.take()).expect("both streams are pipes");
        let control = ControlClient::start(requests, BufReader::new(responses), &self.network.plan);
        self.emulator_control = Some(control.map_err(|_| self.emulator.create_error("failed to start"))?);
        self.update_conditions()
    }

    pub fn get_emulator_control(&mut self) -> Result<&mut ControlClient> {
        self.emulator_control.as_mut().context("the cluster has shut down")
    }

    /// Returns once the ledger accepts connections.
    pub fn start_ledger(&mut self) -> Result<()> {
        if let Some(options) = self.options.validator.clone() {
            return self.start_validator(&options);
        }
        let (network, settings) = (&self.network, &self.executors[0].config.settings);
        let mut command = self.launcher.create_command(&self.program);
        command.args(["ledger", "--data-dir"]).arg(self.directory.get_ledger_directory()).args([
            format!("--submission-address={}", network.ledger.submission_address),
            format!("--feed-address={}", network.ledger.feed_address),
            format!("--rpc-address={}", network.ledger_rpc_address),
            format!("--slot-ms={}", settings.slot_ms),
            format!("--max-blockhash-age={}", settings.max_blockhash_age),
        ]);
        if !self.directory.get_ledger_directory().exists() {
            command.arg(format!("--seed={}", self.options.seed));
            command.arg(format!("--account-count={}", self.options.account_count));
        }
        if let Some(plan) = &self.options.cpu_plan {
            command.args([format!("--cpus={}", plan.ledger), format!("--background-cpus={}", plan.background)]);
        }
        command.args(&self.options.ledger_arguments).stdout(self.ledger.open_log()?);
        self.ledger.start(&self.launcher, command, &mut self.timeline)?;
        let deadline = Instant::now() + LEDGER_START_TIMEOUT;
        while TcpStream::connect(network.ledger_rpc_address).is_err() {
            if self.ledger.poll_exit(&mut self.timeline)? || Instant::now() >= deadline {
                return Err(self.ledger.create_error("failed to start"));
            }
            std::thread::sleep(POLLING_INTERVAL);
        }
        Ok(())
    }

    pub fn start_executor(&mut self, number: ExecutorNumber) -> Result<()> {
        let executor = &mut self.executors[number];
        let data_dir = &executor.config.data_dir;
        if !data_dir.exists() {
            std::fs::create_dir_all(data_dir)
                .with_context(|| format!("cannot create data_dir={}", data_dir.display()))?;
            executor.shim.as_deref().map_or(Ok(()), Shim::discard_journals)?;
        }
        let mut command = self.launcher.create_command(&executor.program);
        command.args(["executor", "--config"]).arg(self.directory.get_executor_config_path(&executor.config.name));
        command.args(self.options.cpu_plan.as_ref().map(|plan| format!("--cpus={}", plan.executors[number])));
        command.args(self.options.cpu_plan.as_ref().map(|plan| format!("--background-cpus={}", plan.background)));
        command.stdout(executor.process.open_log()?);
        if let Some(shim) = &executor.shim {
            shim.configure_command(&mut command);
        }
        executor.is_paused = false;
        executor.process.start(&self.launcher, command, &mut self.timeline).map(drop)
    }

    /// Reaps the processes that have exited, so that none stays a zombie. It restarts nothing.
    pub fn reap_processes(&mut self) -> Result<()> {
        let processes = self.executors.iter_mut().flat_map(Executor::iter_processes);
        let mut has_changed = false;
        for process in processes.chain([&mut self.ledger, &mut self.emulator]) {
            has_changed |= process.poll_exit(&mut self.timeline)?;
        }
        if has_changed { self.update_description() } else { Ok(()) }
    }

    /// Returns the executors that an active fault of a matching kind targets.
    pub fn find_targets(&self, is_match: impl Fn(&FaultKind) -> bool) -> ExecutorNumbers {
        list_targets(&self.groups, self.faults.iter().filter(|active| is_match(&active.fault.kind)))
    }

    /// Returns the executors that no fault keeps from serving. It is an error if one of those, the ledger or the
    /// emulator is down.
    pub fn check_processes(&self) -> Result<ExecutorNumbers> {
        let faulty = self.find_targets(|kind| {
            kind.kills_targets() || matches!(kind, FaultKind::Pause | FaultKind::DiskFull | FaultKind::Clone { .. })
        });
        let mut expected = &self.groups.list_all_executors() - &faulty;
        expected.retain(|&number| !self.executors[number].is_being_replaced);
        let executors = expected.iter().map(|&number| &self.executors[number].process);
        match [&self.emulator, &self.ledger].into_iter().chain(executors).find(|process| !process.is_running()) {
            Some(process) => Err(process.create_error("has exited")),
            None => Ok(expected),
        }
    }

    pub fn describe_cluster(&self) -> ClusterDescription {
        let (config, topology) = (&self.executors[0].config, &self.options.topology);
        let describe_executor = |Executor { process, config, clone, .. }: &Executor| ExecutorDescription {
            name: config.name.clone(),
            region: config.get_region_name(config.get_own_index()).to_owned(),
            group: config.ownership.group,
            pid: process.pid,
            is_running: process.is_running(),
            http_url: config.executors[config.get_own_index()].api_url.clone(),
            grpc_url: config.executors[config.get_own_index()].api_url.clone(),
            data_dir: config.data_dir.clone(),
            config: self.directory.get_executor_config_path(&config.name),
            log: process.log_path.clone(),
            clone: clone.as_ref().map(ExecutorClone::describe_clone),
        };
        let describe_region =
            |region: &str| (region.to_owned(), self.directory.get_regional_client_config_path(region));
        let default_fee_payer = config.fee_payers.iter().max_by_key(|entry| entry.default_from_slot);
        ClusterDescription {
            api_token: self.api_token.clone(),
            fee_payer: default_fee_payer.expect("a valid configuration has a fee payer").address.to_string(),
            record_payer: config.record_payer.address.to_string(),
            lifetime_slots: config.settings.lifetime_slots,
            slot_ms: config.settings.slot_ms,
            topology: topology.get_name().to_owned(),
            client_config: self.directory.get_client_config_path(),
            regional_client_configs: topology.get_region_names().map(describe_region).collect(),
            ledger: LedgerDescription {
                rpc_url: format!("http://{}", self.network.ledger_rpc_address),
                submission_address: self.network.ledger.submission_address,
                feed_address: self.network.ledger.feed_address,
                pid: self.ledger.pid,
                data_dir: self.directory.get_ledger_directory(),
                log: self.ledger.log_path.clone(),
            },
            emulator_pid: self.emulator.pid,
            executors: self.executors.iter().map(describe_executor).collect(),
        }
    }

    pub fn update_description(&self) -> Result<()> {
        if self.is_description_published { self.describe_cluster().save(&self.directory) } else { Ok(()) }
    }

    /// Stops the executors, then the emulator, then the ledger, whose record is then complete.
    pub fn stop_processes(&mut self) -> Result<()> {
        self.is_description_published = false;
        ignore_missing(std::fs::remove_file(self.directory.get_description_path()))?;
        self.faults.retain(|active| active.rotates_at.is_none());
        let executors = self.executors.iter_mut().flat_map(Executor::iter_processes).collect();
        terminate_processes(executors, EXECUTOR_EXIT_TIMEOUT, &mut self.timeline)?;
        terminate_processes(vec![&mut self.emulator], Duration::ZERO, &mut self.timeline)?;
        self.emulator_control = None;
        terminate_processes(vec![&mut self.ledger], LEDGER_EXIT_TIMEOUT, &mut self.timeline)
    }
}

fn terminate_processes(
    mut processes: Vec<&mut ManagedProcess>,
    timeout: Duration,
    timeline: &mut Timeline,
) -> Result<()> {
    let deadline = Instant::now() + timeout;
    for process in &mut processes {
        process.poll_exit(timeline)?;
        process.send_signal(libc::SIGTERM);
        process.send_signal(libc::SIGCONT);
    }
    for process in processes {
        process.wait_for_exit_until(deadline, timeline)?;
        process.send_signal(libc::SIGKILL);
        process.wait_for_exit(timeline)?;
    }
    Ok(())
}
