"""How long an executor takes to acknowledge, beyond the round trip."""

import math

# An acknowledgement is overdue at least this long after the round trip.
MIN_HEDGE_DELAY_MS = 3
# A hedge through another region still lands within the default window after this delay.
MAX_HEDGE_DELAY_MS = 100
# A longer delay comes from a pause or an outage, and says nothing about the next acknowledgement.
MAX_LOAD_DELAY_MS = 200
# A delay above this is sustained once it has lasted for SUSTAINED_DURATION_MS, which a burst of load does not.
LATE_DELAY_MS = 20
SUSTAINED_DURATION_MS = 250
# A delay counts for one to two periods in the hedge delay, and for one period as a sustained delay.
PERIOD_MS = 1_000


class DelayEstimate:
    def __init__(self, now: float) -> None:
        self._period_started_at = now
        self._max_delay_ms = self._previous_max_delay_ms = 0.0
        # The arrival of the first of the consecutive acknowledgements that exceeded LATE_DELAY_MS.
        self._late_since = math.inf
        self._sustained_delay_ms = 0.0
        self._sustained_until = -math.inf

    def record_delay(self, delay_ms: float, sent_at: float, now: float) -> None:
        if (elapsed_ms := now - self._period_started_at) >= PERIOD_MS:
            self._previous_max_delay_ms = self._max_delay_ms if elapsed_ms < 2 * PERIOD_MS else 0
            self._period_started_at, self._max_delay_ms = now, 0
        if self._max_delay_ms < delay_ms <= MAX_LOAD_DELAY_MS:
            self._max_delay_ms = delay_ms
        if delay_ms <= LATE_DELAY_MS:
            self._late_since, self._sustained_until = math.inf, -math.inf
            return
        self._late_since = min(self._late_since, now)
        if sent_at >= self._late_since + SUSTAINED_DURATION_MS:
            self._sustained_delay_ms, self._sustained_until = delay_ms, now + PERIOD_MS

    def get_hedge_delay_ms(self) -> float:
        """A hedge is useless while delays of this length are common, and adds load when executors are slow."""
        return min(max(2 * self._max_delay_ms, 2 * self._previous_max_delay_ms, MIN_HEDGE_DELAY_MS), MAX_HEDGE_DELAY_MS)

    def get_sustained_delay_ms(self, now: float) -> float:
        """Returns 0 unless the delay is sustained."""
        return self._sustained_delay_ms if now < self._sustained_until else 0
