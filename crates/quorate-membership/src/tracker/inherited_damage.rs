//! What the log holds of the hashes that a recovery has inherited in place of its sources' damaged outcomes.
//!
//! Every progress record has up to [`MAX_LOGGED_COUNT`] of them. Further hashes stay in memory, and the records meanwhile
//! repeat the positions from before them, so the next recovery copies either those hashes or their outcomes again.

use quorate_rules::EpochNumber;
use quorate_types::{MAX_EXECUTOR_COUNT, Slot};
use quorate_wire::{InheritedDamage, PersistentState, StorePosition};

use super::MembershipTracker;

const MAX_LOGGED_COUNT: usize = 256;

/// The progress that does not rely on the hashes in memory.
#[derive(Clone, Copy, Debug)]
pub(super) struct UnloggedDamage {
    followed_slot: Slot,
    copy_positions: [StorePosition; MAX_EXECUTOR_COUNT],
    is_complete: bool,
    copied_number: Option<EpochNumber>,
}

impl UnloggedDamage {
    pub fn rewind_progress(&self, progress: &mut PersistentState) {
        (progress.followed_slot, progress.copy_positions) = (self.followed_slot, self.copy_positions);
        (progress.is_complete, progress.copied_number) = (self.is_complete, self.copied_number);
        if let Some(checkpoint) = &mut progress.checkpoint {
            checkpoint.followed_slot = checkpoint.followed_slot.min(self.followed_slot);
            for (position, &earlier) in checkpoint.copy_positions.iter_mut().zip(&self.copy_positions) {
                *position = earlier.min(*position);
            }
            checkpoint.scanned_slot = checkpoint.scanned_slot.min(self.followed_slot);
        }
    }
}

impl MembershipTracker {
    /// Adds `hashes` to `damage`, the quarantine. This precedes any copy position after their records.
    pub fn inherit_damage(&mut self, damage: &mut InheritedDamage, hashes: &[u64]) {
        for &hash in hashes {
            damage.entry(hash).or_insert(self.progress.is_complete);
        }
        self.update_logged_damage(damage);
    }

    /// Removes `hashes` from `damage`. The store has synced their outcomes, or the retention has dropped them.
    pub fn resolve_damage(&mut self, damage: &mut InheritedDamage, hashes: &[u64]) {
        for hash in hashes {
            damage.remove(hash);
            self.progress.inherited_damage.remove(hash);
        }
        self.update_logged_damage(damage);
    }

    fn update_logged_damage(&mut self, damage: &InheritedDamage) {
        if damage.len() <= MAX_LOGGED_COUNT {
            (self.progress.inherited_damage, self.unlogged_damage) = (damage.clone(), None);
        } else {
            let PersistentState { followed_slot, copy_positions, is_complete, copied_number, .. } = self.progress;
            self.unlogged_damage.get_or_insert(UnloggedDamage {
                followed_slot,
                copy_positions,
                is_complete,
                copied_number,
            });
        }
    }
}
