//! The `replace` fault: the operator's procedure with `quorate replace`.
//!
//! An executor's machines alternate between two loopback addresses. Each executor has had its routes to both from the start,
//! so no other gets a new file.

use std::io::{BufRead, BufReader, Read};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::process::{Child, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::RwLock;
use quorate_config::{ExecutorConfig, Route};
use quorate_ledger::get_unix_time_ns;

use super::LocalCluster;
use super::supervisor::Supervisor;
use crate::active_fault::FaultId;
use crate::fault::{Fault, FaultKind};
use crate::groups::{ExecutorNumber, ExecutorNumbers};
use crate::timeline::TimelineEventKind;

const FIRST_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
const SECOND_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 0, 2));
/// The start of the line with which the command asks for the new machine.
const START_REQUEST: &str = "Copy executors/";
const COMMAND_TIMEOUT: &str = "--timeout-s=300";
/// The old machine exits once it has the document. It shares its data directory with the new one, so it cannot stay.
const OLD_MACHINE_TIMEOUT: Duration = Duration::from_millis(500);

/// By executor number: where the present machine's API listens.
#[derive(Clone)]
pub struct ApiAddresses(Arc<RwLock<Vec<SocketAddr>>>);

impl ApiAddresses {
    pub(super) fn new(configs: &[ExecutorConfig]) -> Self {
        Self(Arc::new(RwLock::new(configs.iter().map(|config| config.listen.api).collect())))
    }

    pub fn get_address(&self, number: ExecutorNumber) -> SocketAddr {
        self.0.read()[number]
    }
}

/// Adds the routes to the second address of each peer.
pub(super) fn add_second_routes(routes: &mut Vec<Route>) {
    let convert_route =
        |route: &Route| Route { address: SocketAddr::new(SECOND_ADDRESS, route.address.port).into(), via: route.via };
    routes.extend(Vec::from_iter(routes.iter().map(convert_route)));
}

impl LocalCluster {
    /// Replaces the targets in turn. Returns once the last new machine has the history.
    pub(super) fn replace_machines(&self, fault: &Fault) -> Result<FaultId> {
        let (_guard, mut id) = (self.change_lock.lock(), FaultId::default());
        for number in self.groups.resolve_names("targets", &fault.targets)? {
            id = self
                .replace_machine(number)
                .with_context(|| format!("cannot replace {}", self.configs[number].name))?;
        }
        Ok(id)
    }

    fn replace_machine(&self, number: ExecutorNumber) -> Result<FaultId> {
        let started_at_ns = get_unix_time_ns();
        let mut command = self.lock_supervisor().start_replace_command(number)?;
        let mut lines = BufReader::new(command.stdout.take().expect("it is a pipe")).lines().map_while(Result::ok);
        let is_signed = lines.any(|line| line.starts_with(START_REQUEST));
        let mut supervisor = self.lock_supervisor();
        supervisor.executors[number].is_being_replaced = false;
        let result = is_signed.then(|| supervisor.start_new_machine(number, started_at_ns)).transpose();
        self.api_addresses.0.write()[number] = supervisor.executors[number].config.listen.api;
        drop(supervisor);
        if result.is_err() {
            command.kill()?;
        }
        let mut output = Vec::from_iter(lines).join("\n");
        command.stderr.take().expect("it is a pipe").read_to_string(&mut output)?;
        let (status, id) = (command.wait()?, result?);
        ensure!(status.success(), "`quorate replace` has ended with {status}: {output}");
        id.context("`quorate replace` has asked for no new machine")
    }
}

impl Supervisor {
    fn start_replace_command(&mut self, number: ExecutorNumber) -> Result<Child> {
        let executor = &mut self.executors[number];
        let address = if executor.config.listen.api.ip() == FIRST_ADDRESS { SECOND_ADDRESS } else { FIRST_ADDRESS };
        let mut command = self.launcher.create_command(&executor.program);
        command.args(["replace", &executor.config.name, "--wait", COMMAND_TIMEOUT, &format!("--address={address}")]);
        command.arg("--data-dir").arg(self.directory.get_root()).stdout(Stdio::piped()).stderr(Stdio::piped());
        if let quorate_config::LedgerConfig::Solana(solana) = &executor.config.ledger {
            command.args(["--solana-rpc-url", &solana.rpc_url]);
            command.args(solana.geyser_url.iter().flat_map(|url| ["--solana-geyser-url", url]));
        }
        let child = self.launcher.spawn_child(command)?;
        (executor.is_being_replaced, executor.process.is_exit_expected) = (true, true);
        Ok(child)
    }

    /// The faults of the old machine end with it.
    fn start_new_machine(&mut self, number: ExecutorNumber, started_at_ns: u64) -> Result<FaultId> {
        let executor = &mut self.executors[number];
        executor.process.wait_for_exit_until(Instant::now() + OLD_MACHINE_TIMEOUT, &mut self.timeline)?;
        executor.process.send_signal(libc::SIGKILL);
        executor.process.wait_for_exit(&mut self.timeline)?;
        executor.config = ExecutorConfig::load(&self.directory.get_executor_config_path(&executor.config.name))?;
        let (id, fault) = (FaultId(self.applied_fault_count), Fault::new(FaultKind::Replace, &[&executor.config.name]));
        self.applied_fault_count += 1;
        let event = TimelineEventKind::Applied { id, fault: fault.clone(), executors: vec![number] };
        self.timeline.record_event(started_at_ns, event);
        self.network.set_listen_address(number, self.executors[number].config.listen.api.ip());
        self.change_disk(number, &FaultKind::Wipe)?;
        self.timeline
            .record_event(get_unix_time_ns(), TimelineEventKind::Undone { id, fault, executors: vec![number] });
        self.heal_executors(Some(ExecutorNumbers::from([number])))?;
        Ok(id)
    }
}
