//! Both ends of a catch-up stream. Other input can fall between any two of its steps.

use quorate_protocol::{
    CatchUpReply, CatchUpRequest, ExecutorIndex, ExecutorSet, LogSequence, MAX_EXECUTOR_COUNT, Outcome, Phase, Shard,
    UnfinishedIntent,
};
use rand::Rng;

use super::durability::sync_store;
use super::{Input, Process};
use crate::SECOND;
use crate::environment::{Environment, Event, ProcessId, to_executor_index};
use crate::transaction::Transaction;

/// The client abandons a stream that has not delivered after this long.
const STREAM_TIMEOUT_US: u64 = 2 * SECOND;
/// The longest time between two steps of the server.
const MAX_STEP_US: u64 = 2_000;

/// One stream and what has been read for it so far.
pub(crate) struct Stream {
    client: ProcessId,
    server: ExecutorIndex,
    number: u64,
    request: CatchUpRequest,
    first_sequence: u64,
    reply: Option<CatchUpReply>,
    unfinished: Vec<UnfinishedIntent>,
    outcomes: Vec<Outcome>,
}

pub(crate) enum CatchUpInput {
    Accept(Box<Stream>),
    ListUnfinished(Box<Stream>),
    ReadOutcomes(Box<Stream>),
    Import(Box<Stream>),
    ImportSynced(Box<Stream>, usize),
    Timeout { peer: ExecutorIndex, number: u64 },
    ActivationSynced,
}

#[derive(Default)]
pub(super) struct CatchUp {
    stream_count: u64,
    /// The number of the stream to each peer whose data has yet to arrive.
    awaited_numbers: [Option<u64>; MAX_EXECUTOR_COUNT],
    is_abandoned: bool,
    /// Accepted streams, and the progress sequence that each awaits.
    unsynced_streams: Vec<(LogSequence, Box<Stream>)>,
    pub sources: ExecutorSet,
    pub active_sources: ExecutorSet,
}

impl Process {
    pub(super) fn fetch_state(&mut self, environment: &mut Environment, peer: ExecutorIndex, request: CatchUpRequest) {
        self.catch_up.stream_count += 1;
        let number = self.catch_up.stream_count;
        self.catch_up.awaited_numbers[peer] = Some(number);
        self.schedule_input(environment, STREAM_TIMEOUT_US, Input::CatchUp(CatchUpInput::Timeout { peer, number }));
        let Some(machine) = environment.find_route(self.id.machine, peer) else { return };
        let stream = Stream {
            client: self.id,
            server: peer,
            number,
            request,
            first_sequence: 0,
            reply: None,
            unfinished: Vec::new(),
            outcomes: Vec::new(),
        };
        // TCP and TLS take a round trip each before the request.
        let delay_us = environment.draw_link_delay_us(self.index, peer)
            + 4 * environment.clusters[self.index].get_delay_us(self.index, peer);
        let input = Input::CatchUp(CatchUpInput::Accept(Box::new(stream)));
        environment.schedule_event(delay_us, Event::Machine(machine, input));
    }

    /// Creates the reply of each stream whose requester's incarnation is now synced.
    pub(super) fn serve_synced_requests(&mut self, environment: &mut Environment, sequence: LogSequence) {
        let streams: Vec<_> = self.catch_up.unsynced_streams.extract_if(.., |entry| entry.0 <= sequence).collect();
        for (_, mut stream) in streams {
            stream.reply = self.coordinator.create_catch_up_reply(to_executor_index(stream.client.machine));
            self.schedule_server_step(environment, CatchUpInput::ListUnfinished(stream));
        }
    }

    fn schedule_server_step(&self, environment: &mut Environment, input: CatchUpInput) {
        let delay_us = environment.random.random_range(0..MAX_STEP_US);
        self.schedule_input(environment, delay_us, Input::CatchUp(input));
    }

    fn send_stream(&self, environment: &mut Environment, stream: Box<Stream>) {
        let client = to_executor_index(stream.client.machine);
        if environment.find_route(self.id.machine, client) == Some(stream.client.machine) {
            let delay_us = environment.draw_link_delay_us(self.index, client);
            environment
                .schedule_event(delay_us, Event::Process(stream.client, Input::CatchUp(CatchUpInput::Import(stream))));
        }
    }

    /// Stops the imports. The shards are activated once the store is synced.
    pub(super) fn begin_activation(&mut self, environment: &mut Environment) {
        self.catch_up.is_abandoned = true;
        let delay_us = environment.draw_sync_us(self.index);
        self.schedule_input(environment, delay_us, Input::CatchUp(CatchUpInput::ActivationSynced));
    }

    pub(super) fn handle_catch_up_input(&mut self, environment: &mut Environment, input: CatchUpInput) {
        match input {
            CatchUpInput::Accept(mut stream) => match self.coordinator.accept_catch_up(&stream.request) {
                Some((first_sequence, sequence)) => {
                    stream.first_sequence = first_sequence;
                    self.catch_up.unsynced_streams.push((sequence, stream));
                }
                None => self.send_stream(environment, stream),
            },
            CatchUpInput::ListUnfinished(mut stream) => {
                stream.unfinished = self.shards.iter_mut().flat_map(Shard::list_unfinished_intents).collect();
                self.schedule_server_step(environment, CatchUpInput::ReadOutcomes(stream));
            }
            CatchUpInput::ReadOutcomes(mut stream) => {
                stream.outcomes =
                    self.resources.borrow().disk.store.iter_outcomes(stream.first_sequence as usize).collect();
                self.send_stream(environment, stream);
            }
            CatchUpInput::ActivationSynced => {
                let mut resources = self.resources.borrow_mut();
                let outcome_count = resources.disk.store.outcomes.len();
                sync_store(environment, self.index, &mut resources.disk, outcome_count);
                let followed_slot = self.shards.iter().map(Shard::get_followed_slot).min().unwrap_or(0);
                let history = &mut environment.history;
                let followed = history.ledger.landings.iter().filter(|landing| landing.slot <= followed_slot);
                let floor = self.coordinator.get_progress().retention_floor;
                let is_retained = |transaction: &Transaction| {
                    let is_slot_bound = history.intents[&transaction.key].calls[0].request.flags.is_slot_bound;
                    !is_slot_bound || transaction.pinned_slot >= floor
                };
                let keys =
                    followed.map(|landing| landing.transaction).filter(is_retained).map(|transaction| transaction.key);
                let missing = keys.filter(|&key| resources.disk.store.find_outcome(key).is_none());
                history.follower_gaps.extend(missing.map(|key| (self.index, key)));
                drop(resources);
                self.shards.iter_mut().for_each(Shard::activate);
            }
            _ if self.catch_up.is_abandoned => {}
            CatchUpInput::Timeout { peer, number } => {
                if self.catch_up.awaited_numbers[peer].take_if(|awaited| *awaited == number).is_some() {
                    self.coordinator.handle_catch_up_result(self.now_us, peer, None);
                }
            }
            CatchUpInput::Import(stream) => self.import_outcomes(environment, stream),
            CatchUpInput::ImportSynced(stream, outcome_count) => {
                self.finish_stream(environment, &stream, outcome_count)
            }
        }
        self.apply_effects(environment);
    }

    fn import_outcomes(&mut self, environment: &mut Environment, stream: Box<Stream>) {
        if self.catch_up.awaited_numbers[stream.server].take_if(|awaited| *awaited == stream.number).is_none() {
            return;
        }
        let store = &mut self.resources.borrow_mut().disk.store;
        stream.outcomes.iter().for_each(|&outcome| _ = store.insert_outcome(outcome));
        // A large import takes far longer than a sync of the log.
        let delay_us = environment.draw_sync_us(self.index) + environment.random.random_range(0..100 * MAX_STEP_US);
        let input = CatchUpInput::ImportSynced(stream, store.outcomes.len());
        self.schedule_input(environment, delay_us, Input::CatchUp(input));
    }

    fn finish_stream(&mut self, environment: &mut Environment, stream: &Stream, outcome_count: usize) {
        let Stream { server, first_sequence, reply, unfinished, .. } = stream;
        let phase = reply.map(|reply| reply.phase);
        let text = format_args!("copied from {server}: {phase:?}, first_sequence={first_sequence}, {unfinished:?}");
        environment.print_trace(self.id.machine, text);
        sync_store(environment, self.index, &mut self.resources.borrow_mut().disk, outcome_count);
        unfinished.iter().for_each(|intent| self.get_shard(intent.key.to_prefix()).restore_intent(intent));
        self.coordinator.handle_catch_up_result(self.now_us, *server, *reply);
        if phase.is_some() {
            self.catch_up.sources.insert(*server);
        }
        if phase == Some(Phase::Active) {
            self.catch_up.active_sources.insert(*server);
        }
    }
}
