"""The offset of the cluster's clock from the client's."""

from math import floor, inf

# A wall clock that may be this close to the cluster's is not corrected.
TOLERANCE_MS = 10


class ClockOffset:
    """Bounds on the cluster's time minus the monotonic clock. A step of the wall clock does not affect them."""

    def __init__(self) -> None:
        self._lower_ms, self._upper_ms = -inf, inf

    def record_sample(self, time_ms: int, sent_at: float, now: float) -> None:
        """An executor read `time_ms` between `sent_at` and `now`. A contradicting sample replaces the bounds."""
        lower_ms, upper_ms = time_ms - now, time_ms + 1 - sent_at
        if lower_ms <= self._upper_ms and upper_ms >= self._lower_ms:
            lower_ms, upper_ms = max(lower_ms, self._lower_ms), min(upper_ms, self._upper_ms)
        self._lower_ms, self._upper_ms = lower_ms, upper_ms

    def get_correction_ms(self, unix_time_ms: float, now: float) -> int:
        """Returns what to add to a time of the wall clock. It uses the lower bound, which cannot extend a deadline."""
        wall_offset_ms = unix_time_ms - now
        if self._lower_ms - TOLERANCE_MS <= wall_offset_ms <= self._upper_ms + TOLERANCE_MS:
            return 0
        return floor(self._lower_ms - wall_offset_ms)
