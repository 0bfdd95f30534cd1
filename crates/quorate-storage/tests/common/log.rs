//! Log fixtures.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use quorate_storage::format::{BLOCK_BYTES, FrameHeader};
use quorate_storage::{Log, LogListener, LogOptions, RecordBatch, StorageError, Ticket};

pub const LOG_SEGMENT_BYTES: u64 = 512 << 10;

pub type LogEvent = Result<Ticket, StorageError>;

struct ChannelListener(mpsc::Sender<LogEvent>);

impl LogListener for ChannelListener {
    fn on_synced(&mut self, ticket: Ticket) {
        let _ = self.0.send(Ok(ticket));
    }

    fn on_failure(&mut self, error: StorageError) {
        let _ = self.0.send(Err(error));
    }
}

pub fn create_listener() -> (impl LogListener, mpsc::Receiver<LogEvent>) {
    let (sender, events) = mpsc::channel();
    (ChannelListener(sender), events)
}

pub struct OpenedLog {
    pub log: Log,
    pub events: mpsc::Receiver<LogEvent>,
    /// The indexes of the replayed records, whose contents have been checked.
    pub indexes: Vec<u64>,
}

/// Only the closing of the log writes an empty frame, so a stall of the test does not change the frames' indexes.
pub fn create_log_options() -> LogOptions {
    LogOptions { segment_bytes: LOG_SEGMENT_BYTES, seal_delay: Duration::from_secs(3600), ..LogOptions::default() }
}

pub fn open_log(path: &Path) -> Result<OpenedLog, StorageError> {
    open_log_with_options(path, create_log_options())
}

pub fn open_log_with_options(path: &Path, options: LogOptions) -> Result<OpenedLog, StorageError> {
    let (listener, events) = create_listener();
    let (log, records) = Log::open_with_options(&super::open_directory(path), listener, options)?;
    let check_record = |record: &[u8]| {
        let index = u64::from_le_bytes(*record.first_chunk().unwrap());
        assert!(record == create_record(index), "record differs: index={index}");
        index
    };
    Ok(OpenedLog { log, events, indexes: records.iter().map(check_record).collect() })
}

/// Returns a record that starts with `index`. Every eighth spans many blocks.
pub fn create_record(index: u64) -> Vec<u8> {
    index.to_le_bytes().repeat(if index % 8 == 7 { 12_000 } else { 1 + index as usize % 100 })
}

pub fn append_record(log: &Log, index: u64) -> Ticket {
    let mut batch = RecordBatch::new();
    batch.push(&create_record(index));
    log.append(&batch)
}

pub struct Frame {
    pub path: PathBuf,
    pub offset: usize,
    pub header: FrameHeader,
}

/// Writes `record_count` records, one per frame, closes the log, and returns all frames, the closing empty one last.
pub fn write_frames(root: &Path, record_count: u64) -> Vec<Frame> {
    let log = open_log(root).unwrap().log;
    for index in 0..record_count {
        append_record(&log, index);
        log.sync().unwrap();
    }
    drop(log);
    list_frames(root)
}

/// Returns the frames with a valid header of a log that has not freed a segment.
pub fn list_frames(root: &Path) -> Vec<Frame> {
    let mut frames = Vec::new();
    for (segment_number, path) in (1..).zip(super::list_files(&root.join("log"), "segment")) {
        let bytes = fs::read(&path).unwrap();
        for offset in (0..bytes.len()).step_by(BLOCK_BYTES) {
            if let Ok(header) = FrameHeader::decode(&bytes[offset..], segment_number, offset as u64) {
                frames.push(Frame { path: path.clone(), offset, header });
            }
        }
    }
    frames
}

/// Asserts that `indexes` are consecutive, and returns them as a range.
pub fn to_range(indexes: &[u64]) -> std::ops::Range<u64> {
    let start = indexes.first().copied().unwrap_or(0);
    let range = start..start + indexes.len() as u64;
    assert!(indexes.iter().copied().eq(range.clone()), "the log has a hole: indexes={indexes:?}");
    range
}
