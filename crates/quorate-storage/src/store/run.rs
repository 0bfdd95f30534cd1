//! An index run: an immutable file that maps key hashes to the sequence numbers of a range of segments.
//!
//! The file is a header page, the filter, padding to a page, and the index pages. The hash selects the page, so a
//! look-up takes one read and no directory in memory. A run is derived from the segments and can be rebuilt.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::{Buf, BufMut};

use super::filter::{FILTER_BLOCK_BYTES, Filter, FilterShape, WORDS_PER_BLOCK};
use super::page::{IndexEntry, PAGE_BYTES, Page, scale_hash};
use super::segment::Layout;
use crate::control::{verify_checksum, write_checksum};
use crate::error::{DecodeError, Result, StorageError};
use crate::file::{self, StorageFile};

pub const RUN_HEADER_BYTES: usize = 60;
const RUN_MAGIC: [u8; 4] = *b"QRIX";
const SEQUENTIAL_READ_BYTES: usize = 256 << 10;

/// Stored little-endian in field order, between the magic and a CRC-32.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunHeader {
    pub segments: Range<u64>,
    pub entry_count: u64,
    /// Hashes are scaled to this many pages.
    pub home_page_count: u64,
    /// The home pages and the pages that hold their overflow.
    pub page_count: u64,
    pub filter_block_count: u64,
    pub filter_checksum: u32,
}

impl RunHeader {
    pub fn encode(&self) -> [u8; RUN_HEADER_BYTES] {
        let mut bytes = [0; RUN_HEADER_BYTES];
        let mut output = &mut bytes[..];
        output.put_slice(&RUN_MAGIC);
        let Self { segments, entry_count, home_page_count, page_count, filter_block_count, .. } = self;
        [&segments.start, &segments.end, entry_count, home_page_count, page_count, filter_block_count]
            .into_iter()
            .for_each(|&value| output.put_u64_le(value));
        output.put_u32_le(self.filter_checksum);
        write_checksum(&mut bytes, 0);
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut input = verify_checksum(bytes.get(..RUN_HEADER_BYTES).ok_or(DecodeError::Truncated)?, 0)?;
        DecodeError::check_equal("magic", u32::from_be_bytes(RUN_MAGIC).into(), input.get_u32().into())?;
        Ok(Self {
            segments: input.get_u64_le()..input.get_u64_le(),
            entry_count: input.get_u64_le(),
            home_page_count: input.get_u64_le(),
            page_count: input.get_u64_le(),
            filter_block_count: input.get_u64_le(),
            filter_checksum: input.get_u32_le(),
        })
    }

    pub(super) fn get_page_offset(&self, page_number: u64) -> u64 {
        let filter_page_count = (self.filter_block_count * FILTER_BLOCK_BYTES as u64).div_ceil(PAGE_BYTES as u64);
        (1 + filter_page_count + page_number) * PAGE_BYTES as u64
    }
}

pub(super) struct Run {
    pub header: RunHeader,
    pub first_sequence: u64,
    file: StorageFile,
    /// It was read before the header.
    file_version: (u64, i64, i64),
    is_corrupt: AtomicBool,
}

impl Run {
    pub fn open(layout: &Layout, segments: &Range<u64>) -> Result<Self> {
        let path = layout.get_run_path(segments);
        let file = StorageFile::open_read_only(&path)?;
        let (file_version, mut bytes) = (file.read_version()?, [0; RUN_HEADER_BYTES]);
        file.read_at(&mut bytes, 0)?;
        let header = RunHeader::decode(&bytes)
            .and_then(|header| {
                DecodeError::check_equal("first segment", segments.start, header.segments.start)?;
                DecodeError::check_equal("end segment", segments.end, header.segments.end).map(|()| header)
            })
            .map_err(|cause| cause.into_corrupt(&path, 0))?;
        file.check_length(header.get_page_offset(header.page_count))?;
        Ok(Self {
            header,
            first_sequence: segments.start * layout.segment_capacity,
            file,
            file_version,
            is_corrupt: false.into(),
        })
    }

    pub fn remove_file(&self) -> Result<()> {
        file::remove_file(self.file.get_path())
    }

    /// Returns whether a read has found damage. The indexer then replaces the run.
    pub fn is_corrupt(&self) -> bool {
        self.is_corrupt.load(Ordering::Relaxed)
    }

    pub fn get_filter_shape(&self) -> FilterShape {
        let RunHeader { entry_count, filter_block_count: block_count, .. } = self.header;
        FilterShape { entry_count, block_count, word_count: WORDS_PER_BLOCK }
    }

    /// Returns the stored filter or, if that is corrupt, one that matches every hash.
    pub fn load_filter(&self, shape: FilterShape) -> Result<Filter> {
        match self.read_filter(shape) {
            Err(error) if error.is_corrupt() => {
                let mut filter = Filter::new(shape);
                (0..shape.block_count).for_each(|_| filter.push_block(std::iter::repeat(u64::MAX)));
                Ok(filter)
            }
            result => result,
        }
    }

    fn read_filter(&self, shape: FilterShape) -> Result<Filter> {
        let (mut filter, mut hasher) = (Filter::new(shape), crc32fast::Hasher::new());
        let mut buffer = vec![0; SEQUENTIAL_READ_BYTES];
        let filter_bytes = shape.block_count as usize * FILTER_BLOCK_BYTES;
        for offset in (0..filter_bytes).step_by(SEQUENTIAL_READ_BYTES) {
            let piece = &mut buffer[..SEQUENTIAL_READ_BYTES.min(filter_bytes - offset)];
            self.read_at(piece, (PAGE_BYTES + offset) as u64)?;
            hasher.update(piece);
            for block in piece.as_chunks::<FILTER_BLOCK_BYTES>().0 {
                filter.push_block(block.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word)));
            }
        }
        DecodeError::check_equal("filter checksum", self.header.filter_checksum.into(), hasher.finalize().into())
            .map_err(|cause| self.report_error(cause.into_corrupt(self.file.get_path(), PAGE_BYTES as u64)))?;
        Ok(filter)
    }

    /// Appends to `sequences` the sequence numbers of all entries with `hash`.
    pub fn find_sequences(&self, hash: u64, sequences: &mut Vec<u64>) -> Result<()> {
        self.search_pages(hash, sequences).and_then(|()| self.check_unchanged())
    }

    /// Reports corruption if another process has written to the file. Its pages may then be another history's, which verify
    /// but lack some keys. A write changes the version first, so this follows the reads that it confirms.
    fn check_unchanged(&self) -> Result<()> {
        if self.file.read_version()? == self.file_version {
            return Ok(());
        }
        Err(self.report_error(DecodeError::Modified.into_corrupt(self.file.get_path(), 0)))
    }

    fn search_pages(&self, hash: u64, sequences: &mut Vec<u64>) -> Result<()> {
        let mut bytes = [0; PAGE_BYTES];
        for page_number in scale_hash(hash, self.header.home_page_count)..self.header.page_count {
            let page = self.read_page(&mut bytes, page_number)?;
            for entry in page.iterate_from(hash) {
                if entry.hash > hash {
                    return Ok(());
                }
                sequences.push(self.first_sequence + entry.offset);
            }
            if !page.has_overflow {
                break;
            }
        }
        Ok(())
    }

    /// Returns the hash of each of `sequences` that has an entry in an intact page. It reads the whole run.
    pub fn find_hashes(&self, sequences: &BTreeSet<u64>) -> Result<HashMap<u64, u64>> {
        let (mut bytes, mut hashes) = ([0; PAGE_BYTES], HashMap::new());
        for page_number in 0..self.header.page_count {
            let page = match self.read_page(&mut bytes, page_number) {
                Err(error) if error.is_corrupt() => continue,
                result => result?,
            };
            let entries = page.iterate_from(0).map(|entry| (self.first_sequence + entry.offset, entry.hash));
            hashes.extend(entries.filter(|(sequence, _)| sequences.contains(sequence)));
        }
        // It only marks the run as corrupt, since an unrelated write leaves the other pages valid.
        _ = self.check_unchanged();
        Ok(hashes)
    }

    /// Verifies the same share of the pages as `sequences` is of the run's sequence numbers.
    pub fn verify_pages(&self, layout: &Layout, sequences: Range<u64>) -> Result<()> {
        let sequence_count = (self.header.segments.end - self.header.segments.start) * layout.segment_capacity;
        let to_page_number = |sequence| (sequence - self.first_sequence) * self.header.page_count / sequence_count;
        let mut page_numbers = to_page_number(sequences.start)..to_page_number(sequences.end);
        page_numbers.try_for_each(|page_number| self.read_page(&mut [0; PAGE_BYTES], page_number).map(drop))
    }

    fn read_page<'a>(&self, bytes: &'a mut [u8; PAGE_BYTES], page_number: u64) -> Result<Page<'a>> {
        self.read_at(bytes, self.header.get_page_offset(page_number))?;
        self.decode_page(bytes, page_number)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        self.file.read_at(buffer, offset).map_err(|error| self.report_error(error))
    }

    fn decode_page<'a>(&self, bytes: &'a [u8], page_number: u64) -> Result<Page<'a>> {
        Page::decode(bytes, page_number).map_err(|cause| {
            let offset = self.header.get_page_offset(page_number);
            self.report_error(cause.into_corrupt(self.file.get_path(), offset))
        })
    }

    fn report_error(&self, error: StorageError) -> StorageError {
        if error.is_corrupt() && !self.is_corrupt.swap(true, Ordering::Relaxed) {
            tracing::error!(%error, "rebuilding a corrupt index run");
        }
        error
    }
}

/// Reads all entries of a run in order.
pub(super) struct RunCursor<'a> {
    run: &'a Run,
    next_page_number: u64,
    bytes: Vec<u8>,
    /// The entries of the pages last read, of which `entry_index` is the next.
    entries: Vec<IndexEntry>,
    entry_index: usize,
}

impl<'a> RunCursor<'a> {
    pub fn new(run: &'a Run) -> Self {
        Self { run, next_page_number: 0, bytes: Vec::new(), entries: Vec::new(), entry_index: 0 }
    }

    #[inline]
    pub fn read_entry(&mut self) -> Result<Option<IndexEntry>> {
        while self.entry_index == self.entries.len() {
            if self.next_page_number == self.run.header.page_count {
                return self.run.check_unchanged().map(|()| None);
            }
            self.read_pages()?;
        }
        self.entry_index += 1;
        Ok(Some(self.entries[self.entry_index - 1]))
    }

    fn read_pages(&mut self) -> Result<()> {
        let remaining_bytes = (self.run.header.page_count - self.next_page_number) as usize * PAGE_BYTES;
        self.bytes.resize(remaining_bytes.min(SEQUENTIAL_READ_BYTES), 0);
        self.run.read_at(&mut self.bytes, self.run.header.get_page_offset(self.next_page_number))?;
        self.entries.clear();
        self.entry_index = 0;
        for bytes in self.bytes.chunks(PAGE_BYTES) {
            self.entries.extend(self.run.decode_page(bytes, self.next_page_number)?.iterate_from(0));
            self.next_page_number += 1;
        }
        Ok(())
    }
}
