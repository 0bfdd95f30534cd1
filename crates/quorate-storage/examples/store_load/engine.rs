//! The stores under comparison, behind the operations that an executor needs.

use std::path::Path;

use anyhow::Result;
use quorate_storage::{DataDirectory, OutcomeStore, Probe, StoreOptions};
use quorate_types::{IntentKey, Outcome};

pub trait Engine: Sync {
    fn get_count(&self) -> Result<u64>;
    /// The look-up of a voting thread. Returns `false` if the key is certainly absent.
    fn may_contain(&self, key: IntentKey) -> Result<bool>;
    fn read(&self, key: IntentKey) -> Result<Option<Outcome>>;
    fn insert(&self, outcome: &Outcome) -> Result<()>;
    fn sync(&self) -> Result<()>;
}

pub fn open_store(path: &Path, filter_budget_bytes: u64) -> Result<OutcomeStore> {
    let options = StoreOptions { filter_budget_bytes, ..StoreOptions::default() };
    Ok(OutcomeStore::open_with_options(&DataDirectory::open(path, [0; 16], 0)?, options)?)
}

impl Engine for OutcomeStore {
    fn get_count(&self) -> Result<u64> {
        Ok(self.get_count())
    }

    fn may_contain(&self, key: IntentKey) -> Result<bool> {
        Ok(self.probe(key) != Probe::Absent)
    }

    fn read(&self, key: IntentKey) -> Result<Option<Outcome>> {
        Ok(self.read(key)?)
    }

    fn insert(&self, outcome: &Outcome) -> Result<()> {
        Ok(self.insert(outcome).map(drop)?)
    }

    fn sync(&self) -> Result<()> {
        Ok(self.sync().map(drop)?)
    }
}

#[cfg(feature = "compare-fjall")]
pub mod lsm {
    use fjall::config::{BloomConstructionPolicy, CompressionPolicy, FilterPolicy, FilterPolicyEntry, PinningPolicy};
    use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};

    use super::*;

    /// Maps a key to the rest of its outcome. It has no sequence order, which would cost it a second keyspace.
    pub struct FjallStore(Database, Keyspace);

    impl FjallStore {
        /// Tuned for this job: filters and block indexes stay in memory, random bytes are not compressed, and an
        /// insert makes no system call.
        pub fn open(path: &Path) -> Result<Self> {
            let database = Database::builder(path).cache_size(256 << 20).manual_journal_persist(true).open()?;
            let keyspace = database.keyspace("outcomes", || {
                KeyspaceCreateOptions::default()
                    .manual_journal_persist(true)
                    .data_block_compression_policy(CompressionPolicy::disabled())
                    .filter_policy(FilterPolicy::all(FilterPolicyEntry::Bloom(BloomConstructionPolicy::BitsPerKey(
                        13.0,
                    ))))
                    .filter_block_partitioning_policy(PinningPolicy::all(false))
                    .index_block_partitioning_policy(PinningPolicy::all(false))
                    .filter_block_pinning_policy(PinningPolicy::all(true))
                    .index_block_pinning_policy(PinningPolicy::all(true))
            })?;
            Ok(Self(database, keyspace))
        }
    }

    impl Engine for FjallStore {
        fn get_count(&self) -> Result<u64> {
            Ok(self.1.approximate_len() as u64)
        }

        fn may_contain(&self, key: IntentKey) -> Result<bool> {
            Ok(self.1.contains_key(key.0)?)
        }

        fn read(&self, key: IntentKey) -> Result<Option<Outcome>> {
            let Some(value) = self.1.get(key.0)? else { return Ok(None) };
            Ok(Outcome::from_bytes([&key.0, &value[..]].concat().as_slice().try_into()?))
        }

        fn insert(&self, outcome: &Outcome) -> Result<()> {
            Ok(self.1.insert(outcome.key.0, &outcome.to_bytes()[outcome.key.0.len()..])?)
        }

        fn sync(&self) -> Result<()> {
            Ok(self.0.persist(PersistMode::SyncData)?)
        }
    }
}
