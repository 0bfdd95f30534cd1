//! Receives the ledger's receipts, and measures the delay of its link with pings.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use quorate_ledger::{DelayEstimator, LedgerReply};

use super::Pong;
use crate::clock::get_monotonic_us;
use crate::shards::{ShardBatches, ShardInput};
use crate::shared::Shared;

/// A queue on the link can go unnoticed for this long.
const PING_INTERVAL: Duration = Duration::from_millis(4);
/// The interval after `IDLE_TIMEOUT` without a receipt.
const IDLE_PING_INTERVAL: Duration = Duration::from_millis(20);
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

pub fn run_receipts(shared: &Arc<Shared>) -> anyhow::Result<()> {
    let (state, mut batches) = (&shared.ledger_state, ShardBatches::new(&shared.shards));
    let settings = &shared.cluster.settings;
    let mut estimator = DelayEstimator::new(2 * settings.ledger_delays_us[settings.own_index]);
    let started_at = Instant::now();
    let convert_to_us = |time: Instant| (time - started_at).as_micros() as u64;
    let (mut next_ping_at, mut idle_at) = (started_at, started_at);
    loop {
        let now = Instant::now();
        if now >= next_ping_at {
            next_ping_at = now + if now < idle_at { PING_INTERVAL } else { IDLE_PING_INTERVAL };
            estimator.record_ping(convert_to_us(now));
            shared.ledger.send_ping();
        }
        shared.ledger.receive_receipts(next_ping_at - now, &mut |reply| match reply {
            // A rejection proves nothing: another copy of the same bytes may land.
            LedgerReply::Receipt(receipt) => {
                idle_at = now + IDLE_TIMEOUT;
                if let Some(slot) = receipt.verdict.get_landing_slot() {
                    batches.push(receipt.tag.to_prefix(), ShardInput::Receipt { key: receipt.tag, slot });
                }
            }
            LedgerReply::Pong { round_trip, sent_at, newest_slot, .. } => {
                estimator.record_pong(convert_to_us(sent_at), round_trip.as_micros() as u64);
                let pong = Pong { received_us: get_monotonic_us(), round_trip, newest_slot };
                if state.newest_pong.lock().replace(pong).is_none() {
                    state.first_pong_slot_number.store(newest_slot + 1, Ordering::Relaxed);
                }
            }
        })?;
        batches.try_send(&shared.shards);
        let delay = estimator.update_estimate(convert_to_us(Instant::now()));
        if delay != **state.delay.load() {
            state.delay.store(Arc::new(delay));
        }
    }
}
