"""The limit on extra copies, which keeps a general overload from multiplying the traffic."""

# Each new call pays for this share of an extra copy.
COPIES_PER_CALL = 0.1
# Time pays as well, so that a client with a low rate always has copies.
COPIES_PER_MS = 0.002
# The call rate that is assumed at least, so that a client's first burst can be hedged.
MIN_CALLS_PER_MS = 0.5
RATE_PERIOD_MS = 250


class CopyBudget:
    """A leaky bucket whose size follows the client's rate."""

    def __init__(self, now: float) -> None:
        self._unpaid_count = 0.0
        self._paid_at = now
        self._period_started_at = now
        self._call_count = 0
        self._previous_call_count = 0

    def record_call(self, now: float) -> None:
        if now >= self._period_started_at + RATE_PERIOD_MS:
            self._period_started_at, self._previous_call_count, self._call_count = now, self._call_count, 0
        self._call_count += 1
        if self._unpaid_count:
            self.refund_copies(COPIES_PER_CALL)

    def refund_copies(self, copy_count: float) -> None:
        self._unpaid_count = max(self._unpaid_count - copy_count, 0.0)

    def spend_copy(self, burst_ms: float, now: float) -> bool:
        """Returns False, and spends nothing, if the unpaid copies already equal the calls of `burst_ms`."""
        self.refund_copies((now - self._paid_at) * COPIES_PER_MS)
        self._paid_at = now
        calls_per_ms = max(max(self._call_count, self._previous_call_count) / RATE_PERIOD_MS, MIN_CALLS_PER_MS)
        is_allowed = self._unpaid_count < calls_per_ms * burst_ms
        self._unpaid_count += is_allowed
        return is_allowed
