"""How long an executor takes to acknowledge, beyond the round trip."""

import math

# An acknowledgement is overdue at least this long after the round trip.
MIN_HEDGE_DELAY_MS = 3
# A hedge through another region still lands within the default window after this delay.
MAX_HEDGE_DELAY_MS = 100
# A longer delay comes from a pause or an outage, and says nothing about the next acknowledgement.
MAX_LOAD_DELAY_MS = 200
# A delay counts for one to two periods.
PERIOD_MS = 1_000

# A late acknowledgement outweighs this many timely ones. The hedge budget covers one intent in ten.
LATE_WEIGHT = 9
# Lateness is sustained if it also affects an intent that was sent this much later, which one stall does not.
SUSTAINED_DURATION_MS = 250
# How long sustained lateness counts after the last late acknowledgement.
HOLD_DURATION_MS = 2_000


class HedgeDelay:
    """Follows the longest recent delay. A hedge is useless while such delays are common, and adds load."""

    def __init__(self, now: float) -> None:
        self._period_started_at = now
        self._max_delay_ms = self._previous_max_delay_ms = 0.0

    def record_delay(self, delay_ms: float, now: float) -> None:
        if (elapsed_ms := now - self._period_started_at) >= PERIOD_MS:
            self._previous_max_delay_ms = self._max_delay_ms if elapsed_ms < 2 * PERIOD_MS else 0
            self._period_started_at, self._max_delay_ms = now, 0
        if self._max_delay_ms < delay_ms <= MAX_LOAD_DELAY_MS:
            self._max_delay_ms = delay_ms

    def get_delay_ms(self) -> float:
        return min(max(2 * self._max_delay_ms, 2 * self._previous_max_delay_ms, MIN_HEDGE_DELAY_MS), MAX_HEDGE_DELAY_MS)


class Lateness:
    """Detects that a share of the acknowledgements keeps being late. One starved shard delays only its own intents."""

    def __init__(self) -> None:
        # Positive while more than one acknowledgement in ten has been late since `_started_at`.
        self._score = 0
        self._started_at = self._last_late_at = self._sustained_until = -math.inf

    def record_acknowledgement(self, is_late: bool, sent_at: float, now: float) -> None:
        if not is_late:
            self._score = max(self._score - 1, 0)
            return
        if self._score == 0 or now >= self._last_late_at + 2 * HOLD_DURATION_MS:
            self._score, self._started_at = 0, now
        self._score, self._last_late_at = self._score + LATE_WEIGHT, now
        if sent_at >= self._started_at + SUSTAINED_DURATION_MS:
            self._sustained_until = now + HOLD_DURATION_MS

    def is_sustained(self, now: float) -> bool:
        return now < self._sustained_until
