"""The offset of the cluster's clock from the client's."""

from collections import deque
from math import floor, inf

# A wall clock that may be this close to the cluster's is not corrected.
TOLERANCE_MS = 10
# Bounds widen by one millisecond per this many, because clocks drift and are slewed.
DRIFT_DIVISOR = 1_000
# Enough for the longest window under the fastest slew.
MAX_EARLIER_BOUNDS_COUNT = 1_024
# A time daemon slews the monotonic clock together with a wrong wall clock, by up to one millisecond per this many.
SLEW_DIVISOR = 10
# A slew counts as under way for this long after a sample has shown it.
SLEW_HOLD_MS = 10_000
# The interval between pings while the wall clock is wrong, which limits the error of a slew.
SLEW_PING_INTERVAL_MS = 100


class ClockOffset:
    """Bounds on the cluster's time minus the monotonic clock. A step of the local wall clock does not affect them."""

    def __init__(self, endpoint_count: int) -> None:
        self._executor_bounds_ms = [(-inf, inf)] * endpoint_count
        self._widened_at = 0.0
        # Each of these bounds holds for a majority of the executors, and never for only one.
        self._lower_ms, self._upper_ms = -inf, inf
        # Earlier bounds, each after the time at which the lower one had risen above it, the newest first. It rises
        # during a backward slew, and after a pause of the bot's machine that its clocks do not count.
        self._earlier: deque[tuple[float, float, float]] = deque(maxlen=MAX_EARLIER_BOUNDS_COUNT)
        # The lowest bounds since the newest of those.
        self._lowest_ms = -inf, inf
        # For each executor and for a majority: the lower bound under the fastest slew, extrapolated to the time 0.
        self._slewed_lowers_ms, self._slewed_lower_ms = [-inf] * endpoint_count, -inf
        self._slewed_until = -inf
        self._wall_correction_ms = 0

    def record_wall_offset(self, wall_offset_ms: float) -> bool:
        """Takes the wall clock minus the monotonic clock. Returns whether it has just come to need a correction."""
        was_correct = self._wall_correction_ms == 0
        self._wall_correction_ms = compute_correction_ms(wall_offset_ms, self._lower_ms, self._upper_ms)
        return was_correct and self._wall_correction_ms != 0

    def limit_ping_interval_ms(self, interval_ms: float) -> float:
        return SLEW_PING_INTERVAL_MS if self._wall_correction_ms != 0 else interval_ms

    def record_sample(self, index: int, time_ms: int, sent_at: float, now: float) -> None:
        """The executor at `index` read `time_ms` between `sent_at` and `now`.

        A sample that contradicts that executor's bounds replaces them.
        """
        drift_ms = (now - self._widened_at) / DRIFT_DIVISOR
        bounds_ms = [(lower - drift_ms, upper + drift_ms) for lower, upper in self._executor_bounds_ms]
        sample_ms = time_ms - now, time_ms + 1 - sent_at
        if sample_ms[1] < bounds_ms[index][0]:
            self._slewed_until, self._slewed_lowers_ms[index] = now + SLEW_HOLD_MS, -inf
        self._slewed_lowers_ms[index] = max(self._slewed_lowers_ms[index], sample_ms[0] + now / SLEW_DIVISOR)
        lower_ms, upper_ms = max(bounds_ms[index][0], sample_ms[0]), min(bounds_ms[index][1], sample_ms[1])
        # A slew that has ended may have left the bound too high, and no sample contradicts it.
        if self._wall_correction_ms > 0:
            lower_ms = min(lower_ms, self._slewed_lowers_ms[index] - now / SLEW_DIVISOR)
        bounds_ms[index] = (lower_ms, upper_ms) if lower_ms <= upper_ms else sample_ms
        self._executor_bounds_ms, self._widened_at = bounds_ms, now
        majority_count = len(bounds_ms) // 2 + 1
        if majority_count > 1:
            self._lower_ms = sorted(lower for lower, _ in bounds_ms)[-majority_count]
            self._upper_ms = sorted(upper for _, upper in bounds_ms)[majority_count - 1]
            self._slewed_lower_ms = sorted(self._slewed_lowers_ms)[-majority_count]
        if -inf < self._lowest_ms[0] < self._lower_ms - TOLERANCE_MS:
            self._earlier.appendleft((now, *self._lowest_ms))
        if not self._lower_ms - TOLERANCE_MS <= self._lowest_ms[0] < self._lower_ms:
            self._lowest_ms = self._lower_ms, self._upper_ms

    def get_correction_ms(self, stamp_ms: float, stamped_at: float) -> int:
        """Returns what to add to `stamp_ms`, which the wall clock showed at the monotonic time `stamped_at`.

        It uses the lowest bound since then, which cannot extend a deadline.
        """
        wall_offset_ms = stamp_ms - stamped_at
        lower_ms = self._lower_ms
        # Only a clock that is behind is slewed forward, and so makes the lower bound too high.
        if stamped_at < self._slewed_until and wall_offset_ms < lower_ms:
            lower_ms = min(lower_ms, self._slewed_lower_ms - stamped_at / SLEW_DIVISOR)
        correction_ms = compute_correction_ms(wall_offset_ms, lower_ms, self._upper_ms)
        for end, lower_ms, upper_ms in self._earlier:
            if end < stamped_at:
                break
            correction_ms = min(correction_ms, compute_correction_ms(wall_offset_ms, lower_ms, upper_ms))
        return correction_ms


def compute_correction_ms(wall_offset_ms: float, lower_ms: float, upper_ms: float) -> int:
    is_correct = lower_ms - TOLERANCE_MS <= wall_offset_ms <= upper_ms + TOLERANCE_MS
    return 0 if is_correct else floor(lower_ms - wall_offset_ms)
