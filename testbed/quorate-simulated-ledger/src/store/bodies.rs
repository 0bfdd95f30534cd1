//! The newest transaction bodies, up to a size limit.
//!
//! `bodies/` holds segment files, each named after the ordinal of its first transaction. A segment is a sequence of
//! chunks, padded to 4 KiB: first ordinal (8 bytes), count (4), compressed length (4), and a Zstandard frame that holds
//! a length (2) and the bytes per transaction. The oldest segment is renamed and overwritten rather than deleted,
//! because freeing extents stalls other processes' syncs. A reader verifies each body against the arrival's digest.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytes::{Buf, BufMut};
use quorate_ledger::wire::take_slice;
use quorate_transaction::MAX_VERSION_1_BYTES;
use quorate_types::Digest;

const DIRECTORY_NAME: &str = "bodies";
/// The smallest limit other than zero.
pub const MIN_BODY_LIMIT_BYTES: u64 = 4 << 20;
const MAX_SEGMENT_BYTES: u64 = 32 << 20;
/// The uncompressed size at which a chunk is full.
const CHUNK_BYTES: usize = 256 << 10;
const MAX_CHUNK_BYTES: usize = CHUNK_BYTES + 2 + MAX_VERSION_1_BYTES;
/// One thread compresses about 400,000 bodies per second, and waits for the disk in between.
const PARALLEL_CHUNK_COUNT: usize = 4;
const HEADER_BYTES: usize = 16;
/// The alignment that `O_DIRECT` requires.
const ALIGNMENT_BYTES: usize = 4096;
/// It finds the repeated keys. Higher levels add entropy coding, which gains little on hashes and signatures.
const COMPRESSION_LEVEL: i32 = -1;

/// Returns whether an arrival's `digest` is that of `body`. The releases up to 0.2.0 hashed all of its bytes.
pub fn matches_stored_digest(body: &[u8], digest: Digest) -> bool {
    Digest::from_transaction(body) == digest || Digest::from_bytes(body) == digest
}

fn format_segment_path(directory: &Path, first_ordinal: u64) -> PathBuf {
    directory.join(format!("{first_ordinal:020}"))
}

/// Returns the first ordinal of each segment, in ascending order.
fn list_segments(directory: &Path) -> io::Result<Vec<u64>> {
    let mut ordinals = Vec::new();
    for entry in fs::read_dir(directory)? {
        ordinals.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
    }
    ordinals.sort_unstable();
    Ok(ordinals)
}

/// Bodies with consecutive ordinals.
struct Chunk {
    ordinals: Range<u64>,
    bodies: Vec<u8>,
    compressor: zstd::bulk::Compressor<'static>,
    output: Vec<u8>,
}

impl Chunk {
    fn new() -> io::Result<Self> {
        Ok(Self {
            ordinals: 0..0,
            bodies: Vec::with_capacity(MAX_CHUNK_BYTES),
            compressor: zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?,
            output: vec![0; zstd::compress_bound(MAX_CHUNK_BYTES) + 3 * ALIGNMENT_BYTES],
        })
    }

    /// Returns the first ordinal, and the aligned bytes to write.
    fn compress(&mut self) -> io::Result<(u64, &[u8])> {
        let start = self.output.as_ptr().align_offset(ALIGNMENT_BYTES);
        let (mut header, payload) = self.output[start..].split_at_mut(HEADER_BYTES);
        let compressed_length = self.compressor.compress_to_buffer(&self.bodies, payload)?;
        header.put_u64_le(self.ordinals.start);
        header.put_u32_le((self.ordinals.end - self.ordinals.start) as u32);
        header.put_u32_le(compressed_length as u32);
        let length = (HEADER_BYTES + compressed_length).next_multiple_of(ALIGNMENT_BYTES);
        Ok((self.ordinals.start, &self.output[start..start + length]))
    }
}

/// Writes with `O_DIRECT`, so that bodies reach the disk in small, even steps instead of in writeback bursts.
pub struct BodyWriter {
    directory: PathBuf,
    limit_bytes: u64,
    /// The first ordinal and the size of each segment, oldest first. The open one counts with its full size.
    segments: VecDeque<(u64, u64)>,
    open_segment: Option<(File, u64)>,
    chunks: Vec<Chunk>,
    /// How many of `chunks` hold bodies.
    chunk_count: usize,
    flushed_count: u64,
}

impl BodyWriter {
    /// `limit_bytes` is zero or at least [`MIN_BODY_LIMIT_BYTES`]. `next_ordinal` is the number of landed transactions.
    pub fn open(data_directory: &Path, limit_bytes: u64, next_ordinal: u64) -> Result<Self> {
        let directory = data_directory.join(DIRECTORY_NAME);
        fs::create_dir_all(&directory)?;
        let segments = list_segments(&directory)?
            .into_iter()
            .map(|ordinal| Ok((ordinal, fs::metadata(format_segment_path(&directory, ordinal))?.len())))
            .collect::<io::Result<_>>()?;
        let mut writer = Self {
            directory,
            limit_bytes,
            segments,
            open_segment: None,
            chunks: (0..PARALLEL_CHUNK_COUNT).map(|_| Chunk::new()).collect::<io::Result<_>>()?,
            chunk_count: 0,
            flushed_count: next_ordinal,
        };
        while let Some(path) = writer.evict_segment(0) {
            fs::remove_file(path)?;
        }
        Ok(writer)
    }

    /// Buffers a body. Ordinals ascend, and may have gaps.
    pub fn append_body(&mut self, ordinal: u64, bytes: &[u8]) -> Result<()> {
        let is_open = |chunk: &Chunk| chunk.ordinals.end == ordinal && chunk.bodies.len() < CHUNK_BYTES;
        let mut result = Ok(());
        if !self.chunks[..self.chunk_count].last().is_some_and(is_open) {
            if self.chunk_count == self.chunks.len() {
                result = self.flush_chunks();
            }
            self.chunks[self.chunk_count].ordinals.start = ordinal;
            self.chunk_count += 1;
        }
        let chunk = &mut self.chunks[self.chunk_count - 1];
        if self.limit_bytes > 0 {
            chunk.bodies.put_u16_le(bytes.len() as u16);
            chunk.bodies.put_slice(bytes);
        }
        chunk.ordinals.end = ordinal + 1;
        result
    }

    /// Returns the ordinal below which every body has been written or discarded.
    pub fn get_flushed_count(&self) -> u64 {
        self.flushed_count
    }

    pub fn has_buffered_bodies(&self) -> bool {
        self.chunk_count > 0
    }

    /// Writes the buffered bodies. After an error they are discarded.
    pub fn flush_chunks(&mut self) -> Result<()> {
        let mut chunks = std::mem::take(&mut self.chunks);
        let filled = &mut chunks[..std::mem::take(&mut self.chunk_count)];
        let result = if self.limit_bytes == 0 { Ok(()) } else { self.write_chunks(filled) };
        for chunk in filled {
            chunk.bodies.clear();
            self.flushed_count = chunk.ordinals.end;
        }
        self.chunks = chunks;
        result.with_context(|| format!("cannot write to {}", self.directory.display()))
    }

    /// Compresses each chunk but the first on a thread of its own, and writes them in order.
    fn write_chunks(&mut self, chunks: &mut [Chunk]) -> io::Result<()> {
        let Some((first, others)) = chunks.split_first_mut() else { return Ok(()) };
        std::thread::scope(|scope| {
            let threads = Vec::from_iter(others.iter_mut().map(|chunk| scope.spawn(|| chunk.compress())));
            self.write_chunk(first.compress()?)?;
            threads
                .into_iter()
                .try_for_each(|thread| self.write_chunk(thread.join().expect("compression does not panic")?))
        })
    }

    fn write_chunk(&mut self, (first_ordinal, bytes): (u64, &[u8])) -> io::Result<()> {
        let (file, offset) = match self.open_segment.take() {
            Some((file, offset)) if offset + bytes.len() as u64 <= self.get_segment_bytes() => (file, offset),
            _ => (self.create_segment(first_ordinal)?, 0),
        };
        file.write_all_at(bytes, offset)?;
        self.open_segment = Some((file, offset + bytes.len() as u64));
        Ok(())
    }

    fn get_segment_bytes(&self) -> u64 {
        (self.limit_bytes / 8).min(MAX_SEGMENT_BYTES)
    }

    fn create_segment(&mut self, first_ordinal: u64) -> io::Result<File> {
        let segment_bytes = self.get_segment_bytes();
        let path = format_segment_path(&self.directory, first_ordinal);
        while let Some(evicted_path) = self.evict_segment(segment_bytes) {
            fs::rename(evicted_path, &path)?;
        }
        let file = File::options().write(true).create(true).truncate(false).custom_flags(libc::O_DIRECT).open(&path)?;
        self.segments.push_back((first_ordinal, segment_bytes));
        if file.metadata()?.len() > segment_bytes {
            file.set_len(segment_bytes)?;
        }
        Ok(file)
    }

    /// Forgets the oldest segment and returns its path, unless `additional_bytes` more fit within the limit.
    fn evict_segment(&mut self, additional_bytes: u64) -> Option<PathBuf> {
        let total_bytes: u64 = self.segments.iter().map(|&(_, size)| size).sum();
        let (ordinal, _) = self.segments.pop_front_if(|_| total_bytes + additional_bytes > self.limit_bytes)?;
        Some(format_segment_path(&self.directory, ordinal))
    }
}

struct ChunkLocation {
    ordinals: Range<u64>,
    offset: u64,
    compressed_length: usize,
}

/// Reads bodies that were written before it was opened. It caches one segment's layout and one chunk.
pub struct BodyReader {
    directory: PathBuf,
    segment_ordinals: Vec<u64>,
    segment: Option<(u64, File, Vec<ChunkLocation>)>,
    chunk_first_ordinal: u64,
    chunk_bodies: Vec<Vec<u8>>,
}

impl BodyReader {
    pub fn open(data_directory: &Path) -> Result<Self> {
        let directory = data_directory.join(DIRECTORY_NAME);
        let segment_ordinals = list_segments(&directory)?;
        Ok(Self { directory, segment_ordinals, segment: None, chunk_first_ordinal: 0, chunk_bodies: Vec::new() })
    }

    /// Returns the body of the transaction with `ordinal` and `digest`, or `None` if it is evicted, lost or damaged.
    pub fn read_body(&mut self, ordinal: u64, digest: Digest) -> Option<&[u8]> {
        if ordinal.wrapping_sub(self.chunk_first_ordinal) >= self.chunk_bodies.len() as u64 {
            self.load_chunk(ordinal)?;
        }
        let body = self.chunk_bodies.get((ordinal - self.chunk_first_ordinal) as usize)?;
        matches_stored_digest(body, digest).then_some(body)
    }

    fn load_chunk(&mut self, ordinal: u64) -> Option<()> {
        let index = self.segment_ordinals.partition_point(|&first_ordinal| first_ordinal <= ordinal).checked_sub(1)?;
        let segment_ordinal = self.segment_ordinals[index];
        if self.segment.as_ref().is_none_or(|segment| segment.0 != segment_ordinal) {
            let file = File::open(format_segment_path(&self.directory, segment_ordinal)).ok()?;
            let locations = read_chunk_locations(&file, segment_ordinal);
            self.segment = Some((segment_ordinal, file, locations));
        }
        let (_, file, locations) = self.segment.as_ref()?;
        let location = locations.iter().find(|location| location.ordinals.contains(&ordinal))?;
        let mut compressed = vec![0; location.compressed_length];
        file.read_exact_at(&mut compressed, location.offset).ok()?;
        let chunk = zstd::bulk::decompress(&compressed, MAX_CHUNK_BYTES).ok()?;
        let mut input = &chunk[..];
        let take_body = || {
            let length = input.try_get_u16_le().ok()?;
            take_slice(&mut input, length.into()).ok().map(<[u8]>::to_vec)
        };
        self.chunk_bodies = std::iter::from_fn(take_body).collect();
        self.chunk_first_ordinal = location.ordinals.start;
        Some(())
    }
}

/// Walks the chunk headers up to the end of the file, or up to the older content of a reused file.
fn read_chunk_locations(file: &File, mut next_ordinal: u64) -> Vec<ChunkLocation> {
    let (mut locations, mut offset, mut header) = (Vec::new(), 0, [0; HEADER_BYTES]);
    while file.read_exact_at(&mut header, offset).is_ok() {
        let mut input = &header[..];
        let (first_ordinal, count, length) = (input.get_u64_le(), input.get_u32_le(), input.get_u32_le() as usize);
        if first_ordinal < next_ordinal || count == 0 || length > zstd::compress_bound(MAX_CHUNK_BYTES) {
            break;
        }
        next_ordinal = first_ordinal.saturating_add(count.into());
        let ordinals = first_ordinal..next_ordinal;
        locations.push(ChunkLocation { ordinals, offset: offset + HEADER_BYTES as u64, compressed_length: length });
        offset += (HEADER_BYTES + length).next_multiple_of(ALIGNMENT_BYTES) as u64;
    }
    locations
}
