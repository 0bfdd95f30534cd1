//! What `/proc` says about a child that has not been reaped.

use std::fs;

/// The values of `/proc/PID/status` that the supervisor uses. A zombie has no memory.
#[derive(Default)]
pub struct ProcessStatus {
    pub rss_bytes: u64,
    pub max_rss_bytes: u64,
    /// The process got SIGKILL, and may need tens of milliseconds more to exit.
    pub is_being_killed: bool,
}

pub fn read_status(pid: u32) -> ProcessStatus {
    let text = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let find_number = |key: &str, radix: u32| {
        let value = text.lines().find_map(|line| line.strip_prefix(key)?.split_whitespace().next());
        value.and_then(|value| u64::from_str_radix(value, radix).ok()).unwrap_or(0)
    };
    ProcessStatus {
        rss_bytes: find_number("VmRSS:", 10) << 10,
        max_rss_bytes: find_number("VmHWM:", 10) << 10,
        is_being_killed: find_number("ShdPnd:", 16) & 1 << (libc::SIGKILL - 1) != 0,
    }
}

/// Returns the user and system time of all threads, exited ones included, from the scheduler's exact accounting.
pub fn read_cpu_us(pid: u32) -> Option<u64> {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: both outputs are valid.
    let is_read =
        unsafe { libc::clock_getcpuclockid(pid as i32, &mut clock) == 0 && libc::clock_gettime(clock, &mut time) == 0 };
    is_read.then(|| time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000)
}
