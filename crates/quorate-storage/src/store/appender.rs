//! Copies outcomes from the memory tables to the last segment, syncs it, and records the sync in the control file.

use std::path::Path;
use std::sync::Arc;

use quorate_types::IntentKey;

use super::digest::{Digest, PrefixDigest};
use super::key_hashes::KeyHashFile;
use super::output::{FileOutput, Pace};
use super::segment::{Layout, encode_record, encode_segment_header};
use super::table::MemoryTable;
use crate::control::ControlFile;
use crate::error::{IoContext, Result};
use crate::file::{self, BACKGROUND_WRITE_BYTES, StorageFile};

pub(super) const CONTROL_FILE_NAME: &str = "control";
const CONTROL_MAGIC: [u8; 4] = *b"QROS";

pub(crate) fn format_directory(path: &Path) -> Result<()> {
    ControlFile::create(&path.join(CONTROL_FILE_NAME), CONTROL_MAGIC, [0; 5])
}

/// The store's control file.
pub(super) struct Checkpoint {
    file: ControlFile<5>,
    /// This many outcomes are durable. Fewer valid ones are corruption.
    pub synced_count: u64,
    pub segment_capacity: u64,
    /// Retention has finished with the segments before this one.
    pub retention_cursor: u64,
    /// The digest of the synced records after the full segments. It is zero in a file of an earlier release.
    pub tail_digest: Digest,
    /// The epoch that has synced the newest outcomes. It is zero in a file of an earlier release.
    pub epoch: u64,
}

impl Checkpoint {
    /// `segment_capacity` applies only to a store that was never opened, or whose control file is lost.
    pub fn open(directory: &Path, segment_capacity: u64) -> Result<Self> {
        let path = directory.join(CONTROL_FILE_NAME);
        let file = match ControlFile::open(&path, CONTROL_MAGIC) {
            Err(error) if error.is_corrupt() => {
                tracing::error!(%error, "restoring the outcome store's control file from the segments");
                std::fs::create_dir_all(directory).add_context("create", directory)?;
                file::sync_parent(directory)?;
                // A segment is created only after the previous one is synced.
                let names = file::list_file_names(directory)?;
                let full_count = names.iter().filter_map(|name| Layout::parse_segment_name(name)).max().unwrap_or(0);
                ControlFile::create(&path, CONTROL_MAGIC, [full_count * segment_capacity, segment_capacity, 0, 0, 0])?;
                ControlFile::open(&path, CONTROL_MAGIC)?
            }
            result => result?,
        };
        let [synced_count, stored_capacity, retention_cursor, tail_digest, epoch] = file.get_values();
        let segment_capacity = if stored_capacity == 0 { segment_capacity } else { stored_capacity };
        Ok(Self { file, synced_count, segment_capacity, retention_cursor, tail_digest: Digest(tail_digest), epoch })
    }

    pub fn write(&mut self) -> Result<()> {
        self.file.write_values([
            self.synced_count,
            self.segment_capacity,
            self.retention_cursor,
            self.tail_digest.0,
            self.epoch,
        ])
    }
}

pub(super) struct Appender {
    layout: Layout,
    pub checkpoint: Checkpoint,
    /// The digest of the full segments that are synced.
    full_digest: Digest,
    written_count: u64,
    /// The segment that holds sequence `written_count`, unless that is its first.
    file: Option<StorageFile>,
    buffer: Vec<u8>,
    key_hashes: KeyHashFile,
    /// The keys of the written records that are not synced.
    unsynced_keys: Vec<IntentKey>,
}

impl Appender {
    /// `tail_keys` are those of the last segment, unless that is full.
    pub fn open(
        layout: Layout,
        checkpoint: Checkpoint,
        full_digest: Digest,
        tail_keys: Vec<IntentKey>,
    ) -> Result<Self> {
        let written_count = checkpoint.synced_count;
        let key_hashes = KeyHashFile::open(&layout)?;
        key_hashes.write_hashes(written_count - tail_keys.len() as u64, tail_keys.into_iter())?;
        file::sync_directory(&layout.directory)?;
        let file = match layout.split_sequence(written_count) {
            (_, 0) => None,
            (segment_number, _) => Some(StorageFile::open_writable(&layout.get_segment_path(segment_number), 0)?),
        };
        let (buffer, unsynced_keys) = (Vec::new(), Vec::new());
        Ok(Self { layout, checkpoint, full_digest, written_count, file, buffer, key_hashes, unsynced_keys })
    }

    pub fn get_synced_digest(&self) -> PrefixDigest {
        let Checkpoint { synced_count, tail_digest, .. } = self.checkpoint;
        PrefixDigest { count: synced_count, full_segments: self.full_digest, tail: tail_digest }
    }

    /// Writes the outcomes below sequence `end_count`. A full segment is synced before the next one is created.
    pub fn write_outcomes(&mut self, tables: &[Arc<MemoryTable>], end_count: u64) -> Result<()> {
        while self.written_count < end_count {
            let (segment_number, first_index) = self.layout.split_sequence(self.written_count);
            let table = &tables[(segment_number - tables[0].segment_number) as usize];
            let segment_end = (segment_number + 1) * self.layout.segment_capacity;
            let piece_count = (BACKGROUND_WRITE_BYTES / super::segment::RECORD_BYTES) as u64;
            let piece_end = end_count.min(segment_end).min(self.written_count + piece_count);
            self.buffer.clear();
            for (index, sequence) in (first_index..).zip(self.written_count..piece_end) {
                self.buffer.extend_from_slice(&encode_record(&table.get_bytes(index), sequence));
                self.unsynced_keys.push(table.get_key(index));
            }
            let file = match &self.file {
                Some(file) => file,
                None => self.file.insert(self.create_segment(segment_number)?),
            };
            file.write_paced_at(&self.buffer, Layout::get_record_offset(first_index))?;
            self.written_count = piece_end;
            if piece_end == segment_end {
                self.sync()?;
                self.file = None;
            }
        }
        Ok(())
    }

    pub fn sync(&mut self) -> Result<()> {
        if let Some(file) = &self.file
            && self.checkpoint.synced_count < self.written_count
        {
            file.sync()?;
            for (sequence, &key) in (self.checkpoint.synced_count..).zip(&self.unsynced_keys) {
                self.checkpoint.tail_digest += Digest::from_key(sequence, key);
            }
            if self.written_count.is_multiple_of(self.layout.segment_capacity) {
                self.full_digest += std::mem::take(&mut self.checkpoint.tail_digest);
            }
            self.key_hashes.write_hashes(self.checkpoint.synced_count, self.unsynced_keys.drain(..))?;
            self.checkpoint.synced_count = self.written_count;
            self.checkpoint.write()?;
        }
        Ok(())
    }

    /// Returns whether a segment that is not full has a file.
    pub fn has_partial_segment(&self) -> bool {
        self.file.is_some()
    }

    /// Adds the remaining written records to `copy`, and atomically replaces its segment, which may have become full.
    pub fn replace_segment(&mut self, mut copy: SegmentCopy) -> Result<()> {
        let number = copy.table.segment_number;
        copy.extend_to(self.written_count, Pace::Unlimited)?;
        copy.file.publish(&self.layout.get_segment_path(number))?;
        if self.file.is_some() && self.layout.split_sequence(self.written_count).0 == number {
            self.file = Some(StorageFile::open_writable(&self.layout.get_segment_path(number), 0)?);
        }
        Ok(())
    }

    fn create_segment(&self, segment_number: u64) -> Result<StorageFile> {
        let path = self.layout.get_segment_path(segment_number);
        let file = StorageFile::create_temporary(&path)?;
        file.write_at(&encode_segment_header(0, segment_number), 0)?;
        file.publish(&path)?;
        StorageFile::open_writable(&path, 0)
    }
}

/// The temporary file that replaces the segment of a table. Most of it is written without the appender's lock.
pub(super) struct SegmentCopy<'a> {
    layout: &'a Layout,
    table: &'a MemoryTable,
    file: StorageFile,
    record_count: usize,
}

impl<'a> SegmentCopy<'a> {
    pub fn create(layout: &'a Layout, table: &'a MemoryTable) -> Result<Self> {
        let file = StorageFile::create_temporary(&layout.get_segment_path(table.segment_number))?;
        file.write_at(&encode_segment_header(0, table.segment_number), 0)?;
        Ok(Self { layout, table, file, record_count: 0 })
    }

    /// Adds the table's records below `end_sequence`.
    pub fn extend_to(&mut self, end_sequence: u64, pace: Pace) -> Result<()> {
        let first_sequence = self.table.segment_number * self.layout.segment_capacity;
        let end_index = (end_sequence - first_sequence).min(self.layout.segment_capacity) as usize;
        let mut output = FileOutput::new(&self.file, Layout::get_record_offset(self.record_count), pace);
        for index in self.record_count..end_index {
            output.write(&encode_record(&self.table.get_bytes(index), first_sequence + index as u64))?;
        }
        self.record_count = self.record_count.max(end_index);
        output.finish()
    }
}
