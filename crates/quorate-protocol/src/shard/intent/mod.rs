//! One intent: its input, and its step from voting to an outcome.

mod advance;

use smallvec::SmallVec;

use super::candidate::Candidate;
use super::compact::{CompactMessage, CompactMessages};
use super::context::Context;
use super::finished::Finished;
use super::timer_wheel::Tick;
use super::voting::Voting;
use super::{Event, Host, Lookup, OutcomeSource};
use crate::wire::Message;
use crate::{ActionHash, ExecutorIndex, ExecutorSet, Outcome, OutcomeStatus, Record, Request, Slot};

pub(super) struct Client<W> {
    pub waiter: W,
    /// `None` if the client only reads the outcome.
    pub action_hash: Option<ActionHash>,
    pub expiry_us: u64,
}

#[expect(clippy::large_enum_variant, reason = "every intent ends as `Finished`, so a box would only add an allocation")]
pub(super) enum Stage {
    Voting(Box<Voting>),
    Finished(Finished),
}

pub(super) struct Intent<W> {
    pub stage: Stage,
    /// Whether the intent is in the shard's list of intents to advance.
    pub is_dirty: bool,
    /// Whether the intent is in the shard's list of intents that wait for a block.
    pub awaits_block: bool,
    pub wake_tick: Tick,
    clients: SmallVec<[Client<W>; 1]>,
    /// The pinned slot of a slot-bound id.
    bound_slot: Option<Slot>,
    /// Whether the peers were told that a client waits here.
    is_announced: bool,
    /// Peers with a waiting client, which need an acknowledgement of the outcome.
    ingresses: ExecutorSet,
    /// Peers that need the outcome itself or, if the intent is unknown, to hear that.
    askers: ExecutorSet,
    /// The askers that also need the records of an unfinished intent.
    record_askers: ExecutorSet,
    /// Peers that have synced the outcome.
    pub acknowledged: ExecutorSet,
    /// Peers that have no record of the intent.
    pub unaware: ExecutorSet,
}

impl<W> Intent<W> {
    pub fn load<H: Host>(context: &mut Context<H>, unmatched_messages: CompactMessages) -> Self {
        let stage = match context.host.find_outcome(context.key) {
            Lookup::Found(outcome) => Stage::Finished(Finished::from_store(outcome, context.now_us)),
            lookup => {
                context.shared.unfinished.total_count += 1;
                let pending_lookup_count = u8::from(lookup == Lookup::Deferred);
                Stage::Voting(Box::new(Voting { pending_lookup_count, unmatched_messages, ..Voting::default() }))
            }
        };
        Self {
            stage,
            is_dirty: false,
            awaits_block: false,
            wake_tick: Tick::MAX,
            clients: SmallVec::new(),
            bound_slot: None,
            is_announced: false,
            ingresses: ExecutorSet::EMPTY,
            askers: ExecutorSet::EMPTY,
            record_askers: ExecutorSet::EMPTY,
            acknowledged: ExecutorSet::EMPTY,
            unaware: ExecutorSet::EMPTY,
        }
    }

    pub fn get_voting(&mut self) -> Option<&mut Voting> {
        match &mut self.stage {
            Stage::Voting(voting) => Some(voting),
            Stage::Finished(_) => None,
        }
    }

    pub fn handle_lookup<H: Host>(&mut self, context: &mut Context<H>, stored: Option<Outcome>) {
        let Some(voting) = self.get_voting().filter(|voting| voting.is_loading()) else { return };
        voting.pending_lookup_count -= 1;
        if stored.is_none() && voting.is_loading() {
            return;
        }
        context.shared.deferred_landing_count -= std::mem::take(&mut voting.deferred_landing_count);
        let Some(outcome) = stored else {
            // A landing is logged before the shard reports its block as followed.
            self.finish_if_learned(context);
            return context.shared.build_queue.push_back((context.now_us, context.key));
        };
        let mut finished = Finished::from_store(outcome, context.now_us);
        if let Some(learned) = &voting.learned_outcome {
            finished.merge_outcome(context, &learned.0);
        }
        self.enter_finished(context, finished);
    }

    /// Asks the outcome store again, whatever it has answered or is about to answer.
    pub fn reload<H: Host>(&mut self, context: &mut Context<H>) {
        let Some(voting) = self.get_voting() else { return };
        voting.pending_lookup_count += 1;
        match context.host.find_outcome(context.key) {
            Lookup::Found(outcome) => self.handle_lookup(context, Some(outcome)),
            Lookup::Absent => self.handle_lookup(context, None),
            Lookup::Deferred => {}
        }
    }

    pub fn add_client(&mut self, client: Client<W>, bound_slot: Option<Slot>) {
        self.clients.push(client);
        self.bound_slot = self.bound_slot.or(bound_slot);
    }

    /// Asks the peers afresh about an unknown intent, so that no denial from before the client's query answers it.
    pub fn handle_client_query<H: Host>(&mut self, context: &Context<H>) {
        if let Some(voting) = self.get_voting().filter(|voting| voting.deadline_ms.is_none()) {
            voting.query_ids[context.shared.cluster.get_own_index()] = context.now_us as u32;
            (self.unaware, self.is_announced) = (ExecutorSet::EMPTY, false);
        }
    }

    /// A request for a known intent joins it: it is sent to the peers only if this executor comes to vote for it.
    pub fn handle_client_request<H: Host>(&mut self, context: &mut Context<H>, candidate: Candidate) {
        let Stage::Voting(voting) = &mut self.stage else { return };
        let is_late = context.now_us >= context.to_monotonic_us(candidate.request.deadline_ms);
        if is_late && voting.deadline_ms.is_some() {
            return;
        }
        let is_shared = !voting.has_own_record() && voting.submission.is_none();
        if let Some(candidate) = voting.add_candidate(context, Candidate { is_shared, ..candidate })
            && is_shared
        {
            context.broadcast_message(Message::Request { request: candidate.request.clone(), is_ingress: true });
            self.is_announced = true;
        }
    }

    pub fn handle_peer_request<H: Host>(
        &mut self,
        context: &mut Context<H>,
        sender: ExecutorIndex,
        request: Request,
        is_ingress: bool,
    ) {
        self.bound_slot = self.bound_slot.or(request.flags.is_slot_bound.then_some(request.pinned_slot));
        if is_ingress {
            self.ingresses.insert(sender);
        }
        let Stage::Voting(voting) = &mut self.stage else { return self.askers.insert(sender) };
        if voting.is_loading() {
            self.askers.insert(sender);
        }
        if let Some(candidate) = voting.add_candidate(context, Candidate::new(request, sender)) {
            let view = &context.shared.view;
            let cut_off =
                (context.shared.cluster.peers - view.inactive).filter(|peer| view.silent_at[peer].contains(sender));
            if is_ingress && !cut_off.is_empty() {
                context
                    .send_message(cut_off, Message::Request { request: candidate.request.clone(), is_ingress: false });
            }
        }
    }

    pub fn handle_record<H: Host>(
        &mut self,
        context: &mut Context<H>,
        sender: ExecutorIndex,
        author: ExecutorIndex,
        deadline_ms: u64,
        record: &Record,
    ) {
        match &mut self.stage {
            Stage::Voting(voting) => {
                voting.apply_deadline(deadline_ms);
                voting.count_record(context, author, record);
            }
            Stage::Finished(finished) => finished.compare_record(context, author, record),
        }
        // A late vote is normal, but a close shows that its sender has missed the outcome.
        if record.close.is_some() && self.get_voting().is_none_or(|voting| voting.is_loading()) {
            self.askers.insert(sender);
        }
    }

    /// Returns whether the message was stored.
    pub fn handle_compact_message(&mut self, message: CompactMessage) -> bool {
        let Some(voting) = self.get_voting() else { return false };
        let is_same = |known: &CompactMessage| (known.sender, known.content) == (message.sender, message.content);
        if !voting.unmatched_messages.iter().any(is_same) {
            voting.unmatched_messages.push(message);
        }
        true
    }

    pub fn handle_query(&mut self, sender: ExecutorIndex, needs_records: bool, is_ingress: bool) {
        self.askers.insert(sender);
        if needs_records {
            self.record_askers.insert(sender);
        }
        if is_ingress {
            self.ingresses.insert(sender);
        }
    }

    pub fn handle_peer_outcome<H: Host>(
        &mut self,
        context: &mut Context<H>,
        sender: ExecutorIndex,
        outcome: Outcome,
        is_synced: bool,
        is_ingress: bool,
    ) {
        if !self.learn_outcome(context, outcome, OutcomeSource::Peer) {
            return;
        }
        if is_synced {
            self.acknowledged.insert(sender);
        }
        let lacks_details = outcome.get_signature().is_some() && outcome.voters.is_empty();
        if is_ingress {
            if lacks_details { &mut self.askers } else { &mut self.ingresses }.insert(sender);
        }
    }

    /// Records an outcome from outside. Returns false if it contradicts the known one.
    pub fn learn_outcome<H: Host>(
        &mut self,
        context: &mut Context<H>,
        outcome: Outcome,
        source: OutcomeSource,
    ) -> bool {
        match &mut self.stage {
            Stage::Finished(finished) => return finished.merge_outcome(context, &outcome),
            Stage::Voting(voting) => {
                voting.learned_outcome.get_or_insert_with(|| Box::new((outcome, source)));
                if voting.is_loading() && source == OutcomeSource::Block {
                    voting.deferred_landing_count += 1;
                    context.shared.deferred_landing_count += 1;
                }
            }
        }
        self.finish_if_learned(context);
        true
    }

    fn finish_if_learned<H: Host>(&mut self, context: &mut Context<H>) {
        let Some(voting) = self.get_voting().filter(|voting| !voting.is_loading()) else { return };
        voting.match_compact_messages(context);
        let Some((outcome, source)) = voting.learned_outcome.as_deref().copied() else { return };
        if let (OutcomeSource::Block, OutcomeStatus::Submitted { slot, .. }, None) =
            (source, outcome.status, voting.deadline_ms)
        {
            context.report_event(Event::UnknownLanding { slot });
        }
        let finished = Finished::from_voting(context, voting, outcome, source);
        // Peers that have only the block do not know that a client waits here.
        self.is_announced &= source != OutcomeSource::Block;
        self.enter_finished(context, finished);
    }

    fn enter_finished<H: Host>(&mut self, context: &mut Context<H>, finished: Finished) {
        if let Stage::Voting(mut voting) = std::mem::replace(&mut self.stage, Stage::Finished(finished)) {
            voting.leave_log_epoch(context);
            context.shared.unfinished.remove_intent(voting.token);
        }
    }
}
