//! Streams the records of a history file.

use std::fs::File;
use std::io::{BufReader, ErrorKind, Read, Seek, SeekFrom, Take};
use std::path::Path;

use anyhow::{Context, ensure};
use bytes::Buf;

use super::{FORMAT_VERSION, Header, MAGIC, RECORD_BYTES, Record};

const MAX_HEADER_BYTES: u32 = 16 << 20;

/// An iterator over the records of a history. A partial final record, as after a power loss, ends it.
pub struct HistoryReader<R = BufReader<File>> {
    pub header: Header,
    input: R,
    record_index: u64,
}

impl HistoryReader {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open history {}", path.display()))?;
        Self::new(BufReader::with_capacity(1 << 20, file)).with_context(|| format!("history {}", path.display()))
    }

    /// Returns `part_count` readers of consecutive records, which together cover the file.
    pub fn open_parts(path: &Path, part_count: u64) -> anyhow::Result<Vec<HistoryReader<Take<BufReader<File>>>>> {
        let record_bytes = RECORD_BYTES as u64;
        let open_part = |index| {
            let Self { header, mut input, .. } = Self::open(path)?;
            let records_offset = input.stream_position()?;
            let record_count = (input.get_ref().metadata()?.len() - records_offset) / record_bytes;
            let [start, end] = [index, index + 1].map(|index| record_count * index / part_count);
            input.seek(SeekFrom::Start(records_offset + start * record_bytes))?;
            Ok(HistoryReader { header, input: input.take((end - start) * record_bytes), record_index: start })
        };
        (0..part_count).map(open_part).collect()
    }
}

impl<R: Read> HistoryReader<R> {
    pub fn new(mut input: R) -> anyhow::Result<Self> {
        let mut prefix = [0; 16];
        input.read_exact(&mut prefix).context("the file is shorter than its 16-byte prefix")?;
        let (magic, mut fields) = prefix.split_at(MAGIC.len());
        ensure!(magic == MAGIC, "not a history file: magic={}", magic.escape_ascii());
        let (version, header_bytes) = (fields.get_u32_le(), fields.get_u32_le());
        ensure!(version == FORMAT_VERSION, "unsupported format version: expected={FORMAT_VERSION}, actual={version}");
        ensure!(header_bytes <= MAX_HEADER_BYTES, "header length {header_bytes} exceeds {MAX_HEADER_BYTES} bytes");
        let mut header = vec![0; header_bytes as usize];
        input.read_exact(&mut header).context("the header is truncated")?;
        let header: Header = serde_json::from_slice(&header).context("invalid header")?;
        header.workload.validate().context("invalid workload in the header")?;
        Ok(Self { header, input, record_index: 0 })
    }
}

impl<R: Read> Iterator for HistoryReader<R> {
    type Item = anyhow::Result<Record>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut bytes = [0; RECORD_BYTES];
        let record = match self.input.read_exact(&mut bytes) {
            Ok(()) => Record::from_bytes(&bytes),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => return None,
            Err(error) => Err(error.into()),
        };
        self.record_index += 1;
        Some(record.with_context(|| format!("history record {}", self.record_index - 1)))
    }
}
