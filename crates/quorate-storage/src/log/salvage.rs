//! Reads the intact frames of a corrupt log.

use super::LogOptions;
use super::frame::{BLOCK_BYTES, FrameHeader, RecordBatch};
use super::segments::SegmentFiles;
use crate::DataDirectory;
use crate::error::{IoContext, Result};

/// The records of a corrupt log, in order. They may begin with records that a truncation had discarded.
#[derive(Debug, Default)]
pub struct SalvagedLog {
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
    let mut complete_position = files.start_position;
    for segment_number in files.first_number..files.end_number {
        let path = files.get_path(segment_number);
        let bytes = if path.exists() { std::fs::read(&path).add_context("read", &path)? } else { Vec::new() };
        for offset in (0..bytes.len()).step_by(BLOCK_BYTES) {
            let Ok(header) = FrameHeader::decode(&bytes[offset..], segment_number, offset as u64) else { continue };
            let Ok(payload) = header.decode_payload(&bytes[offset..]) else { continue };
            if header.start_position <= complete_position {
                complete_position = complete_position.max(header.start_position + payload.len() as u64);
                log.before_gap.0.extend_from_slice(payload);
            } else {
                log.after_gap.0.extend_from_slice(payload);
            }
        }
    }
    Ok(log)
}
