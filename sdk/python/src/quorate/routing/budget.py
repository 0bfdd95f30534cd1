"""The limit on extra copies, which keeps an overload or an outage from multiplying the traffic."""

from math import inf

# This many new calls restore one copy.
CALLS_PER_COPY = 10
# The budget is full again after this time without a copy.
RESET_PERIOD_MS = 2_000


class RetryBudget:
    """A token bucket. A copy that lands its intent is refunded, so only useless copies drain it."""

    def __init__(self) -> None:
        # The calls that another copy can still help. A full bucket holds one copy for each, and one more.
        self.live_count = 0
        # In units of one call.
        self._used_token_count = 0
        self._spent_at = -inf

    def record_call(self) -> None:
        if self._used_token_count:
            self._used_token_count -= 1

    def refund_copy(self) -> None:
        self._used_token_count = max(0, self._used_token_count - CALLS_PER_COPY)

    def try_spend(self, now: float) -> bool:
        if now >= self._spent_at + RESET_PERIOD_MS:
            self._used_token_count = 0
        if self._used_token_count > self.live_count * CALLS_PER_COPY:
            return False
        self._used_token_count += CALLS_PER_COPY
        self._spent_at = now
        return True
