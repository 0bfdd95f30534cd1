//! The emulator's time base: CLOCK_MONOTONIC in nanoseconds.

pub const NS_PER_US: u64 = 1_000;
pub const NS_PER_MS: u64 = 1_000_000;
pub const NS_PER_S: u64 = 1_000_000_000;
/// The most time between the reads of the two clocks.
const MAX_READING_NS: u64 = 20 * NS_PER_US;

pub fn convert_to_ns(time: libc::timespec) -> u64 {
    time.tv_sec as u64 * NS_PER_S + time.tv_nsec as u64
}

pub fn convert_to_timespec(time_ns: u64) -> libc::timespec {
    libc::timespec { tv_sec: (time_ns / NS_PER_S) as _, tv_nsec: (time_ns % NS_PER_S) as _ }
}

fn read_clock_ns(clock: libc::clockid_t) -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid output, and both clocks that this module passes exist on every Linux.
    unsafe { libc::clock_gettime(clock, &mut time) };
    convert_to_ns(time)
}

pub fn get_time_ns() -> u64 {
    read_clock_ns(libc::CLOCK_MONOTONIC)
}

/// Converts the kernel's receive timestamps, which use the wall clock, to the monotonic clock.
pub struct ClockReading {
    wall_ns: u64,
    monotonic_ns: u64,
}

impl ClockReading {
    /// A preemption between the two reads would make arrivals later by its length, and no lateness would show it.
    /// Such a reading is repeated. The remaining error makes arrivals later, never earlier.
    pub fn read_clocks() -> Self {
        let mut start_ns = get_time_ns();
        loop {
            let (wall_ns, monotonic_ns) = (read_clock_ns(libc::CLOCK_REALTIME), get_time_ns());
            if monotonic_ns - std::mem::replace(&mut start_ns, monotonic_ns) <= MAX_READING_NS {
                return Self { wall_ns, monotonic_ns };
            }
        }
    }

    pub fn to_unix_ns(&self, time_ns: u64) -> u64 {
        (self.wall_ns + time_ns).saturating_sub(self.monotonic_ns)
    }

    /// Returns the time of this reading if the kernel gave no timestamp.
    pub fn get_arrival_ns(&self, wall_timestamp_ns: Option<u64>) -> u64 {
        let age_ns = wall_timestamp_ns.map_or(0, |timestamp_ns| self.wall_ns.saturating_sub(timestamp_ns));
        self.monotonic_ns.saturating_sub(age_ns)
    }
}
