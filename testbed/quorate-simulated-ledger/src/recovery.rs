//! Opens a data directory: creates it, or resumes in the slot that was open when the ledger stopped.

use std::fs::{self, File};

use crate::market::Market;
use anyhow::{Context, Result, ensure};
use quorate_ledger::{Block, get_unix_time_ns};

use crate::admission::Admission;
use crate::settings::LedgerSettings;
use crate::store::{FrameReader, Genesis, IndexWriter, LogFrame, LogWriter};

/// The least number of empty slots in a new ledger. It has twice the age limit if that is more, so that every recent
/// slot has a full history of blockhashes.
pub const MIN_INITIAL_SLOT_COUNT: u64 = 300;

/// Excludes other ledgers from the data directory until it is dropped.
pub struct DirectoryLock(File);

impl Drop for DirectoryLock {
    /// Closing the file is not enough: a child process shares the lock between its `fork` and its `exec`.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

pub struct RecoveredLedger {
    pub lock: DirectoryLock,
    pub genesis: Genesis,
    pub market: Market,
    pub log: LogWriter,
    pub index: IndexWriter,
    pub admission: Admission,
    /// The transactions already accepted for the open slot.
    pub open_block: Block,
}

pub fn recover_ledger(settings: &LedgerSettings) -> Result<RecoveredLedger> {
    let directory = &settings.data_directory;
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let lock = DirectoryLock(File::open(directory)?);
    lock.0.try_lock().with_context(|| format!("another ledger is using {}", directory.display()))?;
    let genesis = match Genesis::load(directory)? {
        Some(genesis) => genesis,
        None => create_ledger(settings)?,
    };
    settings.check_genesis(&genesis)?;
    let market = Market::new(genesis.seed, genesis.account_count as _);

    // Only the last `max_blockhash_age` slots can hold a transaction whose duplicate would pass the age rule.
    let mut index = IndexWriter::open(directory, genesis.max_blockhash_age.into())?;
    let mut admission =
        Admission::new(genesis.max_blockhash_age, index.get_slot_count(), |slot| market.get_blockhash(slot));
    let mut frames = FrameReader::open(directory, index.get_last_entry().log_offset)?;
    let mut open_block = Block::new(admission.get_open_slot(), Vec::new());
    while let Some(frame) = frames.read_frame()? {
        let expected_slot = admission.get_open_slot();
        ensure!(frame.slot == expected_slot, "corrupt log: expected_slot={expected_slot}, actual_slot={}", frame.slot);
        for arrival in frame.iter_accepted() {
            admission.admit_transaction(&arrival.signature, arrival.reference_slot);
            arrival.add_to_block(&mut open_block);
        }
        if let Some(ended_at_ns) = frame.slot_ended_at_ns {
            index.append_slot(&open_block.transactions, frames.get_offset(), ended_at_ns)?;
            open_block = Block::new(frame.slot + 1, Vec::new());
            index.sync_if_due()?;
            admission.end_slot(market.get_blockhash(frame.slot));
        }
    }
    let slot_count = index.get_slot_count();
    ensure!(
        slot_count >= MIN_INITIAL_SLOT_COUNT && slot_count >= index.get_synced_slot_count_at_open(),
        "the log in {} is truncated: slot_count={slot_count}",
        directory.display()
    );
    let log = LogWriter::open(directory, frames.get_offset())?;
    index.truncate_and_sync()?;
    lock.0.sync_all()?;
    Ok(RecoveredLedger { lock, genesis, market, log, index, admission, open_block })
}

/// Writes the initial empty slots, and then the genesis file. An interrupted creation starts over.
fn create_ledger(settings: &LedgerSettings) -> Result<Genesis> {
    let directory = &settings.data_directory;
    ensure!(!IndexWriter::exists_in(directory), "{} holds a ledger without genesis.json", directory.display());
    let genesis = settings.create_genesis();
    let slot_count = MIN_INITIAL_SLOT_COUNT.max(2 * u64::from(genesis.max_blockhash_age));
    let (now_ns, slot_ns) = (get_unix_time_ns(), settings.slot_duration.as_nanos() as u64);
    let mut log = LogWriter::open(directory, 0)?;
    for slot in 0..slot_count {
        let ended_at_ns = now_ns.saturating_sub((slot_count - 1 - slot) * slot_ns);
        log.append_frame(&LogFrame { slot, slot_ended_at_ns: Some(ended_at_ns), arrivals: Vec::new() })?;
    }
    log.sync_frames()?;
    genesis.save(directory)?;
    File::open(directory.join(".."))?.sync_all()?;
    Ok(genesis)
}
