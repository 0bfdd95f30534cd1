//! The outcome store with truncated, torn, flipped, missing and inconsistently copied files.

mod common;

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use common::*;
use quorate_storage::format::{PAGE_BYTES, RECORD_BYTES, SEGMENT_HEADER_BYTES};
use quorate_storage::{OutcomeStore, StorageError, StoreOptions, compute_index_hash};
use quorate_types::{HashRecords, Outcome};

const COUNT: u64 = 1100;

/// Creates a closed store of `COUNT` outcomes, and returns its segment paths and its run paths.
fn create_store(root: &Path) -> (Vec<PathBuf>, Vec<PathBuf>) {
    create_store_with(root, create_outcome)
}

fn create_store_with(root: &Path, create: impl Fn(u64) -> Outcome) -> (Vec<PathBuf>, Vec<PathBuf>) {
    let store = open_store(root).unwrap();
    (0..COUNT).for_each(|index| assert_eq!(store.insert(&create(index)).unwrap(), index));
    wait_until(|| store.get_statistics().index_entry_count == 1024 && store.get_statistics().run_count == 1);
    drop(store);
    ["segment", "index"].map(|extension| list_files(&root.join("outcomes"), extension)).into()
}

fn get_record_offset(index: usize) -> usize {
    SEGMENT_HEADER_BYTES + index * RECORD_BYTES
}

/// Returns the offset of the request data of the record at `index` of a dense segment.
fn get_data_offset(segment: &[u8], index: usize) -> usize {
    u32::from_le_bytes(*segment[get_record_offset(index + 1) - 14..].first_chunk().unwrap()) as usize
}

/// Reads every key, asserts that no answer is wrong, and returns the outcomes whose reads fail.
fn list_unreadable_outcomes(store: &OutcomeStore) -> Vec<Outcome> {
    let is_unreadable = |expected: &Outcome| match store.read(expected.key) {
        Err(error) if error.is_corrupt() => true,
        result => {
            assert_eq!(result.unwrap(), Some(expected.clone()));
            false
        }
    };
    (0..COUNT).map(create_outcome).filter(is_unreadable).collect()
}

/// Expects exactly the outcomes with `indexes` in the quarantine, repairs them, and expects a whole store afterwards.
#[track_caller]
fn check_repair(root: &Path, indexes: Range<u64>) {
    let store = open_store(root).unwrap();
    let damaged: Vec<_> = indexes.clone().map(create_outcome).collect();
    assert_eq!(list_unreadable_outcomes(&store), damaged);
    let hashes: Vec<_> = damaged.iter().map(|outcome| compute_index_hash(outcome.key)).collect();
    wait_until(|| store.list_damaged_hashes(usize::MAX) == hashes);
    assert!((0..COUNT).all(|index| store.is_quarantined(create_outcome(index).key) == indexes.contains(&index)));
    assert_eq!(store.scan(0, usize::MAX).is_err_and(|error| error.is_corrupt()), !damaged.is_empty());
    for (index, &hash) in indexes.clone().zip(&hashes) {
        assert_eq!(
            store.read_by_hash(hash).unwrap(),
            HashRecords { intact: Vec::new(), damaged_sequences: vec![index] }
        );
    }
    let keys = Vec::from_iter(damaged.iter().map(|outcome| outcome.key));
    assert_eq!(store.list_unknown_keys(keys.clone()).unwrap(), keys);
    store.repair(&damaged).unwrap();
    assert_eq!(store.find_last_dropped_time_ms(), None);
    assert_eq!(store.count_damaged_records(), 0);
    check_whole_store(&store);
    drop(store);
    check_whole_store(&open_store(root).unwrap());
}

#[track_caller]
fn check_whole_store(store: &OutcomeStore) {
    let expected: Vec<_> = (0..COUNT).map(|index| (index, create_outcome(index))).collect();
    assert!(store.scan(0, usize::MAX).unwrap().outcomes == expected);
    assert_eq!(list_unreadable_outcomes(store), []);
}

/// Damages a file.
type Damage = fn(&Path);

#[test]
fn damaged_records_are_quarantined_and_repaired_at_their_sequence_numbers() {
    // The damage, and the range of the indexes that it affects. Segment 4 is the tail, which no run covers.
    let damages: [(Damage, Range<u64>); 8] = [
        (|path| modify_file(path, |bytes| bytes[get_record_offset(9) + 3] ^= 1), 9..10),
        (|path| modify_file(path, |bytes| bytes[get_record_offset(9) + 20] ^= 1), 9..10),
        (
            |path| {
                modify_file(path, |bytes| {
                    bytes.copy_within(get_record_offset(3)..get_record_offset(4), get_record_offset(9))
                })
            },
            9..10,
        ),
        (|path| modify_file(path, |bytes| bytes[4096..8192].fill(0)), 31..63),
        (|path| modify_file(path, |bytes| bytes.truncate(get_data_offset(bytes, 70) + 5)), 70..SEGMENT_CAPACITY),
        (|path| flip_bit(path, get_data_offset(&fs::read(path).unwrap(), 9) + 12), 9..10),
        (|path| modify_file(path, Vec::clear), 0..SEGMENT_CAPACITY),
        (|path| fs::remove_file(path).unwrap(), 0..SEGMENT_CAPACITY),
    ];
    for (segment_number, (damage, indexes)) in
        [1, 4].into_iter().flat_map(|number| damages.clone().map(|case| (number, case)))
    {
        let root = tempfile::tempdir().unwrap();
        damage(&create_store(root.path()).0[segment_number as usize]);
        let first_index = segment_number * SEGMENT_CAPACITY;
        check_repair(root.path(), first_index + indexes.start..COUNT.min(first_index + indexes.end));
    }
}

#[test]
fn damage_outside_the_records_needs_no_peer() {
    let root = tempfile::tempdir().unwrap();
    let (segment_paths, _) = create_store(root.path());
    for path in [&segment_paths[1], &segment_paths[4]] {
        modify_file(path, |bytes| bytes[5] ^= 1);
    }
    fs::remove_file(root.path().join("outcomes/control")).unwrap();
    let store = open_store(root.path()).unwrap();
    wait_until(|| list_unreadable_outcomes(&store).is_empty());
    assert_eq!(check_prefix(&store), COUNT);
}

/// Creates a closed store whose first segment keeps every third outcome. Returns that segment's path and the outcomes.
fn create_sparse_store(root: &Path) -> (PathBuf, Vec<Outcome>) {
    let store = open_store(root).unwrap();
    let create = |index| Outcome { is_slot_bound: index < 256 && index % 3 > 0, ..create_outcome(index) };
    let mut outcomes: Vec<_> = (0..4 * COUNT).map(create).collect();
    store.import(&outcomes).unwrap();
    store.set_retention_watermark(SEGMENT_CAPACITY);
    wait_until(|| store.scan(1, 1).unwrap().outcomes.is_empty());
    wait_until(|| store.find_last_dropped_time_ms() == Some(FIRST_TIME_MS + SEGMENT_CAPACITY - 1));
    outcomes.retain(|outcome| !outcome.is_slot_bound);
    (list_files(&root.join("outcomes"), "segment").remove(0), outcomes)
}

fn scan_outcomes(store: &OutcomeStore) -> Option<Vec<Outcome>> {
    Some(store.scan(0, usize::MAX).ok()?.outcomes.into_iter().map(|(_, outcome)| outcome).collect())
}

const BITMAP_END: usize = SEGMENT_HEADER_BYTES + SEGMENT_CAPACITY as usize / 8 + 4;

#[test]
fn sparse_segment_without_its_header_or_bitmap_needs_no_peer() {
    let root = tempfile::tempdir().unwrap();
    let (path, outcomes) = create_sparse_store(root.path());
    for offsets in [5..6, SEGMENT_HEADER_BYTES..SEGMENT_HEADER_BYTES + 1, BITMAP_END - 1..BITMAP_END, 0..BITMAP_END] {
        modify_file(&path, |bytes| bytes[offsets.clone()].iter_mut().for_each(|byte| *byte ^= 1));
        let store = open_store(root.path()).unwrap();
        wait_until(|| scan_outcomes(&store).is_some() || store.count_damaged_records() > 0);
        assert!(scan_outcomes(&store).as_ref() == Some(&outcomes), "offsets={offsets:?}");
    }
    modify_file(&path, |bytes| bytes[SEGMENT_HEADER_BYTES] ^= 1);
    list_files(&root.path().join("outcomes"), "index").iter().for_each(|path| fs::remove_file(path).unwrap());
    let options = StoreOptions { drops_unknown_records: true, ..create_store_options() };
    let store = OutcomeStore::open_with_options(&open_directory(root.path()), options).unwrap();
    assert!(scan_outcomes(&store) == Some(outcomes));
}

/// Creates a closed store of `COUNT` outcomes, of which the first three segments have dropped every second one. The file
/// `key-hashes` has the hashes of a part of the third. Returns the outcomes that are left.
fn create_half_dropped_store(root: &Path) -> Vec<Outcome> {
    let end_index = 3 * SEGMENT_CAPACITY;
    let create = |index| Outcome { is_slot_bound: index < end_index && index % 2 == 1, ..create_outcome(index) };
    let mut outcomes = Vec::from_iter((0..COUNT).map(create));
    let store = open_store(root).unwrap();
    store.import(&outcomes).unwrap();
    store.sync().unwrap();
    wait_until(|| store.get_statistics().index_entry_count == 1024 && store.get_statistics().run_count == 1);
    drop(store);
    let store = open_store(root).unwrap();
    store.set_retention_watermark(end_index);
    wait_until(|| store.scan(end_index - 1, 1).unwrap().outcomes.is_empty());
    outcomes.retain(|outcome| !outcome.is_slot_bound);
    outcomes
}

/// Keeps the modification time, as a fault of the device does.
fn flip_bit(path: &Path, offset: usize) {
    let time = path.metadata().unwrap().modified().unwrap();
    modify_file_in_place(path, |bytes| bytes[offset] ^= 1);
    fs::File::open(path).unwrap().set_modified(time).unwrap();
}

#[test]
fn sparse_segment_without_its_bitmap_and_a_part_of_its_hashes_needs_no_peer() {
    // A start finds the first two kinds of damage, and the open store the third.
    let damages: [Damage; 3] = [
        |path| fs::remove_file(path).unwrap(),
        |path| modify_file(path, |bytes| bytes[2 * PAGE_BYTES + 100] ^= 1),
        |path| flip_bit(path, 2 * PAGE_BYTES + 100),
    ];
    for (case_index, (segment_number, damage)) in [2, 0, 0].into_iter().zip(damages).enumerate() {
        let root = tempfile::tempdir().unwrap();
        let outcomes = create_half_dropped_store(root.path());
        let [segment_paths, run_paths] =
            ["segment", "index"].map(|name| list_files(&root.path().join("outcomes"), name));
        flip_bit(&segment_paths[segment_number], SEGMENT_HEADER_BYTES);
        damage(&run_paths[0]);
        for _ in 0..2 {
            let store = open_store(root.path()).unwrap();
            wait_until(|| scan_outcomes(&store).is_some() || store.get_failure().is_some());
            assert!(scan_outcomes(&store).as_ref() == Some(&outcomes), "case_index={case_index}");
            assert!(outcomes.iter().all(|outcome| store.read(outcome.key).unwrap() == Some(outcome.clone())));
        }
    }
}

#[test]
fn sparse_segment_with_an_unknown_record_is_a_loss_and_keeps_the_others() {
    // The first flip makes the record verify under another sequence number.
    for offset in [0, 50] {
        let root = tempfile::tempdir().unwrap();
        let (mut outcomes, directory) = (create_half_dropped_store(root.path()), root.path().join("outcomes"));
        for offset in [SEGMENT_HEADER_BYTES, BITMAP_END + 3 * RECORD_BYTES + offset] {
            flip_bit(&directory.join("0000000002.segment"), offset);
        }
        outcomes.remove(SEGMENT_CAPACITY as usize + 3);
        list_files(&directory, "index").iter().for_each(|path| fs::remove_file(path).unwrap());
        assert!(open_store(root.path()).err().unwrap().is_corrupt(), "offset={offset}");
        let options = StoreOptions { drops_unknown_records: true, ..create_store_options() };
        let store = OutcomeStore::open_with_options(&open_directory(root.path()), options).unwrap();
        assert!(
            outcomes.iter().all(|outcome| store.read(outcome.key).unwrap() == Some(outcome.clone())),
            "offset={offset}"
        );
    }
}

#[test]
fn rewrite_of_a_segment_keeps_a_damaged_record_whose_index_page_is_damaged_too() {
    for is_retention in [false, true] {
        let root = tempfile::tempdir().unwrap();
        let (segment_paths, run_paths) =
            create_store_with(root.path(), |index| Outcome { is_provisional: true, ..create_outcome(index) });
        let create = |index| Outcome { is_slot_bound: index != 9, ..create_outcome(index) };
        let copies = Vec::from_iter((0..9).chain(10..SEGMENT_CAPACITY).map(create));
        let store = open_store(root.path()).unwrap();
        if is_retention {
            assert!(store.complete_outcomes(&copies).unwrap());
        } else {
            fs::remove_file(root.path().join("outcomes/parity")).unwrap();
        }
        modify_file_in_place(&segment_paths[0], |bytes| bytes[get_record_offset(9) + 20] ^= 1);
        modify_file_in_place(&run_paths[0], |bytes| bytes[2 * PAGE_BYTES..].fill(0));
        if is_retention {
            store.set_retention_watermark(SEGMENT_CAPACITY);
            wait_until(|| store.scan(0, 1).unwrap().outcomes.is_empty());
        } else {
            wait_until(|| store.complete_outcomes(&copies).unwrap());
        }
        let key = create_outcome(9).key;
        wait_until(|| store.read(key).is_ok() || store.is_quarantined(key));
        assert!(store.is_quarantined(key), "is_retention={is_retention}");
    }
}

#[test]
fn record_that_verifies_under_another_sequence_number_is_quarantined() {
    let root = tempfile::tempdir().unwrap();
    let (path, outcomes) = create_sparse_store(root.path());
    modify_file(&path, |bytes| {
        bytes[SEGMENT_HEADER_BYTES] ^= 1;
        bytes[BITMAP_END + 3 * RECORD_BYTES - 4] ^= 1;
        bytes.pop();
    });
    let (store, damaged) = (open_store(root.path()).unwrap(), [outcomes[2].clone(), outcomes[85].clone()]);
    wait_until(|| store.count_damaged_records() > 0);
    for outcome in &outcomes {
        assert_eq!(store.read(outcome.key).ok(), (!damaged.contains(outcome)).then_some(Some(outcome.clone())));
    }
    store.repair(&damaged).unwrap();
    store.drop_damaged_records(&Vec::from_iter(0..SEGMENT_CAPACITY)).unwrap();
    assert!(scan_outcomes(&store) == Some(outcomes));
}

#[test]
fn scrubber_finds_damage_that_nobody_reads() {
    let root = tempfile::tempdir().unwrap();
    let (segment_paths, run_paths) = create_store(root.path());
    let intact_run = fs::read(&run_paths[0]).unwrap();
    modify_file(&run_paths[0], |bytes| bytes[2 * PAGE_BYTES + 100] ^= 1);
    let store = open_store(root.path()).unwrap();
    wait_until(|| fs::read(&run_paths[0]).unwrap() == intact_run);
    modify_file(&segment_paths[3], |bytes| bytes[get_record_offset(255)] ^= 1);
    wait_until(|| store.is_quarantined(create_outcome(1023).key));
}

#[test]
fn dropped_record_reads_as_absent_and_the_others_stay() {
    let root = tempfile::tempdir().unwrap();
    modify_file(&create_store(root.path()).0[0], |bytes| bytes[get_record_offset(9)] ^= 1);
    let (store, key) = (open_store(root.path()).unwrap(), create_outcome(9).key);
    wait_until(|| store.read(key).is_err() && store.is_quarantined(key));
    store.drop_damaged_records(&[9, 10]).unwrap();
    assert_eq!(store.read(key).unwrap(), None);
    assert_eq!(store.scan(0, usize::MAX).unwrap().outcomes.len() as u64, COUNT - 1);
}

#[test]
fn outcomes_are_found_by_hash_in_memory_and_on_the_disk() {
    let root = tempfile::tempdir().unwrap();
    let store = open_store(root.path()).unwrap();
    insert_outcomes(&store, 0..2 * COUNT);
    wait_until(|| store.get_statistics().table_count == 3);
    for (index, outcome) in (0..3 * COUNT).map(|index| (index, create_outcome(index))) {
        let expected = Vec::from_iter((index < 2 * COUNT).then_some((index, outcome.clone())));
        assert_eq!(store.read_by_hash(compute_index_hash(outcome.key)).unwrap().intact, expected, "index={index}");
    }
}

#[test]
fn records_that_have_lost_their_hashes_too_are_dropped_only_on_request() {
    let root = tempfile::tempdir().unwrap();
    let (segment_paths, run_paths) = create_store(root.path());
    let epoch = open_store(root.path()).unwrap().get_epoch();
    modify_file(&segment_paths[0], |bytes| bytes[get_record_offset(9)..get_record_offset(11)].fill(0));
    [&run_paths[0], &root.path().join("outcomes/parity")].into_iter().for_each(|path| fs::remove_file(path).unwrap());
    let error = open_store(root.path()).err().unwrap();
    assert!(matches!(&error, StorageError::Corrupt { path, .. } if *path == segment_paths[0]), "error={error}");
    let options = StoreOptions { drops_unknown_records: true, ..create_store_options() };
    let store = OutcomeStore::open_with_options(&open_directory(root.path()), options).unwrap();
    assert!(!store.has_kept_prefix(epoch, 500));
    for (index, outcome) in (0..COUNT).map(|index| (index, create_outcome(index))) {
        assert_eq!(store.read(outcome.key).unwrap(), (!(9..11).contains(&index)).then_some(outcome));
    }
}

#[test]
fn record_that_has_lost_its_index_entry_too_is_quarantined() {
    // Segment 4 is the tail, whose index entries are in `key-hashes`.
    for segment_number in [0, 4] {
        let root = tempfile::tempdir().unwrap();
        let (segment_paths, run_paths) = create_store(root.path());
        modify_file(&segment_paths[segment_number], |bytes| bytes[get_record_offset(9)..get_record_offset(10)].fill(0));
        fs::remove_file(&run_paths[0]).unwrap();
        fs::remove_file(root.path().join("outcomes/key-hashes")).unwrap();
        let index = segment_number as u64 * SEGMENT_CAPACITY + 9;
        check_repair(root.path(), index..index + 1);
    }
}

/// Erases the records of `indexes` in the first segment and the whole index, and expects their repair.
fn check_repair_without_index(indexes: Range<usize>, is_verified: bool) {
    let root = tempfile::tempdir().unwrap();
    let (segment_paths, run_paths) = create_store(root.path());
    if is_verified {
        ["parity", "manifest", "manifest-copy"]
            .iter()
            .for_each(|name| fs::remove_file(root.path().join("outcomes").join(name)).unwrap());
        open_store(root.path()).unwrap();
    }
    modify_file(&segment_paths[0], |bytes| {
        bytes[get_record_offset(indexes.start)..get_record_offset(indexes.end)].fill(0)
    });
    fs::remove_file(&run_paths[0]).unwrap();
    check_repair(root.path(), indexes.start as u64..indexes.end as u64);
}

#[test]
fn records_of_bad_sectors_that_have_lost_their_index_entries_too_are_quarantined() {
    // The last range needs several passes.
    for (indexes, is_verified) in [(9..11, false), (30..62, true), (100..220, false)] {
        check_repair_without_index(indexes, is_verified);
    }
}

#[test]
#[should_panic(expected = "UnknownKeys")]
fn known_issue_segment_that_is_lost_with_its_index_entries_is_quarantined() {
    check_repair_without_index(0..SEGMENT_CAPACITY as usize, false);
}

#[test]
fn records_of_a_sparse_segment_that_have_lost_their_index_entries_too_are_quarantined() {
    let root = tempfile::tempdir().unwrap();
    let store = open_store(root.path()).unwrap();
    let create = |index| Outcome { is_slot_bound: index < 100, ..create_outcome(index) };
    store.import(&Vec::from_iter((0..COUNT).map(create))).unwrap();
    store.sync().unwrap();
    store.set_retention_watermark(100);
    wait_until(|| store.scan(0, 1).unwrap().outcomes.is_empty() && store.get_statistics().table_count == 3);
    drop(store);
    let outcomes_path = root.path().join("outcomes");
    let last_records = BITMAP_END + 154 * RECORD_BYTES..BITMAP_END + 156 * RECORD_BYTES;
    modify_file(&outcomes_path.join("0000000000.segment"), |bytes| bytes[last_records].fill(0));
    list_files(&outcomes_path, "index").iter().for_each(|path| fs::remove_file(path).unwrap());
    let store = open_store(root.path()).unwrap();
    wait_until(|| [254, 255].iter().all(|&index| store.is_quarantined(create(index).key)));
}

#[test]
fn adjacent_records_of_a_sparse_segment_are_quarantined_whatever_their_sequence_numbers() {
    // By these sequence numbers, each group of the parity has two damaged records or none.
    let is_damaged = |index: &u64| index % 64 < 2 && index % 63 < 2;
    let (root, capacity) = (tempfile::tempdir().unwrap(), 4096);
    let options = StoreOptions { segment_capacity: capacity, ..create_store_options() };
    let open = || OutcomeStore::open_with_options(&open_directory(root.path()), options).unwrap();
    let create = |index| Outcome { is_slot_bound: !is_damaged(&index), ..create_outcome(index) };
    open().import(&Vec::from_iter((0..capacity).map(create))).unwrap();
    let store = open();
    store.set_retention_watermark(capacity);
    wait_until(|| store.scan(2, 1).unwrap().outcomes.is_empty());
    drop(store);
    let (directory, damaged) = (root.path().join("outcomes"), Vec::from_iter((0..capacity).filter(is_damaged)));
    let path = directory.join("0000000000.segment");
    modify_file(&path, |bytes| {
        bytes[SEGMENT_HEADER_BYTES + capacity as usize / 8 + 4..][..damaged.len() * RECORD_BYTES].fill(0)
    });
    list_files(&directory, "index").iter().for_each(|path| fs::remove_file(path).unwrap());
    fs::remove_file(directory.join("key-hashes")).unwrap();
    let store = open();
    wait_until(|| damaged.iter().all(|&index| store.is_quarantined(create(index).key)));
}

#[test]
fn damaged_run_is_rebuilt() {
    let root = tempfile::tempdir().unwrap();
    let (segment_paths, run_paths) = create_store(root.path());
    let [run_path] = &run_paths[..] else { panic!("run_paths={run_paths:?}") };
    let damages: [Damage; 4] = [
        |path| fs::remove_file(path).unwrap(),
        |path| modify_file(path, |bytes| bytes.truncate(2 * PAGE_BYTES)),
        |path| modify_file(path, |bytes| bytes[25] ^= 1),
        |path| modify_file(path, |bytes| bytes[PAGE_BYTES..][..512].fill(0)),
    ];
    for damage in damages {
        damage(run_path);
        assert_eq!(check_prefix(&open_store(root.path()).unwrap()), COUNT);
    }
    // The pages of a run with a corrupt filter still identify a damaged record.
    modify_file(run_path, |bytes| bytes[PAGE_BYTES] ^= 1);
    modify_file(&segment_paths[0], |bytes| bytes[get_record_offset(9)] ^= 1);
    check_repair(root.path(), 9..10);
    // A start does not read the pages, so a look-up finds this damage first.
    modify_file(run_path, |bytes| bytes[2 * PAGE_BYTES + 100] ^= 1);
    let store = open_store(root.path()).unwrap();
    assert_eq!(store.import(&Vec::from_iter((0..COUNT).map(create_outcome))).unwrap(), 0);
    assert_eq!(check_prefix(&store), COUNT);
}

#[test]
fn unsynced_tail_ends_at_the_first_invalid_record_and_is_replaced() {
    for (segment_number, record_index) in [(0, 100), (0, 255), (1, 0), (2, 17), (4, 75)] {
        let root = tempfile::tempdir().unwrap();
        let control_path = root.path().join("outcomes/control");
        insert_outcomes(&open_store(root.path()).unwrap(), 0..100);
        let old_control = fs::read(&control_path).unwrap();
        insert_outcomes(&open_store(root.path()).unwrap(), 100..COUNT);
        drop(open_store(root.path()).unwrap());
        fs::write(&control_path, old_control).unwrap();
        let segment_paths = list_files(&root.path().join("outcomes"), "segment");
        modify_file(&segment_paths[segment_number], |bytes| {
            bytes[get_record_offset(record_index) + 50..][..58].fill(0)
        });
        let store = open_store(root.path()).unwrap();
        let count = segment_number as u64 * SEGMENT_CAPACITY + record_index as u64;
        assert_eq!(check_prefix(&store), count);
        // Other keys now take the lost sequence numbers, which no stale record or run may contradict.
        let replacements: Vec<_> = (5000..6000).map(create_outcome).collect();
        store.import(&replacements).unwrap();
        drop(store);
        let store = open_store(root.path()).unwrap();
        assert_eq!((store.get_count(), store.read(create_outcome(count).key).unwrap()), (count + 1000, None));
        assert!(replacements.iter().all(|outcome| store.read(outcome.key).unwrap() == Some(outcome.clone())));
    }
}

#[test]
fn copy_of_a_live_store_has_no_wrong_or_absent_synced_outcome() {
    let root = tempfile::tempdir().unwrap();
    let store = open_store(&root.path().join("live")).unwrap();
    for seed in 0..20 {
        let (copy_path, synced_count) = (root.path().join("copy"), store.get_synced_count());
        std::thread::scope(|scope| {
            let copier = scope.spawn(|| copy_directory(&root.path().join("live"), &copy_path, seed));
            while !copier.is_finished() && store.get_count() < (seed + 1) * 1000 {
                insert_outcomes(&store, store.get_count()..store.get_count() + 150);
                store.sync().unwrap();
            }
        });
        match open_store(&copy_path) {
            Ok(copy) => (0..synced_count).map(create_outcome).for_each(|expected| match copy.read(expected.key) {
                Ok(actual) => assert_eq!(actual, Some(expected), "seed={seed}"),
                Err(error) => assert!(error.is_corrupt(), "error={error}"),
            }),
            Err(error) => assert!(error.is_corrupt(), "error={error}"),
        }
        fs::remove_dir_all(copy_path).unwrap();
    }
}
