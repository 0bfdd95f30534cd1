//! The diagnostic log's path to standard error: a bounded queue and a thread of its own.
//!
//! A closed, full or blocked output therefore costs only log lines. Unlike `tracing-appender`, the queue can be flushed
//! with a timeout from any thread, which an exit and a panic need.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use quorate_transaction::defer_halt;

const MAX_LINE_COUNT: usize = 4096;
/// An exit or a panic waits for standard error until the oldest queued line has this age.
pub const LOG_FLUSH_TIMEOUT: Duration = Duration::from_millis(500);

struct Queue {
    /// Each line with the time of its arrival. The first one stays while it is being written.
    lines: VecDeque<(Instant, Vec<u8>)>,
    dropped_count: u64,
}

static QUEUE: Mutex<Queue> = Mutex::new(Queue { lines: VecDeque::new(), dropped_count: 0 });
static CHANGE_SIGNAL: Condvar = Condvar::new();

/// Queues each write as one line, or drops it. It never blocks or fails.
pub struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        defer_halt(|| {
            let mut queue = QUEUE.lock();
            if queue.lines.len() < MAX_LINE_COUNT {
                queue.lines.push_back((Instant::now(), bytes.to_vec()));
                CHANGE_SIGNAL.notify_all();
            } else {
                queue.dropped_count += 1;
            }
        });
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Starts the thread that writes the queue, and directs the messages of panics to the queue.
pub fn start_log_output() {
    std::thread::Builder::new().name("log-output".to_owned()).spawn(write_lines).expect("a thread can start");
    std::panic::set_hook(Box::new(|info| {
        let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
        let frames = if backtrace.status() == BacktraceStatus::Captured { format!("\n{backtrace}") } else { "".into() };
        print_line(format!("thread '{}' {info}{frames}", thread.name().unwrap_or("<unnamed>")), LOG_FLUSH_TIMEOUT);
    }));
}

/// Queues `text`, and calls [`flush_log_output`].
pub fn print_line(text: String, timeout: Duration) {
    LogWriter.write_all((text + "\n").as_bytes()).expect("the writer never fails");
    flush_log_output(timeout);
}

/// Waits until the queue is empty, or until the line that is now its oldest has the age `timeout`.
pub fn flush_log_output(timeout: Duration) {
    let mut queue = QUEUE.lock();
    let age = queue.lines.front().map_or(Duration::ZERO, |(time, _)| time.elapsed());
    CHANGE_SIGNAL.wait_while_for(&mut queue, |queue| !queue.lines.is_empty(), timeout.saturating_sub(age));
}

fn write_lines() {
    quorate_scheduling::mark_service_thread();
    // A strategy that is halted in `eprintln!` keeps the lock of `io::stderr`.
    let mut output = File::from(io::stderr().as_fd().try_clone_to_owned().expect("standard error is open"));
    let mut queue = QUEUE.lock();
    loop {
        CHANGE_SIGNAL.wait_while(&mut queue, |queue| queue.lines.is_empty());
        let line = std::mem::take(&mut queue.lines[0].1);
        let is_written = MutexGuard::unlocked(&mut queue, || output.write_all(&line).is_ok());
        queue.lines.pop_front();
        queue.dropped_count += u64::from(!is_written);
        CHANGE_SIGNAL.notify_all();
        if is_written && queue.dropped_count > 0 && queue.lines.is_empty() {
            let dropped_count = std::mem::take(&mut queue.dropped_count);
            MutexGuard::unlocked(&mut queue, || tracing::warn!(dropped_count, "standard error did not take log lines"));
        }
    }
}
