//! The simulated [`Host`] of a shard.

use std::cell::RefCell;
use std::rc::Rc;

use quorate_protocol::wire::{LogRecord, Message};
use quorate_protocol::{
    Answer, BuildResults, CertifiedTransaction, Delivery, Event, ExecutorSet, Host, IntentKey, LogSequence, Lookup,
    Outcome, Request,
};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::Disk;
use crate::client::CallId;
use crate::transaction::BuildInputs;

/// An effect of a shard that the process carries out after the call.
#[derive(Debug)]
pub(super) enum Output {
    Message(ExecutorSet, Message),
    Transaction(CertifiedTransaction),
    Answer(CallId, Answer),
    Event(IntentKey, Event),
    /// A deferred lookup and the store's present content.
    Lookup(IntentKey, Option<Outcome>),
}

/// What the shards of one process share.
pub(super) struct Resources {
    pub disk: Disk,
    pub build_inputs: BuildInputs,
    pub outputs: Vec<Output>,
    pub deferred_lookup_fraction: f64,
    pub random: ChaCha8Rng,
}

pub(super) struct SimulatedHost(pub Rc<RefCell<Resources>>);

impl Host for SimulatedHost {
    type Waiter = CallId;

    fn find_outcome(&mut self, key: IntentKey) -> Lookup {
        let resources = &mut *self.0.borrow_mut();
        let stored = resources.disk.store.find_outcome(key);
        if resources.random.random_bool(resources.deferred_lookup_fraction) {
            resources.outputs.push(Output::Lookup(key, stored));
            return Lookup::Deferred;
        }
        stored.map_or(Lookup::Absent, Lookup::Found)
    }

    fn build_transactions(&mut self, requests: &[&Request]) -> BuildResults {
        requests.iter().map(|request| self.0.borrow().build_inputs.build_transaction(request)).collect()
    }

    fn append_log(&mut self, record: LogRecord) -> LogSequence {
        let disk = &mut self.0.borrow_mut().disk;
        if let LogRecord::Outcome(outcome) = record {
            disk.store.insert_outcome(outcome);
        }
        disk.log.append_record(&record)
    }

    fn send_message(&mut self, receivers: ExecutorSet, message: Message, _: Delivery) {
        self.0.borrow_mut().outputs.push(Output::Message(receivers, message));
    }

    fn submit_transaction(&mut self, transaction: CertifiedTransaction) {
        self.0.borrow_mut().outputs.push(Output::Transaction(transaction));
    }

    fn answer_client(&mut self, waiter: CallId, answer: Answer) {
        self.0.borrow_mut().outputs.push(Output::Answer(waiter, answer));
    }

    fn report_event(&mut self, key: IntentKey, event: Event) {
        self.0.borrow_mut().outputs.push(Output::Event(key, event));
    }
}
