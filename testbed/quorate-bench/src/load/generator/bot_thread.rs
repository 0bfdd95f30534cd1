//! A thread that runs some bots and fires their triggers. `journal/load-generator.md` has the measurements.

use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use quorate_scheduling::{Placement, disable_timer_slack, place_thread};
use tokio::runtime::{Builder, Handle};
use tokio::sync::Notify;

use crate::load::clock::Clock;

/// The runtime's timer is up to this much late.
const TIMER_ERROR: Duration = Duration::from_millis(3);
/// A wake-up costs several times as much as a trigger. The wait counts toward the measured latency.
const MIN_SLEEP: Duration = Duration::from_micros(100);
/// Bounds the time that a reply waits in its socket.
const MAX_SLEEP: Duration = Duration::from_micros(300);

/// Dropping it cancels its tasks.
pub(super) struct BotThread {
    pub runtime: Handle,
    idle: Arc<Notify>,
    shutdown: Arc<Notify>,
    thread: Option<JoinHandle<()>>,
}

impl BotThread {
    pub fn start(cpu_index: usize) -> io::Result<Self> {
        let (idle, shutdown) = (Arc::new(Notify::new()), Arc::new(Notify::new()));
        let (idle_sender, shutdown_receiver) = (idle.clone(), shutdown.clone());
        let runtime = Builder::new_current_thread()
            .on_thread_park(move || idle_sender.notify_waiters())
            .thread_name("bot-resolver")
            .enable_all()
            .build()?;
        let handle = runtime.handle().clone();
        let thread = thread::Builder::new().name("bot".into()).spawn(move || {
            place_thread(Placement::Cpu(cpu_index));
            disable_timer_slack();
            runtime.block_on(shutdown_receiver.notified());
        })?;
        Ok(Self { runtime: handle, idle, shutdown, thread: Some(thread) })
    }

    pub fn create_timer(&self, clock: Clock) -> PreciseTimer {
        PreciseTimer { clock, idle: self.idle.clone() }
    }
}

impl Drop for BotThread {
    fn drop(&mut self) {
        self.shutdown.notify_one();
        self.thread.take().expect("a thread is joined once").join().expect("a bot thread does not panic");
    }
}

/// A timer with an error of microseconds, for one task of a [`BotThread`].
pub(super) struct PreciseTimer {
    clock: Clock,
    idle: Arc<Notify>,
}

impl PreciseTimer {
    /// Lets the other tasks run, and then waits at least a part of the time until `due_at_us`.
    ///
    /// Shortly before that time it blocks the whole thread, once no other task is runnable. A reply that arrives
    /// meanwhile wakes nobody, and the next pass reads all replies together.
    pub async fn wait_toward(&self, due_at_us: i64) {
        tokio::task::yield_now().await;
        match self.clock.get_duration_until(due_at_us).checked_sub(TIMER_ERROR) {
            Some(duration) => tokio::time::sleep(duration).await,
            None => {
                self.idle.notified().await;
                let remaining = self.clock.get_duration_until(due_at_us);
                if !remaining.is_zero() {
                    thread::sleep(remaining.clamp(MIN_SLEEP, MAX_SLEEP));
                }
            }
        }
    }
}
