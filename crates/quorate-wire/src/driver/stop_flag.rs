//! The emergency stop on disk.

use std::io;

/// The durable flag of the emergency stop.
pub trait StopFlag {
    /// Returns whether an operator has applied the emergency stop.
    fn is_stopped(&self) -> bool;

    /// Applies or lifts the stop, and blocks for its sync. A stop takes effect even if that fails.
    fn store_stop(&self, is_stopped: bool) -> io::Result<()>;
}
