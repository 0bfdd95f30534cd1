//! The path of a submission. Each stage has its own threads, and every queue between them is bounded.
//!
//! ```text
//! receiver --> verifiers --> committer --> receipts
//! JSON-RPC -/                    |-------> publisher --> feed, indexes
//!                                \-------> body writer
//! ```
//!
//! The committer takes batches in the order of arrival, whichever verifier finishes first. The queues are the
//! standard library's, which block without yielding first; on a busy machine each yield costs a time slice.

pub mod block_times;
pub mod body_writer;
pub mod committer;
pub mod publisher;
pub mod receiver;
pub mod verifier;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use quinn_udp::RecvMeta;
use quorate_ledger::Verdict;
use quorate_transaction::{Hash, MAX_TRANSACTION_BYTES};
use quorate_types::IntentKey;
use tokio::sync::oneshot;

use crate::ArrivalTime;
use crate::store::Arrival;

/// The most submissions that are verified together. The cost per signature barely falls beyond it.
pub const MAX_BATCH_SIZE: usize = 256;
/// The most batches before the committer, and before the body writer: at most 330 MB each. When the first queue is full,
/// the receiver blocks and the kernel drops datagrams.
pub const MAX_QUEUED_BATCH_COUNT: usize = 1024;

pub enum ReplyTarget {
    Datagram { request: RecvMeta, tag: IntentKey },
    Rpc(oneshot::Sender<Verdict>),
}

pub struct BatchEntry {
    pub byte_range: Range<usize>,
    pub time: ArrivalTime,
    pub sender_index: u8,
    pub reply_target: ReplyTarget,
    /// Present instead of the bytes if a receiver has checked them.
    pub checked: Option<Box<CheckedSubmission>>,
}

/// Submissions that share one buffer.
#[derive(Default)]
pub struct Batch {
    pub bytes: Vec<u8>,
    pub entries: Vec<BatchEntry>,
}

impl Batch {
    /// Returns an empty batch with twice the memory of this one's content, or that of a full batch if that is less.
    pub fn create_successor(&self) -> Self {
        Self {
            bytes: Vec::with_capacity((2 * self.bytes.len()).min(MAX_BATCH_SIZE * MAX_TRANSACTION_BYTES)),
            entries: Vec::with_capacity((2 * self.entries.len()).min(MAX_BATCH_SIZE)),
        }
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() >= MAX_BATCH_SIZE || self.bytes.len() >= MAX_BATCH_SIZE * MAX_TRANSACTION_BYTES
    }

    pub fn push_submission(&mut self, bytes: &[u8], time: ArrivalTime, sender_index: u8, reply_target: ReplyTarget) {
        let byte_range = self.bytes.len()..self.bytes.len() + bytes.len();
        self.bytes.extend_from_slice(bytes);
        self.entries.push(BatchEntry { byte_range, time, sender_index, reply_target, checked: None });
    }

    pub fn push_checked(&mut self, checked: CheckedSubmission, reply_target: ReplyTarget) {
        let Arrival { arrived_at_ns, send_stall_us, sender_index, .. } = checked.arrival;
        let (time, checked) = (ArrivalTime { arrived_at_ns, send_stall_us }, Some(Box::new(checked)));
        self.entries.push(BatchEntry { byte_range: 0..0, time, sender_index, reply_target, checked });
    }
}

/// A submission after the checks that need no ledger state.
#[derive(Clone)]
pub struct CheckedSubmission {
    /// Holds the cause if `blockhash` is `None`. Otherwise the committer sets the verdict.
    pub arrival: Arrival,
    /// Present if the transaction is well-formed and correctly signed.
    pub blockhash: Option<Hash>,
}

pub struct VerifiedBatch {
    pub batch: Batch,
    /// One per entry of `batch`.
    pub submissions: Vec<CheckedSubmission>,
}

pub type VerificationJob = (Batch, SyncSender<VerifiedBatch>);

/// One verifier's end of its queue.
pub struct VerifierQueue {
    pub jobs: Receiver<VerificationJob>,
    /// The jobs that are queued or in progress. The verifier decrements it.
    pub pending_count: Arc<AtomicUsize>,
}

/// The entrance of the pipeline. The stages drain and stop when its last clone is dropped.
#[derive(Clone)]
pub struct BatchSender {
    verifiers: Vec<(SyncSender<VerificationJob>, Arc<AtomicUsize>)>,
    results: SyncSender<Receiver<VerifiedBatch>>,
}

impl BatchSender {
    /// Returns the sender, the verifiers' queues and the committer's queue.
    pub fn create_queues(verifier_count: usize) -> (Self, Vec<VerifierQueue>, Receiver<Receiver<VerifiedBatch>>) {
        let create_queue = |_| {
            let ((sender, jobs), pending_count) = (sync_channel(MAX_QUEUED_BATCH_COUNT), Arc::<AtomicUsize>::default());
            ((sender, pending_count.clone()), VerifierQueue { jobs, pending_count })
        };
        let (verifiers, verifier_queues) = (0..verifier_count).map(create_queue).unzip();
        let (results, result_receiver) = sync_channel(MAX_QUEUED_BATCH_COUNT);
        (Self { verifiers, results }, verifier_queues, result_receiver)
    }

    pub fn has_idle_verifier(&self) -> bool {
        self.verifiers.iter().any(|verifier| verifier.1.load(Ordering::Relaxed) == 0)
    }

    /// Blocks while the pipeline is full. Drops `batch` if the pipeline has failed.
    pub fn send_batch(&self, mut batch: Batch) {
        let (result_sender, result_receiver) = sync_channel(1);
        if batch.entries.iter().all(|entry| entry.checked.is_some()) {
            let submissions =
                batch.entries.iter_mut().flat_map(|entry| entry.checked.take()).map(|checked| *checked).collect();
            result_sender.send(VerifiedBatch { batch, submissions }).expect("the channel is open and empty");
            return drop(self.results.send(result_receiver));
        }
        // The first of the least busy verifiers, so that a light load stays on threads with warm caches.
        let verifier = self.verifiers.iter().min_by_key(|verifier| verifier.1.load(Ordering::Relaxed));
        let (jobs, pending_count) = verifier.expect("verifier_count is at least 1");
        pending_count.fetch_add(1, Ordering::Relaxed);
        if jobs.send((batch, result_sender)).is_ok() {
            let _ = self.results.send(result_receiver);
        }
    }
}
