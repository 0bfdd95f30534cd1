//! Ends the process on a failure after which the executor must not take another step.

use anyhow::Context;
use quorate_scheduling::{Placement, place_thread};

use crate::log_output::{LOG_FLUSH_TIMEOUT, print_line};

pub fn exit_with_error(error: anyhow::Error) -> ! {
    print_line(format!("error: {error:#}"), LOG_FLUSH_TIMEOUT);
    std::process::exit(1)
}

/// Returns the value of `result`, or ends the process with its error in the context of `description`.
pub fn unwrap_or_exit<T>(result: Result<T, impl Into<anyhow::Error>>, description: &'static str) -> T {
    result.unwrap_or_else(|error| exit_with_error(error.into().context(description)))
}

/// Runs `task` on a new thread. Its error ends the process, as does a failure to start the thread.
pub fn spawn_thread(
    name: impl Into<String>,
    placement: Placement,
    task: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
) {
    let name = name.into();
    let spawned = std::thread::Builder::new().name(name.clone()).spawn(move || {
        place_thread(placement);
        task().unwrap_or_else(|error| exit_with_error(error));
    });
    spawned.with_context(|| format!("cannot start thread name={name}")).unwrap_or_else(|error| exit_with_error(error));
}
