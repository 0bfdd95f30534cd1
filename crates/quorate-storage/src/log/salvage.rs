//! Reads the intact frames of a corrupt log.

use super::LogOptions;
use super::frame::{BLOCK_BYTES, FrameHeader, RecordBatch};
use super::segments::SegmentFiles;
use crate::DataDirectory;
use crate::error::Result;
use crate::file::StorageFile;

/// The records of a corrupt log, in order.
#[derive(Debug, Default)]
pub struct SalvagedLog {
    /// A truncation had discarded these, and later records include their effects. Any number are lost among them.
    pub discarded: RecordBatch,
    /// No record that the log needs is lost before the end of these.
    pub before_gap: RecordBatch,
    /// Any number of records are lost before and between these.
    pub after_gap: RecordBatch,
}

/// Returns what is left of a log that [`Log::open`](super::Log::open) has reported as corrupt. It changes no file.
pub fn salvage_log(directory: &DataDirectory) -> Result<SalvagedLog> {
    let mut log = SalvagedLog::default();
    let files = match SegmentFiles::open(directory.get_log_path(), LogOptions::default().segment_bytes) {
        Err(error) if error.is_corrupt() => return Ok(log),
        result => result?,
    };
    let (mut complete_position, mut previous_header) = (files.start_position, None);
    for segment_number in files.first_number..files.end_number {
        let path = files.get_path(segment_number);
        let bytes = if path.exists() { StorageFile::open_read_only(&path)?.read_intact_bytes()? } else { Vec::new() };
        for offset in (0..bytes.len()).step_by(BLOCK_BYTES) {
            let Ok(header) = FrameHeader::decode(&bytes[offset..], segment_number, offset as u64) else { continue };
            let Ok(payload) = header.decode_payload(&bytes[offset..]) else { continue };
            let Ok((discarded, records)) = files.split_at_start(&header, payload) else { continue };
            // The copy of a mirrored frame.
            if previous_header.replace(header) == Some(header) {
                continue;
            }
            log.discarded.0.extend_from_slice(discarded);
            if header.start_position <= complete_position {
                complete_position = complete_position.max(header.start_position + payload.len() as u64);
                log.before_gap.0.extend_from_slice(records);
            } else {
                log.after_gap.0.extend_from_slice(records);
            }
        }
    }
    Ok(log)
}
