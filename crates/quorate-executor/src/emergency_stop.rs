//! The operator's emergency stop, in memory and on disk.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use parking_lot::Mutex;

/// This file exists while the stop is applied.
const MARKER_NAME: &str = "stopped";

pub struct EmergencyStop {
    /// The lock orders concurrent changes, so that the flag and the marker end up equal.
    directory: Mutex<PathBuf>,
    is_applied: AtomicBool,
    /// The stops that wait for the lock, which an earlier change holds across its syncs.
    waiting_stop_count: AtomicUsize,
}

impl EmergencyStop {
    pub fn open(directory: &Path) -> io::Result<Self> {
        let is_applied = directory.join(MARKER_NAME).try_exists()?.into();
        Ok(Self { directory: Mutex::new(directory.to_owned()), is_applied, waiting_stop_count: AtomicUsize::new(0) })
    }

    pub fn is_applied(&self) -> bool {
        self.waiting_stop_count.load(Ordering::Acquire) > 0 || self.is_applied.load(Ordering::Relaxed)
    }

    /// Applies or lifts the stop. A stop takes effect at once, even if the disk fails or stalls; a resume only once it is durable.
    pub fn set_applied(&self, is_applied: bool) -> io::Result<()> {
        self.waiting_stop_count.fetch_add(is_applied.into(), Ordering::Relaxed);
        let directory = self.directory.lock();
        let marker = directory.join(MARKER_NAME);
        if is_applied {
            self.is_applied.store(true, Ordering::Relaxed);
            self.waiting_stop_count.fetch_sub(1, Ordering::Release);
            File::create(marker)?.sync_all()?;
        } else if marker.try_exists()? {
            fs::remove_file(marker)?;
        }
        File::open(&*directory)?.sync_all()?;
        self.is_applied.store(is_applied, Ordering::Relaxed);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn stop_takes_effect_while_an_earlier_change_waits_for_the_disk() {
        let directory = tempfile::tempdir().unwrap();
        let stop = EmergencyStop::open(directory.path()).unwrap();
        std::thread::scope(|scope| {
            let _earlier_change = stop.directory.lock();
            scope.spawn(|| stop.set_applied(true).unwrap());
            let end_time = Instant::now() + Duration::from_secs(30);
            while !stop.is_applied() {
                assert!(Instant::now() < end_time, "the stop waits for the lock");
                std::thread::yield_now();
            }
        });
        assert!(stop.is_applied());
    }

    #[test]
    fn concurrent_stop_and_resume_leave_the_state_that_a_restart_finds() {
        let directory = tempfile::tempdir().unwrap();
        let (stop, barrier) = (&EmergencyStop::open(directory.path()).unwrap(), &Barrier::new(2));
        for round in 0..100 {
            stop.set_applied(round % 2 == 0).unwrap();
            std::thread::scope(|scope| {
                for is_applied in [true, false] {
                    scope.spawn(move || {
                        barrier.wait();
                        stop.set_applied(is_applied).unwrap();
                    });
                }
            });
            assert_eq!(EmergencyStop::open(directory.path()).unwrap().is_applied(), stop.is_applied(), "round={round}");
        }
    }
}
