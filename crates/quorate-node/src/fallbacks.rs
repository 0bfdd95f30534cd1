//! The only use of a ledger node that a quorum may share: it is the third witness that missing blocks hold nothing new.
//!
//! No hash covers a block's list of transactions, so nothing in a fallback's block is stored or applied. If it lists a landing
//! or a record that no own node has shown, either it or the two other witnesses are wrong, and the block is not skipped.

use std::io;
use std::task::Poll;

use quorate_recovery::{CatchUpStream, MembershipLink, skip_blocks};
use quorate_rules::Epoch;
use quorate_types::{BlockTime, ExecutorIndex, ExecutorSet, RecordEntry, Slot};

use crate::{BlockEntry, Driver, Node};

/// After this long with one fallback, the scanner tries its own nodes again.
const MAX_CHECK_DURATION_US: u64 = 10_000_000;

/// What a fallback lists for a final block.
#[derive(Clone, Debug)]
pub struct FallbackBlock {
    pub slot: Slot,
    pub entries: Vec<BlockEntry>,
    pub records: Vec<RecordEntry>,
}

/// A fallback's blocks in order, up to the first that it does not supply. Blocks that name no key of the cluster may be absent.
/// Each read has a timeout, after which it yields [`Poll::Pending`] and omits no block.
pub type FallbackBlocks = Box<dyn Iterator<Item = Poll<FallbackBlock>>>;

/// How far one fallback's blocks agree with what this executor has. It lasts from one attempt at a gap to the next.
#[derive(Default)]
pub struct FallbackCheck {
    /// The blocks after the scanner's hold nothing new through this slot.
    checked_slot: Slot,
    /// The blocks after `checked_slot`, if the last attempt has run out of time.
    blocks: Option<FallbackBlocks>,
    /// The block with a landing or a record that no own node has shown, if one has ended an attempt.
    pub unconfirmed_slot: Option<Slot>,
}

impl<D: Driver> Node<D> {
    /// See [`skip_blocks`]. `checks` starts empty. `read_blocks` gets a fallback's index and the first slot.
    pub async fn skip_missing_blocks<S: CatchUpStream>(
        &self,
        next_slot: Slot,
        (independent_peers, checks): (&[ExecutorSet], &mut Vec<FallbackCheck>),
        read_blocks: impl Fn(usize, Slot) -> FallbackBlocks,
        connect: impl AsyncFn(ExecutorIndex) -> io::Result<S>,
    ) -> Option<Slot> {
        checks.resize_with(independent_peers.len(), FallbackCheck::default);
        for check in checks.iter_mut().filter(|check| check.checked_slot + 1 < next_slot) {
            *check = FallbackCheck { checked_slot: next_slot - 1, ..FallbackCheck::default() };
        }
        let check_fallback = async |index: usize, last_slot| {
            self.check_fallback(&mut checks[index], last_slot, |first_slot| read_blocks(index, first_slot)).await
        };
        skip_blocks(self, next_slot, independent_peers, check_fallback, connect).await
    }

    /// Returns whether `check` has reached `last_slot`.
    async fn check_fallback(
        &self,
        check: &mut FallbackCheck,
        last_slot: Slot,
        read_blocks: impl FnOnce(Slot) -> FallbackBlocks,
    ) -> bool {
        let deadline_us = self.driver.get_monotonic_us() + MAX_CHECK_DURATION_US;
        let mut blocks = check.blocks.take().unwrap_or_else(|| read_blocks(check.checked_slot + 1));
        while check.checked_slot < last_slot {
            if self.driver.get_monotonic_us() > deadline_us {
                check.blocks = Some(blocks);
                return false;
            }
            let Some(result) = blocks.next() else { return false };
            let Poll::Ready(block) = result else {
                check.blocks = Some(blocks);
                return false;
            };
            if block.slot > last_slot {
                check.checked_slot = last_slot;
            } else if self.has_landings(&block).await && self.has_records(&block).await {
                check.checked_slot = block.slot;
            } else {
                check.unconfirmed_slot = Some(block.slot);
                return false;
            }
        }
        true
    }

    /// Returns whether the store has a landing for each key that `block` lists. It keeps one for a key, whatever its signature.
    async fn has_landings(&self, block: &FallbackBlock) -> bool {
        let fee_payers = self.get_fee_payers();
        let entries = block.entries.iter().filter(|entry| self.cluster.ownership.owns_key(entry.key));
        for entry in entries.filter(|entry| fee_payers.watched.contains(&entry.fee_payer)) {
            let stored = self.driver.read_outcome(entry.key).await;
            if !stored.is_ok_and(|outcome| outcome.is_some_and(|outcome| outcome.get_signature().is_some())) {
                return false;
            }
        }
        true
    }

    /// Returns whether the records that `block` lists would change neither the known epochs nor the known incarnations.
    async fn has_records(&self, block: &FallbackBlock) -> bool {
        for record in block.records.iter().filter_map(|entry| self.settings.record_identity.decode_entry(entry)) {
            let known = self.create_request().await;
            let mut merged = known;
            merged.incarnations.merge(&record.incarnations);
            merged.epochs.add_candidate(Epoch { record, block: BlockTime { slot: block.slot, time_ms: 0 } });
            if merged != known {
                return false;
            }
        }
        true
    }
}
