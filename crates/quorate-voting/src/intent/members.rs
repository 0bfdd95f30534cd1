//! The steps in which the members of a batch need states of their own: a split, and their outcomes.

use quorate_rules::MemberSet;
use quorate_types::Outcome;

use super::{Intent, Stage};
use crate::OutcomeSource;
use crate::batch::{Batch, FinishedMember};
use crate::context::Context;
use crate::finished::Finished;
use crate::voting::Voting;

impl<W> Intent<W> {
    /// Returns the state of the first of the members `moved`, which were at the positions `leaving`, with all their clients.
    pub fn split_off(&mut self, moved: &Batch, leaving: MemberSet) -> Self {
        assert!(self.lookup.is_none() && self.undecided.is_none(), "a batch has state that only one intent can have");
        let stage = match &self.stage {
            Stage::Voting(voting) => {
                let mut copy = Box::new(Voting::clone(voting));
                copy.replace_member(voting, &moved.names[0], moved.open[0].clone());
                Stage::Voting(copy)
            }
            Stage::Finished(finished) => Stage::Finished(finished.copy_for_member(&moved.finished[0])),
        };
        let mut clients = std::mem::take(&mut self.clients).into_vec();
        let moved_clients = leaving.extract_elements(&mut clients).into();
        self.clients = clients.into();
        Self { stage, clients: moved_clients, retired_voting: None, lookup: None, undecided: None, ..*self }
    }
}

/// Does for each member what [`Finished::from_voting`] does for a single intent, and settles all but the representative,
/// whose landing is `outcome`.
pub(super) fn finish_members(
    context: &mut Context,
    voting: &Voting,
    outcome: Outcome,
    source: OutcomeSource,
) -> Finished {
    let Some(mut batch) = context.header.batch.take() else {
        return Finished::from_voting(context, voting, outcome, source);
    };
    let (block, voters) = (outcome.get_block_time(), outcome.voters);
    let first = Finished::from_voting(context, voting, outcome, source);
    batch.finished.reserve_exact(batch.names.len());
    batch.finished.push(first.clone().into_member());
    let (mut landings, mut copy) =
        (std::mem::take(&mut batch.landings).into_iter().skip(1), voting.copy_for_outcomes());
    for (name, member) in batch.names.iter().zip(std::mem::take(&mut batch.open)).skip(1) {
        let outcome = landings.next().unwrap_or_else(|| {
            let built = member.candidate.get_transaction().expect("only a block finishes a batch without builds");
            match source {
                OutcomeSource::Peer => member.candidate.to_outcome(built.signature, block, voters),
                _ => Outcome::from_landing(name.key, built.signature, block),
            }
        });
        context.header.key = name.key;
        copy.replace_member(voting, name, member);
        let finished: FinishedMember = Finished::from_voting(context, &copy, outcome, source).into_member();
        let undecided = copy.settle_reservations(context, &finished.outcome);
        assert!(undecided.is_none(), "a member of a batch has a rival claim: key={}", name.key);
        copy.release_resources(context);
        batch.finished.push(finished);
    }
    (context.header.key, context.header.batch) = (first.outcome.key, Some(batch));
    first
}
