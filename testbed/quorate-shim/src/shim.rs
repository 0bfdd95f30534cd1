//! The supervisor's side of the library.

use std::fs::{self, Metadata};
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crate::control::MappedControl;
use crate::file_journal::undo_unsynced_writes;
use crate::name_journal::NameJournal;
use crate::state_directory::{
    DATA_DIRECTORY_VARIABLE, LOOPBACK_VARIABLE, STATE_DIRECTORY_VARIABLE, StateDirectory, ignore_missing,
};

const LIBRARY_BYTES: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/libquorate_shim.so"));
/// Relative to the state directory, because LD_PRELOAD cannot hold a path with a space or a colon.
const LIBRARY_PATH: &str = "./libquorate_shim.so";

/// Makes `command` listen on loopback wherever it asks for every interface, and injects no fault. The library is stored
/// in `directory`.
pub fn confine_to_loopback(command: &mut Command, directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    fs::write(directory.join(LIBRARY_PATH), LIBRARY_BYTES)?;
    // Unlike LD_PRELOAD, the search path may hold a space, and the working directory stays as it is.
    let inherited = std::env::var_os("LD_LIBRARY_PATH");
    let paths = [directory.canonicalize()?].into_iter().chain(inherited.iter().flat_map(std::env::split_paths));
    command.env("LD_LIBRARY_PATH", std::env::join_paths(paths).map_err(io::Error::other)?);
    command.env("LD_PRELOAD", LIBRARY_PATH.trim_start_matches("./")).env(LOOPBACK_VARIABLE, "1");
    Ok(())
}

/// The faults that last until they are replaced.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ShimFaults {
    pub clock_offset_ns: i64,
    /// Added to each sync, and to each write with O_DSYNC.
    pub sync_delay: Duration,
    /// Writes, allocations and creations fail with ENOSPC.
    pub is_disk_full: bool,
}

/// Controls the successive processes that use one data directory.
pub struct Shim {
    pub(crate) control: MappedControl,
    pub(crate) data_directory: PathBuf,
    pub(crate) state_directory: StateDirectory,
}

impl Shim {
    /// Replaces `state_directory`, which must be on the file system of `data_directory`. What the data directory holds
    /// now counts as synced.
    pub fn create(data_directory: &Path, state_directory: &Path) -> io::Result<Self> {
        ignore_missing(fs::remove_dir_all(state_directory))?;
        fs::create_dir_all(state_directory)?;
        fs::create_dir_all(data_directory)?;
        fs::write(state_directory.join(LIBRARY_PATH), LIBRARY_BYTES)?;
        let state_directory = StateDirectory(state_directory.canonicalize()?);
        let control = MappedControl::open(&state_directory.get_control_path())?;
        let shim = Self { control, data_directory: data_directory.canonicalize()?, state_directory };
        shim.discard_journals()?;
        Ok(shim)
    }

    /// Makes `command` load the library. It changes the command's working directory.
    pub fn configure_command(&self, command: &mut Command) {
        command
            .current_dir(&self.state_directory.0)
            .env("LD_PRELOAD", LIBRARY_PATH)
            .env(DATA_DIRECTORY_VARIABLE, &self.data_directory)
            .env(STATE_DIRECTORY_VARIABLE, &self.state_directory.0);
    }

    /// Takes effect at the process's next call.
    pub fn set_faults(&self, faults: ShimFaults) {
        self.control.clock_offset_ns.store(faults.clock_offset_ns, SeqCst);
        self.control.sync_delay_ns.store(faults.sync_delay.as_nanos() as u64, SeqCst);
        self.control.is_disk_full.store(faults.is_disk_full, SeqCst);
    }

    /// Returns how many calls have failed with ENOSPC since the previous call.
    pub fn take_failed_write_count(&self) -> u64 {
        self.control.failed_write_count.swap(0, SeqCst)
    }

    /// Undoes everything in the data directory that no sync has covered. The process must have exited.
    pub fn drop_unsynced_changes(&self) -> io::Result<()> {
        NameJournal::open(self.state_directory.get_names_directory())?.undo_changes()?;
        for (path, metadata) in list_tree(&self.data_directory)? {
            if metadata.is_file() {
                undo_unsynced_writes(&self.state_directory.get_file_journal_path((&metadata).into()), &path)?;
            }
        }
        self.discard_journals()
    }

    /// Counts the whole data directory as synced, for example after replacing it. The process must have exited.
    pub fn discard_journals(&self) -> io::Result<()> {
        for directory in [self.state_directory.get_files_directory(), self.state_directory.get_names_directory()] {
            ignore_missing(fs::remove_dir_all(&directory))?;
            fs::create_dir(directory)?;
        }
        Ok(())
    }
}

/// Returns everything below `root`, each directory before its contents. Entries that vanish meanwhile are left out.
pub fn list_tree(root: &Path) -> io::Result<Vec<(PathBuf, Metadata)>> {
    let mut entries = Vec::new();
    let mut directories = vec![root.to_owned()];
    while let Some(directory) = directories.pop() {
        for entry in ignore_missing(fs::read_dir(directory))?.into_iter().flatten() {
            let Some(entry) = ignore_missing(entry)? else { break };
            let Some(metadata) = ignore_missing(entry.metadata())? else { continue };
            directories.extend(metadata.is_dir().then(|| entry.path()));
            entries.push((entry.path(), metadata));
        }
    }
    Ok(entries)
}
