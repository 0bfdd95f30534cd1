//! What the log holds of the hashes that a recovery has inherited in place of its sources' damaged outcomes.
//!
//! Every state record has up to [`MAX_LOGGED_COUNT`] of them. Further hashes stay in memory, and the records meanwhile
//! count no start as complete. The coverage stays while any hash is inherited, so the next start copies either those hashes or
//! their outcomes again. A gap in the history keeps the start incomplete in the same way.

use quorate_rules::EpochNumber;
use quorate_wire::{InheritedDamage, PersistentState};

use super::MembershipTracker;

const MAX_LOGGED_COUNT: usize = 256;

/// The persistent state that relies neither on the hashes in memory nor on the outcomes of a gap.
#[derive(Clone, Copy, Debug)]
pub(super) struct EarlierState {
    is_complete: bool,
    transferred_epoch: Option<EpochNumber>,
}

impl EarlierState {
    pub fn rewind_state(&self, persistent_state: &mut PersistentState) {
        (persistent_state.is_complete, persistent_state.transferred_epoch) = (self.is_complete, self.transferred_epoch);
    }
}

impl MembershipTracker {
    /// Adds `hashes` to `damage`, the quarantine. This precedes any copy position after their records.
    pub fn inherit_damage(&mut self, damage: &mut InheritedDamage, hashes: &[u64]) {
        let is_complete = self
            .state_before_gap
            .map_or(self.persistent_state.is_complete, |persistent_state| persistent_state.is_complete);
        for &hash in hashes {
            damage.entry(hash).or_insert(is_complete);
        }
        self.update_logged_damage(damage);
    }

    /// Removes `hashes` from `damage`. The store has synced their outcomes, or the retention has dropped them.
    pub fn resolve_damage(&mut self, damage: &mut InheritedDamage, hashes: &[u64]) {
        for hash in hashes {
            damage.remove(hash);
            self.persistent_state.inherited_damage.remove(hash);
        }
        self.update_logged_damage(damage);
    }

    fn update_logged_damage(&mut self, damage: &InheritedDamage) {
        if damage.len() <= MAX_LOGGED_COUNT {
            (self.persistent_state.inherited_damage, self.unlogged_damage) = (damage.clone(), None);
        } else {
            self.unlogged_damage.get_or_insert(self.get_logged_state());
        }
    }

    fn get_logged_state(&self) -> EarlierState {
        let PersistentState { is_complete, transferred_epoch, .. } = self.persistent_state;
        self.state_before_gap.unwrap_or(EarlierState { is_complete, transferred_epoch })
    }

    /// Reports that the start leaves older outcomes to a later copy.
    pub fn record_open_gap(&mut self) {
        self.state_before_gap = Some(self.get_logged_state());
    }

    /// Reports that the store has synced those.
    pub fn record_filled_gap(&mut self) {
        self.state_before_gap = None;
    }

    pub fn has_history_gap(&self) -> bool {
        self.state_before_gap.is_some()
    }

    /// See [`NodeState::is_intact_member`](quorate_wire::NodeState::is_intact_member).
    pub fn is_intact_member(&self) -> bool {
        self.is_active_synced_member() && self.unlogged_damage.or(self.state_before_gap).is_none()
    }
}
