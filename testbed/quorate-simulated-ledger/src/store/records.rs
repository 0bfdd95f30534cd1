//! Read-only access to a ledger's data directory, for the history checker.

use std::ops::Range;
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
        self.open_reader(0..u64::MAX)
    }

    /// As [`Self::read_arrivals`], in `part_count` consecutive parts of whole slots and similar sizes.
    pub fn read_arrival_parts(&self, part_count: u64) -> Result<Vec<ArrivalReader>> {
        let index = SlotIndex::open(&self.directory)?;
        let read_offset = |slot| Ok(index.read_previous_entry(slot)?.log_offset);
        let slot_offsets = (0..=index.get_slot_count()?).map(read_offset).collect::<Result<Vec<_>>>()?;
        let last_offset = slot_offsets[slot_offsets.len() - 1];
        let find_start = |part_index| {
            let index = slot_offsets.partition_point(|&offset| offset < last_offset / part_count * part_index);
            if part_index < part_count { slot_offsets[index] } else { u64::MAX }
        };
        (0..part_count).map(|part_index| self.open_reader(find_start(part_index)..find_start(part_index + 1))).collect()
    }

    fn open_reader(&self, offsets: Range<u64>) -> Result<ArrivalReader> {
        let frames = Some(FrameReader::open(&self.directory, offsets.start)?);
        Ok(ArrivalReader { frames, end_offset: offsets.end, arrivals: Vec::new().into_iter() })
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
    end_offset: u64,
    arrivals: std::vec::IntoIter<Arrival>,
}

impl Iterator for ArrivalReader {
    type Item = Result<Arrival>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            if let Some(arrival) = self.arrivals.next() {
                return Some(Ok(arrival));
            }
            match self.frames.as_mut().filter(|frames| frames.get_offset() < self.end_offset)?.read_frame() {
                Ok(Some(frame)) => self.arrivals = frame.arrivals.into_iter(),
                result => {
                    self.frames = None;
                    return result.err().map(Err);
                }
            }
        }
    }
}
