//! The end of a transfer that sends the outcomes.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use quorate_rules::Incarnation;
use quorate_types::{BlockTime, ExecutorSet, IntentKey, Outcome, OutcomeFilter, Slot};
use quorate_wire::{
    CatchUpFrame, CatchUpReply, Clock, Log, Phase, Selection, Store, StorePosition, StoreRepair, TransferReply,
    TransferRequest,
};

use super::create_frame_error;
use super::damage_evidence::DamageReport;
use crate::history_gap::{check_selection, find_gap_end_slot};
use crate::{CatchUpStream, Host};

/// The most offers without a demand. All those demands fit into a socket's buffer, so both ends never block in a write.
const MAX_OFFER_COUNT: usize = 64;
/// A page of up to this many outcomes is sent without an offer, which saves a round trip.
const MAX_UNOFFERED_COUNT: usize = 128;
/// A comparison waits this many intervals for the source's scanner.
const SCANNER_POLL_COUNT: usize = 100;
const SCANNER_POLL_INTERVAL_US: u64 = 10_000;
/// The requester times out before a log with this backlog has synced, and each of its attempts would hold a connection.
const MAX_LOG_BACKLOG_US: u64 = 5_000_000;

/// Serves the requests on `stream` until the requester ends it.
pub async fn serve_transfers(host: &impl Host, stream: &mut impl CatchUpStream) -> io::Result<()> {
    let mut frame = stream.receive_frame().await?;
    loop {
        let CatchUpFrame::Request(request) = frame else { return Err(create_frame_error()) };
        let last_frame = serve_request(host, stream, &request).await?;
        stream.send_frame(last_frame).await?;
        let Ok(next_frame) = stream.receive_frame().await else { return Ok(()) };
        frame = next_frame;
    }
}

/// Returns the frame that ends the transfer.
async fn serve_request(
    host: &impl Host,
    stream: &mut impl CatchUpStream,
    request: &TransferRequest,
) -> io::Result<CatchUpFrame> {
    if find_gap_end_slot(&request.selection).is_some_and(|end_slot| host.get_checkpoint().slot < end_slot) {
        return Ok(CatchUpFrame::History { outcome_count: 0, checkpoint: None });
    }
    let gap = &host.get_recovery_state().gap;
    let start_slot = request.selection.get_filter().map_or(Slot::MAX, |filter| *filter.slots.start());
    let was_filled = gap.is_filled();
    check_selection(gap, was_filled, start_slot)?;
    let last_frame = match find_history_count(host, &request.selection) {
        Some(outcome_count) => CatchUpFrame::History { outcome_count, checkpoint: find_current_checkpoint(host) },
        None => CatchUpFrame::Reply(Box::new(match &request.selection {
            Selection::State { .. } => send_state(host, stream, request).await?,
            Selection::Landings { .. } => send_landings(host, stream, request).await?,
            Selection::Refusals { .. } => send_refusals(host, stream, request).await?,
            Selection::Hashes(hashes) => send_replicas(host, stream, hashes).await?,
        })),
    };
    // A gap may have opened meanwhile.
    check_selection(gap, was_filled, start_slot)?;
    Ok(last_frame)
}

/// Returns the number of the selected outcomes before the checkpoint, if only a supplier should send that many.
fn find_history_count(host: &impl Host, selection: &Selection) -> Option<u64> {
    let Selection::State { filter, is_supplier: false, .. } = selection else { return None };
    let slots = *filter.slots.start()..=host.get_checkpoint().slot.checked_sub(1)?;
    let count =
        if slots.is_empty() { 0 } else { host.get_driver().count_candidates(0, &OutcomeFilter::from_slots(slots)) };
    (count >= host.get_recovery_state().history.lock().min_outcome_count).then_some(count)
}

/// Returns the checkpoint if it follows the ledger, so that the other members soon pass it.
fn find_current_checkpoint(host: &impl Host) -> Option<BlockTime> {
    let is_synced = host.get_view().synced_members.contains(host.get_cluster().get_own_index());
    (host.is_ready() && is_synced).then(|| host.get_checkpoint())
}

fn create_source_error() -> io::Error {
    io::Error::other("this executor has no incarnation yet, and is no source")
}

/// The outcomes that are sent afterwards include all that the reply claims.
async fn create_reply(host: &impl Host) -> TransferReply {
    let status = host.create_reply().await;
    TransferReply {
        status,
        settled_hashes: Vec::new(),
        is_witness: false,
        first_witnessed_pin: Slot::MAX,
        start_watermark: 0,
        has_equal_digest: false,
    }
}

async fn send_state<H: Host>(
    host: &H,
    stream: &mut impl CatchUpStream,
    request: &TransferRequest,
) -> io::Result<TransferReply> {
    let incarnation =
        host.accept_request(request.sender, BlockTime::default()).await.ok_or_else(create_source_error)?;
    let backlog_us = host.get_driver().get_log_backlog_us();
    if backlog_us > MAX_LOG_BACKLOG_US {
        return Err(io::Error::other(format!("this executor's log has stalled: backlog_us={backlog_us}")));
    }
    host.get_driver().sync_log().await;
    // An outcome that resolves one of these later is among the pages, or is found by the requester's repair.
    let hashes = Vec::from_iter(host.get_recovery_state().inherited_damage.read().keys().copied());
    for chunk in hashes.chunks(CatchUpFrame::MAX_ITEM_COUNT) {
        stream.send_frame(CatchUpFrame::DamagedHashes(chunk.to_vec())).await?;
    }
    // The long part goes first, so that the state below is recent when it arrives.
    let mut pages = PageSender::new(host, stream, request, incarnation);
    pages.offer_outcomes().await?;
    pages.send_history_progress(pages.position.outcome_count, 0).await?;
    let mut reply = create_reply(host).await;
    if reply.status.phase == Phase::Starting {
        return Err(create_source_error());
    }
    // An intent that finishes meanwhile is in this list, among the outcomes that follow, or both.
    let mut unfinished = host.list_unfinished_intents().await;
    unfinished.iter_mut().flat_map(|intent| &mut intent.requests).for_each(|request| request.vote = None);
    pages.send_remaining_outcomes().await?;
    // These cover every outcome and every accepted value that was dropped meanwhile.
    let CatchUpReply { retention_watermark, doubtful_blocks, .. } = host.create_reply().await;
    (reply.status.retention_watermark, reply.status.doubtful_blocks) = (retention_watermark, doubtful_blocks);
    for intents in unfinished.chunks(CatchUpFrame::MAX_INTENT_COUNT) {
        stream.send_frame(CatchUpFrame::Unfinished(intents.to_vec())).await?;
    }
    stream.send_frame(CatchUpFrame::Spending(host.export_spending_state().await)).await?;
    Ok(reply)
}

async fn send_landings<H: Host>(
    host: &H,
    stream: &mut impl CatchUpStream,
    request: &TransferRequest,
) -> io::Result<TransferReply> {
    let Selection::Landings { filter: OutcomeFilter { slots, .. }, digest } = &request.selection else {
        return Err(create_frame_error());
    };
    let (driver, state, is_comparison) = (host.get_driver(), host.get_recovery_state(), *slots.end() < Slot::MAX);
    for _ in 0..SCANNER_POLL_COUNT {
        if !is_comparison || state.blocks.lock().get_followed_block().slot >= *slots.end() {
            break;
        }
        driver.sleep(SCANNER_POLL_INTERVAL_US).await;
    }
    // The requester's checkpoint relies on this executor never to date a refusal before the followed block.
    let followed = state.blocks.lock().get_followed_block();
    let incarnation = host.accept_request(request.sender, followed).await.ok_or_else(create_source_error)?;
    driver.sync_log().await;
    let mut reply = create_reply(host).await;
    reply.status.followed = followed;
    reply.has_equal_digest = digest.is_some() && state.blocks.lock().compute_digest(slots) == *digest;
    if is_comparison && (followed.slot < *slots.end() || reply.has_equal_digest) {
        return Ok(reply);
    }
    if state.count_inherited_hashes() > 0 {
        return Err(io::Error::other("this executor may lack a landing that awaits its repair"));
    }
    let mut pages = PageSender::new(host, stream, request, incarnation);
    pages.offer_outcomes().await?;
    pages.send_remaining_outcomes().await?;
    // It covers the landings that were dropped meanwhile.
    reply.status.retention_watermark = reply.status.retention_watermark.max(host.get_view().retention_watermark);
    Ok(reply)
}

/// No rule relies on the reply, so the log need not sync the requester's incarnation.
async fn send_refusals<H: Host>(
    host: &H,
    stream: &mut impl CatchUpStream,
    request: &TransferRequest,
) -> io::Result<TransferReply> {
    let incarnation =
        host.accept_request(request.sender, BlockTime::default()).await.ok_or_else(create_source_error)?;
    PageSender::new(host, stream, request, incarnation).offer_outcomes().await?;
    Ok(create_reply(host).await)
}

/// Sends the intact outcomes whose keys have one of `hashes`.
async fn send_replicas<H: Host>(
    host: &H,
    stream: &mut impl CatchUpStream,
    hashes: &[u64],
) -> io::Result<TransferReply> {
    let (driver, was_ready, mut reply) = (host.get_driver(), host.is_ready(), create_reply(host).await);
    let state = host.get_recovery_state();
    // A disk that inherited a hash while it was complete counts as a recovering one does. Any other says nothing about it.
    let inherited = BTreeMap::from_iter({
        let sources = state.damage_sources.lock().await;
        let find_inherited = |&hash: &u64| {
            let was_complete = *state.inherited_damage.read().get(&hash)?;
            Some((hash, (was_complete, sources.find_sources(hash, &reply.status.incarnations))))
        };
        Vec::from_iter(hashes.iter().filter_map(find_inherited))
    });
    let was_filled = state.gap.is_filled();
    reply.is_witness = was_ready && !inherited.values().any(|&(was_complete, _)| was_complete);
    // An intent that finishes meanwhile is in this list, among the outcomes, or both.
    let unfinished_hashes = list_unfinished_hashes(host).await;
    for chunk in hashes.chunks(CatchUpFrame::MAX_ITEM_COUNT) {
        let mut outcomes = Vec::new();
        for &hash in chunk {
            let (records, inherited) = (driver.read_by_hash(hash).await, inherited.get(&hash));
            let has_damaged_record = !records.damaged_sequences.is_empty();
            if reply.status.phase.has_data() {
                let is_settled = !has_damaged_record
                    && !unfinished_hashes.contains(&hash)
                    && inherited.is_none_or(|&(was_complete, _)| was_complete);
                reply.settled_hashes.extend(is_settled.then_some(hash));
                // A witness's settled hash stands for a report of no damage.
                if !(is_settled && reply.is_witness) {
                    let lacks_replica = has_damaged_record && !records.may_have_replicas();
                    let sources = inherited.map_or(Some(ExecutorSet::EMPTY), |&(_, sources)| sources);
                    reply.settled_hashes.push(DamageReport { has_damaged_record, lacks_replica, sources }.encode(hash));
                }
            }
            outcomes.extend(records.intact.into_iter().map(|(_, outcome)| outcome));
        }
        stream.send_frame(CatchUpFrame::Outcomes(outcomes)).await?;
    }
    if check_selection(&state.gap, was_filled, 0).is_err() {
        (reply.settled_hashes, reply.is_witness) = Default::default();
    }
    reply.status.retention_watermark = host.get_view().retention_watermark;
    reply.start_watermark =
        host.get_recovery_state().start_watermark.lock().unwrap_or(reply.status.retention_watermark);
    reply.first_witnessed_pin = host.get_recovery_state().get_first_witnessed_pin();
    Ok(reply)
}

async fn list_unfinished_hashes<H: Host>(host: &H) -> BTreeSet<u64> {
    let (intents, retention_watermark) = (host.list_unfinished_intents().await, host.get_view().retention_watermark);
    // An intent past the retention may stay until the requester's repair has ended.
    let retained = intents
        .iter()
        .filter(|intent| intent.terms.kind.get_bound_slot().is_none_or(|slot| slot >= retention_watermark));
    retained.map(|intent| H::Driver::hash_key(intent.terms.key)).collect()
}

/// Searches like [`Store::search_outcomes`], but passes over damaged records and returns their hashes too.
pub(crate) async fn search_past_damage(
    driver: &(impl Store + StoreRepair),
    sequences: Range<u64>,
    filter: &OutcomeFilter,
) -> io::Result<(Vec<Outcome>, u64, Vec<u64>)> {
    let error = match driver.search_outcomes(sequences.clone(), CatchUpFrame::MAX_ITEM_COUNT, filter).await {
        Ok((outcomes, end_sequence)) => return Ok((outcomes, end_sequence, Vec::new())),
        Err(error) => error,
    };
    let end_sequence = sequences.end.min(sequences.start + CatchUpFrame::MAX_ITEM_COUNT as u64);
    let (mut outcomes, mut hashes) = (Vec::new(), Vec::new());
    for sequence in sequences.start..end_sequence {
        match driver.search_outcomes(sequence..sequence + 1, 1, filter).await {
            Ok((intact, _)) => outcomes.extend(intact),
            Err(_) => hashes.push(driver.find_damaged_hash(sequence).ok_or(io::Error::other(error))?),
        }
    }
    Ok((outcomes, end_sequence, hashes))
}

/// Reads the selected outcomes in the order of the store.
struct PageSender<'a, H, S> {
    host: &'a H,
    stream: &'a mut S,
    request: &'a TransferRequest,
    /// The next page starts here.
    position: StorePosition,
    page_count: u64,
    /// The requester has demanded a whole page of a supplier, and so probably lacks the later ones too.
    skips_offers: bool,
    /// The checkpoint, read before the last end of the store.
    checkpoint: BlockTime,
}

impl<'a, H: Host, S: CatchUpStream> PageSender<'a, H, S> {
    fn new(host: &'a H, stream: &'a mut S, request: &'a TransferRequest, incarnation: Incarnation) -> Self {
        // After a crash or a rollback, the same sequence numbers can hold other outcomes.
        let position = match request.selection {
            Selection::State { position, .. } | Selection::Refusals { position, .. }
                if position.incarnation == incarnation =>
            {
                position
            }
            _ => StorePosition { incarnation, outcome_count: 0 },
        };
        Self { host, stream, request, position, page_count: 0, skips_offers: false, checkpoint: BlockTime::default() }
    }

    fn get_end_sequence(&self) -> u64 {
        self.host.get_driver().get_store_status().outcome_count
    }

    /// Returns the selected outcomes of the first page of `sequences`, and its end. It reports each damaged record, since
    /// the requester would take that outcome for one that never was.
    async fn read_page(&mut self, sequences: Range<u64>) -> io::Result<(Vec<Outcome>, u64)> {
        let filter = self.request.selection.get_filter().ok_or_else(create_frame_error)?;
        let (mut outcomes, end_sequence, hashes) =
            search_past_damage(self.host.get_driver(), sequences, filter).await?;
        if !hashes.is_empty() {
            if !matches!(self.request.selection, Selection::State { .. }) {
                return Err(io::Error::other("a damaged record may be a landing"));
            }
            self.stream.send_frame(CatchUpFrame::DamagedHashes(hashes)).await?;
        }
        outcomes.retain(|outcome| self.request.needs_outcome(outcome));
        Ok((outcomes, end_sequence))
    }

    /// Offers `keys` as those of the outcomes before the present position. An empty offer needs no demand.
    async fn send_offer(&mut self, keys: Vec<IntentKey>) -> io::Result<u64> {
        self.page_count += 1;
        let (number, end_position) = (self.page_count, self.position);
        self.stream.send_frame(CatchUpFrame::Offer { number, keys, end_position }).await.map(|()| number)
    }

    /// Offers the pages until one has reached the end of the store, and delivers what is demanded.
    async fn offer_outcomes(&mut self) -> io::Result<()> {
        let (mut offers, mut has_reached_end) = (BTreeMap::<u64, (Range<u64>, Vec<IntentKey>)>::new(), false);
        loop {
            while !has_reached_end && offers.len() < if self.skips_offers { 1 } else { MAX_OFFER_COUNT } {
                self.checkpoint = self.host.get_checkpoint();
                let (start_sequence, end_sequence) = (self.position.outcome_count, self.get_end_sequence());
                let outcomes;
                (outcomes, self.position.outcome_count) = self.read_page(start_sequence..end_sequence).await?;
                has_reached_end = self.position.outcome_count >= end_sequence;
                if outcomes.len() <= MAX_UNOFFERED_COUNT || self.skips_offers {
                    self.send_outcomes(outcomes).await?;
                    self.report_progress(offers.first_key_value().map(|(_, (sequences, _))| sequences)).await?;
                } else {
                    let keys = Vec::from_iter(outcomes.iter().map(|outcome| outcome.key));
                    let number = self.send_offer(keys.clone()).await?;
                    offers.insert(number, (start_sequence..self.position.outcome_count, keys));
                }
            }
            if offers.is_empty() {
                return Ok(());
            }
            let CatchUpFrame::Demand { number, mask } = self.stream.receive_frame().await? else {
                return Err(create_frame_error());
            };
            let (sequences, keys) = offers.remove(&number).ok_or_else(create_frame_error)?;
            if !mask.is_empty() {
                let is_demanded =
                    |&(index, _): &(usize, _)| mask.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1);
                let offered_count = keys.len();
                let keys =
                    hashbrown::HashSet::from_iter(keys.into_iter().enumerate().filter(is_demanded).map(|(_, key)| key));
                self.skips_offers |= self.is_supplier() && keys.len() == offered_count;
                self.deliver_outcomes(number, sequences, keys).await?;
            }
            self.report_progress(offers.first_key_value().map(|(_, (sequences, _))| sequences)).await?;
        }
    }

    fn is_supplier(&self) -> bool {
        matches!(self.request.selection, Selection::State { is_supplier: true, .. })
    }

    /// Tells a supplier's requester before which block it has every outcome. The pages from `open_offer` on are not sent yet.
    async fn report_progress(&mut self, open_offer: Option<&Range<u64>>) -> io::Result<()> {
        let sequence = open_offer.map_or(self.position.outcome_count, |sequences| sequences.start);
        let remaining_count = self.get_end_sequence().saturating_sub(sequence).max(1);
        self.send_history_progress(sequence, remaining_count).await
    }

    /// The store has every outcome before the checkpoint, so those that precede all from `sequence` on are sent.
    async fn send_history_progress(&mut self, sequence: u64, remaining_count: u64) -> io::Result<()> {
        if !self.is_supplier() {
            return Ok(());
        }
        let block = match remaining_count {
            0 => self.checkpoint,
            _ => {
                let BlockTime { slot, time_ms } = self.host.get_driver().find_earliest_block(sequence);
                BlockTime { slot: slot.min(self.checkpoint.slot), time_ms: time_ms.min(self.checkpoint.time_ms) }
            }
        };
        let retention_watermark = self.host.get_view().retention_watermark;
        self.stream.send_frame(CatchUpFrame::HistoryProgress { block, retention_watermark, remaining_count }).await
    }

    /// The page is read again, because most offers get no demand. The retention may have dropped some outcomes meanwhile.
    async fn deliver_outcomes(
        &mut self,
        number: u64,
        mut sequences: Range<u64>,
        keys: hashbrown::HashSet<IntentKey>,
    ) -> io::Result<()> {
        let mut outcomes = Vec::with_capacity(keys.len());
        while !sequences.is_empty() {
            let page;
            (page, sequences.start) = self.read_page(sequences.clone()).await?;
            outcomes.extend(page.into_iter().filter(|outcome| keys.contains(&outcome.key)));
        }
        self.stream.send_frame(CatchUpFrame::Delivery { number, outcomes }).await
    }

    async fn send_outcomes(&mut self, outcomes: Vec<Outcome>) -> io::Result<()> {
        if !outcomes.is_empty() {
            self.stream.send_frame(CatchUpFrame::Outcomes(outcomes)).await?;
        }
        self.send_offer(Vec::new()).await.map(drop)
    }

    /// Sends the outcomes that have been added since the last offer.
    async fn send_remaining_outcomes(&mut self) -> io::Result<()> {
        let end_sequence = self.get_end_sequence();
        while self.position.outcome_count < end_sequence {
            let outcomes;
            (outcomes, self.position.outcome_count) = self.read_page(self.position.outcome_count..end_sequence).await?;
            self.send_outcomes(outcomes).await?;
        }
        Ok(())
    }
}
