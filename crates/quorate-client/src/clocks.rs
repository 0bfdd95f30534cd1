//! The bot's clocks, and the recent steps of its wall clock.

use std::collections::VecDeque;
use std::time::{SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};

/// On Linux, the clock of `Instant` omits the time for which the machine was suspended.
const MONOTONIC_CLOCK: ClockId = cfg_select! {
    target_os = "linux" => ClockId::Boottime,
    _ => ClockId::Monotonic,
};
/// A smaller change of the offset is no step.
const STEP_THRESHOLD_US: u64 = 10_000;
/// The longest window. After a longer backward step, a stamp that would be older than this counts as a fresh one.
const MAX_WINDOW_US: i64 = 60_000_000;
const MAX_SEGMENT_COUNT: usize = 64;
/// A trigger time further ahead may be rejected, and a delayed backup could then still be accepted.
pub(crate) const MAX_BACKUP_LEAD_MS: u64 = 500;

#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub unix_time_us: u64,
    pub monotonic_us: u64,
}

/// Returns for how long after `unix_time_us` an executor may accept a backup of a trigger at `triggered_at_ms`.
pub(crate) fn compute_remaining_window_us(window_ms: u32, triggered_at_ms: u64, unix_time_us: u64) -> u64 {
    let start_us = triggered_at_ms.saturating_mul(1_000).min(unix_time_us + MAX_BACKUP_LEAD_MS * 1_000);
    (start_us + u64::from(window_ms) * 1_000).saturating_sub(unix_time_us)
}

pub(crate) fn get_monotonic_us() -> u64 {
    let time = clock_gettime(MONOTONIC_CLOCK);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}

pub(crate) fn read_clocks() -> Reading {
    let unix_time_us = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64;
    Reading { unix_time_us, monotonic_us: get_monotonic_us() }
}

/// The wall clock may have been the monotonic clock plus `offset_us` from `start_us` to `end_us`.
#[derive(Clone, Copy)]
struct Segment {
    offset_us: i64,
    start_us: i64,
    end_us: i64,
}

pub(crate) struct WallClock {
    current: Segment,
    earlier: VecDeque<Segment>,
}

impl WallClock {
    pub fn new(Reading { unix_time_us, monotonic_us }: Reading) -> Self {
        let end_us = monotonic_us as i64;
        Self {
            current: Segment { offset_us: unix_time_us as i64 - end_us, start_us: i64::MIN, end_us },
            earlier: VecDeque::new(),
        }
    }

    /// Returns whether the clock has stepped. That happened at an unknown time since the previous reading, so both
    /// segments cover that time.
    pub fn record_reading(&mut self, reading: Reading) -> bool {
        let Segment { offset_us, end_us, .. } = Self::new(reading).current;
        let has_stepped = offset_us.abs_diff(self.current.offset_us) > STEP_THRESHOLD_US;
        if has_stepped {
            self.earlier.truncate(MAX_SEGMENT_COUNT - 1);
            self.earlier.push_front(Segment { end_us, ..self.current });
            self.current.start_us = self.current.end_us;
        }
        self.current = Segment { offset_us, end_us, ..self.current };
        has_stepped
    }

    /// Returns the offset at the earliest time at which the clock may have shown `stamp_ms`, or the present one.
    pub fn find_offset_us(&self, stamp_ms: Option<u64>) -> i64 {
        let current = self.current;
        let Some(stamp_us) = stamp_ms.and_then(|stamp_ms| i64::try_from(stamp_ms).ok()?.checked_mul(1_000)) else {
            return current.offset_us;
        };
        let get_time_us = |segment: &Segment| stamp_us.saturating_sub(segment.offset_us);
        // A stamp is rounded down to a millisecond.
        let is_after = |segment: &Segment, start_us: i64| get_time_us(segment).saturating_add(1_000) >= start_us;
        let earlier = self.earlier.iter().filter(|segment| {
            let is_plausible = segment.offset_us - current.offset_us <= MAX_WINDOW_US
                || is_after(segment, current.end_us - MAX_WINDOW_US);
            is_plausible && is_after(segment, segment.start_us) && get_time_us(segment) <= segment.end_us
        });
        let segments = earlier.chain(is_after(&current, current.start_us).then_some(&current));
        segments.map(|segment| segment.offset_us).max().unwrap_or(current.offset_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIME_MS: u64 = 1_800_000_000_000;

    /// The clock steps by `step_ms` between the readings at 1,000 and 1,400 ms. Returns the error that it had when it
    /// showed `TIME_MS + stamp_ms`, as judged at `now_ms`.
    fn find_error_ms(step_ms: i64, stamp_ms: i64, now_ms: u64) -> i64 {
        let create_reading = |time_ms: u64, error_ms: i64| Reading {
            unix_time_us: (TIME_MS + time_ms).strict_add_signed(error_ms) * 1_000,
            monotonic_us: time_ms * 1_000,
        };
        let mut clock = WallClock::new(create_reading(1_000, 0));
        clock.record_reading(create_reading(1_400, step_ms));
        clock.record_reading(create_reading(now_ms, step_ms));
        clock.find_offset_us(Some(TIME_MS.strict_add_signed(stamp_ms))) / 1_000 - TIME_MS as i64
    }

    #[test]
    fn remaining_window_includes_the_lead_of_a_trigger_that_gets_a_backup() {
        let compute_ms =
            |lead_ms| compute_remaining_window_us(300, TIME_MS.strict_add_signed(lead_ms), TIME_MS * 1_000) / 1_000;
        assert_eq!([-400, -100, 0, 490, 600_000].map(compute_ms), [0, 200, 300, 790, 800]);
    }

    #[test]
    fn stamp_gets_the_earliest_time_at_which_the_clock_showed_it() {
        let cases = [
            ("before a backward step", -2_000, 900, 2_900, 0),
            ("long before its submission and a backward step", -30_000, 900, 63_000, 0),
            ("after the repeated times", -2_000, 1_500, 3_500, -2_000),
            ("after a backward step beyond the longest window", -3_600_000, -3_598_000, 2_000, -3_600_000),
            ("before a forward step", 2_000, 900, 1_500, 0),
            ("after a forward step", 2_000, 3_500, 1_500, 2_000),
        ];
        for (name, step_ms, stamp_ms, now_ms, expected_ms) in cases {
            assert_eq!(find_error_ms(step_ms, stamp_ms, now_ms), expected_ms, "case={name}");
        }
    }
}
