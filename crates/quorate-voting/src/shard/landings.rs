//! Passes the ledger's receipts and the landings of its blocks to their intents.

use quorate_types::{BlockTime, IntentKey};
use quorate_wire::Landing;
use smallvec::SmallVec;

use super::{Shard, SharedQueries};
use crate::batch::Batch;
use crate::intent_index::IntentIndex;
use crate::{OutcomeSource, PREFETCH_BATCH_COUNT};

/// How long the receipts of some members of a batch wait for those of the others, which were sent with them.
const RECEIPT_HOLD_US: u64 = 2_000;

#[derive(Clone, Copy)]
pub(super) struct Receipt {
    key: IntentKey,
    block: BlockTime,
    /// The end of its hold.
    due_us: u64,
}

impl<W, Q: SharedQueries> Shard<W, Q> {
    /// Reports that the ledger has accepted, now or earlier, the bytes that this executor submitted for `key`.
    pub fn handle_receipt(&mut self, key: IntentKey, block: BlockTime) {
        self.shared.ledger_link.record_receipt(self.now_us, key);
        self.receipts.push(Receipt { key, block, due_us: self.now_us + RECEIPT_HOLD_US });
    }

    pub(super) fn find_receipt_time_us(&self) -> Option<u64> {
        self.receipts.iter().map(|receipt| receipt.due_us).min()
    }

    /// Applies the receipts, except for those that wait for the rest of their batch.
    pub(super) fn apply_receipts(&mut self) {
        if self.receipts.is_empty() {
            return;
        }
        let (mut receipts, mut held) = (std::mem::take(&mut self.receipts), Vec::new());
        receipts.sort_by_key(|receipt| receipt.block);
        for receipts in receipts.chunk_by(|left, right| left.block == right.block) {
            let prefixes = receipts.iter().map(|receipt| receipt.key.to_prefix()).enumerate();
            let grouping = self.group_items(prefixes, |item, batch, at| batch.names[at].key == receipts[item].key);
            for group in &grouping.groups {
                let members = || group.iter_item_indexes().map(|item_index| receipts[item_index]);
                if self.find_batch(group.index).is_some_and(Batch::is_finished) {
                } else if self.is_group_complete(group) || members().any(|receipt| receipt.due_us <= self.now_us) {
                    let index = self.isolate_group(group);
                    self.apply_receipt(index, receipts[0].block);
                } else {
                    held.extend(members());
                }
            }
            self.prefetch_intents(grouping.single_indexes.iter().map(|&at| receipts[at].key.to_prefix()));
            for &item_index in &grouping.single_indexes {
                if let Some(index) = self.isolate_intent(receipts[item_index].key) {
                    self.apply_receipt(index, receipts[0].block);
                }
            }
        }
        receipts.clear();
        receipts.append(&mut held);
        self.receipts = receipts;
    }

    fn apply_receipt(&mut self, index: IntentIndex, block: BlockTime) {
        self.update_intent(index, |intent, context| {
            if let Some(outcome) = intent.get_voting_mut().and_then(|voting| voting.handle_receipt(block)) {
                intent.update_outcome(context, outcome, OutcomeSource::Receipt);
            }
        });
    }

    /// Handles some of this shard's landings in `block`, ahead of [`Shard::handle_block`].
    pub fn handle_landings(&mut self, block: BlockTime, landings: &[Landing]) {
        let prefixes = landings.iter().map(|landing| landing.key.to_prefix()).enumerate();
        prefixes.clone().for_each(|(_, prefix)| self.intents.prefetch_bucket(prefix));
        let mut grouping = self.group_items(prefixes, |item_index, batch, position| {
            let (landing, member) = (&landings[item_index], batch.open.get(position));
            let built = member.and_then(|member| member.candidate.get_transaction());
            member.is_some_and(|member| member.candidate.request.key == landing.key)
                && built.is_none_or(|built| built.signature == landing.signature)
        });
        for group in &grouping.groups {
            // A look-up keeps only one outcome.
            if self.find_batch(group.index).is_some_and(Batch::awaits_lookup) {
                grouping.single_indexes.extend(group.iter_item_indexes());
                continue;
            }
            let index = self.isolate_group(group);
            self.update_intent(index, |intent, context| {
                let to_outcome = |item_index: usize| landings[item_index].to_outcome(block);
                if let Some(batch) = &mut context.header.batch {
                    batch.landings = group.iter_item_indexes().map(to_outcome).collect();
                }
                intent.update_outcome(context, to_outcome(group.get_first_item_index()), OutcomeSource::Block);
            });
        }
        for item_indexes in grouping.single_indexes.chunks(PREFETCH_BATCH_COUNT) {
            let singles = item_indexes.iter().map(|&item_index| &landings[item_index]);
            let indexes = singles.clone().filter_map(|each| self.intents.iter_by_prefix(each.key.to_prefix()).next());
            let indexes: SmallVec<[_; PREFETCH_BATCH_COUNT]> = indexes.collect();
            for (position, landing) in singles.enumerate() {
                self.prefetch_ahead(&indexes, position);
                self.load_and_update(landing.key, |intent, context| {
                    intent.update_outcome(context, landing.to_outcome(block), OutcomeSource::Block);
                });
            }
        }
    }
}
