//! Tells a default pin which block the executor's first node has confirmed.
//!
//! A bot reads that node. After one error the polls go to the second own node for a while, and that one may trail.

use std::sync::Arc;
use std::time::Instant;

use futures::StreamExt;
use parking_lot::Mutex;
use quorate_types::Slot;
use tokio::sync::watch;

use super::pool::NodePool;
use super::rate_limiter::Priority;
use super::rpc::{ClusterCheck, Reply};
use super::tip::{create_latest_block_call, parse_latest_block};

const FIRST_NODE_INDEX: usize = 0;
/// Limits the calls in flight to a slow first node. While it is reached, only the newest reading is queued.
const MAX_CONCURRENT_CHECK_COUNT: usize = 32;

/// What one successful poll has shown.
#[derive(Clone, Copy, Debug)]
pub struct TipReading {
    pub sent_at: Instant,
    /// The first node had confirmed no later block at `sent_at`, unless its calls keep failing.
    pub height: Slot,
    pub solana_slot: Slot,
}

pub(super) struct TipReadings {
    pool: Arc<NodePool>,
    newest: Mutex<Option<TipReading>>,
    /// The last poll that another node has answered.
    unchecked: watch::Sender<Option<TipReading>>,
}

impl TipReadings {
    /// Starts on the current runtime.
    pub fn start(pool: Arc<NodePool>) -> Arc<Self> {
        let (unchecked, receiver) = watch::channel(None);
        let readings = Arc::new(Self { pool, newest: Mutex::default(), unchecked });
        tokio::spawn(Arc::clone(&readings).check_continuously(receiver));
        readings
    }

    pub fn get_newest(&self) -> Option<TipReading> {
        *self.newest.lock()
    }

    /// Takes the `reading` of a poll that the node `node_index` has answered.
    pub fn record_poll(&self, reading: TipReading, node_index: usize) {
        if node_index == FIRST_NODE_INDEX || self.pool.is_failing(FIRST_NODE_INDEX) {
            self.publish_reading(reading);
        } else {
            self.unchecked.send_replace(Some(reading));
        }
    }

    fn publish_reading(&self, reading: TipReading) {
        let mut newest = self.newest.lock();
        *newest = newest.filter(|known| known.sent_at > reading.sent_at).or(Some(reading));
    }

    /// Checks the readings of other nodes. It is a task of its own, so that a first node that hangs delays no poll. The
    /// checks are concurrent, so that a reading waits for one round trip to that node, and not also for the previous check.
    async fn check_continuously(self: Arc<Self>, unchecked: watch::Receiver<Option<TipReading>>) {
        let readings = futures::stream::unfold(unchecked, |mut unchecked| async move {
            unchecked.changed().await.ok()?;
            let reading = (*unchecked.borrow_and_update())?;
            Some((reading, unchecked))
        });
        readings.for_each_concurrent(MAX_CONCURRENT_CHECK_COUNT, |reading| self.check_reading(reading)).await;
    }

    /// Raises `reading` to the first node's block and publishes it, unless the call fails.
    async fn check_reading(&self, mut reading: TipReading) {
        let (calls, options) = ([create_latest_block_call("confirmed")], (Priority::Live, ClusterCheck::Blockhash));
        let parse_replies = |[reply]: [Reply; 1], _| parse_latest_block(&reply);
        if let Ok((position, _)) = self.pool.call_node(FIRST_NODE_INDEX, &calls, options, parse_replies).await {
            if position.height > reading.height {
                (reading.height, reading.solana_slot) = (position.height, position.solana_slot);
            }
            self.publish_reading(reading);
        }
    }
}
