//! Applies and undoes faults.
//!
//! The lasting effects (network conditions, shim settings, pauses) are recomputed from the list of active faults after
//! each change, so overlapping faults can be undone in any order.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use quorate_ledger::get_unix_time_ns;
use quorate_shim::{ShimFaults, ignore_missing};

use super::supervisor::Supervisor;
use crate::active_fault::{ActiveFault, FaultId, list_targets};
use crate::emulator::Conditions;
use crate::fault::{Fault, FaultKind};
use crate::groups::{ExecutorNumber, ExecutorNumbers};
use crate::network::compute_conditions;
use crate::timeline::TimelineEventKind;

/// How long an executor whose write failed gets to exit, before it counts as having survived the full disk.
const FAILED_WRITE_EXIT_TIMEOUT: Duration = Duration::from_millis(500);

impl Supervisor {
    pub fn apply_fault(&mut self, fault: &Fault) -> Result<FaultId> {
        let id = FaultId(self.applied_fault_count);
        let parts = ActiveFault::resolve(&self.groups, fault, id)?;
        let executors = Vec::from_iter(list_targets(&self.groups, &parts));
        ensure!(
            !fault.kind.needs_shim() || executors.iter().all(|&number| self.executors[number].shim.is_some()),
            "fault {fault} needs load_shim=true, and a data directory on the filesystem of the cluster's directory"
        );
        if let FaultKind::Rollback { snapshot_at_s } = fault.kind {
            let has_snapshots = executors.iter().all(|&number| self.get_snapshot_path(number, snapshot_at_s).exists());
            ensure!(has_snapshots, "fault {fault} has no snapshot to restore");
        }
        let is_clone = matches!(fault.kind, FaultKind::Clone { .. });
        ensure!(
            !is_clone || executors.iter().all(|&number| self.executors[number].clone.is_none()),
            "fault {fault} names an executor that has a clone already"
        );
        let started_at_ns = get_unix_time_ns();
        self.applied_fault_count += 1;
        self.faults.extend(parts);
        if fault.kind.kills_targets() {
            executors.iter().for_each(|&number| self.executors[number].process.send_signal(libc::SIGKILL));
            executors
                .iter()
                .try_for_each(|&number| self.executors[number].process.wait_for_exit(&mut self.timeline))?;
        }
        self.update_effects()?;
        self.rotate_partitions()?;
        let event = TimelineEventKind::Applied { id, fault: fault.clone(), executors: executors.clone() };
        self.timeline.record_event(started_at_ns, event);
        if fault.kind.kills_targets() {
            for number in executors {
                self.change_disk(number, &fault.kind).with_context(|| format!("cannot apply fault {fault}"))?;
            }
            self.update_description()?;
        } else if is_clone {
            for number in executors {
                self.start_clone(number).with_context(|| format!("cannot apply fault {fault}"))?;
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
    pub(super) fn change_disk(&mut self, number: ExecutorNumber, kind: &FaultKind) -> Result<()> {
        let executor = &self.executors[number];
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
                    FaultKind::Rollback { snapshot_at_s } => self.restore_snapshot(number, *snapshot_at_s)?,
                    _ => fs::create_dir_all(data_dir)?,
                }
                executor.shim.as_ref().map_or(Ok(()), |shim| shim.discard_journals())?;
            }
            _ => return Ok(()),
        }
        self.executors[number].disk_change_count += 1;
        Ok(())
    }

    /// Restarts only the executors that this fault took down, so that a crash for another reason stays visible.
    pub fn undo_fault(&mut self, id: FaultId) -> Result<()> {
        let started_at_ns = get_unix_time_ns();
        let undone: Vec<_> = self.faults.extract_if(.., |active| active.id == id).collect();
        let has_downed = |active: &&ActiveFault| {
            active.fault.kind.kills_targets() || matches!(active.fault.kind, FaultKind::Clone { .. })
        };
        let mut downed = list_targets(&self.groups, undone.iter().filter(has_downed));
        downed.extend(self.finish_undo(started_at_ns, &undone)?);
        self.restart_executors(&downed)
    }

    /// Removes `targets` from every fault, or removes every fault, and restarts whatever is down among them.
    pub fn heal_executors(&mut self, targets: Option<ExecutorNumbers>) -> Result<()> {
        let started_at_ns = get_unix_time_ns();
        let heals_all = targets.is_none();
        let healed = targets.unwrap_or_else(|| self.groups.list_all_executors());
        let mut undone = Vec::new();
        for active in self.faults.iter_mut().filter(|active| heals_all || active.fault.kind.has_targets()) {
            let healed = self.groups.select_members(active.group_index, &healed);
            active.peers = active.peers - healed;
            let has_lost_all_peers =
                matches!(active.fault.kind, FaultKind::LinkPartition { .. }) && active.peers.is_empty();
            let executors = if has_lost_all_peers { active.executors } else { active.executors & healed };
            active.executors = active.executors - executors;
            undone.extend((!executors.is_empty()).then(|| ActiveFault { executors, ..active.clone() }));
        }
        self.faults.retain(|active| !active.executors.is_empty());
        self.finish_undo(started_at_ns, &undone)?;
        // Someone else may have stopped them.
        healed.iter().for_each(|&number| self.executors[number].process.send_signal(libc::SIGCONT));
        if heals_all {
            self.ledger.send_signal(libc::SIGCONT);
            self.ledger.reap_if_killed(&mut self.timeline)?;
            if !self.ledger.is_running() {
                self.start_ledger()?;
            }
        }
        self.restart_executors(&healed)
    }

    /// Ends the effects of `undone`, which are no longer in the list. Returns the executors that hit a full disk.
    fn finish_undo(&mut self, started_at_ns: u64, undone: &[ActiveFault]) -> Result<ExecutorNumbers> {
        self.remove_healed_clones()?;
        self.update_effects()?;
        for parts in undone.chunk_by(|first, second| first.id == second.id) {
            let executors = list_targets(&self.groups, parts).into_iter().collect();
            let event = TimelineEventKind::Undone { id: parts[0].id, fault: parts[0].fault.clone(), executors };
            self.timeline.record_event(started_at_ns, event);
        }
        let had_full_disk =
            list_targets(&self.groups, undone.iter().filter(|active| active.fault.kind == FaultKind::DiskFull));
        let deadline = Instant::now() + FAILED_WRITE_EXIT_TIMEOUT;
        let mut failed = ExecutorNumbers::new();
        for number in &had_full_disk - &self.find_targets(|kind| *kind == FaultKind::DiskFull) {
            let executor = &mut self.executors[number];
            if executor.shim.as_ref().is_some_and(|shim| shim.take_failed_write_count() > 0) {
                executor.process.wait_for_exit_until(deadline, &mut self.timeline)?;
                failed.insert(number);
            }
            executor.process.is_exit_expected = false;
        }
        Ok(failed)
    }

    /// Starts those of `candidates` that are down and that no fault keeps down.
    fn restart_executors(&mut self, candidates: &ExecutorNumbers) -> Result<()> {
        for number in candidates - &self.find_targets(FaultKind::kills_targets) {
            self.executors[number].process.reap_if_killed(&mut self.timeline)?;
            if !self.executors[number].process.is_running() && !self.executors[number].is_being_replaced {
                self.start_executor(number)?;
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
        let mut group_faults = vec![Vec::new(); self.groups.get_topologies().len()];
        self.faults.iter().for_each(|active| group_faults[active.group_index].push(active.clone()));
        let compute = |&(group_index, role): &(usize, _)| Conditions {
            destination: self.network.find_destination(group_index, role, &group_faults[group_index]),
            ..compute_conditions(&self.options.topology, role, &group_faults[group_index], input_skew_ms)
        };
        let conditions = self.network.roles.iter().map(compute).collect();
        self.get_emulator_control()?.set_conditions(conditions)
    }

    fn update_executors(&mut self) -> Result<()> {
        for (number, executor) in self.executors.iter_mut().enumerate() {
            let (mut shim_faults, mut is_paused) = (ShimFaults::default(), false);
            let (group_index, index) = self.groups.split_number(number);
            let group_faults = self.faults.iter().filter(|active| active.group_index == group_index);
            for active in group_faults.filter(|active| active.executors.contains(index)) {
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
