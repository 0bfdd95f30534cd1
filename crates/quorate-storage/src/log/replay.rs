//! Reads the log after a start, and distinguishes a torn tail from corruption.
//!
//! The log is the chain of valid frames from the position of its truncation on, in which each continues the previous
//! one's position. Either copy of a mirrored frame continues it, and damage outside it loses nothing.
//! Every header states how far the stream was synced when it
//! was written. The log is corrupt if any header proves a sync beyond the end of the chain, or if the frame after the
//! chain was completely written and then damaged. Otherwise the rest was never acknowledged, and is erased.

use std::collections::VecDeque;

use super::frame::{BLOCK_BYTES, FRAME_HEADER_BYTES, FrameHeader, RecordBatch, compute_frame_bytes};
use super::segments::SegmentFiles;
use super::trailer::{SECTOR_BYTES, is_completely_written};
use crate::error::{DecodeError, Result};
use crate::file::StorageFile;

/// The location of a frame.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Location {
    pub segment_number: u64,
    pub offset: u64,
}

pub(super) struct Replay {
    pub records: RecordBatch,
    pub end_position: u64,
    /// Where the next frame goes.
    pub end_location: Location,
    /// The number and the first position of each segment that holds frames.
    pub segment_starts: VecDeque<(u64, u64)>,
}

impl Replay {
    /// `records` are those of the frame that the replay lacks.
    fn append_frame(&mut self, header: &FrameHeader, records: &[u8], location: Location, files: &SegmentFiles) {
        if self.segment_starts.back().is_none_or(|&(number, _)| number != location.segment_number) {
            self.segment_starts.push_back((location.segment_number, header.start_position));
        }
        self.records.0.extend_from_slice(records);
        self.end_position = header.get_end_position();
        // A frame of an earlier format version has no trailer, and may be one block shorter.
        let end_offset = location.offset + compute_frame_bytes(header.payload_bytes as usize) as u64;
        self.end_location = Location { offset: end_offset.min(files.segment_bytes), ..location };
    }

    /// Returns whether the writer would have put the frame after the chain at `location`.
    fn is_next_location(&self, location: Location) -> bool {
        let end = self.end_location;
        location == end || (location.offset == 0 && end.offset > 0 && location.segment_number == end.segment_number + 1)
    }

    /// Returns whether `bytes`, whose header does not verify, start with a damaged frame that has records and continues
    /// the chain. A sector is not torn, so the former contents of a segment match none of the fields that are known.
    fn has_damaged_header(&self, bytes: &[u8], segment_number: u64) -> bool {
        let fields = bytes.as_chunks().0.iter().map(|&field| u64::from_le_bytes(field));
        let expected_fields = [segment_number, self.end_position, self.end_position];
        let match_count = fields.zip(expected_fields).filter(|&(actual, expected)| actual == expected && actual > 0);
        let has_records = bytes[FRAME_HEADER_BYTES..SECTOR_BYTES].iter().any(|&byte| byte != 0);
        match_count.count() >= 2 && has_records
    }
}

pub(super) fn replay_log(files: &SegmentFiles) -> Result<Replay> {
    let mut replay = Replay {
        records: RecordBatch::new(),
        end_position: files.start_position,
        end_location: Location { segment_number: files.first_number, offset: 0 },
        segment_starts: VecDeque::new(),
    };
    let mut proven_position = files.required_position;
    // Why the chain does not continue at `replay.end_location`, and whether a complete frame follows it.
    let (mut end_cause, mut is_end_damaged) = (DecodeError::Truncated, false);
    let (mut orphan_locations, mut last_header) = (Vec::new(), None);
    let mut bytes = vec![0; files.segment_bytes as usize];
    for segment_number in files.first_number..files.end_number {
        let file = StorageFile::open_read_only(&files.get_path(segment_number))?;
        file.check_length(files.segment_bytes)?;
        let unreadable_offsets = file.read_intact_blocks(&mut bytes)?;
        // A killed process may have left a complete frame unsynced, and the caller is about to act on it.
        file.sync()?;
        file.evict_from_cache();
        let mut next_offset = 0;
        while next_offset < files.segment_bytes {
            let (offset, end) = (next_offset, replay.end_location);
            next_offset += BLOCK_BYTES as u64;
            let (location, frame) = (Location { segment_number, offset }, &bytes[offset as usize..]);
            let is_unreadable = |length: usize| unreadable_offsets.range(offset..offset + length as u64).count() > 0;
            let header = match FrameHeader::decode(frame, segment_number, offset) {
                Ok(header) => header,
                Err(cause) if replay.is_next_location(location) => {
                    let is_damaged = is_unreadable(BLOCK_BYTES) || replay.has_damaged_header(frame, segment_number);
                    if is_damaged || location == end || end.offset == files.segment_bytes {
                        end_cause = if is_unreadable(BLOCK_BYTES) { DecodeError::Unreadable } else { cause };
                    }
                    is_end_damaged |= is_damaged;
                    continue;
                }
                Err(_) => continue,
            };
            proven_position = proven_position.max(header.synced_position);
            // The frames before the truncation need not be adjacent.
            let is_in_chain = header.start_position == replay.end_position
                || header.start_position.max(replay.end_position) <= files.start_position;
            let is_copy = last_header == Some(header);
            match header.decode_payload(frame).and_then(|payload| files.split_at_start(&header, payload)) {
                Ok((_, records)) if is_in_chain || is_copy => {
                    replay.append_frame(&header, if is_copy { &[] } else { records }, location, files);
                    last_header = Some(header);
                    (end_cause, is_end_damaged) = (DecodeError::Truncated, false);
                    let content_bytes = FRAME_HEADER_BYTES + header.payload_bytes as usize;
                    next_offset = offset + content_bytes.next_multiple_of(BLOCK_BYTES) as u64;
                    continue;
                }
                Err(cause) if is_in_chain => {
                    let frame_bytes = compute_frame_bytes(header.payload_bytes as usize);
                    is_end_damaged |= is_unreadable(frame_bytes) || is_completely_written(&header, frame);
                    end_cause = cause;
                }
                _ => {}
            }
            orphan_locations.push(location);
        }
    }
    let is_start_missing = replay.segment_starts.is_empty() && files.start_position > 0;
    if proven_position > replay.end_position || is_start_missing || is_end_damaged {
        let Location { segment_number, offset } = replay.end_location;
        let segment_number = segment_number + offset / files.segment_bytes;
        return Err(end_cause.into_corrupt(&files.get_path(segment_number), offset % files.segment_bytes));
    }
    // An orphan could otherwise continue the chain of frames that are written from now on.
    for Location { segment_number, offset } in orphan_locations {
        let path = files.get_path(segment_number);
        tracing::warn!(path = %path.display(), offset, "erasing a log frame that is torn or no longer needed");
        let file = StorageFile::open_writable(&path, 0)?;
        file.write_at(&[0; FRAME_HEADER_BYTES], offset)?;
        file.sync()?;
    }
    Ok(replay)
}
