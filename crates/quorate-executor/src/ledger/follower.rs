//! Follows the ledger's blocks without gaps, so that every landing gets an outcome.

use std::sync::Arc;
use std::time::Duration;

use quorate_ledger::Block;
use quorate_protocol::{FeePayerId, Landing, Slot};
use quorate_scheduling::Placement;

use crate::clock::get_monotonic_us;
use crate::network::NetworkInput;
use crate::shards::{ShardBatches, ShardInput};
use crate::shared::Shared;

/// A new block waits for the longest round trip and this long. By then its submitters' outcomes, which also name the
/// voters and the action, are in the store, and the shards have nothing to do.
const BLOCK_DELAY_MARGIN_US: u64 = 20_000;

/// A shard gets this many landings at a time, so that live input passes between them.
const LANDING_CHUNK_COUNT: usize = 128;

pub fn start_follower(shared: &Arc<Shared>, followed_slot: Slot) {
    shared.spawn_thread("follower", Placement::Idle, move |shared| {
        shared.shards.broadcast(|| ShardInput::Block { slot: followed_slot });
        shared.ledger_state.follow_blocks(followed_slot, &shared.disk.store, |block| {
            std::thread::sleep(compute_block_delay(shared, block.slot));
            apply_block(shared, &block)
        })
    });
}

fn compute_block_delay(shared: &Shared, slot: Slot) -> Duration {
    let age_us = shared.ledger_state.feed.load().as_ref().and_then(|feed| {
        let age_slots = feed.window.get_newest_slot().checked_sub(slot)?;
        Some(get_monotonic_us() - feed.updated_us + age_slots * shared.config.settings.slot_ms * 1000)
    });
    Duration::from_micros(
        (shared.cluster.max_round_trip_us + BLOCK_DELAY_MARGIN_US).saturating_sub(age_us.unwrap_or(0)),
    )
}

/// Passes the landings that have no outcome yet to their shards.
fn apply_block(shared: &Shared, block: &Block) -> anyhow::Result<()> {
    let builder = shared.builder.load();
    let fee_payers = builder.get_fee_payer_addresses();
    let mut landings = ShardBatches::new(&shared.shards);
    for entry in block.transactions.iter().filter(|entry| fee_payers.contains(&entry.fee_payer)) {
        let Some(key) = entry.intent_key else { continue };
        match shared.disk.store.read(key)? {
            None => landings.push(
                key.to_prefix(),
                Landing {
                    key,
                    signature: entry.signature,
                    fee_payer: FeePayerId::from_address(entry.fee_payer.as_array()),
                    execution: Default::default(),
                },
            ),
            Some(outcome) if outcome.get_signature() == Some(&entry.signature) => {}
            Some(_) => shared.network.push(NetworkInput::Contradiction(key)),
        }
    }
    let max_count = landings.0.iter().map(Vec::len).max().unwrap_or(0);
    for chunk_index in 0..max_count.div_ceil(LANDING_CHUNK_COUNT) {
        for (handle, landings) in shared.shards.iter().zip(&landings.0) {
            let chunk = landings.chunks(LANDING_CHUNK_COUNT).nth(chunk_index).unwrap_or_default();
            handle.mailbox.push(ShardInput::Landings { slot: block.slot, landings: chunk.to_vec() });
        }
        shared.shards.call_all(|_| ());
    }
    shared.shards.broadcast(|| ShardInput::Block { slot: block.slot });
    if max_count > 0 {
        // A replay of many blocks runs no faster than the disk.
        shared.disk.log.sync()?;
    }
    Ok(())
}
