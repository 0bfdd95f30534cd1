//! Fills the outcome stores of a test cluster with a long history.

use std::fs;
use std::sync::atomic::{AtomicU64, Ordering};

use quorate_types::{ActionHash, BlockTime, ExecutorSet, IntentKey, Outcome, RequestMetadata, Signature};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::StoreOptions;
use super::appender::Checkpoint;
use super::manifest::{self, Manifest, read_stamp};
use super::output::Pace;
use super::page::MAX_OFFSET_BITS;
use super::recovery::recover_runs;
use super::run_builder::merge_runs;
use super::segment::{Layout, Record};
use super::verification::Verifier;
use crate::DataDirectory;
use crate::error::{IoContext, Result, StorageError};
use crate::file;

const THREAD_COUNT: usize = 8;

/// Returns the intent id of [`create_preloaded_outcome`].
pub fn to_preloaded_intent_id(index: u64) -> String {
    format!("preloaded-{index}")
}

/// Returns a synthetic landing in slot 1 whose key and signature depend on `index` alone.
pub fn create_preloaded_outcome(index: u64) -> Outcome {
    let intent_id = to_preloaded_intent_id(index);
    let key = IntentKey::from_intent_id(&intent_id);
    let mut signature = Signature([0; 64]);
    for (seed, chunk) in (0..).zip(signature.0.as_chunks_mut().0) {
        *chunk = xxh3_64_with_seed(&key.0, seed).to_le_bytes();
    }
    let mut outcome = Outcome {
        pinned_slot: Some(1),
        action_hash: Some(ActionHash(index + 1)),
        is_provisional: false,
        voters: ExecutorSet::from_count(3),
        ..Outcome::from_landing(key, signature, BlockTime { slot: 1, time_ms: 0 })
    };
    outcome.details.metadata = RequestMetadata::new(&intent_id, None, Some("instructions"));
    outcome
}

/// Stores `create_outcome(0..outcome_count)`, whose keys must be distinct, in the empty and closed stores of
/// `directories`. They share the immutable files by hard link, so they must be on one file system.
pub fn preload(
    directories: &[DataDirectory],
    outcome_count: u64,
    create_outcome: impl Fn(u64) -> Outcome + Sync,
) -> Result<()> {
    let segment_capacity = StoreOptions::default().segment_capacity;
    let mut stores = Vec::new();
    for directory in directories.iter().map(DataDirectory::get_outcomes_path) {
        let checkpoint = Checkpoint::open(&directory, segment_capacity)?;
        if checkpoint.synced_count > 0 {
            return Err(StorageError::NotEmpty { path: directory });
        }
        stores.push((Layout { directory, segment_capacity }, checkpoint));
    }
    let Some((first_layout, _)) = stores.first() else { return Ok(()) };
    let full_segment_count = outcome_count / segment_capacity;
    let next_number = AtomicU64::new(0);
    let write_full_segments = || {
        std::iter::repeat_with(|| next_number.fetch_add(1, Ordering::Relaxed))
            .take_while(|&number| number < full_segment_count)
            .try_for_each(|number| write_segment(first_layout, number, outcome_count, &create_outcome))
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..THREAD_COUNT).map(|_| scope.spawn(write_full_segments)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("create_outcome does not panic"))
    })?;
    let manifest = Manifest::open(first_layout)?;
    let runs = recover_runs(&Verifier::new(first_layout, &manifest), full_segment_count, StoreOptions::default())?;
    if runs.len() > 1 && outcome_count <= 1 << MAX_OFFSET_BITS {
        let dropped_counts = vec![0; full_segment_count as usize];
        merge_runs(first_layout, &runs.iter().collect::<Vec<_>>(), &dropped_counts, Pace::Unlimited)?;
        let segments = 0..full_segment_count;
        manifest.record_run(&segments, read_stamp(&first_layout.get_run_path(&segments)))?;
        runs.into_iter().try_for_each(|run| run.remove_file())?;
    }
    let source_directory = first_layout.directory.clone();
    let mut shared_names = file::list_file_names(&source_directory)?;
    shared_names.retain(|name| Layout::parse_segment_name(name).is_some() || Layout::parse_run_name(name).is_some());
    for (layout, mut checkpoint) in stores {
        for name in shared_names.iter().filter(|_| layout.directory != source_directory) {
            let path = layout.directory.join(name);
            fs::hard_link(source_directory.join(name), &path).add_context("link", &path)?;
        }
        for name in manifest::FILE_NAMES.iter().filter(|_| layout.directory != source_directory) {
            let path = layout.directory.join(name);
            fs::copy(source_directory.join(name), &path).add_context("copy", &path)?;
        }
        if !outcome_count.is_multiple_of(segment_capacity) {
            write_segment(&layout, full_segment_count, outcome_count, &create_outcome)?;
        }
        file::sync_directory(&layout.directory)?;
        (checkpoint.synced_count, checkpoint.segment_capacity) = (outcome_count, segment_capacity);
        checkpoint.write()?;
    }
    Ok(())
}

fn write_segment(
    layout: &Layout,
    number: u64,
    outcome_count: u64,
    create_outcome: impl Fn(u64) -> Outcome,
) -> Result<()> {
    let sequences = number * layout.segment_capacity..outcome_count.min((number + 1) * layout.segment_capacity);
    let records: Vec<_> = sequences.map(create_outcome).map(Record::Intact).collect();
    super::segment::write_segment(layout, number, &records, Pace::Unlimited).map(drop)
}
