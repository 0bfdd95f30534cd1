//! An executor's durable state: the [`DataDirectory`], the [`Log`] and the [`OutcomeStore`].
//!
//! `docs/internals/storage.md` gives the sync rules. Each module documents the format of its files.

mod alarms;
mod control;
mod directory;
mod error;
mod file;
mod log;
mod state_file;
mod store;

pub use alarms::AlarmRecord;
pub use directory::{DataDirectory, DirectoryState};
pub use error::{DecodeError, StorageError};
pub use log::{
    DeltaCodec, Log, LogListener, LogOptions, MAX_RECORD_BYTES, RecordBatch, SalvagedLog, Ticket, salvage_log,
};
pub use state_file::{IDLE_BALANCES_FILE, OWN_PRICES_FILE, SKIPPED_BLOCKS_FILE, StateFile};
pub use store::page::compute_index_hash;
pub use store::{
    DISK_BYTES_PER_OUTCOME, OutcomeStore, Probe, ScanPage, StoreFingerprint, StoreOptions, StoreStatistics,
};
#[cfg(feature = "preload")]
pub use store::{create_preloaded_outcome, preload, to_preloaded_intent_id};

/// Encoders and parsers of the stored formats, for tests and fuzz targets.
pub mod format {
    pub use crate::control::{ControlRecord, FORMAT_VERSION};
    pub use crate::log::frame::{BLOCK_BYTES, FRAME_HEADER_BYTES, FrameHeader, take_record};
    pub use crate::store::page::{HASH_BITS, IndexEntry, PAGE_BYTES, PAGE_CAPACITY, Page, encode_page};
    pub use crate::store::record::{RECORD_BYTES, RecordEncoder, VerifiedRecord};
    pub use crate::store::run::{RUN_HEADER_BYTES, RunHeader};
    pub use crate::store::segment::{SEGMENT_HEADER_BYTES, decode_segment_header, encode_segment_header};
}
