//! Writes index runs: from outcomes, or by merging runs. Both the pages and the filter are streamed.

use std::ops::Range;

use quorate_types::Outcome;

use super::filter::{self, FilterEncoder};
use super::output::{FileOutput, Pace};
use super::page::{HASH_BITS, IndexEntry, PAGE_BYTES, PAGE_CAPACITY, compute_index_hash, encode_page, scale_hash};
use super::run::{Run, RunCursor, RunHeader};
use super::segment::{Layout, RetainedSet, SegmentReader};
use crate::error::Result;
use crate::file::StorageFile;

/// The mean load of a page. About 2% of look-ups then read a second page.
const ENTRIES_PER_HOME_PAGE: u64 = 496;
/// The offset width of an entry that is sorted in memory, where it shares 64 bits with the hash.
pub(super) const COLLECTED_OFFSET_BITS: u32 = 64 - HASH_BITS;

/// Collects the entries of up to `2^COLLECTED_OFFSET_BITS` consecutive sequence numbers in memory.
#[derive(Default)]
pub(super) struct EntryCollector {
    packed_entries: Vec<u64>,
}

impl EntryCollector {
    pub fn add_outcome(&mut self, offset: u64, outcome: &Outcome) {
        self.add_hash(offset, compute_index_hash(outcome.key));
    }

    pub fn add_hash(&mut self, offset: u64, hash: u64) {
        self.packed_entries.push(hash << COLLECTED_OFFSET_BITS | offset);
    }

    pub fn write_run(mut self, layout: &Layout, segments: Range<u64>, pace: Pace) -> Result<Run> {
        self.packed_entries.sort_unstable();
        write_run(layout, segments, self.packed_entries.len() as u64, pace, |builder| {
            self.packed_entries.iter().try_for_each(|packed| {
                let offset = packed & ((1 << COLLECTED_OFFSET_BITS) - 1);
                builder.add_entry(IndexEntry { hash: packed >> COLLECTED_OFFSET_BITS, offset })
            })
        })
    }
}

/// Merges adjacent `runs` into one, without the entries of dropped outcomes. `dropped_counts` has one element per
/// segment of the runs.
pub(super) fn merge_runs(layout: &Layout, runs: &[&Run], dropped_counts: &[u32], pace: Pace) -> Result<Run> {
    let segments = runs[0].header.segments.start..runs[runs.len() - 1].header.segments.end;
    let open_retained_set = |(number, &dropped_count)| match dropped_count {
        0 => RetainedSet::All,
        // An entry of a dropped record is only wasted space.
        _ => SegmentReader::open(layout, number).map_or(RetainedSet::All, |reader| reader.retained),
    };
    let retained_sets: Vec<_> = segments.clone().zip(dropped_counts).map(open_retained_set).collect();
    let entry_count = count_retained(layout, dropped_counts);
    write_run(layout, segments, entry_count, pace, |builder| {
        const END: IndexEntry = IndexEntry { hash: u64::MAX, offset: 0 };
        let mut cursors: Vec<_> = runs.iter().map(|run| RunCursor::new(run)).collect();
        let mut heads = Vec::new();
        for cursor in &mut cursors {
            heads.push(cursor.read_entry()?.unwrap_or(END));
        }
        // A merge has few inputs, so a linear search beats a heap.
        while let Some((index, &entry)) = heads.iter().enumerate().min_by_key(|(_, entry)| entry.hash)
            && entry != END
        {
            heads[index] = cursors[index].read_entry()?.unwrap_or(END);
            let offset = runs[index].first_sequence - runs[0].first_sequence + entry.offset;
            let (segment_index, record_index) = layout.split_sequence(offset);
            if retained_sets[segment_index as usize].contains(record_index) {
                builder.add_entry(IndexEntry { hash: entry.hash, offset })?;
            }
        }
        Ok(())
    })
}

/// Returns the number of outcomes in full segments that have these `dropped_counts`.
pub(super) fn count_retained(layout: &Layout, dropped_counts: &[u32]) -> u64 {
    dropped_counts.iter().map(|&count| layout.segment_capacity - u64::from(count)).sum()
}

/// Writes and publishes the run to which `add_entries` adds at most `max_entry_count` entries in hash order.
fn write_run(
    layout: &Layout,
    segments: Range<u64>,
    max_entry_count: u64,
    pace: Pace,
    add_entries: impl FnOnce(&mut RunBuilder) -> Result<()>,
) -> Result<Run> {
    let offset_bits = ((segments.end - segments.start) * layout.segment_capacity).next_power_of_two().ilog2();
    // With at least this many pages, the hashes of two adjacent pages fit beside the offset in an entry.
    let min_page_count = 1 << (offset_bits + 1).saturating_sub(COLLECTED_OFFSET_BITS);
    let header = RunHeader {
        segments: segments.clone(),
        entry_count: 0,
        home_page_count: max_entry_count.div_ceil(ENTRIES_PER_HOME_PAGE).max(min_page_count),
        page_count: 0,
        filter_block_count: filter::compute_block_count(max_entry_count),
        filter_checksum: 0,
    };
    let path = layout.get_run_path(&segments);
    let file = StorageFile::create_temporary(&path)?;
    let mut builder = RunBuilder {
        page_output: FileOutput::new(&file, header.get_page_offset(0), pace),
        filter_output: FileOutput::new(&file, PAGE_BYTES as u64, pace),
        filter: FilterEncoder::new(header.filter_block_count),
        header,
        offset_bits,
        page_entries: Vec::with_capacity(PAGE_CAPACITY),
    };
    add_entries(&mut builder)?;
    file.write_at(&builder.finish()?.encode(), 0)?;
    // The kernel's own times are milliseconds apart, so another executor's run could have the same one.
    file.update_modification_time()?;
    file.publish(&path)?;
    Run::open(layout, &segments)
}

struct RunBuilder<'a> {
    /// `page_count` is the number of the page in `page_entries`.
    header: RunHeader,
    offset_bits: u32,
    page_output: FileOutput<'a>,
    page_entries: Vec<IndexEntry>,
    filter_output: FileOutput<'a>,
    filter: FilterEncoder,
}

impl RunBuilder<'_> {
    #[inline]
    fn add_entry(&mut self, entry: IndexEntry) -> Result<()> {
        while self.header.page_count < scale_hash(entry.hash, self.header.home_page_count) {
            self.write_page(false)?;
        }
        let is_too_distant = |first: &IndexEntry| (entry.hash - first.hash).leading_zeros() < self.offset_bits;
        if self.page_entries.len() == PAGE_CAPACITY || self.page_entries.first().is_some_and(is_too_distant) {
            self.write_page(true)?;
        }
        self.page_entries.push(entry);
        self.header.entry_count += 1;
        self.filter.add_hash(entry.hash, |block| self.filter_output.write(block))
    }

    fn write_page(&mut self, has_overflow: bool) -> Result<()> {
        let page = encode_page(&self.page_entries, self.offset_bits, has_overflow, self.header.page_count);
        self.page_entries.clear();
        self.header.page_count += 1;
        self.page_output.write(&page)
    }

    fn finish(mut self) -> Result<RunHeader> {
        while !self.page_entries.is_empty() || self.header.page_count < self.header.home_page_count {
            self.write_page(false)?;
        }
        let filter_checksum = self.filter.finish(|block| self.filter_output.write(block))?;
        self.page_output.finish()?;
        self.filter_output.finish()?;
        Ok(RunHeader { filter_checksum, ..self.header })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Covers what hashed keys rarely produce: equal hashes across pages, overflow past the last home page, and 32-bit
    /// offsets.
    #[test]
    fn skewed_hashes_are_found() {
        let directory = tempfile::tempdir().unwrap();
        let layout = Layout { directory: directory.path().to_owned(), segment_capacity: 1 << 18 };
        let max_hash = (1 << HASH_BITS) - 1;
        let groups = [(0, 4000), (1 << 32, 1), (3 << 32, 1), (1 << 39, 1), (max_hash - 1, 511), (max_hash, 1200)];
        let to_offset = |index: u64| u64::from(u32::MAX) - index;
        let run = write_run(&layout, 0..1 << 14, 6000, Pace::Unlimited, |builder| {
            let mut entries = groups.iter().flat_map(|&(hash, count)| (0..count).map(move |index| (hash, index)));
            entries.try_for_each(|(hash, index)| builder.add_entry(IndexEntry { hash, offset: to_offset(index) }))
        })
        .unwrap();
        for (hash, count) in groups.into_iter().chain([(1, 0), (1 << 38, 0)]) {
            let mut sequences = Vec::new();
            run.find_sequences(hash, &mut sequences).unwrap();
            assert_eq!(sequences, (0..count).map(to_offset).collect::<Vec<_>>(), "hash={hash}");
        }
    }
}
