//! The generator's clock, and samples that relate it to the ledger's.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

/// Unix time that advances with the monotonic clock, so that a step of the wall clock does not move the schedule.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    anchor: Instant,
    anchor_us: i64,
}

impl Clock {
    pub fn start() -> Self {
        // A preemption between the two reads would become a constant error, so the tightest of several pairs wins.
        let read_pair = |_| {
            let anchor = Instant::now();
            let unix_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
            (anchor.elapsed(), Self { anchor, anchor_us: unix_time.as_micros() as i64 })
        };
        (0..8).map(read_pair).min_by_key(|(gap, _)| *gap).expect("the range is not empty").1
    }

    pub fn get_time_us(&self) -> i64 {
        self.anchor_us + self.anchor.elapsed().as_micros() as i64
    }

    pub fn to_instant(&self, time_us: i64) -> Instant {
        self.anchor + Duration::from_micros((time_us - self.anchor_us).max(0) as u64)
    }

    /// Returns the time from now to `time_us`, or zero if it has passed.
    pub fn get_duration_until(&self, time_us: i64) -> Duration {
        Duration::from_micros((time_us - self.get_time_us()).max(0) as u64)
    }
}

/// One ping to the ledger. The ledger read `ledger_time_us` between the other two times, which are the generator's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct ClockSample {
    pub sent_at_us: i64,
    pub ledger_time_us: i64,
    pub received_at_us: i64,
}

pub fn convert_seconds_to_us(seconds: f64) -> i64 {
    (seconds * 1e6).round() as i64
}

pub fn convert_ms_to_us(milliseconds: f64) -> i64 {
    (milliseconds * 1e3).round() as i64
}
