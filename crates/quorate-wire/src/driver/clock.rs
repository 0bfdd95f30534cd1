//! The clocks of an executor.

/// A monotonic clock and a wall clock.
pub trait Clock {
    fn get_monotonic_us(&self) -> u64;

    /// Returns the wall clock minus the monotonic clock.
    fn measure_wall_offset_us(&self) -> i64;

    fn sleep(&self, duration_us: u64) -> impl Future<Output = ()>;
}
