//! Carries out a shard's effects through the driver, and answers its queries.

use std::cmp::Reverse;

use quorate_spending::SpendingMeter;
use quorate_types::{ActionHash, ExecutorSet, IntentKey, Slot};
use quorate_voting::{Effects, Event, SharedQueries};
use quorate_wire::{LogRecord, Lookup};

use super::ShardWorker;
use crate::{Driver, Node, RouterInput};

impl<D: Driver> ShardWorker<D> {
    /// Drains the shard's effects, the most urgent first.
    pub(super) fn flush_effects(&mut self) {
        self.send_transactions();
        for (key, detail) in self.shard.effects.exceeded_caps.drain(..) {
            self.node.driver.record_exceeded_cap(key, detail);
        }
        self.send_router_inputs();
        self.append_log_records();
        let events = &mut self.shard.effects.events;
        self.admission.record_events(self.now_us, events);
        self.node.driver.record_events(self.shard_index, self.time_us, events);
    }

    fn send_transactions(&mut self) {
        let Effects { transactions, events, .. } = &mut self.shard.effects;
        transactions.sort_by_key(|transaction| Reverse(transaction.get_priority()));
        let list_unsent = |cause| transactions.iter().map(|transaction| (transaction.get_key(), cause)).collect();
        let unsent = if transactions.is_empty() || self.node.is_submission_stopped() {
            list_unsent("stopped")
        } else if !self.node.view.load().is_clock_bounded {
            // The router may have found a pause of the clock since this pass read the view.
            list_unsent("clock_unbounded")
        } else {
            self.node.driver.send_transactions(transactions, self.clock_offset_us)
        };
        for (key, cause) in unsent {
            if let Some((_, event)) = events.iter_mut().rfind(|event| **event == (key, Event::Sent)) {
                *event = Event::NotSent { cause };
            }
        }
        transactions.clear();
    }

    fn send_router_inputs(&mut self) {
        for (receivers, message, delivery) in self.shard.effects.messages.drain(..) {
            self.outgoing.push(RouterInput::Message { receivers, message, delivery });
        }
        for &(key, event) in &self.shard.effects.events {
            if matches!(event, Event::UnknownLanding { .. } | Event::Contradiction) {
                self.outgoing.push(RouterInput::Event(key, event));
            }
        }
        for (member, waited_us) in self.shard.effects.awaited_members.drain(..) {
            self.outgoing.push(RouterInput::AwaitedMembers { members: ExecutorSet::from_index(member), waited_us });
        }
        self.outgoing.extend(self.shard.effects.doubtful_blocks.drain(..).map(RouterInput::DoubtfulBlock));
        for (waiter, reply) in self.shard.answers.drain(..) {
            self.outgoing.push(RouterInput::Reply(waiter, reply));
        }
        self.node.driver.send_to_router(&mut self.outgoing);
    }

    /// The intent of an outcome stays in memory until its record is synced, so no step has missed it in the store.
    fn append_log_records(&mut self) {
        self.shard.apply_settlements();
        let (driver, Effects { log_records, log_sequence, .. }) = (&self.node.driver, &mut self.shard.effects);
        if log_records.is_empty() {
            return;
        }
        let outcomes = log_records.iter().filter_map(|record| match record {
            LogRecord::Outcome(outcome) => Some(outcome),
            _ => None,
        });
        driver.insert_outcomes(outcomes);
        self.log_queue.push_append(driver.append_log(log_records), *log_sequence, log_records.len());
        log_records.clear();
        *log_sequence += 1;
    }
}

impl<D: Driver> SharedQueries for Node<D> {
    fn find_outcome(&self, key: IntentKey) -> Lookup {
        // The repair may have added the outcome, and not synced it yet.
        if self.has_inherited_damage(key) || self.driver.is_quarantined(key) {
            self.recovery.blocked_lookups.lock().push(key);
            return Lookup::Deferred;
        }
        if self.get_gap_end_slot().is_some() {
            self.start_gap_lookup(key);
            return Lookup::Deferred;
        }
        self.driver.find_outcome(key)
    }

    fn compute_action_hash(&self, body: &[u8]) -> Option<ActionHash> {
        self.driver.compute_action_hash(body)
    }

    fn get_hidden_slot(&self) -> Slot {
        self.recovery.blocks.lock().get_hidden_slot()
    }

    fn get_spending(&self) -> &SpendingMeter {
        Node::get_spending(self)
    }
}
