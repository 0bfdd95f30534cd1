//! Hands requests out for their builds, and takes the results back. The shard handles other input meanwhile.

use quorate_types::Request;
use smallvec::SmallVec;

use super::{Shard, SharedQueries};
use crate::build_result::{BuildNumber, BuildResult, MAX_BUILD_BATCH_COUNT};
use crate::intent_index::IntentIndex;

/// Names one attempt to build one request.
#[derive(Clone, Copy, Debug)]
pub struct BuildId {
    index: IntentIndex,
    number: BuildNumber,
}

impl<W, Q: SharedQueries> Shard<W, Q> {
    /// Passes at most `limit` of the most urgent requests to `on_build`. Each must return through
    /// [`Shard::handle_builds`].
    pub fn take_builds(&mut self, limit: usize, mut on_build: impl FnMut(BuildId, &Request)) {
        self.shared.build_queue.update_deferral(self.now_us, self.shared.view.quorum_excess_us);
        let last_number = self.build_count + limit as u64;
        while self.build_count < last_number && self.get_build_queue_length() > 0 {
            let indexes = std::iter::from_fn(|| self.shared.build_queue.pop());
            let indexes: SmallVec<[_; MAX_BUILD_BATCH_COUNT]> =
                indexes.take((last_number - self.build_count) as usize).collect();
            for (position, &index) in indexes.iter().enumerate() {
                self.prefetch_ahead(&indexes, position);
                let mut build_count = self.build_count;
                if let Some((intent, mut context)) = self.open_intent(index)
                    && let Some(voting) = intent.get_voting_mut()
                {
                    voting.take_builds(&mut context, build_count + 1..=last_number, |number, request| {
                        build_count = number;
                        on_build(BuildId { index, number }, request);
                    });
                    let time_us = context.header.timers.find_next_time_us(context.now_us);
                    self.timers.schedule_intent(index, time_us);
                }
                self.build_count = build_count;
            }
            self.timers.flush_entries();
        }
    }

    pub fn handle_builds(&mut self, builds: Vec<(BuildId, BuildResult)>) {
        for (BuildId { index, number }, result) in builds {
            // A slot that arrived during the build may be the one that it lacked.
            let has_new_slot = number <= self.build_count_at_new_slot;
            self.update_voting(index, |voting, context| {
                voting.store_build(context, number, result);
                if has_new_slot {
                    voting.handle_new_slot();
                }
            });
        }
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

    /// Returns the monotonic time until which a recurring backlog makes builds and packets wait for full batches.
    pub fn get_batching_end_us(&self) -> u64 {
        self.shared.build_queue.get_batching_end_us()
    }

    /// Returns the monotonic time from which the queued builds justify a batch of their own.
    pub fn find_batch_time_us(&self) -> Option<u64> {
        self.shared.build_queue.find_batch_time_us()
    }

    /// Returns the number of intents that wait for [`Shard::take_builds`].
    pub fn get_build_queue_length(&self) -> usize {
        self.shared.build_queue.get_length()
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
