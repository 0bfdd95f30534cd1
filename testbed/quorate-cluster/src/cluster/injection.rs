//! Applies and undoes faults.
//!
//! The lasting effects (network conditions, shim settings, pauses) are recomputed from the list of active faults after
//! each change, so overlapping faults can be undone in any order.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use quorate_ledger::get_unix_time_ns;
use quorate_shim::{ShimFaults, ignore_missing};
use quorate_types::{ExecutorIndex, ExecutorSet};

use super::supervisor::Supervisor;
use crate::active_fault::{ActiveFault, FaultId};
use crate::emulator::Conditions;
use crate::fault::{Fault, FaultKind};
use crate::network::compute_conditions;
use crate::timeline::TimelineEventKind;

/// How long an executor whose write failed gets to exit, before it counts as having survived the full disk.
const FAILED_WRITE_EXIT_TIMEOUT: Duration = Duration::from_millis(500);

impl Supervisor {
    pub fn apply_fault(&mut self, fault: &Fault) -> Result<FaultId> {
        let id = FaultId(self.applied_fault_count);
        let active = ActiveFault::resolve(&self.options.topology, fault, id)?;
        let executors = active.executors;
        ensure!(
            !fault.kind.needs_shim() || executors.iter().all(|index| self.executors[index].shim.is_some()),
            "fault {fault} needs load_shim=true, and a data directory on the filesystem of the cluster's directory"
        );
        if let FaultKind::Rollback { snapshot_at_s } = fault.kind {
            let has_snapshots = executors.iter().all(|index| self.get_snapshot_path(index, snapshot_at_s).exists());
            ensure!(has_snapshots, "fault {fault} has no snapshot to restore");
        }
        let is_clone = matches!(fault.kind, FaultKind::Clone { .. });
        ensure!(
            !is_clone || executors.iter().all(|index| self.executors[index].clone.is_none()),
            "fault {fault} names an executor that has a clone already"
        );
        let started_at_ns = get_unix_time_ns();
        self.applied_fault_count += 1;
        self.faults.push(active);
        if fault.kind.kills_targets() {
            executors.iter().for_each(|index| self.executors[index].process.send_signal(libc::SIGKILL));
            executors.iter().try_for_each(|index| self.executors[index].process.wait_for_exit(&mut self.timeline))?;
        }
        self.update_effects()?;
        self.rotate_partitions()?;
        let event = TimelineEventKind::Applied { id, fault: fault.clone(), executors: executors.iter().collect() };
        self.timeline.record_event(started_at_ns, event);
        if fault.kind.kills_targets() {
            for index in executors.iter() {
                self.change_disk(index, &fault.kind).with_context(|| format!("cannot apply fault {fault}"))?;
            }
            self.update_description()?;
        } else if is_clone {
            for index in executors.iter() {
                self.start_clone(index).with_context(|| format!("cannot apply fault {fault}"))?;
            }
            self.update_description()?;
        }
        Ok(id)
    }

    /// Changes the rotating partitions that are due. Returns the time of the next change.
    pub fn rotate_partitions(&mut self) -> Result<Option<Instant>> {
        let mut has_changed = false;
        for active in &mut self.faults {
            has_changed |= active.rotate_if_due(&self.options.topology, &mut self.random);
        }
        if has_changed {
            self.update_conditions()?;
        }
        Ok(self.faults.iter().filter_map(|active| active.rotates_at).min())
    }

    /// Does to the data directory of an executor that is down what `kind` says.
    fn change_disk(&mut self, index: ExecutorIndex, kind: &FaultKind) -> Result<()> {
        let executor = &self.executors[index];
        let data_dir = &executor.config.data_dir;
        match kind {
            FaultKind::PowerLoss => executor.shim.as_ref().map_or(Ok(()), |shim| shim.drop_unsynced_changes())?,
            FaultKind::Wipe | FaultKind::Rollback { .. } => {
                match ignore_missing(fs::remove_dir_all(data_dir)) {
                    // A mount point is emptied, and stays.
                    Err(error) if error.kind() == std::io::ErrorKind::ResourceBusy => {}
                    result => _ = result?,
                }
                match kind {
                    FaultKind::Rollback { snapshot_at_s } => self.restore_snapshot(index, *snapshot_at_s)?,
                    _ => fs::create_dir_all(data_dir)?,
                }
                executor.shim.as_ref().map_or(Ok(()), |shim| shim.discard_journals())?;
            }
            _ => return Ok(()),
        }
        self.executors[index].disk_change_count += 1;
        Ok(())
    }

    /// Restarts only the executors that this fault took down, so that a crash for another reason stays visible.
    pub fn undo_fault(&mut self, id: FaultId) -> Result<()> {
        let started_at_ns = get_unix_time_ns();
        let undone: Vec<_> = self.faults.extract_if(.., |active| active.id == id).collect();
        let mut downed = ExecutorSet::EMPTY;
        for active in &undone {
            if active.fault.kind.kills_targets() || matches!(active.fault.kind, FaultKind::Clone { .. }) {
                downed |= active.executors;
            }
        }
        downed |= self.finish_undo(started_at_ns, undone)?;
        self.restart_executors(downed)
    }

    /// Removes `targets` from every fault, or removes every fault, and restarts whatever is down among them.
    pub fn heal_executors(&mut self, targets: Option<ExecutorSet>) -> Result<()> {
        let started_at_ns = get_unix_time_ns();
        let healed = targets.unwrap_or(self.options.topology.get_all_executors());
        let mut undone = Vec::new();
        for active in self.faults.iter_mut().filter(|active| targets.is_none() || active.fault.kind.has_targets()) {
            active.peers = active.peers - healed;
            let has_lost_all_peers =
                matches!(active.fault.kind, FaultKind::LinkPartition { .. }) && active.peers.is_empty();
            let executors = if has_lost_all_peers { active.executors } else { active.executors & healed };
            active.executors = active.executors - executors;
            undone.extend((!executors.is_empty()).then(|| ActiveFault { executors, ..active.clone() }));
        }
        self.faults.retain(|active| !active.executors.is_empty());
        self.finish_undo(started_at_ns, undone)?;
        // Someone else may have stopped them.
        healed.iter().for_each(|index| self.executors[index].process.send_signal(libc::SIGCONT));
        if targets.is_none() {
            self.ledger.send_signal(libc::SIGCONT);
            self.ledger.reap_if_killed(&mut self.timeline)?;
            if !self.ledger.is_running() {
                self.start_ledger()?;
            }
        }
        self.restart_executors(healed)
    }

    /// Ends the effects of `undone`, which are no longer in the list. Returns the executors that hit a full disk.
    fn finish_undo(&mut self, started_at_ns: u64, undone: Vec<ActiveFault>) -> Result<ExecutorSet> {
        self.remove_healed_clones()?;
        self.update_effects()?;
        let mut had_full_disk = ExecutorSet::EMPTY;
        for ActiveFault { id, fault, executors, .. } in undone {
            if fault.kind == FaultKind::DiskFull {
                had_full_disk |= executors;
            }
            let event = TimelineEventKind::Undone { id, fault, executors: executors.iter().collect() };
            self.timeline.record_event(started_at_ns, event);
        }
        let deadline = Instant::now() + FAILED_WRITE_EXIT_TIMEOUT;
        let mut failed = ExecutorSet::EMPTY;
        for index in (had_full_disk - self.find_targets(|kind| *kind == FaultKind::DiskFull)).iter() {
            let executor = &mut self.executors[index];
            if executor.shim.as_ref().is_some_and(|shim| shim.take_failed_write_count() > 0) {
                executor.process.wait_for_exit_until(deadline, &mut self.timeline)?;
                failed.insert(index);
            }
            executor.process.is_exit_expected = false;
        }
        Ok(failed)
    }

    /// Starts those of `candidates` that are down and that no fault keeps down.
    fn restart_executors(&mut self, candidates: ExecutorSet) -> Result<()> {
        for index in (candidates - self.find_targets(FaultKind::kills_targets)).iter() {
            self.executors[index].process.reap_if_killed(&mut self.timeline)?;
            if !self.executors[index].process.is_running() {
                self.start_executor(index)?;
            }
        }
        self.update_executors()?;
        self.update_description()
    }

    fn update_effects(&mut self) -> Result<()> {
        self.update_executors()?;
        self.update_conditions()
    }

    pub fn update_conditions(&mut self) -> Result<()> {
        let input_skew_ms = self.options.input_skew_fraction * self.executors[0].config.settings.slot_ms as f64;
        let compute = |&role: &_| Conditions {
            destination: self.network.find_clone_address(role, &self.faults),
            ..compute_conditions(&self.options.topology, role, &self.faults, input_skew_ms)
        };
        let conditions = self.network.roles.iter().map(compute).collect();
        self.get_emulator_control()?.set_conditions(conditions)
    }

    fn update_executors(&mut self) -> Result<()> {
        for (index, executor) in self.executors.iter_mut().enumerate() {
            let (mut shim_faults, mut is_paused) = (ShimFaults::default(), false);
            for active in self.faults.iter().filter(|active| active.executors.contains(index)) {
                match active.fault.kind {
                    FaultKind::Pause => is_paused = true,
                    FaultKind::DiskFull => shim_faults.is_disk_full = true,
                    FaultKind::SlowDisk { delay_ms } => {
                        shim_faults.sync_delay += Duration::from_secs_f64(delay_ms / 1e3)
                    }
                    FaultKind::ClockSkew { offset_ms } => {
                        shim_faults.clock_offset_ns =
                            shim_faults.clock_offset_ns.saturating_add((offset_ms * 1e6) as i64);
                    }
                    _ => {}
                }
            }
            // An executor exits when its log fails.
            executor.process.is_exit_expected |= shim_faults.is_disk_full;
            if let Some(shim) = &executor.shim {
                shim.set_faults(shim_faults);
            }
            match (std::mem::replace(&mut executor.is_paused, is_paused), is_paused) {
                (false, true) => executor.process.stop_threads()?,
                (true, false) => executor.process.send_signal(libc::SIGCONT),
                _ => {}
            }
        }
        Ok(())
    }
}
