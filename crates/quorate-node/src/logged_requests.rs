//! The requests of the intents that the log left unfinished. Recovery copies outcomes into the store without the shards,
//! so it completes those outcomes and counts their charges here.

use std::collections::{BTreeMap, BTreeSet};

use quorate_rules::IntentKind;
use quorate_spending::SpendingMeter;
use quorate_types::{IntentKey, Outcome};
use quorate_wire::{Counters, LogRecord, UnfinishedIntent};

use crate::{Driver, Node, ShardInput};

#[derive(Default)]
pub(super) struct LoggedRequests {
    by_intent: BTreeMap<IntentKey, UnfinishedIntent>,
    /// One for each peer that has been copied.
    pub peers: Vec<PeerSpending>,
}

/// A peer's spending counters, and the intents that it had reserved and not counted in them.
#[derive(Default)]
pub(super) struct PeerSpending {
    pub counters: Counters,
    reserved: Vec<UnfinishedIntent>,
}

impl PeerSpending {
    /// Moves the charges out of the peer's `intents`. They belong to its votes, so this executor must not log them.
    pub fn take_charges(&mut self, intents: &mut [UnfinishedIntent]) {
        for intent in
            intents.iter_mut().filter(|intent| intent.requests.iter().any(|request| !request.charge.is_empty()))
        {
            self.reserved.push(intent.clone());
            intent.requests.iter_mut().for_each(|request| request.charge.clear());
        }
    }
}

impl LoggedRequests {
    /// Reserves the charges of `unfinished` in `spending`.
    pub fn new(unfinished: &[UnfinishedIntent], spending: &SpendingMeter) -> Self {
        let mut by_intent = BTreeMap::new();
        for intent in unfinished.iter().filter(|intent| intent.terms.kind != IntentKind::DryRun) {
            for request in &intent.requests {
                spending.restore_charge(intent.terms.key, request, intent.terms.deadline_ms);
            }
            by_intent.insert(intent.terms.key, intent.clone());
        }
        Self { by_intent, peers: Vec::new() }
    }

    /// Completes the copy of a peer that may know the landing from its block alone.
    pub fn complete_outcome(&self, outcome: &mut Outcome) {
        let mut requests = self.by_intent.get(&outcome.key).into_iter().flat_map(|intent| &intent.requests);
        if let Some(request) = requests.find(|request| request.has_landed(outcome)) {
            request.complete_outcome(outcome);
        }
    }
}

impl<D: Driver> Node<D> {
    /// Returns the intents whose logged charges await their outcomes.
    pub(super) fn list_reserved_keys(&self, limit: usize) -> Vec<IntentKey> {
        let logged = self.logged_requests.lock();
        logged.by_intent.keys().copied().filter(|&key| self.spending.has_reservation(key)).take(limit).collect()
    }

    /// Counts the logged charges whose intents have an outcome by now, and then adopts the peers' counters. In the other
    /// order a landing that a peer has counted would count twice.
    pub(super) async fn recover_spending(&self) {
        let mut logged = std::mem::take(&mut *self.logged_requests.lock());
        let unfinished = self.query_shards(ShardInput::ListUnfinished).await.concat();
        let unfinished_keys: BTreeSet<_> = unfinished.iter().map(|intent| intent.terms.key).collect();
        let mut expired_keys = Vec::new();
        self.update_spending_time();
        for (&key, intent) in logged.by_intent.iter().filter(|(key, _)| self.spending.has_reservation(**key)) {
            if let Some(outcome) = self.read_repaired_outcome(key).await {
                self.spending.count_outcome(&outcome, &intent.requests, intent.terms.deadline_ms);
                self.append_charges();
                self.driver.append_log(&[LogRecord::Outcome(outcome)]);
            } else if intent.terms.kind.get_bound_slot().is_some_and(|slot| slot < self.get_view().retention_watermark)
            {
                // A shard that has the intent waits for the blocks, which may still show its landing.
                if unfinished_keys.contains(&key) {
                    expired_keys.push(key);
                } else {
                    self.spending.spend_reservation(key);
                }
            }
        }
        for PeerSpending { counters, reserved } in &mut logged.peers {
            // After a restart of all, no peer had counted the last landings when it replied.
            for intent in reserved {
                if let Ok(Some(outcome)) = self.driver.read_outcome(intent.terms.key).await {
                    self.spending.add_peer_landing(counters, &outcome, intent);
                }
            }
            self.spending.subtract_reservations(counters, &expired_keys);
            self.spending.merge_counters(counters);
        }
        self.append_spending_counters();
    }

    /// Appends every counter, so that none depends on an earlier log record.
    pub(super) fn append_spending_counters(&self) {
        self.get_spending().queue_checkpoint();
        self.append_charges();
    }

    /// Appends the records that the meter has queued.
    pub(super) fn append_charges(&self) {
        self.spending.drain_records(|records| _ = self.driver.append_log(records));
    }

    fn update_spending_time(&self) {
        self.spending.set_time(self.view.load().is_clock_bounded.then(|| self.get_cluster_time_us() / 1_000_000));
    }

    /// Returns the meter at the present time.
    pub fn get_spending(&self) -> &SpendingMeter {
        self.update_spending_time();
        &self.spending
    }
}
