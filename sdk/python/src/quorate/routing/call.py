"""A call that has no result yet."""

from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf
from typing import Literal

from ..answers import Answer
from ..errors import QuorateError, RejectedError
from ..v1.preview_pb2 import Provisional

FIRST_BACKOFF_MS = 100
MAX_BACKOFF_DOUBLING_COUNT = 4

Kind = Literal["submit", "settle", "read"]


@dataclass(slots=True, eq=False)
class Call:
    """Sets of endpoints are bit masks of their indexes."""

    tag: int
    encoded: bytes
    kind: Kind
    """A read ends with any answer. The others are followed until the answer is final."""
    deadline: float
    expires_at: float
    on_finish: Callable[[Answer | QuorateError], None]
    is_slot_bound: bool = False
    """A minority can answer for a slot-bound id, so an outage does not keep such a call in the client."""
    pinned_slot: int | None = None
    """The intent's pin, named or not. It tells an invalid pin from an executor that lags."""
    fixed_index: int | None = None
    """The only endpoint that a read may go to."""
    waiting: dict[int, float] = field(default_factory=dict)
    """By endpoint index, oldest first: the send times of the copies without a reply."""
    sent_score_ms: float = 0
    answer_time_ms: float = 0
    """The score and the answer time of the newest copy's executor at that time."""
    acknowledged: int = 0
    tried: int = 0
    """The endpoints that got a copy since the last backoff."""
    charged: int = 0
    """The endpoints whose copy was charged to the retry budget."""
    review_at: float = inf
    resend_at: float = -inf
    backoff_count: int = 0
    indeterminate_reason: str | None = None
    """The last pending reason or error of a call that an executor may have taken."""
    last_error: RejectedError | None = None
    provisional: Provisional | None = None
    on_provisional: Callable[[Provisional], object] | None = None
    is_live: bool = False
    """The call is unfinished, has no provisional result, and its deadline has not passed."""
    is_backlogged: bool = False

    def awaits_acknowledgement(self, index: int) -> bool:
        return self.kind == "submit" and not self.acknowledged >> index & 1

    def start_backoff(self, now: float) -> None:
        self.resend_at = now + (FIRST_BACKOFF_MS << min(self.backoff_count, MAX_BACKOFF_DOUBLING_COUNT))
        self.backoff_count += 1
        self.tried = sum(1 << index for index in self.waiting)
