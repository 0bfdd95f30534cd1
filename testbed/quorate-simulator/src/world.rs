//! The event loop, and the controls through which a scenario or a test drives it.

use std::sync::Arc;

use quorate_membership::{MembershipTracker, RecoveryWait};
use quorate_types::{Answer, ExecutorIndex, ExecutorSet, IntentKey, MAX_EXECUTOR_COUNT, Outcome, Slot};
use quorate_wire::{HealthStatus, NodeState};
use rand::Rng;

use crate::client::{CallId, Clients};
use crate::environment::{Environment, Event, MachineIndex, ProcessId, to_executor_index};
use crate::executor::{Clock, Disk, Input, Process};
use crate::fault::compute_conditions;
use crate::replacements::Replacement;
use crate::{Fault, FaultKind, History, MS, RollbackScope, Settings, StopEvent, Trigger};

/// How often [`World::wait_until`] evaluates its condition.
const POLL_INTERVAL_US: u64 = 10 * MS;

struct Machine {
    clock: Clock,
    /// The disk while no process runs.
    disk: Disk,
    process: Option<Process>,
    start_count: u32,
    snapshots: Vec<Disk>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FaultId(usize);

pub struct UnmountedDisk(ExecutorIndex, Disk);

pub struct World {
    pub(crate) environment: Environment,
    machines: Vec<Machine>,
    clients: Clients,
    /// The faults that were applied. `None` is one that was undone.
    faults: Vec<Option<Fault>>,
    /// The executors that have lost synced data and have not completed a recovery since.
    damaged: ExecutorSet,
    /// The outcomes that have had a damaged record. Its disk may be gone, and its peers may have only its hash.
    once_damaged_outcomes: Vec<Outcome>,
    /// The last start of each executor that a clone may have superseded.
    cloned_starts: [Option<u32>; MAX_EXECUTOR_COUNT],
    /// When and where a process has first reported that no member has an intact disk.
    pub(crate) first_loss_report: Option<(u64, MachineIndex)>,
}

impl World {
    /// Formats every disk and starts every executor.
    pub fn new(settings: Settings) -> Self {
        let mut environment = Environment::new(settings);
        let create_machine = |_| Machine {
            clock: Clock::draw(&mut environment),
            disk: Disk { is_formatted: true, ..Disk::default() },
            process: None,
            start_count: 0,
            snapshots: Vec::new(),
        };
        let machines = (0..2 * MAX_EXECUTOR_COUNT).map(create_machine).collect();
        environment.schedule_event(environment.settings.slot_us, Event::SlotEnd);
        let mut world = Self {
            environment,
            machines,
            clients: Clients::default(),
            faults: Vec::new(),
            damaged: ExecutorSet::EMPTY,
            once_damaged_outcomes: Vec::new(),
            cloned_starts: Default::default(),
            first_loss_report: None,
        };
        world.update_conditions();
        world
    }

    pub fn get_time_us(&self) -> u64 {
        self.environment.now_us
    }

    pub fn get_settings(&self) -> &Settings {
        &self.environment.settings
    }

    pub fn get_history(&self) -> &History {
        &self.environment.history
    }

    pub fn get_result(&self, call: CallId) -> Option<Answer> {
        self.get_history().intents[&call.key].calls[call.index].result.clone().map(|(answer, _)| answer)
    }

    pub(crate) fn find_process(&self, index: ExecutorIndex) -> Option<&Process> {
        self.machines[index].process.as_ref()
    }

    pub fn find_tracker(&self, index: ExecutorIndex) -> Option<&MembershipTracker> {
        self.find_process(index).map(Process::get_tracker)
    }

    pub fn find_node_state(&self, index: ExecutorIndex) -> Option<NodeState> {
        self.find_process(index).map(Process::get_state)
    }

    pub fn find_health(&self, index: ExecutorIndex) -> Option<HealthStatus> {
        self.find_process(index).map(Process::get_health)
    }

    /// Returns the executors that have completed recovery.
    pub fn find_active_executors(&self) -> ExecutorSet {
        let all = self.environment.settings.topology.get_all_executors();
        all.filter(|index| self.machines[index].process.as_ref().is_some_and(Process::is_active))
    }

    pub fn find_executors_with_gap(&self) -> ExecutorSet {
        let all = self.environment.settings.topology.get_all_executors();
        all.filter(|index| self.find_process(index).is_some_and(Process::has_history_gap))
    }

    /// Returns the running executors that have an emergency stop.
    pub fn find_stopped_executors(&self) -> ExecutorSet {
        let all = self.environment.settings.topology.get_all_executors();
        all.filter(|index| self.find_process(index).is_some_and(Process::is_stopped))
    }

    /// Sends an operator's command to those of `targets` that are running.
    pub fn set_stopped(&mut self, targets: ExecutorSet, is_stopped: bool) {
        for target in targets.iter() {
            self.environment.schedule_event(0, Event::Machine(target, Input::SetStopped(is_stopped)));
        }
    }

    /// Repeats the call of the stop command of the time `command_us`, as `quorate stop` does until the stop is final.
    pub fn repeat_stop(&mut self, targets: ExecutorSet, command_us: u64) {
        for target in targets.iter() {
            self.environment.schedule_event(0, Event::Machine(target, Input::RepeatStop(command_us)));
        }
    }

    /// Forces the recovery of those of `targets` that are running, as one call of `quorate recover --force` does.
    pub fn force_recovery(&mut self, targets: ExecutorSet) {
        self.send_override(targets, false);
    }

    /// Acts as [`Self::force_recovery`]. `accepts_older_document` stands for `--without-cluster-dir`.
    pub fn send_override(&mut self, targets: ExecutorSet, accepts_older_document: bool) {
        for target in targets.iter() {
            self.environment.schedule_event(0, Event::Machine(target, Input::ForceRecovery { accepts_older_document }));
        }
    }

    pub(crate) fn has_had_clone(&self, index: ExecutorIndex) -> bool {
        self.machines[MAX_EXECUTOR_COUNT + index].start_count > 0
    }

    pub fn is_clone_active(&self, index: ExecutorIndex) -> bool {
        self.machines[MAX_EXECUTOR_COUNT + index].process.as_ref().is_some_and(Process::is_active)
    }

    /// Returns whether every executor is active and sees every peer active.
    pub fn is_ready(&self) -> bool {
        let all = self.environment.settings.topology.get_all_executors();
        let sees_all = |index| self.find_tracker(index).is_some_and(|own| own.get_view().suspected.is_empty());
        self.find_active_executors() == all && all.iter().all(sees_all)
    }

    /// Returns how far the time that a running executor gives its clients is ahead of the true time.
    pub fn find_timestamp_error_us(&self, index: ExecutorIndex) -> Option<i64> {
        Some(self.find_process(index)?.compute_timestamp_error_us(self.environment.now_us))
    }

    /// Returns how far the cluster time of each running executor is behind the true time, at most.
    pub fn find_max_clock_lag_us(&self) -> i64 {
        let processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        processes.map(|process| process.compute_clock_lag_us(self.environment.now_us)).max().unwrap_or(0)
    }

    pub fn list_outcomes(&self, index: ExecutorIndex) -> Vec<Outcome> {
        self.machines[index].process.iter().flat_map(Process::list_outcomes).collect()
    }

    /// Returns an executor and an outcome that it lacks although another has it, and no retention can have dropped it
    /// and its blocks showed it.
    pub fn find_missing_outcome(&self) -> Option<(ExecutorIndex, Outcome)> {
        let all = self.environment.settings.topology.get_all_executors();
        let stores: Vec<Vec<Outcome>> = all.iter().map(|index| self.list_outcomes(index)).collect();
        let get_floor =
            |index| self.find_tracker(index).map_or(0, |own| own.get_persistent_state().retention_watermark);
        let floor = all.iter().map(get_floor).max().unwrap_or(0);
        let is_retained = |outcome: &&Outcome| {
            let request = &self.get_history().intents[&outcome.key].calls[0].request;
            !request.flags.is_slot_bound || request.pinned_slot >= floor
        };
        stores.iter().flatten().filter(is_retained).find_map(|outcome| {
            let observers = all - self.get_history().intents[&outcome.key].overlooked_by;
            Some((
                observers.iter().find(|&index| stores[index].iter().all(|stored| stored.key != outcome.key))?,
                outcome.clone(),
            ))
        })
    }

    pub fn get_open_call_count(&self) -> usize {
        self.clients.open_call_count
    }

    /// Returns the number of intents without an outcome, summed over the executors.
    pub fn get_unfinished_count(&self) -> usize {
        self.machines.iter().filter_map(|machine| machine.process.as_ref()).map(Process::get_unfinished_count).sum()
    }

    pub fn run_for(&mut self, duration_us: u64) {
        self.run_until(self.environment.now_us + duration_us);
    }

    pub fn run_until(&mut self, end_us: u64) {
        while let Some(event) = self.environment.pop_event(end_us) {
            match event {
                Event::Machine(machine, input) => self.deliver_input(machine, None, input),
                Event::Process(id, input) => {
                    let id = self.environment.replacements.update_process_id(id);
                    self.deliver_input(id.machine, Some(id), input);
                }
                Event::Submission(process, transaction) => self.environment.deliver_transaction(process, transaction),
                Event::Record(bytes) => self.environment.deliver_record(bytes),
                Event::Client(event) => self.clients.handle_event(&mut self.environment, event),
                Event::SlotEnd => {
                    self.record_downtimes();
                    self.update_first_exact_period();
                    self.check_blocked_units();
                    for process in self.machines.iter().filter_map(|machine| machine.process.as_ref()) {
                        process.send_newest_slot(&mut self.environment);
                    }
                    self.environment.schedule_event(self.environment.settings.slot_us, Event::SlotEnd);
                }
            }
        }
        self.environment.now_us = self.environment.now_us.max(end_us);
    }

    /// Runs until `condition` holds. Returns false if it does not within `timeout_us`.
    #[must_use]
    pub fn wait_until(&mut self, timeout_us: u64, condition: impl Fn(&Self) -> bool) -> bool {
        let end_us = self.environment.now_us + timeout_us;
        while !condition(self) {
            if self.environment.now_us >= end_us {
                return false;
            }
            self.run_for(POLL_INTERVAL_US);
        }
        true
    }

    fn deliver_input(&mut self, machine: MachineIndex, id: Option<ProcessId>, input: Input) {
        let process = self.machines[machine].process.as_mut();
        let Some(process) = process.filter(|process| id.is_none_or(|id| id == process.id)) else { return };
        process.handle_input(&mut self.environment, input);
        self.environment.replacements.set_document(machine, &process.get_disk().document);
        if process.get_tracker().get_recovery_wait() == Some(RecoveryWait::Members { missing: ExecutorSet::EMPTY }) {
            self.first_loss_report.get_or_insert((self.environment.now_us, machine));
        }
        if machine < MAX_EXECUTOR_COUNT && process.is_active() {
            let Environment { history, now_us, .. } = &mut self.environment;
            crate::stops::observe_stop(history, *now_us, (machine, process), self.damaged);
        }
        if process.has_exited {
            self.stop_process(machine, false);
        } else if self.damaged.contains(machine.min(MAX_EXECUTOR_COUNT)) && process.is_active() {
            let tracker = process.get_tracker();
            // The original of a clone counts until it has started again.
            let is_repaired =
                (tracker.is_synced() || !tracker.get_members().contains(machine)) && !process.lacks_requests();
            if is_repaired
                && !process.has_history_gap()
                && self.cloned_starts[machine] != Some(process.id.start_number)
                && !self.environment.conditions[machine].has_second_machine()
            {
                self.damaged.remove(machine);
            }
        }
    }

    /// Starts a call. Like the SDK, it prefers the nearest executor that is known to be ready.
    pub fn fire_trigger(&mut self, trigger: &Trigger) -> CallId {
        let (topology, active) = (&self.environment.settings.topology, self.find_active_executors());
        let executors = trigger.executors.unwrap_or(topology.get_all_executors());
        let get_order = |&index: &ExecutorIndex| {
            let delay_ms = topology.get_client_delay_ms(trigger.region_index, index);
            // A stalled or lost machine still looks ready to the client.
            let is_recovering = self.machines[index].process.is_some() && !active.contains(index);
            (is_recovering, delay_ms.to_bits(), (index as u64 + trigger.intent_number) % 2)
        };
        let mut by_distance: Vec<ExecutorIndex> = executors.iter().collect();
        by_distance.sort_by_key(get_order);
        let is_serving =
            |&&index: &&ExecutorIndex| active.contains(index) && !self.environment.conditions[index].is_paused;
        let default_slot = match by_distance.iter().find(is_serving).and_then(|&index| self.find_tracker(index)) {
            Some(tracker) => tracker.choose_pin().0,
            None => self.get_history().ledger.get_newest_slot(self.environment.now_us),
        };
        self.clients.start_call(&mut self.environment, trigger, by_distance[0], default_slot)
    }

    /// Lands a transaction with the intent address of `key` that no executor has built, as a thief of the fee payer's key can.
    pub fn land_foreign_transaction(&mut self, key: IntentKey) {
        let (now_us, ledger) = (self.environment.now_us, &mut self.environment.history.ledger);
        let transaction = crate::transaction::Transaction {
            key,
            pinned_slot: ledger.get_newest_slot(now_us),
            action_number: crate::ActionKind::Instructions as u8,
            compute_unit_price: 0,
            is_price_wrong: false,
            build_defect: 0,
        };
        ledger.receive_transaction(now_us, transaction);
    }

    /// Copies every executor's disk, and returns the index of the snapshot.
    pub fn take_snapshot(&mut self) -> usize {
        for machine in 0..self.environment.clusters.len() {
            let disk = self.copy_disk(machine);
            self.machines[machine].snapshots.push(disk);
        }
        self.environment.print_trace("world", format_args!("snapshot"));
        self.machines[0].snapshots.len() - 1
    }

    fn copy_disk(&mut self, machine: MachineIndex) -> Disk {
        let Machine { disk, process, .. } = &self.machines[machine];
        let mut copy = process.as_ref().map_or_else(|| disk.clone(), Process::copy_disk);
        copy.drop_unsynced_writes(&mut self.environment.random, false);
        copy
    }

    /// Applies `fault`. A target keeps its data if the loss would leave fewer than a quorum of disks, or an outcome without a copy.
    pub fn apply_fault(&mut self, mut fault: Fault) -> FaultId {
        self.environment.history.has_had_fault = true;
        self.environment.print_trace("world", format_args!("apply {fault:?}"));
        if let FaultKind::Clone { .. } | FaultKind::Replace { .. } = fault.kind {
            let targets = fault.targets.filter(|target| !self.environment.conditions[target].has_second_machine());
            fault.targets = targets.filter(|target| self.tolerates_disk_loss(target));
        }
        if let FaultKind::Replace { informed } = fault.kind {
            fault.targets = fault.targets.filter(|target| self.permits_replacement(target));
            fault.targets.iter().for_each(|target| self.exchange_machine(target, informed));
        }
        for target in fault.targets.iter() {
            if fault.kind.kills_targets() {
                self.stop_process(target, fault.kind == FaultKind::PowerLoss);
            }
            let is_damaging = fault.kind.loses_synced_data() || matches!(fault.kind, FaultKind::Clone { .. });
            if is_damaging && self.tolerates_disk_loss(target) {
                self.damaged.insert(target);
                self.damage_disk(target, fault.kind);
            }
            if let FaultKind::CorruptOutcomes { fraction } = fault.kind {
                self.damage_outcomes(target, fraction);
            }
            if let FaultKind::ClockSlew { offset_us } = fault.kind {
                let machine = &mut self.machines[target];
                machine.clock.start_slew(self.environment.now_us, offset_us);
                machine.process.iter_mut().for_each(|process| process.clock = machine.clock);
                self.environment.history.slewed_us[target] += offset_us.unsigned_abs();
            }
            if let FaultKind::ClockSkew { .. } | FaultKind::ClockSlew { .. } = fault.kind {
                self.environment.history.skewed.insert(target);
            }
        }
        self.faults.push(Some(fault));
        self.update_conditions();
        FaultId(self.faults.len() - 1)
    }

    /// Moves the machine of `target` to the index of a second machine, and gives `target` one with a new key and an empty disk.
    pub(crate) fn exchange_machine(&mut self, target: ExecutorIndex, informed: ExecutorSet) {
        let old_index = MAX_EXECUTOR_COUNT + target;
        self.stop_process(old_index, false);
        self.machines.swap(target, old_index);
        let old = &mut self.machines[old_index];
        let old_process = old.process.as_ref().map(|process| process.id);
        old.process.iter_mut().for_each(|process| process.id.machine = old_index);
        // The old machine's further starts never reach the new one's numbers. Its backups can be restored on the new one.
        (self.machines[target].start_count, self.machines[target].snapshots) =
            (old.start_count + 1_000, old.snapshots.clone());
        self.machines[target].clock = Clock::draw(&mut self.environment);
        self.wipe_disk(target);
        let (document_index, replacements) =
            (self.get_history().documents.signed.len(), &mut self.environment.replacements);
        replacements.entries.push(Replacement { executor: target, document_index, old_process });
        replacements.keys[old_index] = replacements.keys[target];
        replacements.keys[target].own += 1;
        self.environment.history.documents.replacement_count += 1;
        self.apply_document(informed, false);
    }

    /// Empties the disk of the stopped executor `target`, also where [`Self::apply_fault`] would stay within the fault model.
    pub fn wipe_disk(&mut self, target: ExecutorIndex) {
        self.damaged.insert(target);
        self.damage_disk(target, FaultKind::Wipe);
    }

    /// Restores a snapshot on the stopped executor `target`, also beyond the fault model.
    pub fn restore_backup(&mut self, target: ExecutorIndex, snapshot_index: usize) {
        self.damaged.insert(target);
        self.damage_disk(target, FaultKind::Rollback { snapshot_index, scope: RollbackScope::Everything });
    }

    /// Tells the processes that have just started that the second fee payer was retired in `slot`, as their files do.
    pub fn list_retired_fee_payer(&mut self, slot: Slot) {
        let processes = self.machines.iter_mut().filter_map(|machine| machine.process.as_mut());
        processes.for_each(|process| process.list_retired_fee_payer(slot));
    }

    /// Returns whether a quorum of disks remains apart from that of `target`, with enough copies of each damaged outcome.
    fn tolerates_disk_loss(&mut self, target: ExecutorIndex) -> bool {
        let mut damaged_outcomes = Vec::new();
        for index in 0..self.environment.clusters.len() {
            self.access_disk(index, |disk| {
                damaged_outcomes
                    .extend(disk.store.damaged.keys().map(|&sequence| disk.store.outcomes[sequence].clone()))
            });
        }
        (self.damaged | ExecutorSet::from_index(target)).len() < self.environment.history.quorum_size
            && damaged_outcomes.iter().all(|outcome| self.has_other_copies(target, outcome))
            && !self.once_damaged_outcomes.clone().iter().any(|outcome| self.has_last_copy(target, outcome))
    }

    /// Returns whether only `target` has an intact record of `outcome`, while a peer has inherited its hash.
    fn has_last_copy(&mut self, target: ExecutorIndex, outcome: &Outcome) -> bool {
        let all = self.environment.settings.topology.get_all_executors();
        let is_inherited = all
            .iter()
            .filter_map(|index| self.find_process(index))
            .any(|process| process.has_inherited_damage(outcome.key));
        let has_copy = |&index: &ExecutorIndex| self.access_disk(index, |disk| disk.store.has_synced_copy(outcome));
        is_inherited && all.iter().filter(has_copy).eq([target])
    }

    /// Returns whether `outcome` can be repaired without the disk of `target`.
    fn has_other_copies(&mut self, target: ExecutorIndex, outcome: &Outcome) -> bool {
        let others =
            self.environment.settings.topology.get_all_executors() - self.damaged - ExecutorSet::from_index(target);
        // Only a quorum of peers can tell that the retention has dropped the last copy.
        let can_expire = self.environment.settings.retention_slots.is_some()
            && self.get_history().intents[&outcome.key].calls[0].request.flags.is_slot_bound;
        let min_copy_count = if can_expire { self.environment.history.quorum_size } else { 1 };
        let has_copy = |&index: &ExecutorIndex| self.access_disk(index, |disk| disk.store.has_synced_copy(outcome));
        others.iter().filter(has_copy).count() >= min_copy_count
    }

    fn damage_disk(&mut self, target: ExecutorIndex, kind: FaultKind) {
        self.environment.history.stop_events.push((self.environment.now_us, target, StopEvent::DiskLost));
        let Machine { disk, snapshots, .. } = &mut self.machines[target];
        match kind {
            FaultKind::Wipe => *disk = Disk::default(),
            FaultKind::CorruptLog => disk.log.damage_records(&mut self.environment.random),
            FaultKind::Rollback { snapshot_index, scope } => disk.restore_snapshot(&snapshots[snapshot_index], scope),
            _ => {
                self.machines[MAX_EXECUTOR_COUNT + target].disk = self.copy_disk(target);
                let keys = &mut self.environment.replacements.keys;
                keys[MAX_EXECUTOR_COUNT + target] = keys[target];
            }
        }
    }

    fn damage_outcomes(&mut self, target: ExecutorIndex, fraction: f64) {
        for outcome in self.access_disk(target, |disk| disk.store.outcomes.clone()) {
            if self.has_other_copies(target, &outcome) && self.environment.random.random_bool(fraction) {
                self.damage_outcome(target, outcome.key);
                self.once_damaged_outcomes.push(outcome);
            }
        }
    }

    /// Damages the record of `key` on the disk of `target`, if it is synced.
    pub fn damage_outcome(&mut self, target: ExecutorIndex, key: IntentKey) {
        self.access_disk(target, |disk| disk.store.damage_record(key));
    }

    /// Quarantines every damaged record on the disk of `target`.
    pub fn scrub_store(&mut self, target: ExecutorIndex) {
        self.access_disk(target, |disk| _ = disk.store.verify_records(0..disk.store.outcomes.len()));
    }

    /// Makes the record of `key` on the disk of `target` intact again, as a concurrent copy from a peer does.
    pub fn restore_outcome(&mut self, target: ExecutorIndex, key: IntentKey) {
        self.access_disk(target, |disk| disk.store.repair_outcomes(disk.store.find_outcome(key).as_slice()));
    }

    /// Cuts the power of `target` during a write, so that its log keeps exactly `record_count` records. None beyond those is synced.
    pub fn interrupt_log_write(&mut self, target: ExecutorIndex, record_count: u64) -> FaultId {
        self.access_disk(target, |disk| disk.log.sync_through(record_count));
        self.apply_fault(FaultKind::PowerLoss.with_targets([target]))
    }

    /// Damages the log of `target`, which is down, except its newest `intact_count` records.
    pub fn damage_log_start(&mut self, target: ExecutorIndex, intact_count: usize) {
        self.machines[target].disk.log.damage_start(intact_count);
    }

    /// Exchanges the disk of `target`, which is down, for an empty one. Returns the first for [`World::mount_disk`].
    pub fn unmount_disk(&mut self, target: ExecutorIndex) -> UnmountedDisk {
        UnmountedDisk(target, std::mem::take(&mut self.machines[target].disk))
    }

    pub fn mount_disk(&mut self, UnmountedDisk(target, disk): UnmountedDisk) {
        self.machines[target].disk = disk;
    }

    /// Returns the number of records that were ever appended to the log of `target`.
    pub fn count_log_records(&mut self, target: ExecutorIndex) -> u64 {
        self.access_disk(target, |disk| disk.log.get_end())
    }

    /// Returns the number of damaged records and inherited hashes, summed over the executors.
    pub fn count_damaged_outcomes(&self) -> usize {
        let processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        processes.map(Process::count_damaged_outcomes).sum()
    }

    fn access_disk<R>(&mut self, machine: MachineIndex, access: impl FnOnce(&mut Disk) -> R) -> R {
        let Machine { disk, process, .. } = &mut self.machines[machine];
        match process {
            Some(process) => access(&mut process.get_disk()),
            None => access(disk),
        }
    }

    pub fn undo_fault(&mut self, id: FaultId) {
        if let Some(fault) = self.faults[id.0].take() {
            self.environment.print_trace("world", format_args!("undo {fault:?}"));
            self.update_conditions();
        }
    }

    /// Pauses an executor for `duration_us`, which none of its clocks counts, as in a paused virtual machine. `run` is
    /// called at the start of the pause.
    pub fn pause_machine(&mut self, index: ExecutorIndex, duration_us: u64, run: impl FnOnce(&mut Self)) {
        let pause = self.apply_fault(FaultKind::Pause.with_targets([index]));
        run(self);
        self.run_for(duration_us);
        let machine = &mut self.machines[index];
        machine.clock.rewind(duration_us);
        machine.process.iter_mut().for_each(|process| process.clock = machine.clock);
        self.environment.history.skewed.insert(index);
        self.undo_fault(pause);
    }

    pub fn undo_all_faults(&mut self) {
        (0..self.faults.len()).for_each(|index| self.undo_fault(FaultId(index)));
    }

    /// Starts the executors that have exited and that no fault holds down, as a service manager does.
    pub fn restart_exited_executors(&mut self) {
        self.update_conditions();
    }

    fn update_conditions(&mut self) {
        let topology = &self.environment.settings.topology;
        let (all, conditions) =
            (topology.get_all_executors(), compute_conditions(topology, self.faults.iter().flatten()));
        let earlier = std::mem::replace(&mut self.environment.conditions, conditions);
        for index in all.iter().filter(|&index| earlier[index].is_stop_requested != conditions[index].is_stop_requested)
        {
            self.set_stopped(ExecutorSet::from_index(index), conditions[index].is_stop_requested);
        }
        for index in all.iter() {
            let exists = conditions[index].has_second_machine();
            if exists != earlier[index].has_second_machine() {
                let event = (self.environment.now_us, index, StopEvent::SecondMachine { exists });
                self.environment.history.stop_events.push(event);
            }
        }
        for index in all.iter().filter(|&index| earlier[index].clone_peers.is_some()) {
            self.cloned_starts[index] = Some(self.machines[index].start_count);
        }
        for machine in 0..self.machines.len() {
            let index = to_executor_index(machine);
            let conditions = &self.environment.conditions[index];
            let exists =
                index < self.environment.clusters.len() && (machine == index || conditions.has_second_machine());
            let (is_paused, can_start) =
                (conditions.is_paused, exists && !conditions.is_down && !conditions.is_disk_full);
            let Machine { clock, disk, process, start_count, .. } = &mut self.machines[machine];
            match process {
                Some(_) if !exists => self.stop_process(machine, false),
                Some(process) if !is_paused => process.resume(&mut self.environment),
                None if can_start => {
                    if *start_count > 0 || machine != index {
                        self.environment.history.restarted.insert(index);
                    }
                    *start_count += 1;
                    let Environment { replacements, history, .. } = &mut self.environment;
                    let installed =
                        replacements.find_installed_document(machine).map(|index| &history.documents.signed[index]);
                    if let Some(document) =
                        installed.filter(|document| document.lineage.covers(disk.document.lineage.id))
                    {
                        disk.document = Arc::clone(document);
                    }
                    replacements.set_document(machine, &disk.document);
                    let id = ProcessId { machine, start_number: *start_count };
                    *process = Some(Process::start(&mut self.environment, id, *clock, std::mem::take(disk)));
                }
                _ => {}
            }
        }
    }

    fn stop_process(&mut self, machine: MachineIndex, is_power_loss: bool) {
        let Machine { clock, disk, process, .. } = &mut self.machines[machine];
        if let Some(process) = process.take() {
            self.environment.print_trace(machine, format_args!("exit"));
            *disk = process.copy_disk();
        }
        disk.drop_unsynced_writes(&mut self.environment.random, is_power_loss);
        if is_power_loss {
            *clock = Clock::draw(&mut self.environment);
        }
    }
}
