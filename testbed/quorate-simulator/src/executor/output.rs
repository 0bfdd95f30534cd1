//! Carries out the effects of the coordinator and of the shards.

use quorate_protocol::wire::Frame;
use quorate_protocol::{Effect, Event, ExecutorIndex, ExecutorSet, IntentKey};
use rand::Rng;

use super::host::Output;
use super::{Input, Process};
use crate::client::{ClientEvent, send_to_client};
use crate::environment::Environment;
use crate::history::GivenAnswer;
use crate::transaction::Transaction;

/// The share of messages after which a packet ends, so that losses also separate the messages of one step.
const PACKET_END_FRACTION: f64 = 0.2;

impl Process {
    /// Returns whether there was an effect.
    pub(super) fn apply_effects(&mut self, environment: &mut Environment) -> bool {
        let mut has_effect = false;
        while let Some(effect) = self.coordinator.poll_effect().filter(|_| !self.has_exited) {
            has_effect = true;
            if !matches!(effect, Effect::SendHeartbeat { .. } | Effect::AppendProgress { .. }) {
                environment.print_trace(self.id.machine, format_args!("{effect:?}"));
            }
            match effect {
                Effect::MergeIncarnations(incarnations) => {
                    self.codec.set_incarnations(&incarnations);
                    self.shards.iter_mut().for_each(|shard| shard.merge_incarnations(&incarnations));
                }
                Effect::SendHeartbeat { peer, heartbeat } => {
                    self.push_frame(peer, &Frame::Heartbeat(heartbeat));
                    self.send_packet(environment, peer, 0);
                }
                Effect::AppendProgress { sequence, progress } => self.append_progress(sequence, progress),
                Effect::FetchState { peer, request } => self.fetch_state(environment, peer, request),
                Effect::StartFollower { followed_slot } => self.start_follower(environment, followed_slot),
                Effect::Activate => self.begin_activation(environment),
                Effect::Stop => self.has_exited = true,
            }
        }
        has_effect
    }

    fn push_frame(&mut self, receiver: ExecutorIndex, frame: &Frame) {
        let receivers = ExecutorSet::from_index(receiver);
        self.codec.push_frame(receivers, frame, quorate_protocol::Delivery::HEARTBEAT, |_, _, _| {
            unreachable!("the simulator does not limit a packet's size")
        });
    }

    /// Sends the open packet to `receiver`, if there is one.
    fn send_packet(&mut self, environment: &mut Environment, receiver: ExecutorIndex, hold_us: u64) {
        self.codec.close_packets(ExecutorSet::from_index(receiver), |_, packet, _| {
            environment.send_packet(self.id.machine, receiver, packet.to_vec(), self.contact_times_us, hold_us);
        });
    }

    fn send_messages(&mut self, environment: &mut Environment, receiver: ExecutorIndex) {
        let hold_us = environment.conditions[self.index].links[receiver].message_delay_us;
        self.send_packet(environment, receiver, hold_us);
    }

    pub(super) fn apply_outputs(&mut self, environment: &mut Environment) {
        let outputs = std::mem::take(&mut self.resources.borrow_mut().outputs);
        for output in outputs {
            if !matches!(output, Output::Message(..)) {
                environment.print_trace(self.id.machine, format_args!("{output:?}"));
            }
            match output {
                Output::Message(receivers, message) => {
                    let links = &environment.conditions[self.index].links;
                    let frame = Frame::Message(message);
                    for receiver in receivers.filter(|receiver| !links[receiver].loses_messages).iter() {
                        self.push_frame(receiver, &frame);
                        if environment.draw_chance(PACKET_END_FRACTION) {
                            self.send_messages(environment, receiver);
                        }
                    }
                }
                Output::Transaction(certified) => {
                    let cluster_time_us =
                        self.now_us.saturating_add_signed(self.coordinator.get_view().clock_offset_us);
                    if cluster_time_us <= certified.get_last_send_us() {
                        let transaction = Transaction::from_bytes(certified.get_bytes());
                        environment.send_transaction(self.id, transaction, self.contact_times_us);
                    }
                }
                Output::Answer(id, answer) => {
                    let intent = environment.history.get_intent_mut(id.key);
                    let (time_us, outcome_holders) = (environment.now_us, intent.outcome_holders);
                    let given = GivenAnswer { answer, executor: self.index, time_us, outcome_holders };
                    intent.calls[id.index].answers.push(given);
                    send_to_client(environment, id, self.index, ClientEvent::Answer(id, answer));
                }
                Output::Event(key, event) => self.handle_shard_event(environment, key, event),
                Output::Lookup(key, stored) => {
                    let max_delay_us = 10 * environment.draw_sync_us(self.index);
                    let delay_us = environment.random.random_range(0..=max_delay_us);
                    self.schedule_input(environment, delay_us, Input::Lookup(key, stored));
                }
            }
        }
        (0..environment.clusters.len()).for_each(|receiver| self.send_messages(environment, receiver));
    }

    fn handle_shard_event(&mut self, environment: &mut Environment, key: IntentKey, event: Event) {
        match event {
            Event::SplitVote => self.coordinator.handle_split_votes(self.now_us, 1),
            Event::UnknownLanding { slot } => self.coordinator.handle_unknown_landing(slot),
            Event::Mismatch { .. } | Event::Contradiction => {
                environment.history.get_intent_mut(key).reports.push((self.index, event));
            }
            _ => {}
        }
    }
}
