//! Decides each verdict, keeps the slot clock, and syncs the log before any receipt or block is sent.
//!
//! One thread does all three, so a verdict's slot is the slot of the frame that records it, and a block is exactly the
//! accepted arrivals of its frames.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender};
use std::time::{Duration, Instant};

use crate::market::Market;
use anyhow::{Context, Result};
use hashbrown::HashSet;
use parking_lot::Mutex;
use quinn_udp::RecvMeta;
use quorate_ledger::wire::{Datagram, MAX_RECEIPT_COUNT};
use quorate_ledger::{Block, DatagramSocket, Receipt, RejectionCause, Verdict, get_unix_time_ns};
use quorate_types::Signature;

use super::block_times::BlockTimes;
use super::body_writer::AcceptedBodies;
use super::publisher::EndedSlot;
use super::{CheckedSubmission, ReplyTarget, VerifiedBatch};
use crate::ChainOptions;
use crate::admission::Admission;
use crate::store::{Arrival, History, LogFrame, LogWriter};

/// Bounds the size of a frame, and so the time for which a backlog can delay the end of a slot.
const MAX_FRAME_ARRIVAL_COUNT: usize = 8192;

/// A verdict that takes longer from its arrival to its sync shows that the ledger has fallen behind.
const MAX_VERDICT_DELAY_NS: u64 = 25_000_000;

/// Totals since the start of the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct VerdictCounts {
    pub verdict_count: u64,
    pub late_verdict_count: u64,
}

impl VerdictCounts {
    fn add_arrivals(&mut self, arrivals: &[Arrival], synced_at_ns: u64) {
        let is_late = |arrival: &&Arrival| arrival.arrived_at_ns + MAX_VERDICT_DELAY_NS < synced_at_ns;
        self.verdict_count += arrivals.len() as u64;
        self.late_verdict_count += arrivals.iter().filter(is_late).count() as u64;
    }
}

/// The transactions of the block that is about to be abandoned. They are in no durable block.
pub type AbandonedBlock = Arc<Mutex<HashSet<Signature>>>;

pub struct Committer {
    pub chain: ChainOptions,
    pub abandoned_block: AbandonedBlock,
    /// When the present slot ends, if its block will be abandoned.
    pub abandoned_at: Option<Instant>,
    pub verdict_counts: Arc<Mutex<VerdictCounts>>,
    pub market: Arc<Market>,
    pub history: Arc<History>,
    pub socket: Arc<DatagramSocket>,
    pub log: LogWriter,
    pub admission: Admission,
    pub open_block: Block,
    pub transaction_count: u64,
    pub block_times: BlockTimes,
    pub slot_duration: Duration,
    pub sync_interval: Duration,
    pub ended_slots: SyncSender<EndedSlot>,
    pub accepted_bodies: SyncSender<AcceptedBodies>,
}

/// What one sync makes durable, and what waits for it.
#[derive(Default)]
struct Commit {
    frame: LogFrame,
    /// One per arrival of `frame`.
    reply_targets: Vec<ReplyTarget>,
    bodies: Vec<AcceptedBodies>,
}

/// Yields verified batches in the order of arrival.
struct OrderedBatches {
    queue: Receiver<Receiver<VerifiedBatch>>,
    head: Option<Receiver<VerifiedBatch>>,
}

impl OrderedBatches {
    fn receive_batch(&mut self, deadline: Instant) -> Result<VerifiedBatch, RecvTimeoutError> {
        let get_timeout = || deadline.saturating_duration_since(Instant::now());
        let head = match &mut self.head {
            Some(head) => head,
            empty => empty.insert(self.queue.recv_timeout(get_timeout())?),
        };
        let batch = head.recv_timeout(get_timeout())?;
        self.head = None;
        Ok(batch)
    }
}

impl Committer {
    /// Runs until `queue` is closed and drained, or a write fails.
    pub fn run(mut self, queue: Receiver<Receiver<VerifiedBatch>>) -> Result<()> {
        quorate_scheduling::request_prompt_wake_ups();
        let mut batches = OrderedBatches { queue, head: None };
        let mut commit = Commit::default();
        let mut slot_ends_at = Instant::now() + self.slot_duration;
        let mut next_sync_at = Instant::now();
        loop {
            if self.abandoned_at.take_if(|abandoned_at| *abandoned_at <= Instant::now()).is_some() {
                self.abandoned_block.lock().clear();
            }
            match batches.receive_batch(self.abandoned_at.unwrap_or(slot_ends_at)) {
                Ok(batch) => {
                    // One sleep instead of one wake-up per batch.
                    std::thread::sleep(next_sync_at.min(slot_ends_at).saturating_duration_since(Instant::now()));
                    self.judge_batch(batch, &mut commit);
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
            let now = Instant::now();
            while commit.frame.arrivals.len() < MAX_FRAME_ARRIVAL_COUNT
                && let Ok(batch) = batches.receive_batch(now)
            {
                self.judge_batch(batch, &mut commit);
            }
            let is_slot_end = now >= slot_ends_at;
            if is_slot_end {
                // After a stall, later slots shift, and none is shorter than half its length.
                let first_slot_ends_at = (slot_ends_at + self.slot_duration).max(now + self.slot_duration / 2);
                let next_height = self.admission.get_open_slot() + 1;
                slot_ends_at = first_slot_ends_at + self.slot_duration * (self.chain.count_slots(next_height) - 1);
                self.abandoned_at = self.chain.follows_abandoned_block(next_height).then_some(first_slot_ends_at);
            }
            next_sync_at = now + self.sync_interval;
            self.commit_frame(&mut commit, is_slot_end)?;
        }
    }

    fn judge_batch(&mut self, VerifiedBatch { batch, submissions }: VerifiedBatch, commit: &mut Commit) {
        let first_ordinal = self.transaction_count;
        let mut byte_ranges = Vec::with_capacity(submissions.len());
        for (entry, CheckedSubmission { mut arrival, blockhash }) in batch.entries.into_iter().zip(submissions) {
            if let Some(blockhash) = blockhash {
                arrival.reference_slot = self.admission.find_reference_slot(&blockhash);
                arrival.verdict = self.decide_verdict(&arrival);
            }
            if arrival.verdict.is_accepted() {
                arrival.add_to_block(&mut self.open_block);
                self.transaction_count += 1;
                byte_ranges.push(entry.byte_range);
            }
            commit.frame.arrivals.push(arrival);
            commit.reply_targets.push(entry.reply_target);
        }
        if !byte_ranges.is_empty() {
            commit.bodies.push(AcceptedBodies { first_ordinal, bytes: batch.bytes, byte_ranges });
        }
    }

    fn decide_verdict(&mut self, arrival: &Arrival) -> Verdict {
        if self.abandoned_at.is_none() {
            return self.admission.admit_transaction(&arrival.signature, arrival.reference_slot);
        }
        match self.admission.judge_transaction(&arrival.signature, arrival.reference_slot) {
            Verdict::Accepted { .. } => {
                self.abandoned_block.lock().insert(arrival.signature);
                Verdict::Rejected(RejectionCause::BlockAbandoned)
            }
            verdict => verdict,
        }
    }

    /// Syncs `commit`, releases what waited for it, and leaves it empty.
    fn commit_frame(&mut self, commit: &mut Commit, is_slot_end: bool) -> Result<()> {
        let slot = self.admission.get_open_slot();
        commit.frame.slot = slot;
        commit.frame.slot_ended_at_ns = is_slot_end.then(|| self.block_times.get_slot_end_ns());
        self.log.append_frame(&commit.frame)?;
        self.log.sync_frames()?;
        let log_offset = self.log.get_end_offset();
        self.history.set_synced_log_offset(log_offset);
        self.verdict_counts.lock().add_arrivals(&commit.frame.arrivals, get_unix_time_ns());

        if let Some(ended_at_ns) = commit.frame.slot_ended_at_ns {
            let next_block = Block::new(slot + 1, Vec::with_capacity(self.open_block.transactions.len() * 9 / 8));
            let block = std::mem::replace(&mut self.open_block, next_block);
            self.ended_slots.send(EndedSlot { block, log_offset, ended_at_ns }).context("the publisher stopped")?;
        }
        let verdicts = commit.frame.arrivals.drain(..).map(|arrival| arrival.verdict);
        let has_receipt = |(target, _): &_| self.chain.is_default() || matches!(target, ReplyTarget::Rpc(_));
        send_receipts(
            &self.socket,
            &self.block_times,
            commit.reply_targets.drain(..).zip(verdicts).filter(has_receipt),
        );
        for bodies in commit.bodies.drain(..) {
            // A slow disk costs bodies, never receipts. The body writer reports the gap.
            let _ = self.accepted_bodies.try_send(bodies);
        }
        if let Some(ended_at_ns) = commit.frame.slot_ended_at_ns {
            self.block_times.end_slot(ended_at_ns);
            self.admission.end_slot(self.market.get_blockhash(slot));
        }
        Ok(())
    }
}

/// Sends each verdict to its sender only, in as few datagrams as possible.
fn send_receipts(
    socket: &DatagramSocket,
    block_times: &BlockTimes,
    replies: impl Iterator<Item = (ReplyTarget, Verdict)>,
) {
    let mut receipts_by_source = hashbrown::HashMap::<_, (RecvMeta, Vec<Receipt>)>::new();
    for (target, verdict) in replies {
        match target {
            ReplyTarget::Datagram { request, tag } => {
                let entry = receipts_by_source.entry(request.addr).or_insert_with(|| (request, Vec::new()));
                entry.1.push(Receipt {
                    tag,
                    verdict,
                    time_ms: verdict.get_landing_slot().map_or(0, |slot| block_times.get_time_ms(slot)),
                });
            }
            ReplyTarget::Rpc(sender) => _ = sender.send(verdict),
        }
    }
    let mut datagram = Vec::new();
    for (request, receipts) in receipts_by_source.values() {
        for chunk in receipts.chunks(MAX_RECEIPT_COUNT) {
            datagram.clear();
            Datagram::Receipts(chunk.into()).encode(&mut datagram);
            socket.send_reply(request, &datagram);
        }
    }
}
