//! The file `manifest`: what each full segment holds, and which files the store has written or verified itself.
//!
//! A file's *stamp* is a hash of its inode number, length and modification time. A start reads only the files whose
//! stamps have changed. The file has one entry of 128 bytes per segment: the fields of [`SegmentEntry`], little-endian,
//! zeros, and a CRC-32 that starts from the segment's number. `manifest-copy` is equal, because the digest of dropped
//! records exists nowhere else. An entry that both have lost is computed again from the segment.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use bytes::{Buf, BufMut};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::bounds::Bounds;
use super::digest::Digest;
use super::segment::Layout;
use crate::control::{verify_checksum, write_checksum};
use crate::error::Result;
use crate::file::StorageFile;

pub(super) const FILE_NAMES: [&str; 2] = ["manifest", "manifest-copy"];
const ENTRY_BYTES: usize = 128;

/// Matches no file.
pub(super) const NO_STAMP: u64 = 0;

pub(super) fn read_stamp(path: &Path) -> u64 {
    fs::metadata(path).map_or(NO_STAMP, |metadata| {
        let values = [metadata.ino(), metadata.len(), metadata.mtime() as u64, metadata.mtime_nsec() as u64];
        xxh3_64(values.map(u64::to_le_bytes).as_flattened())
    })
}

/// Returns the stamp of a file that the store has just completed. The kernel's own times are milliseconds apart, so
/// another executor's file could have the same one, and a copy of it in place would then keep the stamp.
pub(super) fn create_stamp(path: &Path) -> u64 {
    // Only the owner may set the time.
    _ = File::open(path).and_then(|file| file.set_modified(SystemTime::now()));
    read_stamp(path)
}

#[derive(Clone, Copy)]
pub(super) struct SegmentEntry {
    /// Covers the dropped records too, so it never changes.
    pub digest: Digest,
    /// Covers the records that the file retains, whether intact or damaged.
    pub retained_digest: Digest,
    /// The value of `retained_digest` before the last rewrite, which a crash may have interrupted.
    pub previous_digest: Digest,
    pub segment_stamp: u64,
    /// Ties the stamp of the index run that ends with this segment to the digests of the run's segments.
    pub run_stamp: u64,
    pub bounds: Bounds,
    /// If `retained_digest` differs from `digest`, a repair has caused that, and not the retention.
    pub has_only_repair_drops: bool,
    /// No repair has written a key into this segment that the store had elsewhere.
    pub is_deduplicated: bool,
}

impl SegmentEntry {
    pub fn new(digest: Digest, bounds: Bounds, segment_stamp: u64) -> Self {
        Self {
            digest,
            retained_digest: digest,
            previous_digest: digest,
            segment_stamp,
            run_stamp: NO_STAMP,
            bounds,
            has_only_repair_drops: false,
            is_deduplicated: true,
        }
    }

    /// Returns whether the retention has dropped outcomes. The unused indexes of a segment that damage has sealed have no digest.
    pub fn has_expired_records(&self) -> bool {
        self.retained_digest != self.digest && !self.has_only_repair_drops
    }

    /// Returns whether a file whose records have `retained_digest` is a version of this segment.
    pub fn matches_digest(&self, retained_digest: Digest) -> bool {
        [self.digest, self.retained_digest, self.previous_digest].contains(&retained_digest)
    }

    fn encode(&self, segment_number: u64) -> [u8; ENTRY_BYTES] {
        let mut bytes = [0; ENTRY_BYTES];
        let mut output = &mut bytes[..];
        let Self { digest, retained_digest, previous_digest, segment_stamp, run_stamp, bounds, .. } = *self;
        let Bounds { first_ms, last_ms, first_slot, last_slot, has_provisional } = bounds;
        [
            digest.0,
            retained_digest.0,
            previous_digest.0,
            segment_stamp,
            run_stamp,
            first_ms,
            last_ms,
            first_slot,
            last_slot,
        ]
        .into_iter()
        .for_each(|value| output.put_u64_le(value));
        output.put_slice(&[has_provisional.into(), self.has_only_repair_drops.into(), self.is_deduplicated.into()]);
        write_checksum(&mut bytes, segment_number);
        bytes
    }

    fn decode(bytes: &[u8], segment_number: u64) -> Option<Self> {
        let mut input = verify_checksum(bytes, segment_number).ok()?;
        Some(Self {
            digest: Digest(input.get_u64_le()),
            retained_digest: Digest(input.get_u64_le()),
            previous_digest: Digest(input.get_u64_le()),
            segment_stamp: input.get_u64_le(),
            run_stamp: input.get_u64_le(),
            bounds: Bounds {
                first_ms: input.get_u64_le(),
                last_ms: input.get_u64_le(),
                first_slot: input.get_u64_le(),
                last_slot: input.get_u64_le(),
                has_provisional: input.get_u8() != 0,
            },
            has_only_repair_drops: input.get_u8() != 0,
            is_deduplicated: input.get_u8() != 0,
        })
    }
}

pub(super) struct Manifest {
    files: [StorageFile; 2],
    /// Indexed by the segment number. While the store is open, every indexed segment has an entry.
    entries: Mutex<Vec<Option<SegmentEntry>>>,
}

impl Manifest {
    /// Takes each entry from the first file that has it intact, and makes both files equal.
    pub fn open(layout: &Layout) -> Result<Self> {
        let [first, second] = FILE_NAMES.map(|name| StorageFile::open_or_create(&layout.directory.join(name)));
        let files = [first?, second?];
        let contents = [files[0].read_intact_bytes()?, files[1].read_intact_bytes()?];
        let mut entries = Vec::new();
        for index in 0..contents[0].len().max(contents[1].len()) / ENTRY_BYTES {
            let (number, offset) = (index as u64, index * ENTRY_BYTES);
            let copies = contents.each_ref().map(|bytes| bytes.get(offset..offset + ENTRY_BYTES));
            let entry = copies.into_iter().find_map(|bytes| SegmentEntry::decode(bytes?, number));
            if let Some(entry) = entry.filter(|_| copies[0] != copies[1]) {
                files.iter().try_for_each(|file| file.write_at(&entry.encode(number), offset as u64))?;
            }
            entries.push(entry);
        }
        let manifest = Self { files, entries: Mutex::new(entries) };
        if contents[0] != contents[1] {
            manifest.sync()?;
        }
        Ok(manifest)
    }

    pub fn find_entry(&self, segment_number: u64) -> Option<SegmentEntry> {
        self.entries.lock().get(segment_number as usize).copied().flatten()
    }

    /// Replaces an entry with the result of `update`, unless that is `None`. It does not sync.
    pub fn update_entry(
        &self,
        segment_number: u64,
        update: impl FnOnce(Option<SegmentEntry>) -> Option<SegmentEntry>,
    ) -> Result<()> {
        let (mut entries, index) = (self.entries.lock(), segment_number as usize);
        if entries.len() <= index {
            entries.resize(index + 1, None);
        }
        let Some(entry) = update(entries[index]) else { return Ok(()) };
        entries[index] = Some(entry);
        let bytes = entry.encode(segment_number);
        self.files.iter().try_for_each(|file| file.write_at(&bytes, segment_number * ENTRY_BYTES as u64))
    }

    pub fn sync(&self) -> Result<()> {
        self.files.iter().try_for_each(StorageFile::sync)
    }

    /// Removes the entries from `segment_count` on, whose segments will be written anew.
    pub fn truncate(&self, segment_count: u64) -> Result<()> {
        let mut entries = self.entries.lock();
        if entries.len() as u64 > segment_count {
            entries.truncate(segment_count as usize);
            self.files.iter().try_for_each(|file| file.truncate(segment_count * ENTRY_BYTES as u64))?;
            self.sync()?;
        }
        Ok(())
    }

    /// Returns `None` if one of `segments` has no entry.
    pub fn sum_digests(&self, segments: Range<u64>) -> Option<Digest> {
        let entries = self.entries.lock();
        entries.get(segments.start as usize..segments.end as usize)?.iter().map(|entry| Some((*entry)?.digest)).sum()
    }

    pub fn is_segment_unchanged(&self, layout: &Layout, segment_number: u64) -> bool {
        let stamp = read_stamp(&layout.get_segment_path(segment_number));
        stamp != NO_STAMP && self.find_entry(segment_number).is_some_and(|entry| entry.segment_stamp == stamp)
    }

    /// Returns whether the run of `segments` is the file that was recorded, for segments with the present digests.
    pub fn is_run_unchanged(&self, layout: &Layout, segments: &Range<u64>) -> bool {
        let stamp = self.bind_run_stamp(segments, read_stamp(&layout.get_run_path(segments)));
        stamp != NO_STAMP && self.find_entry(segments.end - 1).is_some_and(|entry| entry.run_stamp == stamp)
    }

    /// Durably records that the file with `stamp` is the index of `segments`.
    pub fn record_run(&self, segments: &Range<u64>, stamp: u64) -> Result<()> {
        let run_stamp = self.bind_run_stamp(segments, stamp);
        self.update_entry(segments.end - 1, |entry| Some(SegmentEntry { run_stamp, ..entry? }))?;
        self.sync()
    }

    /// Makes the next start verify the run of `segments` and all of them.
    pub fn forget_run(&self, segments: &Range<u64>) -> Result<()> {
        self.record_run(segments, NO_STAMP)
    }

    fn bind_run_stamp(&self, segments: &Range<u64>, stamp: u64) -> u64 {
        let digest = self.sum_digests(segments.clone()).filter(|_| stamp != NO_STAMP);
        digest.map_or(NO_STAMP, |digest| xxh3_64([stamp, digest.0].map(u64::to_le_bytes).as_flattened()))
    }
}
