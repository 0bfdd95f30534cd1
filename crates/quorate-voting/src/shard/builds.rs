//! Hands requests out for their builds, and takes the results back. The shard handles other input meanwhile.

use quorate_rules::{MAX_MEMBER_COUNT, MemberBinding};
use quorate_types::{BuildError, IntentKey, Priority, RefusalReason, Request, Slot};
use smallvec::SmallVec;

use super::{Shard, SharedQueries};
use crate::build_queue::MIN_BACKLOG_DELAY_US;
use crate::build_result::{BuildNumber, BuildResult, MAX_BUILD_BATCH_COUNT};
use crate::intent_index::IntentIndex;

/// Names one attempt to build one request. The members of a batch share `index` and `number`.
#[derive(Clone, Copy, Debug)]
pub struct BuildId {
    index: IntentIndex,
    number: BuildNumber,
    key: IntentKey,
}

/// The members of a batch stay together only if their results are of one class.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ResultClass {
    Built { expiry_slot: Slot, has_charge: bool },
    SlotUnavailable,
    Refused(RefusalReason),
}

fn classify_result(result: &BuildResult) -> ResultClass {
    match *result {
        Ok(ref built) => ResultClass::Built { expiry_slot: built.expiry_slot, has_charge: !built.charge.is_empty() },
        Err(BuildError::SlotUnavailable) => ResultClass::SlotUnavailable,
        Err(BuildError::Refused(reason)) => ResultClass::Refused(reason),
    }
}

fn take_result(result: &mut BuildResult) -> BuildResult {
    std::mem::replace(result, Err(BuildError::SlotUnavailable))
}

impl<W, Q: SharedQueries> Shard<W, Q> {
    /// Passes the most urgent requests to `on_build`: at most `limit`, or more if that completes a batch. Each must return
    /// through [`Shard::handle_builds`], those of a batch together and in their order.
    pub fn take_builds(&mut self, limit: usize, mut on_build: impl FnMut(BuildId, &Request)) {
        self.shared.build_queue.update_deferral(self.now_us, self.shared.view.quorum_excess_us);
        let mut taken_count = 0;
        while taken_count < limit && self.get_build_queue_length() > 0 {
            let (mut indexes, mut popped_count) = (SmallVec::<[_; MAX_BUILD_BATCH_COUNT]>::new(), taken_count);
            while popped_count < limit
                && let Some(build) = self.shared.build_queue.pop(self.now_us)
            {
                indexes.push(build.index);
                popped_count += build.member_count;
            }
            for (position, &index) in indexes.iter().enumerate() {
                self.prefetch_ahead(&indexes, position);
                let (first_number, mut build_count) = (self.build_count + 1, self.build_count);
                if let Some((intent, mut context)) = self.open_intent(index)
                    && let Some(voting) = intent.get_voting_mut()
                {
                    let numbers = first_number..=build_count + limit.saturating_sub(taken_count) as u64;
                    voting.take_builds(&mut context, numbers, |number, request| {
                        (build_count, taken_count) = (number, taken_count + 1);
                        on_build(BuildId { index, number, key: request.key }, request);
                    });
                    let batch = context.header.batch.iter().filter(|_| build_count == first_number);
                    for request in batch.flat_map(|batch| &batch.open[1..]).map(|member| &member.candidate.request) {
                        taken_count += 1;
                        on_build(BuildId { index, number: first_number, key: request.key }, request);
                    }
                    let time_us = context.header.timers.find_next_time_us(context.now_us);
                    self.timers.schedule_intent(index, time_us);
                }
                self.build_count = build_count;
            }
            self.timers.flush_entries();
        }
    }

    pub fn handle_builds(&mut self, mut builds: Vec<(BuildId, BuildResult)>) {
        for builds in builds.chunk_by_mut(|left, right| left.0.number == right.0.number) {
            match builds {
                [(id, result)] => self.store_build(id.index, id.number, take_result(result)),
                _ => self.store_member_builds(builds),
            }
        }
    }

    /// Stores the results of a batch, which may have been split since they were taken.
    fn store_member_builds(&mut self, builds: &mut [(BuildId, BuildResult)]) {
        let number = builds[0].0.number;
        let classes: SmallVec<[_; MAX_MEMBER_COUNT]> = builds.iter().map(|build| classify_result(&build.1)).collect();
        for (first_index, class) in classes.iter().enumerate() {
            if classes[..first_index].contains(class) {
                continue;
            }
            let items = (first_index..builds.len()).filter(|&item_index| classes[item_index] == *class);
            let prefixes = items.map(|item_index| (item_index, builds[item_index].0.key.to_prefix()));
            let grouping = self.group_items(prefixes, |item_index, batch, position| {
                let (name, (id, result)) = (batch.names[position], &builds[item_index]);
                let version = batch.open.get(position).zip(result.as_ref().ok());
                let version = version.map(|(member, built)| member.candidate.compute_check(built));
                let is_permitted = name.binding.permits(&MemberBinding { version, claim: None });
                name.key == id.key && (is_permitted || batch.is_finished())
            });
            for group in &grouping.groups {
                let voting = self.intents.get(group.index).and_then(|entry| entry.intent.get_voting());
                if !voting.is_some_and(|voting| voting.is_building(number)) {
                    continue;
                }
                let (index, first_result) = (self.isolate_group(group), builds[group.get_first_item_index()].1.clone());
                if let Some(batch) = self.intents.get_mut(index).and_then(|entry| entry.header.batch.as_deref_mut()) {
                    for (position, item_index) in group.iter_item_indexes().enumerate() {
                        if let Ok(built) = take_result(&mut builds[item_index].1) {
                            let candidate = &mut batch.open[position].candidate;
                            batch.names[position].binding.version = Some(candidate.store_transaction(built));
                        }
                    }
                }
                self.store_build(index, number, first_result);
            }
            for &item_index in &grouping.single_indexes {
                if let Some(index) = self.isolate_intent(builds[item_index].0.key) {
                    self.store_build(index, number, take_result(&mut builds[item_index].1));
                }
            }
        }
    }

    fn store_build(&mut self, index: IntentIndex, number: BuildNumber, result: BuildResult) {
        // A slot that arrived during the build may be the one that it lacked.
        let has_new_slot = number <= self.build_count_at_new_slot;
        self.update_voting(index, |voting, context| {
            voting.store_build(context, number, result);
            if has_new_slot {
                voting.handle_new_slot();
            }
        });
    }

    /// Reports that the state of a new slot is available for builds.
    pub fn handle_new_slot(&mut self) {
        self.build_count_at_new_slot = self.build_count;
        for index in std::mem::take(&mut self.shared.slot_waiters) {
            self.update_voting(index, |voting, _| voting.handle_new_slot());
        }
    }

    /// Defers backup builds until the monotonic time `until_us` at least. Returns the end of the deferral.
    pub fn extend_deferral(&mut self, until_us: u64) -> u64 {
        self.shared.build_queue.extend_deferral(until_us)
    }

    /// Returns whether this executor or its fastest quorum has a backlog.
    pub fn has_backlog(&self) -> bool {
        self.get_backlog_us().max(self.shared.view.quorum_excess_us) >= MIN_BACKLOG_DELAY_US
    }

    /// Returns the monotonic time until which a recurring backlog makes requests and packets wait for full batches.
    pub fn get_batching_end_us(&self) -> u64 {
        self.shared.build_queue.get_batching_end_us()
    }

    /// Returns the number of intents that wait for [`Shard::take_builds`].
    pub fn get_build_queue_length(&self) -> usize {
        self.shared.build_queue.get_length()
    }

    /// Returns the same by [`Priority::to_index`].
    pub fn get_build_queue_lengths(&self) -> [usize; Priority::COUNT] {
        self.shared.build_queue.lengths
    }

    /// Returns how long the next build that the nearest quorum needs has waited.
    pub fn get_build_delay_us(&self) -> u64 {
        self.shared.build_queue.get_delay_us(self.now_us)
    }

    /// Returns the same, unless the queue is so short that only a stall explains it.
    pub fn get_backlog_us(&self) -> u64 {
        self.shared.build_queue.get_backlog_us(self.now_us)
    }
}
