//! A thread that runs the calls of custom strategies for one caller, so that the caller outlives a call that never returns.

use std::cell::RefCell;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::Duration;

use super::haltable_thread::HaltableThread;
use super::isolation::catch_panic;

/// Timeouts count polls, so that a pause of the process or of its machine counts as one at most.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A call counts as a loop after it has computed during this many polls.
const MAX_BUSY_POLL_COUNT: u32 = 10;
const MIN_BUSY_TIME: Duration = Duration::from_millis(5);
/// A call counts as blocked after this many polls.
const MAX_POLL_COUNT: u32 = 200;

type Job = Box<dyn FnOnce() + Send>;

/// Why a call has no result.
pub(super) struct Failure {
    pub cause: String,
    /// The call keeps its thread and its memory.
    pub is_halted: bool,
}

struct Worker {
    jobs: Sender<Job>,
    thread: HaltableThread,
}

thread_local!(static WORKER: RefCell<Option<Worker>> = const { RefCell::new(None) });

/// Returns the result of `call`, which runs on the worker of the calling thread.
pub(super) fn run_on_worker<T: Send + 'static>(call: impl FnOnce() -> T + Send + 'static) -> Result<T, Failure> {
    let worker = WORKER.take().map_or_else(start_worker, Ok)?;
    let (result_sender, results) = mpsc::sync_channel(1);
    let job = Box::new(move || _ = result_sender.send(catch_panic(call)));
    worker.jobs.send(job).expect("a worker lives as long as its sender");

    let (mut poll_count, mut busy_poll_count, mut previous_cpu_time) = (0, 0, None);
    let mut halt_cause = None;
    loop {
        match results.recv_timeout(POLL_INTERVAL) {
            Ok(result) => {
                // A request to halt may still take effect.
                WORKER.set(halt_cause.is_none().then_some(worker));
                return result.map_err(|cause| Failure { cause, is_halted: false });
            }
            Err(RecvTimeoutError::Disconnected) => unreachable!("a job catches its panic"),
            Err(RecvTimeoutError::Timeout) => poll_count += 1,
        }
        if worker.thread.is_halted() {
            return Err(Failure { cause: halt_cause.unwrap_or("it overflowed its stack").into(), is_halted: true });
        }
        let cpu_time = worker.thread.get_cpu_time();
        if cpu_time >= *previous_cpu_time.get_or_insert(cpu_time) + MIN_BUSY_TIME {
            (busy_poll_count, previous_cpu_time) = (busy_poll_count + 1, Some(cpu_time));
        }
        if busy_poll_count >= MAX_BUSY_POLL_COUNT || poll_count >= MAX_POLL_COUNT {
            halt_cause = Some("it did not return in time");
            worker.thread.request_halt();
        }
    }
}

fn start_worker() -> Result<Worker, Failure> {
    let (jobs, receiver) = mpsc::channel::<Job>();
    match HaltableThread::spawn("strategy", move || receiver.into_iter().for_each(|job| job())) {
        Ok(thread) => Ok(Worker { jobs, thread }),
        Err(error) => Err(Failure { cause: format!("its thread did not start: {error}"), is_halted: false }),
    }
}
