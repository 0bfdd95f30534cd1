//! The undo journal of one file: its durable length, and the old bytes of each range overwritten since its last sync.
//!
//! The journal file starts with three words: the start and the end of the live records, and the durable length. A
//! record is an offset, a byte count and those bytes. Records are written before the header that makes them live, and
//! never over live ones, so SIGKILL at any instant leaves a valid journal.

use std::ffi::c_int;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::state_directory::{WORD_BYTES, decode_words, encode_words, ignore_missing};

const HEADER_BYTES: u64 = 3 * WORD_BYTES as u64;
/// A writer that enters a window of this size has the next one prefetched, so that old bytes come from memory.
const PREFETCH_WINDOW_BYTES: u64 = 128 << 10;
const POSIX_FADV_RANDOM: c_int = 1;
const POSIX_FADV_WILLNEED: c_int = 3;

unsafe extern "C" {
    safe fn posix_fadvise(fd: c_int, offset: i64, length: i64, advice: c_int) -> c_int;
}

struct Record {
    offset: u64,
    old_bytes: Vec<u8>,
    /// The journal's logical time at which the write began, and that at which it returned.
    started_at: u64,
    completed_at: Option<u64>,
}

impl Record {
    fn encode(&self) -> Vec<u8> {
        [&encode_words(&[self.offset, self.old_bytes.len() as u64]), &self.old_bytes[..]].concat()
    }
}

struct Contents {
    live_range: Range<u64>,
    durable_length: u64,
    records: Vec<Record>,
}

impl Contents {
    /// Returns `None` if no write has followed the creation of the journal.
    fn read(path: &Path) -> io::Result<Option<Self>> {
        let bytes = ignore_missing(std::fs::read(path))?.unwrap_or_default();
        let Some([start, end, durable_length]) = decode_words(&bytes) else { return Ok(None) };
        let create_error = || io::Error::other(format!("truncated undo journal: path={}", path.display()));
        let mut input = bytes.get(start as usize..end as usize).ok_or_else(create_error)?;
        let mut records = Vec::new();
        while let Some([offset, byte_count]) = decode_words(input) {
            let (old_bytes, rest) =
                input[2 * WORD_BYTES..].split_at_checked(byte_count as usize).ok_or_else(create_error)?;
            records.push(Record { offset, old_bytes: old_bytes.to_vec(), started_at: 0, completed_at: Some(0) });
            input = rest;
        }
        Ok(Some(Self { live_range: start..end, durable_length, records }))
    }
}

/// What a sync covers: the writes that had returned when it started.
pub struct SyncTicket {
    started_at: u64,
    file_length: u64,
}

pub struct FileJournal {
    journal: File,
    /// A buffered, read-only descriptor of the tracked file.
    reader: File,
    contents: Contents,
    logical_time: u64,
    /// The logical time of the event that last set the durable length.
    length_updated_at: u64,
}

impl FileJournal {
    /// Continues the journal of an earlier process if there is one: what that process did not sync is still unsynced.
    pub fn open(path: &Path, reader: File) -> io::Result<Self> {
        // The kernel's own read-ahead uses large folios, which each O_DIRECT write would evict whole.
        posix_fadvise(reader.as_raw_fd(), 0, 0, POSIX_FADV_RANDOM);
        let contents = match Contents::read(path)? {
            Some(contents) => contents,
            None => {
                let durable_length = reader.metadata()?.len();
                Contents { live_range: HEADER_BYTES..HEADER_BYTES, durable_length, records: Vec::new() }
            }
        };
        let journal = File::options().write(true).create(true).truncate(false).open(path)?;
        let journal = Self { journal, reader, contents, logical_time: 0, length_updated_at: 0 };
        journal.write_header()?;
        Ok(journal)
    }

    fn advance_time(&mut self) -> u64 {
        self.logical_time += 1;
        self.logical_time
    }

    /// Saves the bytes in `range` before they change. Bytes past the end of the file need no record, because the undo
    /// truncates to the durable length. Returns the argument for [`Self::finish_write`].
    pub fn start_write(&mut self, range: &Range<u64>) -> io::Result<u64> {
        let started_at = self.advance_time();
        let byte_count = range.end.min(self.reader.metadata()?.len()).saturating_sub(range.start);
        if byte_count > 0 {
            let mut old_bytes = vec![0; byte_count as usize];
            self.reader.read_exact_at(&mut old_bytes, range.start)?;
            let next_window = (range.start + byte_count).next_multiple_of(PREFETCH_WINDOW_BYTES);
            if next_window >= range.start + PREFETCH_WINDOW_BYTES {
                posix_fadvise(
                    self.reader.as_raw_fd(),
                    next_window as i64,
                    PREFETCH_WINDOW_BYTES as i64,
                    POSIX_FADV_WILLNEED,
                );
            }
            let record = Record { offset: range.start, old_bytes, started_at, completed_at: None };
            let bytes = record.encode();
            self.journal.write_all_at(&bytes, self.contents.live_range.end)?;
            self.contents.live_range.end += bytes.len() as u64;
            self.contents.records.push(record);
            self.write_header()?;
        }
        Ok(started_at)
    }

    pub fn finish_write(&mut self, started_at: u64) {
        let completed_at = self.advance_time();
        let records = &mut self.contents.records;
        if let Ok(index) = records.binary_search_by_key(&started_at, |record| record.started_at) {
            records[index].completed_at = Some(completed_at);
        }
    }

    /// Makes `range` durable by itself, as a completed write with O_DSYNC does.
    pub fn finish_synchronous_write(&mut self, range: &Range<u64>) -> io::Result<()> {
        let mut has_changed_records = false;
        for record in &mut self.contents.records {
            let start = range.start.max(record.offset);
            let end = range.end.min(record.offset + record.old_bytes.len() as u64);
            if start < end {
                let overlap = &mut record.old_bytes[(start - record.offset) as usize..(end - record.offset) as usize];
                self.reader.read_exact_at(overlap, start)?;
                has_changed_records = true;
            }
        }
        if !has_changed_records && range.end <= self.contents.durable_length {
            return Ok(());
        }
        self.contents.durable_length = self.contents.durable_length.max(range.end);
        self.length_updated_at = self.advance_time();
        self.rewrite_records()
    }

    pub fn start_sync(&mut self) -> io::Result<SyncTicket> {
        Ok(SyncTicket { started_at: self.advance_time(), file_length: self.reader.metadata()?.len() })
    }

    pub fn finish_sync(&mut self, ticket: SyncTicket) -> io::Result<()> {
        self.contents.records.retain(|record| record.completed_at.is_none_or(|time| time > ticket.started_at));
        if ticket.started_at > self.length_updated_at {
            self.contents.durable_length = ticket.file_length;
            self.length_updated_at = ticket.started_at;
        } else {
            // A newer event has finished first, and this sync must not take back what that one made durable.
            self.contents.durable_length = self.contents.durable_length.max(ticket.file_length);
        }
        self.rewrite_records()
    }

    fn rewrite_records(&mut self) -> io::Result<()> {
        let bytes = self.contents.records.iter().map(Record::encode).collect::<Vec<_>>().concat();
        let live_range = &mut self.contents.live_range;
        let fits_in_front = HEADER_BYTES + bytes.len() as u64 <= live_range.start;
        let start = if fits_in_front { HEADER_BYTES } else { live_range.end };
        self.journal.write_all_at(&bytes, start)?;
        *live_range = start..start + bytes.len() as u64;
        self.write_header()
    }

    fn write_header(&self) -> io::Result<()> {
        let Contents { live_range, durable_length, .. } = &self.contents;
        self.journal.write_all_at(&encode_words(&[live_range.start, live_range.end, *durable_length]), 0)
    }
}

/// Returns the file at `path` to its state at its last sync.
pub fn undo_unsynced_writes(journal_path: &Path, path: &Path) -> io::Result<()> {
    let Some(contents) = Contents::read(journal_path)? else { return Ok(()) };
    if contents.records.is_empty() && path.metadata()?.len() == contents.durable_length {
        return Ok(());
    }
    let file = File::options().write(true).open(path)?;
    contents.records.iter().rev().try_for_each(|record| file.write_all_at(&record.old_bytes, record.offset))?;
    // A truncation to the same length would free the blocks that are allocated beyond the end, which a power loss keeps.
    if file.metadata()?.len() == contents.durable_length { Ok(()) } else { file.set_len(contents.durable_length) }
}
