//! An intent's reservations in both of its stages.

use quorate_rules::ClaimNumber;
use quorate_spending::{AccountsLock, Reservations};
use quorate_types::ExecutorIndex;
use quorate_wire::{Reservation, VoteCheck};

use super::{Intent, Stage};
use crate::context::Context;

impl<W> Intent<W> {
    pub(super) fn find_reservations(&mut self) -> Option<&mut Reservations> {
        match &mut self.stage {
            Stage::Voting(voting) => Some(voting.get_reservations_mut()),
            Stage::Finished(_) => self.undecided.as_mut().map(|undecided| &mut undecided.reservations),
        }
    }

    pub fn advance_claims(&mut self, context: &mut Context, lock: &mut AccountsLock) {
        if self.is_unfinished()
            && let Stage::Voting(voting) = &mut self.stage
        {
            voting.advance_claims(context, lock);
        }
    }

    /// Counts a synced reservation of the current incarnation of `author`.
    pub fn count_reservation(
        &mut self,
        context: &mut Context,
        author: ExecutorIndex,
        check: VoteCheck,
        number: ClaimNumber,
    ) {
        if let Some(reservations) = self.find_reservations() {
            reservations.count_peer(&context.shared.cluster.quorums, author, check, number);
            reservations.release_superseded(&mut context.shared.settlements);
        }
    }

    /// Counts a [`quorate_wire::Message::SpentClaim`] of the current incarnation of `author`.
    pub fn count_spent_claim(&mut self, context: &mut Context, author: ExecutorIndex, claim: (VoteCheck, ClaimNumber)) {
        if let Some(reservations) = self.find_reservations() {
            reservations.count_spent_claim(
                &mut context.shared.settlements,
                &context.shared.cluster.quorums,
                author,
                claim,
            );
        }
    }

    /// Blocks the units of reservations from the log or from a source, until the outcome settles them.
    pub fn restore_reservations(&mut self, context: &mut Context, list: &[Reservation]) {
        let restore = |reservations: &mut Reservations| {
            for reservation in list {
                reservations.restore_reservation(&mut context.queries.get_spending().lock_accounts(), reservation);
            }
        };
        match &mut self.stage {
            Stage::Voting(voting) => restore(voting.get_reservations_mut()),
            Stage::Finished(finished) => {
                let mut reservations = Reservations::default();
                restore(&mut reservations);
                reservations.apply_outcome(&mut context.shared.settlements, &finished.outcome, false);
            }
        }
    }

    /// Spends the reservations that are left when the intent leaves memory: those of its landing, or all synced and
    /// restored ones if the retention hides whether it has landed.
    pub(super) fn spend_reservations(&mut self, context: &mut Context) {
        if let Some(reservations) = self.find_reservations() {
            reservations.release_unsynced(&mut context.shared.settlements);
            reservations.spend_all(&mut context.shared.settlements);
        }
    }
}
