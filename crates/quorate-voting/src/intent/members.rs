//! The steps in which the members of a batch need states of their own: a split, and their outcomes.

use quorate_rules::{MemberSet, RefusalValue};
use quorate_types::{Outcome, OutcomeStatus};
use smallvec::SmallVec;

use super::{Client, Intent, PendingLookup, Stage};
use crate::OutcomeSource;
use crate::batch::{Batch, FinishedMember, MemberValues};
use crate::context::Context;
use crate::finished::Finished;
use crate::timer::Timer;
use crate::voting::Voting;

/// How long the members of a batch wait for each other's look-ups.
const LOOKUP_HOLD_US: u64 = 2_000;

impl<W> Intent<W> {
    /// Returns the state of the first of the members `moved`, which were at the positions `leaving`, with all their clients.
    pub fn split_off(&mut self, moved: &Batch, leaving: MemberSet) -> Self {
        assert!(
            self.undecided.is_none() && self.lookup.as_ref().is_none_or(|lookup| lookup.learned.is_none()),
            "a batch has state that only one intent can have"
        );
        let stage = match &self.stage {
            Stage::Voting(voting) => {
                let mut copy = Box::new(Voting::clone(voting));
                copy.replace_member(voting, &moved.names[0], moved.copy_member(0));
                Stage::Voting(copy)
            }
            Stage::Finished(finished) => Stage::Finished(finished.copy_for_member(&moved.finished[0])),
        };
        let mut moved_clients = SmallVec::new();
        for mut client in std::mem::take(&mut self.clients) {
            let position = usize::from(client.member_position);
            client.member_position = leaving.compute_split_position(position) as u8;
            if leaving.contains(position) { &mut moved_clients } else { &mut self.clients }.push(client);
        }
        let mut copy =
            Self { stage, clients: moved_clients, retired_voting: None, lookup: None, undecided: None, ..*self };
        if let Some(lookup) = &self.lookup {
            let moved_count = moved.list_awaited_lookups().count_members();
            copy.set_lookup_count(moved_count);
            self.set_lookup_count(usize::from(lookup.count) - moved_count);
        }
        copy
    }

    /// Sets for how many members the outcome store has yet to answer.
    pub fn set_lookup_count(&mut self, count: usize) {
        self.lookup = (count > 0).then(|| Box::new(PendingLookup { count: count as u8, ..Default::default() }));
    }

    /// Lets the members whose look-ups have ended leave the batch, once they have waited for the others.
    pub(super) fn poll_member_lookups(&self, context: &mut Context) {
        let is_partial =
            self.lookup.as_ref().is_some_and(|lookup| usize::from(lookup.count) < context.header.count_members());
        if is_partial && context.poll_timeout(Timer::Lookups, LOOKUP_HOLD_US) {
            context.header.timers.stop(Timer::Lookups);
            context.try_dissolve_batch();
        }
    }

    /// Returns whether a client's request for a member of this batch adds nothing but the client. `is_known` says that it is
    /// the member's request, and `is_expired` that it and the batch are past their deadlines.
    pub fn permits_client(&self, is_known: bool, is_expired: bool) -> bool {
        match &self.stage {
            Stage::Voting(_) => is_expired || is_known,
            // Another executor than the ingress would ask for the acknowledgements of every member.
            Stage::Finished(finished) => finished.outcome.get_signature().is_none() || self.is_announced,
        }
    }

    /// Adds a client that [`Self::permits_client`].
    pub fn join_client(&mut self, client: Client<W>) {
        self.clients.push(client);
        self.get_voting_mut().into_iter().for_each(Voting::join_client);
    }
}

/// Does for each member what [`Finished::from_voting`] does for a single intent, and settles all but the representative,
/// whose outcome is `outcome`.
pub(super) fn finish_members(
    context: &mut Context,
    voting: &Voting,
    outcome: Outcome,
    source: OutcomeSource,
) -> Finished {
    let Some(mut batch) = context.header.batch.take() else {
        return Finished::from_voting(context, voting, outcome, source);
    };
    let (block, voters, status) = (outcome.get_block_time(), outcome.voters, outcome.status);
    let first = Finished::from_voting(context, voting, outcome, source);
    batch.finished.reserve_exact(batch.names.len());
    batch.finished.push(first.clone().into_member());
    let (mut landings, mut copy) =
        (std::mem::take(&mut batch.landings).into_iter().skip(1), voting.copy_for_outcomes());
    for (member, name) in batch.take_members().zip(&batch.names).skip(1) {
        let outcome = landings.next().unwrap_or_else(|| match (status, &member) {
            (OutcomeStatus::Refused { reason }, _) => {
                let value = RefusalValue { reason, block, request: member.to_refused_request() };
                value.into_outcome(name.key, context.header.kind)
            }
            (OutcomeStatus::Submitted { .. }, MemberValues::Open(member)) => {
                let built = member.candidate.get_transaction().expect("only a block finishes a batch without builds");
                match source {
                    OutcomeSource::Peer => member.candidate.to_outcome(built.signature, block, voters),
                    _ => Outcome::from_landing(name.key, built.signature, block),
                }
            }
            (_, MemberValues::Closing(_)) => panic!("a batch without requests has landed: key={}", name.key),
        });
        context.header.key = name.key;
        copy.replace_member(voting, name, member);
        let finished: FinishedMember = Finished::from_voting(context, &copy, outcome, source).into_member();
        let undecided = copy.settle_reservations(context, &finished.outcome, false);
        assert!(undecided.is_none(), "a member of a batch has a rival claim: key={}", name.key);
        copy.release_resources(context);
        batch.finished.push(finished);
    }
    (context.header.key, context.header.batch) = (first.outcome.key, Some(batch));
    first
}
