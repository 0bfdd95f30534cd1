//! A shard's effects. They are collected here and carried out in batches by the worker.

use std::sync::Arc;

use crossbeam_channel::Sender;
use quorate_gateway::{Reply, Waiter};
use quorate_protocol::wire::{LogRecord, Message};
use quorate_protocol::{
    Answer, BuildError, BuildResults, CertifiedTransaction, Delivery, Event, ExecutorSet, Host, IntentKey, LogSequence,
    Lookup, RefusalReason, Request,
};
use quorate_storage::{Probe, RecordBatch};

use super::TimedEvent;
use crate::network::NetworkInput;
use crate::shared::Shared;

pub struct ShardHost {
    pub shared: Arc<Shared>,
    lookup_sender: Sender<IntentKey>,
    /// The cluster time of new events.
    pub time_us: u64,
    pub log_batch: RecordBatch,
    /// The sequence of `log_batch`.
    pub log_sequence: LogSequence,
    pub outgoing: Vec<NetworkInput>,
    pub transactions: Vec<CertifiedTransaction>,
    pub events: Vec<TimedEvent>,
}

impl ShardHost {
    pub fn new(shared: Arc<Shared>, lookup_sender: Sender<IntentKey>) -> Self {
        Self {
            shared,
            lookup_sender,
            time_us: 0,
            log_batch: RecordBatch::new(),
            log_sequence: 1,
            outgoing: Vec::new(),
            transactions: Vec::new(),
            events: Vec::new(),
        }
    }
}

impl Host for ShardHost {
    type Waiter = Waiter;

    fn find_outcome(&mut self, key: IntentKey) -> Lookup {
        match self.shared.disk.store.probe(key) {
            Probe::Absent => Lookup::Absent,
            Probe::Found(outcome) => Lookup::Found(outcome),
            Probe::NeedsRead => {
                // The lookup threads end only on a failure, which ends the process.
                let _ = self.lookup_sender.send(key);
                Lookup::Deferred
            }
        }
    }

    fn build_transactions(&mut self, requests: &[&Request]) -> BuildResults {
        let error = match self.shared.ledger_state.feed.load().as_ref() {
            _ if self.shared.is_stopped() => BuildError::Refused(RefusalReason::Stopped),
            None => BuildError::SlotUnavailable,
            Some(feed) => return self.shared.builder.build_batch(requests, &feed.window),
        };
        requests.iter().map(|_| Err(error)).collect()
    }

    fn append_log(&mut self, record: LogRecord) -> LogSequence {
        if let LogRecord::Outcome(outcome) = &record
            && let Err(error) = self.shared.disk.store.insert(outcome)
        {
            // The shard would forget the outcome, so it must not take another step.
            self.shared.report_failure(anyhow::Error::new(error).context("the outcome store failed"));
            loop {
                std::thread::park();
            }
        }
        self.log_batch.push_with(|output| record.encode(output));
        self.log_sequence
    }

    fn send_message(&mut self, receivers: ExecutorSet, message: Message, _: Delivery) {
        self.outgoing.push(NetworkInput::Message { receivers, message });
    }

    fn submit_transaction(&mut self, transaction: CertifiedTransaction) {
        self.transactions.push(transaction);
    }

    fn answer_client(&mut self, waiter: Waiter, answer: Answer) {
        self.outgoing.push(NetworkInput::Reply(waiter, Reply::Answer(answer)));
    }

    fn report_event(&mut self, key: IntentKey, event: Event) {
        match event {
            Event::SplitVote => self.outgoing.push(NetworkInput::SplitVote),
            Event::UnknownLanding { slot } => self.outgoing.push(NetworkInput::UnknownLanding { key, slot }),
            Event::Contradiction => self.outgoing.push(NetworkInput::Contradiction(key)),
            _ => {}
        }
        self.events.push(TimedEvent { key, time_us: self.time_us, event });
    }
}
