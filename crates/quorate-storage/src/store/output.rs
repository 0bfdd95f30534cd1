//! Sequential output to a new file, at a pace that leaves the disk to the log.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use crate::error::{IoContext, Result};
use crate::file::{BACKGROUND_WRITE_BYTES, StorageFile};

/// A limited writer makes one write per interval (16 MB/s), or per this many new outcomes if that is faster
/// (400 bytes per outcome, seven times what merges need on average).
const WRITE_INTERVAL: Duration = Duration::from_millis(4);
const OUTCOMES_PER_WRITE: u64 = 160;

#[derive(Clone, Copy)]
pub(super) enum Pace<'a> {
    /// For work while the executor does not vote.
    Unlimited,
    Limited {
        outcome_count: &'a AtomicU64,
        is_closing: &'a AtomicBool,
    },
}

pub(super) struct FileOutput<'a> {
    file: &'a StorageFile,
    pace: Pace<'a>,
    offset: u64,
    buffer: Vec<u8>,
    /// The outcome count and the time at which the previous write was permitted.
    previous_count: u64,
    previous_time: Instant,
}

impl<'a> FileOutput<'a> {
    pub fn new(file: &'a StorageFile, offset: u64, pace: Pace<'a>) -> Self {
        let previous_count = match pace {
            Pace::Unlimited => 0,
            Pace::Limited { outcome_count, .. } => outcome_count.load(Ordering::Relaxed),
        };
        Self { file, pace, offset, buffer: Vec::new(), previous_count, previous_time: Instant::now() }
    }

    /// Fails with [`std::io::ErrorKind::Interrupted`] if the store is closing.
    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.buffer.extend_from_slice(bytes);
        while self.buffer.len() >= BACKGROUND_WRITE_BYTES {
            self.write_prefix(BACKGROUND_WRITE_BYTES)?;
            self.wait_for_budget()?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<()> {
        self.write_prefix(self.buffer.len())
    }

    fn write_prefix(&mut self, length: usize) -> Result<()> {
        match self.pace {
            Pace::Unlimited => self.file.write_at(&self.buffer[..length], self.offset)?,
            Pace::Limited { .. } => self.file.write_paced_at(&self.buffer[..length], self.offset)?,
        }
        self.buffer.drain(..length);
        self.offset += length as u64;
        Ok(())
    }

    fn wait_for_budget(&mut self) -> Result<()> {
        let Pace::Limited { outcome_count, is_closing } = self.pace else { return Ok(()) };
        let required_count = self.previous_count + OUTCOMES_PER_WRITE;
        while self.previous_time.elapsed() < WRITE_INTERVAL && outcome_count.load(Ordering::Relaxed) < required_count {
            std::thread::sleep(WRITE_INTERVAL / 8);
        }
        // Outcomes arrive in bursts during an import, so unused budget carries over for up to 16 writes.
        let count = outcome_count.load(Ordering::Relaxed);
        self.previous_count = required_count.clamp(count.saturating_sub(16 * OUTCOMES_PER_WRITE), count);
        self.previous_time = Instant::now();
        if is_closing.load(Ordering::Relaxed) {
            return Err(std::io::ErrorKind::Interrupted.into()).add_context("write", self.file.get_path());
        }
        Ok(())
    }
}
