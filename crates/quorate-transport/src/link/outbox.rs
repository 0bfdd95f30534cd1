//! Packs payloads into datagrams, and datagrams into batches for UDP segmentation offload (GSO).

use std::ops::Range;

use super::session::Session;
use crate::wire::{DataHeader, FragmentHeader, Frame, Report};

/// The bytes that encryption adds to a datagram's frames.
const SEAL_BYTES: usize = DataHeader::BYTES + DataHeader::TAG_BYTES;

/// Linux's limits for one GSO send.
const MAX_BATCH_SEGMENT_COUNT: usize = 64;
const MAX_BATCH_BYTES: usize = 65_000;

/// All segments of a batch except the last must have one length. A datagram is padded by up to this fraction of that
/// length, because a send of its own costs far more CPU than the padding.
const MAX_PADDING_DIVISOR: usize = 5;

/// Consecutive datagrams for one send call. Each has `segment_bytes` bytes, except that the last may have fewer.
#[derive(Clone, Copy, Debug)]
pub struct SegmentBatch<'a> {
    pub bytes: &'a [u8],
    pub segment_bytes: usize,
}

impl<'a> SegmentBatch<'a> {
    pub fn from_datagram(bytes: &'a [u8]) -> Self {
        Self { bytes, segment_bytes: bytes.len() }
    }

    pub fn get_datagrams(&self) -> std::slice::Chunks<'a, u8> {
        self.bytes.chunks(self.segment_bytes)
    }
}

pub struct Outbox {
    /// The room for frames in one datagram.
    max_frames_bytes: usize,
    frames: Vec<u8>,
    /// The number of bytes of `frames` in each queued datagram.
    lengths: Vec<usize>,
    next_payload_id: u16,
    sealed: Vec<u8>,
    /// The range in `sealed` and the segment length of each batch.
    batches: Vec<(Range<usize>, usize)>,
}

impl Outbox {
    pub fn new(max_datagram_bytes: usize) -> Self {
        Self {
            max_frames_bytes: max_datagram_bytes - SEAL_BYTES,
            frames: Vec::new(),
            lengths: Vec::new(),
            next_payload_id: 0,
            sealed: Vec::new(),
            batches: Vec::new(),
        }
    }

    pub fn set_max_datagram_bytes(&mut self, max_datagram_bytes: usize) {
        self.max_frames_bytes = max_datagram_bytes - SEAL_BYTES;
    }

    pub fn get_max_payload_bytes(&self) -> usize {
        self.max_frames_bytes - Frame::PAYLOAD_HEADER_BYTES
    }

    pub fn get_datagram_count(&self) -> usize {
        self.lengths.len()
    }

    pub fn get_byte_count(&self) -> usize {
        self.frames.len()
    }

    pub fn push_payload(&mut self, payload: &[u8]) {
        if payload.len() <= self.get_max_payload_bytes() {
            return self.push_frame(Frame::Payload { bytes: payload }, true);
        }
        let fragments = payload.chunks(self.max_frames_bytes - Frame::FRAGMENT_HEADER_BYTES);
        let (payload_id, count) = (self.next_payload_id, fragments.len() as u8);
        self.next_payload_id = payload_id.wrapping_add(1);
        for (index, bytes) in (0..).zip(fragments) {
            self.push_frame(Frame::Fragment { header: FragmentHeader { payload_id, index, count }, bytes }, false);
        }
    }

    pub fn push_report(&mut self, report: Report) {
        self.push_frame(Frame::Report(report), true);
    }

    fn push_frame(&mut self, frame: Frame, can_share_datagram: bool) {
        let frame_length = frame.get_encoded_length();
        match self.lengths.last_mut() {
            Some(length) if can_share_datagram && *length + frame_length <= self.max_frames_bytes => {
                *length += frame_length;
            }
            _ => self.lengths.push(frame_length),
        }
        frame.encode(&mut self.frames);
    }

    pub fn discard_queued(&mut self) {
        self.frames.clear();
        self.lengths.clear();
    }

    /// Encrypts the queued datagrams, and returns their total length. [`Self::get_batches`] then has them.
    pub fn seal_datagrams(&mut self, session: &mut Session, timestamp: u16) -> usize {
        self.sealed.clear();
        self.batches.clear();
        let (mut frames, mut lengths) = (&self.frames[..], &self.lengths[..]);
        while !lengths.is_empty() {
            let (segment_count, segment_length) = plan_batch(lengths);
            let start = self.sealed.len();
            for (index, &length) in lengths[..segment_count].iter().enumerate() {
                let padded_length = if index + 1 == segment_count { length } else { segment_length };
                session.seal(timestamp, &frames[..length], padded_length, &mut self.sealed);
                frames = &frames[length..];
            }
            self.batches.push((start..self.sealed.len(), segment_length + SEAL_BYTES));
            lengths = &lengths[segment_count..];
        }
        self.discard_queued();
        self.sealed.len()
    }

    /// Turns the sealed datagrams into their second copies.
    pub fn mark_as_copies(&mut self) {
        for (range, segment_bytes) in &self.batches {
            self.sealed[range.clone()].chunks_mut(*segment_bytes).for_each(DataHeader::mark_as_copy);
        }
    }

    pub fn get_batches(&self) -> impl Iterator<Item = SegmentBatch<'_>> {
        (self.batches.iter()).map(|(range, segment_bytes)| SegmentBatch {
            bytes: &self.sealed[range.clone()],
            segment_bytes: *segment_bytes,
        })
    }
}

/// Returns how many of the first datagrams form one batch, and the length to which all but the last are padded.
fn plan_batch(lengths: &[usize]) -> (usize, usize) {
    let (mut count, mut longest, mut shortest_padded) = (1, lengths[0], lengths[0]);
    for &length in lengths[1..].iter().take(MAX_BATCH_SEGMENT_COUNT - 1) {
        let segment_length = longest.max(length);
        let is_too_long = (count + 1) * (segment_length + SEAL_BYTES) > MAX_BATCH_BYTES;
        if is_too_long || segment_length - shortest_padded > segment_length / MAX_PADDING_DIVISOR {
            break;
        }
        (count, longest, shortest_padded) = (count + 1, segment_length, shortest_padded.min(length));
    }
    (count, longest)
}
