//! Passes the ledger's old blocks to the rescan of an unverified store.

use std::ops::RangeInclusive;

use futures::executor::block_on;
use quorate_config::LedgerConfig;
use quorate_ledger::{Block, LedgerError};
use quorate_node::BlockReadError;
use quorate_types::Slot;

use super::{Tasks, iter_entries};

fn convert_error(error: LedgerError) -> BlockReadError {
    tracing::info!("cannot compare the outcomes with an old block: {error}");
    match error {
        LedgerError::Unavailable(_) => BlockReadError::Unavailable,
        LedgerError::MissingBlock(_) | LedgerError::Unusable(_) => BlockReadError::Missing,
    }
}

impl Tasks {
    /// See [`quorate_node::Node::rescan_blocks`].
    pub(super) fn rescan_blocks(&self, slots: RangeInclusive<Slot>) {
        // The blocks before the cluster's first may hold the landings of another cluster with the same key.
        let first_slot = match &self.config.ledger {
            LedgerConfig::Simulated(_) => *slots.start(),
            LedgerConfig::Solana(solana) => solana.first_block_height.max(*slots.start()),
        };
        let convert_block = |block: Result<Block, _>| {
            block.map(|block| (block.slot, iter_entries(&block).collect())).map_err(convert_error)
        };
        let connection = self.node.get_driver().ledger.get_connection();
        let subscribe = |slot| {
            Ok(connection
                .as_solana()
                .map_or_else(|| connection.subscribe_blocks(slot), |solana| solana.subscribe_old_blocks(slot))
                .map_err(convert_error)?
                .messages
                .map(convert_block))
        };
        if let Some((slot, key)) = block_on(self.node.rescan_blocks(first_slot..=*slots.end(), subscribe)) {
            tracing::error!(slot, %key, "the outcome store lacks a landing, as after a partial restore");
        }
    }
}
