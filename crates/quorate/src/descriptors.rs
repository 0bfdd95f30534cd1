//! The process's file descriptors.

use std::io;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// More than the API's connections, or than the emulator needs for them.
const RESERVED_COUNT: u64 = 16_384;

/// Raises the limit on open files, and grows the descriptor table while the process has one thread. Later, each growth
/// would block the thread that opens a connection for an RCU grace period.
pub fn reserve_descriptors() -> io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let count = maximum.unwrap_or(u64::MAX).min(RESERVED_COUNT);
    drop(rustix::io::fcntl_dupfd_cloexec(io::stderr(), count as i32 - 1)?);
    Ok(())
}
