"""The intents whose window has passed. They still need an answer, but must not delay the intents that can land."""

import math
from collections import deque

# The largest backlog since it was last empty is resent within this time, so the rate follows the client's own.
RESEND_PERIOD_MS = 10_000
# The rate rises over this time, because connections and executors are cold after an outage.
RAMP_PERIOD_MS = 2_000
MIN_COPY_COUNT = 2
# Each intent is checked once in this time, at least.
REVIEW_PERIOD_MS = 1_000
MIN_REVIEW_COUNT = 256


class Backlog:
    def __init__(self) -> None:
        # In the order of their next check. It may hold tags of calls that have ended.
        self.tags: deque[int] = deque()
        # The copies that the last sweep sent.
        self.sent_count = 0
        self._max_length = 0

    def plan_sweep(self, interval_ms: float) -> tuple[int, int]:
        """Returns how many intents one sweep checks and how many copies it may send."""
        length = len(self.tags)
        self._max_length = max(self._max_length, length) if length else 0
        full_count = math.ceil(self._max_length * interval_ms / RESEND_PERIOD_MS)
        ramp_count = self.sent_count + math.ceil(full_count * interval_ms / RAMP_PERIOD_MS)
        copy_count = max(min(full_count, ramp_count), MIN_COPY_COUNT)
        review_count = max(math.ceil(length * interval_ms / REVIEW_PERIOD_MS), MIN_REVIEW_COUNT, copy_count)
        return min(review_count, length), copy_count
