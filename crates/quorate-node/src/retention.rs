//! The two ends of the retention. Clients are turned away at the configured distance. The shards and the store keep an id
//! for some more slots, so that an intent which was accepted just before still gets its outcome.

use quorate_types::Slot;

use crate::NodeSettings;

/// A takeover by the last of seven executors follows the expiry by 8 slots, and a checkpoint raises the watermark by 3.
pub(super) const RETENTION_GRACE_SLOTS: u64 = 16;

impl NodeSettings {
    /// Returns the watermark that this executor's own retention permits once the ledger has reached `slot`.
    pub(super) fn compute_retention_watermark(&self, slot: Slot) -> Slot {
        self.retention_slots.map_or(0, |count| slot.saturating_sub(count + self.retention_grace_slots))
    }

    /// Returns the slot below which no client starts or settles an id, if the shards have `retention_watermark`.
    pub(super) fn compute_client_watermark(
        &self,
        retention_watermark: Slot,
        followed_slot: Slot,
        lifetime_slots: u64,
    ) -> Slot {
        // A watermark that an earlier version has set has no grace, and no setting keeps an id for less than its lifetime.
        let min_retention_slots = if retention_watermark > 0 { Some(lifetime_slots + 1) } else { self.retention_slots };
        let max_slot = min_retention_slots.map_or(0, |count| followed_slot.saturating_sub(count));
        max_slot.clamp(retention_watermark, retention_watermark + self.retention_grace_slots)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_see_the_configured_retention() {
        let settings = NodeSettings { retention_slots: Some(30), ..NodeSettings::new(1) };
        for followed_slot in 0..100 {
            let watermark = settings.compute_retention_watermark(followed_slot);
            assert_eq!(watermark, followed_slot.saturating_sub(30 + RETENTION_GRACE_SLOTS));
            assert_eq!(
                settings.compute_client_watermark(watermark, followed_slot, 8),
                followed_slot.saturating_sub(30)
            );
        }
        assert_eq!(settings.compute_client_watermark(90, 100, 8), 91);
        assert_eq!(NodeSettings::new(1).compute_client_watermark(0, 100, 8), 0);
    }
}
