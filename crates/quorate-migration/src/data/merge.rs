//! Unites the executors' copies of each outcome.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;

use itertools::Itertools;
use quorate_types::{ExecutorIndex, ExecutorSet, IntentKey, Slot};
use serde::{Deserialize, Serialize};

use super::copy::{Origin, OutcomeCopy};
use super::released::{Budget, DiskSummary, ReleasedOutcome, RequestSummary, Resource, Status};

/// Outcomes are ordered by their times. Those of format 1 have none, and come first in the order of their slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UnitedOutcome {
    order: u64,
    pub outcome: ReleasedOutcome,
}

pub struct Merger<'a> {
    disks: &'a [DiskSummary],
    retention_floor: Slot,
    /// The time of the outcomes that no executor had recorded. It follows every export of the earlier release.
    end_time_ms: u64,
    period_start_ms: u64,
    /// For each executor, its counters of the present period, plus the landings that it had not recorded.
    sums: Vec<BTreeMap<Budget, u64>>,
    /// The landings that the earlier release had not audited, and for which no disk has a vote.
    pub foreign_keys: Vec<IntentKey>,
}

impl<'a> Merger<'a> {
    pub fn new(disks: &'a [DiskSummary], end_time_ms: u64, period_start_s: u64) -> Self {
        let list_sums = |disk: &DiskSummary| {
            let counters = disk.counters.iter().filter(|(_, counter)| counter.updated_s >= period_start_s);
            counters.map(|(&budget, counter)| (budget, counter.spent)).collect()
        };
        Self {
            disks,
            retention_floor: disks.iter().map(|disk| disk.retention_floor).max().unwrap_or(0),
            end_time_ms,
            period_start_ms: period_start_s * 1000,
            sums: disks.iter().map(list_sums).collect(),
            foreign_keys: Vec::new(),
        }
    }

    /// Returns the largest sum that any executor has for each budget in the present period.
    pub fn list_largest_sums(&self) -> BTreeMap<Budget, u64> {
        // A later entry replaces an earlier one.
        self.sums.iter().flatten().map(|(&budget, &sum)| (budget, sum)).sorted().collect()
    }

    /// `copies` are all those of one key. Returns `None` if the intent stays without an outcome.
    pub fn merge_copies(&mut self, copies: &mut Vec<(OutcomeCopy, ExecutorIndex)>) -> Option<UnitedOutcome> {
        copies.sort_unstable_by_key(|(copy, executor_index)| (copy.origin, *executor_index));
        let is_final = |copy: &OutcomeCopy| copy.origin <= Origin::Block;
        let has_unfinished_copy = copies.iter().any(|(copy, _)| !is_final(copy));
        if is_final(&copies[0].0) {
            copies.retain(|(copy, _)| is_final(copy));
        } else if copies.iter().any(|(copy, _)| self.may_have_dropped_outcome(copy)) {
            return None;
        }
        remove_contradicted_copies(copies);
        let block = copies.iter().find(|(copy, _)| copy.origin == Origin::Block).map(|(copy, _)| copy.outcome);
        let holders = copies.iter().filter(|(copy, _)| copy.origin.is_recorded());
        let holders = holders.fold(ExecutorSet::EMPTY, |set, &(_, index)| set | ExecutorSet::from_index(index));

        // Each executor's most complete copy is its vote on the values in which copies differ.
        let mut seen = ExecutorSet::EMPTY;
        let mut votes = Vec::with_capacity(copies.len());
        for &(copy, index) in copies.iter().filter(|(copy, _)| holders.is_empty() || copy.origin.is_recorded()) {
            if !seen.contains(index) {
                seen.insert(index);
                votes.push(copy.outcome);
            }
        }
        let status = find_most_common(votes.iter().map(|vote| vote.status)).expect("a key has a copy");
        let mut outcome = *votes.iter().find(|vote| vote.status == status).expect("a vote has that status");
        outcome.token = find_most_common(votes.iter().filter_map(|vote| vote.token));
        let times_ms = Vec::from_iter(votes.iter().filter_map(|vote| vote.time_ms).sorted_unstable());
        let median_ms = times_ms.get(times_ms.len().saturating_sub(1) / 2).copied();
        outcome.time_ms = if holders.is_empty() { NonZeroU64::new(self.end_time_ms) } else { median_ms };
        copies.iter().for_each(|(copy, _)| fill_empty_fields(&mut outcome, &copy.outcome));

        if let Some(request) = self.find_landed_request(&outcome) {
            outcome.pinned_slot.get_or_insert(request.pinned_slot);
            outcome.action_hash.get_or_insert(request.action_hash);
            outcome.token = outcome.token.or(request.token);
            if block.unwrap_or(outcome).time_ms.is_some_and(|time_ms| time_ms.get() >= self.period_start_ms) {
                self.add_charge(&outcome, request, holders);
            }
        }
        let has_vote = has_unfinished_copy || outcome.pinned_slot.is_some() || outcome.voters != 0;
        let is_unaudited =
            holders.is_empty() || self.disks.iter().any(|disk| disk.unaudited_keys.contains(&outcome.key));
        if matches!(status, Status::Landed { .. }) && is_unaudited && !has_vote {
            self.foreign_keys.push(outcome.key);
        }
        let slot = match status {
            Status::Landed { slot, .. } => slot,
            Status::Refused { .. } => outcome.pinned_slot.unwrap_or(0),
        };
        Some(UnitedOutcome { order: outcome.time_ms.map_or(slot, NonZeroU64::get), outcome })
    }

    /// An unfinished intent on a stale disk may have landed long ago, and a refusal would then be false.
    fn may_have_dropped_outcome(&self, copy: &OutcomeCopy) -> bool {
        let is_slot_bound = copy.outcome.is_slot_bound || copy.origin == Origin::UnfinishedIntentOfUnknownKind;
        is_slot_bound && copy.outcome.pinned_slot.unwrap_or(0) < self.retention_floor
    }

    fn find_landed_request(&self, outcome: &ReleasedOutcome) -> Option<&'a RequestSummary> {
        let Status::Landed { signature, .. } = outcome.status else { return None };
        let requests = self.disks.iter().filter_map(|disk| disk.requests.get(&outcome.key)).flat_map(BTreeSet::iter);
        let landed = requests.filter(|request| request.signature_head.as_ref() == signature[0].first_chunk());
        landed.max_by_key(|request| (request.token == outcome.token, request.charge.len()))
    }

    /// A damaged disk may have counted a landing whose record it lacks, so its counters stay as they are.
    fn add_charge(&mut self, outcome: &ReleasedOutcome, request: &RequestSummary, holders: ExecutorSet) {
        let charge =
            request.charge.iter().filter(|(resource, _)| outcome.error.is_none() || *resource == Resource::Fee);
        for (index, sums) in self.sums.iter_mut().enumerate() {
            if holders.contains(index) || self.disks[index].damage.is_some() {
                continue;
            }
            for (&(resource, amount), token) in charge.clone().cartesian_product([None, outcome.token].iter().dedup()) {
                let sum = sums.entry(Budget { token: *token, resource }).or_default();
                *sum = sum.saturating_add(amount);
            }
        }
    }
}

/// A bug of an earlier release can have left two outcomes of one id. The first landing prevails.
fn remove_contradicted_copies(copies: &mut Vec<(OutcomeCopy, ExecutorIndex)>) {
    let first = copies.iter().map(|(copy, _)| copy.outcome.status).min().expect("a key has a copy");
    let Status::Landed { signature: first_signature, .. } = first else { return };
    let (key, copy_count) = (copies[0].0.outcome.key, copies.len());
    copies.retain(
        |(copy, _)| matches!(copy.outcome.status, Status::Landed { signature, .. } if signature == first_signature),
    );
    if copies.len() < copy_count {
        tracing::error!(%key, "the earlier release has left contradicting outcomes; keeping the first landing");
    }
}

/// A tie goes to the lowest value.
fn find_most_common<T: Ord + Copy>(values: impl Iterator<Item = T> + Clone) -> Option<T> {
    values.clone().min_by_key(|&value| (Reverse(values.clone().filter(|&other| other == value).count()), value))
}

fn fill_empty_fields(outcome: &mut ReleasedOutcome, other: &ReleasedOutcome) {
    outcome.pinned_slot = outcome.pinned_slot.or(other.pinned_slot);
    outcome.action_hash = outcome.action_hash.or(other.action_hash);
    outcome.voters = if outcome.voters == 0 { other.voters } else { outcome.voters };
    outcome.is_slot_bound |= other.is_slot_bound;
    outcome.token = outcome.token.or(other.token);
    outcome.fee_payer_id = outcome.fee_payer_id.or(other.fee_payer_id);
    outcome.fee_lamports = outcome.fee_lamports.or(other.fee_lamports);
    outcome.solana_slot = outcome.solana_slot.or(other.solana_slot);
    outcome.error = outcome.error.or(other.error);
}

#[cfg(test)]
mod tests;
