//! A log of opaque records with group commit.
//!
//! Records form one byte stream, and a [`Ticket`] is a position in it. [`Log::append`] copies records to memory. A
//! writer thread writes all that has accumulated as one frame of a prewritten segment, syncs it, and tells the
//! [`LogListener`]. A second thread prepares and recycles segments. After a crash the log holds a prefix of the
//! records, which includes all that were reported as synced.

mod delta;
pub(crate) mod frame;
mod replay;
mod salvage;
mod segments;
mod threads;
mod trailer;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::Duration;

pub use delta::DeltaCodec;
pub use frame::{MAX_RECORD_BYTES, RecordBatch};
use parking_lot::Mutex;
pub use salvage::{SalvagedLog, salvage_log};
pub(crate) use segments::format_directory;
use segments::{SegmentFiles, Truncation};
use threads::{Queue, Segments, Shared};

use crate::DataDirectory;
use crate::error::{Result, StorageError};
use crate::file::spawn_thread;

/// The end position of an append in the log's byte stream. After a restart, tickets continue from the end of the
/// replayed records.
pub type Ticket = u64;

/// Receives the log's results on its threads. Calls never overlap and should return quickly.
pub trait LogListener: Send + 'static {
    /// Every append with a ticket up to `ticket` is durable.
    fn on_synced(&mut self, ticket: Ticket);
    /// A write or a sync failed. This is the last call: nothing is reported as synced afterwards.
    fn on_failure(&mut self, error: StorageError);
}

#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    /// The segment size of a new log: a multiple of 4 KiB, and at least 512 KiB.
    pub segment_bytes: u64,
    /// The log fails when more than this waits for the disk.
    pub max_backlog_bytes: usize,
    /// After this long without an append, an empty frame records that the last frame was synced. Without it, replay
    /// could not tell an overwritten sector of the last frame from a torn write.
    pub seal_delay: Duration,
}

impl Default for LogOptions {
    fn default() -> Self {
        Self { segment_bytes: 8 << 20, max_backlog_bytes: 256 << 20, seal_delay: Duration::from_millis(100) }
    }
}

/// Dropping the log syncs what was appended and joins its threads.
pub struct Log {
    shared: Arc<Shared>,
    writer_thread: Option<JoinHandle<()>>,
    segment_thread: Option<JoinHandle<()>>,
    /// It keeps the directory locked.
    _directory: DataDirectory,
}

impl Log {
    /// Opens the log and returns its records since the last truncation, all of them durable. Lost or altered synced
    /// data is [`StorageError::Corrupt`].
    pub fn open(directory: &DataDirectory, listener: impl LogListener) -> Result<(Self, RecordBatch)> {
        Self::open_with_options(directory, listener, LogOptions::default())
    }

    pub fn open_with_options(
        directory: &DataDirectory,
        listener: impl LogListener,
        options: LogOptions,
    ) -> Result<(Self, RecordBatch)> {
        let is_segment_size_valid =
            options.segment_bytes >= 512 << 10 && options.segment_bytes.is_multiple_of(frame::BLOCK_BYTES as u64);
        assert!(is_segment_size_valid, "invalid log options: {options:?}");
        let mut files = SegmentFiles::open(directory.get_log_path(), options.segment_bytes)?;
        let replay = replay::replay_log(&files)?;
        files.remove_unlisted_files()?;
        let location = replay.end_location;
        if location.segment_number == files.end_number {
            files.add_segment(|| false)?;
        }
        let writable_files = (location.segment_number..files.end_number)
            .map(|number| files.open_for_writing(number).map(Arc::new))
            .collect::<Result<VecDeque<_>>>()?;
        let segments = Segments {
            writable_files,
            location,
            segment_bytes: files.segment_bytes,
            starts: replay.segment_starts,
            truncations: VecDeque::new(),
        };
        let queue = Mutex::new(Queue::new(replay.end_position, segments));
        let shared = Arc::new(Shared::new(directory.get_log_path(), options, queue, Box::new(listener)));
        let thread_shared = Arc::clone(&shared);
        let writer_thread = Some(spawn_thread("log-writer", move || thread_shared.run_writer()));
        let thread_shared = Arc::clone(&shared);
        let segment_thread = Some(spawn_thread("log-segments", move || thread_shared.run_segment_manager(files)));
        Ok((Self { shared, writer_thread, segment_thread, _directory: directory.clone() }, replay.records))
    }

    /// Queues `batch` without I/O. It is durable once [`LogListener::on_synced`] reports this ticket or a later one,
    /// which never happens after a failure. An empty batch returns the previous append's ticket.
    pub fn append(&self, batch: &RecordBatch) -> Ticket {
        self.shared.append(&batch.0, false)
    }

    /// Like [`Log::append`], but each frame with a part of `batch` is written twice before its sync. A sector of the last
    /// frame that later reads back as other bytes looks like a torn write, and then loses nothing.
    pub fn append_mirrored(&self, batch: &RecordBatch) -> Ticket {
        self.shared.append(&batch.0, true)
    }

    /// Starts a frame at most once per `interval_us`, from the next one on.
    pub fn set_min_sync_interval(&self, interval_us: u64) {
        self.shared.min_sync_interval_us.store(interval_us, Ordering::Relaxed);
    }

    /// Returns the ticket up to which the log is durable.
    pub fn get_synced_ticket(&self) -> Ticket {
        self.shared.synced_position.load(Ordering::Acquire)
    }

    /// Blocks until everything appended so far is durable.
    pub fn sync(&self) -> Result<()> {
        self.shared.wait_until_synced()
    }

    /// Returns the current end of the log, for a later [`Log::truncate_before`].
    pub fn get_mark(&self) -> Ticket {
        self.shared.queue.lock().end_position
    }

    /// Discards the records that were appended before `mark` was taken. It does no I/O, and takes effect only once
    /// everything appended before this call is durable, so records that replace the discarded ones need no wait.
    pub fn truncate_before(&self, mark: Ticket) {
        let mut queue = self.shared.queue.lock();
        let required_position = queue.end_position;
        assert!(mark <= required_position, "mark is past the end of the log: mark={mark}, end={required_position}");
        let truncations = &mut queue.segments.truncations;
        // Keep the oldest request, which is the first to become due, and the newest.
        truncations.truncate(1);
        truncations.push_back(Truncation { mark, required_position });
        self.shared.segment_signal.notify_one();
    }

    /// Returns how long the oldest record that is not durable has waited, or zero if there is none.
    pub fn get_backlog_age(&self) -> Duration {
        self.shared.queue.lock().get_oldest_append_time().map_or(Duration::ZERO, |time| time.elapsed())
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        self.shared.queue.lock().is_closing = true;
        self.shared.writer_signal.notify_all();
        if let Some(thread) = self.writer_thread.take() {
            thread.join().expect("the log writer does not panic");
        }
        self.shared.queue.lock().is_closed = true;
        self.shared.segment_signal.notify_one();
        if let Some(thread) = self.segment_thread.take() {
            thread.join().expect("the segment manager does not panic");
        }
    }
}
