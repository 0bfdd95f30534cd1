//! Imitates an executor's log: small direct writes to a prewritten file, each followed by `fdatasync`.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::{Histogram, WARMUP_DURATION, create_histogram};

const WRITE_BYTES: usize = 8192;
const FILE_BYTES: usize = 4 << 20;
const PHASE_MS: u128 = 250;
const INTERVAL: Duration = Duration::from_millis(1);

#[repr(align(4096))]
struct AlignedBlock([u8; WRITE_BYTES]);

pub struct Probe(File);

impl Probe {
    pub fn create(directory: &Path, index: usize) -> Result<Self> {
        let path = directory.join(format!("probe-{index}"));
        std::fs::write(&path, vec![1; FILE_BYTES])?;
        let file = File::options().write(true).custom_flags(libc::O_DIRECT).open(path)?;
        file.sync_all()?;
        Ok(Self(file))
    }

    /// Returns the latencies of write plus sync in microseconds, by phase index.
    pub fn run(self, started_at: Instant, ends_at: Instant) -> Result<[Histogram; 2]> {
        let (block, mut latencies_us) = (AlignedBlock([2; WRITE_BYTES]), [create_histogram(), create_histogram()]);
        for offset in (0..FILE_BYTES as u64).step_by(WRITE_BYTES).cycle().take_while(|_| Instant::now() < ends_at) {
            let written_at = Instant::now();
            self.0.write_all_at(&block.0, offset)?;
            self.0.sync_data()?;
            if written_at >= started_at + WARMUP_DURATION {
                latencies_us[get_phase_index(written_at - started_at)] += written_at.elapsed().as_micros() as u64;
            }
            std::thread::sleep(INTERVAL.saturating_sub(written_at.elapsed()));
        }
        Ok(latencies_us)
    }
}

/// Returns 0 while the load is on, and 1 while it is off.
pub fn get_phase_index(elapsed: Duration) -> usize {
    (elapsed.as_millis() / PHASE_MS % 2) as usize
}
