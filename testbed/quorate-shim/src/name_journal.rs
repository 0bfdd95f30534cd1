//! The undo journal of directory entries. A change is durable once its directory is synced, as POSIX has it; syncing
//! the file is not enough. A rename is durable once either of its directories is synced.
//!
//! Each pending change is a file named by its sequence number, with fields separated by NUL. Beside it, a hard link
//! with the extension `backup` keeps the file that the change removed or replaced. A change is recorded before it is
//! made, and undoing one that was never made has no effect.

use std::ffi::OsStr;
use std::fs::{self, Metadata};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::state_directory::ignore_missing;

#[derive(Clone, Copy, PartialEq)]
#[repr(u8)]
pub enum ChangeKind {
    Create = b'c',
    RemoveFile = b'f',
    RemoveDirectory = b'd',
    Rename = b'r',
}

pub struct NameChange {
    pub kind: ChangeKind,
    /// Equal to `destination`, except in a rename.
    pub source: PathBuf,
    pub destination: PathBuf,
}

struct Record {
    sequence: u64,
    change: NameChange,
    directory_inodes: [u64; 2],
}

impl Record {
    fn encode(&self) -> Vec<u8> {
        let NameChange { kind, source, destination } = &self.change;
        let [first_inode, second_inode] = self.directory_inodes.map(|inode| inode.to_string().into_bytes());
        let paths = [source, destination].map(|path| path.as_os_str().as_bytes());
        [&[*kind as u8][..], &first_inode, &second_inode, paths[0], paths[1], &[]].join(&0)
    }

    /// Returns `None` for a record whose write SIGKILL interrupted. Its change was never made.
    fn decode(sequence: u64, bytes: &[u8]) -> Option<Self> {
        let fields: Vec<_> = bytes.split(|byte| *byte == 0).collect();
        let [&[code], first_inode, second_inode, source, destination, []] = fields[..] else { return None };
        let kinds = [ChangeKind::Create, ChangeKind::RemoveFile, ChangeKind::RemoveDirectory, ChangeKind::Rename];
        let kind = kinds.into_iter().find(|kind| *kind as u8 == code)?;
        let parse_inode = |field| str::from_utf8(field).ok()?.parse().ok();
        let [source, destination] = [source, destination].map(|field| OsStr::from_bytes(field).into());
        let directory_inodes = [parse_inode(first_inode)?, parse_inode(second_inode)?];
        Some(Self { sequence, change: NameChange { kind, source, destination }, directory_inodes })
    }
}

pub struct NameJournal {
    directory: PathBuf,
    records: Vec<Record>,
    next_sequence: u64,
}

impl NameJournal {
    pub fn open(directory: PathBuf) -> io::Result<Self> {
        let (mut records, mut next_sequence) = (Vec::new(), 0);
        for entry in fs::read_dir(&directory)? {
            let entry = entry?;
            if let Some(sequence) = entry.file_name().to_str().and_then(|name| name.parse().ok()) {
                records.extend(Record::decode(sequence, &fs::read(entry.path())?));
                next_sequence = next_sequence.max(sequence + 1);
            }
        }
        records.sort_by_key(|record| record.sequence);
        Ok(Self { directory, records, next_sequence })
    }

    fn get_record_path(&self, sequence: u64) -> PathBuf {
        self.directory.join(sequence.to_string())
    }

    fn get_backup_path(&self, sequence: u64) -> PathBuf {
        self.get_record_path(sequence).with_extension("backup")
    }

    /// Records `change` before it is made.
    pub fn start_change(&mut self, change: NameChange) -> io::Result<()> {
        let get_directory_inode = |path: &Path| Ok::<_, io::Error>(path.parent().unwrap_or(path).metadata()?.ino());
        let directory_inodes = [get_directory_inode(&change.source)?, get_directory_inode(&change.destination)?];
        let record = Record { sequence: self.next_sequence, change, directory_inodes };
        self.next_sequence += 1;
        fs::write(self.get_record_path(record.sequence), record.encode())?;
        if record.change.destination.is_file() {
            fs::hard_link(&record.change.destination, self.get_backup_path(record.sequence))?;
        }
        self.records.push(record);
        Ok(())
    }

    /// Forgets the change that was started last, because it failed.
    pub fn cancel_change(&mut self) -> io::Result<()> {
        self.records.pop().map_or(Ok(()), |record| self.delete_record(record.sequence).map(drop))
    }

    /// Returns the argument for [`Self::finish_sync`].
    pub fn start_sync(&self) -> u64 {
        self.next_sequence
    }

    /// Forgets the changes that a sync of a directory made durable. Returns the files that no longer exist.
    pub fn finish_sync(&mut self, directory_inode: u64, end_sequence: u64) -> io::Result<Vec<Metadata>> {
        // Below a name that is durably gone, earlier changes cannot be undone any more.
        let mut vanished_paths = Vec::new();
        let mut deleted_files = Vec::new();
        for index in (0..self.records.len()).rev() {
            let Record { sequence, change, directory_inodes } = &self.records[index];
            let is_covered = *sequence < end_sequence && directory_inodes.contains(&directory_inode);
            if is_covered || vanished_paths.iter().any(|path| change.destination.starts_with(path)) {
                let Record { sequence, change, .. } = self.records.remove(index);
                vanished_paths.extend((change.kind != ChangeKind::Create).then_some(change.source));
                deleted_files.extend(self.delete_record(sequence)?);
            }
        }
        Ok(deleted_files)
    }

    /// Returns the backup's metadata if it was the last link of its file.
    fn delete_record(&self, sequence: u64) -> io::Result<Option<Metadata>> {
        fs::remove_file(self.get_record_path(sequence))?;
        let backup_path = self.get_backup_path(sequence);
        let backup = ignore_missing(backup_path.metadata())?;
        ignore_missing(fs::remove_file(backup_path))?;
        Ok(backup.filter(|metadata| metadata.nlink() == 1))
    }

    /// Undoes every pending change, newest first.
    pub fn undo_changes(self) -> io::Result<()> {
        for Record { sequence, change: NameChange { kind, source, destination }, .. } in self.records.iter().rev() {
            ignore_missing(match kind {
                ChangeKind::Create if destination.is_dir() => fs::remove_dir_all(destination),
                ChangeKind::Create => fs::remove_file(destination),
                ChangeKind::RemoveDirectory if !destination.exists() => fs::create_dir(destination),
                ChangeKind::Rename if !source.exists() => fs::rename(destination, source),
                _ => Ok(()),
            })?;
            ignore_missing(fs::rename(self.get_backup_path(*sequence), destination))?;
        }
        Ok(())
    }
}
