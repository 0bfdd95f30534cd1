//! Simulated time.

use std::cell::{Cell, RefCell};

use futures::channel::oneshot;
use quorate_types::Slot;

pub const SLOT_US: u64 = 400_000;
pub const FIRST_SLOT: Slot = 200;
/// The wall clock minus the monotonic clock.
pub const WALL_OFFSET_US: u64 = 1_800_000_000_000_000;

pub struct Clock {
    now_us: Cell<u64>,
    timers: RefCell<Vec<(u64, oneshot::Sender<()>)>>,
}

impl Clock {
    pub fn new() -> Self {
        Self { now_us: Cell::new(FIRST_SLOT * SLOT_US), timers: RefCell::default() }
    }

    pub fn get_time_us(&self) -> u64 {
        self.now_us.get()
    }

    /// Adds `duration_us` to the time, and ends the sleeps that are due.
    pub fn advance_time(&self, duration_us: u64) {
        self.now_us.update(|now_us| now_us + duration_us);
        for (_, sender) in self.timers.borrow_mut().extract_if(.., |timer| timer.0 <= self.now_us.get()) {
            sender.send(()).expect("no task is cancelled");
        }
    }

    pub async fn sleep(&self, duration_us: u64) {
        let (sender, receiver) = oneshot::channel();
        self.timers.borrow_mut().push((self.now_us.get() + duration_us, sender));
        receiver.await.expect("every timer expires");
    }
}
