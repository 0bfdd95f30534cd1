//! The active faults, in a file that the supervisor and the preloaded library both map.

use std::ffi::{c_int, c_void};
use std::fs::File;
use std::io;
use std::ops::Deref;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};

const PROT_READ_WRITE: c_int = 3;
const MAP_SHARED: c_int = 1;

unsafe extern "C" {
    fn mmap(
        address: *mut c_void,
        length: usize,
        protection: c_int,
        flags: c_int,
        fd: c_int,
        offset: i64,
    ) -> *mut c_void;
    fn munmap(address: *mut c_void, length: usize) -> c_int;
}

/// All zeros means no fault.
#[repr(C)]
pub struct Control {
    pub clock_offset_ns: AtomicI64,
    pub sync_delay_ns: AtomicU64,
    /// Calls that the library has failed with ENOSPC.
    pub failed_write_count: AtomicU64,
    pub is_disk_full: AtomicBool,
    /// Whether the library appends each written range to the write log.
    pub is_logging_writes: AtomicBool,
}

pub struct MappedControl(NonNull<Control>);

// SAFETY: `Control` holds only atomics, and the mapping belongs to no thread.
unsafe impl Send for MappedControl {}
// SAFETY: as above.
unsafe impl Sync for MappedControl {}

impl MappedControl {
    /// Maps `path`, which is created if it is missing.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.set_len(size_of::<Control>() as u64)?;
        // SAFETY: a new mapping at an address of the kernel's choice aliases nothing.
        let address = unsafe {
            mmap(std::ptr::null_mut(), size_of::<Control>(), PROT_READ_WRITE, MAP_SHARED, file.as_raw_fd(), 0)
        };
        NonNull::new(address.cast()).filter(|_| address as isize != -1).map(Self).ok_or_else(io::Error::last_os_error)
    }
}

impl Deref for MappedControl {
    type Target = Control;

    fn deref(&self) -> &Control {
        // SAFETY: the mapping is page-aligned, lives as long as `self`, and is written only through `Control`.
        unsafe { self.0.as_ref() }
    }
}

impl Drop for MappedControl {
    fn drop(&mut self) {
        // SAFETY: no reference into the mapping outlives `self`.
        unsafe { munmap(self.0.as_ptr().cast(), size_of::<Control>()) };
    }
}
