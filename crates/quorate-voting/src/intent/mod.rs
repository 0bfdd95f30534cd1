//! One intent: its input, and its step from voting to an outcome.

mod advance;
mod members;
mod reservations;

use quorate_rules::{Close, IntentKind, Proposal, Record, RefusedRequest};
use quorate_types::{ActionHash, ExecutorIndex, ExecutorSet, Outcome};
use quorate_wire::{CloseQuery, Lookup, VoteCheck};
use smallvec::SmallVec;

use super::compact::CompactMessages;
use super::context::Context;
use super::finished::Finished;
use super::timer::{Timer, Timers};
use super::voting::{Candidate, UndecidedReservations, Voting, VotingPool};
use super::{Event, OutcomeSource};

pub(super) struct Client<W> {
    pub waiter: W,
    /// The hashes of the request's action and of its whole body, which outcomes from before format version 3 hold.
    /// `None` if the client sent no request.
    pub action_hashes: Option<[ActionHash; 2]>,
    pub expiry_us: u64,
    /// The position of its intent in a batch, or else zero.
    pub member_position: u8,
    /// The first query that was sent after this client's read of an unknown intent.
    pub query_id: u32,
    /// The peers that have denied that query or a later one.
    pub denying_peers: ExecutorSet,
}

#[expect(clippy::large_enum_variant, reason = "every intent ends as `Finished`, so a box would only add an allocation")]
enum Stage {
    Voting(Box<Voting>),
    Finished(Finished),
}

/// The state of an intent that the outcome store has yet to answer for. Until it does, the intent only collects input.
#[derive(Default)]
struct PendingLookup {
    count: u8,
    /// An outcome that has arrived from outside meanwhile.
    learned: Option<(Outcome, OutcomeSource)>,
    landing_count: usize,
}

pub(super) struct Intent<W> {
    stage: Stage,
    /// The memory of the first stage, until the shard takes it for its pool.
    pub retired_voting: Option<Box<Voting>>,
    lookup: Option<Box<PendingLookup>>,
    /// All members of a batch take the steps that the client of any needs.
    clients: SmallVec<[Client<W>; 1]>,
    /// Whether the peers were told that a client waits here.
    is_announced: bool,
    /// Peers with a waiting client, which need an acknowledgement of the outcome.
    ingress_peers: ExecutorSet,
    /// Peers that need the outcome itself or, if the intent is unknown, to hear that.
    querying_peers: ExecutorSet,
    /// Those of them that also need the records of an unfinished intent.
    record_querying_peers: ExecutorSet,
    /// Peers that have synced the outcome.
    synced_peers: ExecutorSet,
    /// Peers that have sent their replica of the outcome, and so all that they know of its action.
    reporting_peers: ExecutorSet,
    /// A client has got `pending` although the outcome was known here.
    has_missed_answer: bool,
    undecided: Option<Box<UndecidedReservations>>,
}

impl<W> Intent<W> {
    pub fn new(lookup: Lookup, early_messages: CompactMessages, pool: &mut VotingPool) -> Self {
        let is_deferred = matches!(lookup, Lookup::Deferred);
        Self {
            stage: match lookup {
                Lookup::Found(outcome) => Stage::Finished(Finished::from_store(outcome)),
                _ => Stage::Voting(pool.create_voting(early_messages)),
            },
            lookup: is_deferred.then(|| Box::new(PendingLookup { count: 1, ..Default::default() })),
            retired_voting: None,
            clients: SmallVec::new(),
            is_announced: false,
            ingress_peers: ExecutorSet::EMPTY,
            querying_peers: ExecutorSet::EMPTY,
            record_querying_peers: ExecutorSet::EMPTY,
            synced_peers: ExecutorSet::EMPTY,
            reporting_peers: ExecutorSet::EMPTY,
            has_missed_answer: false,
            undecided: None,
        }
    }

    pub fn get_voting(&self) -> Option<&Voting> {
        match &self.stage {
            Stage::Voting(voting) => Some(voting),
            Stage::Finished(_) => None,
        }
    }

    pub fn get_voting_mut(&mut self) -> Option<&mut Voting> {
        match &mut self.stage {
            Stage::Voting(voting) => Some(voting),
            Stage::Finished(_) => None,
        }
    }

    /// Returns whether the intent is finished, and this executor's build of it has `check`. `None` without such a build.
    pub fn matches_finished_build(&self, check: VoteCheck) -> Option<bool> {
        let Stage::Finished(finished) = &self.stage else { return None };
        Some(finished.find_own_check()? == check)
    }

    /// Returns whether the outcome store has answered, and had no outcome.
    fn is_unfinished(&self) -> bool {
        self.lookup.is_none() && self.get_voting().is_some()
    }

    pub fn handle_lookup(&mut self, context: &mut Context, stored: Option<Outcome>) {
        if let Some((undecided, outcome)) = self.undecided.as_mut().zip(stored.as_ref()) {
            undecided.apply_attribution(context, outcome);
        }
        let Some(lookup) = &mut self.lookup else { return };
        lookup.count -= 1;
        let Some(lookup) = self.lookup.take_if(|lookup| lookup.count == 0 || stored.is_some()) else { return };
        context.shared.deferred_landing_count -= lookup.landing_count;
        if let Some(outcome) = stored {
            self.enter_finished(context, Finished::from_store(outcome));
        }
        // A landing is logged before the shard reports its block as followed.
        if let Some((outcome, source)) = lookup.learned {
            self.update_outcome(context, outcome, source);
        }
    }

    /// Asks the outcome store again, whatever it has answered or is about to answer.
    pub fn reload(&mut self, context: &mut Context) {
        if self.get_voting().is_none() {
            return;
        }
        self.lookup.get_or_insert_default().count += 1;
        match context.queries.find_outcome(context.header.key) {
            Lookup::Found(outcome) => self.handle_lookup(context, Some(outcome)),
            Lookup::Absent => self.handle_lookup(context, None),
            Lookup::Deferred => {}
        }
    }

    /// Forgets everything that the superseded incarnations of `executors` said.
    pub fn discard_executors(&mut self, executors: ExecutorSet) {
        self.synced_peers = self.synced_peers - executors;
        self.clients.iter_mut().for_each(|client| client.denying_peers = client.denying_peers - executors);
        self.find_reservations().into_iter().for_each(|reservations| reservations.discard_authors(executors));
        if let Some(voting) = self.get_voting_mut() {
            voting.discard_executors(executors);
        }
    }

    pub fn handle_client_request(&mut self, context: &mut Context, client: Client<W>, candidate: Candidate) {
        self.clients.push(client);
        context.header.update_kind(IntentKind::from_request(&candidate.request));
        if let Stage::Voting(voting) = &mut self.stage {
            self.is_announced |= voting.handle_client_request(context, candidate);
        }
    }

    pub fn add_client(&mut self, client: Client<W>) {
        self.clients.push(client);
    }

    /// Asks the peers afresh about an unknown intent, so that no denial from before the client's query answers it.
    pub fn handle_client_query(&mut self, context: &Context, client: Client<W>) {
        let query_id = context.now_us as u32;
        self.clients.push(Client { query_id, ..client });
        if let Some(voting) = self.get_voting_mut().filter(|_| context.header.deadline_ms.is_none()) {
            voting.set_query_id(context.shared.cluster.get_own_index(), query_id);
            self.is_announced = false;
        }
    }

    pub fn handle_client_settle(&mut self, context: &mut Context, client: Client<W>, request: &RefusedRequest) {
        self.clients.push(client);
        if let Some(voting) = self.get_voting_mut() {
            voting.handle_client_settle(context.header, request);
        }
    }

    pub fn handle_peer_request(&mut self, context: &mut Context, candidate: Candidate, is_ingress: bool) {
        let sender = candidate.sender;
        context.header.update_kind(IntentKind::from_request(&candidate.request));
        if is_ingress {
            self.ingress_peers.insert(sender);
        }
        if !self.is_unfinished() {
            self.querying_peers.insert(sender);
        }
        if let Some(voting) = self.get_voting_mut() {
            voting.handle_peer_request(context, candidate, is_ingress);
        }
    }

    pub fn handle_record(&mut self, context: &mut Context, author: ExecutorIndex, record: &Record) {
        match &mut self.stage {
            Stage::Voting(voting) => voting.handle_record(context, author, record),
            Stage::Finished(finished) => finished.handle_record(context, author, record),
        }
    }

    pub fn handle_close(
        &mut self,
        context: &mut Context,
        sender: ExecutorIndex,
        round_count: usize,
        close: Close,
        query: Option<&CloseQuery>,
    ) {
        if query.is_some() && !self.is_unfinished() {
            self.querying_peers.insert(sender);
        }
        if let Some(voting) = self.get_voting_mut() {
            voting.handle_close(context, sender, round_count, close, query);
        }
    }

    pub fn handle_proposal(&mut self, context: &mut Context, sender: ExecutorIndex, proposal: &Proposal) {
        if !self.is_unfinished() {
            self.querying_peers.insert(sender);
        }
        if let Some(voting) = self.get_voting_mut() {
            voting.handle_proposal(context, sender, proposal);
        }
    }

    pub fn handle_query(&mut self, sender: ExecutorIndex, needs_records: bool, is_ingress: bool) {
        self.querying_peers.insert(sender);
        if needs_records {
            self.record_querying_peers.insert(sender);
        }
        if is_ingress {
            self.ingress_peers.insert(sender);
        }
    }

    pub fn add_ingress_peer(&mut self, peer: ExecutorIndex) {
        self.ingress_peers.insert(peer);
    }

    pub fn handle_denial(&mut self, own_index: ExecutorIndex, sender: ExecutorIndex, query_id: u32) {
        let Some(newest_id) = self.get_voting().map(|voting| voting.get_query_id(own_index)) else { return };
        // An id is a time, which wraps around.
        let compute_age_us = |id: u32| newest_id.wrapping_sub(id);
        for client in &mut self.clients {
            if compute_age_us(query_id) <= compute_age_us(client.query_id) {
                client.denying_peers.insert(sender);
            }
        }
    }

    pub fn handle_acknowledgement(&mut self, sender: ExecutorIndex) {
        self.synced_peers.insert(sender);
    }

    pub fn handle_peer_outcome(
        &mut self,
        context: &mut Context,
        sender: ExecutorIndex,
        outcome: Outcome,
        is_synced: bool,
        is_ingress: bool,
    ) {
        let lacks_details =
            outcome.get_signature().is_some() && (outcome.voters.is_empty() || outcome.action_hash.is_none());
        if !self.update_outcome(context, outcome, OutcomeSource::Peer) {
            return;
        }
        if is_synced {
            self.synced_peers.insert(sender);
        }
        self.reporting_peers.insert(sender);
        if is_ingress {
            if lacks_details { &mut self.querying_peers } else { &mut self.ingress_peers }.insert(sender);
        }
    }

    /// Records an outcome. Returns false if it contradicts the known one.
    pub fn update_outcome(&mut self, context: &mut Context, outcome: Outcome, source: OutcomeSource) -> bool {
        let voting = match &mut self.stage {
            Stage::Finished(finished) => return finished.merge_outcome(context, &outcome),
            Stage::Voting(voting) => voting,
        };
        if let Some(lookup) = &mut self.lookup {
            lookup.learned.get_or_insert((outcome, source));
            if source == OutcomeSource::Block {
                lookup.landing_count += 1;
                context.shared.deferred_landing_count += 1;
            }
            return true;
        }
        let is_unknown = voting.discard_expired_certificate(&outcome) || context.header.deadline_ms.is_none();
        if source == OutcomeSource::Block && is_unknown {
            context.report_event(Event::UnknownLanding { slot: outcome.slot });
        }
        let finished = members::finish_members(context, voting, outcome, source);
        // The voters acknowledge a landing sooner than a spare executor can.
        let (cluster, voters) = (&context.shared.cluster, finished.outcome.voters);
        if !voters.is_empty() && !voters.contains(cluster.get_own_index()) {
            self.ingress_peers =
                self.ingress_peers.filter(|peer| !cluster.get_spare_executors(peer).contains(cluster.get_own_index()));
        }
        match source {
            OutcomeSource::Receipt => finished.announce_landing(context),
            OutcomeSource::RefusalProof => context.broadcast_message(finished.to_message(context, false)),
            // The peers tell the action that a block does not name only when they are asked.
            _ if finished.lacks_action() => self.is_announced = false,
            _ => {}
        }
        self.enter_finished(context, finished);
        // With receipts the scanner delays a block until the messages about its landings have arrived.
        if source == OutcomeSource::Block && !context.shared.ledger_link.delay.lacks_receipts {
            context.header.timers.set(Timer::Linger, context.now_us);
        }
        true
    }

    fn enter_finished(&mut self, context: &mut Context, finished: Finished) {
        let awaits_late_claims = context.header.batch.is_none();
        self.undecided = self
            .get_voting_mut()
            .and_then(|voting| voting.settle_reservations(context, &finished.outcome, awaits_late_claims));
        if let Stage::Voting(mut voting) = std::mem::replace(&mut self.stage, Stage::Finished(finished)) {
            voting.release_resources(context);
            self.retired_voting = Some(voting);
        }
        context.header.timers = Timers::default();
        context.header.restart_backoff();
    }
}
