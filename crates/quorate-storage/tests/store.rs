//! The outcome store without faults.

mod common;

use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, Ordering};

use common::*;
use quorate_storage::{OutcomeStore, Probe, StorageError, StoreOptions, create_preloaded_outcome, preload};
use quorate_types::{Outcome, OutcomeFilter, TokenId};

fn wait_until_indexed(store: &OutcomeStore) {
    wait_until(|| {
        let statistics = store.get_statistics();
        statistics.index_entry_count == store.get_count() / SEGMENT_CAPACITY * SEGMENT_CAPACITY
            && statistics.table_count <= 3
            && statistics.run_count <= 4
    });
}

#[test]
fn outcomes_survive_indexing_merges_and_restarts() {
    let root = tempfile::tempdir().unwrap();
    let mut count = 0;
    // The restarts fall in an empty store, within a segment, and at a segment's end.
    for end_count in [0, 100, 256, 257, 5120, 10_000] {
        let store = open_store(root.path()).unwrap();
        assert_eq!((check_prefix(&store), store.get_synced_count()), (count, count));
        insert_outcomes(&store, count..end_count);
        assert_eq!(check_prefix(&store), end_count);
        assert_eq!(store.sync().unwrap(), end_count);
        wait_until_indexed(&store);
        count = check_prefix(&store);
    }
}

#[test]
fn last_slot_is_the_highest_of_any_segment_also_after_a_restart() {
    let root = tempfile::tempdir().unwrap();
    for (first_index, slot) in [(0, 1 << 40), (1000, 1 << 41)] {
        let store = open_store(root.path()).unwrap();
        store.insert(&Outcome { slot, ..create_outcome(first_index) }).unwrap();
        assert_eq!(store.get_last_slot(), slot);
        drop(store);
        let store = open_store(root.path()).unwrap();
        insert_outcomes(&store, first_index + 1..first_index + 1000);
        assert_eq!(store.get_last_slot(), slot);
        drop(store);
        assert_eq!(open_store(root.path()).unwrap().get_last_slot(), slot);
    }
}

#[test]
fn probe_finds_recent_outcomes_and_rarely_needs_a_read_for_new_keys() {
    let root = tempfile::tempdir().unwrap();
    let store = open_store(root.path()).unwrap();
    insert_outcomes(&store, 0..10_000);
    wait_until_indexed(&store);
    let probe_index = |index| store.probe(create_outcome(index).key);
    assert!(
        (10_000 - 2 * SEGMENT_CAPACITY..10_000).all(|index| probe_index(index) == Probe::Found(create_outcome(index)))
    );
    assert!((0..9000).all(|index| probe_index(index) == Probe::NeedsRead));
    let false_positive_count = (10_000..110_000).filter(|&index| probe_index(index) != Probe::Absent).count();
    assert!(false_positive_count < 200, "false_positive_count={false_positive_count}");
}

#[test]
fn filters_stay_within_their_budget() {
    for filter_budget_bytes in [0, 4000] {
        let root = tempfile::tempdir().unwrap();
        let options = StoreOptions { filter_budget_bytes, ..create_store_options() };
        for range in [0..3000, 3000..6000] {
            let store = OutcomeStore::open_with_options(&open_directory(root.path()), options).unwrap();
            insert_outcomes(&store, range.clone());
            wait_until_indexed(&store);
            assert!(store.get_statistics().filter_bytes <= filter_budget_bytes);
            assert_eq!(check_prefix(&store), range.end);
        }
    }
}

#[test]
#[should_panic(expected = "new keys need a read")]
fn known_issue_new_keys_need_no_read_beyond_the_filter_budget() {
    // One day at peak leaves about a quarter of a byte per outcome.
    let (root, options) =
        (tempfile::tempdir().unwrap(), StoreOptions { filter_budget_bytes: 750, ..create_store_options() });
    let store = OutcomeStore::open_with_options(&open_directory(root.path()), options).unwrap();
    insert_outcomes(&store, 0..3000);
    wait_until_indexed(&store);
    let read_count = (3000..4000).filter(|&index| store.probe(create_outcome(index).key) == Probe::NeedsRead).count();
    assert!(read_count < 10, "new keys need a read: read_count={read_count}");
}

#[test]
fn repeated_insert_and_import_keep_the_first_outcome() {
    let root = tempfile::tempdir().unwrap();
    let store = open_store(root.path()).unwrap();
    insert_outcomes(&store, 0..3000);
    wait_until_indexed(&store);
    let change_outcome = |index| Outcome { key: create_outcome(index).key, ..create_outcome(index + 1) };
    assert_eq!(store.insert(&change_outcome(2999)).unwrap(), 2999);
    assert_eq!(store.import(&[change_outcome(1), change_outcome(2998)]).unwrap(), 0);
    assert_eq!(check_prefix(&store), 3000);
}

#[test]
fn concurrent_imports_add_each_key_once_and_readers_never_miss_one() {
    const COUNT: u64 = 20_000;
    let root = tempfile::tempdir().unwrap();
    let store = open_store(root.path()).unwrap();
    let outcomes: Vec<_> = (0..COUNT).map(create_outcome).collect();
    let is_finished = AtomicBool::new(false);
    let added_counts = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                for (_, outcome) in store.scan(store.get_count().saturating_sub(1500), 1500).unwrap().outcomes {
                    assert_eq!(store.read(outcome.key).unwrap(), Some(outcome));
                }
            }
        });
        let importers = [0, 1, 2].map(|_| scope.spawn(|| store.import(&outcomes).unwrap()));
        let results = importers.map(|importer| importer.join());
        is_finished.store(true, Ordering::Relaxed);
        results.map(Result::unwrap)
    });
    assert_eq!(added_counts.iter().sum::<usize>(), outcomes.len());
    assert_eq!(check_prefix(&store), COUNT);
}

#[test]
fn scan_pages_through_disk_and_memory() {
    let root = tempfile::tempdir().unwrap();
    let store = open_store(root.path()).unwrap();
    insert_outcomes(&store, 0..2000);
    wait_until_indexed(&store);
    for (from_sequence, limit, expected_end) in [(0, 0, 0), (250, 10, 260), (1000, 5000, 2000), (2500, 10, 2500)] {
        let page = store.scan(from_sequence, limit).unwrap();
        assert_eq!(page.next_sequence, expected_end);
        assert!(
            page.outcomes.into_iter().eq((from_sequence..expected_end).map(|index| (index, create_outcome(index))))
        );
    }
}

#[test]
fn retention_drops_only_slot_bound_outcomes_below_the_floor() {
    let root = tempfile::tempdir().unwrap();
    // Segment 0 is all slot-bound, segment 1 has none, and the others have mostly such outcomes.
    let is_slot_bound = |index: u64| index < 256 || (index >= 512 && !index.is_multiple_of(7));
    let outcomes: Vec<_> =
        (0..8000).map(|index| Outcome { is_slot_bound: is_slot_bound(index), ..create_outcome(index) }).collect();
    // The floor is one slot short of releasing segment 27.
    let (floor, dropped_end) = (28 * SEGMENT_CAPACITY - 1, 27 * SEGMENT_CAPACITY);
    let is_retained = |index: u64| index >= dropped_end || !is_slot_bound(index);
    let expected: Vec<_> = (0..).zip(outcomes.iter().cloned()).filter(|&(index, _)| is_retained(index)).collect();
    let store = open_store(root.path()).unwrap();
    store.import(&outcomes).unwrap();
    wait_until_indexed(&store);
    store.set_retention_watermark(floor);
    wait_until(|| store.scan(0, 8000).unwrap().outcomes.len() <= expected.len());
    wait_until(|| store.get_statistics().index_entry_count < 5000);
    drop(store);
    let directory = root.path().join("outcomes");
    let segment_bytes: u64 = list_files(&directory, "segment").iter().map(|path| path.metadata().unwrap().len()).sum();
    assert!(segment_bytes < 210 * expected.len() as u64, "segment_bytes={segment_bytes}");
    // The second pass uses an index that is rebuilt from the sparse segments.
    for _ in 0..2 {
        let store = open_store(root.path()).unwrap();
        assert!(store.scan(0, 8000).unwrap().outcomes == expected);
        for (index, outcome) in (0..).zip(&outcomes) {
            assert_eq!(
                store.read(outcome.key).unwrap(),
                is_retained(index).then_some(outcome.clone()),
                "index={index}"
            );
        }
        drop(store);
        list_files(&directory, "index").iter().for_each(|path| std::fs::remove_file(path).unwrap());
    }
}

#[test]
fn search_without_a_filter_passes_over_a_long_run_of_dropped_outcomes() {
    const DROPPED_COUNT: u64 = 160 * SEGMENT_CAPACITY;
    let root = tempfile::tempdir().unwrap();
    let outcomes = (0..DROPPED_COUNT + 4 * SEGMENT_CAPACITY)
        .map(|index| Outcome { is_slot_bound: index < DROPPED_COUNT, ..create_outcome(index) });
    let store = open_store(root.path()).unwrap();
    for chunk in outcomes.collect::<Vec<_>>().chunks(4 * SEGMENT_CAPACITY as usize) {
        store.import(chunk).unwrap();
    }
    store.sync().unwrap();
    wait_until_indexed(&store);
    store.set_retention_watermark(DROPPED_COUNT);
    wait_until(|| store.scan(DROPPED_COUNT - 1, 1).unwrap().outcomes.is_empty());
    let page = store.search(0..u64::MAX, 1, &OutcomeFilter::default()).unwrap();
    assert_eq!(page.outcomes, [(DROPPED_COUNT, create_outcome(DROPPED_COUNT))]);
}

#[test]
fn preloaded_stores_share_full_segments_and_grow_separately() {
    const COUNT: u64 = 270_000;
    let root = tempfile::tempdir().unwrap();
    let directories = ["a", "b"].map(|name| open_directory(&root.path().join(name)));
    preload(&directories, COUNT, create_preloaded_outcome).unwrap();
    assert!(matches!(preload(&directories, 1, create_preloaded_outcome), Err(StorageError::NotEmpty { .. })));
    let paths = list_files(&root.path().join("b/outcomes"), "segment");
    assert_eq!(paths.iter().map(|path| path.metadata().unwrap().nlink()).collect::<Vec<_>>(), [2, 1]);
    for (new_index, directory) in (COUNT..).zip(&directories) {
        let store = OutcomeStore::open(directory).unwrap();
        assert_eq!(store.insert(&create_preloaded_outcome(new_index)).unwrap(), COUNT);
        for outcome in (0..COUNT).step_by(97).map(create_preloaded_outcome) {
            assert_eq!(store.read(outcome.key).unwrap(), Some(outcome));
        }
    }
}

/// Returns the indexes of all matches, and the number of pages.
fn search_all(store: &OutcomeStore, limit: usize, filter: &OutcomeFilter) -> (Vec<u64>, usize) {
    let (mut indexes, mut sequence, mut page_count) = (Vec::new(), 0, 0);
    while sequence < store.get_synced_count() {
        let page = store.search(sequence..u64::MAX, limit, filter).unwrap();
        assert!(page.outcomes.len() <= limit);
        indexes.extend(page.outcomes.iter().map(|(_, outcome)| outcome.pinned_slot.unwrap()));
        (sequence, page_count) = (page.next_sequence, page_count + 1);
    }
    (indexes, page_count)
}

#[test]
fn search_by_slots_partitions_or_token_equals_a_full_scan() {
    let root = tempfile::tempdir().unwrap();
    let options = StoreOptions { segment_capacity: 1024, ..create_store_options() };
    let store = OutcomeStore::open_with_options(&open_directory(root.path()), options).unwrap();
    let mut outcomes = Vec::from_iter((3_000..9_000).chain(0..3_000).chain(9_000..9_700).map(create_outcome));
    outcomes.iter_mut().step_by(7).for_each(|outcome| outcome.details.token = None);
    [7, 9_660].into_iter().for_each(|index| outcomes[index].is_provisional = true);
    store.import(&outcomes).unwrap();
    store.sync().unwrap();
    let token = Some(TokenId::from_name("odd"));
    let slot_ranges = [9_700..=9_700, 0..=0, 2_990..=3_010, 8_998..=u64::MAX, 9_600..=9_600, 9_701..=u64::MAX];
    let filters = slot_ranges.into_iter().map(OutcomeFilter::from_slots).chain([
        OutcomeFilter { partitions: 512..1024, ..OutcomeFilter::default() },
        OutcomeFilter { token, ..OutcomeFilter::default() },
        OutcomeFilter { needs_provisional: true, ..OutcomeFilter::default() },
    ]);
    let mut counts = Vec::new();
    for filter in filters {
        let matches = outcomes.iter().filter(|outcome| filter.matches_outcome(outcome));
        let expected = Vec::from_iter(matches.map(|outcome| outcome.slot));
        assert_eq!(search_all(&store, 100, &filter).0, expected, "filter={filter:?}");
        counts.push(expected.len());
    }
    assert_eq!((&counts[..6], counts[6] / 200, &counts[7..]), (&[0, 1, 21, 702, 1, 0][..], 6, &[4157, 2][..]));
}

#[test]
fn search_finds_a_period_whatever_the_order_and_skips_other_segments() {
    const COUNT: u64 = 40_000;
    let root = tempfile::tempdir().unwrap();
    let store = open_store(root.path()).unwrap();
    // A recovery appends older outcomes.
    for index in (0..1_000).chain(1_010..COUNT).chain(1_000..1_010) {
        store.insert(&create_outcome(index)).unwrap();
    }
    wait_until_indexed(&store);
    drop(store);
    let period = OutcomeFilter {
        since_ms: Some(FIRST_TIME_MS + 900),
        until_ms: Some(FIRST_TIME_MS + 1_300),
        ..OutcomeFilter::default()
    };
    let expected: Vec<_> = (900..1_000).chain(1_010..1_300).chain(1_000..1_010).collect();
    let store = open_store(root.path()).unwrap();
    assert_eq!(search_all(&store, 1_000, &period), (expected.clone(), 1));
    let odd = OutcomeFilter { token: Some(TokenId::from_name("odd")), ..period.clone() };
    assert_eq!(
        search_all(&store, 7, &odd).0,
        expected.iter().copied().filter(|index| index % 2 == 1).collect::<Vec<_>>()
    );
    assert_eq!(search_all(&store, 1_000, &OutcomeFilter::default()).0.len() as u64, COUNT);
    drop(store);
    for name in ["outcomes/manifest", "outcomes/manifest-copy"] {
        modify_file(&root.path().join(name), |bytes| bytes.fill(0));
    }
    assert_eq!(search_all(&open_store(root.path()).unwrap(), 1_000, &period), (expected, 1));
}

#[test]
fn position_is_valid_only_while_every_start_has_kept_the_outcomes_before_it() {
    let root = tempfile::tempdir().unwrap();
    let [path, backup_path, new_path] = ["store", "backup", "new"].map(|name| root.path().join(name));
    let store = open_store(&path).unwrap();
    insert_outcomes(&store, 0..10);
    store.sync().unwrap();
    copy_directory(&path, &backup_path, 0);
    insert_outcomes(&store, 10..20);
    let epoch = store.get_epoch();
    drop(store);
    for (path, kept_count) in [(&path, 20), (&backup_path, 10), (&new_path, 0)] {
        let store = open_store(path).unwrap();
        insert_outcomes(&store, kept_count..30);
        drop(store);
        let store = open_store(path).unwrap();
        let valid_sequences: Vec<_> = (1..=30).filter(|&sequence| store.has_kept_prefix(epoch, sequence)).collect();
        assert_eq!(valid_sequences, (1..=kept_count).collect::<Vec<_>>());
    }
}
