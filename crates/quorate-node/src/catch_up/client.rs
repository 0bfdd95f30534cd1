//! Copies a peer's state, and ends the copying when recovery is complete.
//!
//! One source sends the bulk: every outcome, and its new ones until the activation. The others send only keys, and then
//! the few outcomes that the bulk has not brought.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::Ordering;

use quorate_recovery::CatchUpStream;
use quorate_types::{ExecutorIndex, IntentKey, Outcome};
use quorate_wire::{CatchUpFrame, CatchUpReply, CatchUpRequest, CatchUpScope, Phase, StorePosition};

use super::details::DetailSources;
use crate::{Driver, Node, RouterInput, ShardInput};

/// A list of keys runs at most this far ahead of the bulk, so that its outcomes are still in memory when it is checked.
const MAX_UNKNOWN_KEY_COUNT: usize = 262_144;
const BULK_POLL_INTERVAL_US: u64 = 10_000;
/// A copy stores its position this often, and resumes there after a failure or a restart.
const POSITION_INTERVAL_US: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct CopyCounts {
    /// The outcomes that were unknown here.
    pub outcome_count: usize,
    pub unfinished_count: usize,
}

/// One recovery stream from `peer`.
struct StateCopy<'a, D, S, C> {
    node: &'a Node<D>,
    peer: ExecutorIndex,
    counts: CopyCounts,
    details: DetailSources<S, C>,
    /// The keys that this store lacks, each list with the peer's position after it.
    unknown_keys: VecDeque<(Vec<IntentKey>, StorePosition)>,
    /// This store has every outcome of the peer before this position.
    position: Option<StorePosition>,
    position_stored_us: u64,
}

impl<D: Driver> Node<D> {
    /// Carries out a [`Task::FetchState`](crate::Task::FetchState). It passes the result to `report` and to the
    /// control, which tries again after an error. `connect` opens further streams.
    pub async fn fetch_state<S: CatchUpStream>(
        &self,
        peer: ExecutorIndex,
        mut request: CatchUpRequest,
        stream: io::Result<S>,
        connect: impl AsyncFn(ExecutorIndex) -> io::Result<S>,
        report: impl FnOnce(&io::Result<(CatchUpReply, CopyCounts)>),
    ) {
        let mut copy = StateCopy::new(self, peer, connect);
        // A floor that comes from one peer's retention must not discard what the other sources have kept.
        if request.scope != CatchUpScope::Refusals {
            request.retention_watermark = self.get_own_retention_watermark();
        }
        let result = async {
            let mut stream = stream?;
            stream.send_frame(CatchUpFrame::Request(Box::new(request))).await?;
            let result = match request.scope {
                CatchUpScope::Refusals | CatchUpScope::Join => self.copy_missing_outcomes(peer, &mut stream).await?,
                _ => (copy.receive_state(&mut stream).await?, copy.counts),
            };
            Ok((result, stream))
        };
        let (result, stream) = match result.await {
            Ok((result, stream)) => (Ok(result), Some(stream)),
            Err(error) => (Err(error), None),
        };
        copy.store_position().await;
        report(&result);
        let reply = result.ok().map(|(reply, _)| Box::new(reply));
        self.driver.send_to_router(&mut vec![RouterInput::CatchUpResult(peer, reply)]);
        if let Some(mut stream) = stream.filter(|_| request.scope == CatchUpScope::Outcomes) {
            // The peer sends its new outcomes until the activation, so this ends with an error.
            _ = copy.receive_state(&mut stream).await;
        }
    }

    /// Abandons the copies in progress, makes what they imported durable, and activates the shards.
    pub async fn activate(&self) {
        *self.is_import_allowed.write().await = false;
        self.driver.sync_store().await;
        self.record_refusal();
        *self.logged_requests.lock() = Default::default();
        self.query_shards(ShardInput::Activate).await;
        self.spending.lock_accounts().activate();
        self.is_ready.store(true, Ordering::Release);
    }
}

impl<'a, D: Driver, S: CatchUpStream, C: AsyncFn(ExecutorIndex) -> io::Result<S>> StateCopy<'a, D, S, C> {
    fn new(node: &'a Node<D>, peer: ExecutorIndex, connect: C) -> Self {
        Self {
            node,
            peer,
            counts: CopyCounts::default(),
            details: DetailSources::new(connect),
            unknown_keys: VecDeque::new(),
            position: None,
            position_stored_us: node.driver.get_monotonic_us(),
        }
    }

    /// Returns the reply once this store has every outcome that the peer had before it.
    async fn receive_state(&mut self, stream: &mut impl CatchUpStream) -> io::Result<CatchUpReply> {
        let mut spending = None;
        loop {
            let start_us = self.node.driver.get_monotonic_us();
            match stream.receive_frame().await? {
                CatchUpFrame::OutcomePage(outcomes, position) => {
                    let is_large = outcomes.len() > CatchUpFrame::MAX_ITEM_COUNT / 4;
                    self.import_outcomes(outcomes).await?;
                    self.position = Some(position);
                    // A long copy would share this executor's link with its replacement. It resumes as a list of keys.
                    if is_large && self.node.bulk_source.load().is_some_and(|source| source != self.peer) {
                        return Err(io::Error::other("another peer now sends the outcomes"));
                    }
                }
                CatchUpFrame::KeyPage(keys, position) => {
                    let wait_us = self.node.driver.get_monotonic_us() - start_us;
                    self.node.driver.send_to_router(&mut vec![RouterInput::KeyPage { peer: self.peer, wait_us }]);
                    self.unknown_keys.push_back((self.node.driver.list_unknown_keys(keys).await, position));
                    self.wait_for_bulk(MAX_UNKNOWN_KEY_COUNT, 0).await?;
                }
                CatchUpFrame::DamagedHashes(hashes) => {
                    let _import_guard = self.allow_import().await?;
                    self.node.query_router(|reply| RouterInput::InheritDamage(hashes, reply)).await;
                }
                CatchUpFrame::Unfinished(intents) => {
                    let _import_guard = self.allow_import().await?;
                    self.node.restore_intents(&intents);
                    self.node.query_shards(ShardInput::Flush).await;
                    self.counts.unfinished_count += intents.len();
                }
                CatchUpFrame::Outcomes(outcomes) => self.import_outcomes(outcomes).await?,
                CatchUpFrame::Spending(copy) => spending = Some(copy),
                CatchUpFrame::Reply(reply) => {
                    self.fetch_unknown_outcomes(stream).await?;
                    let _import_guard = self.allow_import().await?;
                    let spending = spending.ok_or_else(|| io::Error::other("the reply lacks the spending state"))?;
                    self.node.import_spending_state(self.peer, reply.phase == Phase::Active, spending);
                    self.node.driver.sync_store().await;
                    return Ok(*reply);
                }
                _ => return Err(io::Error::other("unexpected frame in a recovery")),
            }
            if self.node.driver.get_monotonic_us() >= self.position_stored_us + POSITION_INTERVAL_US {
                self.store_position().await;
            }
        }
    }

    /// Returns a guard that delays the activation, or an error if it has begun.
    async fn allow_import(&self) -> io::Result<async_lock::RwLockReadGuard<'a, bool>> {
        let guard = self.node.is_import_allowed.read().await;
        if *guard { Ok(guard) } else { Err(io::Error::other("recovery is already complete")) }
    }

    async fn import_outcomes(&mut self, mut outcomes: Vec<Outcome>) -> io::Result<()> {
        outcomes.iter_mut().for_each(|outcome| self.node.logged_requests.lock().complete_outcome(outcome));
        let has_details = self.details.complete_outcomes(self.node, self.peer, &mut outcomes).await;
        // A quorum of active peers includes a voter.
        let has_quorum =
            (self.node.cluster.peers - self.node.get_view().inactive).len() >= self.node.cluster.get_quorum_size();
        if !has_details && has_quorum && !self.node.is_disk_complete.load(Ordering::Relaxed) {
            return Err(io::Error::other("too few active peers have replied with the details of a landing"));
        }
        let _import_guard = self.allow_import().await?;
        // An outcome that this store has dropped would otherwise appear in its stream a second time.
        let retention_watermark = self.node.get_own_retention_watermark();
        outcomes.retain(|outcome| outcome.is_retained(retention_watermark));
        let start_sequence = self.node.driver.get_store_status().outcome_count;
        self.counts.outcome_count += self.node.driver.import_outcomes(&outcomes).await;
        if !has_details {
            self.node.record_incomplete_outcomes(start_sequence);
        }
        Ok(())
    }

    /// Waits until at most `max_count` keys are unknown, or until `grace_us` after the end of the bulk. Fails if more are
    /// unknown than one request can name; the next attempt then copies this peer's outcomes.
    async fn wait_for_bulk(&mut self, max_count: usize, grace_us: u64) -> io::Result<()> {
        let driver = &self.node.driver;
        let mut end_us = driver.get_monotonic_us() + grace_us;
        loop {
            while let Some((_, position)) = self.unknown_keys.pop_front_if(|(keys, _)| keys.is_empty()) {
                self.position = Some(position);
            }
            let unknown_count: usize = self.unknown_keys.iter().map(|(keys, _)| keys.len()).sum();
            if unknown_count <= max_count {
                return Ok(());
            }
            if self.node.bulk_source.load().is_some() {
                end_us = driver.get_monotonic_us() + grace_us + BULK_POLL_INTERVAL_US;
            } else if driver.get_monotonic_us() > end_us && unknown_count <= CatchUpFrame::MAX_KEY_COUNT {
                return Ok(());
            } else if driver.get_monotonic_us() > end_us {
                return Err(io::Error::other(format!("the bulk lacked unknown_count={unknown_count} of its outcomes")));
            }
            drop(self.allow_import().await?);
            driver.sleep(BULK_POLL_INTERVAL_US).await;
            for (keys, _) in &mut self.unknown_keys {
                *keys = driver.list_unknown_keys(std::mem::take(keys)).await;
            }
        }
    }

    /// Requests the outcomes that the bulk has not brought within the time that the request takes.
    async fn fetch_unknown_outcomes(&mut self, stream: &mut impl CatchUpStream) -> io::Result<()> {
        let cluster = &self.node.cluster;
        self.wait_for_bulk(0, 2 * cluster.get_delay_us(cluster.get_own_index(), self.peer)).await?;
        let Some(&(_, position)) = self.unknown_keys.back() else { return Ok(()) };
        let keys: Vec<_> = self.unknown_keys.drain(..).flat_map(|(keys, _)| keys).collect();
        let frame_count = keys.len().div_ceil(CatchUpFrame::MAX_ITEM_COUNT);
        stream.send_frame(CatchUpFrame::Keys(keys)).await?;
        for _ in 0..frame_count {
            let CatchUpFrame::Outcomes(outcomes) = stream.receive_frame().await? else {
                return Err(io::Error::other("expected the requested outcomes"));
            };
            self.import_outcomes(outcomes).await?;
        }
        self.position = Some(position);
        Ok(())
    }

    async fn store_position(&mut self) {
        if let Some(position) = self.position.take() {
            let outcome_count = self.node.driver.sync_store().await;
            let input = RouterInput::CopyPosition { peer: self.peer, position, outcome_count };
            self.node.driver.send_to_router(&mut vec![input]);
        }
        self.position_stored_us = self.node.driver.get_monotonic_us();
    }
}
