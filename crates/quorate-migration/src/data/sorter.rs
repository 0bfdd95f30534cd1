//! Sorts more items than memory holds: sorted runs go to one unnamed file, and are then merged.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Context;
use itertools::Itertools;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The items that are sorted in memory. An outcome takes under 200 bytes there.
pub const RUN_LENGTH: usize = 1 << 20;
/// The merge holds one chunk of each run.
const CHUNK_LENGTH: usize = 1024;

pub struct Sorter<T> {
    file: File,
    file_bytes: u64,
    run_length: usize,
    items: Vec<T>,
    /// The offsets and the checksum of each chunk of each run.
    runs: Vec<Vec<(Range<u64>, u32)>>,
}

impl<T: Ord + Serialize + DeserializeOwned> Sorter<T> {
    /// The file is in `directory`, and disappears with the process.
    pub fn new(directory: &Path, run_length: usize) -> anyhow::Result<Self> {
        let file = tempfile::tempfile_in(directory)
            .with_context(|| format!("cannot create a temporary file in {}", directory.display()))?;
        Ok(Self { file, file_bytes: 0, run_length, items: Vec::new(), runs: Vec::new() })
    }

    pub fn add_item(&mut self, item: T) -> anyhow::Result<()> {
        self.items.push(item);
        if self.items.len() < self.run_length { Ok(()) } else { self.write_run() }
    }

    fn write_run(&mut self) -> anyhow::Result<()> {
        self.items.sort_unstable();
        let mut chunks = Vec::new();
        for chunk in self.items.chunks(CHUNK_LENGTH) {
            let (bytes, offset) = (postcard::to_stdvec(chunk)?, self.file_bytes);
            self.file.write_all(&bytes).context("cannot write the temporary file of the migration")?;
            self.file_bytes += bytes.len() as u64;
            chunks.push((offset..self.file_bytes, crc32fast::hash(&bytes)));
        }
        self.runs.push(chunks);
        self.items.clear();
        Ok(())
    }

    pub fn iter_sorted(&mut self) -> anyhow::Result<impl Iterator<Item = anyhow::Result<T>>> {
        self.write_run()?;
        self.items = Vec::new();
        let read_chunk = |(offsets, checksum): &(Range<u64>, u32)| -> anyhow::Result<Vec<T>> {
            let mut bytes = vec![0; (offsets.end - offsets.start) as usize];
            self.file.read_exact_at(&mut bytes, offsets.start).context("cannot read the temporary file")?;
            anyhow::ensure!(
                crc32fast::hash(&bytes) == *checksum,
                "the temporary file is damaged at offsets={offsets:?}"
            );
            Ok(postcard::from_bytes(&bytes)?)
        };
        Ok(merge_sorted(self.runs.iter().map(move |chunks| chunks.iter().map(read_chunk).flatten_ok())))
    }
}

/// Merges sorted sequences. An error in any of them comes before every later item.
pub fn merge_sorted<T: Ord>(
    sequences: impl Iterator<Item = impl Iterator<Item = anyhow::Result<T>>>,
) -> impl Iterator<Item = anyhow::Result<T>> {
    sequences.kmerge_by(|left, right| left.as_ref().ok() < right.as_ref().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_of_any_number_of_runs_come_out_sorted() {
        let directory = tempfile::tempdir().unwrap();
        for item_count in [0, 1, 2_999, 3_000, 10_000_u64] {
            let mut sorter = Sorter::new(directory.path(), 3_000).unwrap();
            let items = Vec::from_iter((0..item_count).map(|index| index * 7_919 % 5_003));
            items.iter().for_each(|&item| sorter.add_item(item).unwrap());
            let actual: Vec<_> = sorter.iter_sorted().unwrap().try_collect().unwrap();
            assert_eq!(actual, Vec::from_iter(items.into_iter().sorted()), "item_count={item_count}");
        }
    }

    #[test]
    fn damaged_run_is_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let mut sorter = Sorter::new(directory.path(), 10).unwrap();
        (0..25_u64).for_each(|item| sorter.add_item(item).unwrap());
        sorter.file.write_all_at(&[99], 15).unwrap();
        assert!(sorter.iter_sorted().unwrap().next().unwrap().is_err());
    }
}
