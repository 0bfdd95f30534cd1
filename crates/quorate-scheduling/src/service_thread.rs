//! Tells the threads that a server needs from those that a custom strategy has started.

use std::cell::Cell;

thread_local! {
    static IS_SERVICE_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// Marks the calling thread as one whose panic must end the process. Every thread that nobody joins needs this.
pub fn mark_service_thread() {
    IS_SERVICE_THREAD.set(true);
}

pub fn is_service_thread() -> bool {
    IS_SERVICE_THREAD.get()
}
