//! How long an executor takes to acknowledge, beyond the round trip. `journal/hedging.md` has the reasons.

use std::time::{Duration, Instant};

/// An acknowledgement is overdue at least this long after the round trip.
pub(super) const MIN_HEDGE_DELAY: Duration = Duration::from_millis(3);
/// A hedge through another region still lands within the default window after this delay.
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// A longer delay comes from a pause or an outage, and says nothing about the next acknowledgement.
const MAX_LOAD_DELAY: Duration = Duration::from_millis(200);
/// A delay above this is sustained once it has lasted for [`SUSTAINED_DURATION`], which a burst of load does not.
const LATE_DELAY: Duration = Duration::from_millis(20);
const SUSTAINED_DURATION: Duration = Duration::from_millis(250);
/// A delay counts for one to two periods in the hedge delay, and for one period as a sustained delay.
const PERIOD: Duration = Duration::from_secs(1);

pub(super) struct DelayEstimate {
    period_started_at: Instant,
    /// The longest delays of the current period and of the one before it.
    max_delays: [Duration; 2],
    /// The arrival of the first of the consecutive acknowledgements that exceeded [`LATE_DELAY`].
    late_since: Option<Instant>,
    /// The last sustained delay, and the time until which it counts.
    sustained: Option<(Duration, Instant)>,
}

impl DelayEstimate {
    pub fn new(now: Instant) -> Self {
        Self { period_started_at: now, max_delays: [Duration::ZERO; 2], late_since: None, sustained: None }
    }

    pub fn record_delay(&mut self, delay: Duration, sent_at: Instant, now: Instant) {
        let elapsed = now - self.period_started_at;
        if elapsed >= PERIOD {
            let previous = if elapsed < 2 * PERIOD { self.max_delays[0] } else { Duration::ZERO };
            (self.period_started_at, self.max_delays) = (now, [Duration::ZERO, previous]);
        }
        if delay <= MAX_LOAD_DELAY {
            self.max_delays[0] = self.max_delays[0].max(delay);
        }
        if delay <= LATE_DELAY {
            (self.late_since, self.sustained) = (None, None);
        } else if sent_at >= *self.late_since.get_or_insert(now) + SUSTAINED_DURATION {
            self.sustained = Some((delay, now + PERIOD));
        }
    }

    /// A hedge is useless while delays of this length are common, and adds load when executors are slow.
    pub fn get_hedge_delay(&self) -> Duration {
        let max_delay = self.max_delays[0].max(self.max_delays[1]);
        (max_delay * 2).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
    }

    pub fn get_sustained_delay(&self, now: Instant) -> Option<Duration> {
        self.sustained.filter(|&(_, expires_at)| now < expires_at).map(|(delay, _)| delay)
    }
}
