//! How long an executor takes to acknowledge, beyond the round trip. `journal/hedging.md` has the reasons.

use std::time::{Duration, Instant};

/// An acknowledgement is overdue at least this long after the round trip.
pub(super) const MIN_HEDGE_DELAY: Duration = Duration::from_millis(3);
/// A hedge through another region still lands within the default window after this delay.
pub(super) const MAX_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// A longer delay comes from a pause or an outage, and says nothing about the next acknowledgement.
const MAX_LOAD_DELAY: Duration = Duration::from_millis(200);
/// A delay counts for one to two periods.
const PERIOD: Duration = Duration::from_secs(1);

/// A late acknowledgement outweighs this many timely ones. The hedge budget covers one intent in ten.
const LATE_WEIGHT: u64 = 9;
/// Lateness is sustained if it also affects an intent that was sent this much later, which one stall does not.
const SUSTAINED_DURATION: Duration = Duration::from_millis(250);
/// How long sustained lateness counts after the last late acknowledgement.
const HOLD_DURATION: Duration = Duration::from_secs(2);

/// Follows the longest recent delay. A hedge is useless while such delays are common, and adds load to slow executors.
pub(super) struct HedgeDelay {
    period_started_at: Instant,
    /// The longest delays of the current period and of the one before it.
    max_delays: [Duration; 2],
}

impl HedgeDelay {
    pub fn new(now: Instant) -> Self {
        Self { period_started_at: now, max_delays: [Duration::ZERO; 2] }
    }

    pub fn record_delay(&mut self, delay: Duration, now: Instant) {
        let elapsed = now - self.period_started_at;
        if elapsed >= PERIOD {
            let previous = if elapsed < 2 * PERIOD { self.max_delays[0] } else { Duration::ZERO };
            (self.period_started_at, self.max_delays) = (now, [Duration::ZERO, previous]);
        }
        if delay <= MAX_LOAD_DELAY {
            self.max_delays[0] = self.max_delays[0].max(delay);
        }
    }

    pub fn get_delay(&self) -> Duration {
        (self.max_delays[0].max(self.max_delays[1]) * 2).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
    }
}

/// Detects that a share of the acknowledgements keeps being late. One starved shard delays only its own intents.
pub(super) struct Lateness {
    /// Positive while more than one acknowledgement in ten has been late since `started_at`.
    score: u64,
    started_at: Instant,
    last_late_at: Instant,
    sustained_until: Instant,
}

impl Lateness {
    pub fn new(now: Instant) -> Self {
        Self { score: 0, started_at: now, last_late_at: now, sustained_until: now }
    }

    pub fn record_acknowledgement(&mut self, is_late: bool, sent_at: Instant, now: Instant) {
        if !is_late {
            self.score = self.score.saturating_sub(1);
            return;
        }
        if self.score == 0 || now >= self.last_late_at + 2 * HOLD_DURATION {
            (self.score, self.started_at) = (0, now);
        }
        (self.score, self.last_late_at) = (self.score + LATE_WEIGHT, now);
        if sent_at >= self.started_at + SUSTAINED_DURATION {
            self.sustained_until = now + HOLD_DURATION;
        }
    }

    pub fn is_sustained(&self, now: Instant) -> bool {
        now < self.sustained_until
    }
}
