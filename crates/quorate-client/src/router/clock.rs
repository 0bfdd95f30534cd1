//! The offset of the cluster's clock from the client's.

use std::collections::VecDeque;

/// A wall clock that may be this close to the cluster's is not corrected.
const TOLERANCE_US: i64 = 10_000;
/// Bounds widen by one microsecond per this many, because clocks drift and are slewed.
const DRIFT_DIVISOR: u64 = 1_000;
/// Enough for the longest window under the fastest slew.
const MAX_EARLIER_BOUNDS_COUNT: usize = 1_024;
/// A time daemon slews the monotonic clock together with a wrong wall clock, by up to one microsecond per this many.
const SLEW_DIVISOR: i64 = 10;
/// A slew counts as under way for this long after a sample has shown it.
const SLEW_HOLD_US: i64 = 10_000_000;
/// The interval between pings while the wall clock is wrong, which limits the error of a slew.
const SLEW_PING_INTERVAL_US: u64 = 100_000;

/// Bounds on a remote clock minus the monotonic clock. A step of the local wall clock does not affect them.
#[derive(Clone, Copy)]
struct Bounds {
    lower_us: i64,
    upper_us: i64,
}

const UNBOUNDED: Bounds = Bounds { lower_us: i64::MIN, upper_us: i64::MAX };

pub(super) struct ClockOffset {
    /// By endpoint index.
    executors: Vec<Bounds>,
    widened_at_us: u64,
    /// Each of these bounds holds for a majority of the executors, and never for only one.
    cluster: Bounds,
    /// Values of `cluster` with the time at which its lower bound had risen above them, the newest first. It rises during
    /// a backward slew, and after a pause of the bot's machine that its clocks do not count.
    earlier: VecDeque<(i64, Bounds)>,
    /// The lowest value of `cluster` since the newest of those.
    lowest: Bounds,
    /// For each executor and for a majority: the lower bound under the fastest slew, extrapolated to the monotonic time 0.
    slewed_lowers_us: Vec<i64>,
    slewed_lower_us: i64,
    slewed_until_us: i64,
    wall_correction_ms: i64,
}

impl ClockOffset {
    pub fn new(endpoint_count: usize) -> Self {
        Self {
            executors: vec![UNBOUNDED; endpoint_count],
            widened_at_us: 0,
            cluster: UNBOUNDED,
            earlier: VecDeque::new(),
            lowest: UNBOUNDED,
            slewed_lowers_us: vec![i64::MIN; endpoint_count],
            slewed_lower_us: i64::MIN,
            slewed_until_us: i64::MIN,
            wall_correction_ms: 0,
        }
    }

    /// Takes the wall clock minus the monotonic clock. Returns whether it has just come to need a correction.
    pub fn record_wall_offset(&mut self, wall_offset_us: i64) -> bool {
        let was_correct = self.wall_correction_ms == 0;
        self.wall_correction_ms = compute_correction_ms(wall_offset_us, self.cluster);
        was_correct && self.wall_correction_ms != 0
    }

    pub fn limit_ping_interval_us(&self, interval_us: u64) -> u64 {
        if self.wall_correction_ms != 0 { SLEW_PING_INTERVAL_US } else { interval_us }
    }

    /// The executor at `index` read `time_ms` between `sent_at_us` and `now_us`. A sample that contradicts that
    /// executor's bounds replaces them.
    pub fn record_sample(&mut self, index: usize, time_ms: u64, sent_at_us: u64, now_us: u64) {
        self.widen_bounds(now_us);
        let time_us = (time_ms as i64).saturating_mul(1_000);
        let sample =
            Bounds { lower_us: time_us - now_us as i64, upper_us: time_us.saturating_add(1_000) - sent_at_us as i64 };
        let (bounds, slewed_lower_us) = (&mut self.executors[index], &mut self.slewed_lowers_us[index]);
        if sample.upper_us < bounds.lower_us {
            (self.slewed_until_us, *slewed_lower_us) = (now_us as i64 + SLEW_HOLD_US, i64::MIN);
        }
        *slewed_lower_us = sample.lower_us.saturating_add(now_us as i64 / SLEW_DIVISOR).max(*slewed_lower_us);
        bounds.lower_us = bounds.lower_us.max(sample.lower_us);
        // A slew that has ended may have left the bound too high, and no sample contradicts it.
        if self.wall_correction_ms > 0 {
            bounds.lower_us = bounds.lower_us.min(*slewed_lower_us - now_us as i64 / SLEW_DIVISOR);
        }
        bounds.upper_us = bounds.upper_us.min(sample.upper_us);
        if bounds.lower_us > bounds.upper_us {
            *bounds = sample;
        }
        let (endpoint_count, majority_count) = (self.executors.len(), self.executors.len() / 2 + 1);
        if majority_count > 1 {
            self.cluster.lower_us = self.sort_bounds(|bounds| bounds.lower_us)[endpoint_count - majority_count];
            self.cluster.upper_us = self.sort_bounds(|bounds| bounds.upper_us)[majority_count - 1];
            self.slewed_lower_us =
                *self.slewed_lowers_us.clone().select_nth_unstable(endpoint_count - majority_count).1;
        }
        let has_risen = self.cluster.lower_us > self.lowest.lower_us + TOLERANCE_US;
        // Widening leaves an unknown bound at `i64::MIN`.
        if has_risen && self.lowest.lower_us != i64::MIN {
            self.earlier.truncate(MAX_EARLIER_BOUNDS_COUNT - 1);
            self.earlier.push_front((now_us as i64, self.lowest));
        }
        if has_risen || self.cluster.lower_us <= self.lowest.lower_us {
            self.lowest = self.cluster;
        }
    }

    /// Returns what to add to `stamp_us`, which the wall clock showed at the monotonic time `stamped_at_us`. It uses the
    /// lowest bound since then, which cannot extend a deadline.
    pub fn get_correction_ms(&self, stamp_us: u64, stamped_at_us: i64) -> i64 {
        let wall_offset_us = stamp_us as i64 - stamped_at_us;
        let mut current = self.cluster;
        // Only a clock that is behind is slewed forward, and so makes the lower bound too high.
        if stamped_at_us < self.slewed_until_us && wall_offset_us < current.lower_us {
            current.lower_us = current.lower_us.min(self.slewed_lower_us.saturating_sub(stamped_at_us / SLEW_DIVISOR));
        }
        let earlier = self.earlier.iter().take_while(|(end_us, _)| stamped_at_us <= *end_us);
        let corrections_ms = earlier.map(|(_, bounds)| compute_correction_ms(wall_offset_us, *bounds));
        corrections_ms.fold(compute_correction_ms(wall_offset_us, current), i64::min)
    }

    fn widen_bounds(&mut self, now_us: u64) {
        let drift_us = now_us.saturating_sub(self.widened_at_us) / DRIFT_DIVISOR;
        self.widened_at_us += drift_us * DRIFT_DIVISOR;
        for bounds in &mut self.executors {
            bounds.lower_us = bounds.lower_us.saturating_sub_unsigned(drift_us);
            bounds.upper_us = bounds.upper_us.saturating_add_unsigned(drift_us);
        }
    }

    fn sort_bounds(&self, get_bound_us: fn(&Bounds) -> i64) -> Vec<i64> {
        let mut bounds_us: Vec<_> = self.executors.iter().map(get_bound_us).collect();
        bounds_us.sort_unstable();
        bounds_us
    }
}

fn compute_correction_ms(wall_offset_us: i64, Bounds { lower_us, upper_us }: Bounds) -> i64 {
    let is_wrong = wall_offset_us + TOLERANCE_US < lower_us || wall_offset_us - TOLERANCE_US > upper_us;
    if is_wrong { (lower_us - wall_offset_us).div_euclid(1_000) } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIME_MS: u64 = 1_800_000_000_000;

    /// Each executor with an error reads its clock halfway through a round trip of 80 ms that starts at `start_ms`.
    fn record_round(clock: &mut ClockOffset, start_ms: u64, errors_ms: &[i64]) {
        for (index, &error_ms) in errors_ms.iter().enumerate() {
            let time_ms = (TIME_MS + start_ms + 40).strict_add_signed(error_ms);
            clock.record_sample(index, time_ms, start_ms * 1_000, (start_ms + 80) * 1_000);
        }
    }

    fn get_correction_ms(clock: &ClockOffset, error_ms: i64) -> i64 {
        clock.get_correction_ms(TIME_MS.strict_add_signed(error_ms) * 1_000, 0)
    }

    #[test]
    fn clock_is_corrected_by_the_bound_that_cannot_extend_a_deadline() {
        let mut clock = ClockOffset::new(5);
        record_round(&mut clock, 0, &[0; 5]);
        let corrections_ms = [-500, -51, -50, 0, 51, 52, 3_000].map(|error_ms| get_correction_ms(&clock, error_ms));
        assert_eq!(corrections_ms, [460, 11, 0, 0, 0, -92, -3_040]);
    }

    #[test]
    fn minority_of_executors_changes_no_deadline() {
        let cases: [(usize, &[i64]); 6] = [
            (5, &[0, 0, 0, 0, 350]),
            (5, &[0, 0, 0, 350, 350]),
            (5, &[0, 0, 0, -350, -350]),
            (5, &[350, 350]),
            (2, &[0, 350]),
            (1, &[350]),
        ];
        for (endpoint_count, errors_ms) in cases {
            let mut clock = ClockOffset::new(endpoint_count);
            record_round(&mut clock, 0, errors_ms);
            assert_eq!(get_correction_ms(&clock, 0), 0, "endpoint_count={endpoint_count}, errors_ms={errors_ms:?}");
        }
    }

    #[test]
    fn stamp_from_before_an_uncounted_pause_is_not_corrected_by_it() {
        let mut clock = ClockOffset::new(5);
        record_round(&mut clock, 0, &[0; 3]);
        record_round(&mut clock, 2_000, &[10_000; 3]);
        let get_correction_ms =
            |time_ms: u64| clock.get_correction_ms((TIME_MS + time_ms) * 1_000, time_ms as i64 * 1_000);
        assert_eq!([1_000, 3_000].map(get_correction_ms), [0, 9_960]);
    }

    #[test]
    fn slew_extends_no_deadline_and_costs_little_of_a_window() {
        for direction in [1, -1] {
            let get_error_ms = |time_ms: u64| direction * (10_000 - time_ms as i64 / 12);
            let (mut clock, mut ping_ms) = (ClockOffset::new(3), 0);
            for time_ms in (80..20_000).step_by(10) {
                if time_ms >= ping_ms + 80 {
                    record_round(&mut clock, ping_ms, &[get_error_ms(ping_ms + 40); 3]);
                    clock.record_wall_offset(TIME_MS as i64 * 1_000);
                    ping_ms = time_ms + clock.limit_ping_interval_us(4_000_000) / 1_000;
                }
                let correction_ms = clock.get_correction_ms((TIME_MS + time_ms) * 1_000, time_ms as i64 * 1_000);
                let excess_ms = correction_ms - get_error_ms(time_ms);
                // The slew shows once it has outgrown the round trip.
                assert!(time_ms < 1_500 || (-70..=0).contains(&excess_ms), "time_ms={time_ms}, excess_ms={excess_ms}");
            }
        }
    }

    #[test]
    fn ended_slew_leaves_no_correction() {
        for initial_error_ms in (400..500).step_by(5) {
            let mut clock = ClockOffset::new(3);
            for time_ms in (0..20_000).step_by(200) {
                record_round(&mut clock, time_ms, &[(initial_error_ms - time_ms as i64 / 12).max(0); 3]);
                clock.record_wall_offset(TIME_MS as i64 * 1_000);
            }
            let correction_ms = clock.get_correction_ms((TIME_MS + 20_000) * 1_000, 20_000_000);
            assert_eq!(correction_ms, 0, "initial_error_ms={initial_error_ms}");
        }
    }

    #[test]
    fn backward_slew_extends_no_deadline_of_an_old_stamp() {
        for slew_divisor in [10, 50] {
            let mut clock = ClockOffset::new(3);
            for time_ms in (0..=60_000).step_by(100) {
                record_round(&mut clock, time_ms, &[time_ms as i64 / slew_divisor - 10_000; 3]);
            }
            let correction_ms = clock.get_correction_ms((TIME_MS + 100) * 1_000, 100_000);
            assert!((-10_050..=-10_000).contains(&correction_ms), "correction_ms={correction_ms}");
        }
    }

    #[test]
    fn old_lower_bound_does_not_outlast_a_drift_within_the_round_trip() {
        let mut clock = ClockOffset::new(3);
        record_round(&mut clock, 0, &[0; 3]);
        record_round(&mut clock, 100_000, &[-70; 3]);
        assert_eq!(clock.get_correction_ms((TIME_MS + 101_000 - 500) * 1_000, 101_000_000), 390);
    }
}
