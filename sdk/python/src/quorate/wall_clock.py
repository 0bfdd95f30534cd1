"""The recent steps of the bot's wall clock."""

from collections import deque
from dataclasses import dataclass
from math import inf

# A smaller change of the offset is no step.
STEP_THRESHOLD_MS = 10
# A step is remembered for the longest window.
HISTORY_MS = 60_000
MAX_SEGMENT_COUNT = 64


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

    def record_reading(self, unix_time_ms: float, now: float) -> None:
        """A step happened at an unknown time since the previous reading, so both of its segments cover that time."""
        current = self._current
        if abs(unix_time_ms - now - current.offset_ms) > STEP_THRESHOLD_MS:
            self._earlier.append(Segment(current.offset_ms, current.start, now))
            current.start = current.end
        current.offset_ms, current.end = unix_time_ms - now, now

    def find_offset_ms(self, stamp_ms: float) -> float:
        """Returns the offset at the earliest time at which the clock may have shown `stamp_ms`, or the present one."""
        current = self._current
        offsets_ms = [
            segment.offset_ms
            for segment in self._earlier
            if max(segment.start, current.end - HISTORY_MS) <= stamp_ms - segment.offset_ms + 1 <= segment.end + 1
        ]
        if not offsets_ms or stamp_ms - current.offset_ms + 1 >= current.start:
            offsets_ms.append(current.offset_ms)
        return max(offsets_ms)
