//! Passes a peer's message about several intents to their batches, and its expansion to any other intent.

use quorate_rules::IntentKind;
use quorate_types::ExecutorIndex;
use quorate_wire::{BatchMessage, KeyHead, RefusalStep, RequestTag};

use super::batches::{Group, Origin};
use super::messages::has_other_build;
use super::{Shard, SharedQueries};
use crate::batch::Batch;

impl<W, Q: SharedQueries> Shard<W, Q> {
    pub(super) fn handle_batch_message(&mut self, sender: ExecutorIndex, message: BatchMessage) {
        let prefixes = (0..message.count_members()).map(|position| (position, message.get_prefix(position)));
        if matches!(message, BatchMessage::Requests { .. } | BatchMessage::RefusalSteps { .. }) {
            prefixes.clone().for_each(|(_, prefix)| self.intents.prefetch_bucket(prefix));
        }
        let mut grouping =
            self.group_items(prefixes, |item, batch, position| permits_item(&message, item, batch, position));
        grouping.groups.iter().for_each(|group| self.apply_to_group(sender, &message, group));
        if let BatchMessage::Requests { is_ingress, tie_breaker, mut members } = message {
            let mut item_indexes = 0..;
            if !grouping.groups.is_empty() {
                members.retain(|_| item_indexes.next().is_some_and(|item| grouping.single_indexes.contains(&item)));
            }
            let requests = members.into_iter().map(|request| (request, None));
            return self.start_intents(Origin { sender, is_ingress, tie_breaker: Some(tie_breaker) }, requests, |_| ());
        }
        if let BatchMessage::RefusalSteps { kind, deadline_ms, step, members } = &message
            && step.is_question()
            && *kind != IntentKind::DryRun
            && self.has_expired(*deadline_ms)
            && let Some((index, item_index)) = self.start_closing_batch(members, &mut grouping.single_indexes)
        {
            self.deliver_message(sender, message.expand_message(item_index), Some(index));
        }
        // A batch's first member leaves by moving all others, so the last ones go first.
        for &item_index in grouping.single_indexes.iter().rev() {
            self.handle_message(sender, message.expand_message(item_index));
        }
    }

    fn apply_to_group(&mut self, sender: ExecutorIndex, message: &BatchMessage, group: &Group) {
        if self.find_batch(group.index).is_some_and(|batch| is_redundant(message, batch)) {
            return;
        }
        let index = self.isolate_group(group);
        if let Some(batch) = self.intents.get_mut(index).and_then(|entry| entry.header.batch.as_deref_mut()) {
            for (position, item_index) in group.iter_item_indexes().enumerate() {
                batch.names[position].binding.merge(&message.get_binding(item_index));
                if let (BatchMessage::Records { members, .. }, Some(member)) = (message, batch.open.get_mut(position))
                    && member.find_version().is_none()
                {
                    member.recorded_version = Some(Box::new(members[item_index].1));
                }
                if let (BatchMessage::Claims { members, .. }, Some(member)) = (message, batch.open.get_mut(position))
                    && member.claim.is_none()
                {
                    let claim = member.claim.insert(members[item_index].2.clone());
                    // The representative does so for its own.
                    (position > 0).then(|| self.shared.settlements.avoid_claim(claim));
                }
            }
        }
        self.deliver_message(sender, message.expand_message(group.get_first_item_index()), Some(index));
    }
}

/// Returns whether `message` changes nothing for those members of `batch` that it is permitted for.
fn is_redundant(message: &BatchMessage, batch: &Batch) -> bool {
    match message {
        // The peer's close has told all that a refusal needs of an expired request.
        BatchMessage::Requests { .. } => !batch.closing.is_empty(),
        BatchMessage::OutcomeAcknowledgements { .. } | BatchMessage::Queries { .. } => false,
        BatchMessage::RefusalSteps { step, .. } => {
            batch.is_finished()
                && !step.is_question()
                && !matches!(**step, RefusalStep::Outcome { is_ingress: true, .. })
        }
        _ => batch.is_finished(),
    }
}

/// Returns whether the item of `message` at `item_index` tells the member at `position` nothing but the representative's
/// item tells the representative.
fn permits_item(message: &BatchMessage, item_index: usize, batch: &Batch, position: usize) -> bool {
    let (name, candidate) = (&batch.names[position], batch.open.get(position).map(|member| &member.candidate));
    let has_kind = |kind| candidate.is_none_or(|candidate| IntentKind::from_request(&candidate.request) == kind);
    let is_for_member = match message {
        BatchMessage::RefusalSteps { kind, step, members, .. } => {
            let (key, request) = &members[item_index];
            let is_landing = batch.finished.first().is_some_and(|first| first.outcome.get_signature().is_some());
            *key == name.key
                && has_kind(*kind)
                // A look-up keeps only one outcome.
                && !(matches!(**step, RefusalStep::Outcome { .. }) && batch.awaits_lookup())
                && if is_landing {
                    !matches!(**step, RefusalStep::Outcome { .. })
                } else {
                    batch.has_refused_request(position, request)
                }
        }
        BatchMessage::Queries { members, .. } => members[item_index] == name.key,
        BatchMessage::Requests { is_ingress, members, .. } if !batch.closing.is_empty() => {
            !is_ingress && members[item_index].key == name.key
        }
        _ if !batch.closing.is_empty() => false,
        BatchMessage::Requests { members, .. } => {
            members[item_index].key == name.key && candidate.is_none_or(|own| own.request == members[item_index])
        }
        BatchMessage::CompactOutcomes { members, .. } => {
            candidate.is_none_or(|own| RequestTag::from(own.request_hash) == members[item_index].2)
        }
        BatchMessage::OutcomeAcknowledgements { members } => members[item_index] == KeyHead::from(name.key),
        BatchMessage::Claims { kind, members, .. } => members[item_index].0 == name.key && has_kind(*kind),
        BatchMessage::NoClaims { kind, members, .. } => members[item_index] == name.key && has_kind(*kind),
        BatchMessage::Records { kind, members, .. } => {
            let (key, version) = &members[item_index];
            // A finished intent reports a mismatch with its own build.
            let own_version = batch.finished.get(position).and_then(|member| member.own_version);
            *key == name.key
                && has_kind(*kind)
                && candidate.is_none_or(|own| own.request_hash == version.request_hash)
                && version.expiry_slot == members[0].1.expiry_slot
                && own_version.is_none_or(|own| own.find_mismatch(version).is_none())
        }
        BatchMessage::Reservations { members, .. } => members[item_index].0 == name.key,
        // The vote may be for another intent with this prefix, which has not arrived.
        BatchMessage::CompactVotes { members, .. } => !has_other_build(batch, position, members[item_index].1),
        BatchMessage::SendNotices { .. } => true,
    };
    is_for_member && (batch.is_finished() || name.binding.permits(&message.get_binding(item_index)))
}
