//! The copies of data directories that the `rollback` fault restores.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use quorate_ledger::get_unix_time_ns;
use quorate_shim::{PendingSnapshot, list_tree};

use super::LocalCluster;
use super::supervisor::Supervisor;
use crate::active_fault::check_fault;
use crate::fault::{Fault, FaultKind};
use crate::groups::ExecutorNumber;
use crate::timeline::TimelineEventKind;

impl Supervisor {
    pub fn get_snapshot_path(&self, number: ExecutorNumber, snapshot_at_s: f64) -> PathBuf {
        self.directory.get_snapshots_directory().join(format!("{}@{snapshot_at_s}", self.executors[number].config.name))
    }

    /// Copies the snapshot to the data directory, which does not exist. The snapshot can be restored again.
    pub fn restore_snapshot(&self, number: ExecutorNumber, snapshot_at_s: f64) -> Result<()> {
        copy_directory(&self.get_snapshot_path(number, snapshot_at_s), &self.executors[number].config.data_dir, true)
    }
}

/// Copies the data directory `source`, which nothing may write meanwhile. In a snapshot, a file with several links is
/// shared between data directories and therefore immutable; in a live directory, the shim's journal may hold the link.
pub(super) fn copy_directory(source: &Path, destination: &Path, shares_linked_files: bool) -> Result<()> {
    fs::create_dir_all(destination)?;
    for (path, metadata) in list_tree(source)? {
        let copy_path = destination.join(path.strip_prefix(source)?);
        if metadata.is_dir() {
            fs::create_dir(copy_path)?;
        } else if shares_linked_files && metadata.nlink() > 1 {
            fs::hard_link(path, copy_path)?;
        } else {
            fs::copy(path, copy_path)?;
        }
    }
    Ok(())
}

impl LocalCluster {
    /// Takes the copies that the rollback `fault` will restore. Call it at the fault's `snapshot_at_s`. It takes as long
    /// as copying the data directories, but stops each executor only for the last few writes, and other calls proceed.
    pub fn take_snapshot(&self, fault: &Fault) -> Result<()> {
        let FaultKind::Rollback { snapshot_at_s } = fault.kind else { bail!("fault {fault} takes no snapshot") };
        let _only_snapshot = self.snapshot_lock.lock();
        for number in check_fault(&self.groups, fault)? {
            while !self
                .try_snapshot(number, snapshot_at_s)
                .with_context(|| format!("cannot take the snapshot for {fault}"))?
            {}
        }
        Ok(())
    }

    /// Returns whether the rollback `fault` has a copy for each of its targets.
    pub fn has_snapshot(&self, fault: &Fault) -> Result<bool> {
        let FaultKind::Rollback { snapshot_at_s } = fault.kind else { return Ok(false) };
        let (targets, supervisor) = (check_fault(&self.groups, fault)?, self.lock_supervisor());
        Ok(targets.into_iter().all(|number| supervisor.get_snapshot_path(number, snapshot_at_s).exists()))
    }

    /// Deletes the copies of the rollback `fault`, each of which is as large as a data directory.
    pub fn remove_snapshot(&self, fault: &Fault) -> Result<()> {
        let FaultKind::Rollback { snapshot_at_s } = fault.kind else { bail!("fault {fault} has no snapshot") };
        for number in check_fault(&self.groups, fault)? {
            let path = self.lock_supervisor().get_snapshot_path(number, snapshot_at_s);
            fs::remove_dir_all(&path).with_context(|| format!("cannot remove snapshot={}", path.display()))?;
        }
        Ok(())
    }

    /// Returns false if another fault changed the data directory during the copy.
    fn try_snapshot(&self, number: ExecutorNumber, snapshot_at_s: f64) -> Result<bool> {
        let (shim, disk_change_count) = {
            let executor = &self.lock_supervisor().executors[number];
            (executor.shim.clone().context("a snapshot needs load_shim=true")?, executor.disk_change_count)
        };
        let mut snapshot = PendingSnapshot::start(&shim)?;

        let mut supervisor = self.lock_supervisor();
        let executor = &mut supervisor.executors[number];
        if executor.disk_change_count != disk_change_count {
            return Ok(false);
        }
        let started_at_ns = get_unix_time_ns();
        executor.process.stop_threads()?;
        let last_pass = snapshot.copy_changes();
        if !executor.is_paused {
            executor.process.send_signal(libc::SIGCONT);
        }
        let (last_pass_bytes, stopped_us) = (last_pass?, get_unix_time_ns().saturating_sub(started_at_ns) / 1000);
        tracing::info!(executor = executor.config.name, stopped_us, last_pass_bytes, "took a snapshot");
        supervisor.timeline.record_event(started_at_ns, TimelineEventKind::SnapshotTaken { executor: number });
        snapshot.finish(&supervisor.get_snapshot_path(number, snapshot_at_s))?;
        Ok(true)
    }
}
