//! Wake-up times of intents, in buckets of one millisecond.

use crate::IntentKey;

const BUCKET_COUNT: u64 = 1024;
const BUCKET_US: u64 = 1000;

/// The number of a bucket since the start of the monotonic clock.
pub(super) type Tick = u64;

pub(super) struct TimerWheel {
    buckets: Vec<Vec<IntentKey>>,
    /// The first tick that has not expired.
    next_tick: Tick,
    entry_count: usize,
}

impl TimerWheel {
    pub fn new() -> Self {
        Self { buckets: vec![Vec::new(); BUCKET_COUNT as usize], next_tick: 0, entry_count: 0 }
    }

    /// Returns the tick for `time_us`. A time beyond the wheel's span gets the last tick, and is scheduled again then.
    pub fn to_tick(&self, time_us: u64) -> Tick {
        time_us.div_ceil(BUCKET_US).clamp(self.next_tick, self.next_tick + BUCKET_COUNT - 1)
    }

    pub fn insert(&mut self, tick: Tick, key: IntentKey) {
        self.buckets[(tick % BUCKET_COUNT) as usize].push(key);
        self.entry_count += 1;
    }

    pub fn find_next_time_us(&self) -> Option<u64> {
        let mut ticks = (self.next_tick..).take(if self.entry_count == 0 { 0 } else { BUCKET_COUNT as usize });
        ticks.find(|tick| !self.buckets[(tick % BUCKET_COUNT) as usize].is_empty()).map(|tick| tick * BUCKET_US)
    }

    /// Removes the entries that are due at `now_us` and passes them to `on_expiry`, by tick.
    pub fn expire(&mut self, now_us: u64, mut on_expiry: impl FnMut(Tick, &[IntentKey])) {
        let end_tick = now_us / BUCKET_US + 1;
        while self.entry_count > 0 && self.next_tick < end_tick {
            let bucket = std::mem::take(&mut self.buckets[(self.next_tick % BUCKET_COUNT) as usize]);
            self.entry_count -= bucket.len();
            on_expiry(self.next_tick, &bucket);
            self.next_tick += 1;
        }
        self.next_tick = self.next_tick.max(end_tick);
    }
}
