//! The resources that each process uses, as the operating system reports them, and the work that it has done.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::Result;
use quorate_shim::list_tree;
use quorate_simulated_ledger::VerdictCounts;
use serde::Serialize;

use super::LocalCluster;
use super::http::{call_method, get_page};
use super::supervisor::Supervisor;
use crate::process::ManagedProcess;

const BLOCK_BYTES: u64 = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ProcessRole {
    Executor,
    Ledger,
    Emulator,
}

#[derive(Clone, Debug, Serialize)]
pub struct ProcessUsage {
    pub name: String,
    pub role: ProcessRole,
    /// User and system time of all incarnations.
    pub cpu_us: u64,
    /// The peak of any incarnation.
    pub max_rss_bytes: u64,
    pub rss_bytes: u64,
    /// The blocks of its data directory. A file that several executors share counts for each.
    pub disk_bytes: u64,
}

fn sample_process(process: &mut ManagedProcess, role: ProcessRole) -> ProcessUsage {
    let rss_bytes = process.sample_rss_bytes();
    let (name, cpu_us, max_rss_bytes) = (process.name.clone(), process.get_cpu_us(), process.max_rss_bytes);
    ProcessUsage { name, role, cpu_us, max_rss_bytes, rss_bytes, disk_bytes: 0 }
}

impl Supervisor {
    /// Returns each process's usage except that of the disk, and its data directory.
    pub fn sample_processes(&mut self) -> Vec<(ProcessUsage, Option<PathBuf>)> {
        let executors = self.executors.iter_mut().map(|executor| {
            (sample_process(&mut executor.process, ProcessRole::Executor), Some(executor.config.data_dir.clone()))
        });
        let ledger =
            (sample_process(&mut self.ledger, ProcessRole::Ledger), Some(self.directory.get_ledger_directory()));
        executors.chain([ledger, (sample_process(&mut self.emulator, ProcessRole::Emulator), None)]).collect()
    }
}

impl LocalCluster {
    /// Returns the executors in the order of their numbers, then the ledger and the emulator. It also works after the shutdown.
    pub fn get_process_usage(&self) -> Result<Vec<ProcessUsage>> {
        let samples = self.lock_supervisor().sample_processes();
        let add_disk = |(usage, directory): (ProcessUsage, Option<PathBuf>)| {
            let entries = directory.map_or(Ok(Vec::new()), |directory| list_tree(&directory))?;
            Ok(ProcessUsage {
                disk_bytes: entries.iter().map(|(_, metadata)| metadata.blocks() * BLOCK_BYTES).sum(),
                ..usage
            })
        };
        samples.into_iter().map(add_disk).collect()
    }

    /// Returns the intents that the executor has signed and voted on since its start, or `None` if it does not answer.
    pub fn get_vote_count(&self, index: usize) -> Option<u64> {
        let metrics = get_page(self.api_addresses.get_address(index), "/metrics").ok()?;
        metrics.lines().find_map(|line| line.strip_prefix("quorate_votes_total"))?.rsplit(' ').next()?.parse().ok()
    }

    /// It fails on a Solana validator.
    pub fn get_verdict_counts(&self) -> Result<VerdictCounts> {
        let address = self.lock_supervisor().network.ledger_rpc_address;
        Ok(serde_json::from_value(call_method(address, "getVerdictCounts")?)?)
    }
}
