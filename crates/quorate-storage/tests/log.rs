//! The log: group commit, truncation, and replay of damaged files.

mod common;

use std::fs;

use common::log::*;
use common::*;
use quorate_storage::format::{BLOCK_BYTES, FRAME_HEADER_BYTES, FrameHeader};
use quorate_storage::{LogOptions, MAX_RECORD_BYTES, RecordBatch, StorageError};

fn erase_frame(frame: &Frame) {
    modify_file(&frame.path, |bytes| bytes[frame.offset..][..FRAME_HEADER_BYTES].fill(0));
}

#[test]
fn concurrent_appends_replay_in_order() {
    let root = tempfile::tempdir().unwrap();
    let OpenedLog { log, events, .. } = open_log(root.path()).unwrap();
    let append_all = |start| (start..start + 100).map(|index| (append_record(&log, index), index)).collect::<Vec<_>>();
    let mut appends = std::thread::scope(|scope| {
        [0, 100, 200].map(|start| scope.spawn(move || append_all(start))).map(|thread| thread.join().unwrap()).concat()
    });
    appends.sort();
    log.sync().unwrap();
    assert_eq!((log.get_backlog_age().as_nanos(), log.get_synced_ticket()), (0, appends[299].0));
    drop(log);
    let tickets: Vec<_> = events.iter().map(Result::unwrap).collect();
    assert!(tickets.is_sorted_by(|a, b| a < b) && tickets.last() == Some(&appends[299].0), "tickets={tickets:?}");
    let reopened = open_log(root.path()).unwrap();
    assert!(reopened.indexes.iter().eq(appends.iter().map(|(_, index)| index)));
    assert_eq!(reopened.log.get_mark(), appends[299].0);
}

#[test]
fn idle_log_records_the_sync_of_its_last_frame() {
    let root = tempfile::tempdir().unwrap();
    let log = open_log_with_options(root.path(), LogOptions::default()).unwrap().log;
    let ticket = append_record(&log, 0);
    wait_until(|| list_frames(root.path()).iter().any(|frame| frame.header.synced_position == ticket));
}

#[test]
fn empty_and_largest_records_round_trip() {
    let records = [vec![], vec![1; MAX_RECORD_BYTES], vec![]];
    let mut batch = RecordBatch::new();
    records.iter().for_each(|record| batch.push(record));
    assert!(batch.iter().eq(records.iter().map(Vec::as_slice)));
    for append in [quorate_storage::Log::append, quorate_storage::Log::append_mirrored] {
        let root = tempfile::tempdir().unwrap();
        let log = open_log(root.path()).unwrap().log;
        append(&log, &batch);
        drop(log);
        let (listener, _events) = create_listener();
        assert!(quorate_storage::Log::open(&open_directory(root.path()), listener).unwrap().1 == batch);
    }
}

#[test]
fn backlog_takes_one_sync_per_segment() {
    let mut batch = RecordBatch::new();
    (0..1500).for_each(|_| batch.push(&[7; 1000]));
    let root = tempfile::tempdir().unwrap();
    let OpenedLog { log, events, .. } = open_log(root.path()).unwrap();
    let ticket = log.append(&batch);
    drop(log);
    assert_eq!(events.iter().count() as u64, ticket.div_ceil(LOG_SEGMENT_BYTES));
    let (listener, _events) = create_listener();
    assert!(quorate_storage::Log::open(&open_directory(root.path()), listener).unwrap().1 == batch);
}

#[test]
fn truncation_is_exact_and_bounds_the_segment_count() {
    let root = tempfile::tempdir().unwrap();
    for round in 0..12 {
        let OpenedLog { log, indexes, .. } = open_log(root.path()).unwrap();
        assert_eq!(to_range(&indexes), (round * 200u64).saturating_sub(10)..round * 200);
        for index in round * 200..(round + 1) * 200 {
            if index % 20 == 10 {
                log.truncate_before(log.get_mark());
                log.sync().unwrap();
            }
            append_record(&log, index);
        }
    }
    let log = open_log(root.path()).unwrap().log;
    log.truncate_before(log.get_mark());
    assert!(list_files(&root.path().join("log"), "segment").len() <= 5);
    drop(log);
    assert_eq!(open_log(root.path()).unwrap().indexes, [0_u64; 0]);
}

#[test]
fn salvage_returns_the_records_on_both_sides_of_the_damage() {
    let root = tempfile::tempdir().unwrap();
    let frames = write_frames(root.path(), 60);
    [20, 45].into_iter().for_each(|index| erase_frame(&frames[index]));
    assert!(open_log(root.path()).err().unwrap().is_corrupt());
    let salvaged = quorate_storage::salvage_log(&open_directory(root.path())).unwrap();
    assert!(salvaged.before_gap.iter().eq((0..20).map(create_record)));
    assert!(salvaged.after_gap.iter().eq((21..45).chain(46..60).map(create_record)));
}

#[test]
fn crash_before_the_end_of_a_replacement_keeps_the_corrupt_log() {
    let root = tempfile::tempdir().unwrap();
    let frames = write_frames(root.path(), 60);
    erase_frame(&frames[20]);
    for is_committed in [false, false, true] {
        let directory = open_directory(root.path());
        let salvaged = quorate_storage::salvage_log(&directory).unwrap();
        assert_eq!((salvaged.before_gap.iter().count(), salvaged.after_gap.iter().count()), (20, 39));
        directory.begin_log_replacement().unwrap();
        let (listener, _events) = create_listener();
        let (log, _) = quorate_storage::Log::open(&directory, listener).unwrap();
        log.append(&salvaged.before_gap);
        log.sync().unwrap();
        if is_committed {
            directory.commit_log_replacement().unwrap();
        }
    }
    assert_eq!(to_range(&open_log(root.path()).unwrap().indexes), 0..20);
    assert!(!root.path().join("log.corrupt").exists());
}

#[test]
fn flipped_bit_in_any_synced_frame_is_corruption() {
    let root = tempfile::tempdir().unwrap();
    let frames = write_frames(root.path(), 60);
    assert!(frames[0].path != frames[59].path);
    for frame in frames.iter().filter(|frame| frame.header.payload_bytes > 0) {
        let last_offset = FRAME_HEADER_BYTES + frame.header.payload_bytes as usize - 1;
        for offset in [frame.header.start_position as usize % FRAME_HEADER_BYTES, last_offset] {
            let flip_bit = || modify_file(&frame.path, |bytes| bytes[frame.offset + offset] ^= 4);
            flip_bit();
            let error = open_log(root.path()).err().unwrap();
            let StorageError::Corrupt { path, offset, .. } = &error else { panic!("error={error}") };
            assert_eq!((path, *offset as usize), (&frame.path, frame.offset), "error={error}");
            assert!(error.to_string().contains("checksum mismatch: expected=0x"), "error={error}");
            flip_bit();
        }
    }
    assert_eq!(to_range(&open_log(root.path()).unwrap().indexes), 0..60);
}

#[test]
fn torn_last_frame_is_dropped_and_the_log_continues() {
    for kept_bytes in [0, 13, FRAME_HEADER_BYTES, 512, 50_000] {
        let root = tempfile::tempdir().unwrap();
        let frames = write_frames(root.path(), 8);
        let [.., last, seal] = &frames[..] else { unreachable!() };
        erase_frame(seal);
        modify_file(&last.path, |bytes| bytes[last.offset + kept_bytes..seal.offset].fill(0));
        let OpenedLog { log, indexes, .. } = open_log(root.path()).unwrap();
        assert_eq!(to_range(&indexes), 0..7);
        append_record(&log, 100);
        drop(log);
        assert_eq!(open_log(root.path()).unwrap().indexes, [0, 1, 2, 3, 4, 5, 6, 100]);
    }
}

#[test]
fn flipped_bits_in_the_last_frame_are_not_a_torn_write() {
    // The last frame has one sector, two sectors, or many blocks.
    for record_count in [2, 91, 8] {
        let root = tempfile::tempdir().unwrap();
        let frames = write_frames(root.path(), record_count);
        let [.., last, seal] = &frames[..] else { unreachable!() };
        erase_frame(seal);
        let length = FRAME_HEADER_BYTES + last.header.payload_bytes as usize;
        for offset in (0..FRAME_HEADER_BYTES + 4).step_by(3).chain([length / 2, length - 2]) {
            let flip_bits = || modify_file(&last.path, |bytes| bytes[last.offset + offset] ^= 0x41);
            flip_bits();
            let is_corrupt = open_log(root.path()).is_err_and(|error| error.is_corrupt());
            assert!(is_corrupt, "record_count={record_count}, offset={offset}");
            flip_bits();
        }
    }
}

/// Writes `record_count` records in one mirrored frame each, and returns the frames without the closing empty one.
fn write_mirrored_frames(root: &std::path::Path, record_count: u64) -> Vec<Frame> {
    let log = open_log(root).unwrap().log;
    for index in 0..record_count {
        let mut batch = RecordBatch::new();
        batch.push(&create_record(index));
        log.append_mirrored(&batch);
        log.sync().unwrap();
    }
    drop(log);
    let (seals, frames): (Vec<_>, _) = list_frames(root).into_iter().partition(|frame| frame.header.payload_bytes == 0);
    seals.last().into_iter().for_each(erase_frame);
    frames
}

#[test]
fn overwritten_sector_of_the_last_mirrored_frame_loses_nothing() {
    // The last frame has one sector, two sectors, or many blocks.
    for record_count in [2, 91, 8] {
        let source = tempfile::tempdir().unwrap();
        let frames = write_mirrored_frames(source.path(), record_count);
        for frame in &frames[frames.len() - 2..] {
            let last_index = (FRAME_HEADER_BYTES + frame.header.payload_bytes as usize) / 512;
            for (sector_index, byte) in [(0, 0), (0, 0x55), (last_index / 2, 0), (last_index, 0x55)] {
                let root = tempfile::tempdir().unwrap();
                copy_directory(source.path(), root.path(), 0);
                let path = root.path().join("log").join(frame.path.file_name().unwrap());
                modify_file(&path, |bytes| bytes[frame.offset + sector_index * 512..][..512].fill(byte));
                append_record(&open_log(root.path()).unwrap().log, record_count);
                let indexes = open_log(root.path()).unwrap().indexes;
                assert_eq!(to_range(&indexes), 0..record_count + 1, "sector_index={sector_index}");
            }
        }
    }
}

#[test]
fn salvage_returns_a_mirrored_record_once() {
    let root = tempfile::tempdir().unwrap();
    let frames = write_mirrored_frames(root.path(), 10);
    [2, 5, 8, 9].into_iter().for_each(|index| erase_frame(&frames[index]));
    assert!(open_log(root.path()).err().unwrap().is_corrupt());
    let salvaged = quorate_storage::salvage_log(&open_directory(root.path())).unwrap();
    assert!(salvaged.before_gap.iter().eq((0..4).map(create_record)));
    assert!(salvaged.after_gap.iter().eq((5..10).map(create_record)));
}

#[test]
fn segment_of_another_history_is_corruption() {
    let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let log = open_log(own.path()).unwrap().log;
    log.truncate_before(append_record(&log, 0));
    drop(log);
    append_record(&open_log(other.path()).unwrap().log, 50);
    let name = "log/000000000001.segment";
    fs::copy(other.path().join(name), own.path().join(name)).unwrap();
    assert!(open_log(own.path()).err().unwrap().is_corrupt());
}

#[test]
fn any_unwritten_sector_of_a_frame_that_fills_a_segment_is_a_torn_write() {
    let mut batch = RecordBatch::new();
    (0..500_u64).for_each(|index| batch.push(&(1000 + index).to_le_bytes().repeat(128)));
    let source = tempfile::tempdir().unwrap();
    open_log(source.path()).unwrap().log.append(&batch);
    let frames = list_frames(source.path());
    let last_index = (FRAME_HEADER_BYTES + frames[0].header.payload_bytes as usize) / 512;
    frames[1..].iter().for_each(erase_frame);
    for (sector_index, old_byte) in [(0, 0), (1, 0), (1, 0x55), (500, 0x55), (last_index - 1, 0), (last_index, 0x55)] {
        let root = tempfile::tempdir().unwrap();
        copy_directory(source.path(), root.path(), 0);
        let path = &list_files(&root.path().join("log"), "segment")[0];
        modify_file(path, |bytes| bytes[sector_index * 512..][..512].fill(old_byte));
        append_record(&open_log(root.path()).unwrap().log, 100);
        assert_eq!(open_log(root.path()).unwrap().indexes, [100], "sector_index={sector_index}");
    }
}

#[test]
fn discarded_records_neither_return_nor_make_a_gap() {
    let root = tempfile::tempdir().unwrap();
    write_frames(root.path(), 2);
    let log = open_log(root.path()).unwrap().log;
    let mut batch = RecordBatch::new();
    [2, 3].into_iter().for_each(|index| batch.push(&create_record(index)));
    // The truncation lies inside a frame.
    log.truncate_before(log.append(&batch) - 4 - create_record(3).len() as u64);
    for index in 4..7 {
        log.sync().unwrap();
        append_record(&log, index);
    }
    drop(log);
    let (seals, frames): (Vec<_>, Vec<_>) =
        list_frames(root.path()).into_iter().partition(|frame| frame.header.payload_bytes == 0);
    for frame in [&frames[0], &seals[0]] {
        modify_file(&frame.path, |bytes| bytes[frame.offset + 30] ^= 1);
    }
    assert_eq!(to_range(&open_log(root.path()).unwrap().indexes), 3..7);
    erase_frame(&frames[4]);
    let salvaged = quorate_storage::salvage_log(&open_directory(root.path())).unwrap();
    assert!(salvaged.discarded.iter().eq([1, 2].map(create_record)));
    assert!(salvaged.before_gap.iter().eq([3, 4].map(create_record)));
    assert!(salvaged.after_gap.iter().eq([6].map(create_record)));
}

#[test]
fn frame_after_a_torn_overlapping_frame_never_returns() {
    let root = tempfile::tempdir().unwrap();
    let frames = write_frames(root.path(), 3);
    let [.., torn, orphan, seal] = &frames[..] else { unreachable!() };
    let header = FrameHeader { synced_position: torn.header.start_position, ..orphan.header };
    let torn_bytes = fs::read(&torn.path).unwrap()[torn.offset..][..BLOCK_BYTES].to_vec();
    [torn, seal].into_iter().for_each(erase_frame);
    let encoded_header = header.encode(orphan.offset as u64);
    modify_file(&orphan.path, |bytes| bytes[orphan.offset..][..FRAME_HEADER_BYTES].copy_from_slice(&encoded_header));
    assert_eq!(open_log(root.path()).unwrap().indexes, [0]);
    // The next incarnation writes a frame of the same length in the same location, and crashes.
    modify_file(&torn.path, |bytes| bytes[torn.offset..][..BLOCK_BYTES].copy_from_slice(&torn_bytes));
    assert_eq!(open_log(root.path()).unwrap().indexes, [0, 1]);
}

#[test]
fn missing_truncated_or_zeroed_file_is_corruption_until_discarded() {
    let root = tempfile::tempdir().unwrap();
    let frames = write_frames(root.path(), 100);
    let mut paths = list_files(&root.path().join("log"), "segment");
    paths.push(root.path().join("log/control"));
    for path in paths {
        let bytes = fs::read(&path).unwrap();
        let check_corrupt = || assert!(open_log(root.path()).err().unwrap().is_corrupt(), "path={path:?}");
        fs::remove_file(&path).unwrap();
        check_corrupt();
        fs::write(&path, &bytes[..bytes.len() / 4]).unwrap();
        check_corrupt();
        if path < frames[frames.len() - 1].path {
            fs::write(&path, vec![0; bytes.len()]).unwrap();
            check_corrupt();
        }
        fs::write(&path, bytes).unwrap();
    }
    erase_frame(&frames[3]);
    let directory = open_directory(root.path());
    directory.begin_log_replacement().and_then(|()| directory.commit_log_replacement()).unwrap();
    drop(directory);
    assert_eq!(open_log(root.path()).unwrap().indexes, [0_u64; 0]);
}

#[test]
fn log_that_ends_before_its_last_truncation_call_is_corruption() {
    let root = tempfile::tempdir().unwrap();
    let log = open_log(root.path()).unwrap().log;
    let mark = append_record(&log, 0);
    log.sync().unwrap();
    let path = &list_files(&root.path().join("log"), "segment")[0];
    let old_bytes = fs::read(path).unwrap();
    append_record(&log, 1);
    log.truncate_before(mark);
    drop(log);
    fs::write(path, old_bytes).unwrap();
    assert!(open_log(root.path()).err().unwrap().is_corrupt());
}

#[test]
fn copy_of_a_live_log_is_a_valid_prefix_or_corrupt() {
    let root = tempfile::tempdir().unwrap();
    let log = open_log(&root.path().join("live")).unwrap().log;
    let mut marks = Vec::new();
    for seed in 0..30 {
        let copy_path = root.path().join("copy");
        std::thread::scope(|scope| {
            let copier = scope.spawn(|| copy_directory(&root.path().join("live"), &copy_path, seed));
            while !copier.is_finished() {
                marks.push(append_record(&log, marks.len() as u64));
                log.truncate_before(marks.len().checked_sub(40).map_or(0, |index| marks[index]));
                log.sync().unwrap();
            }
        });
        match open_log(&copy_path) {
            Ok(copy) => assert!(to_range(&copy.indexes).start == 0 || copy.indexes.len() >= 39, "seed={seed}"),
            Err(error) => assert!(error.is_corrupt(), "error={error}"),
        }
        fs::remove_dir_all(copy_path).unwrap();
    }
}
