//! Decides until when new intents may get the default pin. An executor that has stalled, or has lost its network,
//! knows only an old slot.

use quorate_types::Slot;
use quorate_wire::MAX_FEED_LAG_SLOTS;

/// Updates come every 20 ms, and that must not count as a stall if slots are as short.
const MIN_SLOT_US: u64 = 100_000;

pub struct PinExpiry {
    slot_us: u64,
    /// The time of the last update, and the ledger's slot then.
    last_update: Option<(u64, Slot)>,
    /// The slot that the ledger has presumably reached during a stall.
    presumed_slot: Slot,
    /// By this time the ledger or the peers have told the real slot, which is lower if the ledger has stalled too.
    presumed_until_us: u64,
}

impl PinExpiry {
    pub fn new(slot_us: u64) -> Self {
        Self { slot_us: slot_us.max(MIN_SLOT_US), last_update: None, presumed_slot: 0, presumed_until_us: 0 }
    }

    /// Returns the time from which `pin_slot` is too old for a new intent, unless a later call says otherwise. With
    /// `is_isolated`, the ledger does not reply, and the peers may have lost it too.
    pub fn update_expiry(&mut self, now_us: u64, pin_slot: Slot, ledger_slot: Slot, is_isolated: bool) -> u64 {
        // The peers supply the pin while this executor's ledger connection is down.
        let known_slot = ledger_slot.max(pin_slot);
        let (updated_us, previous_slot) = *self.last_update.get_or_insert((now_us, known_slot));
        // An isolated executor learns no more than a stalled one.
        if !is_isolated || known_slot > previous_slot {
            self.last_update = Some((now_us, known_slot));
        }
        if now_us >= updated_us + self.slot_us {
            // A stall that follows another keeps its estimate. Adding to it would outrun a ledger that skips slots.
            let earlier_slot = if updated_us < self.presumed_until_us { self.presumed_slot } else { 0 };
            self.presumed_slot = earlier_slot.max(previous_slot + (now_us - updated_us) / self.slot_us);
            self.presumed_until_us = now_us + self.slot_us;
        }
        let ledger_slot = if now_us < self.presumed_until_us { known_slot.max(self.presumed_slot) } else { known_slot };
        now_us + (pin_slot + MAX_FEED_LAG_SLOTS + 1).saturating_sub(ledger_slot) * self.slot_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pin_from_before_a_stall_is_unusable_until_it_advances_or_the_ledger_proves_to_have_stalled() {
        // Each step has the time in ms, the slot of the pin and of the ledger, and the expected expiry.
        let advancing = [(0, 10, 400), (1000, 10, 1000), (1020, 11, 1020), (1040, 20, 1440)];
        let stalled = [(0, 10, 400), (1000, 10, 1000), (1090, 10, 1090), (1110, 10, 1510)];
        let repeated = [(0, 10, 400), (1000, 10, 1000), (1200, 10, 1200), (1400, 20, 1800)];
        for steps in [advancing, stalled, repeated] {
            let mut expiry = PinExpiry::new(100_000);
            for (now_ms, slot, expected_ms) in steps {
                assert_eq!(
                    expiry.update_expiry(now_ms * 1000, slot, slot, false),
                    expected_ms * 1000,
                    "now_ms={now_ms}"
                );
            }
        }
    }

    #[test]
    fn pin_of_an_isolated_executor_expires_with_time() {
        let mut expiry = PinExpiry::new(100_000);
        for now_us in (0..1_000_000).step_by(20_000) {
            assert_eq!(expiry.update_expiry(now_us, 10, 10, true) <= now_us, now_us >= 400_000, "now_us={now_us}");
        }
    }
}
