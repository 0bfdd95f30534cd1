//! Starts on data directories that mix the files of several histories, or that are damaged.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use quorate_storage::format::BLOCK_BYTES;
use quorate_storage::{LogOptions, Ticket, create_preloaded_outcome};
use quorate_types::BlockTime;
use quorate_types::Outcome;
use quorate_wire::ClusterVersion;
use quorate_wire::Coverage;
use quorate_wire::PersistentState;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::*;

#[derive(Clone)]
struct IgnoringListener;

impl LogListener for IgnoringListener {
    fn on_synced(&mut self, _: Ticket) {}
    fn on_failure(&mut self, _: StorageError) {}
}

/// The slot-bound outcomes below this index are past the retention.
const RETENTION_FLOOR: u64 = 600;

fn create_outcome(index: u64) -> Outcome {
    Outcome { pinned_slot: Some(index), is_slot_bound: index % 3 == 1, ..create_preloaded_outcome(index) }
}

fn open_directory(path: &Path) -> anyhow::Result<DataDirectory> {
    let directory = DataDirectory::open(path, [7; 16], 0)?;
    if fs::read_dir(path.join("log"))?.count() == 1 {
        // The log keeps this segment size.
        _ = Log::open_with_options(
            &directory,
            IgnoringListener,
            LogOptions { segment_bytes: 512 << 10, ..Default::default() },
        );
    }
    Ok(directory)
}

/// Does what a start does.
fn start_files(path: &Path) -> anyhow::Result<(DataDirectory, DiskFiles, Replay)> {
    let options = StoreOptions { segment_capacity: 256, max_table_count: 1000, ..StoreOptions::default() };
    let directory = open_directory(path)?;
    let (files, replay) = DiskFiles::open(&directory, &IgnoringListener, options)?;
    Ok((directory, files, replay))
}

fn open_files(path: &Path) -> anyhow::Result<(DiskFiles, Replay)> {
    let (_, files, replay) = start_files(path)?;
    Ok((files, replay))
}

fn wait_until(mut predicate: impl FnMut() -> bool) {
    let end_time = Instant::now() + Duration::from_secs(60);
    while !predicate() {
        assert!(Instant::now() < end_time, "the condition was not met within the timeout");
        std::thread::sleep(Duration::from_millis(2));
    }
}

/// Adds the outcomes of `indexes`, and logs a persistent state whose coverage says that the store has all below `end_index`.
/// The files' names and lengths do not depend on the timing of the background threads.
fn extend_history(path: &Path, indexes: &[u64], end_index: u64, retention_watermark: u64) {
    let (directory, DiskFiles { log, store, fingerprints }, _) = start_files(path).unwrap();
    // The log prepares two spare segments, and would write an empty frame during the imports.
    wait_until(|| path.join("log/000000000003.segment").exists());
    drop(log);
    for chunk in indexes.chunks(256) {
        store.import(&Vec::from_iter(chunk.iter().copied().map(create_outcome))).unwrap();
        let segment_count = store.sync().unwrap() / 256;
        // The first four runs are merged into one, and the fifth stays beside it.
        let expected = (segment_count * 256, segment_count.div_ceil(4) as usize);
        wait_until(|| {
            let statistics = store.get_statistics();
            (statistics.index_entry_count, statistics.run_count) == expected
        });
    }
    fingerprints.update_fingerprint(&store).unwrap();
    let outcome_count = store.get_count();
    let persistent_state = PersistentState {
        coverage: Coverage::from_block(BlockTime { slot: end_index, time_ms: 0 }),
        outcome_count,
        retention_watermark,
        ..PersistentState::from_init()
    };
    let mut batch = RecordBatch::new();
    fingerprints.encode_records(&[LogRecord::PersistentState(Box::new(persistent_state))], &mut batch);
    let (log, _) = Log::open(&directory, IgnoringListener).unwrap();
    let mark = log.get_mark();
    log.append_mirrored(&batch);
    log.truncate_before(mark);
    drop(log);
    if retention_watermark > 0 {
        store.set_retention_watermark(retention_watermark);
        wait_until(|| store.scan(0, 512).unwrap().outcomes.len() < 400);
    }
}

/// Returns the paths of all files, relative to `root`.
fn list_files(root: &Path) -> Vec<PathBuf> {
    let list_entries = |name| fs::read_dir(root.join(name)).unwrap().map(|entry| entry.unwrap().path());
    let paths = ["", "log", "outcomes"].into_iter().flat_map(list_entries).filter(|path| path.is_file());
    let mut paths = Vec::from_iter(paths.map(|path| path.strip_prefix(root).unwrap().to_owned()));
    paths.sort();
    paths
}

/// Copies in place, and keeps the modification time.
fn copy_file(source: &Path, destination: &Path, name: &Path) {
    let (source, destination) = (source.join(name), destination.join(name));
    fs::create_dir_all(destination.parent().unwrap()).unwrap();
    fs::copy(&source, &destination).unwrap();
    fs::File::open(destination).unwrap().set_modified(source.metadata().unwrap().modified().unwrap()).unwrap();
}

fn copy_files(source: &Path, destination: &Path) {
    list_files(source).iter().for_each(|name| copy_file(source, destination, name));
}

/// Asserts that a start either records a loss, or has or quarantines every outcome that the log claims. Returns the
/// persistent state, unless the start fails.
fn check_start(path: &Path) -> Option<PersistentState> {
    let (DiskFiles { store, .. }, Replay { persistent_state, .. }) = open_files(path).ok()?;
    let outcomes = Vec::from_iter((0..1500).map(create_outcome));
    let is_required = |outcome: &&Outcome| persistent_state.is_complete && outcome.is_retained(RETENTION_FLOOR);
    for outcome in outcomes[..persistent_state.coverage.followed.slot as usize].iter().filter(is_required) {
        wait_until(|| match store.read(outcome.key) {
            Ok(found) => {
                assert_eq!(found.as_ref(), Some(outcome));
                true
            }
            Err(_) => store.is_quarantined(outcome.key) || store.get_failure().is_some(),
        });
    }
    // A refill ends.
    store.import(&outcomes).ok()?;
    Some(persistent_state)
}

#[test]
fn backup_over_a_refill_starts_without_a_loss() {
    let root = tempfile::tempdir().unwrap();
    let [backup, refill] = ["backup", "refill"].map(|name| root.path().join(name));
    extend_history(&backup, &Vec::from_iter(0..800), 800, 0);
    extend_history(&refill, &Vec::from_iter((0..600).rev()), 600, 0);
    // Only the backup's own runs would otherwise be chosen.
    let runs =
        list_files(&backup).into_iter().filter(|name| name.extension().is_some_and(|extension| extension == "index"));
    runs.for_each(|name| fs::remove_file(backup.join(name)).unwrap());
    copy_files(&backup, &refill);
    let persistent_state = check_start(&refill).unwrap();
    assert_eq!((persistent_state.is_complete, persistent_state.coverage.followed.slot), (true, 800));
}

#[test]
fn segments_that_lack_one_outcome_between_them_are_a_loss() {
    let root = tempfile::tempdir().unwrap();
    let [own, other] = ["own", "other"].map(|name| root.path().join(name));
    let mut indexes = Vec::from_iter(0..800);
    extend_history(&own, &indexes, 800, 0);
    indexes.swap(3, 300);
    extend_history(&other, &indexes, 800, 0);
    copy_file(&other, &own, Path::new("outcomes/0000000000.segment"));
    assert!(!check_start(&own).unwrap().is_complete);
}

#[test]
fn progress_that_is_the_only_frame_left_still_identifies_its_store() {
    let root = tempfile::tempdir().unwrap();
    let [own, other] = ["own", "other"].map(|name| root.path().join(name));
    extend_history(&own, &[0, 1], 2, 0);
    extend_history(&other, &[0, 2], 1, 0);
    copy_file(&other, &own, Path::new("outcomes/0000000000.segment"));
    // The first three blocks hold the fingerprint of the start and an empty frame, and the next two the persistent state.
    let path = own.join("log/000000000001.segment");
    let mut bytes = fs::read(&path).unwrap();
    bytes[..3 * BLOCK_BYTES].fill(0);
    bytes.truncate(4 * BLOCK_BYTES);
    fs::write(path, bytes).unwrap();
    assert!(!check_start(&own).unwrap().is_complete);
}

/// Fills the segment in which the log's fingerprint ends, lets the retention run, and returns whether a copy is complete.
/// The log's persistent state has `logged_floor`. With `merges_index`, the index no longer lists the dropped outcomes.
fn check_copy_after_retention(logged_floor: u64, merges_index: bool) -> bool {
    let root = tempfile::tempdir().unwrap();
    let [original, copy] = ["original", "copy"].map(|name| root.path().join(name));
    extend_history(&original, &Vec::from_iter(0..300), 300, 0);
    let (DiskFiles { log, store, fingerprints }, Replay { persistent_state, .. }) = open_files(&original).unwrap();
    let import_outcomes = |indexes: Range<u64>, entry_count| {
        store.import(&Vec::from_iter(indexes.map(create_outcome))).unwrap();
        store.sync().unwrap();
        wait_until(|| {
            let statistics = store.get_statistics();
            (statistics.index_entry_count, statistics.run_count) == (entry_count, 1)
        });
    };
    fingerprints.permit_retention(&store, 0);
    let (mut batch, persistent_state) =
        (RecordBatch::new(), PersistentState { retention_watermark: logged_floor, ..persistent_state });
    fingerprints.encode_records(&[LogRecord::PersistentState(Box::new(persistent_state))], &mut batch);
    log.append_mirrored(&batch);
    log.sync().unwrap();
    import_outcomes(300..600, 512);
    fingerprints.permit_retention(&store, RETENTION_FLOOR);
    wait_until(|| store.read(create_outcome(1).key).unwrap().is_none());
    // Without the limit, the second segment would follow at once.
    std::thread::sleep(Duration::from_millis(200));
    if merges_index {
        // The first segment has dropped 85 outcomes.
        import_outcomes(600..800, 768 - 85);
    }
    drop((log, store));
    copy_files(&original, &copy);
    check_start(&copy).unwrap().is_complete
}

#[test]
fn copy_is_whole_if_the_segment_of_the_last_fingerprint_has_filled_and_expired() {
    for merges_index in [false, true] {
        assert!(check_copy_after_retention(RETENTION_FLOOR, merges_index), "merges_index={merges_index}");
    }
}

#[test]
fn store_that_has_dropped_outcomes_above_the_logged_floor_is_a_loss() {
    assert!(!check_copy_after_retention(0, true));
}

/// Creates a backup, a continuation of it, and a refill. Their orders differ in a few outcomes.
fn create_histories(root: &Path, random: &mut StdRng) -> [PathBuf; 3] {
    let paths = ["backup", "continuation", "refill"].map(|name| root.join(name));
    let retention_watermark = if random.random() { RETENTION_FLOOR } else { 0 };
    let backup_count = *[700, 768, 1030].choose(random).unwrap();
    extend_history(&paths[0], &Vec::from_iter(0..backup_count), backup_count, 0);
    copy_files(&paths[0], &paths[1]);
    for (path, first_index) in [(&paths[1], backup_count), (&paths[2], 0)] {
        let end_index = *[1100, 1280, 1400].choose(random).unwrap();
        let mut indexes = Vec::from_iter(first_index..end_index);
        for _ in 0..2 {
            let index = random.random_range(0..indexes.len() - 1);
            let other_index = random.random_range(index..indexes.len().min(index + 60));
            indexes.swap(index, other_index);
        }
        extend_history(path, &indexes, end_index, retention_watermark);
    }
    paths
}

fn damage_file(path: &Path, random: &mut StdRng) {
    let Some(mut bytes) = fs::read(path).ok().filter(|bytes| !bytes.is_empty()) else { return };
    let end_offset = bytes.len().min(*[16, 40_000].choose(random).unwrap());
    let offset = random.random_range(0..end_offset);
    let kind = random.random_range(0..4);
    println!("kind={kind}, offset={offset}, length={}", bytes.len());
    match kind {
        0 => return fs::remove_file(path).unwrap(),
        1 => bytes.truncate(offset),
        2 => bytes[offset] ^= 1 << random.random_range(0..8),
        _ => bytes.iter_mut().skip(offset / 512 * 512).take(512).for_each(|byte| *byte = 0),
    }
    fs::write(path, bytes).unwrap();
}

/// `QUORATE_DISK_SEEDS=FIRST..END` selects other seeds. A seed gives the same mixtures and damage in every run.
#[test]
fn any_mixture_or_damage_gives_whole_data_or_a_recorded_loss() {
    let seeds = std::env::var("QUORATE_DISK_SEEDS").unwrap_or("0..4".to_owned());
    let [first_seed, end_seed] = <[&str; 2]>::from(seeds.split_once("..").unwrap()).map(|seed| seed.parse().unwrap());
    let mut complete_count = 0;
    for seed in first_seed..end_seed {
        let (root, random) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(seed));
        let histories = create_histories(root.path(), random);
        for round in 0..20 {
            let random = &mut StdRng::seed_from_u64(seed << 8 | round as u64);
            let (path, base) = (root.path().join(format!("round-{round}")), histories.choose(random).unwrap());
            copy_files(base, &path);
            // The manifest then has the stamps of these files.
            drop(open_files(&path).unwrap());
            println!("seed={seed}, round={round}, base={:?}", base.file_name());
            let source_count = random.random_range(0..3);
            for _ in 0..source_count {
                let source = histories.choose(random).unwrap();
                let mut names = list_files(source);
                names.shuffle(random);
                names.truncate(*[1, 2, 5, 12, 100].choose(random).unwrap());
                println!("copying from source={:?}: names={names:?}", source.file_name());
                names.iter().for_each(|name| copy_file(source, &path, name));
            }
            let names = list_files(&path);
            let damaged_names = Vec::from_iter(names.choose_multiple(random, round % 3));
            for name in &damaged_names {
                println!("damaging name={name:?}");
                damage_file(&path.join(name), random);
            }
            // A failure that the store finds later ends the process, and the next start must settle it.
            let persistent_state = check_start(&path).or_else(|| check_start(&path));
            assert!(
                persistent_state.is_some() || DataDirectory::open(&path, [7; 16], 0).is_err(),
                "the start keeps failing"
            );
            let is_complete = persistent_state.is_some_and(|persistent_state| persistent_state.is_complete);
            let is_tolerated = damaged_names.len() < 2 && damaged_names.iter().all(|name| name.starts_with("outcomes"));
            assert!(is_complete || source_count > 0 || !is_tolerated, "damage to one file of the store is a loss");
            complete_count += usize::from(is_complete);
            check_start(&path);
            fs::remove_dir_all(path).unwrap();
        }
    }
    assert!(complete_count > 0);
}

#[test]
fn open_log_is_searched_for_the_records_of_an_intent() {
    let root = tempfile::tempdir().unwrap();
    let (directory, DiskFiles { log, fingerprints, .. }, _) = start_files(root.path()).unwrap();
    let mut records = Vec::from_iter((0..3).map(|index| LogRecord::Outcome(create_outcome(index))));
    records.push(LogRecord::PersistentState(Box::new(PersistentState::from_init())));
    let mut batch = RecordBatch::new();
    fingerprints.encode_records(&records, &mut batch);
    log.append_mirrored(&batch);
    log.sync().unwrap();
    let keys = BTreeSet::from([1, 7].map(|index| create_outcome(index).key));
    assert_eq!(read_log_records(&directory, &keys), records[1..2]);
}

/// The stored document may be damaged, so only the log can show that the upgrade is final.
#[test]
fn rewritten_log_keeps_the_version_of_its_records() {
    let root = tempfile::tempdir().unwrap();
    let directory = open_directory(root.path()).unwrap();
    // The store lacks these outcomes, so the start writes the log again.
    let persistent_state = PersistentState { outcome_count: 5, ..PersistentState::from_init() };
    let mut batch = RecordBatch::new();
    batch.push_with(|bytes| LogRecord::PersistentState(persistent_state.into()).encode(ClusterVersion::NEWEST, bytes));
    let (log, _) = Log::open(&directory, IgnoringListener).unwrap();
    log.append_mirrored(&batch);
    log.sync().unwrap();
    drop((log, directory));

    drop(open_files(root.path()).unwrap());
    let (_, batch) = Log::open(&open_directory(root.path()).unwrap(), IgnoringListener).unwrap();
    let records = batch.iter().filter(|bytes| !is_fingerprint(bytes));
    let versions = Vec::from_iter(records.map(|bytes| LogRecord::decode_with_version(bytes).unwrap().0));
    assert!(versions.len() > 1 && versions.iter().all(|&version| version == ClusterVersion::NEWEST), "{versions:?}");
}
