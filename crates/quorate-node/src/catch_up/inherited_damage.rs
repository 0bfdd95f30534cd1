//! Lets a recovery end although a source has a damaged outcome that no peer can repair yet.
//!
//! The source sends the key's hash in place of the outcome. That may be the last reachable trace of a refusal that the
//! requester once held, so the requester quarantines the hash as if the record were its own, until the repair resolves it.

use std::io;

use quorate_types::{IntentKey, Outcome};
use quorate_wire::CatchUpFrame;

use crate::{Driver, Node, RouterInput};

impl<D: Driver> Node<D> {
    /// Returns whether the store's lack of an outcome for `key` proves nothing.
    pub fn has_inherited_damage(&self, key: IntentKey) -> bool {
        let damage = self.inherited_damage.read();
        !damage.is_empty() && damage.contains_key(&D::hash_key(key))
    }

    pub fn count_inherited_hashes(&self) -> usize {
        self.inherited_damage.read().len()
    }

    /// Returns the next `limit` hashes from `cursor` on, in ascending order. `cursor` is `None` after the last one.
    pub(super) fn list_inherited_hashes(&self, cursor: &mut Option<u64>, limit: usize) -> Vec<u64> {
        let damage = self.inherited_damage.read();
        let mut hashes = damage.range(cursor.unwrap_or(0)..).map(|(&hash, _)| hash);
        let page = Vec::from_iter(hashes.by_ref().take(limit));
        *cursor = hashes.next();
        page
    }

    /// Ends the quarantine of those of the inherited `hashes` whose outcomes the store has by now. Returns the others.
    pub(super) async fn resolve_stored_damage(&self, hashes: Vec<u64>) -> Vec<u64> {
        let (mut stored_hashes, mut absent_hashes) = (Vec::new(), Vec::new());
        for hash in hashes {
            // The store itself quarantines a record that is damaged here too.
            let is_absent = self.driver.read_by_hash(hash).await == Ok(Vec::new());
            if is_absent { &mut absent_hashes } else { &mut stored_hashes }.push(hash);
        }
        self.resolve_inherited_damage(stored_hashes).await;
        absent_hashes
    }

    /// Ends the quarantine of `hashes`, as far as they are inherited.
    pub(super) async fn resolve_inherited_damage(&self, mut hashes: Vec<u64>) {
        hashes.retain(|hash| self.inherited_damage.read().contains_key(hash));
        if hashes.is_empty() {
            return;
        }
        let outcome_count = self.driver.sync_store().await;
        // The shards' look-ups wait while the router removes a chunk.
        for resolved_hashes in hashes.chunks(CatchUpFrame::MAX_ITEM_COUNT).map(<[u64]>::to_vec) {
            self.query_router(|reply| RouterInput::ResolveDamage { resolved_hashes, outcome_count, reply }).await;
        }
    }

    /// Adds those of `outcomes` that have an inherited hash to the store. The shards wait for their look-ups meanwhile.
    pub(crate) async fn import_inherited_outcomes(&self, outcomes: &[Outcome]) {
        let mut outcomes =
            Vec::from_iter(outcomes.iter().filter(|outcome| self.has_inherited_damage(outcome.key)).cloned());
        if !outcomes.is_empty() {
            // This executor may be a voter, and the copy or the block may lack the details.
            outcomes.sort_unstable_by_key(|outcome| outcome.key);
            for (key, request) in self.list_requests(&Vec::from_iter(outcomes.iter().map(|outcome| outcome.key))).await
            {
                let landings = outcomes.iter_mut().filter(|outcome| outcome.key == key && request.has_landed(outcome));
                landings.for_each(|outcome| request.complete_outcome(outcome));
            }
            self.driver.import_outcomes(&outcomes).await;
            self.driver.sync_store().await;
            self.record_refusal();
        }
    }

    /// Reads like [`Driver::scan_outcomes`], but passes over damaged records and returns their hashes too.
    pub(super) async fn scan_past_damage(
        &self,
        sequence: u64,
        limit: usize,
    ) -> io::Result<(Vec<Outcome>, u64, Vec<u64>)> {
        let error = match self.driver.scan_outcomes(sequence, limit).await {
            Ok((outcomes, end_sequence)) => return Ok((outcomes, end_sequence, Vec::new())),
            Err(error) => error,
        };
        let end_sequence = self.driver.get_store_status().outcome_count.min(sequence + limit as u64);
        let (mut outcomes, mut hashes) = (Vec::new(), Vec::new());
        for sequence in sequence..end_sequence {
            match self.driver.scan_outcomes(sequence, 1).await {
                Ok((intact, _)) => outcomes.extend(intact),
                Err(_) => hashes.push(self.driver.find_damaged_hash(sequence).ok_or(io::Error::other(error))?),
            }
        }
        Ok((outcomes, end_sequence, hashes))
    }
}
