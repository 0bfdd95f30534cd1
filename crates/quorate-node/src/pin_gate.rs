//! Keeps a new intent from starting with a pin that would use up its id. A signed pin cannot change, but a client that is
//! rejected can retry with a newer one.

use std::sync::atomic::{AtomicU64, Ordering};

use quorate_types::Slot;
use quorate_wire::NodeState;

/// For this long after an expired default pin was replaced, a request with a stale pin is rejected instead of refused.
const OLD_PIN_HOLD_US: u64 = 1_000_000;
/// Peers that return from a pause report their old slots first. For this long after a quorum has returned, a default pin
/// may trail the newest slot by at most `MAX_RETURN_PIN_LAG_SLOTS`.
const QUORUM_RETURN_US: u64 = 1_000_000;
const MAX_RETURN_PIN_LAG_SLOTS: Slot = 2;

/// What the gate permits at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct PinLimits {
    /// The default pin is too far behind the ledger for any new intent.
    pub is_default_stale: bool,
    /// A request with an older pin may have got it as the default, before that expired.
    pub min_slot: Slot,
    /// A default pin below this slot would be stale before a quorum builds it. It is `Slot::MAX` without a quorum.
    pub min_default_slot: Slot,
}

/// The router writes it, and the gateway's threads read it. All times are monotonic.
pub(super) struct PinGate {
    expiry_us: AtomicU64,
    min_slot: AtomicU64,
    min_default_slot: AtomicU64,
    /// Until this time a request may carry a default pin that has expired.
    old_pin_end_us: AtomicU64,
    quorum_return_end_us: AtomicU64,
}

impl PinGate {
    pub fn new() -> Self {
        let [min_slot, min_default_slot, old_pin_end_us, quorum_return_end_us] = Default::default();
        Self { expiry_us: AtomicU64::new(u64::MAX), min_slot, min_default_slot, old_pin_end_us, quorum_return_end_us }
    }

    pub fn get_limits(&self, now_us: u64) -> PinLimits {
        PinLimits {
            is_default_stale: now_us >= self.expiry_us.load(Ordering::Acquire),
            min_slot: self.min_slot.load(Ordering::Relaxed),
            min_default_slot: self.min_default_slot.load(Ordering::Relaxed),
        }
    }

    /// Sets the time from which the default pin is stale. `min_slot` is the oldest pin that is not stale now.
    pub fn update_expiry(&self, now_us: u64, is_ready: bool, expiry_us: u64, min_slot: Slot) {
        // A gateway's thread can read the expired pin, and then the expiry of its successor.
        if is_ready && now_us >= self.expiry_us.load(Ordering::Relaxed) {
            self.old_pin_end_us.store(now_us + OLD_PIN_HOLD_US, Ordering::Relaxed);
        }
        let may_have_old_pin = now_us < self.old_pin_end_us.load(Ordering::Relaxed);
        self.min_slot.store(if may_have_old_pin { min_slot } else { 0 }, Ordering::Relaxed);
        self.expiry_us.store(expiry_us, Ordering::Release);
    }

    pub fn update_quorum(&self, now_us: u64, state: &NodeState) {
        let min_slot = if !state.has_quorum {
            self.quorum_return_end_us.store(now_us + QUORUM_RETURN_US, Ordering::Relaxed);
            Slot::MAX
        } else if now_us < self.quorum_return_end_us.load(Ordering::Relaxed) {
            state.newest_slot.saturating_sub(MAX_RETURN_PIN_LAG_SLOTS)
        } else {
            0
        };
        self.min_default_slot.store(min_slot, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_pin_must_be_recent_for_a_second_after_the_quorum_returns() {
        let gate = PinGate::new();
        let steps = [(0, true, 0), (10, false, Slot::MAX), (20, true, 98), (1_009, true, 98), (1_010, true, 0)];
        for (now_ms, has_quorum, expected_slot) in steps {
            gate.update_quorum(now_ms * 1000, &NodeState { has_quorum, newest_slot: 100, ..NodeState::default() });
            assert_eq!(gate.get_limits(now_ms * 1000).min_default_slot, expected_slot, "now_ms={now_ms}");
        }
    }
}
