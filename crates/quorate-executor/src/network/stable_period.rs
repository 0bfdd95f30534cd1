//! The period in which this executor has heard the same quorum without interruption. Only a landing whose votes were
//! all cast in that period can raise the alarm for a transaction without votes.

use quorate_protocol::Slot;

/// After a pause the known ledger slot is stale. It is current again within this time.
const SLOT_REFRESH_US: u64 = 1_000_000;
/// The slots by which a block's processing may trail the newest slot in normal operation.
const FOLLOWER_LAG_SLOTS: Slot = 2;
/// The loss of this many datagrams in one `LOSS_INTERVAL_US` can take every message about one intent.
const MAX_LOST_DATAGRAM_COUNT: u64 = 32;
const LOSS_INTERVAL_US: u64 = 1_000_000;

#[derive(Default)]
pub struct StablePeriod {
    /// `None` until the ledger slot is current after an interruption.
    start_slot: Option<Slot>,
    interrupted_at_us: u64,
    loss_interval_start_us: u64,
    initial_lost_count: u64,
}

impl StablePeriod {
    /// `lost_datagram_count` is the total over all peer links.
    pub fn record_sample(&mut self, now_us: u64, ledger_slot: Slot, is_interrupted: bool, lost_datagram_count: u64) {
        if is_interrupted || lost_datagram_count >= self.initial_lost_count + MAX_LOST_DATAGRAM_COUNT {
            (self.start_slot, self.interrupted_at_us) = (None, now_us);
        } else if now_us >= self.interrupted_at_us + SLOT_REFRESH_US {
            self.start_slot.get_or_insert(ledger_slot);
        }
        if now_us >= self.loss_interval_start_us + LOSS_INTERVAL_US {
            (self.loss_interval_start_us, self.initial_lost_count) = (now_us, lost_datagram_count);
        }
    }

    pub fn covers_landing(&self, slot: Slot, lifetime_slots: u64) -> bool {
        self.start_slot.is_some_and(|start_slot| slot > start_slot + lifetime_slots + FOLLOWER_LAG_SLOTS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIFETIME_SLOTS: u64 = 8;

    fn create_period(start_slot: Slot) -> StablePeriod {
        let mut period = StablePeriod::default();
        period.record_sample(SLOT_REFRESH_US, start_slot, false, 0);
        period
    }

    #[test]
    fn landings_during_a_pause_are_not_covered() {
        let mut period = create_period(100);
        assert!(period.covers_landing(150, LIFETIME_SLOTS));
        // The pause lasts from slot 140 to slot 160, and the first observation after it still has slot 140.
        period.record_sample(25_000_000, 140, true, 0);
        assert!(!period.covers_landing(159, LIFETIME_SLOTS));
        period.record_sample(26_000_000, 162, false, 0);
        assert!(!period.covers_landing(159, LIFETIME_SLOTS));
        assert!(period.covers_landing(173, LIFETIME_SLOTS));
    }

    #[test]
    fn only_heavy_loss_ends_the_period() {
        let mut period = create_period(100);
        for second in 2..50 {
            period.record_sample(second * 1_000_000, 100 + second, false, second * 5);
        }
        assert!(period.covers_landing(150, LIFETIME_SLOTS));
        period.record_sample(49_100_000, 150, false, 1000);
        assert!(!period.covers_landing(150, LIFETIME_SLOTS));
    }
}
