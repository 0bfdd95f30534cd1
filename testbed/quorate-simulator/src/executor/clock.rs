//! The clocks of a simulated machine.

use rand::Rng;

use crate::environment::Environment;

/// The highest rate at which chrony corrects a clock.
const SLEW_PPM: i64 = 83_333;

/// A machine's clocks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    /// The monotonic time at simulated time zero.
    origin_us: i64,
    drift_ppm: i64,
    /// The wall clock's error when no fault has stepped it.
    wall_error_us: i64,
    /// The sum of the earlier slews, and the start and the offset of the last.
    slewed_us: i64,
    slew: (u64, i64),
}

impl Clock {
    /// Returns the clocks of a machine that has booted at a random time before the present.
    pub fn draw(environment: &mut Environment) -> Self {
        let random = &mut environment.random;
        Self {
            origin_us: random.random_range(1_000_000..30_000_000) - environment.now_us.cast_signed(),
            drift_ppm: random.random_range(-20..=20),
            wall_error_us: random.random_range(-100..=100),
            slewed_us: 0,
            slew: (0, 0),
        }
    }

    pub fn start_slew(&mut self, time_us: u64, offset_us: i64) {
        (self.slewed_us, self.slew) = (self.compute_slew_us(time_us), (time_us, offset_us));
    }

    pub fn rewind(&mut self, duration_us: u64) {
        self.origin_us -= duration_us.cast_signed();
        self.wall_error_us -= duration_us.cast_signed();
    }

    fn compute_slew_us(self, time_us: u64) -> i64 {
        let max_us = (time_us - self.slew.0).cast_signed() * SLEW_PPM / 1_000_000;
        self.slewed_us + self.slew.1.clamp(-max_us, max_us)
    }

    /// Returns the wall clock's distance from the true time, without steps.
    pub fn compute_wall_error_us(self, time_us: u64) -> i64 {
        self.wall_error_us + self.compute_slew_us(time_us)
    }

    pub fn to_monotonic_us(self, time_us: u64) -> u64 {
        // One rounding of the sum keeps the clock from stepping back.
        let max_ppm_us = (time_us - self.slew.0).cast_signed() * SLEW_PPM;
        let slew_ppm_us = (self.slew.1 * 1_000_000).clamp(-max_ppm_us, max_ppm_us);
        let error_us = (time_us.cast_signed() * self.drift_ppm + slew_ppm_us).div_euclid(1_000_000);
        time_us.strict_add_signed(self.origin_us + self.slewed_us + error_us)
    }
}
