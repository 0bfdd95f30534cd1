//! Replaced machines. A link carries traffic only while each end's document has the other's present key.

use quorate_types::{ExecutorIndex, MAX_EXECUTOR_COUNT};
use quorate_wire::HeldDocument;

use crate::World;
use crate::environment::{MachineIndex, ProcessId, to_executor_index};

/// A machine's key is the number of the earlier machines of its executor.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct MachineKeys {
    pub own: usize,
    /// By executor: the key in this machine's document.
    pub known: [usize; MAX_EXECUTOR_COUNT],
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Replacement {
    pub executor: ExecutorIndex,
    /// In [`DocumentHistory::signed`](crate::documents::DocumentHistory::signed).
    pub document_index: usize,
    /// The id under which the old machine's process has scheduled its earlier events.
    pub old_process: Option<ProcessId>,
}

#[derive(Default)]
pub(crate) struct Replacements {
    pub entries: Vec<Replacement>,
    pub keys: [MachineKeys; 2 * MAX_EXECUTOR_COUNT],
}

impl Replacements {
    pub fn permits_link(&self, first: MachineIndex, second: MachineIndex) -> bool {
        self.knows_key(first, second) && self.knows_key(second, first)
    }

    pub fn knows_key(&self, machine: MachineIndex, peer: MachineIndex) -> bool {
        self.keys[machine].known[to_executor_index(peer)] == self.keys[peer].own
    }

    pub fn set_document(&mut self, machine: MachineIndex, document: &HeldDocument) {
        let signed_count = document.bytes.first().map_or(0, |&index| usize::from(index) + 1);
        let known = &mut self.keys[machine].known;
        known.fill(0);
        self.entries
            .iter()
            .filter(|entry| entry.document_index < signed_count)
            .for_each(|entry| known[entry.executor] += 1);
    }

    /// Returns the index of the document that came with the files of `machine`, unless that is the first one.
    pub fn find_installed_document(&self, machine: MachineIndex) -> Option<usize> {
        let mut entries = self.entries.iter().filter(|entry| entry.executor == to_executor_index(machine));
        Some(entries.nth(self.keys[machine].own.checked_sub(1)?)?.document_index)
    }

    /// Returns the present id of a process whose machine has been replaced since it had `id`.
    pub fn update_process_id(&self, id: ProcessId) -> ProcessId {
        let has_moved = self.entries.iter().any(|entry| entry.old_process == Some(id));
        ProcessId { machine: id.machine + usize::from(has_moved) * MAX_EXECUTOR_COUNT, ..id }
    }
}

impl World {
    /// The check of `quorate replace`: a quorum of the other executors reports an intact disk.
    pub fn permits_replacement(&self, target: ExecutorIndex) -> bool {
        let topology = &self.get_settings().topology;
        let is_intact = |index| self.find_node_state(index).is_some_and(|state| state.is_intact_member);
        topology.get_all_executors().filter(|index| index != target && is_intact(index)).len()
            >= topology.get_quorum_size()
    }

    /// Replaces the machine of `target` and turns the old one off, if `quorate replace` permits it. Unlike
    /// [`FaultKind::Replace`](crate::FaultKind::Replace), this does not look at the fault model.
    pub fn try_replace_machine(&mut self, target: ExecutorIndex) -> bool {
        let is_permitted = self.permits_replacement(target);
        if is_permitted {
            self.exchange_machine(target, self.get_settings().topology.get_all_executors());
            self.restart_exited_executors();
        }
        is_permitted
    }
}
