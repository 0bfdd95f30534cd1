//! A consistent copy of a data directory that stops its writer only briefly.
//!
//! As in the live migration of a virtual machine, the bulk is copied while the writer runs, and the library logs the
//! ranges written meanwhile. The writer is stopped only while the last of those ranges are copied again.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;

use crate::shim::{Shim, list_tree};
use crate::state_directory::{WORD_BYTES, decode_words, ignore_missing};

/// The bulk copy repeats until one pass copies less than this, or [`MAX_PASS_COUNT`] is reached.
const SMALL_PASS_BYTES: u64 = 256 << 10;
const MAX_PASS_COUNT: usize = 8;
const LOG_ENTRY_BYTES: usize = 3 * WORD_BYTES;

struct StagedFile {
    /// Keeps the inode number from being reused.
    source: File,
    /// `None` for a file with several links. Those are shared between data directories and therefore immutable, so
    /// the staged file is one more link.
    copy: Option<File>,
}

/// A snapshot whose bulk is copied. Only one may exist per [`Shim`].
pub struct PendingSnapshot<'a> {
    shim: &'a Shim,
    /// Holds each file under its inode number.
    staging_directory: PathBuf,
    files: HashMap<u64, StagedFile>,
    write_log: File,
    /// The paths of the last pass, each with its inode number unless it is a directory.
    tree: Vec<(PathBuf, Option<u64>)>,
}

impl<'a> PendingSnapshot<'a> {
    /// Copies the bulk while the writer runs.
    pub fn start(shim: &'a Shim) -> io::Result<Self> {
        let staging_directory = shim.state_directory.0.join("staging");
        ignore_missing(fs::remove_dir_all(&staging_directory))?;
        fs::create_dir(&staging_directory)?;
        let write_log_path = shim.state_directory.get_write_log_path();
        File::create(&write_log_path)?;
        let write_log = File::open(write_log_path)?;
        shim.control.is_logging_writes.store(true, SeqCst);
        let mut snapshot = Self { shim, staging_directory, files: HashMap::new(), write_log, tree: Vec::new() };
        for _ in 0..MAX_PASS_COUNT {
            if snapshot.copy_changes()? < SMALL_PASS_BYTES {
                break;
            }
        }
        Ok(snapshot)
    }

    /// Copies what changed since the previous pass, and returns its size in bytes. A pass during which the writer is
    /// stopped makes the snapshot consistent.
    pub fn copy_changes(&mut self) -> io::Result<u64> {
        let mut log = Vec::new();
        let unread_bytes = self.write_log.metadata()?.len() - self.write_log.stream_position()?;
        (&self.write_log).take(unread_bytes - unread_bytes % LOG_ENTRY_BYTES as u64).read_to_end(&mut log)?;
        let mut byte_count = 0;
        for [inode, offset, length] in merge_ranges(log.chunks(LOG_ENTRY_BYTES).filter_map(decode_words).collect()) {
            if let Some(StagedFile { source, copy: Some(copy) }) = self.files.get(&inode) {
                // A truncation logs everything from the new end. What is beyond it must not reappear.
                if offset + length == u64::MAX {
                    copy.set_len(offset.min(copy.metadata()?.len()))?;
                }
                byte_count += copy_range(source, copy, offset, length)?;
            }
        }
        self.tree.clear();
        for (path, metadata) in list_tree(&self.shim.data_directory)? {
            if metadata.is_dir() {
                self.tree.push((path, None));
            } else if let Some(source) = ignore_missing(File::open(&path))? {
                let inode = source.metadata()?.ino();
                byte_count += self.stage_file(&path, source)?;
                self.tree.push((path, Some(inode)));
            }
        }
        Ok(byte_count)
    }

    /// Copies a new file, or adjusts the length of a known one. Returns the number of bytes copied.
    fn stage_file(&mut self, path: &Path, source: File) -> io::Result<u64> {
        let metadata = source.metadata()?;
        let staged_path = self.staging_directory.join(metadata.ino().to_string());
        match self.files.entry(metadata.ino()) {
            Entry::Occupied(entry) => {
                entry.get().copy.as_ref().map_or(Ok(()), |copy| copy.set_len(metadata.len()))?;
                Ok(0)
            }
            Entry::Vacant(entry) => {
                if metadata.nlink() > 1 && ignore_missing(fs::hard_link(path, &staged_path))?.is_some() {
                    if staged_path.metadata()?.ino() == metadata.ino() {
                        entry.insert(StagedFile { source, copy: None });
                        return Ok(0);
                    }
                    fs::remove_file(&staged_path)?;
                }
                let copy = File::create(staged_path)?;
                let byte_count = copy_range(&source, &copy, 0, u64::MAX)?;
                entry.insert(StagedFile { source, copy: Some(copy) });
                Ok(byte_count)
            }
        }
    }

    /// Arranges the files of the last pass under `destination`, which it replaces. The writer may run again.
    pub fn finish(self, destination: &Path) -> io::Result<()> {
        ignore_missing(fs::remove_dir_all(destination))?;
        fs::create_dir_all(destination)?;
        for (path, inode) in &self.tree {
            let path = destination.join(path.strip_prefix(&self.shim.data_directory).map_err(io::Error::other)?);
            match inode {
                Some(inode) => fs::hard_link(self.staging_directory.join(inode.to_string()), path)?,
                None => fs::create_dir(path)?,
            }
        }
        fs::remove_dir_all(&self.staging_directory)
    }
}

impl Drop for PendingSnapshot<'_> {
    fn drop(&mut self) {
        self.shim.control.is_logging_writes.store(false, SeqCst);
    }
}

/// Merges the triples of inode, offset and length that touch or overlap, except truncations.
fn merge_ranges(mut ranges: Vec<[u64; 3]>) -> Vec<[u64; 3]> {
    ranges.sort_unstable();
    ranges.dedup_by(|[inode, offset, length], [kept_inode, kept_offset, kept_length]| {
        let is_merged = inode == kept_inode && *offset <= *kept_offset + *kept_length && *offset + *length < u64::MAX;
        if is_merged {
            *kept_length = (*kept_length).max(*offset + *length - *kept_offset);
        }
        is_merged
    });
    ranges
}

fn copy_range(mut source: &File, mut copy: &File, offset: u64, length: u64) -> io::Result<u64> {
    source.seek(SeekFrom::Start(offset))?;
    copy.seek(SeekFrom::Start(offset))?;
    io::copy(&mut source.take(length), &mut copy)
}
