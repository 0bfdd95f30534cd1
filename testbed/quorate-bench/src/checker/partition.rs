//! Splits records by intent key into temporary files, each of which fits in memory.

use std::fs::File;
use std::io::{BufReader, Read, Seek, Write};
use std::marker::PhantomData;
use std::path::Path;

use anyhow::Context;
use parking_lot::Mutex;
use quorate_types::IntentKey;

const BUFFER_BYTES: usize = 64 << 10;

pub(crate) trait PartitionRecord: Sized {
    const BYTES: usize;
    fn get_key(&self) -> IntentKey;
    fn get_time_us(&self) -> i64;
    fn encode(&self, output: &mut Vec<u8>);
    fn decode(input: &[u8]) -> Option<Self>;
}

/// The files have no names, so they disappear however the process ends.
pub(crate) struct Partitions<T> {
    files: Vec<Mutex<File>>,
    record_type: PhantomData<fn(T)>,
}

impl<T: PartitionRecord> Partitions<T> {
    pub fn create(directory: &Path, partition_count: usize) -> anyhow::Result<Self> {
        let files = (0..partition_count).map(|_| tempfile::tempfile_in(directory).map(Mutex::new));
        let files = files.collect::<Result<_, _>>();
        let files = files.with_context(|| format!("cannot create temporary files in {}", directory.display()))?;
        Ok(Self { files, record_type: PhantomData })
    }

    /// Distributes `records`. Several threads may call it at once.
    pub fn append_records(&self, records: impl Iterator<Item = anyhow::Result<T>>) -> anyhow::Result<()> {
        let mut buffers = vec![Vec::new(); self.files.len()];
        let flush_buffer = |index: usize, buffer: &mut Vec<u8>| {
            self.files[index].lock().write_all(buffer).map(|()| buffer.clear()).context("cannot write a temporary file")
        };
        for record in records {
            let record = record?;
            let index = record.get_key().to_prefix().to_shard_index(self.files.len());
            record.encode(&mut buffers[index]);
            if buffers[index].len() >= BUFFER_BYTES {
                flush_buffer(index, &mut buffers[index])?;
            }
        }
        buffers.iter_mut().enumerate().try_for_each(|(index, buffer)| flush_buffer(index, buffer))
    }

    /// Returns one partition's records sorted by key and then by time, and frees its file.
    pub fn take_sorted(&self, index: usize) -> anyhow::Result<Vec<T>> {
        let mut file = self.files[index].lock();
        let record_count = file.stream_position()? as usize / T::BYTES;
        file.rewind()?;
        let (mut input, mut bytes) = (BufReader::with_capacity(1 << 20, &*file), vec![0; T::BYTES]);
        let mut records = Vec::with_capacity(record_count);
        for _ in 0..record_count {
            input.read_exact(&mut bytes).context("cannot read a temporary file")?;
            records.push(T::decode(&bytes).context("a temporary file is corrupt")?);
        }
        file.set_len(0)?;
        records.sort_unstable_by_key(|record| (to_sort_key(record.get_key()), record.get_time_us()));
        Ok(records)
    }
}

fn to_sort_key(key: IntentKey) -> u128 {
    u128::from_le_bytes(key.0)
}

/// Calls `visit` once for each key in either sorted slice, with that key's records from both.
pub(crate) fn join_by_key<'a, L: PartitionRecord, R: PartitionRecord>(
    mut left: &'a [L],
    mut right: &'a [R],
    mut visit: impl FnMut(IntentKey, &'a [L], &'a [R]),
) {
    fn take_group<'b, T: PartitionRecord>(records: &mut &'b [T], key: IntentKey) -> &'b [T] {
        let group;
        (group, *records) = records.split_at(records.iter().take_while(|record| record.get_key() == key).count());
        group
    }
    loop {
        let heads = [left.first().map(L::get_key), right.first().map(R::get_key)];
        let Some(key) = heads.into_iter().flatten().min_by_key(|key| to_sort_key(*key)) else { return };
        visit(key, take_group(&mut left, key), take_group(&mut right, key));
    }
}
