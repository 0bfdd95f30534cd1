//! An LD_PRELOAD library that injects disk and clock faults into an unmodified process, on 64-bit Linux with glibc.
//!
//! The crate is compiled twice. With `--cfg preload` it is the shared library, which exports the functions in `hooks`.
//! Without, it is an ordinary dependency of the supervisor, which embeds that library and drives it through `Shim`.
//!
//! A power loss undoes every change that is not durable, also those of an earlier process:
//!
//! | change | durable after |
//! | --- | --- |
//! | A write, with or without O_DIRECT; a truncation | an `fsync` or `fdatasync` of the file that started after the write returned, and finished |
//! | A write with O_DSYNC or O_SYNC | its return |
//! | A creation, link, removal or new directory | an `fsync` of the directory; syncing the file is not enough |
//! | A rename | an `fsync` of either directory |
//!
//! The two sides share a *state directory*:
//!
//! | entry | content |
//! | --- | --- |
//! | `control` | the active faults, mapped into both processes |
//! | `files/` | per written file, its length at the last sync and the bytes overwritten since |
//! | `names/` | each create, rename and removal that no sync of its directory has covered |
//! | `writes` | during a snapshot, the ranges that have been written |
//!
//! Every call reaches the real file at once, so SIGKILL alone loses nothing, as with a real page cache. A power loss is
//! SIGKILL followed by an undo of `files/` and `names/`. Both sides come from one build and the state directory does
//! not outlive a supervisor, so these formats have no version.

#![cfg_attr(preload, allow(dead_code))]

mod control;
mod file_journal;
#[cfg_attr(not(preload), allow(dead_code))]
mod hooks;
mod name_journal;
#[cfg(not(preload))]
mod shim;
#[cfg(not(preload))]
mod snapshot;
mod state_directory;
mod tracker;

#[cfg(not(preload))]
pub use {
    shim::{Shim, ShimFaults, confine_to_loopback, list_tree},
    snapshot::PendingSnapshot,
    state_directory::ignore_missing,
};
