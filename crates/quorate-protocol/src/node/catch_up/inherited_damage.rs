//! Lets a recovery end although a source has a damaged outcome that no peer can repair yet.
//!
//! The source sends the key's hash in place of the outcome. That may be the last reachable trace of a refusal that the
//! requester once held, so the requester quarantines the hash as if the record were its own, until the repair resolves it.

use std::io;

use crate::node::{ControlInput, Driver, Node};
use crate::{IntentKey, Outcome};

/// Every progress record holds the inherited hashes. A copy that meets more fails, and resumes after their repair.
const MAX_INHERITED_COUNT: usize = 256;

fn check_hash_count(count: usize) -> io::Result<()> {
    if count > MAX_INHERITED_COUNT {
        return Err(io::Error::other(format!("more than {MAX_INHERITED_COUNT} damaged outcomes await their repair")));
    }
    Ok(())
}

impl<D: Driver> Node<D> {
    /// Returns whether the store's lack of an outcome for `key` proves nothing.
    pub(in crate::node) fn has_inherited_damage(&self, key: IntentKey) -> bool {
        let damage = self.inherited_damage.load();
        !damage.is_empty() && damage.contains_key(&D::hash_key(key))
    }

    pub fn list_inherited_hashes(&self) -> Vec<u64> {
        self.inherited_damage.load().keys().copied().collect()
    }

    pub(super) async fn inherit_damage(&self, hashes: Vec<u64>) -> io::Result<()> {
        let damage = self.inherited_damage.load_full();
        check_hash_count(damage.len() + hashes.iter().filter(|hash| !damage.contains_key(hash)).count())?;
        self.ask_control(|reply| ControlInput::InheritDamage(hashes, reply)).await;
        Ok(())
    }

    /// Ends the quarantine of `dropped_hashes`, and of the inherited hashes whose outcomes the store has by now.
    pub(super) async fn resolve_inherited_damage(&self, dropped_hashes: &[u64]) {
        let mut resolved_hashes = Vec::new();
        for hash in self.list_inherited_hashes() {
            // The store itself quarantines a record that is damaged here too.
            if dropped_hashes.contains(&hash) || self.driver.read_by_hash(hash).await != Ok(Vec::new()) {
                resolved_hashes.push(hash);
            }
        }
        if !resolved_hashes.is_empty() {
            let outcome_count = self.driver.sync_store().await;
            self.ask_control(|reply| ControlInput::ResolveDamage { resolved_hashes, outcome_count, reply }).await;
        }
    }

    /// Adds those of `outcomes` that have an inherited hash to the store. The shards wait for their look-ups meanwhile.
    pub(in crate::node) async fn import_inherited_outcomes(&self, outcomes: &[Outcome]) {
        let mut outcomes =
            Vec::from_iter(outcomes.iter().copied().filter(|outcome| self.has_inherited_damage(outcome.key)));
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
            self.note_refusal();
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
            check_hash_count(hashes.len())?;
        }
        Ok((outcomes, end_sequence, hashes))
    }
}
