//! Finds the landings that the earlier release had not recorded when it stopped.

use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use quorate_config::ExecutorConfig;
use quorate_ledger::{Block, BlockEntry, LedgerConnection, LedgerError};
use quorate_types::{ExecutionError, FeePayerId, Slot};

use super::channel::{ScanPlan, ScanResult};
use super::copy::{Origin, OutcomeCopy};
use super::released::{ReleasedOutcome, Status};

const RETRY_DELAY: Duration = Duration::from_millis(200);
const LOG_INTERVAL: Duration = Duration::from_secs(10);
/// After this long without a block, the other executors' ledger nodes must supply it.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(60);

pub type Blocks = Box<dyn Iterator<Item = Result<Block, LedgerError>>>;

pub trait BlockReader: Sync {
    /// Waits for the ledger, and returns its genesis hash and a slot that was its newest during the call.
    fn read_head(&self) -> anyhow::Result<([u8; 32], Slot)>;

    /// Yields the final blocks from `from_slot` on, and then one error.
    fn subscribe_blocks(&self, from_slot: Slot) -> Result<Blocks, LedgerError>;
}

/// Creates a new connection for each head, because a connection reports only a slot that it has read since its creation.
pub struct LedgerReader<'a> {
    config: &'a ExecutorConfig,
    connection: parking_lot::Mutex<Option<Box<dyn LedgerConnection>>>,
}

impl<'a> LedgerReader<'a> {
    pub fn new(config: &'a ExecutorConfig) -> Self {
        Self { config, connection: Default::default() }
    }
}

impl BlockReader for LedgerReader<'_> {
    fn read_head(&self) -> anyhow::Result<([u8; 32], Slot)> {
        let mut guard = self.connection.lock();
        let connection = guard.insert(quorate_executor::connect_ledger(self.config)?);
        connection.as_solana().inspect(|solana| solana.set_recovering(true));
        let mut logged_at = Instant::now();
        loop {
            let link = connection.poll_link(&mut |_| {})?;
            if let Some((identity, newest_slot)) = link.identity.zip(link.newest_slot) {
                return Ok((identity.genesis_hash.to_bytes(), newest_slot));
            }
            if logged_at.elapsed() >= LOG_INTERVAL {
                logged_at = Instant::now();
                tracing::warn!("migration: waiting for {}", connection.get_name());
            }
        }
    }

    fn subscribe_blocks(&self, from_slot: Slot) -> Result<Blocks, LedgerError> {
        let connection = self.connection.lock();
        Ok(connection.as_ref().expect("read_head has connected").subscribe_blocks(from_slot)?.messages)
    }
}

/// Passes the landings of the plan's fee payers and slots to `add_copy`.
pub fn scan_blocks(
    ledger: &dyn BlockReader,
    plan: &ScanPlan,
    mut add_copy: impl FnMut(OutcomeCopy) -> anyhow::Result<()>,
) -> anyhow::Result<ScanResult> {
    if let Some((slot, signature)) = plan.expected_landing {
        let result = read_blocks(ledger, slot, slot, |block| {
            let has_landing = block.transactions.iter().any(|entry| entry.signature.0 == signature.as_flattened());
            ensure!(has_landing, "the ledger lacks a landing of slot={slot}; connect to the cluster's ledger");
            Ok(())
        })?;
        if result.is_err() {
            return Ok(result);
        }
    }
    read_blocks(ledger, *plan.slots.start(), *plan.slots.end(), |block| {
        let entries = block.transactions.iter().filter(|entry| plan.fee_payers.contains(entry.fee_payer.as_array()));
        entries.filter_map(|entry| create_copy(block, entry)).try_for_each(&mut add_copy)
    })
}

fn read_blocks(
    ledger: &dyn BlockReader,
    mut next_slot: Slot,
    last_slot: Slot,
    mut handle_block: impl FnMut(&Block) -> anyhow::Result<()>,
) -> anyhow::Result<ScanResult> {
    let mut progressed_at = Instant::now();
    loop {
        let blocks = ledger.subscribe_blocks(next_slot).unwrap_or_else(|error| Box::new(std::iter::once(Err(error))));
        for block in blocks {
            match block {
                Ok(block) => {
                    handle_block(&block)?;
                    if block.slot >= last_slot {
                        return Ok(Ok(block.time_ms));
                    }
                    (next_slot, progressed_at) = (block.slot + 1, Instant::now());
                }
                Err(LedgerError::Unusable(cause)) => bail!("cannot use the ledger: {cause}"),
                Err(error)
                    if matches!(error, LedgerError::MissingBlock(_)) || progressed_at.elapsed() > BLOCK_TIMEOUT =>
                {
                    tracing::warn!(slot = next_slot, "migration: cannot read a block: {error}");
                    return Ok(Err(format!("slot={next_slot}: {error}")));
                }
                Err(_) => std::thread::sleep(RETRY_DELAY),
            }
        }
    }
}

fn create_copy(block: &Block, entry: &BlockEntry) -> Option<OutcomeCopy> {
    let signature = entry.signature.0.as_chunks().0.try_into().expect("a signature has 64 bytes");
    let outcome = ReleasedOutcome {
        time_ms: NonZeroU64::new(block.time_ms),
        fee_payer_id: Some(FeePayerId::from_address(entry.fee_payer.as_array()).0),
        fee_lamports: entry.execution.fee_lamports,
        solana_slot: entry.execution.solana_slot,
        error: entry.execution.error.map(ExecutionError::to_bytes),
        ..ReleasedOutcome::new(entry.intent_key?, Status::Landed { slot: block.slot, signature })
    };
    Some(OutcomeCopy { outcome, origin: Origin::Block })
}
