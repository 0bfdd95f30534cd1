//! Offsets the wall clock. The monotonic clocks and the kernel's own timestamps stay true.

use std::ffi::{c_int, c_void};
use std::sync::atomic::Ordering;

use super::TRACKER;

const NS_PER_S: i64 = 1_000_000_000;
/// CLOCK_REALTIME, CLOCK_REALTIME_COARSE, CLOCK_REALTIME_ALARM and CLOCK_TAI.
const WALL_CLOCKS: [c_int; 4] = [0, 5, 8, 11];

/// A `timespec` or a `timeval`.
#[repr(C)]
struct Time {
    seconds: i64,
    fraction: i64,
}

fn get_offset_ns() -> i64 {
    TRACKER.get().map_or(0, |tracker| tracker.control.clock_offset_ns.load(Ordering::Relaxed))
}

/// # Safety
/// `time` is null or points to a valid value whose `fraction` counts units of `unit_ns`.
unsafe fn add_offset(time: *mut Time, unit_ns: i64) {
    // SAFETY: the caller guarantees it.
    if let Some(time) = unsafe { time.as_mut() } {
        let total_ns = time.seconds * NS_PER_S + time.fraction * unit_ns + get_offset_ns();
        *time = Time { seconds: total_ns.div_euclid(NS_PER_S), fraction: total_ns.rem_euclid(NS_PER_S) / unit_ns };
    }
}

define_hook!(clock_gettime: fn(clock: c_int, time: *mut Time) -> c_int, |call_real| {
    let result = call_real();
    if result == 0 && WALL_CLOCKS.contains(&clock) {
        // SAFETY: the real call has just filled `time`.
        unsafe { add_offset(time, 1) };
    }
    result
});

define_hook!(gettimeofday: fn(time: *mut Time, zone: *mut c_void) -> c_int, |call_real| {
    let result = call_real();
    if result == 0 {
        // SAFETY: the real call has just filled `time`, unless it is null.
        unsafe { add_offset(time, 1000) };
    }
    result
});

define_hook!(time: fn(output: *mut i64) -> i64, |call_real| {
    let seconds = call_real() + get_offset_ns() / NS_PER_S;
    // SAFETY: the caller passes null or a valid output.
    if let Some(output) = unsafe { output.as_mut() } {
        *output = seconds;
    }
    seconds
});
