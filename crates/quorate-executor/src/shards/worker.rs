//! The loop of a shard thread.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use quorate_gateway::Reply;
use quorate_ledger::Submission;
use quorate_protocol::wire::Message;
use quorate_protocol::{Event, LogSequence, PREFETCH_BATCH_COUNT, Shard, View};
use quorate_storage::Ticket;

use super::deferred::DeferredInputs;
use super::host::ShardHost;
use super::{ShardHandle, ShardInput};
use crate::clock::get_monotonic_us;
use crate::network::NetworkInput;
use crate::polling::PollPolicy;
use crate::shared::Shared;

/// The most builds between two looks at the mailbox. A vote that completes a certificate waits for at most this many.
const BUILD_BATCH_COUNT: usize = 4;
/// The most deferred inputs per pass. They are taken while builds wait for less than this long, and one in any case.
const DEFERRED_BATCH_COUNT: usize = 32;
const MAX_BUILD_DELAY_FOR_DEFERRED_US: u64 = 1_000;
/// An upper estimate of one build's cost. It tells a long queue from a short one that is old because of a stall.
const BUILD_COST_US: u64 = 50;
const IDLE_TIMEOUT_US: u64 = 1_000_000;

pub struct Worker {
    pub shard: Shard<ShardHost>,
    shared: Arc<Shared>,
    shard_index: usize,
    view: View,
    deferred_inputs: DeferredInputs,
    /// The appended batches that are not durable yet.
    unsynced_batches: VecDeque<(Ticket, LogSequence)>,
}

impl Worker {
    pub fn new(host: ShardHost, shard_index: usize) -> Self {
        let shared = Arc::clone(&host.shared);
        let shard = Shard::new(Arc::clone(&shared.cluster), host);
        Self {
            shard,
            shared,
            shard_index,
            view: View::default(),
            deferred_inputs: DeferredInputs::default(),
            unsynced_batches: VecDeque::new(),
        }
    }

    fn get_handle(&self) -> &ShardHandle {
        &self.shared.shards.0[self.shard_index]
    }

    pub fn run(mut self) -> ! {
        let mut inputs = Vec::new();
        let mut poll_policy = PollPolicy::new(self.shared.shards.has_own_cpus());
        loop {
            self.receive_inputs(&mut inputs, &poll_policy);
            let start_us = (!inputs.is_empty()).then(get_monotonic_us);
            self.view = **self.shared.view.load();
            self.shard.set_view(self.view);
            self.shard.set_ledger_delay(**self.shared.ledger_state.delay.load());
            self.update_time();
            self.admit_inputs(&mut inputs);
            self.handle_deferred_inputs();
            self.shard.advance();
            // Requests and certified bytes go out before the builds, which are slow.
            self.flush();
            if (0..BUILD_BATCH_COUNT).take_while(|_| self.shard.build_next()).count() > 0 {
                self.update_time();
                self.shard.advance();
                self.flush();
            }
            self.publish_state();
            if let Some(start_us) = start_us {
                poll_policy.record_work(start_us, get_monotonic_us());
            }
        }
    }

    fn receive_inputs(&self, inputs: &mut Vec<ShardInput>, poll_policy: &PollPolicy) {
        let (mailbox, now_us) = (&self.get_handle().mailbox, get_monotonic_us());
        let mut timeout_us = self.compute_timeout_us(now_us);
        if let Some(end_us) = poll_policy.find_poll_end_us(now_us) {
            mailbox.spin_until(end_us.min(now_us + std::mem::take(&mut timeout_us)));
        }
        mailbox.receive(inputs, Duration::from_micros(timeout_us), None);
    }

    fn compute_timeout_us(&self, now_us: u64) -> u64 {
        if self.shard.get_build_queue_length() > 0 || !self.deferred_inputs.is_empty() {
            return 0;
        }
        self.shard.find_next_timeout_us().map_or(IDLE_TIMEOUT_US, |time_us| time_us.saturating_sub(now_us))
    }

    fn update_time(&mut self) {
        let now_us = get_monotonic_us();
        self.shard.set_time(now_us);
        self.shard.host.time_us = now_us.saturating_add_signed(self.view.clock_offset_us);
    }

    fn admit_inputs(&mut self, inputs: &mut Vec<ShardInput>) {
        let mut inputs = inputs.drain(..);
        while inputs.len() > 0 {
            self.shard.prefetch_intents(
                inputs.as_slice().iter().take(PREFETCH_BATCH_COUNT).filter_map(ShardInput::find_prefix),
            );
            inputs.by_ref().take(PREFETCH_BATCH_COUNT).for_each(|input| self.admit_input(input));
        }
    }

    fn admit_input(&mut self, input: ShardInput) {
        let is_deferred = DeferredInputs::is_deferrable(&input, self.shard.host.time_us / 1000);
        if is_deferred && self.deferred_inputs.is_full() {
            return input.reject();
        }
        if let ShardInput::ClientRequest(_, waiter) = &input {
            // The network thread passes on replies only after it has sent the messages of the same batch.
            self.shard.host.outgoing.push(NetworkInput::Reply(waiter.clone(), Reply::Accepted));
        }
        if is_deferred { self.deferred_inputs.push(input) } else { self.handle_input(input) }
    }

    fn handle_deferred_inputs(&mut self) {
        let has_time = self.shard.get_build_delay_us() < MAX_BUILD_DELAY_FOR_DEFERRED_US;
        for _ in 0..if has_time { DEFERRED_BATCH_COUNT } else { 1 } {
            let Some(input) = self.deferred_inputs.pop() else { return };
            self.handle_input(input);
        }
    }

    fn handle_input(&mut self, input: ShardInput) {
        match input {
            ShardInput::ClientRequest(request, waiter) => {
                let timeout_us = u64::from(waiter.timeout_ms) * 1000;
                self.shard.handle_client_request(request, waiter, timeout_us);
            }
            ShardInput::ClientQuery { key, bound_slot, waiter } => {
                let timeout_us = u64::from(waiter.timeout_ms) * 1000;
                self.shard.handle_client_query(key, bound_slot, waiter, timeout_us);
            }
            ShardInput::Message { message: Message::Request { .. }, .. } if self.is_full() => {}
            ShardInput::Message { sender, message } => self.shard.handle_message(sender, message),
            ShardInput::Incarnations(incarnations) => {
                self.deferred_inputs.discard_messages();
                self.shard.merge_incarnations(&incarnations);
            }
            ShardInput::Synced(ticket) => {
                while let Some((_, sequence)) = self.unsynced_batches.pop_front_if(|batch| batch.0 <= ticket) {
                    self.shard.handle_synced(sequence);
                }
            }
            ShardInput::Receipt { key, slot } => self.shard.handle_receipt(key, slot),
            ShardInput::Lookup { key, stored } => self.shard.handle_lookup(key, stored.map(|outcome| *outcome)),
            ShardInput::NewSlot => self.shard.handle_new_slot(),
            ShardInput::Landings { slot, landings } => self.shard.handle_landings(slot, &landings),
            ShardInput::Block { slot } => self.shard.handle_block(slot),
            ShardInput::Restore(unfinished) => self.shard.restore_intent(&unfinished),
            ShardInput::Call(call) => call(self),
        }
    }

    /// Returns whether peers' requests count as lost. Clients are rejected at half this number.
    fn is_full(&self) -> bool {
        self.shard.get_unfinished_count() as u64 > 2 * self.shared.shards.get_max_unfinished_count_per_shard()
    }

    /// Carries out the collected effects, the most urgent first.
    pub fn flush(&mut self) {
        self.send_transactions();
        let host = &mut self.shard.host;
        self.shared.network.extend(&mut host.outgoing);
        if !host.log_batch.is_empty() {
            self.unsynced_batches.push_back((self.shared.disk.log.append(&host.log_batch), host.log_sequence));
            host.log_batch.clear();
            host.log_sequence += 1;
        }
    }

    fn send_transactions(&mut self) {
        let ShardHost { transactions, events, .. } = &mut self.shard.host;
        if transactions.is_empty() {
            return;
        }
        let submissions = transactions.iter().map(|transaction| Submission {
            tag: transaction.get_key(),
            bytes: transaction.get_bytes(),
            deadline_us: transaction.get_last_send_us(),
        });
        let clock_offset_us = self.view.clock_offset_us;
        let get_cluster_time_us = || get_monotonic_us().saturating_add_signed(clock_offset_us);
        let unsent: Vec<_> = if self.shared.is_stopped() {
            submissions.map(|submission| (submission.tag, "stopped")).collect()
        } else {
            let submissions: Vec<_> = submissions.collect();
            let unsent = self.shared.ledger_state.send_transactions(&submissions, &get_cluster_time_us);
            unsent.into_iter().map(|(key, failure)| (key, failure.to_code())).collect()
        };
        for (key, cause) in unsent {
            if let Some(timed) = events.iter_mut().rfind(|timed| timed.key == key && timed.event == Event::Sent) {
                timed.event = Event::NotSent { cause };
            }
        }
        transactions.clear();
    }

    fn publish_state(&mut self) {
        let handle = &self.shared.shards.0[self.shard_index];
        let build_work_us = self.shard.get_build_queue_length() as u64 * BUILD_COST_US;
        handle.build_delay_us.store(self.shard.get_build_delay_us().min(build_work_us), Ordering::Relaxed);
        handle.unfinished_count.store(self.shard.get_unfinished_count() as u64, Ordering::Relaxed);
        handle.followed_slot.store(self.shard.get_followed_slot(), Ordering::Release);
        handle.events.append(&mut self.shard.host.events);
    }
}
