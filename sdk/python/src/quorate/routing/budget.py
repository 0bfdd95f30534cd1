"""The limits on extra copies, which keep an overload or an outage from multiplying the traffic."""

from collections import deque
from math import ceil, inf
from typing import Literal

from .call import Call

# This many new calls restore one copy.
CALLS_PER_COPY = 10
# The budget is full again after this time without a copy.
RESET_PERIOD_MS = 2_000
# The default window, so that the calls of one period are about as many as can be live.
RATE_PERIOD_MS = 300
# The largest backlog since it was last empty is resent within this time, so the rate follows the client's own.
BACKLOG_PERIOD_MS = 10_000
MAX_BACKLOG_INTERVAL_MS = 100
# How far a late timer may catch up.
MAX_BACKLOG_BURST_MS = 20

# Why a copy is sent. The more certain a miss is without it, the more of the budget it may use. An early hedge only
# saves time. An executor can fail with one window of calls, and gets as many again before a hedge has shown that. A
# failover is the last chance of a call whose executor has failed or is silent, and so gets no further calls.
Purpose = Literal["early_hedge", "outage", "hedge", "retry", "failover"]
COPIES_PER_CALL = {"outage": 1, "hedge": 2, "retry": 3, "failover": inf}


class RetryBudget:
    """A token bucket for hedges and retries. A copy that lands the intent is refunded."""

    def __init__(self) -> None:
        # In units of one call.
        self._used_token_count = 0
        self._spent_at = -inf
        # The index of the present `RATE_PERIOD_MS`, and the calls in that period and in the one before it.
        self._period_index = 0.0
        self._call_count = self._previous_call_count = 0

    def record_call(self, now: float) -> None:
        if (period_index := now // RATE_PERIOD_MS) != self._period_index:
            self._previous_call_count = self._call_count if period_index == self._period_index + 1 else 0
            self._period_index, self._call_count = period_index, 0
        self._call_count += 1
        if self._used_token_count:
            self._used_token_count -= 1

    def refund_copy(self) -> None:
        self._used_token_count = max(0, self._used_token_count - CALLS_PER_COPY)

    def try_spend(self, purpose: Purpose, live_count: int, now: float) -> bool:
        """The bucket's size follows the client's traffic, and lets a single call get past two failures."""
        call_count = max(live_count, self._call_count, self._previous_call_count)
        capacity = ceil(live_count / 3) if purpose == "early_hedge" else COPIES_PER_CALL[purpose] * call_count + 1
        if now >= self._spent_at + RESET_PERIOD_MS:
            self._used_token_count = 0
        if self._used_token_count + CALLS_PER_COPY > capacity * CALLS_PER_COPY:
            return False
        self._used_token_count += CALLS_PER_COPY
        self._spent_at = now
        return True


class Backlog:
    """The calls past their deadline that need a copy. They need an answer, but must not delay those that can land."""

    def __init__(self) -> None:
        # It may hold calls that have left the backlog.
        self.calls: deque[Call] = deque()
        self._max_length = 0
        self._release_at = -inf

    def push_call(self, call: Call) -> None:
        self._max_length = max(self._max_length, len(self.calls) + 1) if self.calls else 1
        self.calls.append(call)

    def get_release_time(self) -> float:
        return self._release_at if self.calls else inf

    def record_release(self, now: float) -> None:
        interval_ms = min(BACKLOG_PERIOD_MS / self._max_length, MAX_BACKLOG_INTERVAL_MS)
        self._release_at = max(self._release_at, now - MAX_BACKLOG_BURST_MS) + interval_ms

    def postpone_release(self, now: float) -> None:
        self._release_at = now + MAX_BACKLOG_INTERVAL_MS
