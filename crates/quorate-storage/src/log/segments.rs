//! The log's files: numbered segments of one size, and the control file that says which of them exist.

use std::path::{Path, PathBuf};

use super::frame::{FrameHeader, is_record_boundary};
use crate::control::ControlFile;
use crate::error::{DecodeError, Result};
use crate::file::{self, BACKGROUND_WRITE_BYTES, StorageFile};

const CONTROL_FILE_NAME: &str = "control";
const CONTROL_MAGIC: [u8; 4] = *b"QRLG";

pub(crate) fn format_directory(path: &Path) -> Result<()> {
    ControlFile::create(&path.join(CONTROL_FILE_NAME), CONTROL_MAGIC, [1, 1, 0, 0, 0])
}

#[derive(Clone, Copy)]
pub(super) struct Truncation {
    pub mark: u64,
    /// The truncation is due once the log is synced up to here.
    pub required_position: u64,
}

pub(super) struct SegmentFiles {
    directory: PathBuf,
    control: ControlFile<5>,
    /// Segments `first_number..end_number` exist. The last few are unused.
    pub first_number: u64,
    pub end_number: u64,
    /// Replay starts at this position of the byte stream.
    pub start_position: u64,
    pub segment_bytes: u64,
    /// The log was synced up to here when it was last truncated. A shorter log could lack the records that replaced
    /// the discarded ones.
    pub required_position: u64,
    /// Truncated segments that await reuse.
    free_paths: Vec<PathBuf>,
}

impl SegmentFiles {
    /// Reads the control file. `segment_bytes` applies only to a log that has no segment yet.
    pub fn open(directory: PathBuf, segment_bytes: u64) -> Result<Self> {
        let control = ControlFile::open(&directory.join(CONTROL_FILE_NAME), CONTROL_MAGIC)?;
        let [first_number, end_number, start_position, stored_bytes, required_position] = control.get_values();
        let segment_bytes = if stored_bytes == 0 { segment_bytes } else { stored_bytes };
        Ok(Self {
            directory,
            control,
            first_number,
            end_number,
            start_position,
            segment_bytes,
            required_position,
            free_paths: Vec::new(),
        })
    }

    pub fn get_path(&self, number: u64) -> PathBuf {
        self.directory.join(format!("{number:012}.segment"))
    }

    /// Splits the payload of `header` into the records that a truncation has discarded, and the others. It fails if the
    /// truncation lies within a record, as it does in a segment of another history.
    pub fn split_at_start<'a>(
        &self,
        header: &FrameHeader,
        payload: &'a [u8],
    ) -> Result<(&'a [u8], &'a [u8]), DecodeError> {
        let offset = self.start_position.saturating_sub(header.start_position).min(payload.len() as u64) as usize;
        if offset < payload.len() && !is_record_boundary(payload, offset) {
            return Err(DecodeError::OutOfRange { field: "start position", value: self.start_position });
        }
        Ok(payload.split_at(offset))
    }

    /// Removes the files that an interrupted truncation or preparation left.
    pub fn remove_unlisted_files(&self) -> Result<()> {
        for name in file::list_file_names(&self.directory)? {
            let number = name.strip_suffix(".segment").and_then(|number| number.parse().ok());
            if file::is_temporary(&name) || number.is_some_and(|n| !(self.first_number..self.end_number).contains(&n)) {
                file::remove_file(&self.directory.join(name))?;
            }
        }
        Ok(())
    }

    pub fn open_for_writing(&self, number: u64) -> Result<StorageFile> {
        StorageFile::open_writable(&self.get_path(number), libc::O_DIRECT)
    }

    /// Durably adds a segment, and returns its number. Its blocks are written, so that a sync of it changes no file
    /// system metadata. Once `is_urgent` holds, the rest stays a hole: a slower sync costs less than a writer that waits.
    pub fn add_segment(&mut self, is_urgent: impl Fn() -> bool) -> Result<u64> {
        let path = self.get_path(self.end_number);
        if let Some(free_path) = self.free_paths.pop() {
            file::rename_durably(&free_path, &path)?;
        } else {
            let file = StorageFile::create_temporary(&path)?;
            let zeros = vec![0; BACKGROUND_WRITE_BYTES];
            for offset in (0..self.segment_bytes).step_by(zeros.len()).take_while(|_| !is_urgent()) {
                file.write_paced_at(&zeros[..zeros.len().min((self.segment_bytes - offset) as usize)], offset)?;
            }
            file.truncate(self.segment_bytes)?;
            file.evict_from_cache();
            file.publish(&path)?;
        }
        self.end_number += 1;
        self.write_control()?;
        Ok(self.end_number - 1)
    }

    /// Moves the start of replay to the mark, which lies in segment `first_number`, and frees older segments.
    pub fn truncate(&mut self, first_number: u64, truncation: Truncation, max_free_count: usize) -> Result<()> {
        let freed_numbers = self.first_number..first_number;
        self.first_number = first_number;
        (self.start_position, self.required_position) = (truncation.mark, truncation.required_position);
        self.write_control()?;
        for number in freed_numbers {
            let path = self.get_path(number);
            if self.free_paths.len() < max_free_count {
                self.free_paths.push(path);
            } else {
                file::remove_file(&path)?;
            }
        }
        Ok(())
    }

    fn write_control(&mut self) -> Result<()> {
        self.control.write_values([
            self.first_number,
            self.end_number,
            self.start_position,
            self.segment_bytes,
            self.required_position,
        ])
    }
}
