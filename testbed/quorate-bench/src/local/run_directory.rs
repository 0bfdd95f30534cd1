//! The directory that holds everything of one run.

use std::ffi::CString;
use std::mem::MaybeUninit;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::{Context, ensure};
use tempfile::TempDir;

/// Dropping it removes the directory, unless it is kept.
pub(super) struct RunDirectory {
    directory: TempDir,
    is_kept: bool,
}

impl RunDirectory {
    pub fn create(parent: &Path, is_kept: bool) -> anyhow::Result<Self> {
        let describe = || format!("cannot use work_dir={}; choose another with --work-dir", parent.display());
        std::fs::create_dir_all(parent).with_context(describe)?;
        check_disk(parent).with_context(describe)?;
        let directory = tempfile::Builder::new().prefix("quorate-bench-").disable_cleanup(is_kept).tempdir_in(parent);
        Ok(Self { directory: directory.with_context(describe)?, is_kept })
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }
}

impl Drop for RunDirectory {
    fn drop(&mut self) {
        if self.is_kept {
            eprintln!("Kept the run's directory: {}", self.get_path().display());
        }
    }
}

fn check_disk(path: &Path) -> anyhow::Result<()> {
    let (path, mut status) = (CString::new(path.as_os_str().as_bytes())?, MaybeUninit::<libc::statfs>::uninit());
    // SAFETY: `path` ends with a zero byte, and `status` has the size of the structure that the call writes.
    ensure!(unsafe { libc::statfs(path.as_ptr(), status.as_mut_ptr()) } == 0, std::io::Error::last_os_error());
    // SAFETY: the call succeeded, so it has initialized `status`.
    let is_in_memory = unsafe { status.assume_init() }.f_type == libc::TMPFS_MAGIC;
    ensure!(!is_in_memory, "it is on tmpfs, where a sync costs nothing");
    Ok(())
}
