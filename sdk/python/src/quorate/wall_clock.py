"""The recent steps of the bot's wall clock."""

from collections import deque
from dataclasses import dataclass
from math import inf

# A smaller change of the offset is no step.
STEP_THRESHOLD_MS = 10
# The longest window. After a longer backward step, a stamp that would be older than this counts as a fresh one.
MAX_WINDOW_MS = 60_000
MAX_SEGMENT_COUNT = 64
# A trigger time further ahead may be rejected, and a delayed backup could then still be accepted.
MAX_BACKUP_LEAD_MS = 500


def compute_remaining_window_ms(window_ms: int, triggered_at_ms: int, unix_time_ms: float) -> float:
    """Returns for how long after `unix_time_ms` an executor may accept a backup of a trigger at `triggered_at_ms`."""
    lead_ms = triggered_at_ms - unix_time_ms
    return window_ms + (lead_ms if lead_ms < MAX_BACKUP_LEAD_MS else MAX_BACKUP_LEAD_MS)


@dataclass(slots=True)
class Segment:
    """The wall clock may have been the monotonic clock plus `offset_ms` from `start` to `end`."""

    offset_ms: float
    start: float
    end: float


class WallClock:
    def __init__(self, unix_time_ms: float, now: float) -> None:
        self._current = Segment(unix_time_ms - now, -inf, now)
        self._earlier: deque[Segment] = deque(maxlen=MAX_SEGMENT_COUNT)

    def record_reading(self, unix_time_ms: float, now: float) -> bool:
        """Returns whether the clock has stepped.

        That happened at an unknown time since the previous reading, so both segments cover that time.
        """
        current = self._current
        has_stepped = abs(unix_time_ms - now - current.offset_ms) > STEP_THRESHOLD_MS
        if has_stepped:
            self._earlier.append(Segment(current.offset_ms, current.start, now))
            current.start = current.end
        current.offset_ms, current.end = unix_time_ms - now, now
        return has_stepped

    def find_offset_ms(self, stamp_ms: float) -> float:
        """Returns the offset at the earliest time at which the clock may have shown `stamp_ms`, or the present one."""
        current = self._current
        if not self._earlier:
            return current.offset_ms
        offsets_ms = [
            segment.offset_ms
            for segment in self._earlier
            if segment.start <= (stamped_at := stamp_ms - segment.offset_ms + 1) <= segment.end + 1
            and min(segment.offset_ms - current.offset_ms, current.end - stamped_at) <= MAX_WINDOW_MS
        ]
        if not offsets_ms or stamp_ms - current.offset_ms + 1 >= current.start:
            offsets_ms.append(current.offset_ms)
        return max(offsets_ms)
