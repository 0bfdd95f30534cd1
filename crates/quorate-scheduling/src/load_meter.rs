//! Turns a rate of events into a level, by which threads scale their batching intervals.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The rate is that of the last period of at least this length.
const PERIOD: Duration = Duration::from_millis(10);

pub struct LoadMeter {
    rates_per_s: Range<f64>,
    event_count: AtomicUsize,
    /// The start of the present period, and the level of the previous one.
    period: Mutex<(Instant, f64)>,
}

impl LoadMeter {
    /// The level grows from 0 to 1 over `rates_per_s`.
    pub fn new(now: Instant, rates_per_s: Range<f64>) -> Self {
        Self { rates_per_s, event_count: AtomicUsize::new(0), period: Mutex::new((now, 0.0)) }
    }

    pub fn record_events(&self, event_count: usize) {
        if event_count > 0 {
            self.event_count.fetch_add(event_count, Ordering::Relaxed);
        }
    }

    pub fn update_level(&self, now: Instant) -> f64 {
        let mut period = self.period.lock();
        let elapsed = now.saturating_duration_since(period.0);
        if elapsed >= PERIOD {
            let rate = self.event_count.swap(0, Ordering::Relaxed) as f64 / elapsed.as_secs_f64();
            let Range { start, end } = self.rates_per_s;
            *period = (now, ((rate - start) / (end - start)).clamp(0.0, 1.0));
        }
        period.1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn level_follows_the_rate_and_is_zero_after_an_idle_time() {
        let mut now = Instant::now();
        let meter = LoadMeter::new(now, 30_000.0..70_000.0);
        for (event_count, elapsed_ms, expected) in
            [(250, 10, 0.0), (500, 10, 0.5), (5_000, 10, 1.0), (0, 9, 1.0), (5_000, 400, 0.0)]
        {
            meter.record_events(event_count);
            now += Duration::from_millis(elapsed_ms);
            assert_eq!(meter.update_level(now), expected, "event_count={event_count}");
        }
    }
}
