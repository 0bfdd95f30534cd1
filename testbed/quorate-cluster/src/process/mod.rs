//! Child processes that never outlive their supervisor.

mod launcher;
mod managed;
mod procfs;

pub use launcher::{Launcher, launch_program, raise_open_file_limit};
pub use managed::ManagedProcess;
