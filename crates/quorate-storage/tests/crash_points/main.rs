//! A power loss before every sync, and a failure of every write and sync.

#[path = "../common/mod.rs"]
mod common;
mod disk;

use common::log::*;
use common::*;
use disk::Disk;
use quorate_storage::format::{RECORD_BYTES, SEGMENT_HEADER_BYTES};
use quorate_storage::{LogOptions, OutcomeStore, RecordBatch, StorageError, StoreOptions};
use quorate_types::Outcome;
use tempfile::TempDir;

fn create_root() -> TempDir {
    let root = tempfile::tempdir().unwrap();
    open_directory(root.path());
    root
}

#[test]
fn backlog_of_a_new_log_does_not_wait_for_prewritten_segments() {
    let root = create_root();
    let disk = Disk::attach(&root.path().join("log"), 1);
    let (log, mut batch, record_count) = (open_log(root.path()).unwrap().log, RecordBatch::new(), 1_000);
    (0..record_count).for_each(|index| batch.push(&create_record(index)));
    let record_bytes = log.append(&batch);
    log.sync().unwrap();
    drop(log);
    // Only the segments before and after the backlog are prewritten.
    let written_bytes = disk.lock().written_bytes;
    assert!(
        record_bytes > 20 * LOG_SEGMENT_BYTES && written_bytes < record_bytes * 3 / 2,
        "{written_bytes} of {record_bytes}"
    );
    assert_eq!(to_range(&open_log(root.path()).unwrap().indexes), 0..record_count);
}

#[test]
fn log_keeps_every_acknowledged_record_at_every_crash_point() {
    const RECORD_COUNT: u64 = 120;
    const RETAINED_COUNT: usize = 20;
    let root = create_root();
    let disk = Disk::attach(&root.path().join("log"), 1);
    disk.lock().images = Some(Vec::new());
    let options = LogOptions { segment_bytes: LOG_SEGMENT_BYTES, ..LogOptions::default() };
    let log = open_log_with_options(root.path(), options).unwrap().log;
    let mut tickets = Vec::new();
    for index in 0..RECORD_COUNT {
        let mut batch = RecordBatch::new();
        batch.push(&create_record(index));
        tickets.push(if index % 7 == 0 { log.append_mirrored(&batch) } else { log.append(&batch) });
        if index % 10 == 9 && tickets.len() > RETAINED_COUNT {
            log.truncate_before(tickets[tickets.len() - 1 - RETAINED_COUNT]);
        }
        if index % 3 == 2 {
            log.sync().unwrap();
        }
        let synced_ticket = log.get_synced_ticket();
        disk.lock().acknowledged_count = tickets.partition_point(|&ticket| ticket <= synced_ticket) as u64;
    }
    drop(log);
    disk.lock().record_images();
    let (images, crashed_root) = (disk.lock().images.take().unwrap(), create_root());
    assert!(images.len() > 100, "image_count={}", images.len());
    for image in images {
        image.restore(&crashed_root.path().join("log"));
        let OpenedLog { log, indexes, .. } = open_log(crashed_root.path()).unwrap();
        let range = to_range(&indexes);
        let has_retained_records = range.start == 0 || indexes.len() >= RETAINED_COUNT;
        assert!(range.end >= image.acknowledged_count && has_retained_records, "range={range:?}");
        append_record(&log, range.end);
        drop(log);
        assert_eq!(to_range(&open_log(crashed_root.path()).unwrap().indexes), range.start..range.end + 1);
    }
}

#[test]
fn store_keeps_every_acknowledged_outcome_at_every_crash_point() {
    const FLOOR: u64 = 1024;
    let root = create_root();
    let disk = Disk::attach(&root.path().join("outcomes"), 1);
    disk.lock().images = Some(Vec::new());
    let outcomes: Vec<_> =
        (0..2400).map(|index| Outcome { is_slot_bound: index % 4 != 0, ..create_outcome(index) }).collect();
    let store = open_store(root.path()).unwrap();
    store.set_retention_watermark(FLOOR);
    let mut fingerprints = Vec::new();
    for chunk in outcomes.chunks(100) {
        store.import(chunk).unwrap();
        let synced_count = store.sync().unwrap();
        disk.lock().acknowledged_count = synced_count;
        fingerprints.push((synced_count, store.create_fingerprint().unwrap()));
    }
    wait_until(|| store.read(outcomes[FLOOR as usize - 1].key).unwrap().is_none());
    wait_until(|| store.get_statistics().run_count <= 2);
    drop(store);
    disk.lock().record_images();
    let (images, crashed_root) = (disk.lock().images.take().unwrap(), create_root());
    assert!(images.len() > 200, "image_count={}", images.len());
    for image in images {
        image.restore(&crashed_root.path().join("outcomes"));
        let store = open_store(crashed_root.path()).unwrap();
        let fingerprint = fingerprints.iter().rfind(|(count, _)| *count <= image.acknowledged_count);
        assert!(fingerprint.is_none_or(|(_, fingerprint)| store.matches_fingerprint(fingerprint, FLOOR).unwrap()));
        let count = store.get_count();
        assert!(count >= image.acknowledged_count, "count={count}, acknowledged={}", image.acknowledged_count);
        let mut found_outcomes = Vec::new();
        for (sequence, outcome) in (0..).zip(&outcomes) {
            let found = store.read(outcome.key).unwrap();
            let may_be_dropped = outcome.is_slot_bound && sequence < FLOOR;
            assert!(found == (sequence < count).then_some(outcome.clone()) || (may_be_dropped && found.is_none()));
            found_outcomes.extend(found.map(|outcome| (sequence, outcome)));
        }
        assert!(store.scan(0, usize::MAX).unwrap().outcomes == found_outcomes);
    }
}

#[test]
fn record_that_is_damaged_after_a_power_loss_keeps_its_key_hash() {
    const COUNT: u64 = 100;
    let root = create_root();
    let disk = Disk::attach(&root.path().join("outcomes"), 1);
    let store = open_store(root.path()).unwrap();
    insert_outcomes(&store, 0..COUNT);
    store.sync().unwrap();
    disk.lock().images = Some(Vec::new());
    disk.lock().record_images();
    let (images, crashed_root) = (disk.lock().images.take().unwrap(), create_root());
    for image in images {
        let directory = crashed_root.path().join("outcomes");
        image.restore(&directory);
        let offset = SEGMENT_HEADER_BYTES + (COUNT as usize - 1) * RECORD_BYTES;
        modify_file(&list_files(&directory, "segment")[0], |bytes| bytes[offset] ^= 1);
        let store = open_store(crashed_root.path()).unwrap();
        wait_until(|| store.is_quarantined(create_outcome(COUNT - 1).key));
    }
}

#[test]
fn any_failed_write_or_sync_stops_the_log_for_good() {
    for call_count in 0..60 {
        let root = create_root();
        let disk = Disk::attach(&root.path().join("log"), 0);
        let OpenedLog { log, events, .. } = open_log(root.path()).unwrap();
        disk.lock().calls_until_failure = Some(call_count);
        let is_failing = |&index: &u64| {
            append_record(&log, index);
            log.sync().is_err()
        };
        let failed_index = (0..1000).find(is_failing).unwrap();
        let synced_ticket = log.get_synced_ticket();
        append_record(&log, failed_index + 1);
        assert!(matches!(log.sync(), Err(StorageError::Io { .. })));
        assert!(log.get_synced_ticket() == synced_ticket && synced_ticket < log.get_mark());
        drop(log);
        let events: Vec<_> = events.iter().collect();
        let (last_event, earlier_events) = events.split_last().unwrap();
        assert!(last_event.is_err() && earlier_events.iter().all(Result::is_ok), "events={events:?}");
        let range = to_range(&open_log(root.path()).unwrap().indexes);
        assert!(range == (0..failed_index) || range == (0..failed_index + 1), "range={range:?}");
    }
}

#[test]
fn any_failed_write_or_sync_stops_the_store_for_good() {
    for call_count in 0..60 {
        let root = create_root();
        let disk = Disk::attach(&root.path().join("outcomes"), 0);
        let store = open_store(root.path()).unwrap();
        disk.lock().calls_until_failure = Some(call_count);
        let mut synced_count = 0;
        let error = loop {
            let outcomes: Vec<_> = (synced_count..synced_count + 200).map(create_outcome).collect();
            match store.import(&outcomes).and_then(|_| store.sync()) {
                Ok(count) => synced_count = count,
                Err(error) => break error,
            }
        };
        assert!(matches!(error, StorageError::Io { .. }) && store.get_failure().is_some(), "error={error}");
        assert!(store.sync().is_err() && store.insert(&create_outcome(u64::from(u32::MAX))).is_err());
        check_prefix(&store);
        drop(store);
        assert!(check_prefix(&open_store(root.path()).unwrap()) >= synced_count);
    }
}

#[test]
fn stalled_disk_blocks_no_caller_and_ends_at_the_backlog_limit() {
    let root = create_root();
    let directory = open_directory(root.path());
    let (listener, events) = create_listener();
    let log_options = LogOptions { max_backlog_bytes: 1 << 20, ..create_log_options() };
    let (log, _) = quorate_storage::Log::open_with_options(&directory, listener, log_options).unwrap();
    let store_options = StoreOptions { max_table_count: 8, ..create_store_options() };
    let store = OutcomeStore::open_with_options(&directory, store_options).unwrap();
    let disks = ["log", "outcomes"].map(|name| Disk::attach(&root.path().join(name), 0));
    let stall_guards = disks.each_ref().map(|disk| disk.lock());
    insert_outcomes(&store, 0..8 * SEGMENT_CAPACITY);
    assert!(matches!(store.insert(&create_outcome(9999)), Err(StorageError::BacklogExceeded { .. })));
    assert_eq!((check_prefix(&store), store.get_synced_count()), (8 * SEGMENT_CAPACITY, 0));
    for index in 0..200 {
        append_record(&log, index);
    }
    assert!(!log.get_backlog_age().is_zero());
    drop(stall_guards);
    assert!(matches!(events.recv().unwrap(), Err(StorageError::BacklogExceeded { .. })));
}
