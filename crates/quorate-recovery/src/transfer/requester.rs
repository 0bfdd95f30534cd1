//! The end of a transfer that receives the outcomes.

use std::collections::VecDeque;
use std::io;

use quorate_rules::{EpochRecord, Incarnation};
use quorate_types::{BlockTime, ExecutorIndex, IntentKey, Outcome, Slot};
use quorate_wire::{
    CatchUpFrame, CatchUpRequest, Clock, Phase, Selection, Store, StorePosition, TransferReply, TransferRequest,
    UnfinishedIntent,
};

use super::{create_frame_error, merge_outcomes};
use crate::history_gap::find_gap_end_slot;
use crate::{CatchUpStream, Host};

/// A source gets this many demands at once, and one more for each delivery, so that a slow one holds few claims.
const INITIAL_WINDOW_COUNT: usize = 4;
const MAX_WINDOW_COUNT: usize = 32;
const CLAIM_POLL_INTERVAL_US: u64 = 5_000;
/// Each import of unfinished intents waits for a pass of the router and of every shard, so it takes this many.
const RESTORE_BATCH_SIZE: usize = 1024;

#[derive(Clone, Copy, Debug, Default)]
pub struct TransferCounts {
    /// The outcomes that were unknown here.
    pub outcome_count: usize,
    pub unfinished_count: usize,
}

pub(crate) struct TransferResult {
    pub reply: TransferReply,
    pub counts: TransferCounts,
    /// The outcomes of a [`Selection::Hashes`]. The caller compares the peers' replicas before it merges one.
    pub replicas: Vec<Outcome>,
    /// Where the next transfer of the same selection resumes.
    pub position: StorePosition,
}

pub(crate) enum TransferEnd {
    Complete(Box<TransferResult>),
    /// See [`CatchUpFrame::History`].
    History {
        outcome_count: u64,
        checkpoint: Option<BlockTime>,
    },
}

enum PageState {
    /// Another transfer may have claimed `blocking_key`.
    Offered {
        blocking_key: Option<IntentKey>,
    },
    Demanded,
    Stored,
}

struct Page {
    number: u64,
    /// The offered keys that this store lacked at the last check, and their indexes in the offer.
    keys: Vec<IntentKey>,
    indexes: Vec<u16>,
    end_position: StorePosition,
    state: PageState,
}

/// One request to `peer`, and everything that follows through its reply.
pub(crate) struct Transfer<'a, H: Host> {
    host: &'a H,
    peer: ExecutorIndex,
    selection: Selection,
    /// The transfer is for a start, and ends with the activation.
    is_start: bool,
    /// The offers from the first that is not stored.
    pages: VecDeque<Page>,
    window_count: usize,
    counts: TransferCounts,
    position: StorePosition,
}

impl<'a, H: Host> Transfer<'a, H> {
    pub fn new(host: &'a H, peer: ExecutorIndex, selection: Selection) -> Self {
        let is_start = matches!(selection, Selection::State { .. }) && !host.is_ready();
        let (pages, counts, position) = Default::default();
        Self { host, peer, selection, is_start, pages, window_count: INITIAL_WINDOW_COUNT, counts, position }
    }

    /// Returns once this store has every selected outcome that the peer had before its reply.
    pub async fn run(self, stream: &mut impl CatchUpStream, sender: CatchUpRequest) -> io::Result<TransferResult> {
        match self.run_or_offer(stream, sender).await? {
            TransferEnd::Complete(result) => Ok(*result),
            TransferEnd::History { .. } => Err(create_frame_error()),
        }
    }

    /// Does the same for a [`Selection::State`], unless the peer only offers its history.
    pub async fn run_or_offer(
        mut self,
        stream: &mut impl CatchUpStream,
        sender: CatchUpRequest,
    ) -> io::Result<TransferEnd> {
        // A watermark that comes from one peer's retention must not discard what the other sources have kept.
        let (selection, retention_watermark) = (self.selection.clone(), self.host.get_own_retention_watermark());
        let request = TransferRequest { sender, selection, retention_watermark };
        stream.send_frame(CatchUpFrame::Request(Box::new(request))).await?;
        let result = self.receive_frames(stream, &sender.epochs.current.record).await;
        if self.pages.iter().any(|page| matches!(page.state, PageState::Demanded)) {
            self.host.get_recovery_state().claims.lock().release_peer(self.peer);
        }
        result
    }

    async fn receive_frames(
        &mut self,
        stream: &mut impl CatchUpStream,
        epoch: &EpochRecord,
    ) -> io::Result<TransferEnd> {
        let (mut replicas, mut unfinished, mut spending) = (Vec::new(), Vec::new(), None);
        let (mut damaged_hashes, mut source_incarnation) = (Vec::new(), None);
        loop {
            match stream.receive_frame().await? {
                CatchUpFrame::Offer { number, keys, end_position } => {
                    source_incarnation = Some(end_position.incarnation);
                    let state =
                        if keys.is_empty() { PageState::Stored } else { PageState::Offered { blocking_key: None } };
                    let indexes = (0..keys.len() as u16).collect();
                    self.pages.push_back(Page { number, keys, indexes, end_position, state });
                }
                CatchUpFrame::Delivery { number, outcomes } => self.store_delivery(number, outcomes).await?,
                CatchUpFrame::Outcomes(outcomes) if matches!(self.selection, Selection::Hashes(_)) => {
                    replicas.extend(outcomes);
                }
                CatchUpFrame::Outcomes(outcomes) => self.store_outcomes(outcomes).await?,
                CatchUpFrame::DamagedHashes(hashes) => damaged_hashes.extend(hashes),
                CatchUpFrame::Unfinished(intents) => {
                    unfinished.extend(intents);
                    if unfinished.len() >= RESTORE_BATCH_SIZE {
                        self.check_epoch(epoch).await?;
                        self.restore_intents(std::mem::take(&mut unfinished)).await?;
                    }
                }
                CatchUpFrame::Spending(state) => spending = Some(state),
                CatchUpFrame::Reply(reply) if self.pages.is_empty() => {
                    if !unfinished.is_empty() {
                        self.restore_intents(unfinished).await?;
                    }
                    if let Some(_import_guard) = self.lock_start().await? {
                        let state = spending.ok_or_else(create_frame_error)?;
                        self.host.import_spending_state(self.peer, reply.status.phase == Phase::Active, state);
                    }
                    let result =
                        TransferResult { reply: *reply, counts: self.counts, replicas, position: self.position };
                    return Ok(TransferEnd::Complete(Box::new(result)));
                }
                CatchUpFrame::History { outcome_count, checkpoint } => {
                    return Ok(TransferEnd::History { outcome_count, checkpoint });
                }
                CatchUpFrame::HistoryProgress { block, retention_watermark, remaining_count } => {
                    self.record_history_progress(block, retention_watermark, remaining_count).await?;
                }
                _ => return Err(create_frame_error()),
            }
            // An offer precedes every position, progress and reply, and names the source's incarnation.
            if let Some(incarnation) = source_incarnation.filter(|_| !damaged_hashes.is_empty()) {
                self.inherit_hashes(incarnation, std::mem::take(&mut damaged_hashes)).await?;
            }
            self.send_demands(stream).await?;
        }
    }

    /// Quarantines `hashes`, which the peer has sent in `incarnation` in place of outcomes.
    async fn inherit_hashes(&self, incarnation: Incarnation, hashes: Vec<u64>) -> io::Result<()> {
        let (state, _import_guard) = (self.host.get_recovery_state(), self.lock_start().await?);
        let mut sources = state.damage_sources.lock().await;
        sources.add_hashes(self.peer, incarnation, &hashes, |hash| state.has_inherited_hash(|| hash));
        self.host.inherit_damage(hashes).await;
        Ok(())
    }

    async fn record_history_progress(&self, block: BlockTime, watermark: Slot, remaining_count: u64) -> io::Result<()> {
        // The watermark must cover what the supplier has dropped before the checkpoint passes that.
        if watermark > self.host.get_view().retention_watermark {
            self.host.store_retention_watermark(watermark).await;
        }
        let state = self.host.get_recovery_state();
        let block = match state.gap.get_end() {
            Some(end) if self.is_for_gap() => block.min(end),
            // The selection may have left the gap out.
            Some(_) if !state.gap.is_filled() => return Ok(()),
            _ => block,
        };
        let mut history = state.history.lock();
        let is_replaced = remaining_count > 0 && !history.is_supplier(self.peer);
        history.record_progress(self.host.get_driver().get_monotonic_us(), self.peer, block, remaining_count);
        if is_replaced { Err(io::Error::other("another peer has taken over the history")) } else { Ok(()) }
    }

    fn is_for_gap(&self) -> bool {
        find_gap_end_slot(&self.selection).is_some()
    }

    /// Returns a guard that delays the activation if this transfer is for a start, or an error if that is complete.
    async fn lock_start(&self) -> io::Result<Option<impl Sized + use<'a, H>>> {
        if !self.is_start {
            return Ok(None);
        }
        let guard = self.host.get_recovery_state().lock_imports().await;
        guard.map(Some).ok_or_else(|| io::Error::other("the start is already complete"))
    }

    /// Returns an error if the in-sync set has changed since `epoch`, because the reply would no longer count.
    async fn check_epoch(&self, epoch: &EpochRecord) -> io::Result<()> {
        match self.host.create_request().await.epochs.current.record.has_same_members(epoch) {
            true => Ok(()),
            false => Err(io::Error::other("the in-sync set has changed")),
        }
    }

    async fn restore_intents(&mut self, intents: Vec<UnfinishedIntent>) -> io::Result<()> {
        let _import_guard = self.lock_start().await?;
        self.counts.unfinished_count += intents.len();
        self.host.restore_intents(intents).await;
        Ok(())
    }

    async fn store_outcomes(&mut self, outcomes: Vec<Outcome>) -> io::Result<()> {
        drop(self.lock_start().await?);
        self.counts.outcome_count += merge_outcomes(self.host, self.peer, outcomes).await?;
        Ok(())
    }

    async fn store_delivery(&mut self, number: u64, outcomes: Vec<Outcome>) -> io::Result<()> {
        self.store_outcomes(outcomes).await?;
        let is_demanded = |page: &&mut Page| page.number == number && matches!(page.state, PageState::Demanded);
        let page = self.pages.iter_mut().find(is_demanded).ok_or_else(create_frame_error)?;
        let mut claims = self.host.get_recovery_state().claims.lock();
        claims.release_keys(&std::mem::take(&mut page.keys));
        claims.record_progress(self.host.get_driver().get_monotonic_us(), self.peer);
        page.state = PageState::Stored;
        self.window_count = MAX_WINDOW_COUNT.min(self.window_count + 1);
        Ok(())
    }

    /// Answers the offers whose keys no other transfer has claimed. Returns once the source has a frame to send. A transfer
    /// that waits here holds no claim, so transfers never wait for each other in a cycle.
    async fn send_demands(&mut self, stream: &mut impl CatchUpStream) -> io::Result<()> {
        loop {
            let is_demanded = |page: &&Page| matches!(page.state, PageState::Demanded);
            let mut demanded_count = self.pages.iter().filter(is_demanded).count();
            for index in 0..self.pages.len() {
                if demanded_count < self.window_count && self.try_claim_page(index, demanded_count == 0).await {
                    let page = &mut self.pages[index];
                    let mut mask = vec![0; page.indexes.last().map_or(0, |&last| usize::from(last) / 8 + 1)];
                    page.indexes.iter().for_each(|&index| mask[usize::from(index) / 8] |= 1 << (index % 8));
                    page.state = if mask.is_empty() { PageState::Stored } else { PageState::Demanded };
                    demanded_count += usize::from(!mask.is_empty());
                    stream.send_frame(CatchUpFrame::Demand { number: page.number, mask }).await?;
                }
            }
            while let Some(page) = self.pages.pop_front_if(|page| matches!(page.state, PageState::Stored)) {
                self.position = page.end_position;
                if matches!(self.selection, Selection::State { .. }) && !self.is_for_gap() {
                    self.host.get_recovery_state().positions.lock()[self.peer] = page.end_position;
                }
            }
            if demanded_count > 0 || self.pages.is_empty() {
                return Ok(());
            }
            drop(self.lock_start().await?);
            self.host.get_driver().sleep(CLAIM_POLL_INTERVAL_US).await;
        }
    }

    /// Reduces an unanswered offer to the keys that this store needs, and claims them unless another transfer has one.
    async fn try_claim_page(&mut self, index: usize, is_idle: bool) -> bool {
        let (driver, state, page) = (self.host.get_driver(), self.host.get_recovery_state(), &mut self.pages[index]);
        let PageState::Offered { blocking_key } = &mut page.state else { return false };
        if blocking_key.is_some_and(|key| state.claims.lock().is_claimed(driver.get_monotonic_us(), self.peer, key)) {
            return false;
        }
        let mut unknown_keys = driver.list_unknown_keys(page.keys.clone()).await.into_iter().peekable();
        let provisional_keys = state.provisional_keys.lock();
        let is_needed =
            |(key, _): &(IntentKey, u16)| unknown_keys.next_if_eq(key).is_some() || provisional_keys.contains(key);
        (page.keys, page.indexes) = page.keys.drain(..).zip(page.indexes.drain(..)).filter(is_needed).unzip();
        let (mut claims, now_us) = (state.claims.lock(), driver.get_monotonic_us());
        *blocking_key = page.keys.iter().copied().rfind(|&key| claims.is_claimed(now_us, self.peer, key));
        if blocking_key.is_none() {
            claims.claim_keys(self.peer, &page.keys);
            if is_idle {
                claims.record_progress(now_us, self.peer);
            }
        }
        blocking_key.is_none()
    }
}
