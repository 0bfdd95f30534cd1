//! The executor as the gateway sees it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use quorate_gateway::{Engine, EngineState, ExecutorStatus, Explanation, Rejection, Reply, Waiter};
use quorate_protocol::{IntentKey, Outcome, Request, Slot};
use tokio::sync::watch;

use crate::shards::{ShardBatches, ShardInput};
use crate::shared::Shared;

pub struct ExecutorEngine(pub Arc<Shared>);

impl ExecutorEngine {
    fn check_ready(&self, key: IntentKey) -> Result<(), Rejection> {
        let shards = &self.0.shards;
        if !self.0.is_ready.load(Ordering::Acquire) {
            Err(Rejection::Recovering)
        } else if shards.get_handle(key.to_prefix()).get_unfinished_count()
            > shards.get_max_unfinished_count_per_shard()
        {
            Err(Rejection::Overloaded)
        } else {
            Ok(())
        }
    }

    fn check_admission(&self, key: IntentKey) -> Result<(), Rejection> {
        self.check_ready(key)?;
        let own_delay_us = self.0.shards.get_handle(key.to_prefix()).get_build_delay_us();
        if self.0.is_stopped() {
            Err(Rejection::Stopped)
        } else if !self.0.admission.admits_request(key, own_delay_us) {
            Err(Rejection::Overloaded)
        } else {
            Ok(())
        }
    }
}

impl Engine for ExecutorEngine {
    fn submit(&self, batch: &mut Vec<(Request, Waiter)>) {
        let mut batches = ShardBatches::new(&self.0.shards);
        for (request, waiter) in batch.drain(..) {
            match self.check_admission(request.key) {
                Ok(()) => batches.push(request.key.to_prefix(), ShardInput::ClientRequest(request, waiter)),
                Err(rejection) => waiter.send_reply(Reply::Rejected(rejection)),
            }
        }
        batches.try_send(&self.0.shards);
    }

    fn query(&self, key: IntentKey, bound_slot: Option<Slot>, waiter: Waiter) {
        if let Err(rejection) = self.check_ready(key) {
            return waiter.send_reply(Reply::Rejected(rejection));
        }
        let mut batches = ShardBatches::new(&self.0.shards);
        batches.push(key.to_prefix(), ShardInput::ClientQuery { key, bound_slot, waiter });
        batches.try_send(&self.0.shards);
    }

    fn settle(&self, key: IntentKey, bound_slot: Option<Slot>, waiter: Waiter) {
        self.query(key, bound_slot, waiter);
    }

    fn get_time_ms(&self) -> u64 {
        self.0.get_cluster_time_us() / 1000
    }

    fn watch_state(&self) -> watch::Receiver<EngineState> {
        self.0.engine_state.subscribe()
    }

    fn get_status(&self) -> ExecutorStatus {
        crate::status::collect_status(&self.0)
    }

    fn explain(&self, key: IntentKey) -> io::Result<(Explanation, Option<Outcome>)> {
        let outcome = self.0.disk.store.read(key).map_err(io::Error::other)?;
        Ok((crate::explain::explain_intent(&self.0, key), outcome))
    }

    fn scan_outcomes(&self, mut from_sequence: u64, limit: usize) -> io::Result<Vec<(u64, Outcome)>> {
        let end_sequence = self.get_outcome_count();
        // A page is empty if the retention has dropped all of it.
        while from_sequence < end_sequence {
            let page_limit = limit.min((end_sequence - from_sequence) as usize);
            let page = self.0.disk.store.scan(from_sequence, page_limit).map_err(io::Error::other)?;
            if !page.outcomes.is_empty() || page_limit == 0 {
                return Ok(page.outcomes);
            }
            from_sequence = page.next_sequence;
        }
        Ok(Vec::new())
    }

    fn get_outcome_count(&self) -> u64 {
        self.0.disk.store.get_synced_count()
    }

    fn set_stopped(&self, is_stopped: bool) -> io::Result<()> {
        self.0.disk.stop.set_applied(is_stopped)?;
        self.0.engine_state.send_modify(|state| state.is_stopped = self.0.is_stopped());
        tracing::warn!(is_stopped, "an operator changed the emergency stop");
        Ok(())
    }
}
