"""What a client knows of its stream to one executor."""

import math
import random
from collections import deque
from enum import Enum, IntEnum, auto

from ..v1.executor_pb2 import ServerState
from .delay import MAX_HEDGE_DELAY_MS, MIN_HEDGE_DELAY_MS, HedgeDelay, Lateness

# Sustained delays of this length are a reason to prefer another executor of the same region.
LAG_DELAY_MS = 20
# A stall of this length is a failure: new calls then go to a farther region if need be.
FAILURE_DELAY_MS = 20
# Random, because all bots reconnect at once after a restart and would then ping at once.
PING_INTERVAL_RANGE_MS = (2_000, 6_000)
# A stalled link gets no calls to acknowledge, so the reply to a ping this much later also ends a stall.
STALL_PROBE_DELAY_MS = 250
# The round trip is the minimum of this many samples.
SAMPLE_COUNT = 4
INITIAL_ANSWER_LATENCY_MS = 200
# Longer waits come from outages, and say nothing about the next answer.
MAX_ANSWER_LATENCY_MS = 1_000
ANSWER_SLACK_MS = 20


class Health(IntEnum):
    """How suitable a link is for a call. Lower is better, and a recovering executor gets no calls."""

    HEALTHY = auto()
    SLOW = auto()
    UNRESPONSIVE = auto()
    NO_QUORUM = auto()
    STOPPED = auto()
    RECOVERING = auto()


class Progress(Enum):
    ON_TIME = auto()
    LATE = auto()
    """The reply is overdue, which load alone can cause."""
    FAILED = auto()
    """The executor is known to be in trouble."""


class Link:
    def __init__(self, index: int, state: ServerState, round_trip_ms: float, now: float) -> None:
        """`round_trip_ms` is the time that the stream took to open."""
        self.index = index
        self.set_state(state)
        # Tags of the calls to send.
        self.outbox: deque[int] = deque()
        # Tags and send times of the intents whose acknowledgement is not due yet, oldest first.
        self.acknowledgement_queue: deque[tuple[int, float]] = deque()
        self.stalled_since: float | None = None
        self.round_trip_ms = round_trip_ms
        self.ping_due_at = math.inf
        self.is_ping_queued = True
        self._ping_sent_at: float | None = None
        self._acknowledged_at = now
        self._hedge_delay = HedgeDelay(now)
        # Delays over LAG_DELAY_MS, and over MAX_HEDGE_DELAY_MS.
        self._lag, self._slowness = Lateness(), Lateness()
        self._round_trips_ms = deque([round_trip_ms], SAMPLE_COUNT)
        # Follows the upper range of the time to a final answer.
        self._answer_latency_ms = round_trip_ms + INITIAL_ANSWER_LATENCY_MS

    def set_state(self, state: ServerState) -> None:
        self.pin_slot = state.pin_slot
        if not state.is_ready:
            self.reported_health = Health.RECOVERING
        elif state.is_stopped:
            self.reported_health = Health.STOPPED
        else:
            self.reported_health = Health.HEALTHY if state.has_quorum else Health.NO_QUORUM

    def get_health(self, now: float) -> Health:
        if self.stalled_since is not None and now >= self.stalled_since + FAILURE_DELAY_MS:
            return max(self.reported_health, Health.UNRESPONSIVE)
        if self._slowness.is_sustained(now):
            return max(self.reported_health, Health.SLOW)
        return self.reported_health

    def is_lagging(self, now: float) -> bool:
        """Returns whether another executor of the same region should be preferred."""
        return self.stalled_since is not None or self._lag.is_sustained(now)

    def get_reply_timeout_ms(self, is_acknowledged: bool) -> float:
        if is_acknowledged:
            return self._answer_latency_ms * 1.5 + ANSWER_SLACK_MS
        return self.round_trip_ms + self._hedge_delay.get_delay_ms()

    def get_acknowledgement_due_time(self) -> float:
        queue = self.acknowledgement_queue
        return queue[0][1] + self.get_reply_timeout_ms(False) if queue else math.inf

    def get_progress(self, sent_at: float, is_acknowledged: bool, now: float) -> Progress:
        if self.reported_health in (Health.RECOVERING, Health.NO_QUORUM):
            return Progress.FAILED
        if now < sent_at + self.get_reply_timeout_ms(is_acknowledged):
            return Progress.ON_TIME
        return Progress.FAILED if self.get_health(now) is Health.UNRESPONSIVE else Progress.LATE

    def record_acknowledgement(self, now: float) -> None:
        self._acknowledged_at, self.stalled_since = now, None

    def record_acknowledgement_delay(self, sent_at: float, now: float) -> None:
        delay_ms = now - sent_at - self.round_trip_ms
        self._hedge_delay.record_delay(delay_ms, now)
        self._lag.record_acknowledgement(delay_ms > LAG_DELAY_MS, sent_at, now)
        self._slowness.record_acknowledgement(delay_ms > MAX_HEDGE_DELAY_MS, sent_at, now)

    def record_overdue_acknowledgement(self, now: float) -> None:
        """A link that still acknowledges other intents is slow, not stalled."""
        if self.stalled_since is None and now >= self._acknowledged_at + MIN_HEDGE_DELAY_MS:
            self.stalled_since = now
            if self.ping_due_at != math.inf:
                self.ping_due_at = now + STALL_PROBE_DELAY_MS

    def record_answer_latency(self, latency_ms: float) -> None:
        difference_ms = min(latency_ms, MAX_ANSWER_LATENCY_MS) - self._answer_latency_ms
        self._answer_latency_ms += difference_ms / (16 if difference_ms > 0 else 64)

    def queue_due_ping(self, now: float) -> bool:
        """Returns whether a ping became due."""
        if now < self.ping_due_at:
            return False
        self.ping_due_at, self.is_ping_queued = math.inf, True
        return True

    def take_ping(self, now: float) -> bool:
        """Returns whether to send a ping now."""
        if not self.is_ping_queued:
            return False
        self.is_ping_queued, self._ping_sent_at = False, now
        return True

    def record_pong(self, now: float) -> None:
        if self._ping_sent_at is None:
            return
        self._round_trips_ms.append(now - self._ping_sent_at)
        self.round_trip_ms = min(self._round_trips_ms)
        self.stalled_since = self._ping_sent_at = None
        has_all_samples = len(self._round_trips_ms) == SAMPLE_COUNT
        self.ping_due_at = now + (random.uniform(*PING_INTERVAL_RANGE_MS) if has_all_samples else 0)
