"""A call that has no result yet."""

from collections.abc import Callable
from dataclasses import dataclass
from math import inf
from typing import Any, Literal

from ..answers import Answer
from ..encoding import replace_default_pin
from ..errors import QuorateError, RejectedError
from ..v1.preview_pb2 import Provisional

NO_REPLY = "no_reply"
FIRST_BACKOFF_MS = 100
MAX_BACKOFF_DOUBLING_COUNT = 4
# With less of its window left, an executor accepts an intent without a quorum, and other rejections are not retried.
MIN_RETRY_WINDOW_MS = 1_500
RETRY_INTERVAL_MS = 200
# With many live calls the interval grows, so that the client retries at most 5,000 per second.
RETRY_INTERVAL_PER_CALL_MS = 0.2
# The codes of an executor that has not caught up after an outage.
OUTAGE_CODES = ("stale_feed", "ledger_unavailable", "recovering")

Kind = Literal["submit", "settle", "read"]


@dataclass(slots=True, eq=False)
class Call:
    """Sets of endpoints are bit masks of their indexes."""

    tag: int
    encoded: bytes
    """A `CallBatch` with this call alone."""
    kind: Kind
    """A read ends with any answer. The others are followed until the answer is final."""
    deadline: float
    expires_at: float
    on_finish: Callable[[Any, Answer | QuorateError], None]
    context: Any = None
    """The first argument of `on_finish`. A closure would be three more objects for the garbage collector."""
    pinned_slot: int | None = None
    """The intent's pin, named or not. It tells an invalid pin from an executor that lags."""
    has_default_pin: bool = False
    fixed_index: int | None = None
    """The only endpoint that a read may go to."""
    allows_backups: bool = True
    waiting: int = 0
    """The endpoints that owe a reply."""
    backups: int = 0
    """The endpoints that have a backup and have not acknowledged it. They may never reply."""
    expired_backups: int = 0
    """The endpoints that were in `backups` at the deadline. Each leaves the call in doubt until it rejects it."""
    late_calls: int = 0
    """The endpoints that got the call after its deadline, when no backup could be accepted any more."""
    tried: int = 0
    """The endpoints that got the call or a backup since the last backoff."""
    counted: int = 0
    """Those of `tried` whose copy counts toward those that a live intent needs."""
    relies_on_datagrams: bool = False
    """The first call may be delayed on its stream, and counts as no copy."""
    charged: int = 0
    """The endpoints whose copy was charged to the retry budget."""
    overdue_at: float = inf
    review_at: float = inf
    resend_at: float | None = -inf
    """The call is not sent again before this time. Without one, a call past its deadline first draws one."""
    backoff_count: int = 0
    has_met_outage: bool = False
    """The call has waited for a quorum. All such calls start together, so it also retries an overload."""
    is_retrying: bool = False
    """The next call is a retry, which takes no budget and waits for no backup."""
    indeterminate_reason: str | None = None
    """Set once an executor may have taken the call: the last pending reason or error."""
    last_error: RejectedError | None = None
    provisional: Provisional | None = None
    on_provisional: Callable[[Provisional], object] | None = None
    is_live: bool = False
    """The call is unfinished, has no provisional result, and its deadline has not passed."""

    def list_holders(self) -> int:
        """Returns the endpoints that have a copy and have not replied."""
        return self.waiting | self.backups

    def is_in_doubt(self) -> bool:
        """Whether an executor that owes no reply may have taken the call."""
        return self.indeterminate_reason is not None or self.expired_backups != 0

    def list_unconfirmed_backups(self) -> int:
        """Returns the endpoints whose expired backups alone keep a permanent or table error from ending the call."""
        error = self.last_error
        is_rejected = error is not None and (not error.is_transient or error.code == "lookup_table_unavailable")
        return self.expired_backups if is_rejected and self.indeterminate_reason is None else 0

    def start_backoff(self, now: float) -> None:
        self.resend_at = now + (FIRST_BACKOFF_MS << min(self.backoff_count, MAX_BACKOFF_DOUBLING_COUNT))
        self.backoff_count += 1
        self._forget_rejections()

    def record_outage_error(self, error: RejectedError, now: float) -> bool:
        """Returns whether `error` belongs to an outage that may end within the window."""
        lacks_quorum = error.code == "no_quorum"
        self.has_met_outage |= lacks_quorum
        is_retryable = error.code in OUTAGE_CODES or (
            self.has_met_outage and error.is_transient and error.code != "stopped"
        )
        return self.kind == "submit" and (lacks_quorum or (is_retryable and now + MIN_RETRY_WINDOW_MS < self.deadline))

    def start_retry_delay(self, live_count: int, now: float) -> None:
        retry_at = min(self.deadline - MIN_RETRY_WINDOW_MS, now + live_count * RETRY_INTERVAL_PER_CALL_MS)
        self.resend_at, self.is_retrying = max(retry_at, now + RETRY_INTERVAL_MS), True
        self._forget_rejections()

    def renew_default_pin(self, pin_slot: int) -> None:
        """Replaces the default pin, unless an executor may have started the intent with the previous one."""
        if self.has_default_pin and pin_slot != self.pinned_slot and not (self.waiting or self.indeterminate_reason):
            self.encoded, self.pinned_slot = replace_default_pin(self.encoded, pin_slot), pin_slot

    def _forget_rejections(self) -> None:
        self.tried = self.list_holders()
        self.counted &= self.tried
