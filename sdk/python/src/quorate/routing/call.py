"""An intent or a read that has no result yet, and the rule for hedging it."""

from collections.abc import Callable
from dataclasses import dataclass, field

from ..answers import Answer
from ..errors import QuorateError, RejectedError
from .delay import MIN_HEDGE_DELAY_MS
from .link import Link, Progress

FIRST_BACKOFF_MS = 100
MAX_BACKOFF_DOUBLING_COUNT = 4
# Hedges for mere lateness that may be unpaid, as a period of the client's calls.
LATE_HEDGE_BURST_MS = 100
# The same for a failed executor. Lateness cannot use up this larger share, which covers all calls in flight.
FAILURE_HEDGE_BURST_MS = 750
# Lateness alone never makes more copies than this. Three executors include a healthy one under two faults.
MAX_LATE_COPY_COUNT = 3


@dataclass(slots=True)
class Copy:
    sent_at: float
    is_acknowledged: bool


@dataclass(slots=True)
class Call:
    tag: int
    encoded: bytes
    """Every copy has these bytes, so no routing decision can make an intent land twice."""
    is_intent: bool
    expires_at: float
    window_ends_at: float
    """After this time the call joins the backlog."""
    on_finish: Callable[[Answer | QuorateError], None]
    fixed_index: int | None = None
    """The only endpoint that a read may go to."""
    is_slot_bound: bool = False
    """A minority can answer such an intent, so an outage does not keep it in the client."""
    waiting: dict[Link, Copy] = field(default_factory=dict)
    """The copies without a reply."""
    tried_indexes: set[int] = field(default_factory=set)
    """The endpoints that got a copy since the last backoff."""
    resend_at: float = 0
    backoff_count: int = 0
    doubt: str | None = None
    """The last pending reason or error of an intent that an executor may have taken."""
    last_error: RejectedError | None = None
    overload_resend_index: int | None = None
    """The endpoint of the one resend that follows an overload."""

    def start_backoff(self, now: float) -> None:
        self.resend_at = now + (FIRST_BACKOFF_MS << min(self.backoff_count, MAX_BACKOFF_DOUBLING_COUNT))
        self.backoff_count += 1
        self.tried_indexes = {link.index for link in self.waiting}

    def find_hedge_burst_ms(self, now: float) -> int | None:
        """Returns the share of the budget that a hedge may use, or None if the call needs no hedge."""
        on_time, failed = [], []
        for link, copy in self.waiting.items():
            progress = link.get_progress(copy.sent_at, copy.is_acknowledged, now)
            if progress is Progress.ON_TIME:
                on_time.append(link)
            elif progress is Progress.FAILED:
                failed.append(link)
        if len(on_time) == len(self.waiting):
            return None
        if len(failed) == len(self.waiting):
            return FAILURE_HEDGE_BURST_MS
        if not on_time:
            # An executor that acknowledged is alive, so its late answer gets one hedge, and none after a `pending`.
            max_copy_count = 2 if any(copy.is_acknowledged for copy in self.waiting.values()) else MAX_LATE_COPY_COUNT
            is_needed = self.backoff_count == 0 and len(self.tried_indexes) - len(failed) < max_copy_count
        else:
            # If the only other copy went far, learning that its executor has failed too would take most of the window.
            is_needed = (
                any(not self.waiting[link].is_acknowledged for link in failed)
                and len(self.tried_indexes) < MAX_LATE_COPY_COUNT
                and all(
                    link.round_trip_ms > MIN_HEDGE_DELAY_MS and not self.waiting[link].is_acknowledged
                    for link in on_time
                )
            )
        return LATE_HEDGE_BURST_MS if is_needed else None
