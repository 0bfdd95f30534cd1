//! A sorted list of disjoint ranges, in chunks. `journal/caps-under-load.md` has the measurements.
//!
//! Redundant bots leave thousands of holes in an account, and the workers search it in turn, under one lock. Two binary
//! searches of arrays load fewer cache lines than a tree's search, and a scan reads consecutive memory.

use std::ops::Range;

/// A longer chunk is halved. The tests' sets have only a few ranges.
const MAX_CHUNK_LENGTH: usize = if cfg!(test) { 2 } else { 64 };

/// The position of a range. The next insertion or removal invalidates it.
#[derive(Clone, Copy)]
pub struct Position {
    chunk_index: usize,
    range_index: usize,
}

/// The caller keeps the ranges sorted and disjoint.
#[derive(Clone, Debug, Default)]
pub struct RangeList {
    /// None is empty.
    chunks: Vec<Vec<Range<u64>>>,
    /// The end of each chunk's last range.
    chunk_ends: Vec<u64>,
}

impl RangeList {
    /// Returns the first range that ends at `min_end` or later.
    pub fn find_range(&self, min_end: u64) -> Option<(Position, Range<u64>)> {
        let chunk_index = self.chunk_ends.partition_point(|&end| end < min_end);
        let chunk = self.chunks.get(chunk_index)?;
        let range_index = chunk.partition_point(|range| range.end < min_end);
        Some((Position { chunk_index, range_index }, chunk[range_index].clone()))
    }

    /// Returns the ranges that end at `min_end` or later.
    pub fn iter_from(&self, min_end: u64) -> impl Iterator<Item = Range<u64>> {
        let (first, later) = self.find_range(min_end).map_or((&[][..], &[][..]), |(position, _)| {
            (&self.chunks[position.chunk_index][position.range_index..], &self.chunks[position.chunk_index + 1..])
        });
        first.iter().chain(later.iter().flatten()).cloned()
    }

    pub fn push_range(&mut self, range: Range<u64>) {
        match self.chunks.last_mut().zip(self.chunk_ends.last_mut()) {
            Some((chunk, end)) if chunk.len() < MAX_CHUNK_LENGTH => {
                *end = range.end;
                chunk.push(range);
            }
            _ => {
                self.chunk_ends.push(range.end);
                self.chunks.push(vec![range]);
            }
        }
    }

    /// Inserts `range` before the one at `position`.
    pub fn insert_range(&mut self, Position { chunk_index, range_index }: Position, range: Range<u64>) {
        let chunk = &mut self.chunks[chunk_index];
        chunk.insert(range_index, range);
        if chunk.len() > MAX_CHUNK_LENGTH {
            let second_half = chunk.split_off(chunk.len() / 2);
            self.chunk_ends.insert(chunk_index, chunk[chunk.len() - 1].end);
            self.chunks.insert(chunk_index + 1, second_half);
        }
    }

    pub fn replace_range(&mut self, Position { chunk_index, range_index }: Position, range: Range<u64>) {
        let chunk = &mut self.chunks[chunk_index];
        if range_index + 1 == chunk.len() {
            self.chunk_ends[chunk_index] = range.end;
        }
        chunk[range_index] = range;
    }

    pub fn remove_range(&mut self, Position { chunk_index, range_index }: Position) {
        let chunk = &mut self.chunks[chunk_index];
        chunk.remove(range_index);
        if chunk.is_empty() {
            self.chunks.remove(chunk_index);
            self.chunk_ends.remove(chunk_index);
        } else if range_index == chunk.len() {
            self.chunk_ends[chunk_index] = chunk[range_index - 1].end;
        }
    }
}

impl PartialEq for RangeList {
    fn eq(&self, other: &Self) -> bool {
        self.iter_from(0).eq(other.iter_from(0))
    }
}

impl Eq for RangeList {}
