//! Read-only access to a ledger's data directory, for the history checker.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use super::{Arrival, FrameReader, Genesis, SlotIndex};

/// The records of a running or stopped ledger.
pub struct LedgerRecords {
    directory: PathBuf,
    pub genesis: Genesis,
}

impl LedgerRecords {
    pub fn open(directory: &Path) -> Result<Self> {
        let genesis = Genesis::load(directory)?.with_context(|| format!("no ledger in {}", directory.display()))?;
        Ok(Self { directory: directory.to_owned(), genesis })
    }

    /// Streams every arrival, in the order of the verdicts.
    pub fn read_arrivals(&self) -> Result<ArrivalReader> {
        Ok(ArrivalReader { frames: Some(FrameReader::open(&self.directory, 0)?), arrivals: Vec::new().into_iter() })
    }

    /// Returns, indexed by slot, the Unix time in nanoseconds at which each complete slot ended. Its state update and
    /// block were published one sync later.
    pub fn read_slot_end_times_ns(&self) -> Result<Vec<u64>> {
        let index = SlotIndex::open(&self.directory)?;
        (0..index.get_slot_count()?).map(|slot| Ok(index.read_entry(slot)?.ended_at_ns)).collect()
    }
}

/// Yields arrivals with constant memory. It ends after the first error.
pub struct ArrivalReader {
    frames: Option<FrameReader>,
    arrivals: std::vec::IntoIter<Arrival>,
}

impl Iterator for ArrivalReader {
    type Item = Result<Arrival>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            if let Some(arrival) = self.arrivals.next() {
                return Some(Ok(arrival));
            }
            match self.frames.as_mut()?.read_frame() {
                Ok(Some(frame)) => self.arrivals = frame.arrivals.into_iter(),
                result => {
                    self.frames = None;
                    return result.err().map(Err);
                }
            }
        }
    }
}
