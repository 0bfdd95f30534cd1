//! The records about one intent: the peers' as they arrive, and this executor's on its way through the log.

use quorate_rules::{
    Close, LogSequence, MemberState, Proposal, Record, RefusalState, RefusedRequest, Tally, UnsyncedRecord, Version,
    Vote,
};
use quorate_spending::Reservations;
use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT, RefusalReason, Slot};
use quorate_wire::{CloseQuery, LogRecord, Message, UnfinishedIntent};

use super::candidates::Candidates;
use super::closing::Closing;
use crate::Event;
use crate::context::Context;
use crate::log_epochs::LogEpoch;

#[derive(Clone, Default)]
pub struct Records {
    tally: Tally,
    /// When each executor's newest ballot arrived.
    arrival_times_us: [u64; MAX_EXECUTOR_COUNT],
    unsynced: UnsyncedRecord,
    pub reservations: Reservations,
    /// The sequence of the newest log record, and the total count of `reservations` then.
    logged_reservations: (LogSequence, u32),
    has_own_record: bool,
    /// The log epoch of this executor's newest log record of the intent.
    log_epoch: Option<LogEpoch>,
    /// The sequence of the first such record.
    first_sequence: Option<LogSequence>,
    closing: Option<Box<Closing>>,
}

impl Records {
    pub fn get_tally(&self) -> &Tally {
        &self.tally
    }

    pub fn get_arrival_us(&self, author: ExecutorIndex) -> u64 {
        self.arrival_times_us[author]
    }

    /// Returns whether this executor has written a close, synced or not.
    pub fn is_closed(&self) -> bool {
        self.get_refusal_state().is_some()
    }

    pub fn get_refusal_state(&self) -> Option<&RefusalState> {
        self.closing.as_ref()?.get_state()
    }

    /// Keeps `request` for a refusal that no known request explains.
    pub fn merge_refused_request(&mut self, request: &RefusedRequest) {
        self.closing.get_or_insert_default().merge_request(request);
    }

    pub fn has_own_record(&self) -> bool {
        self.has_own_record
    }

    /// Returns whether this executor's synced log has the intent.
    pub fn is_logged(&self, context: &Context) -> bool {
        self.first_sequence.is_some_and(|sequence| sequence <= context.shared.synced_sequence)
    }

    pub fn is_awaiting_sync(&self) -> bool {
        self.unsynced.get_record().is_some()
    }

    /// Returns whether this executor has not closed, and no record of its own awaits the sync.
    pub fn can_write(&self, own_index: ExecutorIndex) -> bool {
        !self.is_awaiting_sync() && !self.tally.get_closed().contains(own_index)
    }

    /// Returns whether the votes name different requests.
    pub fn is_split(&self) -> bool {
        self.tally.get_versions().windows(2).any(|pair| pair[0].request_hash != pair[1].request_hash)
    }

    pub fn iter_votes(&self, voter: ExecutorIndex) -> impl Iterator<Item = Vote> {
        (0..self.tally.get_round_count(voter)).filter_map(move |round| self.tally.get_vote(voter, round))
    }

    /// Returns the executors that voted other bytes for a request that this executor has built.
    pub fn find_mismatched_voters(&self, candidates: &Candidates) -> ExecutorSet {
        let is_mismatch = |version: &Version| {
            let own = candidates.find_by_hash(version.request_hash).and_then(|candidate| candidate.get_transaction());
            own.is_some_and(|own| own.digest != version.digest)
        };
        if !self.tally.get_versions().iter().any(is_mismatch) {
            return ExecutorSet::EMPTY;
        }
        self.tally.get_authors().filter(|voter| self.iter_votes(voter).any(|vote| is_mismatch(&vote.version)))
    }

    /// Counts the synced record of `author`.
    pub fn count_record(&mut self, context: &mut Context, author: ExecutorIndex, record: &Record) {
        self.update_tally(context, author, context.now_us, |tally| tally.merge_record(author, record));
    }

    /// Counts a synced ballot of `author`, if it is the next.
    pub fn count_ballot(
        &mut self,
        context: &mut Context,
        author: ExecutorIndex,
        round: usize,
        ballot: Option<Vote>,
        arrival_us: u64,
    ) {
        self.update_tally(context, author, arrival_us, |tally| tally.merge_ballot(author, round, ballot));
    }

    pub fn count_close(&mut self, context: &mut Context, author: ExecutorIndex, round_count: usize, close: Close) {
        self.update_tally(context, author, context.now_us, |tally| tally.merge_close(author, round_count, close));
    }

    /// Applies `merge`, which extends the record of `author`, and reports what it has added.
    fn update_tally(
        &mut self,
        context: &mut Context,
        author: ExecutorIndex,
        arrival_us: u64,
        merge: impl FnOnce(&mut Tally),
    ) {
        let (first_round, closed, was_split) =
            (self.tally.get_round_count(author), self.tally.get_closed(), self.is_split());
        merge(&mut self.tally);
        let executor = author as u8;
        for round in first_round..self.tally.get_round_count(author) {
            self.arrival_times_us[author] = arrival_us;
            let is_first = (0..round).all(|earlier_round| self.tally.get_vote(author, earlier_round).is_none());
            let (ballot, round) = (self.tally.get_vote(author, round), round as u8);
            let member_count = context.header.count_members() as u8;
            context.report_event(ballot.map_or(Event::SkipCounted { executor, round }, |vote| Event::VoteCounted {
                voter: executor,
                round,
                is_first,
                excluded: vote.excluded,
                member_count,
                request_hash: vote.version.request_hash,
                digest: vote.version.digest,
            }));
        }
        if !was_split && self.is_split() {
            context.report_event(Event::SplitVote);
        }
        if let Some(close) = self.tally.get_close(author).filter(|_| !closed.contains(author)) {
            context.report_event(Event::CloseCounted { executor, reason: close.reason });
        }
    }

    pub fn count_followed_slot(&mut self, author: ExecutorIndex, slot: Slot) {
        self.tally.merge_followed_slot(author, slot);
    }

    pub fn discard_authors(&mut self, authors: ExecutorSet) {
        authors.iter().for_each(|author| self.tally.discard_record(author));
    }

    /// Returns this executor's newest record, synced or not.
    pub fn get_own_record(&self, own_index: ExecutorIndex) -> Record {
        self.unsynced.get_record().cloned().unwrap_or_else(|| self.tally.get_record(own_index))
    }

    fn append_record(&mut self, context: &mut Context, candidates: &Candidates, record: Record) -> LogSequence {
        if record.close.is_some() && !self.is_closed() {
            let (earliest_block, request) = (context.shared.followed_block, candidates.find_first_request());
            self.merge_refusal_state(context, candidates, &RefusalState { earliest_block, request, accepted: None });
        }
        self.logged_reservations = (context.effects.log_sequence, self.reservations.get_total_count());
        self.first_sequence.get_or_insert(context.effects.log_sequence);
        let epoch = context.shared.log_epochs.get_present_epoch();
        if self.log_epoch != Some(epoch) {
            self.leave_log_epoch(context);
            self.log_epoch = Some(epoch);
            self.join_log_epoch(context);
        }
        context.shared.log_epochs.count_records(context.header.count_members());
        context.append_log(LogRecord::Intent {
            terms: context.header.get_terms(),
            requests: candidates.list_summaries(record.find_last_vote(context.shared.cluster.get_own_index())),
            record,
            refusal: self.get_refusal_state().cloned().map(Box::new),
            reservations: self.reservations.iter().cloned().collect(),
        })
    }

    /// Returns whether the state has changed. The caller must then append a closed record.
    fn merge_refusal_state(&mut self, context: &mut Context, candidates: &Candidates, state: &RefusalState) -> bool {
        if !self.is_closed() {
            context.shared.unfinished.unassign_intent(candidates.get_token());
            for member in context.header.batch.iter().flat_map(|batch| batch.open.iter().skip(1)) {
                context.shared.unfinished.unassign_intent(member.candidate.request.token);
            }
        }
        self.closing.get_or_insert_default().merge_state(context, state)
    }

    /// Takes the intent out of the shard's counts.
    pub fn leave_shard(&mut self, context: &mut Context, candidates: &Candidates) {
        self.leave_log_epoch(context);
        context.shared.unfinished.total_count -= 1;
        match &self.closing {
            Some(closing) if closing.get_state().is_some() => closing.leave_shard(context),
            _ => context.shared.unfinished.unassign_intent(candidates.get_token()),
        }
    }

    /// Turns the records of a batch's representative into those of the member with `version`.
    pub fn replace_version(&mut self, version: Version) {
        self.tally.replace_version(version);
        self.unsynced.replace_version(version);
    }

    /// Returns whether the state can name a refused request.
    pub fn is_closing(&self) -> bool {
        self.closing.is_some()
    }

    /// See [`RefusedRequest::replace_member`].
    pub fn replace_refused_request(&mut self, request: &RefusedRequest) {
        self.closing.iter_mut().for_each(|closing| closing.replace_member(request));
    }

    /// Counts a copy in the log epoch of its original.
    pub fn join_log_epoch(&self, context: &mut Context) {
        self.log_epoch.into_iter().for_each(|epoch| context.shared.log_epochs.add_intent(epoch, context.index));
    }

    pub fn forget_log_epoch(&mut self) {
        self.log_epoch = None;
    }

    fn leave_log_epoch(&mut self, context: &mut Context) {
        if let Some(epoch) = self.log_epoch.take() {
            context.shared.log_epochs.remove_intent(epoch);
        }
    }

    /// Appends this executor's record again if its newest is from `epoch`. Returns whether it is.
    pub fn renew_log_record(&mut self, context: &mut Context, candidates: &Candidates, epoch: LogEpoch) -> bool {
        let is_due = self.log_epoch == Some(epoch);
        if is_due {
            self.append_record(context, candidates, self.get_own_record(context.shared.cluster.get_own_index()));
        }
        is_due
    }

    /// Logs the requests of an intent that has no log record, and can get no vote yet. A restart then does not forget
    /// the intent.
    pub fn log_requests(&mut self, context: &mut Context, candidates: &Candidates) {
        if self.log_epoch.is_none() {
            self.append_record(context, candidates, Record::default());
        }
    }

    fn write_record(&mut self, context: &mut Context, candidates: &Candidates, record: Record) {
        self.has_own_record = true;
        self.unsynced = UnsyncedRecord::new(self.append_record(context, candidates, record.clone()), record);
    }

    /// # Panics
    /// If the rules do not permit `ballot`.
    pub fn write_ballot(&mut self, context: &mut Context, candidates: &Candidates, round: usize, ballot: Option<Vote>) {
        let cluster = &context.shared.cluster;
        let record = self.tally.add_own_ballot(&cluster.quorums, cluster.get_own_index(), round, ballot);
        self.write_record(context, candidates, record.expect("the policy chooses among the permitted versions"));
    }

    pub fn write_close(&mut self, context: &mut Context, candidates: &Candidates, reason: RefusalReason) {
        let record = self.get_own_record(context.shared.cluster.get_own_index());
        self.write_record(context, candidates, record.with_close(reason));
    }

    /// Logs the acceptance of `proposal` if the rules permit it.
    pub fn accept_proposal(&mut self, context: &mut Context, candidates: &Candidates, proposal: &Proposal) {
        if self.closing.as_mut().is_some_and(|closing| closing.accept_proposal(context, proposal)) {
            self.append_record(context, candidates, self.get_own_record(context.shared.cluster.get_own_index()));
        }
    }

    /// Takes over the close of an earlier process or of a source, with the value that it has accepted.
    pub fn restore_refusal(&mut self, context: &mut Context, candidates: &Candidates, unfinished: &UnfinishedIntent) {
        if unfinished.refusal.as_ref().is_some_and(|state| self.merge_refusal_state(context, candidates, state)) {
            self.write_close(
                context,
                candidates,
                unfinished.close.map_or(RefusalReason::QuorumTimeout, |close| close.reason),
            );
        }
    }

    /// Returns what this executor says in its view, if it is a synced member and its close is synced.
    pub fn find_member_state(&mut self, context: &Context) -> Option<MemberState> {
        let close = self.tally.get_close(context.shared.cluster.get_own_index())?;
        self.closing.as_mut()?.find_member_state(context, close.reason)
    }

    /// Closes the intent during recovery, with every earlier vote of this executor unknown.
    pub fn write_recovery_close(
        &mut self,
        context: &mut Context,
        candidates: &Candidates,
        unfinished: &UnfinishedIntent,
    ) {
        let own_index = context.shared.cluster.get_own_index();
        if !self.has_own_record() || unfinished.max_expiry_slot > self.get_own_record(own_index).get_max_expiry_slot() {
            let mut record = Record::from_recovery(unfinished.max_expiry_slot);
            if let (Some(close), Some(earlier)) =
                (&mut record.close, self.get_own_record(own_index).close.or(unfinished.close))
            {
                close.reason = earlier.reason;
            }
            self.tally.discard_record(own_index);
            self.write_record(context, candidates, record);
        }
    }

    /// Counts this executor's record once it is synced. Returns it, and the number of rounds entered before it.
    pub fn take_synced_record(&mut self, context: &mut Context) -> Option<(Record, usize)> {
        let record = self.unsynced.take_synced_record(context.shared.synced_sequence)?;
        let own_index = context.shared.cluster.get_own_index();
        let previous_round_count = self.tally.get_round_count(own_index);
        self.count_record(context, own_index, &record);
        Some((record, previous_round_count))
    }

    /// Returns the latest expiry in the records, if any executor has one.
    pub fn find_max_expiry_slot(&self, own_index: ExecutorIndex) -> Option<Slot> {
        let synced = self.tally.get_authors().iter().map(|author| self.tally.get_record(author));
        let own = (self.has_own_record() || !self.reservations.is_empty()).then(|| self.get_own_record(own_index));
        synced.chain(own).map(|record| record.get_max_expiry_slot()).max()
    }

    /// Sends the records of `authors` in full.
    pub fn send_records(&self, context: &mut Context, receivers: ExecutorSet, authors: ExecutorSet) {
        for index in (authors & self.tally.get_authors()).iter() {
            let is_own = index == context.shared.cluster.get_own_index();
            let author = (!is_own).then(|| (index, context.shared.membership.incarnations.0[index]));
            let (terms, record) = (context.header.get_terms(), Box::new(self.tally.get_record(index)));
            let message = Message::Record { terms, author, record, claims: self.reservations.list_claims(index) };
            context.send_message(receivers - ExecutorSet::from_index(index), message);
        }
        self.send_reservations(context, receivers, authors - self.tally.get_authors());
    }

    /// Sends the synced reservations of `authors`.
    pub fn send_reservations(&self, context: &mut Context, receivers: ExecutorSet, authors: ExecutorSet) {
        let rows = self.reservations.get_tally().iter_reservations();
        for index in (rows.fold(ExecutorSet::EMPTY, |union, row| union | row.2) & authors).iter() {
            let is_own = index == context.shared.cluster.get_own_index();
            let author = (!is_own).then(|| (index, context.shared.membership.incarnations.0[index]));
            let claims = self.reservations.list_claims(index);
            let message = Message::Reservations { key: context.header.key, author, claims };
            context.send_message(receivers - ExecutorSet::from_index(index), message);
        }
    }

    /// Sends the claims that this executor has reserved.
    pub fn send_claims(&self, context: &mut Context, receivers: ExecutorSet) {
        for reservation in self.reservations.iter() {
            let (terms, check, claim) =
                (context.header.get_terms(), reservation.check, reservation.claim.clone().into());
            context.send_message(receivers, Message::Claim { terms, check, claim, is_issuer: false });
        }
    }

    pub fn has_unlogged_reservations(&self) -> bool {
        self.logged_reservations.1 < self.reservations.get_total_count()
    }

    pub fn has_log_record(&self) -> bool {
        self.log_epoch.is_some()
    }

    /// Appends this executor's record again, with its present reservations and requests.
    pub fn log_reservations(&mut self, context: &mut Context, candidates: &Candidates) {
        self.append_record(context, candidates, self.get_own_record(context.shared.cluster.get_own_index()));
    }

    /// Counts this executor's reservations once they are synced. Returns the number of the new ones.
    pub fn count_synced_reservations(&mut self, context: &Context) -> usize {
        let ((sequence, total_count), cluster) = (self.logged_reservations, &context.shared.cluster);
        let synced_count = if sequence <= context.shared.synced_sequence { total_count } else { 0 };
        self.reservations.count_synced(&cluster.quorums, cluster.get_own_index(), synced_count)
    }

    /// Sends this executor's close, if that and any acceptance are synced. Returns whether they are.
    pub fn send_close(&mut self, context: &mut Context, receivers: ExecutorSet) -> bool {
        self.closing.as_ref().is_some_and(|closing| closing.is_synced(context))
            && self.send_close_message(context, receivers, None)
    }

    /// Sends this executor's synced close, and asks for those of `receivers`.
    pub fn query_closes(&mut self, context: &mut Context, receivers: ExecutorSet, is_proven: bool) {
        if let Some(closing) = self.closing.as_ref().filter(|_| !receivers.is_empty()) {
            let query = CloseQuery { is_proven, request: closing.get_request().clone() };
            self.send_close_message(context, receivers, Some(Box::new(query)));
        }
    }

    fn send_close_message(
        &mut self,
        context: &mut Context,
        receivers: ExecutorSet,
        query: Option<Box<CloseQuery>>,
    ) -> bool {
        let own_index = context.shared.cluster.get_own_index();
        let Some(close) = self.tally.get_close(own_index) else { return false };
        let (terms, round_count) = (context.header.get_terms(), self.tally.get_round_count(own_index) as u8);
        let member_state = self.find_member_state(context).map(|state| Box::new((context.shared.view_id, state)));
        let followed_slot = context.shared.coverage.followed_slot;
        context
            .send_message(receivers, Message::Close { terms, round_count, close, followed_slot, member_state, query });
        true
    }
}
