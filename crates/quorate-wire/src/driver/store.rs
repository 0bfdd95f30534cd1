//! The outcome store of an executor.

use std::ops::Range;

use quorate_types::{BlockTime, HashRecords, IntentKey, Outcome, OutcomeFilter, Slot};

use crate::Landing;

#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "a look-up must not allocate")]
pub enum Lookup {
    Absent,
    Found(Outcome),
    /// The driver reads the disk and then calls `Shard::handle_lookup`.
    Deferred,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct StoreStatus {
    /// The next sequence number.
    pub outcome_count: u64,
    pub synced_count: u64,
    /// The highest slot of an outcome, synced or not.
    pub last_slot: Slot,
}

/// A read has met a record that fails its checksum. `Node::run_repairs` replaces it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a stored outcome is damaged, and awaits its repair")]
pub struct Damaged;

/// The outcomes by key, and by sequence number in the order of their insertion.
pub trait Store {
    /// After [`Lookup::Deferred`], the driver reads the key and calls `Node::complete_lookup`.
    fn find_outcome(&self, key: IntentKey) -> Lookup;

    /// Returns false if the store certainly has no outcome of `key`. It starts no read.
    fn may_have_outcome(&self, key: IntentKey) -> bool;

    /// Announces look-ups of `keys`, so that their cache misses overlap.
    fn prefetch_outcomes(&self, _keys: impl Iterator<Item = IntentKey>) {}

    fn insert_outcomes<'a>(&self, outcomes: impl Iterator<Item = &'a Outcome>);

    /// Removes elements of `landings` whose outcomes the store has in memory, with the same signatures. It may leave any.
    fn remove_stored_landings(&self, _landings: &mut Vec<Landing>) {}

    fn get_store_status(&self) -> StoreStatus;

    /// Permits the store to drop the slot-bound outcomes that are pinned below `slot`.
    fn set_retention_watermark(&self, slot: Slot);

    /// Fails if `key` has no intact record, and a damaged one has its hash.
    fn read_outcome(&self, key: IntentKey) -> impl Future<Output = Result<Option<Outcome>, Damaged>>;

    /// Returns those of `keys` that have no intact record, in their order.
    fn list_unknown_keys(&self, keys: Vec<IntentKey>) -> impl Future<Output = Vec<IntentKey>>;

    /// Adds the outcomes whose keys have no intact record, and returns their number.
    fn import_outcomes(&self, outcomes: &[Outcome]) -> impl Future<Output = usize>;

    /// Returns up to `limit` of the outcomes with `sequences` that match `filter`, and the sequence number at which the search
    /// continues. It fails only if one of the first `limit` records is damaged.
    fn search_outcomes(
        &self,
        sequences: Range<u64>,
        limit: usize,
        filter: &OutcomeFilter,
    ) -> impl Future<Output = Result<(Vec<Outcome>, u64), Damaged>>;

    /// Returns about how many outcomes from `sequence` on match `filter`, without I/O.
    fn count_candidates(&self, sequence: u64, filter: &OutcomeFilter) -> u64;

    /// Returns lower bounds for the slots and the times of the outcomes from `sequence` on, without I/O.
    fn find_earliest_block(&self, sequence: u64) -> BlockTime;

    /// Durably [merges](Outcome::merge) each of `replicas` into the stored outcome of its key. Returns false if it cannot yet.
    fn complete_outcomes(&self, replicas: &[Outcome]) -> impl Future<Output = bool>;

    /// Makes every outcome durable, and returns the synced count.
    fn sync_store(&self) -> impl Future<Output = u64>;
}

/// The records of the store that fail their checksum.
pub trait StoreRepair {
    /// Returns the hash by which every executor's store knows a damaged record of `key`. It has at most 40 bits, so other keys
    /// can have it too.
    fn hash_key(key: IntentKey) -> u64;

    /// Returns whether a record that is known to be damaged has the hash of `key`.
    fn is_quarantined(&self, key: IntentKey) -> bool;

    /// Returns the hashes of the oldest `limit` records that are known to be damaged.
    fn list_damaged_hashes(&self, limit: usize) -> Vec<u64>;

    /// Returns the hash of the record at `sequence` if it is known to be damaged.
    fn find_damaged_hash(&self, sequence: u64) -> Option<u64>;

    fn read_by_hash(&self, hash: u64) -> impl Future<Output = HashRecords>;

    /// Durably restores `outcomes`, each of which the store is known to have had. One without an intact record replaces the
    /// damaged record of its hash if there is exactly one, and is appended otherwise.
    fn repair_outcomes(&self, outcomes: &[Outcome]) -> impl Future<Output = ()>;

    /// Durably drops those of the records at `sequences` that are damaged.
    fn drop_damaged_records(&self, sequences: &[u64]) -> impl Future<Output = ()>;
}
