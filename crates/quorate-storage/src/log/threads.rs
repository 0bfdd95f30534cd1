//! The log's queue, its writer thread and its segment manager. No I/O happens while the queue is locked.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use quorate_scheduling::ThreadPacer;

use super::frame::{self, BLOCK_BYTES, FRAME_HEADER_BYTES, FrameHeader};
use super::replay::Location;
use super::segments::{SegmentFiles, Truncation};
use super::trailer::write_trailer;
use super::{LogListener, LogOptions, Ticket};
use crate::error::{Result, StorageError};
use crate::file::StorageFile;

/// Unused segments that are kept open behind the current one.
const SPARE_SEGMENT_COUNT: usize = 2;
/// Truncated segments are kept for reuse up to this size, which is several seconds of the highest write rate.
const MAX_FREE_BYTES: u64 = 512 << 20;

pub(super) struct Segments {
    /// The segment of `location`, then the spare ones.
    pub writable_files: VecDeque<Arc<StorageFile>>,
    pub location: Location,
    pub segment_bytes: u64,
    /// The number and the first position of each segment that holds frames.
    pub starts: VecDeque<(u64, u64)>,
    pub truncations: VecDeque<Truncation>,
}

impl Segments {
    /// Reserves space for a frame. Returns `None` if that needs a spare segment and none is ready.
    fn reserve_frame(&mut self, frame_bytes: u64, start_position: u64) -> Option<(Arc<StorageFile>, Location)> {
        if self.location.offset + frame_bytes > self.segment_bytes {
            self.writable_files.get(1)?;
            self.writable_files.pop_front();
            self.location = Location { segment_number: self.location.segment_number + 1, offset: 0 };
        }
        let location = self.location;
        if location.offset == 0 {
            self.starts.push_back((location.segment_number, start_position));
        }
        self.location.offset += frame_bytes;
        Some((Arc::clone(&self.writable_files[0]), location))
    }

    /// Forgets the segments that end before `mark`, and returns the number of the first remaining one.
    fn remove_before(&mut self, mark: u64) -> u64 {
        // With `<`, the remaining first segment starts with a frame that is synced.
        while self.starts.get(1).is_some_and(|&(_, position)| position < mark) {
            self.starts.pop_front();
        }
        self.starts.front().map_or(self.location.segment_number, |&(number, _)| number)
    }
}

pub(super) struct Queue {
    /// Records that the writer has not taken. They end at `end_position`.
    pending: VecDeque<u8>,
    oldest_pending_time: Option<Instant>,
    pub end_position: u64,
    /// When the oldest record of the frame that is being written was appended.
    oldest_written_time: Option<Instant>,
    /// The end of the last append that is mirrored.
    mirrored_position: u64,
    /// The highest synced position that a frame header states.
    sealed_position: u64,
    pub segments: Segments,
    failure: Option<StorageError>,
    pub is_closing: bool,
    pub is_closed: bool,
}

impl Queue {
    pub fn new(end_position: u64, segments: Segments) -> Self {
        Self {
            pending: VecDeque::new(),
            oldest_pending_time: None,
            end_position,
            oldest_written_time: None,
            mirrored_position: 0,
            sealed_position: 0,
            segments,
            failure: None,
            is_closing: false,
            is_closed: false,
        }
    }

    /// Returns whether the pending records leave less than three quarters of a segment in the writable ones.
    fn is_short_of_space(&self) -> bool {
        let Segments { writable_files, location, segment_bytes, .. } = &self.segments;
        location.offset + self.pending.len() as u64 + segment_bytes * 3 / 4
            > writable_files.len() as u64 * segment_bytes
    }

    pub fn get_oldest_append_time(&self) -> Option<Instant> {
        self.oldest_written_time.or(self.oldest_pending_time)
    }
}

pub(super) struct Shared {
    path: PathBuf,
    options: LogOptions,
    pub queue: Mutex<Queue>,
    pub writer_signal: Condvar,
    pub segment_signal: Condvar,
    synced_signal: Condvar,
    /// Changes only while `queue` is locked.
    pub synced_position: AtomicU64,
    pub min_sync_interval_us: AtomicU64,
    /// `None` after a failure.
    listener: Mutex<Option<Box<dyn LogListener>>>,
}

impl Shared {
    pub fn new(path: PathBuf, options: LogOptions, queue: Mutex<Queue>, listener: Box<dyn LogListener>) -> Self {
        let position = queue.lock().end_position;
        Self {
            path,
            options,
            queue,
            writer_signal: Condvar::new(),
            segment_signal: Condvar::new(),
            synced_signal: Condvar::new(),
            synced_position: AtomicU64::new(position),
            min_sync_interval_us: AtomicU64::new(0),
            listener: Mutex::new(Some(listener)),
        }
    }

    pub fn append(&self, records: &[u8], is_mirrored: bool) -> Ticket {
        let mut queue = self.queue.lock();
        queue.end_position += records.len() as u64;
        let ticket = queue.end_position;
        if records.is_empty() || queue.failure.is_some() {
            return ticket;
        }
        if is_mirrored {
            queue.mirrored_position = ticket;
        }
        queue.oldest_pending_time.get_or_insert_with(Instant::now);
        let limit_bytes = self.options.max_backlog_bytes;
        if queue.pending.len() + records.len() > limit_bytes {
            self.set_failure(&mut queue, StorageError::BacklogExceeded { path: self.path.clone(), limit_bytes });
            return ticket;
        }
        queue.pending.extend(records);
        drop(queue);
        self.writer_signal.notify_one();
        ticket
    }

    pub fn wait_until_synced(&self) -> Result<()> {
        let mut queue = self.queue.lock();
        let position = queue.end_position;
        loop {
            match &queue.failure {
                Some(error) => return Err(error.clone()),
                None if self.synced_position.load(Ordering::Relaxed) >= position => return Ok(()),
                None => self.synced_signal.wait(&mut queue),
            }
        }
    }

    pub fn run_writer(&self) {
        // A frame may fill a segment. Its size limits the bytes per sync, and so the throughput of a slow disk.
        let max_frame_bytes = self.queue.lock().segments.segment_bytes as usize;
        let mut storage = vec![0; max_frame_bytes + BLOCK_BYTES];
        let alignment_bytes = storage.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        let buffer = &mut storage[alignment_bytes..][..max_frame_bytes];
        let mut queue = self.queue.lock();
        let (mut is_seal_due, mut pacer) = (false, ThreadPacer::start());
        while queue.failure.is_none() {
            let is_unsealed = queue.sealed_position < queue.end_position;
            if !queue.pending.is_empty() || (is_unsealed && (is_seal_due || queue.is_closing)) {
                is_seal_due = false;
                pacer.start_pass();
                let earliest =
                    Instant::now() + Duration::from_micros(self.min_sync_interval_us.load(Ordering::Relaxed));
                self.commit_frame(&mut queue, buffer);
                MutexGuard::unlocked(&mut queue, || pacer.finish_pass(Some(earliest)));
            } else if queue.is_closing {
                break;
            } else if is_unsealed {
                is_seal_due = self.writer_signal.wait_for(&mut queue, self.options.seal_delay).timed_out();
            } else {
                is_seal_due = false;
                self.writer_signal.wait(&mut queue);
            }
        }
        drop(queue);
        self.report_failure();
    }

    /// Writes and syncs one frame of pending records, or waits for a spare segment.
    fn commit_frame(&self, queue: &mut MutexGuard<Queue>, buffer: &mut [u8]) {
        let start_position = queue.end_position - queue.pending.len() as u64;
        let (payload_bytes, copy_count) = match queue.mirrored_position > start_position {
            true => frame::measure_mirrored_payload(queue.pending.make_contiguous(), buffer.len()),
            false => (frame::measure_payload(queue.pending.make_contiguous(), buffer.len()), 1),
        };
        let frame_bytes = frame::compute_frame_bytes(payload_bytes);
        let copies = &mut buffer[..copy_count * frame_bytes];
        let Some((file, location)) = queue.segments.reserve_frame(copies.len() as u64, start_position) else {
            return self.writer_signal.wait(queue);
        };
        if location.offset == 0 {
            self.segment_signal.notify_one();
        }
        copies[FRAME_HEADER_BYTES..][..payload_bytes].copy_from_slice(&queue.pending.as_slices().0[..payload_bytes]);
        queue.pending.drain(..payload_bytes);
        queue.oldest_written_time = queue.oldest_pending_time;
        if queue.pending.is_empty() {
            // `clear` also rewinds the ring, which keeps the records contiguous.
            queue.pending.clear();
            queue.oldest_pending_time = None;
        }
        let end_position = start_position + payload_bytes as u64;
        let synced_position = self.synced_position.load(Ordering::Relaxed);
        queue.sealed_position = synced_position;
        let result = MutexGuard::unlocked(queue, || {
            let header = FrameHeader {
                segment_number: location.segment_number,
                start_position,
                synced_position,
                payload_bytes: payload_bytes as u32,
                payload_checksum: xxhash_rust::xxh3::xxh3_64(&copies[FRAME_HEADER_BYTES..][..payload_bytes]),
            };
            let (frame, mirror) = copies.split_at_mut(frame_bytes);
            frame[..FRAME_HEADER_BYTES].copy_from_slice(&header.encode(location.offset));
            write_trailer(&header, frame);
            if !mirror.is_empty() {
                mirror.copy_from_slice(frame);
                mirror[..FRAME_HEADER_BYTES].copy_from_slice(&header.encode(location.offset + frame_bytes as u64));
            }
            file.write_at(copies, location.offset).and_then(|()| file.sync())
        });
        match result {
            Ok(()) => self.complete_frame(queue, end_position),
            Err(error) => self.set_failure(queue, error),
        }
    }

    /// Reports that the log is synced up to `position`.
    fn complete_frame(&self, queue: &mut MutexGuard<Queue>, position: u64) {
        if queue.failure.is_some() {
            return;
        }
        queue.oldest_written_time = None;
        let has_advanced = self.synced_position.swap(position, Ordering::Release) < position;
        let has_truncation = !queue.segments.truncations.is_empty();
        MutexGuard::unlocked(queue, || {
            if let Some(listener) = self.listener.lock().as_mut().filter(|_| has_advanced) {
                listener.on_synced(position);
            }
            self.synced_signal.notify_all();
            if has_truncation {
                self.segment_signal.notify_one();
            }
        });
    }

    pub fn run_segment_manager(&self, mut files: SegmentFiles) {
        let mut queue = self.queue.lock();
        while queue.failure.is_none() {
            let synced_position = self.synced_position.load(Ordering::Relaxed);
            let truncation = queue.segments.truncations.pop_front_if(|due| due.required_position <= synced_position);
            let result = if let Some(truncation) = truncation {
                if truncation.mark <= files.start_position {
                    continue;
                }
                let first_number = queue.segments.remove_before(truncation.mark);
                let max_free_count = (MAX_FREE_BYTES / files.segment_bytes) as usize;
                MutexGuard::unlocked(&mut queue, || files.truncate(first_number, truncation, max_free_count))
            } else if queue.is_closed {
                break;
            } else if queue.segments.writable_files.len() <= SPARE_SEGMENT_COUNT {
                let is_urgent = || self.queue.lock().is_short_of_space();
                let add_spare = || files.add_segment(is_urgent).and_then(|number| files.open_for_writing(number));
                MutexGuard::unlocked(&mut queue, add_spare).map(|file| {
                    queue.segments.writable_files.push_back(Arc::new(file));
                    self.writer_signal.notify_all();
                })
            } else {
                self.segment_signal.wait(&mut queue);
                Ok(())
            };
            if let Err(error) = result {
                self.set_failure(&mut queue, error);
            }
        }
        drop(queue);
        self.report_failure();
    }

    fn set_failure(&self, queue: &mut Queue, error: StorageError) {
        queue.failure.get_or_insert(error);
        for signal in [&self.writer_signal, &self.segment_signal, &self.synced_signal] {
            signal.notify_all();
        }
    }

    fn report_failure(&self) {
        let Some(error) = self.queue.lock().failure.clone() else { return };
        if let Some(mut listener) = self.listener.lock().take() {
            listener.on_failure(error);
        }
    }
}
