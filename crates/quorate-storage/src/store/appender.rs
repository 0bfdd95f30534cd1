//! Copies outcomes from the memory tables to the last segment, syncs it, and records the sync in the control file.

use std::path::Path;
use std::sync::Arc;

use quorate_types::{IntentKey, Outcome};

use super::digest::{Digest, PrefixDigest};
use super::key_hashes::KeyHashFile;
use super::record::{RECORD_BYTES, RecordEncoder};
use super::segment::{Layout, encode_segment_header};
use super::table::MemoryTable;
use crate::control::ControlFile;
use crate::error::{IoContext, Result};
use crate::file::{self, StorageFile};

pub(super) const CONTROL_FILE_NAME: &str = "control";
/// The writer takes what has arrived since its last poll, up to 1 MiB of records. Each write costs a request to the disk, so
/// larger ones keep that cost constant as the rate rises.
const MAX_PIECE_COUNT: u64 = 8192;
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
    /// The digest of the synced records after the full segments. It is zero in a restored control file.
    pub tail_digest: Digest,
    /// The epoch that has synced the newest outcomes. It is zero in a restored control file.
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
    /// Its offset is the end of the request data in `file`.
    encoder: RecordEncoder,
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
        let data_offset = file.as_ref().map_or(Ok(0), StorageFile::get_length)?.max(layout.get_data_offset(0));
        let (encoder, unsynced_keys) = (RecordEncoder { data_offset, ..RecordEncoder::default() }, Vec::new());
        Ok(Self { layout, checkpoint, full_digest, written_count, file, encoder, key_hashes, unsynced_keys })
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
            let piece_end = end_count.min(segment_end).min(self.written_count + MAX_PIECE_COUNT);
            let indexes = first_index..first_index + (piece_end - self.written_count) as usize;
            table.encode_records(indexes.clone(), self.written_count, &mut self.encoder);
            self.unsynced_keys.extend(indexes.map(|index| table.get_key(index)));
            let file = match &self.file {
                Some(file) => file,
                None => self.file.insert(self.create_segment(segment_number)?),
            };
            // In this order, a killed process leaves no record without its request data.
            file.write_through_at(&self.encoder.request_data, self.encoder.data_offset)?;
            file.write_through_at(&self.encoder.records, Layout::get_record_offset(first_index))?;
            self.encoder.clear_written_data();
            self.written_count = piece_end;
            if piece_end == segment_end {
                self.sync()?;
                (self.file, self.encoder.data_offset) = (None, self.layout.get_data_offset(0));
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

    /// Durably replaces the written records among `outcomes`, which have sequence numbers that are not in a full segment.
    /// A crash leaves each record with its old or its new value.
    pub fn overwrite_records(&mut self, outcomes: &[(u64, Outcome)]) -> Result<()> {
        let written = Vec::from_iter(outcomes.iter().filter(|(sequence, _)| *sequence < self.written_count));
        let Some(file) = self.file.as_ref().filter(|_| !written.is_empty()) else { return Ok(()) };
        written.iter().for_each(|(sequence, outcome)| self.encoder.add_outcome(*sequence, outcome));
        file.write_paced_at(&self.encoder.request_data, self.encoder.data_offset)?;
        file.sync()?;
        for ((sequence, _), record) in written.into_iter().zip(self.encoder.records.chunks(RECORD_BYTES)) {
            file.write_at(record, Layout::get_record_offset(self.layout.split_sequence(*sequence).1))?;
        }
        self.encoder.clear_written_data();
        file.sync()
    }

    fn create_segment(&self, segment_number: u64) -> Result<StorageFile> {
        let path = self.layout.get_segment_path(segment_number);
        let file = StorageFile::create_temporary(&path)?;
        file.write_at(&encode_segment_header(0, segment_number), 0)?;
        file.publish(&path)?;
        StorageFile::open_writable(&path, 0)
    }
}
