//! Gives every landing in the ledger's final blocks an outcome.

use std::sync::atomic::Ordering;

use quorate_recovery::{LandingDigest, merge_outcomes, read_repaired_outcome};
use quorate_rules::FeePayerAddress;
use quorate_types::{BlockTime, Execution, FeePayerId, IntentKey, Signature};
use quorate_voting::{Event, PREFETCH_BATCH_COUNT};
use quorate_wire::{Damaged, Landing};

use crate::{Driver, Node, RouterInput, ShardBatches, ShardInput};

/// A new block waits for the longest round trip and this long. By then its submitters' outcomes, which also name the
/// voters and the action, are in the store, and the shards have nothing to do. Without receipts no outcome precedes it,
/// but Alpenglow can finalize it before its requests and votes have crossed the longest link.
const BLOCK_DELAY_MARGIN_US: u64 = 20_000;

/// A shard gets this many landings at a time, so that live input passes between them.
const LANDING_CHUNK_COUNT: usize = 256;

/// A transaction with an intent address. Anybody can send one, so it is a landing only if its fee payer is watched.
/// The groups share the fee payers, so it is one of the group that owns its key.
#[derive(Clone, Copy, Debug)]
pub struct BlockEntry {
    pub key: IntentKey,
    pub signature: Signature,
    pub fee_payer: FeePayerAddress,
    pub execution: Execution,
}

impl BlockEntry {
    fn to_landing(self) -> Landing {
        let Self { key, signature, fee_payer, execution } = self;
        Landing { key, signature, fee_payer: FeePayerId::from_address(&fee_payer), execution }
    }
}

impl<D: Driver> Node<D> {
    /// Applies the final `block`, whose transactions with an intent address are `entries`. The driver
    /// passes the blocks after [`Task::ScanBlocks`](super::Task::ScanBlocks) in order, and omits none that has a landing.
    pub async fn scan_block(&self, block: BlockTime, entries: impl Iterator<Item = BlockEntry>) {
        let (has_unknown, digest) = self.store_landings(block, entries).await;
        self.recovery.blocks.lock().add_block(block, digest);
        self.broadcast_input(|| ShardInput::Block(block));
        if has_unknown {
            // A replay of many blocks runs no faster than the disk.
            self.driver.sync_log().await;
        }
    }

    /// Stores those landings among `entries` whose hashes this executor has inherited, and no others.
    pub async fn resolve_inherited_landings(&self, block: BlockTime, entries: impl Iterator<Item = BlockEntry>) {
        let fee_payers = self.get_fee_payers();
        let is_inherited =
            |entry: &BlockEntry| fee_payers.watched.contains(&entry.fee_payer) && self.has_inherited_damage(entry.key);
        self.store_quarantined_landings(block, entries.filter(is_inherited).map(BlockEntry::to_landing).collect())
            .await;
    }

    /// A shard would wait for a repair, which needs a peer that has stored the landing.
    async fn store_quarantined_landings(&self, block: BlockTime, landings: Vec<Landing>) {
        if !landings.is_empty() {
            let outcomes = landings.iter().map(|landing| landing.to_outcome(block)).collect();
            // An error only leaves a record provisional, and the audit then completes it.
            _ = merge_outcomes(self, self.cluster.get_own_index(), outcomes).await;
        }
    }

    /// Returns whether any landing had no outcome yet, and the digest of all.
    async fn store_landings(
        &self,
        block: BlockTime,
        entries: impl Iterator<Item = BlockEntry>,
    ) -> (bool, LandingDigest) {
        let has_receipts = !self.driver.get_ledger_delay().lacks_receipts;
        let delay_us = self.cluster.max_round_trip_us / if has_receipts { 1 } else { 2 } + BLOCK_DELAY_MARGIN_US;
        if let Some(remaining_us) = delay_us.checked_sub(self.driver.get_slot_age_us(block.slot)) {
            self.driver.sleep(remaining_us).await;
        }
        let (mut unknown, mut digest) = (self.create_shard_batches(), LandingDigest::default());
        let fee_payers = self.get_fee_payers();
        let entries = entries.filter(|entry| self.cluster.ownership.owns_key(entry.key));
        let mut entries = entries.filter(|entry| fee_payers.watched.contains(&entry.fee_payer)).peekable();
        let (mut batch, mut quarantined, mut repair_deadline_us) = (Vec::new(), Vec::new(), None);
        while entries.peek().is_some() {
            batch.clear();
            batch.extend(entries.by_ref().take(LANDING_CHUNK_COUNT).map(BlockEntry::to_landing));
            batch.iter().for_each(|landing| digest.add_key(landing.key));
            self.driver.remove_stored_landings(&mut batch);
            for (index, landing) in batch.iter().enumerate() {
                if index % PREFETCH_BATCH_COUNT == 0 {
                    self.driver
                        .prefetch_outcomes(batch[index..].iter().take(PREFETCH_BATCH_COUNT).map(|next| next.key));
                }
                match read_repaired_outcome(&self.driver, landing.key, &mut repair_deadline_us).await {
                    Err(Damaged) => quarantined.push(*landing),
                    Ok(None) if self.has_inherited_damage(landing.key) => quarantined.push(*landing),
                    Ok(None) => unknown.push(landing.key.to_prefix(), *landing),
                    Ok(Some(outcome)) if outcome.get_signature() == Some(&landing.signature) => {}
                    Ok(Some(_)) => {
                        self.driver.send_to_router(&mut vec![RouterInput::Event(landing.key, Event::Contradiction)])
                    }
                }
            }
        }
        self.store_quarantined_landings(block, quarantined).await;
        let has_unknown = unknown.iter_mut().any(|(_, landings)| !landings.is_empty());
        if has_unknown && !self.try_import_landings(block, &mut unknown).await {
            self.pass_landings(block, &mut unknown).await;
        }
        (has_unknown, digest)
    }

    /// Stores `landings` as a recovery's copy does, without the shards and the log. Returns false unless the recovery has
    /// waited for long. No vote of this executor can land then.
    async fn try_import_landings(&self, block: BlockTime, landings: &mut ShardBatches<Landing>) -> bool {
        if block.slot <= self.start.last_logged_slot.load(Ordering::Relaxed) {
            return false;
        }
        let Some(_import_guard) = self.recovery.lock_imports().await else { return false };
        let landings = landings.iter_mut().flat_map(|(_, landings)| &*landings);
        self.driver.import_outcomes(&Vec::from_iter(landings.map(|landing| landing.to_outcome(block)))).await;
        true
    }

    async fn pass_landings(&self, block: BlockTime, landings: &mut ShardBatches<Landing>) {
        let max_count = landings.iter_mut().map(|(_, landings)| landings.len()).max().unwrap_or(0);
        for chunk_index in 0..max_count.div_ceil(LANDING_CHUNK_COUNT) {
            for (shard_index, landings) in landings.iter_mut() {
                let landings = landings.chunks(LANDING_CHUNK_COUNT).nth(chunk_index).unwrap_or_default().to_vec();
                self.driver.send_to_shard(shard_index, &mut vec![ShardInput::Landings { block, landings }]);
            }
            self.query_shards(ShardInput::Flush).await;
        }
    }
}
