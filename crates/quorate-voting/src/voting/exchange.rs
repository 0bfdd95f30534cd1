//! How the requests and ballots of an open intent reach the peers, also when messages are lost.
//!
//! Each ballot is sent once, in compact form. Everything beyond that takes tokens from the shard's retry budget.

use quorate_rules::{ClaimNumber, IntentKind, MemberBinding, Record, Vote};
use quorate_types::{BlockTime, ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT, Outcome};
use quorate_wire::{LandingReport, Message, RequestTag, VoteCheck};

use super::candidates::{Candidate, Candidates};
use super::records::Records;
use crate::Event;
use crate::compact::{CompactContent, CompactMessage, CompactMessages};
use crate::context::Context;
use crate::retry_budget::Urgency;
use crate::timer::Timer;

#[derive(Clone, Default)]
pub struct Exchange {
    /// The compact messages that match no version known here.
    unmatched: CompactMessages,
    /// The peers that were asked about a message that this executor could not use.
    queried: ExecutorSet,
    /// The id of each executor's newest query. A denial counts only for the query that it names, because the intent
    /// may have finished since an earlier one.
    query_ids: [u32; MAX_EXECUTOR_COUNT],
    is_quorum_reported: bool,
    /// How many ballots of each peer this executor has relayed.
    relayed_counts: [u8; MAX_EXECUTOR_COUNT],
    /// The version whose landing a matched report has named. It is kept only if the intent has several requests.
    landed_check: Option<VoteCheck>,
}

impl Exchange {
    pub fn new(unmatched: CompactMessages) -> Self {
        Self { unmatched, ..Self::default() }
    }

    /// Turns the messages about a batch's representative into those about the member with `binding` and `request_tag`.
    pub fn replace_member(&mut self, binding: MemberBinding<VoteCheck>, request_tag: RequestTag) {
        for message in &mut self.unmatched {
            message.check = binding.version.expect("a message has bound every member");
            match &mut message.content {
                CompactContent::Vote { claim, .. } => *claim = claim.and(binding.claim),
                CompactContent::Outcome(report) => report.request_tag = request_tag,
            }
        }
    }

    pub fn get_query_id(&self, executor: ExecutorIndex) -> u32 {
        self.query_ids[executor]
    }

    pub fn set_query_id(&mut self, executor: ExecutorIndex, query_id: u32) {
        self.query_ids[executor] = query_id;
    }

    pub fn get_unmatched_senders(&self) -> ExecutorSet {
        self.unmatched.iter().map(|message| message.sender).collect()
    }

    /// Returns the reservations that the unmatched votes name.
    pub fn iter_reservations(&self) -> impl Iterator<Item = (ExecutorIndex, VoteCheck, ClaimNumber)> {
        self.unmatched.iter().filter_map(|message| match message.content {
            CompactContent::Vote { claim, .. } => Some((message.sender, message.check, claim?)),
            CompactContent::Outcome(_) => None,
        })
    }

    /// Returns the executors whose votes in `round` are here, and are not counted.
    pub fn find_unread_voters(&self, round: usize) -> ExecutorSet {
        let is_in_round = |message: &&CompactMessage| matches!(message.content, CompactContent::Vote { round: own, .. } if usize::from(own) == round);
        self.unmatched.iter().filter(is_in_round).map(|message| message.sender).collect()
    }

    /// Returns how many unmatched messages name the same version as the first of `sender`.
    pub fn count_votes_like(&self, sender: ExecutorIndex) -> usize {
        let check = self.unmatched.iter().find(|message| message.sender == sender).map(|message| message.check);
        self.unmatched.iter().filter(|message| Some(message.check) == check).count()
    }

    pub fn add_message(&mut self, message: CompactMessage) {
        // Another intent with this prefix can have a message that differs only in its check.
        let to_identity = |message: &CompactMessage| (message.sender, message.check, message.content);
        if !self.unmatched.iter().any(|known| to_identity(known) == to_identity(&message)) {
            self.unmatched.push(message);
        }
    }

    pub fn get_unmatched_messages(&self) -> &[CompactMessage] {
        &self.unmatched
    }

    pub fn discard_senders(&mut self, senders: ExecutorSet) {
        self.unmatched.retain(|message| !senders.contains(message.sender));
    }

    /// Returns a peer's report that a known request has landed, in bytes that this executor does not have.
    pub fn find_landing_report(&self, candidates: &Candidates) -> Option<LandingReport> {
        self.unmatched.iter().find_map(|message| match message.content {
            CompactContent::Outcome(report) => candidates.find_by_tag(report.request_tag).map(|_| report),
            CompactContent::Vote { .. } => None,
        })
    }

    /// Returns the version that such a report names.
    pub fn find_reported_check(&self, candidates: &Candidates) -> Option<VoteCheck> {
        let is_report = |message: &&CompactMessage| matches!(message.content, CompactContent::Outcome(report) if candidates.find_by_tag(report.request_tag).is_some());
        self.landed_check.or_else(|| self.unmatched.iter().find(is_report).map(|message| message.check))
    }

    /// Returns whether the votes of `round`, readable or not, name more than one version.
    pub fn is_round_split(&self, records: &Records, round: usize) -> bool {
        let tally = records.get_tally();
        let counted = tally.get_authors().iter().filter_map(|author| tally.get_vote(author, round));
        let unmatched = self.unmatched.iter().filter(|message| {
            matches!(message.content, CompactContent::Vote { round: other, .. } if usize::from(other) == round)
        });
        let mut checks =
            counted.map(|vote| VoteCheck::new(&vote.version)).chain(unmatched.map(|message| message.check));
        checks.next().is_some_and(|first| checks.any(|check| check != first))
    }

    /// Reports [`Event::QuorumVoted`] once, when the votes of a quorum are here, readable or not.
    pub fn report_quorum(&mut self, context: &mut Context, candidates: &Candidates, records: &Records) {
        let voters = records.get_tally().get_authors() | self.get_unmatched_senders();
        if voters.len() >= context.shared.cluster.get_quorum_size()
            && candidates.are_resolved()
            && !std::mem::replace(&mut self.is_quorum_reported, true)
        {
            context.report_event(Event::QuorumVoted { voters });
        }
    }

    /// Counts the compact votes that match a known version. Returns the outcome if a report matches a build.
    pub fn match_messages(
        &mut self,
        context: &mut Context,
        candidates: &Candidates,
        records: &mut Records,
    ) -> Option<Outcome> {
        if self.unmatched.is_empty() {
            return None;
        }
        let mut outcome = None;
        // A vote can wait for its sender's earlier one, which may be later in the list.
        self.unmatched.sort_by_key(|message| match message.content {
            CompactContent::Vote { round, .. } => round,
            CompactContent::Outcome(_) => u8::MAX,
        });
        self.unmatched.retain(|&mut CompactMessage { sender, check, content, received_us }| {
            let candidate = candidates.find_by_check(check);
            match content {
                CompactContent::Vote { round, follows_skips, excluded, claim } => {
                    if let Some(number) = claim {
                        records.reservations.count_peer(&context.shared.cluster.quorums, sender, check, number);
                    }
                    let find_tallied = || {
                        records
                            .get_tally()
                            .get_versions()
                            .iter()
                            .copied()
                            .find(|version| VoteCheck::new(version) == check)
                    };
                    if let Some(version) = candidate.and_then(|candidate| candidate.get_version()).or_else(find_tallied)
                    {
                        for skipped_round in (0..round).filter(|_| follows_skips) {
                            records.count_ballot(context, sender, skipped_round.into(), None, received_us);
                        }
                        records.count_ballot(
                            context,
                            sender,
                            round.into(),
                            Some(Vote { version, excluded }),
                            received_us,
                        );
                    }
                    records.get_tally().get_round_count(sender) <= round.into()
                }
                CompactContent::Outcome(LandingReport { slot_offset, time_ms, voters, .. }) => {
                    let Some((candidate, built)) =
                        candidate.and_then(|candidate| Some((candidate, candidate.get_transaction()?)))
                    else {
                        return true;
                    };
                    let slot = candidate.request.pinned_slot + u64::from(slot_offset);
                    self.landed_check = candidates.is_contested().then_some(check);
                    outcome = Some(candidate.to_outcome(built.signature, BlockTime { slot, time_ms }, voters));
                    false
                }
            }
        });
        outcome
    }

    /// Asks each peer once about its messages that this executor cannot use: it lacks the request or an earlier ballot,
    /// or has built other bytes. The peer gets this executor's record in return, so that both can name a mismatch.
    pub fn query_missing_input(
        &mut self,
        context: &mut Context,
        candidates: &Candidates,
        records: &Records,
        has_clients: bool,
        is_certified: bool,
    ) {
        context.header.timers.stop(Timer::MissingInput);
        let tally = records.get_tally();
        let is_unknown = |request_hash| candidates.find_by_hash(request_hash).is_none();
        let lacks_request = tally.get_versions().iter().any(|version| is_unknown(version.request_hash));
        if self.unmatched.is_empty() && !lacks_request {
            return;
        }
        let has_build = candidates.are_resolved()
            && candidates.as_slice().iter().any(|candidate| candidate.get_transaction().is_some());
        // No landing ends a dry run, so an ingress that lacks the pinned slot must read the votes in full.
        let needs_records = has_clients && context.header.kind == IntentKind::DryRun && !candidates.has_missing_build();
        let unusable = self.unmatched.iter().filter(|message| match message.content {
            // The votes for a rival no longer matter.
            CompactContent::Vote { .. } if is_certified && candidates.as_slice().iter().any(Candidate::is_withheld) => {
                false
            }
            CompactContent::Vote { .. } => candidates.are_resolved() || needs_records,
            // Without a waiting client, the block completes the report of a known request at no cost.
            CompactContent::Outcome(report) => {
                has_clients || has_build || candidates.find_by_tag(report.request_tag).is_none()
            }
        });
        let voters = if lacks_request && context.is_open() { tally.get_authors() } else { ExecutorSet::EMPTY };
        let voters = voters.filter(|voter| records.iter_votes(voter).any(|vote| is_unknown(vote.version.request_hash)));
        let waits = (unusable.map(|message| (message.sender, message.received_us)))
            .chain(voters.iter().map(|voter| (voter, records.get_arrival_us(voter))))
            .filter(|wait| !self.queried.contains(wait.0))
            .map(|(peer, since_us)| (peer, since_us + context.shared.get_request_grace_us()));
        let overdue: ExecutorSet = waits.clone().filter(|wait| wait.1 <= context.now_us).map(|wait| wait.0).collect();
        if let Some(due_us) = waits.map(|wait| wait.1).filter(|&due_us| due_us > context.now_us).min() {
            context.header.timers.set(Timer::MissingInput, due_us);
        }
        if overdue.is_empty() {
            return;
        }
        self.queried |= overdue;
        let may_differ = has_build && !candidates.is_contested() && !lacks_request;
        // The messages may be for the other intent. The records that the query brings show a true mismatch.
        if may_differ && !context.header.has_shared_prefix {
            context.record_mismatch(overdue);
        }
        if context.try_take_tokens(overdue.len() * (1 + usize::from(may_differ)), Urgency::Low) {
            let own = ExecutorSet::from_index(context.shared.cluster.get_own_index());
            records.send_records(context, if may_differ { overdue } else { ExecutorSet::EMPTY }, own);
            context.send_message(overdue, self.create_query(context, true, has_clients));
        }
    }

    /// Passes the new ballots of a contested intent on to each peer that does not hear their author. An unknown ballot
    /// would keep a rival version viable there.
    pub fn relay_ballots(&mut self, context: &mut Context, records: &Records) {
        let tally = records.get_tally();
        for author in (tally.get_authors() & context.shared.cluster.peers).iter() {
            let round_count = tally.get_round_count(author) as u8;
            let receivers =
                context.get_reachable_peers().filter(|peer| context.shared.view.silent_at[peer].contains(author));
            if !receivers.is_empty() && std::mem::replace(&mut self.relayed_counts[author], round_count) != round_count
            {
                records.send_records(context, receivers, ExecutorSet::from_index(author));
            }
        }
    }

    /// Repeats the exchange with the reachable peers whose ballot in the newest round is overdue.
    pub fn retry_round(&self, context: &mut Context, candidates: &Candidates, records: &Records, has_clients: bool) {
        // The timeout runs from this executor's own vote, and grows with the queues that have formed since.
        if !records.has_own_record() || records.is_awaiting_sync() {
            return;
        }
        if context.header.timers.has_expired(Timer::Retry, context.now_us) {
            let due_us =
                records.get_arrival_us(context.shared.cluster.get_own_index()) + context.compute_reply_timeout_us();
            context.header.timers.set(Timer::Retry, due_us);
        }
        if !context.poll_retry() {
            return;
        }
        let tally = records.get_tally();
        let round_count = tally.get_max_round_count().max(1);
        let receivers = (context.get_reachable_peers() - tally.get_closed())
            .filter(|peer| tally.get_round_count(peer) < round_count);
        if context.try_take_tokens(2 * receivers.len(), Urgency::High) {
            send_state(context, receivers, candidates, records);
            context.send_message(receivers, self.create_query(context, true, has_clients));
        }
    }

    pub fn create_query(&self, context: &Context, needs_records: bool, is_ingress: bool) -> Message {
        let query_id = self.query_ids[context.shared.cluster.get_own_index()];
        Message::Query { key: context.header.key, needs_records, is_ingress, query_id }
    }
}

fn create_compact_vote(
    context: &Context,
    records: &Records,
    round: usize,
    follows_skips: bool,
    vote: &Vote,
) -> Message {
    let (prefix, check) = (context.header.key.to_prefix(), VoteCheck::new(&vote.version));
    let claim = records.reservations.iter_own_claims(check).find_map(|(number, is_synced)| is_synced.then_some(number));
    Message::CompactVote { prefix, check, round: round as u8, follows_skips, excluded: vote.excluded, claim }
}

/// Sends the newest ballot of `record`, which had `previous_round_count` ballots when it was last sent.
pub fn publish_ballot(
    context: &mut Context,
    candidates: &Candidates,
    records: &Records,
    record: &Record,
    previous_round_count: usize,
) {
    let (cluster, tally) = (&context.shared.cluster, records.get_tally());
    let (peers, own_index) = (cluster.peers, cluster.get_own_index());
    let absent = peers.filter(|peer| tally.get_round_count(peer) < record.ballots.len());
    if let ([None, Some(vote)], [candidate], 0) = (&record.ballots[..], candidates.as_slice(), previous_round_count)
        && absent == peers
    {
        // Once the ingress's region has voted, only the loss of all other voters calls for a standby vote, and the
        // ingress then forwards it.
        let regions = &cluster.settings.regions;
        let local = peers.filter(|peer| regions[peer] == regions[candidate.sender]);
        let is_region_complete =
            (local - tally.get_authors()).is_empty() && local.len() + 1 >= cluster.get_quorum_size();
        // Every holder of a rival claim needs to know whether this one has a grant.
        let receivers = if is_region_complete && records.reservations.is_empty() {
            ExecutorSet::from_index(candidate.sender)
        } else {
            peers
        };
        return context.send_message(receivers, create_compact_vote(context, records, 1, true, vote));
    }
    if record.ballots.len() > 1 {
        // Each receiver checks viability itself, and may lack a standby vote or the ballots of a faulty executor.
        let standby = (tally.get_authors() & cluster.get_spare_executors(own_index))
            .filter(|peer| tally.get_vote(peer, 0).is_none());
        let unheard = standby | context.shared.view.suspected | context.get_divergent_peers();
        for receiver in absent.iter() {
            let authors = peers & (unheard | context.shared.view.suspected_at[receiver]);
            records.send_records(context, ExecutorSet::from_index(receiver), authors);
        }
    }
    match record.ballots[previous_round_count..] {
        // A peer may withhold the build that would read the earlier votes of a contested intent.
        [Some(vote)] if record.ballots[0].is_some() && (previous_round_count == 0 || !candidates.is_contested()) => {
            context.broadcast_message(create_compact_vote(context, records, previous_round_count, false, &vote))
        }
        _ => records.send_records(context, peers, ExecutorSet::from_index(own_index)),
    }
}

/// Sends the shared requests and all records, or after the deadline this executor's record alone.
pub fn send_state(context: &mut Context, receivers: ExecutorSet, candidates: &Candidates, records: &Records) {
    if !context.is_open() {
        return records.send_records(
            context,
            receivers,
            ExecutorSet::from_index(context.shared.cluster.get_own_index()),
        );
    }
    for candidate in candidates.as_slice().iter().filter(|candidate| candidate.is_shared) {
        let has_request = |peer| {
            peer == candidate.sender
                || records.iter_votes(peer).any(|vote| vote.version.request_hash == candidate.request_hash)
        };
        let message = Message::Request { request: candidate.request.clone(), is_ingress: false };
        context.send_message(receivers - receivers.filter(has_request), message);
    }
    records.send_claims(context, receivers);
    records.send_records(context, receivers, context.shared.cluster.members);
}
