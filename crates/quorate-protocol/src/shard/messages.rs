//! Passes the peers' messages to their intents.

use smallvec::SmallVec;

use super::compact::{CompactContent, CompactMessage};
use super::{Host, Shard};
use crate::wire::{KeyHead, Message};
use crate::{ExecutorIndex, IntentKey};

impl<H: Host> Shard<H> {
    /// Handles a message of the current incarnation of `sender`.
    pub fn handle_message(&mut self, sender: ExecutorIndex, message: Message) {
        if !self.shared.is_active {
            return;
        }
        let prefix = message.get_prefix();
        let (check, content) = match message {
            Message::CompactVote { check, excluded, .. } => (check, CompactContent::Vote { excluded }),
            Message::CompactOutcome { check, slot_offset, voters, .. } => {
                (check, CompactContent::Outcome { slot_offset, voters })
            }
            message => return self.handle_full_message(sender, message),
        };
        let compact = CompactMessage { sender, check, content, received_us: self.now_us };
        let keys: SmallVec<[IntentKey; 1]> = self.intents.iter_keys(prefix).collect();
        if keys.is_empty() {
            self.early_messages.insert(prefix, compact);
        }
        for key in keys {
            self.update_loaded_intent(key, |intent, _| intent.handle_compact_message(compact));
        }
    }

    fn handle_full_message(&mut self, sender: ExecutorIndex, message: Message) {
        let prefix = message.get_prefix();
        match message {
            Message::Request { request, is_ingress } => self.update_intent(request.key, |intent, context| {
                intent.handle_peer_request(context, sender, request, is_ingress);
            }),
            Message::Record { key, deadline_ms, author, record } => {
                let (author, incarnation) = author.unwrap_or((sender, self.shared.incarnations.0[sender]));
                if self.shared.cluster.peers.contains(author)
                    && self.shared.incarnations.is_current(author, incarnation)
                {
                    self.update_intent(key, |intent, context| {
                        intent.handle_record(context, sender, author, deadline_ms, &record);
                    });
                }
            }
            Message::Outcome { outcome, is_synced, is_ingress } => {
                self.update_intent(outcome.key, |intent, context| {
                    intent.handle_peer_outcome(context, sender, *outcome, is_synced, is_ingress);
                })
            }
            Message::Query { key, needs_records, is_ingress, query_id } => self.update_intent(key, |intent, _| {
                intent.handle_query(sender, needs_records, is_ingress);
                if let Some(voting) = intent.get_voting() {
                    voting.query_ids[sender] = query_id;
                }
            }),
            Message::NoRecord { key, query_id } => self.update_loaded_intent(key, |intent, context| {
                let own_index = context.shared.cluster.get_own_index();
                if intent.get_voting().is_some_and(|voting| voting.query_ids[own_index] == query_id) {
                    intent.unaware.insert(sender);
                }
                true
            }),
            Message::OutcomeAcknowledgement { head } => {
                let key = self.intents.iter_keys(prefix).find(|&key| KeyHead::from(key) == head);
                if let Some(key) = key {
                    self.update_intent(key, |intent, _| intent.acknowledged.insert(sender));
                }
            }
            Message::PrefixQuery { .. } => {
                for key in self.intents.iter_keys(prefix).collect::<Vec<_>>() {
                    self.update_intent(key, |intent, _| intent.handle_query(sender, true, false));
                }
            }
            Message::CompactVote { .. } | Message::CompactOutcome { .. } => unreachable!("message={message:?}"),
        }
    }
}
