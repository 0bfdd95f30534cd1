//! The time at which a stream verifies its peer's certificate.

use std::time::Duration;

use rustls::pki_types::UnixTime;
use rustls::time_provider::TimeProvider;

/// The starts of the years 1976 and 4000. A cluster's certificates are valid from 1975 to 4096.
const MIN_TIME_S: u64 = 189_302_400;
const MAX_TIME_S: u64 = 64_060_588_800;

/// A wall clock, clamped to the validity of a cluster's certificates. A wrong clock then never blocks a recovery.
#[derive(Debug)]
pub(crate) struct ClampedClock(pub fn() -> Duration);

impl ClampedClock {
    pub const SYSTEM: Self = Self(|| std::time::UNIX_EPOCH.elapsed().unwrap_or_default());
}

impl TimeProvider for ClampedClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(self.0().as_secs().clamp(MIN_TIME_S, MAX_TIME_S))))
    }
}
