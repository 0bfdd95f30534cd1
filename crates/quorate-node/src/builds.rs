//! Builds and signs requests of any shards. It holds no shard, so any thread can do it while others run the shards.

use std::sync::atomic::{AtomicU64, Ordering};

use quorate_types::{BuildError, RefusalReason, Request};
use quorate_voting::{BuildId, BuildResults, MAX_BUILD_BATCH_COUNT, Shard, SharedQueries};
use smallvec::SmallVec;

use crate::{Driver, Node, ShardInput};

/// A batch takes no further intents past this many requests, which delay the worker's next input by half a millisecond.
const MAX_FILLED_COUNT: usize = 64;

struct Build {
    shard_index: usize,
    id: BuildId,
    request: Request,
}

/// The requests that are signed together.
pub struct BuildBatch<W> {
    builds: Vec<Build>,
    max_count: usize,
    /// Empty between two calls.
    inputs: Vec<ShardInput<W>>,
}

impl<W> BuildBatch<W> {
    /// `max_count` is at most [`MAX_BUILD_BATCH_COUNT`]. Only the members of one batch of intents can exceed it.
    pub fn new(max_count: usize) -> Self {
        Self { builds: Vec::new(), max_count, inputs: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.builds.is_empty()
    }

    pub(super) fn count_free_lanes(&self) -> usize {
        self.max_count.saturating_sub(self.builds.len())
    }

    /// Returns the lanes that the signer's last call would leave empty, if it has lanes and the batch may still grow.
    pub(super) fn count_wasted_lanes(&self) -> usize {
        let may_grow = self.max_count == MAX_BUILD_BATCH_COUNT && self.builds.len() < MAX_FILLED_COUNT;
        if may_grow { self.builds.len().next_multiple_of(self.max_count) - self.builds.len() } else { 0 }
    }

    pub(super) fn push(&mut self, shard_index: usize, id: BuildId, request: Request) {
        self.builds.push(Build { shard_index, id, request });
    }
}

/// The shards share their workers, so the backup builds of one would prolong the backlog of another.
#[derive(Default)]
pub(super) struct SharedBacklog {
    /// The monotonic time until which all shards defer their backup builds.
    deferring_until_us: AtomicU64,
    /// See [`Node::is_batching`].
    batching_until_us: AtomicU64,
}

impl SharedBacklog {
    /// Gives `shard` the deferral of the others, and them its own.
    pub fn share_deferral<W>(&self, shard: &mut Shard<W, impl SharedQueries>) {
        let shared_us = self.deferring_until_us.load(Ordering::Relaxed);
        let until_us = shard.extend_deferral(shared_us);
        if until_us > shared_us {
            self.deferring_until_us.fetch_max(until_us, Ordering::Relaxed);
            self.batching_until_us.fetch_max(shard.get_batching_end_us(), Ordering::Relaxed);
        }
    }
}

impl<D: Driver> Node<D> {
    /// Returns whether a recurring backlog or a high rate makes full packets worth a wait at the monotonic time `now_us`.
    pub fn is_batching(&self, now_us: u64) -> bool {
        now_us < self.backlog.batching_until_us.load(Ordering::Relaxed)
    }

    /// Makes [`Node::is_batching`] hold until the monotonic time `until_us` at least.
    pub fn extend_batching(&self, until_us: u64) {
        self.backlog.batching_until_us.fetch_max(until_us, Ordering::Relaxed);
    }

    /// Empties `batch`, and sends each shard its results.
    pub fn run_builds(&self, batch: &mut BuildBatch<D::Waiter>) {
        if batch.is_empty() {
            return;
        }
        let mut results = batch.builds.chunks(MAX_BUILD_BATCH_COUNT).flat_map(|builds| {
            let requests: SmallVec<[_; MAX_BUILD_BATCH_COUNT]> = builds.iter().map(|build| &build.request).collect();
            self.build_transactions(&requests)
        });
        for builds in batch.builds.chunk_by(|left, right| left.shard_index == right.shard_index) {
            let ids = builds.iter().map(|build| build.id);
            batch.inputs.push(ShardInput::Builds(ids.zip(&mut results).collect()));
            self.driver.send_to_shard(builds[0].shard_index, &mut batch.inputs);
        }
        drop(results);
        batch.builds.clear();
    }

    fn build_transactions(&self, requests: &[&Request]) -> BuildResults {
        if self.driver.is_stopped() {
            return requests.iter().map(|_| Err(BuildError::Refused(RefusalReason::Stopped))).collect();
        }
        // The builder measures a pin's age against the feed, which may itself be behind the ledger.
        let oldest_slot =
            self.slots.ledger_slot.load(Ordering::Relaxed).saturating_sub(self.settings.max_pin_age_slots);
        let max_pin_slot = self.slots.max_pin_slot.load(Ordering::Acquire);
        let mut results = self.driver.build_transactions(requests);
        let fee_payers = self.fee_payers.load();
        for (result, request) in results.iter_mut().zip(requests) {
            if request.pinned_slot < oldest_slot {
                *result = Err(BuildError::Refused(RefusalReason::StalePin));
            } else if request.pinned_slot > max_pin_slot {
                *result = Err(BuildError::SlotUnavailable);
            } else if result.as_ref().is_ok_and(|built| !fee_payers.usable.contains(&built.fee_payer)) {
                *result = Err(BuildError::Refused(RefusalReason::FeePayerPending));
            }
        }
        self.spending.date_charges(results.iter_mut().flatten().map(|built| &mut built.charge));
        results
    }
}
