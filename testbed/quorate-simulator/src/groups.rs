//! A cluster of several groups. Each runs the scenario of a seed of its own.
//!
//! Groups meet only in the ledger's blocks and in calls that reach the wrong one. So each group runs twice: alone, and with
//! the landings and records of all others in the blocks of the same slots. The two runs must be equal in every step, which
//! also shows that no work of the core grows with the number of groups.

use std::collections::BTreeMap;
use std::sync::Arc;

use quorate_node::BlockEntry;
use quorate_types::{
    ExecutorIndex, GroupId, IntentKey, Ownership, PARTITION_COUNT, PartitionMap, RecordEntry, Request, Slot,
};
use quorate_wire::{Rejection, Reply};
use rayon::prelude::*;

use crate::checkers::{Guarantee, Violation};
use crate::client::CALL_TIMEOUT_US;
use crate::environment::{Environment, Event, Waiter};
use crate::executor::{ClientCall, Input};
use crate::{History, RunReport, Scenario};

/// What all groups have landed, by slot.
type SharedBlocks = BTreeMap<Slot, (Vec<(GroupId, BlockEntry)>, Vec<(GroupId, RecordEntry)>)>;

/// The group that a [`World`](crate::World) simulates. The default is the one group of a cluster.
#[derive(Clone, Default)]
pub struct GroupSettings {
    pub ownership: Ownership,
    blocks: Arc<SharedBlocks>,
}

impl std::fmt::Debug for GroupSettings {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.ownership.fmt(formatter)
    }
}

impl GroupSettings {
    /// Returns `key` with the next partition that this group owns, or with the next that it does not.
    pub(crate) fn move_key(&self, mut key: IntentKey, is_owned: bool) -> IntentKey {
        while self.ownership.owns_key(key) != is_owned {
            let partition_bytes = u16::from_le_bytes([key.0[4], key.0[5]]).wrapping_add(1).to_le_bytes();
            key.0[4..6].copy_from_slice(&partition_bytes);
        }
        key
    }

    /// Returns the least cap of the cluster that leaves this group `share`, which is what the checkers expect.
    pub(crate) fn compute_cluster_cap(&self, share: u64) -> u64 {
        let partition_count = u128::from(self.ownership.partitions.get_count());
        (u128::from(share) * u128::from(PARTITION_COUNT)).div_ceil(partition_count).try_into().unwrap_or(u64::MAX)
    }

    /// Appends what the other groups have landed in `slot`.
    pub(crate) fn extend_block(&self, slot: Slot, landings: &mut Vec<BlockEntry>, records: &mut Vec<RecordEntry>) {
        let Some((all_landings, all_records)) = self.blocks.get(&slot) else { return };
        let own = self.ownership.group;
        landings.extend(all_landings.iter().filter(|(group, _)| *group != own).map(|(_, entry)| *entry));
        records.extend(all_records.iter().filter(|(group, _)| *group != own).map(|(_, entry)| entry.clone()));
    }
}

impl Environment {
    /// Gives `executor` a counterpart of `request` with the key of another group: in turn a call, a backup and a read.
    pub(crate) fn deliver_misrouted_call(&mut self, executor: ExecutorIndex, request: &Request, serial: usize) {
        if self.settings.group.ownership.owns_all_keys() {
            return;
        }
        let key = self.settings.group.move_key(request.key, false);
        let call = ClientCall {
            request: Request { key, ..request.clone() },
            has_default_pin: false,
            is_backup: serial % 3 == 1,
            is_query: serial % 3 == 2,
            waiter: Waiter::Misrouted(key),
            timeout_us: CALL_TIMEOUT_US,
        };
        self.schedule_event(0, Event::Machine(executor, Input::Call(call)));
    }

    pub(crate) fn record_misrouted_reply(&mut self, executor: ExecutorIndex, key: IntentKey, reply: &Reply) {
        if *reply != Reply::Rejected(Rejection::OtherGroup) {
            let error = format!("executor={executor} gave {reply:?} for key={key} of another group");
            self.history.ownership_error.get_or_insert(error);
        }
    }
}

/// No executor takes a call for a key of another group, and none votes on, sends or stores one.
pub(crate) fn check_own_keys(history: &History) -> Result<(), String> {
    if let Some(key) = history.intents.keys().find(|key| !history.ownership.owns_key(**key)) {
        return Err(format!("key={key} of another group has a vote, a send or an outcome"));
    }
    history.ownership_error.clone().map_or(Ok(()), Err)
}

/// Returns the scenario of each group of `seed`, whose blocks have the landings of the others, and its run without those.
pub fn prepare_groups(seed: u64, group_count: usize) -> Vec<(Scenario, RunReport)> {
    let map = PartitionMap::from_group_count(group_count);
    let run_alone = |index: usize| {
        let mut scenario = Scenario::generate(seed.wrapping_mul(group_count as u64).wrapping_add(index as u64));
        scenario.settings.group.ownership = map.get_ownership(GroupId(index as u32));
        let report = scenario.run();
        (scenario, report)
    };
    let mut groups: Vec<_> = (0..group_count).into_par_iter().map(run_alone).collect();
    let mut blocks = SharedBlocks::new();
    for History { ownership, ledger, .. } in groups.iter().map(|(_, report)| &report.history) {
        for landing in &ledger.landings {
            blocks.entry(landing.slot).or_default().0.push((ownership.group, landing.to_block_entry()));
        }
        for landed in &ledger.records {
            blocks.entry(landed.slot).or_default().1.push((ownership.group, landed.record.clone()));
        }
    }
    let blocks = Arc::new(blocks);
    groups.iter_mut().for_each(|(scenario, _)| scenario.settings.group.blocks = Arc::clone(&blocks));
    groups
}

/// Runs the cluster of `seed`, and returns the report of each group.
pub fn run_groups(seed: u64, group_count: usize) -> Vec<RunReport> {
    let run_together = |(scenario, alone): (Scenario, RunReport)| {
        if group_count == 1 {
            return alone;
        }
        let mut report = scenario.run();
        if report.history.trace_hash != alone.history.trace_hash {
            let description = "the landings or records of other groups have changed the run".to_owned();
            report.violations.push(Violation { guarantee: Guarantee::OwnKeys, description });
        }
        let group = report.history.ownership.group;
        report.violations.iter_mut().for_each(|violation| violation.description += &format!(" (group {group})"));
        report
    };
    prepare_groups(seed, group_count).into_par_iter().map(run_together).collect()
}
