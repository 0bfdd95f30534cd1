//! The arrival log: the only file that is synced before a receipt, and the source of every block.
//!
//! It is a sequence of [`LogFrame`]s followed by prewritten zeros. One frame is written per sync, so only the last one
//! can be torn; an invalid frame before a valid one is corruption.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};

use super::log_frame::{LogFrame, PREFIX_BYTES};

const FILE_NAME: &str = "arrivals.log";
/// A sync that extends the file also commits the file system's journal, so the file grows in steps of this size.
const PREWRITE_BYTES: usize = 256 << 10;
const READ_BUFFER_BYTES: usize = 256 << 10;

pub struct LogWriter {
    file: File,
    end_offset: u64,
    file_length: u64,
    buffer: Vec<u8>,
}

impl LogWriter {
    /// Opens or creates the log, discards everything after `end_offset`, and syncs the rest.
    pub fn open(directory: &Path, end_offset: u64) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        let file = File::options().write(true).create(true).truncate(false).open(&path);
        let file = file.with_context(|| format!("cannot open {}", path.display()))?;
        file.set_len(end_offset)?;
        file.sync_all()?;
        Ok(Self { file, end_offset, file_length: end_offset, buffer: Vec::new() })
    }

    pub fn append_frame(&mut self, frame: &LogFrame) -> Result<()> {
        frame.encode(self.end_offset, &mut self.buffer);
        let end_offset = self.end_offset + self.buffer.len() as u64;
        if end_offset > self.file_length {
            self.file_length = (end_offset + PREWRITE_BYTES as u64).next_multiple_of(4096);
            self.buffer.resize((self.file_length - self.end_offset) as usize, 0);
        }
        let result = self.file.write_all_at(&self.buffer, self.end_offset);
        result.with_context(|| format!("cannot write {FILE_NAME}: offset={}", self.end_offset))?;
        self.end_offset = end_offset;
        Ok(())
    }

    pub fn sync_frames(&self) -> Result<()> {
        self.file.sync_data().with_context(|| format!("cannot sync {FILE_NAME}"))
    }

    pub fn get_end_offset(&self) -> u64 {
        self.end_offset
    }
}

/// Reads frames in order. It may run beside a [`LogWriter`].
pub struct FrameReader {
    path: PathBuf,
    reader: BufReader<File>,
    offset: u64,
    buffer: Vec<u8>,
}

impl FrameReader {
    pub fn open(directory: &Path, offset: u64) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        let mut file = File::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
        file.seek(SeekFrom::Start(offset))?;
        Ok(Self { path, reader: BufReader::with_capacity(READ_BUFFER_BYTES, file), offset, buffer: Vec::new() })
    }

    /// Returns the end of the last frame read.
    pub fn get_offset(&self) -> u64 {
        self.offset
    }

    /// Reads a frame that is known to be synced.
    pub fn read_synced_frame(&mut self) -> Result<LogFrame> {
        match self.try_read_frame()? {
            Some(frame) => Ok(frame),
            None => bail!("corrupt frame in {}: offset={}", self.path.display(), self.offset),
        }
    }

    /// Reads a frame, or returns `None` at the end of the log or at a torn final frame.
    pub fn read_frame(&mut self) -> Result<Option<LogFrame>> {
        match self.try_read_frame()? {
            Some(frame) => Ok(Some(frame)),
            // Read again, because a running ledger may have completed this frame in the meantime.
            None if self.has_later_frame()? => self.read_synced_frame().map(Some),
            None => Ok(None),
        }
    }

    fn try_read_frame(&mut self) -> io::Result<Option<LogFrame>> {
        let frame = read_frame_at(&mut self.reader, self.offset, &mut self.buffer)?;
        match frame {
            Some(_) => self.offset += self.buffer.len() as u64,
            None => _ = self.reader.seek(SeekFrom::Start(self.offset))?,
        }
        Ok(frame)
    }

    fn has_later_frame(&self) -> io::Result<bool> {
        let mut file = File::open(&self.path)?;
        let mut chunk = vec![0; READ_BUFFER_BYTES];
        let mut chunk_offset = self.offset + 1;
        loop {
            let length = file.read_at(&mut chunk, chunk_offset)?;
            if length < PREFIX_BYTES {
                return Ok(false);
            }
            for (offset, prefix) in (chunk_offset..).zip(chunk[..length].windows(PREFIX_BYTES)) {
                if prefix[..8] == offset.to_le_bytes() {
                    file.seek(SeekFrom::Start(offset))?;
                    if read_frame_at(&mut file, offset, &mut Vec::new())?.is_some() {
                        return Ok(true);
                    }
                }
            }
            chunk_offset += (length - PREFIX_BYTES + 1) as u64;
        }
    }
}

/// Reads into `buffer` the frame at `offset`, where `reader` is positioned. Returns `None` if it is invalid.
fn read_frame_at(reader: &mut impl Read, offset: u64, buffer: &mut Vec<u8>) -> io::Result<Option<LogFrame>> {
    buffer.clear();
    reader.take(PREFIX_BYTES as u64).read_to_end(buffer)?;
    let Ok(length) = LogFrame::decode_length(buffer, offset) else { return Ok(None) };
    reader.take((length - PREFIX_BYTES) as u64).read_to_end(buffer)?;
    Ok(LogFrame::decode(buffer, offset).ok())
}
